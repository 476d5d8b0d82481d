//! How far back the log remembers the ids of ended orders.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::Time;

/// The horizon lies at most two laps back. A [`crate::Rollup`] must keep four laps of ids, so that what
/// a desk was told stays true for two more. Those take over 20 minutes at the table's bounds.
pub const LAP_IDS: u64 = 1 << 27;
/// The table cannot end two laps of ids in this time.
const LAPS_TIME_MIN: Duration = Duration::from_mins(20);

/// It counts the ids that go to disk, as they are forgotten by their number and not by their age.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Horizon {
    /// When the lap before this one began. Without a break, no id that has ended since is forgotten.
    pub time: Time,
    lap_began: Time,
    lap_ids: u64,
}

impl Horizon {
    /// That of a table which starts to count `now`, and has had no break since `unbroken`.
    pub fn new(now: Time, unbroken: Time) -> Self {
        Self { time: unbroken.max(now - LAPS_TIME_MIN), lap_began: now, lap_ids: 0 }
    }

    pub fn count_id(&mut self, now: Time) {
        self.lap_ids += 1;
        if self.lap_ids == LAP_IDS {
            *self = Self { time: self.lap_began, lap_began: now, lap_ids: 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_between_one_and_two_laps_of_ids_back() {
        let mut horizon = Horizon::new(Time(1), Time(1));
        for (lap, expected) in [(2, 1), (3, 2), (4, 3)] {
            let before = horizon.time;
            (1..LAP_IDS).for_each(|_| horizon.count_id(Time(lap)));
            assert_eq!(horizon.time, before);
            horizon.count_id(Time(lap));
            assert_eq!(horizon.time, Time(expected));
        }
    }
}
