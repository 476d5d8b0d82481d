//! A page of the leaf file, and the hashes that lie within one.
//!
//! A page has the `next` key of 128 leaves, and the root of each 8 of them. With those 8 leaves' own
//! keys, it gives a leaf's path through seven levels in 30 hashes.

use std::ops::Range;

use veil_protocol::lanes::{compress_each, parents};
use veil_protocol::tree::empty_root;
use veil_protocol::{Digest, IndexedLeaf};

use crate::digest_bytes::{from_bytes, to_bytes};
use crate::file::PAGE_BYTES;
use crate::key::{KEY_BYTES, Key};

pub const GROUP_LEVELS: u32 = 3;
pub const PAGE_LEVELS: u32 = 7;
pub const GROUP_LEAVES: usize = 1 << GROUP_LEVELS;
pub const PAGE_LEAVES: usize = 1 << PAGE_LEVELS;
pub const PAGE_GROUPS: usize = PAGE_LEAVES / GROUP_LEAVES;

const NEXTS: Range<usize> = 0..PAGE_LEAVES * KEY_BYTES;

/// Its methods take positions in the whole tree.
pub type Page = [u8; PAGE_BYTES];

pub fn next(page: &Page, position: u64) -> Key {
    page.as_chunks().0[position as usize % PAGE_LEAVES]
}

pub fn set_next(page: &mut Page, position: u64, next: &Key) {
    page.as_chunks_mut().0[position as usize % PAGE_LEAVES] = *next;
}

pub fn set_group_root(page: &mut Page, position: u64, root: &[u8; 32]) {
    let group = position as usize % PAGE_LEAVES / GROUP_LEAVES;
    page[NEXTS.end..].as_chunks_mut().0[group] = *root;
}

/// The roots of the groups of page `number`, in a tree of `len` leaves.
pub fn group_roots(page: &Page, number: u64, len: u64) -> impl Iterator<Item = Digest> {
    let starts = (number << PAGE_LEVELS..).step_by(GROUP_LEAVES);
    (page[NEXTS.end..].as_chunks().0.iter().zip(starts)).map(move |(root, start)| {
        if start < len { from_bytes(root) } else { empty_root(GROUP_LEVELS) }
    })
}

pub fn hash_leaves(leaves: impl Iterator<Item = IndexedLeaf>) -> Vec<Digest> {
    let blocks: Vec<_> = leaves.map(|leaf| [leaf.key.block(), leaf.next.block()]).collect();
    compress_each(blocks.len(), |i| blocks[i].each_ref())
}

/// Every node of some full subtrees of one height, which lie side by side.
pub struct Subtrees(Vec<Vec<Digest>>);

impl Subtrees {
    pub fn new(lowest: Vec<Digest>, height: u32) -> Self {
        let mut levels = vec![lowest];
        for below in 0..height as usize {
            levels.push(parents(&levels[below]));
        }
        Self(levels)
    }

    pub fn of_groups(leaves: Vec<Digest>) -> Self {
        Self::new(leaves, GROUP_LEVELS)
    }

    pub fn of_pages(group_roots: Vec<Digest>) -> Self {
        Self::new(group_roots, PAGE_LEVELS - GROUP_LEVELS)
    }

    pub fn roots(&self) -> &[Digest] {
        &self.0[self.0.len() - 1]
    }

    /// The node of the `nth` subtree that is `above` its lowest level, at `index` of the whole tree.
    pub fn node(&self, nth: usize, above: u32, index: u64) -> Digest {
        let width = 1 << (self.0.len() - 1 - above as usize);
        self.0[above as usize][nth * width + index as usize % width]
    }
}

/// Fills in the group roots of `pages`, which have their `next` keys. Returns the pages' roots.
/// `keys` are the leaves' own, and the last page may lack some.
pub fn complete(pages: &mut [Page], keys: &[Key]) -> Vec<Digest> {
    let leaf = |(at, key): (usize, &Key)| leaf_of(key, &next(&pages[at / PAGE_LEAVES], at as u64));
    let mut hashes = hash_leaves(keys.iter().enumerate().map(leaf));
    hashes.resize(pages.len() * PAGE_LEAVES, Digest::ZERO);
    let groups = Subtrees::of_groups(hashes);
    for (root, start) in groups.roots().iter().zip((0..).step_by(GROUP_LEAVES)) {
        set_group_root(&mut pages[start / PAGE_LEAVES], start as u64, &to_bytes(root));
    }
    Subtrees::of_pages(groups.roots().to_vec()).roots().to_vec()
}

pub fn leaf_of(key: &Key, next: &Key) -> IndexedLeaf {
    IndexedLeaf { key: veil_protocol::Nullifier(*key), next: veil_protocol::Nullifier(*next) }
}
