//! The levels from the pages' roots up, which stay in memory: half a byte for each leaf.

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::tree::{DEPTH_MAX, empty_root};
use veil_protocol::{Digest, MultiProof};

use super::page::PAGE_LEVELS;

/// A thread takes this many nodes at a time.
const NODES_PER_TASK: usize = 512;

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
        let (mut indexes, mut digests): (Vec<_>, Vec<_>) =
            page_roots.iter().map(|(page, root)| (*page as usize, *root)).unzip();
        for (nodes, level) in self.0.iter_mut().zip(PAGE_LEVELS..) {
            for (index, digest) in indexes.iter_mut().zip(digests) {
                if *index < nodes.len() {
                    nodes[*index] = digest;
                } else {
                    push_sparingly(nodes, digest);
                }
                *index /= 2;
            }
            indexes.dedup();
            let tasks = indexes.par_chunks(NODES_PER_TASK);
            digests =
                tasks.flat_map_iter(|task| hash(nodes, level, task.len(), |i| task[i])).collect();
        }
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
