//! The log's runs. One begins whenever a member leads that has seen no leader serve, and so cannot
//! tell by itself whether the whole exchange has gone back to a snapshot.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

/// A mark of an earlier run counts as one that the log has lost.
const KEPT: usize = 256;
/// A gateway that is in touch has a mark no older than this.
const LAG_MS: u64 = 5000;

/// A point that a log has reached.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// It is random, so two starts from one snapshot make two runs.
    run: u64,
    time: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Runs {
    present: u64,
    /// Where each earlier one ended.
    ends: VecDeque<Mark>,
    /// The time after which the log may have lost entries.
    pub doubted_from: Option<u64>,
}

impl Runs {
    pub fn start(&mut self, run: u64, now: u64) {
        self.ends.truncate(KEPT - 1);
        self.ends.push_front(self.mark(now));
        self.present = run;
        self.doubted_from.get_or_insert(now);
    }

    pub fn mark(&self, now: u64) -> Mark {
        Mark { run: self.present, time: now }
    }

    pub fn has_reached(&self, mark: Mark, now: u64) -> bool {
        let mut ends = self.ends.iter().copied().chain([self.mark(now)]);
        ends.any(|end| end.run == mark.run && end.time >= mark.time)
    }

    pub fn is_level_with(&self, mark: Mark, now: u64) -> bool {
        mark.time.saturating_add(LAG_MS) >= self.doubted_from.unwrap_or(now)
    }
}
