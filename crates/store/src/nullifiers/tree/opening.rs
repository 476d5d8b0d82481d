//! Opening leaves: reading their pages, checking them against the levels in memory, and working out
//! what a change to them does to those pages.

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::tree::{depth_for, empty_root};
use veil_protocol::{Digest, IndexedLeaf, MultiProof};

use super::leaves::{Change, chunk_of};
use super::page::{self, GROUP_LEAVES, GROUP_LEVELS, PAGE_GROUPS, PAGE_LEVELS};
use super::{Placed, Tree};
use crate::Error;
use crate::digest_bytes::to_bytes;
use crate::file::{PAGE_BYTES, read_together};
use crate::key::Key;
use crate::spent::CheckedKeys;
use crate::subtrees::{above, same};

/// A thread reads this many pages together. Each takes two reads, and a look-up for a receipt waits
/// behind all that the threads have asked for.
const PAGES_PER_PART: usize = 32;

/// Nodes of one level, by increasing index.
pub type Nodes = Vec<(u64, Digest)>;

pub struct Opening {
    /// By increasing position.
    pub leaves: Vec<Placed>,
    pub paths: MultiProof,
    parts: Vec<Part>,
}

/// The opened leaves of some pages.
struct Part {
    hashes: Nodes,
    /// For each level inside the pages, the siblings that the leaves do not give.
    siblings: [Nodes; PAGE_LEVELS as usize],
}

impl Tree {
    /// Opens the leaves at `positions`, which must increase.
    pub fn open(&self, positions: &[u64], keys: &CheckedKeys) -> Result<Opening, Error> {
        if positions.last().is_some_and(|last| *last >= self.len) {
            return Err(self.damaged());
        }
        let pages: Vec<_> = positions.chunk_by(|a, b| same(PAGE_LEVELS, a, b)).collect();
        let numbers: Vec<_> = pages.iter().map(|positions| positions[0] >> PAGE_LEVELS).collect();
        let depth = depth_for(self.len);
        let open = |pages: &[&[u64]]| self.open_part(&pages.concat(), keys);
        let (parts, upper) = rayon::join(
            || pages.par_chunks(PAGES_PER_PART).map(open).collect::<Result<Vec<_>, _>>(),
            || self.upper.siblings(&numbers, depth),
        );
        let (parts, leaves): (Vec<_>, Vec<_>) = parts?.into_iter().unzip();

        let mut siblings = Vec::with_capacity(positions.len() * PAGE_LEVELS as usize + upper.len());
        for level in 0..depth.min(PAGE_LEVELS) as usize {
            for part in &parts {
                siblings.extend(part.siblings[level].iter().map(|(_, digest)| digest));
            }
        }
        siblings.extend(upper);
        Ok(Opening { leaves: leaves.concat(), paths: MultiProof { siblings }, parts })
    }

