//! A page of the leaf file, and the hashes that lie within one.
//!
//! A page has the `next` key of 128 leaves, and the root of each 8 of them. With those 8 leaves' own
//! keys, it gives a leaf's path through seven levels in 30 hashes.

use std::ops::Range;

use veil_protocol::lanes::compress_each;
use veil_protocol::tree::empty_root;
use veil_protocol::{Digest, IndexedLeaf};

use crate::digest_bytes::{from_bytes, to_bytes};
use crate::file::PAGE_BYTES;
use crate::key::{KEY_BYTES, Key};
use crate::subtrees::Subtrees;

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

pub fn hash_groups(leaves: Vec<Digest>) -> Subtrees {
    Subtrees::new(leaves, GROUP_LEVELS)
}

pub fn hash_pages(group_roots: Vec<Digest>) -> Subtrees {
    Subtrees::new(group_roots, PAGE_LEVELS - GROUP_LEVELS)
}

/// Fills in the group roots of `pages`, which have their `next` keys. Returns the pages' roots.
/// `keys` are the leaves' own, and the last page may lack some.
pub fn complete(pages: &mut [Page], keys: &[Key]) -> Vec<Digest> {
    let leaf = |(at, key): (usize, &Key)| leaf_of(key, &next(&pages[at / PAGE_LEAVES], at as u64));
    let mut hashes = hash_leaves(keys.iter().enumerate().map(leaf));
    hashes.resize(pages.len() * PAGE_LEAVES, Digest::ZERO);
    let groups = hash_groups(hashes);
    for (root, start) in groups.roots().iter().zip((0..).step_by(GROUP_LEAVES)) {
        set_group_root(&mut pages[start / PAGE_LEAVES], start as u64, &to_bytes(root));
    }
    hash_pages(groups.roots().to_vec()).roots().to_vec()
}

pub fn leaf_of(key: &Key, next: &Key) -> IndexedLeaf {
    IndexedLeaf { key: veil_protocol::Nullifier(*key), next: veil_protocol::Nullifier(*next) }
}
