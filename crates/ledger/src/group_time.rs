//! The time of day by the group's clocks, so that a wrong one misdates no block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use veil_node::SteadyClock;

/// Clones share it.
#[derive(Clone)]
pub struct GroupTime {
    pub own: SteadyClock,
    /// What each other member's clock last showed, and when.
    others: Arc<Mutex<BTreeMap<usize, (u64, Instant)>>>,
}

impl GroupTime {
    pub fn new(own: SteadyClock) -> Self {
        Self { own, others: Arc::default() }
    }

    pub fn own_unix_ms(&self) -> u64 {
        self.own.unix_time().as_millis() as u64
    }

    pub fn hear(&self, member: usize, unix_ms: u64) {
        self.others.lock().insert(member, (unix_ms, Instant::now()));
        // Machines that reboot in turn under wrong clocks would otherwise come to outvote the rest.
        if self.others.lock().len() > 1 {
            self.own.join(Duration::from_millis(self.unix_ms(None)));
        }
    }

    /// Forgets the clocks of members that have been removed.
    pub fn retain(&self, is_member: impl Fn(usize) -> bool) {
        self.others.lock().retain(|member, _| is_member(*member));
    }

    /// A member that has stopped still counts, as its last reading runs on. The time that is
    /// `expected` breaks a tie.
    pub fn unix_ms(&self, expected: Option<u64>) -> u64 {
        let now = |&(ms, at): &(u64, Instant)| ms.saturating_add(at.elapsed().as_millis() as u64);
        let (others, own) =
            (Vec::from_iter(self.others.lock().values().map(now)), self.own_unix_ms());
        median([others, vec![own]].concat(), expected.unwrap_or(own))
    }
}

fn median(mut times: Vec<u64>, expected: u64) -> u64 {
    times.sort_unstable();
    let (low, high) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
    if low.abs_diff(expected) <= high.abs_diff(expected) { low } else { high }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_is_outvoted_and_of_two_the_one_that_keeps_the_pace_wins() {
        for wrong in [1400, 8600] {
            assert!([5000, 5001].contains(&median(vec![wrong, 5000, 5001], wrong)));
            assert_eq!(median(vec![5000, wrong], 4990), 5000);
        }
        assert_eq!(median(vec![9000], 5000), 9000);
    }
}
