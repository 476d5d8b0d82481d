//! How long a member leaves an election alone once it has voted in it. Pure.
//!
//! An election takes four syncs in turn: the candidate and then a voter store the vote, and then both store
//! the result. Raft's timeout knows nothing of that, so on slow disks each election would be overtaken by the next.

use std::time::{Duration, Instant};

use crate::Tuning;
use crate::types::Ballot;

/// The syncs that may follow a member's own before a leader is heard.
const SYNCS_AFTER_A_VOTE: u32 = 3;

/// The votes that a member has stored since it last saw a leader commit.
#[derive(Default)]
pub(crate) struct Restraint {
    latest: Option<(Ballot, Instant)>,
    failed_terms: u32,
    slowest_sync: Duration,
}

impl Restraint {
    pub fn note_vote(&mut self, ballot: Ballot, sync_time: Duration, now: Instant) {
        let earlier = self.latest.replace((ballot, now));
        self.failed_terms += u32::from(earlier.is_some_and(|(it, _)| it.term < ballot.term));
        self.slowest_sync = self.slowest_sync.max(sync_time);
    }

    /// The leader of `ballot` has committed an entry of its own.
    pub fn note_success(&mut self, ballot: Ballot) {
        if self.latest.is_some_and(|(latest, _)| latest <= ballot) {
            *self = Self::default();
        }
    }

    /// Whether the member must neither stand nor encourage another to. The others' disks may be slower
    /// than its own, so it waits twice as long after each failure.
    pub fn holds(&self, tuning: &Tuning, now: Instant) -> bool {
        let first = tuning.lease / 4 + self.slowest_sync * SYNCS_AFTER_A_VOTE;
        let wait = first.saturating_mul(2u32.saturating_pow(self.failed_terms));
        self.latest.is_some_and(|(_, at)| now - at < wait.min(tuning.hung_after()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ballot(term: u64) -> Ballot {
        Ballot { term, ..Ballot::default() }
    }

    /// The milliseconds for which it holds after a vote in `term`.
    fn wait_after(restraint: &mut Restraint, term: u64, sync_ms: u64) -> Option<u64> {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        restraint.note_vote(ballot(term), ms(sync_ms), now);
        (0..30_000).find(|after| !restraint.holds(&Tuning::default(), now + ms(*after)))
    }

    #[test]
    fn the_wait_follows_the_disk_and_doubles_with_each_failure_until_a_leader_commits() {
        let mut restraint = Restraint::default();
        let votes = [(1, 0), (1, 100), (2, 0), (3, 0), (4, 60_000)];
        let waits = votes.map(|(term, sync_ms)| wait_after(&mut restraint, term, sync_ms));
        assert_eq!(waits, [100, 400, 800, 1600, 20_000].map(Some));

        restraint.note_success(ballot(3));
        assert_eq!(wait_after(&mut restraint, 4, 0), Some(20_000), "that news was stale");
        restraint.note_success(ballot(4));
        assert_eq!(wait_after(&mut restraint, 5, 0), Some(100));
    }
}
