//! When fills were logged, to within a second. Receipts are numbered in the order of time, so one
//! note a second dates them all.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Promise;

const STEP_MS: u64 = 1000;
/// A day and a half of seconds that all have fills.
const STEPS_KEPT: usize = 1 << 17;

/// For each second, the latest receipt's batch and index, and the time of day. The first stands for
/// all that is older, and has the time 0.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct FillTimes(VecDeque<((u64, u32), u64)>);

impl FillTimes {
    pub fn add(&mut self, &Promise { batch, index, .. }: &Promise, wall_ms: u64) {
        let place = (batch, index + 1);
        if self.0.is_empty() {
            self.0.push_back(((batch, index), 0));
        }
        match self.0.back_mut() {
            Some((last, _)) if *last >= place => {}
            Some((last, at)) if at.abs_diff(wall_ms) < STEP_MS => *last = place,
            _ => self.0.push_back((place, wall_ms)),
        }
        if self.0.len() > STEPS_KEPT {
            self.0.pop_front();
            self.0[0].1 = 0;
        }
    }

    /// In milliseconds since 1970, or 0 if that is not known.
    pub fn of(&self, &Promise { batch, index, .. }: &Promise) -> u64 {
        let step = self.0.partition_point(|(last, _)| *last <= (batch, index));
        self.0.get(step).map_or(0, |(_, at)| *at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fill_has_its_own_second_in_whatever_order_the_answers_were_logged() {
        let promise = |index| Promise { batch: 7, index, deadline: 0, legs: Vec::new() };
        let mut times = FillTimes::default();
        for (index, wall_ms) in [(2, 5000), (4, 5900), (6, 90_000), (5, 90_001), (3, 99_000)] {
            times.add(&promise(index), wall_ms);
        }
        let found = [1, 2, 3, 4, 5, 6].map(|index| times.of(&promise(index)));
        assert_eq!(found, [0, 5000, 5000, 5000, 90_000, 90_000]);
    }
}
