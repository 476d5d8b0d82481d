//! What a member knew of its earlier runs when it started. It can show that the group has
//! [gone back](crate::going_back).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_rpc::release::{SECOND_LEVEL, format_level};

use crate::types::Position;

#[derive(Clone, Copy, Default)]
pub(crate) struct Recollection {
    /// The last entry that its memo says it applied.
    pub applied: Position,
    /// Its disk is marked as an old copy.
    pub is_marked: bool,
    /// An earlier run saw the group [founded](crate::founding).
    pub was_founded: bool,
}

impl Recollection {
    pub fn shows_loss(self, longest_log: Position) -> bool {
        self.is_marked || longest_log < self.applied
    }
}

/// It ends a message. The first format level writes nothing, so that release 0.5.0 can read that.
impl BorshSerialize for Recollection {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match format_level() >= SECOND_LEVEL {
            true => (self.applied, self.is_marked, self.was_founded).serialize(writer),
            false => Ok(()),
        }
    }
}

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
