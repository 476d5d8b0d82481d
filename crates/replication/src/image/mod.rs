//! A copy of a running group's state, from which a group of any members can start.
//!
//! It is one member's snapshot, and the committed entries since. It says nothing of who the members are.

pub(crate) mod lending;
pub(crate) mod planting;
pub(crate) mod source;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::types::Position;
use crate::{GrowingFile, HashedFile};

/// Lists what makes up a group's state at one entry. Backups store its encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Image {
    /// The files of the snapshot.
    pub fixed: Vec<HashedFile>,
    /// The growing files, as far as the snapshot covers them.
    pub growing: Vec<GrowingFile>,
    snapshot: Option<Position>,
    last: Position,
    era: u64,
}

/// An entry, with its command if it has one. Backups store its encoding.
type Entry = (Position, Option<Bytes>);

impl Image {
    /// The indexes of the entries that follow the snapshot.
    pub fn entries(&self) -> Range<u64> {
        self.snapshot.unwrap_or_default().index + 1..self.last.index + 1
    }

    /// The group's [era](crate::StateMachine::era).
    pub fn era(&self) -> u64 {
        self.era
    }
}
