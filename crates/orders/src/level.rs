//! The format level that the log has given the table.
//!
//! A change to what the table decides starts at a level. The leader logs the cluster's level as an
//! input, so replicas of two releases decide alike, and an old log replays as it was first applied.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::Time;

use crate::allowances::Allowances;
use crate::horizon::Horizon;

/// Each level that has been reached, with the state that it adds to the table.
#[derive(Clone, Default)]
pub struct Level {
    pub second: Option<Allowances>,
    pub third: Option<Third>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Third {
    /// The time of the last break at this level, or zero. The log may have lost entries from before it.
    pub era_began: Time,
    pub horizon: Horizon,
}

impl Level {
    pub fn number(&self) -> u32 {
        1 + u32::from(self.second.is_some()) + u32::from(self.third.is_some())
    }

    /// Rule M36.
    pub fn raise_to(&mut self, number: u32, horizon: Horizon) {
        if number >= 2 {
            self.second.get_or_insert_default();
        }
        if number >= 3 {
            self.third.get_or_insert(Third { horizon, ..Third::default() });
        }
    }
}

/// It ends a snapshot. The first level has no bytes.
impl BorshSerialize for Level {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Some(second) = &self.second else { return Ok(()) };
        (self.number() as u8, second).serialize(writer)?;
        self.third.iter().try_for_each(|third| third.serialize(writer))
    }
}

impl BorshDeserialize for Level {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut number = [0];
        match (reader.read(&mut number)?, number) {
            (0, _) => Ok(Self::default()),
            (_, [number @ (2 | 3)]) => Ok(Self {
                second: Some(Allowances::deserialize_reader(reader)?),
                third: (number == 3).then(|| Third::deserialize_reader(reader)).transpose()?,
            }),
            (_, [number]) => Err(io::Error::other(format!(
                "the order table has format level {number}, which this release does not know"
            ))),
        }
    }
}
