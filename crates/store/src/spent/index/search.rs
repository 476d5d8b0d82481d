//! Finding a tag among sorted ones. Pure.

use std::hint::black_box;
use std::ops::Range;

/// Every tag.
pub const TAGS: Range<u64> = 0..1 << u32::BITS;

/// A leaf's position, under a tag made of a few bits of its key. Entries are sorted by tag, and
/// those with equal tags are in no particular order.
#[derive(Clone, Copy)]
pub struct Entry {
    pub tag: u32,
    pub position: u64,
}

/// What a shard holds at and just below one tag.
#[derive(Default)]
pub struct Probe {
    /// The positions filed under the tag.
    pub positions: Vec<u64>,
    /// An entry with the nearest lower tag.
    pub below: Option<Entry>,
    /// Whether others may have that tag too.
    pub below_is_shared: bool,
}

impl Probe {
    /// Sees the entries near `tag` among `len` sorted ones, whose tags are spread over `span`.
    pub fn search(
        &mut self,
        (len, span): (usize, Range<u64>),
        tag: u32,
        tag_at: impl Fn(usize) -> u32,
        position_at: impl Fn(usize) -> u64,
    ) {
        let lower = count_below(len, span, tag, &tag_at);
        let shared = lower >= 2 && tag_at(lower - 2) == tag_at(lower - 1);
        let from = lower.saturating_sub(if shared { 2 } else { 1 });
        for at in (from..len).take_while(|at| tag_at(*at) <= tag) {
            self.see(Entry { tag: tag_at(at), position: position_at(at) }, tag);
        }
    }

    pub fn see(&mut self, entry: Entry, tag: u32) {
        let nearest = self.below.map(|below| below.tag);
        if entry.tag == tag {
            self.positions.push(entry.position);
        } else if entry.tag < tag && Some(entry.tag) >= nearest {
            (self.below, self.below_is_shared) = (Some(entry), Some(entry.tag) == nearest);
        }
    }
}

/// How many of `len` sorted tags are below `tag`. Tags are hashes, so the answer is close to where
/// `tag` falls in their `span`. Galloping from there touches few cache lines, and is still
/// logarithmic for keys that were ground to be uneven.
pub fn count_below(len: usize, span: Range<u64>, tag: u32, tag_at: impl Fn(usize) -> u32) -> usize {
    let guess = guess(len, span, tag);
    let (mut from, mut to, mut step) = (guess, guess, 4);
    while from > 0 && tag_at(from - 1) >= tag {
        (from, to, step) = (from.saturating_sub(step), from, 2 * step);
    }
    while to < len && tag_at(to) < tag {
        (from, to, step) = (to, len.min(to + step), 2 * step);
    }
    while from < to {
        let middle = from.midpoint(to);
        (from, to) = if tag_at(middle) < tag { (middle + 1, to) } else { (from, middle) };
    }
    from
}

/// Reads the cache lines at and beside the place where a search of `sorted` will start.
pub fn touch<T: Copy>(sorted: &[T], span: Range<u64>, tag: u32) {
    let (middle, line) = (guess(sorted.len(), span, tag), 64 / size_of::<T>());
    for at in [middle.saturating_sub(line), middle, middle + line] {
        black_box(sorted.get(at).copied());
    }
}

fn guess(len: usize, span: Range<u64>, tag: u32) -> usize {
    let above_start = u64::from(tag).clamp(span.start, span.end) - span.start;
    (len as u64 * above_start / (span.end - span.start + 1)) as usize
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn galloping_agrees_with_a_binary_search_however_uneven_the_tags() {
        let mut rng = StdRng::seed_from_u64(1);
        for crowded in [0..1_000, 0..3, 480..520, 990..1_000] {
            for len in [0, 1, 2, 5, 128, 700] {
                let mut tags: Vec<u32> =
                    (0..len).map(|_| rng.random_range(crowded.clone())).collect();
                tags.sort_unstable();
                for tag in 0..=1_000 {
                    let expected = tags.partition_point(|other| *other < tag);
                    assert_eq!(count_below(len, 0..1_000, tag, |at| tags[at]), expected);
                }
            }
        }
    }
}
