//! The format level that the log has given the table.
//!
//! A change to what the table decides starts at a level. The leader logs the cluster's level as an
//! input, so replicas of two releases decide alike, and an old log replays as it was first applied.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::allowances::Allowances;

/// Each level has the state that it adds to the table.
pub enum Level {
    First,
    Second(Allowances),
}

impl Level {
    pub fn number(&self) -> u32 {
        match self {
            Self::First => 1,
            Self::Second(_) => 2,
        }
    }

    /// Rule M36.
    pub fn raise_to(&mut self, number: u32) {
        if matches!(self, Self::First) && number >= 2 {
            *self = Self::Second(Allowances::default());
        }
    }
}

/// It ends a snapshot. The first level writes nothing, so that release 0.5.0 can read what it saves.
impl BorshSerialize for Level {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::First => Ok(()),
            Self::Second(allowances) => (2u8, allowances).serialize(writer),
        }
    }
}

impl BorshDeserialize for Level {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut number = [0];
        match (reader.read(&mut number)?, number) {
            (0, _) => Ok(Self::First),
            (_, [2]) => Allowances::deserialize_reader(reader).map(Self::Second),
            (_, [number]) => Err(io::Error::other(format!(
                "the order table has format level {number}, which this release does not know"
            ))),
        }
    }
}
