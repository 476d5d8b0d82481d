//! How many actions a gateway may have on their way to the leader or in its hands.
//!
//! It is what the leader answered in about the last [`CREDIT_TIME`]. While the leader keeps up, that is
//! many times what the traffic needs, and it triples with each round trip. Otherwise it holds the
//! queue to that time, whether the limit is a core, a disk or a link.

use std::time::{Duration, Instant};

use veil_api::limits::{CREDIT_MAX, CREDIT_MIN, CREDIT_TIME, PERIOD};

/// Each answer earns this much, which fades in that part of [`CREDIT_TIME`].
const EARNED: f64 = 2.0;
/// An answer that met no queue earns more, which leaves room for a burst.
const EARNED_IF_QUICK: f64 = 2.5;

pub struct Credit {
    earned: f64,
    as_of: Instant,
}

impl Credit {
    pub fn new(now: Instant) -> Self {
        Self { earned: 0.0, as_of: now }
    }

    /// Takes note of an answer that `took` this long. A late one earns nothing, because a slow log
    /// gives its answers in lumps.
    pub fn answered(&mut self, took: Duration, now: Instant) {
        self.fade(now);
        if took <= 2 * CREDIT_TIME {
            self.earned += if took < PERIOD { EARNED_IF_QUICK } else { EARNED };
        }
    }

    pub fn actions(&mut self, now: Instant) -> usize {
        self.fade(now);
        (CREDIT_MIN + self.earned as usize).min(CREDIT_MAX)
    }

    fn fade(&mut self, now: Instant) {
        if now > self.as_of {
            let elapsed = now - std::mem::replace(&mut self.as_of, now);
            self.earned *= (-EARNED * elapsed.div_duration_f64(CREDIT_TIME)).exp();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A gateway that always has more, and a log that takes `per_second` actions and commits in the
    /// time that `commit_ms` gives for each millisecond. Returns the rate and the longest wait in
    /// milliseconds, both of the last 2 s of 8.
    fn saturate(per_second: u64, commit_ms: impl Fn(u64) -> u64) -> (u64, u64) {
        let start = Instant::now();
        let (mut credit, mut in_hand) = (Credit::new(start), VecDeque::new());
        let (mut served, mut longest) = (0, 0);
        for milli in 0..8000 {
            let now = start + Duration::from_millis(milli);
            for _ in per_second * milli / 1000..per_second * (milli + 1) / 1000 {
                let is_done = |since: &mut u64| milli >= *since + commit_ms(milli);
                let Some(since) = in_hand.pop_front_if(is_done) else { break };
                credit.answered(Duration::from_millis(milli - since), now);
                if milli >= 6000 {
                    (served, longest) = (served + 1, longest.max(milli - since));
                }
            }
            in_hand.resize(in_hand.len().max(credit.actions(now)), milli);
        }
        (served / 2, longest)
    }

    #[test]
    fn a_log_that_becomes_slow_to_commit_is_still_kept_full() {
        assert_eq!(saturate(5000, |milli| if milli < 500 { 3 } else { 100 }).0, 5000);
    }

    #[test]
    fn a_stall_or_a_slow_start_leaves_no_long_queue_behind() {
        for slow in [0..300, 1000..2000] {
            let (rate, longest) = saturate(30_000, |it| if slow.contains(&it) { 5000 } else { 3 });
            assert!(rate == 30_000 && longest <= 255, "{rate} a second in {longest} ms");
        }
    }

    #[test]
    fn a_saturated_log_is_kept_full_with_a_bounded_queue_at_any_speed_and_distance() {
        for (per_second, commit_ms) in
            [(25, 3), (2000, 3), (30_000, 3), (150_000, 3), (20_000, 100)]
        {
            let (rate, longest) = saturate(per_second, |_| commit_ms);
            let most = 255 + 1000 * CREDIT_MIN as u64 / per_second;
            assert!(rate == per_second && longest <= most, "{rate} a second in {longest} ms");
        }
    }

    #[test]
    fn a_lump_of_late_answers_earns_nothing_and_a_quiet_spell_takes_all_back() {
        let now = Instant::now();
        let mut credit = Credit::new(now);
        (0..128).for_each(|_| credit.answered(Duration::from_secs(2), now));
        assert_eq!(credit.actions(now), CREDIT_MIN);
        (0..128).for_each(|_| credit.answered(Duration::from_millis(4), now));
        assert_eq!(credit.actions(now), CREDIT_MIN + 320);
        assert_eq!(credit.actions(now + Duration::from_secs(1)), CREDIT_MIN);
    }

    #[test]
    fn a_leader_that_keeps_up_leaves_room_for_a_burst() {
        let start = Instant::now();
        let mut credit = Credit::new(start);
        let credits = (0..3000).map(|milli| {
            let now = start + Duration::from_millis(milli);
            (0..10).for_each(|_| credit.answered(Duration::from_millis(4), now));
            credit.actions(now)
        });
        assert!(credits.last() > Some(3000));
    }
}
