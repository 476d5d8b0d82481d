//! Numbered slots whose clones share all that neither has changed since.
//!
//! A clone counts one reference for each 1,024 slots. The first change to a slot after that copies
//! it and its seven neighbours, so no step takes time in proportion to all of them.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

const LEAF_SLOTS: usize = 8;
const BRANCH_LEAVES: usize = 128;
const BRANCH_SLOTS: u64 = (BRANCH_LEAVES * LEAF_SLOTS) as u64;

type Leaf<T> = [Option<T>; LEAF_SLOTS];
type Branch<T> = [Arc<Leaf<T>>; BRANCH_LEAVES];

/// Slots are numbered from 0 as they are pushed, and keep their numbers when earlier ones are popped.
#[derive(Clone)]
pub struct Slots<T> {
    branches: VecDeque<Arc<Branch<T>>>,
    numbers: Range<u64>,
}

impl<T: Clone> Slots<T> {
    pub fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    /// Adds an empty slot, and returns its number.
    pub fn push_back(&mut self) -> u64 {
        let number = self.numbers.end;
        if number.is_multiple_of(BRANCH_SLOTS) {
            let empty = Arc::new([const { None }; LEAF_SLOTS]);
            self.branches.push_back(Arc::new(std::array::from_fn(|_| empty.clone())));
        }
        self.numbers.end += 1;
        number
    }

    /// Removes the first slot, and returns what it held.
    pub fn pop_front(&mut self) -> Option<T> {
        let number = self.numbers().next()?;
        let item = self[number].take();
        self.numbers.start += 1;
        if self.numbers.start.is_multiple_of(BRANCH_SLOTS) {
            self.branches.pop_front();
        }
        item
    }

    pub fn iter(&self) -> impl Iterator<Item = &Option<T>> {
        self.numbers().map(|number| &self[number])
    }

    /// Reads what a change to this slot reads beside the slot itself.
    #[inline]
    pub fn touch(&self, number: u64) -> usize {
        let (branch, leaf, _) = self.locate(number);
        let branch = &self.branches[branch];
        Arc::strong_count(branch) ^ Arc::strong_count(&branch[leaf])
    }

    #[inline]
    fn locate(&self, number: u64) -> (usize, usize, usize) {
        let branch = number / BRANCH_SLOTS - self.numbers.start / BRANCH_SLOTS;
        let within = (number % BRANCH_SLOTS) as usize;
        (branch as usize, within / LEAF_SLOTS, within % LEAF_SLOTS)
    }
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { branches: VecDeque::new(), numbers: 0..0 }
    }
}

impl<T: Clone> Index<u64> for Slots<T> {
    type Output = Option<T>;

    #[inline]
    fn index(&self, number: u64) -> &Option<T> {
        let (branch, leaf, at) = self.locate(number);
        &self.branches[branch][leaf][at]
    }
}

impl<T: Clone> IndexMut<u64> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, number: u64) -> &mut Option<T> {
        let (branch, leaf, at) = self.locate(number);
        &mut Arc::make_mut(&mut Arc::make_mut(&mut self.branches[branch])[leaf])[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_keep_their_numbers_and_a_clone_sees_no_later_change() {
        let (mut slots, mut clones) = (Slots::default(), Vec::new());
        for (pushed, popped) in [(5, 5), (1019, 1019), (3000, 1), (0, 2047), (100, 1052), (1, 0)] {
            for _ in 0..pushed {
                let number = slots.push_back();
                assert_eq!(slots[number].replace(number), None);
            }
            clones.push(slots.clone());
            for _ in 0..popped {
                assert_eq!(Some(slots.numbers().start), slots.pop_front());
            }
            assert!(slots.branches.len() as u64 <= slots.iter().count() as u64 / BRANCH_SLOTS + 2);
        }
        for slots in clones.iter().chain([&slots]) {
            assert!(slots.iter().copied().eq(slots.numbers().map(Some)));
        }
    }

    #[test]
    fn a_clone_copies_no_item_and_a_change_copies_one_leaf() {
        let (mut slots, item) = (Slots::default(), Arc::new(()));
        for _ in 0..5000 {
            let number = slots.push_back();
            slots[number] = Some(item.clone());
        }
        let _clone = slots.clone();
        assert_eq!(Arc::strong_count(&item), 1 + 5000);
        slots[2000] = None;
        assert_eq!(Arc::strong_count(&item), 1 + 5000 + LEAF_SLOTS - 1);
    }
}