    fn open_part(
        &self,
        positions: &[u64],
        keys: &CheckedKeys,
    ) -> Result<(Part, Vec<Placed>), Error> {
        let (groups, numbers) = (above(GROUP_LEVELS, positions), above(PAGE_LEVELS, positions));
        let nth = |indexes: &[u64], index: u64| indexes.partition_point(|other| *other < index);
        let span = |group: u64| group << GROUP_LEVELS..self.len.min((group + 1) << GROUP_LEVELS);

        let mut pages = vec![[[0; PAGE_BYTES]]; numbers.len()];
        let mut own_keys = vec![[Key::default(); GROUP_LEAVES]; groups.len()];
        let page_reads = numbers.iter().zip(&mut pages);
        let page_reads = page_reads.map(|(number, [page])| {
            let first = groups[nth(&groups, number << (PAGE_LEVELS - GROUP_LEVELS))];
            self.files.to_read_from(span(first).start, page)
        });
        let key_reads = groups.iter().zip(&mut own_keys).map(|(group, into)| {
            keys.file.to_read(span(*group).start, &mut into[..span(*group).count()])
        });
        read_together(page_reads.chain(key_reads))?;
        let pages = pages.as_flattened_mut();
        for (number, page) in numbers.iter().zip(&mut *pages) {
            self.waiting[chunk_of(number << PAGE_LEVELS)].apply_to(*number, page);
        }

        let mut leaves = Vec::with_capacity(groups.len() * GROUP_LEAVES);
        for (group, own_keys) in groups.iter().zip(&own_keys) {
            let page = &pages[nth(&numbers, span(*group).start >> PAGE_LEVELS)];
            let each = own_keys.iter().zip(span(*group).start..);
            leaves.extend(each.map(|(key, at)| page::leaf_of(key, &page::next(page, at))));
        }
        let mut hashes = page::hash_leaves(leaves.iter().copied());
        let unused = GROUP_LEAVES - span(groups[groups.len() - 1]).count();
        hashes[leaves.len() - unused..].fill(Digest::ZERO);
        let lower = page::hash_groups(hashes);
        let mut stored = Vec::with_capacity(pages.len() * PAGE_GROUPS);
        for (number, page) in numbers.iter().zip(&*pages) {
            stored.extend(page::group_roots(page, *number, self.len));
        }
        let higher = page::hash_pages(stored);

        let node = |level: u32, index: u64| match level.checked_sub(GROUP_LEVELS) {
            None => lower.node(nth(&groups, index >> (GROUP_LEVELS - level)), level, index),
            Some(above) => higher.node(nth(&numbers, index >> (PAGE_LEVELS - level)), above, index),
        };
        for (group, root) in groups.iter().zip(lower.roots()) {
            if *root != node(GROUP_LEVELS, *group) {
                // Either file may be at fault.
                return Err(keys.read(span(*group)).err().unwrap_or_else(|| self.damaged()));
            }
        }
        let known = numbers.iter().map(|number| self.upper.node(PAGE_LEVELS, *number));
        if !known.eq(higher.roots().iter().copied()) {
            return Err(self.damaged());
        }

        let mut part = Part {
            hashes: positions.iter().map(|at| (*at, node(0, *at))).collect(),
            siblings: std::array::from_fn(|_| Vec::with_capacity(positions.len())),
        };
        for (level, index) in MultiProof::siblings_needed(PAGE_LEVELS, positions) {
            part.siblings[level as usize].push((index, node(level, index)));
        }
        let leaf = |at: u64| {
            leaves[nth(&groups, at >> GROUP_LEVELS) * GROUP_LEAVES + at as usize % GROUP_LEAVES]
        };
        Ok((part, positions.iter().map(|at| (*at, leaf(*at))).collect()))
    }
}

impl Opening {
    /// The contents of an opened leaf.
    pub fn leaf(&self, position: u64) -> IndexedLeaf {
        self.leaves[self.leaves.partition_point(|(other, _)| *other < position)].1
    }

    /// What setting the `changed` leaves does to their groups, and the new roots of the opened pages.
    pub(super) fn outcome(&self, changed: &[Placed]) -> (Vec<Change>, Nodes) {
        let from = |nth: usize| {
            let start = self.parts.get(nth).map_or(u64::MAX, |part| part.hashes[0].0);
            changed.partition_point(|(position, _)| *position < start)
        };
        let parts = self.parts.par_iter().enumerate();
        let (changes, roots): (Vec<_>, Vec<_>) =
            parts.map(|(nth, part)| part.outcome(&changed[from(nth)..from(nth + 1)])).unzip();
        (changes.concat(), roots.concat())
    }
}

impl Part {
    fn outcome(&self, changed: &[Placed]) -> (Vec<Change>, Nodes) {
        let hashes = page::hash_leaves(changed.iter().map(|(_, leaf)| *leaf));
        let mut known: Nodes = changed.iter().map(|(position, _)| *position).zip(hashes).collect();
        known.extend(&self.hashes);
        let mut changes = Vec::new();
        for (level, siblings) in (0..).zip(&self.siblings) {
            if level == GROUP_LEVELS {
                let change = |&(position, leaf): &Placed| Change {
                    position,
                    next: leaf.next.0,
                    group_root: to_bytes(&digest_at(&known, position >> GROUP_LEVELS)),
                };
                changes = changed.iter().map(change).collect();
            }
            // The sort is stable, so of two nodes with one index the changed one stays.
            known.extend(siblings);
            known.sort_by_key(|(index, _)| *index);
            known.dedup_by_key(|(index, _)| *index);
            let families: Vec<_> = known.chunk_by(|a, b| same(1, &a.0, &b.0)).collect();
            // Only the last new node can be without a sibling.
            let empty = empty_root(level);
            let parents = compress_each(families.len(), |i| {
                [&families[i][0].1, families[i].get(1).map_or(&empty, |right| &right.1)]
            });
            known = families.iter().map(|family| family[0].0 >> 1).zip(parents).collect();
        }
        (changes, known)
    }
}

pub fn digest_at(nodes: &[(u64, Digest)], index: u64) -> Digest {
    nodes[nodes.partition_point(|(other, _)| *other < index)].1
}
