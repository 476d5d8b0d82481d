//! When an order was placed, and when it ends.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::Time;

/// It is stored as a byte with a bit for each time, and then those times. So the `placed` that
/// release 0.5.0 stored alone is read as it was.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Times {
    /// The time of the first of its tickets that this folder has seen.
    pub placed: Option<Time>,
    /// When its time is up, if this folder has seen its row.
    pub deadline: Option<Time>,
}

impl BorshSerialize for Times {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let present = u8::from(self.placed.is_some()) | u8::from(self.deadline.is_some()) << 1;
        present.serialize(writer)?;
        self.placed.iter().chain(&self.deadline).try_for_each(|time| time.serialize(writer))
    }
}

impl BorshDeserialize for Times {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let present @ 0..=3 = u8::deserialize_reader(reader)? else {
            return Err(io::Error::other("an order has times of an unknown kind"));
        };
        let mut read =
            |bit: u8| (present & bit != 0).then(|| Time::deserialize_reader(reader)).transpose();
        Ok(Self { placed: read(1)?, deadline: read(2)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_back_and_so_is_a_lone_time_of_placing() {
        for placed in [None, Some(Time(7))] {
            let read = |bytes: Vec<u8>| borsh::from_slice::<Times>(&bytes).unwrap();
            assert_eq!(read(borsh::to_vec(&placed).unwrap()), Times { placed, deadline: None });
            let times = Times { placed, deadline: Some(Time(9)) };
            assert_eq!(read(borsh::to_vec(&times).unwrap()), times);
        }
    }
}
