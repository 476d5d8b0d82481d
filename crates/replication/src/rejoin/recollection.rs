//! What a member knew of its earlier runs when it started. It can show that the group has
//! [gone back](super::going_back).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::Position;

#[derive(Clone, Copy, Default, BorshSerialize)]
pub(crate) struct Recollection {
    /// The last entry that its memo says it applied.
    pub applied: Position,
    /// Its disk is marked as an old copy.
    pub is_marked: bool,
    /// An earlier run saw the group [founded](super::founding).
    pub was_founded: bool,
}

impl Recollection {
    pub fn shows_loss(self, longest_log: Position) -> bool {
        self.is_marked || longest_log < self.applied
    }
}

/// It ends a message. A member of 0.6.0 leaves it out until it has heard its cluster's format level.
impl BorshDeserialize for Recollection {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? == 0 {
            return Ok(Self::default());
        }
        let (applied, is_marked, was_founded) = borsh::from_slice(&rest)?;
        Ok(Self { applied, is_marked, was_founded })
    }
}
