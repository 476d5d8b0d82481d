//! Reads the pages of the leaves that are opened, and checks them against the levels in memory.

use rayon::prelude::*;
use veil_protocol::tree::depth_for;
use veil_protocol::{Digest, MultiProof};

use super::leaves::chunk_of;
use super::opening::{Opening, Part};
use super::page::{self, GROUP_LEAVES, GROUP_LEVELS, PAGE_GROUPS, PAGE_LEVELS};
use super::{Placed, Tree};
use crate::Error;
use crate::file::{PAGE_BYTES, read_together};
use crate::key::Key;
use crate::spent::CheckedKeys;
use crate::subtrees::{above, same};

/// A thread reads this many pages together. Each takes two reads, and a look-up for a receipt waits
/// behind all that the threads have asked for.
pub(super) const PAGES_PER_PART: usize = 32;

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
        let key_reads = groups.iter().zip(&mut own_keys).filter_map(|(group, into)| {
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
