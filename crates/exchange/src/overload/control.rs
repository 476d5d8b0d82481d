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
const AIM_MIN: f64 = 0.8;
const AIM_STEP: f64 = 0.005;
/// The log may also have become faster. So with no queue, an aim above its best rate grows by this factor.
const PROBE: f64 = 1.015;
/// The overload is over once so many times that rate may come, and less does.
const AIM_MAX: f64 = 2.0;
/// The weight of the latest period in the number of senders. Orders come a while after their wallets
/// have let them pass, so with more the spacing would swing. Streams that ignore it have no such delay.
const NEWS: f64 = 0.1;
const NEWS_OF_SHEDDING: f64 = 0.3;
/// An idle stream then gets one order in twenty through.
const SPACING_MAX_S: f64 = 20.0;

pub struct Control {
    pub spacing: Duration,
    pub began: Instant,
    /// As many streams that each kept to the spacing would send what all of them do.
    senders: f64,
    /// The multiple of the log's best rate that is let in.
    aim: f64,
}

impl Control {
    /// The first guess of the senders is the number of `lines` that hold orders.
    pub fn new(lines: usize, period: &Period, capacity: f64, now: Instant) -> Self {
        let senders = lines as f64;
        Self { spacing: spacing(senders, period, capacity), began: now, senders, aim: 1.0 }
    }

    /// Takes the `period` that has just ended, and the orders a second that the log takes. Returns
    /// whether the overload goes on.
    pub fn adjust(&mut self, period: &Period, capacity: f64) -> bool {
        let fullness = period.backlog as f64 / capacity / QUEUE_S;
        self.aim = match self.aim >= 1.0 && fullness < 1.0 && !period.has_shed {
            true => (self.aim * PROBE).min(AIM_MAX),
            false => (self.aim + AIM_STEP * (1.0 - fullness).max(-1.0)).clamp(AIM_MIN, 1.0),
        };
        let senders = period.spacings.div_duration_f64(period.length);
        let news = if period.has_shed { NEWS_OF_SHEDDING } else { NEWS };
        self.senders = (self.senders + news * (senders - self.senders)).max(1.0);
        self.spacing = spacing(self.senders, period, capacity * self.aim);
        self.aim < AIM_MAX || period.arrived as f64 > capacity * period.length.as_secs_f64()
    }
}

fn spacing(senders: f64, period: &Period, capacity: f64) -> Duration {
    let queue_s = period.backlog as f64 / capacity;
    let wanted = capacity * (1.0 + (QUEUE_S - queue_s) / DRAIN_S).max(SHARE_MIN);
    Duration::from_secs_f64((senders / wanted).min(SPACING_MAX_S))
}
