//! The paths from the root down to the live notes, as a tree that copies a node only to change it.

use std::sync::Arc;

use veil_protocol::Digest;

/// A node's level, counted from the leaves, and its index in that level.
#[derive(Clone, Copy)]
pub struct Place {
    pub level: u32,
    pub index: u64,
}

impl Place {
    pub fn child(self, side: usize) -> Self {
        Self { level: self.level - 1, index: 2 * self.index + side as u64 }
    }

    /// The position after the last one under this node.
    pub fn end(self) -> u64 {
        (self.index + 1) << self.level
    }

    /// Shares out increasing positions under this node between its children.
    pub fn split(self, positions: &[u64]) -> [&[u64]; 2] {
        let middle = self.child(0).end();
        positions.split_at(positions.partition_point(|position| *position < middle)).into()
    }
}

/// A subtree. Clones share their forks, so they cost nothing.
#[derive(Clone, Default)]
pub enum Branch {
    /// It holds no live note.
    #[default]
    Dead,
    /// It is one live note.
    Live,
    Fork(Arc<Fork>),
}

/// An inner node with a live note under it.
#[derive(Clone, Default)]
pub struct Fork {
    pub children: [Branch; 2],
    /// A child's digest is right if the child is a live note, or is full and has one under its
    /// sibling. Nothing else needs it.
    pub digests: [Digest; 2],
}

impl Branch {
    pub fn is_dead(&self) -> bool {
        matches!(self, Self::Dead)
    }

    /// Takes in the leaves from position `start` on, of which those at the increasing positions
    /// `live` are live. `digest` must know each full node that this makes necessary.
    pub fn grow(
        &mut self,
        place: Place,
        start: u64,
        live: &[u64],
        digest: &mut impl FnMut(Place) -> Option<Digest>,
    ) {
        if self.is_dead() && !live.is_empty() {
            *self = if place.level == 0 { Self::Live } else { Self::Fork(Arc::default()) };
        }
        if let Self::Fork(fork) = self
            && place.end() > start
        {
            let fork = Arc::make_mut(fork);
            for (side, live) in place.split(live).into_iter().enumerate() {
                if let Some(digest) = digest(place.child(side)) {
                    fork.digests[side] = digest;
                }
                fork.children[side].grow(place.child(side), start, live, digest);
            }
        }
    }

    /// Drops the notes at increasing `positions`, and the forks that led only to them.
    pub fn prune(&mut self, place: Place, positions: &[u64]) {
        if positions.is_empty() {
            return;
        }
        if let Self::Fork(fork) = self {
            let children = &mut Arc::make_mut(fork).children;
            for (side, positions) in place.split(positions).into_iter().enumerate() {
                children[side].prune(place.child(side), positions);
            }
            if !children.iter().all(Self::is_dead) {
                return;
            }
        }
        *self = Self::Dead;
    }

    /// Shows `visit` every fork. Those of one level come from left to right.
    pub fn walk<'a>(&'a self, place: Place, visit: &mut impl FnMut(Place, &'a Fork)) {
        if let Self::Fork(fork) = self {
            visit(place, fork);
            for (side, child) in fork.children.iter().enumerate() {
                child.walk(place.child(side), visit);
            }
        }
    }
}
