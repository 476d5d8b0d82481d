//! The note tree, pruned to what the paths of its live notes need.

mod branch;
mod saved;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::tree::{DEPTH_MAX, empty_root};
use veil_protocol::{Commitment, Digest, Encoded, Format, Frontier, MultiProof};

use self::branch::{Branch, Place};
use self::saved::Saved;

/// The branches start from the deepest tree's root, so that they stay put as the tree deepens.
const ROOT: Place = Place { level: DEPTH_MAX, index: 0 };

/// Which notes are live shows which were spent, so store this only under a [`veil_disk::DataKey`].
#[derive(Clone, Default)]
pub struct NoteTree {
    frontier: Frontier,
    root: Branch,
    positions: HashMap<Commitment, u64>,
}

/// A [`NoteTree`] as it once was, which any thread can encode while the tree moves on.
pub struct NoteSnapshot {
    frontier: Frontier,
    root: Branch,
}

impl NoteTree {
    /// A tree in which no leaf so far is live.
    pub fn new(frontier: Frontier) -> Self {
        Self { frontier, ..Self::default() }
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// Each live note's position and commitment, by increasing position.
    pub fn live(&self) -> impl ExactSizeIterator<Item = (u64, &Commitment)> {
        let mut live: Vec<_> = self.positions.iter().map(|(note, at)| (*at, note)).collect();
        live.sort_unstable_by_key(|(position, _)| *position);
        live.into_iter()
    }

    /// Where `note` is, if it is live.
    pub fn position(&self, note: &Commitment) -> Option<u64> {
        self.positions.get(note).copied()
    }

    /// Appends a leaf. Only a `live` one can be given a path later.
    pub fn push(&mut self, note: Commitment, live: bool) {
        self.extend(&[note], |_| live);
    }

    /// Appends leaves, many times faster than one by one. `is_live` is asked about each position.
    pub fn extend(&mut self, notes: &[Commitment], is_live: impl Fn(u64) -> bool) {
        let start = self.frontier.leaves();
        let live: Vec<_> = (start..).take(notes.len()).filter(|at| is_live(*at)).collect();
        self.positions.extend(live.iter().map(|at| (notes[(at - start) as usize], *at)));
        let growth = self.frontier.extend(notes);
        self.root.grow(ROOT, start, &live, &mut |place| growth.node(place.level, place.index));
    }

    /// Drops what only these notes' paths needed. A note that is not live is ignored.
    pub fn forget<'a>(&mut self, notes: impl IntoIterator<Item = &'a Commitment>) {
        let mut positions: Vec<_> =
            notes.into_iter().filter_map(|note| self.positions.remove(note)).collect();
        positions.sort_unstable();
        self.root.prune(ROOT, &positions);
    }

    /// The paths to the current root from these positions, taken in increasing order and once each.
    /// `None` if one of them is not live.
    pub fn paths(&self, positions: impl IntoIterator<Item = u64>) -> Option<MultiProof> {
        let mut positions: Vec<_> = positions.into_iter().collect();
        positions.sort_unstable();
        positions.dedup();
        match positions.last() {
            None => return Some(MultiProof::default()),
            Some(last) if *last >= self.frontier.leaves() => return None,
            Some(_) => {}
        }

        // Going down a level at a time lets the processor wait for many forks at once.
        let (mut reached, mut below) = (vec![(ROOT, &self.root, &positions[..])], Vec::new());
        let mut siblings = Vec::with_capacity(positions.len() * self.frontier.depth() as usize);
        for level in (0..DEPTH_MAX).rev() {
            let first = siblings.len();
            for (place, branch, positions) in reached.drain(..) {
                let Branch::Fork(fork) = branch else { return None };
                for (side, positions) in place.split(positions).into_iter().enumerate() {
                    if !positions.is_empty() {
                        below.push((place.child(side), &fork.children[side], positions));
                    } else if level < self.frontier.depth() {
                        siblings.push(self.node(place.child(side), &fork.digests[side]));
                    }
                }
            }
            siblings[first..].reverse();
            std::mem::swap(&mut reached, &mut below);
        }
        // A proof starts with the lowest level. This also undoes each level's own reversal.
        siblings.reverse();
        reached.iter().all(|(_, leaf, _)| !leaf.is_dead()).then_some(MultiProof { siblings })
    }

    /// Takes no time, whatever the size of the tree.
    pub fn snapshot(&self) -> NoteSnapshot {
        NoteSnapshot { frontier: self.frontier.clone(), root: self.root.clone() }
    }

    /// Only a full node's digest is `stored`, as the others change with every leaf.
    fn node(&self, Place { level, index }: Place, stored: &Digest) -> Digest {
        match index.cmp(&(self.frontier.leaves() >> level)) {
            std::cmp::Ordering::Less => *stored,
            std::cmp::Ordering::Equal => self.frontier.open_node(level),
            std::cmp::Ordering::Greater => empty_root(level),
        }
    }

    /// Hashes `count` leaves on every core, as [`Saved::from_leaves`] describes.
    pub fn from_leaves(
        count: u64,
        live: &[(u64, Commitment)],
        leaves: impl Fn(u64, usize) -> Vec<Digest> + Sync,
    ) -> Self {
        Self::restore(Saved::from_leaves(count, live, leaves)).expect("live notes are in the tree")
    }

    fn restore(saved: Saved) -> Option<Self> {
        let root = saved.root()?;
        let positions = saved.live.into_iter().map(|(position, note)| (note, position)).collect();
        Some(Self { frontier: saved.frontier, root, positions })
    }

    fn saved(&self) -> Saved {
        Saved::of(&self.frontier, &self.root)
    }
}

impl NoteSnapshot {
    /// What [`NoteTree::encode`] would have given.
    pub fn encode(self) -> Vec<u8> {
        // The positions are not stored.
        NoteTree { frontier: self.frontier, root: self.root, positions: HashMap::new() }.encode()
    }
}

impl Encoded for NoteTree {
    const FORMAT: Format = Format { name: "note tree", version: 1, bytes_max: usize::MAX };
}

impl BorshSerialize for NoteTree {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.saved().serialize(writer)
    }
}

impl BorshDeserialize for NoteTree {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::restore(Saved::deserialize_reader(reader)?).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "its nodes are out of order or of range")
        })
    }
}

impl PartialEq for NoteTree {
    fn eq(&self, other: &Self) -> bool {
        self.positions == other.positions && self.saved() == other.saved()
    }
}

impl fmt::Debug for NoteTree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NoteTree(hidden)")
    }
}
