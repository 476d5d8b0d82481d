//! The actions that were answered "unknown", and when each is sent again. Pure.
//!
//! They go in rounds, the oldest first. An overloaded gateway turns away whatever is waiting at some
//! instant, so if rounds overlapped or were long, an action could pass whose parent had not.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::MESSAGE_ACTIONS;

/// Fewer than this may be stuck for reasons of their own, and hold up nothing else.
const LONG: usize = 8;
/// For how long the last few of a long backlog still count as one.
const TAIL_TIME: Duration = Duration::from_secs(2);
/// An overloaded gateway has turned a round away by this time.
const ROUND_TIME_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Backlog {
    resting: BTreeSet<u64>,
    resent: BTreeSet<u64>,
    /// When the last round began, until any of it has been turned away.
    round_since: Option<Instant>,
    /// Since the last round began.
    resolved: usize,
    /// As of the last call for a round.
    long_at: Option<Instant>,
}

impl Backlog {
    fn len(&self) -> usize {
        self.resting.len() + self.resent.len()
    }

    pub fn is_long(&self) -> bool {
        self.len() >= LONG || self.len() > 0 && self.long_at.is_some()
    }

    pub fn add(&mut self, id: u64) {
        self.resent.remove(&id);
        self.resting.insert(id);
        self.round_since = None;
    }

    pub fn resolve(&mut self, id: u64) {
        self.resolved += usize::from(self.resent.remove(&id) || self.resting.remove(&id));
    }

    /// What to send again now, in order. Rounds double while they get through.
    pub fn next_round(&mut self, now: Instant) -> Vec<u64> {
        let lately = self.long_at.filter(|at| now < *at + TAIL_TIME);
        self.long_at = if self.len() >= LONG { Some(now) } else { lately };
        if !self.resent.is_empty() && self.round_since.is_some_and(|it| now < it + ROUND_TIME_MAX) {
            return Vec::new();
        }
        let count = MESSAGE_ACTIONS.max(2 * std::mem::take(&mut self.resolved));
        let round: Vec<_> = std::iter::from_fn(|| self.resting.pop_first()).take(count).collect();
        self.resent.extend(&round);
        self.round_since = round.first().map(|_| now);
        round
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_do_not_overlap_start_with_the_oldest_and_double_while_they_get_through() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        (0..1000).rev().for_each(|id| backlog.add(id));
        assert_eq!(backlog.next_round(now), Vec::from_iter(0..64));
        assert!(backlog.next_round(now).is_empty());
        (10..64).for_each(|id| backlog.add(id));
        assert_eq!(backlog.next_round(now), Vec::from_iter(10..74));
        (0..74).for_each(|id| backlog.resolve(id));
        assert_eq!(backlog.next_round(now), Vec::from_iter(74..222));
        assert_eq!(backlog.next_round(now + ROUND_TIME_MAX).first(), Some(&222));
    }
}
