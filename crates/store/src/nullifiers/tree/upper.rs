//! The levels from the pages' roots up, which stay in memory: half a byte for each leaf.

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::tree::{DEPTH_MAX, empty_root};
use veil_protocol::{Digest, MultiProof};

use super::page::PAGE_LEVELS;

/// A thread takes this many nodes at a time.
const NODES_PER_TASK: usize = 512;
/// A change is shared out as this many subtrees, or up to twice that.
const SUBTREES_MIN: usize = 16;

/// For each level, the nodes that have a leaf under them.
pub struct Upper(Vec<Vec<Digest>>);

impl Upper {
    pub fn new(page_roots: Vec<Digest>) -> Self {
        let mut levels = vec![page_roots];
        for (below, level) in (PAGE_LEVELS..DEPTH_MAX).enumerate() {
            let count = levels[below].len().div_ceil(2);
            let mut above = vec![Digest::ZERO; count];
            above.par_chunks_mut(NODES_PER_TASK).enumerate().for_each(|(task, nodes)| {
                let index = |i| task * NODES_PER_TASK + i;
                nodes.copy_from_slice(&hash(&levels[below], level, nodes.len(), index));
            });
            levels.push(above);
        }
        Self(levels)
    }

    /// A node at [`PAGE_LEVELS`] or above.
    pub fn node(&self, level: u32, index: u64) -> Digest {
        let stored = self.0[(level - PAGE_LEVELS) as usize].get(index as usize);
        stored.copied().unwrap_or_else(|| empty_root(level))
    }

    /// The siblings on the paths from increasing `pages` to the root of a tree of `depth`.
    pub fn siblings(&self, pages: &[u64], depth: u32) -> Vec<Digest> {
        let needed = MultiProof::siblings_needed(depth.saturating_sub(PAGE_LEVELS), pages);
        needed.into_iter().map(|(above, index)| self.node(PAGE_LEVELS + above, index)).collect()
    }

    /// Stores new roots for pages, by increasing number, and rehashes everything above them.
    pub fn set(&mut self, page_roots: &[(u64, Digest)]) {
        let Some((last, _)) = page_roots.last() else { return };
        for (nodes, above) in self.0.iter_mut().zip(0..) {
            (nodes.len() as u64..=last >> above).for_each(|_| push_sparingly(nodes, Digest::ZERO));
        }
        // Threads take whole subtrees, so that they meet once and not at every level.
        let height = (self.0[0].len() / SUBTREES_MIN).max(1).ilog2() as usize;
        let mut subtrees: Vec<Vec<&mut [Digest]>> = self.0[height].iter().map(|_| vec![]).collect();
        for (nodes, above) in self.0[..=height].iter_mut().zip(0..) {
            let parts = nodes.chunks_mut(1 << (height - above));
            subtrees.iter_mut().zip(parts).for_each(|(levels, part)| levels.push(part));
        }
        let from =
            |nth: usize| page_roots.partition_point(|(page, _)| (*page as usize) < nth << height);
        subtrees.into_par_iter().enumerate().for_each(|(nth, mut levels)| {
            let mut changed = Vec::new();
            for (page, root) in &page_roots[from(nth)..from(nth + 1)] {
                changed.push(*page as usize - (nth << height));
                levels[0][*page as usize - (nth << height)] = *root;
            }
            rehash(&mut levels, PAGE_LEVELS, changed);
        });
        let changed = page_roots.iter().map(|(page, _)| *page as usize >> height).collect();
        let mut levels: Vec<_> = self.0[height..].iter_mut().map(Vec::as_mut_slice).collect();
        rehash(&mut levels, PAGE_LEVELS + height as u32, changed);
    }
}

/// Brings up to date all that is above the `changed` nodes of the first of `levels`.
fn rehash(levels: &mut [&mut [Digest]], first_level: u32, mut changed: Vec<usize>) {
    for (below, level) in (0..levels.len() - 1).zip(first_level..) {
        changed.iter_mut().for_each(|index| *index /= 2);
        changed.dedup();
        let parents = hash(levels[below], level, changed.len(), |i| changed[i]);
        changed.iter().zip(parents).for_each(|(index, parent)| levels[below + 1][*index] = parent);
    }
}

/// Grows by an eighth, where `push` would double.
pub fn push_sparingly<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 8 + 8);
    }
    items.push(item);
}

/// The parents at `count` indexes above the `nodes` of a `level`.
fn hash(nodes: &[Digest], level: u32, count: usize, index: impl Fn(usize) -> usize) -> Vec<Digest> {
    let empty = empty_root(level);
    compress_each(count, |i| [&nodes[2 * index(i)], nodes.get(2 * index(i) + 1).unwrap_or(&empty)])
}
