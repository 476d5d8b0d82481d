//! The note tree, with every leaf since its *base*: the frontier that the chain began with.
//!
//! It does not know which notes are spent, so it holds nothing private, and it goes back to any
//! earlier length by cutting its files. Levels 0, 4 and 8 are in files, and those from 8 up in memory.
//! What is read is hashed up to them, which checks it.

mod crown;
#[cfg(test)]
mod tests;
mod tier;

use std::cmp::Ordering;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use veil_protocol::tree::{DEPTH_MAX, empty_root};
use veil_protocol::{Commitment, Digest, Frontier, MultiProof};

use self::crown::Crown;
use self::tier::{TILE_LEVELS, Tier};
use crate::subtrees::{above, same};
use crate::{Error, Location};

const CROWN_LEVEL: u32 = 2 * TILE_LEVELS;
const TIER_LEVELS: [u32; 3] = [0, TILE_LEVELS, CROWN_LEVEL];
/// A thread opens the leaves under this many of the crown's nodes together.
const NODES_PER_PART: usize = 64;

pub struct NoteTree {
    base: Frontier,
    frontier: Frontier,
    tiers: Arc<[Tier]>,
    crown: Crown,
}

/// Some leaves, and for each level under the crown the siblings that they do not give.
struct Part {
    leaves: Vec<Commitment>,
    siblings: [Vec<Digest>; CROWN_LEVEL as usize],
}

impl NoteTree {
    /// The disk space that a leaf takes, rounded up.
    pub(crate) const BYTES_PER_LEAF: u64 = 35;

    /// A tree that leaves no file behind, with room for about this many `leaves` after its `base`.
    pub fn temporary(location: &Location, base: Frontier, leaves: u64) -> io::Result<Self> {
        let place = location.scratch(leaves.saturating_mul(Self::BYTES_PER_LEAF));
        let tiers = TIER_LEVELS.iter().map(|level| Tier::create(&place, *level, &base));
        Self::load(tiers.collect::<io::Result<_>>()?, base.leaves(), base)
    }

    /// The leaves of the longest tree that the files in `dir` hold.
    pub(crate) fn leaves_held(dir: &Path, base: &Frontier) -> io::Result<u64> {
        let held = |level| Tier::open(dir, level, base)?.leaves_held();
        TIER_LEVELS.into_iter().try_fold(u64::MAX, |least, level| Ok(least.min(held(level)?)))
    }

    /// The tree in `dir`, cut back to this many `leaves`. Only its frontier can show that it is sound.
    pub(crate) fn open(dir: &Path, base: Frontier, leaves: u64) -> io::Result<Self> {
        let tiers = TIER_LEVELS.iter().map(|level| Tier::open(dir, *level, &base));
        Self::load(tiers.collect::<io::Result<_>>()?, leaves, base)
    }

    /// Unchecked, from the files of a tree that may be open.
    pub(crate) fn read_leaves(
        dir: &Path,
        base: &Frontier,
        positions: Range<u64>,
    ) -> io::Result<Vec<Commitment>> {
        match positions {
            _ if positions.is_empty() => Ok(Vec::new()),
            _ if positions.start < base.leaves() => Err(io::ErrorKind::InvalidInput.into()),
            _ => Tier::open(dir, 0, base)?.read(positions),
        }
    }

    pub(crate) fn delete(dir: &Path) -> io::Result<()> {
        TIER_LEVELS.into_iter().try_for_each(|level| Tier::delete(dir, level))
    }

