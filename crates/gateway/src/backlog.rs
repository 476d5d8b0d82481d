//! The queue of actions that wait for a core.

use std::collections::VecDeque;
use std::time::Instant;

use veil_rpc::Valve;

/// About 30 MB, and two seconds' work for two cores.
const ACTIONS_MAX: usize = 24_576;

/// Jobs of any type, each of a known number of actions.
pub struct Backlog<J> {
    jobs: VecDeque<(usize, J)>,
    actions: usize,
    valve: Valve,
}

impl<J> Backlog<J> {
    pub fn new(now: Instant) -> Self {
        Self { jobs: VecDeque::new(), actions: 0, valve: Valve::new(now) }
    }

    pub fn actions(&self) -> usize {
        self.actions
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        self.actions < ACTIONS_MAX && self.valve.admits(self.actions, now)
    }

    pub fn push(&mut self, job: J, actions: usize) {
        self.actions += actions;
        self.jobs.push_back((actions, job));
    }

    /// The oldest jobs, until they hold `wanted` actions.
    pub fn take(&mut self, wanted: usize, now: Instant) -> Vec<J> {
        let (mut jobs, mut count) = (Vec::new(), 0);
        while count < wanted
            && let Some((actions, job)) = self.jobs.pop_front()
        {
            count += actions;
            jobs.push(job);
        }
        self.actions -= count;
        self.valve.served(count, self.actions, now);
        jobs
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Offers and serves this many actions each millisecond. Returns the refusals, and the last wait.
    fn simulate(millis: u64, offered: impl Fn(u64) -> usize, served: usize) -> (usize, Duration) {
        let start = Instant::now();
        let (mut backlog, mut refused, mut wait) = (Backlog::new(start), 0, Duration::ZERO);
        for milli in 0..millis {
            let now = start + Duration::from_millis(milli);
            for _ in 0..offered(milli) {
                if backlog.has_room(now) { backlog.push(now, 1) } else { refused += 1 }
            }
            assert!(backlog.actions() <= ACTIONS_MAX);
            wait = backlog.take(served, now).pop().map_or(wait, |since| now - since);
        }
        (refused, wait)
    }

    #[test]
    fn a_burst_that_drains_within_a_second_is_not_refused() {
        let bursts = |milli| if milli % 2000 == 0 { 8000 } else { 1 };
        assert_eq!(simulate(6000, bursts, 10), (0, Duration::ZERO));
    }

    #[test]
    fn ten_times_the_capacity_is_refused_instead_of_queued() {
        let (refused, _) = simulate(6000, |_| 100, 10);
        assert!(refused >= 6000 * 90 - ACTIONS_MAX);
    }

    #[test]
    fn a_lasting_overload_leaves_only_a_short_delay() {
        let (refused, wait) = simulate(6000, |_| 13, 10);
        assert!(
            refused > 0 && wait <= Duration::from_millis(100),
            "{refused} refused, waiting {wait:?}"
        );
    }
}
