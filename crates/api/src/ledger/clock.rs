//! When blocks were made, by the median of the replicas' clocks. No rule depends on it.
//!
//! Blocks come at a steady pace, so only those that break it are listed. Every client fetches the whole
//! list, which shows no replica the blocks that it cares about.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

use super::types::{ClockMark, DRIFT_MAX};
use super::{LedgerClient, LedgerError, decode, proto};

/// The marks of a chain, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clock(Vec<ClockMark>);

impl Clock {
    /// Takes note of the latest block.
    pub fn note(&mut self, block: ClockMark, block_time: Duration) {
        let made = block.time_of(block.height, block_time);
        let drift =
            |due: SystemTime| due.duration_since(made).unwrap_or_else(|late| late.duration());
        if self.time_of(block.height, block_time).is_none_or(|due| drift(due) >= DRIFT_MAX) {
            self.0.push(block);
        }
    }

    /// `None` for a block that a release before 0.4.0 made.
    pub fn time_of(&self, height: Height, block_time: Duration) -> Option<SystemTime> {
        let mark = self.0[..self.0.partition_point(|mark| mark.height <= height)].last()?;
        Some(mark.time_of(height, block_time))
    }

    pub fn latest(&self) -> Option<ClockMark> {
        self.0.last().copied()
    }
}

impl LedgerClient {
    pub async fn clock(&self) -> Result<Clock, LedgerError> {
        let reply =
            self.call(|mut stub| async move { stub.get_clock(proto::ClockRequest {}).await });
        decode(&reply.await?.marks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_break_in_the_pace_is_marked_and_it_moves_no_earlier_block() {
        let (mut clock, pace) = (Clock::default(), Duration::from_secs(12));
        for (height, seconds) in [(5, 1000), (6, 1013), (7, 1024), (8, 5000), (9, 5012)] {
            clock.note(ClockMark { height, unix_ms: 1000 * seconds }, pace);
        }
        let seconds = |height| {
            Some(
                clock.time_of(height, pace)?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs(),
            )
        };
        assert_eq!(
            [4, 5, 7, 8, 10].map(seconds),
            [None, Some(1000), Some(1024), Some(5000), Some(5024)]
        );
        assert_eq!(clock.0.len(), 2);
    }
}