    fn load(tiers: Arc<[Tier]>, leaves: u64, base: Frontier) -> io::Result<Self> {
        tiers.iter().try_for_each(|tier| tier.truncate(leaves))?;
        let mut crown = Crown::new(&base, CROWN_LEVEL);
        crown.extend(tiers[2].read(tiers[2].first..leaves >> CROWN_LEVEL)?);
        let last_tile = |tier: &Tier| {
            tier.tiles(&[leaves >> tier.level >> TILE_LEVELS], (&base, leaves), |_| Digest::ZERO)
        };
        let last_tiles = [last_tile(&tiers[0])?, last_tile(&tiers[1])?];
        let peak = |level: u32| {
            let index = (leaves >> level) - 1;
            match last_tiles.get((level / TILE_LEVELS) as usize) {
                Some(tile) => tile.node(0, level % TILE_LEVELS, index),
                None => crown.node(level, index),
            }
        };
        let peaks = (0..=DEPTH_MAX).rev().filter(|level| leaves >> level & 1 == 1).map(peak);
        let frontier = Frontier::new(leaves, peaks.collect()).expect("a peak for each set bit");
        Ok(Self { base, frontier, tiers, crown })
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn extend(&mut self, notes: &[Commitment]) -> io::Result<()> {
        let (before, growth) = (self.frontier.leaves(), self.frontier.extend(notes));
        for tier in self.tiers.iter() {
            let filled = before >> tier.level..self.frontier.leaves() >> tier.level;
            let node = |index| growth.node(tier.level, index).expect("these leaves filled it");
            let nodes: Vec<_> = filled.clone().map(node).collect();
            tier.write(filled.start, &nodes)?;
            if tier.level == CROWN_LEVEL {
                self.crown.extend(nodes);
            }
        }
        Ok(())
    }

    /// The leaves at `positions`, which must increase, and their paths to the current root.
    pub fn open_leaves(&self, positions: &[u64]) -> Result<(Vec<Commitment>, MultiProof), Error> {
        let held = self.base.leaves()..self.frontier.leaves();
        if !positions.iter().all(|at| held.contains(at)) || !positions.is_sorted_by(|a, b| a < b) {
            return Err(Error::MisplacedInput);
        }
        let depth = self.frontier.depth();
        let families: Vec<_> = positions.chunk_by(|a, b| same(CROWN_LEVEL, a, b)).collect();
        let parts = families.par_chunks(NODES_PER_PART).map(|part| self.open_part(&part.concat()));
        let upper = || {
            let (levels, nodes) =
                (depth.saturating_sub(CROWN_LEVEL), above(CROWN_LEVEL, positions));
            let needed = MultiProof::siblings_needed(levels, &nodes).into_iter();
            needed.map(|(above, index)| self.known(CROWN_LEVEL + above, index)).collect::<Vec<_>>()
        };
        let (parts, upper) = rayon::join(|| parts.collect::<Result<Vec<_>, _>>(), upper);
        let parts = parts?;

        let mut siblings = Vec::with_capacity(positions.len() * CROWN_LEVEL as usize + upper.len());
        for level in 0..depth.min(CROWN_LEVEL) as usize {
            parts.iter().for_each(|part| siblings.extend(&part.siblings[level]));
        }
        siblings.extend(upper);
        Ok((parts.into_iter().flat_map(|part| part.leaves).collect(), MultiProof { siblings }))
    }

    /// Makes the leaves so far durable, on any thread.
    pub(crate) fn syncer(&self) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let tiers = self.tiers.clone();
        move || tiers.iter().try_for_each(|tier| tier.file.sync())
    }

    fn open_part(&self, positions: &[u64]) -> Result<Part, Error> {
        let indexes = [above(TILE_LEVELS, positions), above(CROWN_LEVEL, positions)];
        let read = |nth: usize| {
            let (tier, extent) = (&self.tiers[nth], (&self.base, self.frontier.leaves()));
            tier.tiles(&indexes[nth], extent, |index| self.known(tier.level, index))
        };
        let tiles = [read(0)?, read(1)?];
        let node = |level: u32, index: u64| {
            let (tier, above) = ((level / TILE_LEVELS) as usize, level % TILE_LEVELS);
            let nth = indexes[tier].partition_point(|tile| *tile < index >> (TILE_LEVELS - above));
            tiles[tier].node(nth, above, index)
        };
        let stored = indexes[0].iter().map(|index| node(TILE_LEVELS, *index));
        let known = indexes[1].iter().map(|index| self.known(CROWN_LEVEL, *index));
        if !stored.chain(known).eq(tiles.iter().flat_map(|it| it.roots()).copied()) {
            // The next start then has no leaves to trust, and fetches them all.
            self.tiers[0].truncate(self.base.leaves())?;
            return Err(Error::damaged_cache(self.tiers[0].file.path()));
        }
        let mut part = Part {
            leaves: positions.iter().map(|at| node(0, *at)).collect(),
            siblings: std::array::from_fn(|_| Vec::with_capacity(positions.len())),
        };
        for (level, index) in MultiProof::siblings_needed(CROWN_LEVEL, positions) {
            part.siblings[level as usize].push(node(level, index));
        }
        Ok(part)
    }

    /// A node of the crown, or any that is not full.
    fn known(&self, level: u32, index: u64) -> Digest {
        match index.cmp(&(self.frontier.leaves() >> level)) {
            Ordering::Less => self.crown.node(level, index),
            Ordering::Equal => self.frontier.open_node(level),
            Ordering::Greater => empty_root(level),
        }
    }
}
