//! Tells an overload from a queue that will drain by itself, as after a pause, a cold start or a lump.
//!
//! A long wait alone shows too little, and too late. So the first sign is the *excess*: the orders that
//! have come faster than the log has been seen to take them. A log that stalls adds nothing to that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Orders count toward the excess beyond the first of these multiples of the capacity, and only up to
/// the second. So neither a busy second somewhat beyond the capacity nor one lump is an overload.
const EXCESS_RATES: [f64; 2] = [1.6, 4.1];
/// It is an overload once the log would take this long over the excess.
const EXCESS_LIMIT: Duration = Duration::from_millis(225);
/// Or once an order has waited this long. Its wallet then asks after it, which adds to the load.
pub const WAIT_LIMIT: Duration = Duration::from_secs(1);
/// Wallets whose notes are all in use hold their orders back, which hides most of a surge. So half of
/// that wait is enough while the queue grows, and orders come this many times as fast as before.
const SURGE: f64 = 1.5;
/// They also keep the queue from growing, while their own grows unseen. So a queue that has been this
/// long for so long is an overload too.
const STANDING_QUEUE: Duration = Duration::from_millis(200);
const STANDING_FOR: Duration = Duration::from_secs(3);
/// If no order has gone on for this long, the log has stalled, or the member was idle or a standby.
const PAUSE_MIN: Duration = Duration::from_millis(100);
/// Both limits rise by the length of such a pause, up to this.
const PAUSE_MAX: Duration = Duration::from_secs(2);
pub const WAIT_MAX: Duration = WAIT_LIMIT.saturating_add(PAUSE_MAX);
/// A busy log answers in lumps. So behind a queue this long, only a much longer silence is a pause.
const BUSY_QUEUE: Duration = Duration::from_millis(50);
const BUSY_PAUSE_MIN: Duration = Duration::from_millis(500);
/// What has piled up at traders during a pause comes within this time.
const PILE_TIME: Duration = Duration::from_secs(1);
/// From then on the limits fall with the queue, and at least as they do at 95% of the capacity.
const DRAIN_MIN: f64 = 0.05;
/// For this long after a failover the log also serves wallets' searches, and a new leader states every
/// quote. Its rate then says too little of how soon a queue will drain.
const FAILOVER_TIME: Duration = Duration::from_secs(3);
/// The capacity is the best rate of so many periods in a row. Over fewer, the orders that fill the
/// window would pass for speed.
const RATE_PERIODS: usize = 12;
const PERIODS_KEPT: usize = 80;
/// A few more orders than the window holds are no overload.
const BACKLOG_MIN: usize = 128;

#[derive(Clone, Copy, Default)]
pub struct Period {
    pub length: Duration,
    /// The orders that have joined the lines, gone on to the log, and been judged, and that wait at its end.
    pub arrived: usize,
    pub served: usize,
    pub judged: usize,
    pub backlog: usize,
    /// The longest of any order in the lines.
    pub wait: Duration,
    /// The sum of the spacings at which the orders came.
    pub spacings: Duration,
    /// A stream has sent far more than the spacing allows.
    pub has_shed: bool,
}

pub struct Onset {
    /// The latest is first.
    periods: VecDeque<Period>,
    capacity: f64,
    excess: f64,
    served_at: Option<Instant>,
    /// Whether the log was busy then.
    was_busy: bool,
    /// When the last pause ended.
    resumed: Instant,
    /// How far pauses have raised the limits.
    excused: Duration,
    /// When the queue was last too short to count as standing.
    short_at: Instant,
    failover: Option<Instant>,
}

impl Onset {
    pub fn new(now: Instant) -> Self {
        Self {
            periods: VecDeque::new(),
            capacity: 1.0,
            excess: 0.0,
            served_at: None,
            was_busy: false,
            resumed: now,
            excused: Duration::ZERO,
            short_at: now,
            failover: None,
        }
    }

