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
/// The wait, beyond that of the quickest commit, at which an answer leaves the window as it is.
const QUEUE_TARGET: Duration = Duration::from_millis(35);
/// The quickest commit is that of the last one or two such periods.
const BASELINE_PERIOD: Duration = Duration::from_secs(10);

/// One stream's credit.
pub struct Credit {
    cleared: u64,
    window: f64,
    faded_at: Instant,
    /// In this period and the one before.
    quickest: [Duration; 2],
    period_start: Instant,
}

impl Credit {
    pub fn new(now: Instant) -> Self {
        let (window, quickest) = (RESTING_WINDOW.into(), [Duration::MAX; 2]);
        Self { cleared: 0, window, faded_at: now, quickest, period_start: now }
    }

    /// Returns the credit of an action that is answered or parked.
    pub fn clear(&mut self) {
        self.cleared += 1;
    }

    /// Takes note of an answer that `took` this long, any time in parking left out. Only those that
    /// were `logged` show what a commit takes.
    pub fn answered(&mut self, took: Duration, logged: bool) {
        if logged {
            self.quickest[0] = self.quickest[0].min(took);
        }
        let queued = took.saturating_sub(self.baseline().unwrap_or(took));
        self.window +=
            self.agility() * (2.0 - 2.0 * queued.div_duration_f64(QUEUE_TARGET)).max(-0.75);
    }

    fn baseline(&self) -> Option<Duration> {
        self.quickest.into_iter().min().filter(|quickest| *quickest < Duration::MAX)
    }

    /// A change shows only one commit later. So where commits are slow the window must change
    /// slowly too, or it would swing.
    fn agility(&self) -> f64 {
        QUEUE_TARGET.div_duration_f64(QUEUE_TARGET + 4 * self.baseline().unwrap_or_default())
    }

    pub fn grant(&mut self, now: Instant) -> Grant {
        if now >= self.period_start + BASELINE_PERIOD {
            (self.quickest, self.period_start) = ([Duration::MAX, self.quickest[0]], now);
        }
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        let faded = self.window / (1.0 + self.agility() * elapsed.div_duration_f64(FADING_TIME));
        let faded = faded.max(self.window.min(RESTING_WINDOW.into()));
        self.window = faded.clamp(WINDOW_MIN.into(), WINDOW_MAX.into());
        Grant { cleared: self.cleared, window: self.window as u32, ..Grant::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A gateway that always has more, and a log that takes `commit_ms` and `per_second` actions.
    /// Returns the rate and the longest wait in milliseconds, both of the last 2 s of 6.
    fn saturate(per_second: u64, commit_ms: u64) -> (u64, u64) {
        let start = Instant::now();
        let (mut credit, mut in_hand) = (Credit::new(start), VecDeque::new());
        let (mut served, mut longest) = (0, 0);
        for milli in 0..6000 {
            for _ in per_second * milli / 1000..per_second * (milli + 1) / 1000 {
                let Some(since) = in_hand.pop_front_if(|it| milli >= *it + commit_ms) else {
                    break;
                };
                credit.clear();
                credit.answered(Duration::from_millis(milli - since), true);
                if milli >= 4000 {
                    (served, longest) = (served + 1, longest.max(milli - since));
                }
            }
            let window = credit.grant(start + Duration::from_millis(milli)).window as usize;
            in_hand.resize(window.max(in_hand.len()), milli);
        }
        (served / 2, longest)
    }

    #[test]
    fn a_saturated_log_is_kept_full_with_a_short_queue_at_any_speed_and_distance() {
        for (per_second, commit_ms) in [(2000, 3), (30_000, 3), (150_000, 3), (20_000, 100)] {
            let (rate, longest) = saturate(per_second, commit_ms);
            assert_eq!(rate, per_second);
            assert!(longest <= commit_ms + 45, "{longest} ms at {per_second} a second");
        }
    }

    #[test]
    fn a_quiet_stream_keeps_room_for_a_burst_and_a_slow_link_loses_it() {
        let (start, minute) = (Instant::now(), Duration::from_secs(60));
        assert_eq!(Credit::new(start).grant(start + minute).window, RESTING_WINDOW);
        let mut credit = Credit::new(start);
        (0..2000).for_each(|n| credit.answered(Duration::from_millis(4 + n), true));
        assert_eq!(credit.grant(start + minute).window, WINDOW_MIN);
    }

    #[test]
    fn a_leader_that_keeps_up_leaves_room_for_a_stall() {
        let start = Instant::now();
        let mut credit = Credit::new(start);
        let grants = (0..3000).map(|milli| {
            (0..10).for_each(|_| credit.answered(Duration::from_millis(4), true));
            credit.grant(start + Duration::from_millis(milli)).window
        });
        assert!(grants.last() > Some(3000));
    }
}
