//! Notices a leader whose heartbeats get through while its log does not, as when a link drops large
//! packets. It cannot hand over either, as no follower has its whole log. Pure.

use std::time::{Duration, Instant};

/// A link that carries less in all of the patience is not merely slow.
const PROGRESS_BYTES: u64 = 64 << 10;

/// What a leader with uncommitted entries has got done.
#[derive(Clone, Copy)]
pub(crate) struct Headway {
    pub proposed: u64,
    pub committed: u64,
    /// Of the log, to all followers.
    pub delivered_bytes: u64,
    pub is_heard_by_majority: bool,
}

#[derive(Default)]
pub(crate) struct Standstill {
    since: Option<(Instant, Headway)>,
    is_long: bool,
}

impl Standstill {
    /// `headway` is `None` while this member has nothing to get committed.
    pub fn note(&mut self, headway: Option<Headway>, patience: Duration, now: Instant) {
        // Without a majority it is no fault of the leader's, unless it has fallen silent for this cause.
        let headway = headway.filter(|it| it.is_heard_by_majority || self.is_long);
        self.since = headway.map(|headway| {
            let unmoved = self.since.filter(|(_, before)| {
                // Each new connection may get one small entry through.
                headway.committed < before.proposed
                    && headway.delivered_bytes < before.delivered_bytes + PROGRESS_BYTES
            });
            unmoved.unwrap_or((now, headway))
        });
        self.is_long = self.since.is_some_and(|(since, _)| now - since >= patience);
    }

    pub fn is_long(&self) -> bool {
        self.is_long
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds out of 30 in which a leader counts as stuck.
    fn stuck_at(headway: impl Fn(u64) -> (u64, u64, bool)) -> Vec<u64> {
        let (mut standstill, start) = (Standstill::default(), Instant::now());
        Vec::from_iter((0..30).filter(|&second| {
            let (committed, delivered_bytes, is_heard_by_majority) = headway(second);
            let proposed = 10 + second;
            let headway = Headway { proposed, committed, delivered_bytes, is_heard_by_majority };
            let now = start + Duration::from_secs(second);
            standstill.note(Some(headway), Duration::from_secs(10), now);
            standstill.is_long()
        }))
    }

    #[test]
    fn a_leader_is_stuck_only_if_it_is_heard_and_neither_keeps_up_nor_delivers() {
        assert_eq!(
            stuck_at(|second| (second.min(9) + second / 13 * 99, second, second <= 10)),
            [10, 11, 12]
        );
        assert_eq!(stuck_at(|second| (1 + second, 0, true)), [0; 0]);
        assert_eq!(stuck_at(|second| (0, second * 8192, true)), [0; 0]);
        assert_eq!(stuck_at(|second| (0, 0, second > 20)), [0; 0]);
    }
}
