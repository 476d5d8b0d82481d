//! How many actions a gateway may have on their way to the leader or in its hands.
//!
//! Each quick answer widens the window, each slow one narrows it, and a wide one fades. So it is
//! far wider than the traffic needs while the leader keeps up, and otherwise holds the leader's queue
//! to [`QUEUE_TARGET`], whether the limit is a core, a disk or a link.

use std::time::{Duration, Instant};

use super::messages::Grant;

/// About 15 MB of the leader's memory for each gateway.
pub const WINDOW_MAX: u32 = 8192;
/// Takes under half a second on a link of 0.5 Mbit/s.
const WINDOW_MIN: u32 = 32;
/// Fading stops here, so that a burst on a quiet stream need not wait for its window to grow.
const RESTING_WINDOW: u32 = 256;
/// The window is about what was answered quickly in twice this time.
const FADING_TIME: Duration = Duration::from_millis(175);
/// The wait, beyond the baseline, at which an answer leaves the window as it is.
const QUEUE_TARGET: Duration = Duration::from_millis(60);
/// How quickly the baseline follows answers that beat it by a little. One lucky commit on a
/// jittery disk must not make all the others look queued.
const BASELINE_FALLING_TIME: Duration = Duration::from_secs(1);
/// A longer wait is a queue, even on a stream that began behind one and has seen no quicker commit.
const COMMIT_TIME_MAX: Duration = Duration::from_secs(1);

/// One stream's credit.
pub struct Credit {
    cleared: u64,
    /// The actions that gave their credit back when they were parked, and are now in the log.
    woken: u32,
    window: f64,
    faded_at: Instant,
    /// What a commit takes with no queue, and when one was last timed.
    baseline: Option<(Duration, Instant)>,
    /// Since when the window has been as narrow as it gets.
    narrowest_since: Option<Instant>,
}

impl Credit {
    pub fn new(now: Instant) -> Self {
        let window = RESTING_WINDOW.into();
        Self { cleared: 0, woken: 0, window, faded_at: now, baseline: None, narrowest_since: None }
    }

    /// Returns the credit of an action that is answered or parked.
    pub fn clear(&mut self) {
        self.cleared += 1;
    }

    /// A parked action has gone into the log. It takes up credit again until it is [`Self::done`].
    pub fn wake(&mut self) {
        self.woken += 1;
    }

    pub fn done(&mut self) {
        self.woken -= 1;
    }

    /// Takes note of an answer that `took` this long, any time in parking left out. Only those that
    /// were `logged` show what a commit takes.
    pub fn answered(&mut self, took: Duration, logged: bool, now: Instant) {
        if logged {
            self.baseline = Some((self.next_baseline(took, now), now));
        }
        let unqueued = self.baseline.map_or(took, |(baseline, _)| baseline.min(took));
        let fullness = (took - unqueued).div_duration_f64(QUEUE_TARGET);
        self.window += agility(unqueued) * (2.0 - 2.0 * fullness).max(-0.75);
        if took > COMMIT_TIME_MAX {
            self.window = WINDOW_MIN.into();
        }
    }

    /// A wait that the narrowest window does not shorten is not a queue: the disks or links have
    /// become slower, and more must be in flight to keep up.
    fn next_baseline(&self, took: Duration, now: Instant) -> Duration {
        let Some((baseline, timed_at)) = self.baseline else { return took };
        if took < baseline {
            let share = (now - timed_at).div_duration_f64(BASELINE_FALLING_TIME).min(1.0);
            took + (baseline - took).mul_f64(1.0 - share).min(QUEUE_TARGET)
        } else if self.narrowest_since.is_some_and(|since| now - since > took) {
            baseline + (took - baseline) / (WINDOW_MIN / 4)
        } else {
            baseline
        }
    }

    pub fn grant(&mut self, now: Instant) -> Grant {
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        let agility = agility(self.baseline.map_or(Duration::ZERO, |(baseline, _)| baseline));
        let faded = self.window / (1.0 + agility * elapsed.div_duration_f64(FADING_TIME));
        let faded = faded.max(self.window.min(RESTING_WINDOW.into()));
        self.window = faded.clamp(WINDOW_MIN.into(), WINDOW_MAX.into());
        let window = self.window as u32;
        self.narrowest_since = (window == WINDOW_MIN).then(|| self.narrowest_since.unwrap_or(now));
        Grant {
            cleared: self.cleared,
            window: window.saturating_sub(self.woken),
            ..Grant::default()
        }
    }
}

/// A change shows only one commit later. So where commits are slow the window must change slowly
/// too, or it would swing.
fn agility(commit: Duration) -> f64 {
    QUEUE_TARGET.div_duration_f64(QUEUE_TARGET + 4 * commit)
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
                credit.clear();
                credit.answered(Duration::from_millis(milli - since), true, now);
                if milli >= 6000 {
                    (served, longest) = (served + 1, longest.max(milli - since));
                }
            }
            in_hand.resize(in_hand.len().max(credit.grant(now).window as usize), milli);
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
            assert!(rate == 30_000 && longest <= 3 + 2 * 70, "{rate} a second in {longest} ms");
        }
    }

    #[test]
    fn a_saturated_log_is_kept_full_with_a_short_queue_at_any_speed_and_distance() {
        for (per_second, commit_ms) in [(2000, 3), (30_000, 3), (150_000, 3), (20_000, 100)] {
            let (rate, longest) = saturate(per_second, |_| commit_ms);
            assert_eq!(rate, per_second);
            // The window overshoots before it narrows.
            assert!(
                longest <= commit_ms + 2 * QUEUE_TARGET.as_millis() as u64,
                "{longest} ms at {per_second} a second"
            );
        }
    }

    #[test]
    fn a_quiet_stream_keeps_room_for_a_burst_and_a_slow_link_loses_it() {
        let (start, minute) = (Instant::now(), Duration::from_secs(60));
        assert_eq!(Credit::new(start).grant(start + minute).window, RESTING_WINDOW);
        let mut credit = Credit::new(start);
        (0..2000).for_each(|n| credit.answered(Duration::from_millis(4 + n), true, start));
        assert_eq!(credit.grant(start + minute).window, WINDOW_MIN);
    }

    #[test]
    fn a_leader_that_keeps_up_leaves_room_for_a_stall() {
        let start = Instant::now();
        let mut credit = Credit::new(start);
        let grants = (0..3000).map(|milli| {
            let now = start + Duration::from_millis(milli);
            (0..10).for_each(|_| credit.answered(Duration::from_millis(4), true, now));
            credit.grant(now).window
        });
        assert!(grants.last() > Some(3000));
    }
}