    /// The most orders a second that the log has taken lately. An average would fall with each hiccup.
    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    /// The present rate of these `orders`, as a share of the capacity.
    pub fn share(&self, orders: fn(&Period) -> usize) -> f64 {
        rate(self.periods.iter(), orders) / self.capacity
    }

    /// An order has gone on, and left this `backlog`.
    pub fn note_service(&mut self, backlog: usize, now: Instant) {
        if let Some(pause) = self.pause(now) {
            (self.resumed, self.excused) = (now, (self.excused + pause).min(PAUSE_MAX));
        }
        self.served_at = Some(now);
        self.was_busy = self.time_for(backlog as f64) > BUSY_QUEUE;
    }

    /// A new leader is slow for longer than the pause before it lasted.
    pub fn excuse_failover(&mut self, now: Instant) {
        (self.resumed, self.excused) = (now, PAUSE_MAX);
        self.failover = Some(now);
    }

    /// Takes the `period` that has just ended, and returns whether it shows an overload.
    pub fn judge(&mut self, period: Period, now: Instant) -> bool {
        self.periods.truncate(PERIODS_KEPT - 1);
        self.periods.push_front(period);
        if period.served > 0 {
            let periods = self.periods.make_contiguous();
            let rates = periods.windows(RATE_PERIODS.min(periods.len()));
            let rates = rates.map(|periods| rate(periods.iter(), |period| period.served));
            self.capacity = rates.fold(1.0, f64::max);
        }
        let [least, most] =
            EXCESS_RATES.map(|times| times * self.capacity * period.length.as_secs_f64());
        let more = (period.arrived as f64).min(most) - least;
        self.excess = (self.excess + more).clamp(0.0, period.backlog as f64);
        if self.pause(now).is_some() {
            self.short_at = now;
            return false;
        }
        if now >= self.resumed + PILE_TIME {
            let queue = self.time_for(period.backlog as f64).max(period.wait);
            self.excused = self.excused.saturating_sub(period.length.mul_f64(DRAIN_MIN)).min(queue);
        }
        let waits = self.periods.iter().take(RATE_PERIODS).map(|period| period.wait);
        if waits.max() < Some(STANDING_QUEUE + 2 * self.excused) {
            self.short_at = now;
        }
        let wait_limit = if self.is_surging() { WAIT_LIMIT / 2 } else { WAIT_LIMIT };
        period.backlog >= BACKLOG_MIN
            && self.failover.is_none_or(|at| now > at + FAILOVER_TIME)
            && (self.time_for(self.excess) > EXCESS_LIMIT + self.excused
                || period.wait > wait_limit + self.excused
                || now > self.short_at + STANDING_FOR)
    }

    fn is_surging(&self) -> bool {
        let (latest, earliest) = (self.periods.iter(), self.periods.iter().rev());
        let arrivals = rate(latest.clone(), |period| period.arrived);
        arrivals > rate(latest, |period| period.served)
            && arrivals > SURGE * rate(earliest, |period| period.arrived)
    }

    /// The length of the pause that has lasted until `now`, if there is one.
    fn pause(&self, now: Instant) -> Option<Duration> {
        let silence = self.served_at.map_or(PAUSE_MAX, |last| now - last);
        Some(silence).filter(|_| silence > if self.was_busy { BUSY_PAUSE_MIN } else { PAUSE_MIN })
    }

    fn time_for(&self, orders: f64) -> Duration {
        Duration::from_secs_f64(orders / self.capacity)
    }
}

/// The `orders` a second, in the first of the `periods`.
fn rate<'a>(periods: impl Iterator<Item = &'a Period>, orders: fn(&Period) -> usize) -> f64 {
    let add = |(sum, length): (usize, Duration), period: &Period| {
        (sum + orders(period), length + period.length)
    };
    let (sum, length) = periods.take(RATE_PERIODS).fold(Default::default(), add);
    sum as f64 / length.as_secs_f64()
}
