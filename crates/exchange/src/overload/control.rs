//! Finds the spacing at which all streams together send what the log takes.

use std::time::{Duration, Instant};

use super::onset::Period;

/// The lines should hold this many seconds of work, so that the log is never idle.
const QUEUE_S: f64 = 0.0125;
/// A longer or shorter queue is made up for over this many.
const DRAIN_S: f64 = 0.15;
/// However long the queue, this share of the capacity is let in.
const SHARE_MIN: f64 = 0.25;
/// The log does not keep up its best rate, and aiming at that would leave a longer queue. So the aim
/// moves by a step in each period, down to this share of it.
const STEADINESS_MIN: f64 = 0.8;
const STEADINESS_STEP: f64 = 0.005;
/// The weight of the latest period in the number of senders.
const NEWS: f64 = 0.3;
/// An idle stream then gets one order in twenty through.
const SPACING_MAX_S: f64 = 20.0;
/// An overload is over once the lines have stayed short and shed nothing for this long, although more was let in than
/// the log takes.
const CALM: Duration = Duration::from_millis(1500);

pub struct Control {
    pub spacing: Duration,
    pub began: Instant,
    /// As many streams that each kept to the spacing would send what all of them do.
    senders: f64,
    /// The share of its best rate that the log keeps up.
    steadiness: f64,
    queued_at: Instant,
}

impl Control {
    /// The first guess of the senders is the number of `lines` that hold orders.
    pub fn new(lines: usize, period: &Period, capacity: f64, now: Instant) -> Self {
        let senders = lines as f64;
        Self {
            spacing: spacing(senders, period, capacity),
            began: now,
            senders,
            steadiness: 1.0,
            queued_at: now,
        }
    }

    /// Takes the `period` that has just ended, and the orders a second that the log takes. Returns
    /// whether the overload goes on.
    pub fn adjust(&mut self, period: &Period, capacity: f64, now: Instant) -> bool {
        let fullness = period.backlog as f64 / capacity / QUEUE_S;
        if fullness > 0.5 || period.has_shed {
            self.queued_at = now;
        }
        let step = STEADINESS_STEP * (1.0 - fullness).max(-1.0);
        self.steadiness = (self.steadiness + step).clamp(STEADINESS_MIN, 1.0);
        let senders = period.spacings.div_duration_f64(period.length);
        self.senders = (self.senders + NEWS * (senders - self.senders)).max(1.0);
        self.spacing = spacing(self.senders, period, capacity * self.steadiness);
        now < self.queued_at + CALM
    }
}

fn spacing(senders: f64, period: &Period, capacity: f64) -> Duration {
    let queue_s = period.backlog as f64 / capacity;
    let wanted = capacity * (1.0 + (QUEUE_S - queue_s) / DRAIN_S).max(SHARE_MIN);
    Duration::from_secs_f64((senders / wanted).min(SPACING_MAX_S))
}
