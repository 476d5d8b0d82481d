//! A list that grows a page at a time, so that it never pauses to copy itself.

use std::ops::{Index, IndexMut};

const PAGE_ITEMS: u64 = 1 << 10;

pub struct Pages<T> {
    pages: Vec<Vec<T>>,
    count: u64,
}

impl<T> Pages<T> {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Returns the item's number.
    pub fn push(&mut self, item: T) -> u64 {
        if self.count.is_multiple_of(PAGE_ITEMS) {
            self.pages.push(Vec::with_capacity(PAGE_ITEMS as usize));
        }
        self.pages.last_mut().expect("the last page has room").push(item);
        self.count += 1;
        self.count - 1
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), count: 0 }
    }
}

impl<T> Index<u64> for Pages<T> {
    type Output = T;

    #[inline]
    fn index(&self, number: u64) -> &T {
        &self.pages[(number / PAGE_ITEMS) as usize][(number % PAGE_ITEMS) as usize]
    }
}

impl<T> IndexMut<u64> for Pages<T> {
    #[inline]
    fn index_mut(&mut self, number: u64) -> &mut T {
        &mut self.pages[(number / PAGE_ITEMS) as usize][(number % PAGE_ITEMS) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_numbers_across_pages() {
        let mut pages = Pages::default();
        (0..3000).for_each(|number| assert_eq!(pages.push(number), number));
        assert!((0..pages.count()).all(|number| pages[number] == number));
        assert!(pages.iter().copied().eq(0..3000));
    }
}
