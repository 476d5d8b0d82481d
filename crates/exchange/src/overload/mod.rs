//! What a leader does when more orders come than the log can take. It has no I/O.
//!
//! Orders that the window has no room for wait in their streams' lines. Usually they just wait. Once
//! that queue shows an overload, the leader asks every stream for the same *spacing* between new orders,
//! so only the largest senders lose any. Wallets fail the orders beyond it unsigned, which costs
//! the log nothing. The leader *sheds* those of a stream that does not. See `journal/spacing.md`.
//!
//! It does the same while the sequencers have no room, as each order that they refuse takes some for good.

mod control;
mod fullness;
mod onset;
mod slack;

use std::time::{Duration, Instant};

use veil_market::{IDLE_MAX, Spacer};

use self::control::Control;
use self::fullness::Fullness;
use self::onset::{Onset, Period, WAIT_LIMIT, WAIT_MAX};
use self::slack::{HELD_BACK, Slack};

const PERIOD: Duration = Duration::from_millis(25);
/// In an overload a longer queue would serve nobody more.
const OVERLOADED_WAIT_MAX: Duration = Duration::from_millis(200);
/// By then every stream has heard the spacing, and what came before that has been served.
const SETTLING: Duration = Duration::from_secs(3);
/// At the start of an overload, the log may be asked to decline the orders of so many seconds.
const DECLINES_S: f64 = 0.5;
/// Those take so much of its time for this long that its rate of orders says nothing.
const DECLINING: Duration = Duration::from_millis(800);
/// A stream is shed only beyond this many times its share, as it hears of each spacing late.
const LENIENCE: u32 = 2;
const SLACK: Duration = Duration::from_millis(250);
/// A decline costs the log 40% of an order, so this leaves orders over nine tenths of its time.
const DECLINES_AN_ORDER: f64 = 0.15;
/// With no room, one stream keeps to the first, and all together to the second. So a person still hears the cause.
const SPACING_WITHOUT_ROOM: Duration = Duration::from_millis(200);
const TOTAL_SPACING_WITHOUT_ROOM: Duration = Duration::from_millis(50);
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// It is for all streams together. Many small senders can overload a member, and none have a queue.
pub struct Overload {
    origin: Instant,
    /// The orders that wait, and are not shed.
    backlog: usize,
    /// The streams that they are of.
    lines: usize,
    period: Period,
    period_began: Instant,
    onset: Onset,
    fullness: Fullness,
    slack: Slack,
    /// `None` unless there is an overload.
    control: Option<Control>,
    /// How many more shed orders the log may be asked to decline, in this overload.
    declines: f64,
    notice_due: Instant,
    /// For all streams together, while the sequencers have no room.
    ration: Option<Spacer>,
}

/// What is known of one stream's orders.
pub struct Sender {
    spacer: Spacer,
    told: Duration,
    backlog: usize,
    last_order: Option<Instant>,
}

impl Default for Sender {
    fn default() -> Self {
        Self {
            spacer: Spacer::with_slack(SLACK),
            told: Duration::ZERO,
            backlog: 0,
            last_order: None,
        }
    }
}

impl Overload {
    pub fn new(now: Instant) -> Self {
        Self {
            origin: now,
            backlog: 0,
            lines: 0,
            period: Period::default(),
            period_began: now,
            onset: Onset::new(now),
            fullness: Fullness::default(),
            slack: Slack::default(),
            control: None,
            declines: 0.0,
            notice_due: now,
            ration: None,
        }
    }

    pub fn is_on(&self) -> bool {
        self.control.is_some()
    }

    /// Takes the sequencers' latest word on their room.
    pub fn set_rationed(&mut self, is_rationed: bool) {
        let mut fresh = Spacer::with_slack(IDLE_MAX);
        fresh.spacing = TOTAL_SPACING_WITHOUT_ROOM;
        self.ration = is_rationed.then(|| self.ration.unwrap_or(fresh));
    }

    /// What the window is to add to the log's round trip.
    pub fn slack(&self) -> Duration {
        self.slack.time
    }

    /// A parcel of so many `orders` has been judged, this long after it was sent.
    pub fn note_judged(&mut self, orders: usize, pass: Duration, now: Instant) {
        self.period.judged += orders;
        self.fullness.note_pass(pass, now);
    }

    /// A term has begun, or goes on at another leader of the sequencers.
    pub fn note_failover(&mut self, now: Instant) {
        self.onset.excuse_failover(now);
        self.fullness = Fullness::default();
    }

    /// It is true once a second during an overload.
    pub fn take_notice(&mut self, now: Instant) -> bool {
        self.review(now);
        let is_due = self.is_on() && now >= self.notice_due;
        if is_due {
            self.notice_due = now + NOTICE_INTERVAL;
        }
        is_due
    }

    /// The spacing, which the `sender` is about to be told.
    pub fn tell(&mut self, sender: &mut Sender, now: Instant) -> Duration {
        self.review(now);
        sender.told = self.spacing();
        sender.told
    }

    /// Whether a new order may wait for its turn. If so, it must later be served or forgotten.
    pub fn admit(&mut self, sender: &mut Sender, now: Instant) -> bool {
        self.review(now);
        let spacing = self.spacing();
        sender.spacer.spacing = spacing / LENIENCE;
        let mut spacers = [&mut sender.spacer].into_iter().chain(&mut self.ration);
        if !spacers.all(|spacer| spacer.take(now - self.origin, || 0.0)) {
            self.period.has_shed = true;
            return false;
        }
        // A stream keeps to what it was told, however old that is. One that sends less often than the
        // spacing asks would have been allowed as much.
        let idle = sender.last_order.replace(now).map_or(IDLE_MAX, |last| now - last);
        self.period.spacings += sender.told.max(spacing.min(idle).min(IDLE_MAX));
        self.period.arrived += 1;
        self.backlog += 1;
        self.lines += usize::from(sender.backlog == 0);
        sender.backlog += 1;
        true
    }

    /// For the first order in a line, which joined it at `since`.
    pub fn has_waited_too_long(&mut self, since: Instant, now: Instant) -> bool {
        self.review(now);
        let wait = now - since;
        self.period.wait = self.period.wait.max(wait);
        wait > match &self.control {
            None => WAIT_MAX,
            // A late answer is better than none, for a sender that could not know better.
            Some(control) if self.declines < 1.0 && now < control.began + SETTLING => WAIT_LIMIT,
            Some(_) => OVERLOADED_WAIT_MAX,
        }
    }

    /// An order has gone on to the log.
    pub fn serve(&mut self, sender: &mut Sender, now: Instant) {
        self.forget(sender, 1);
        self.onset.note_service(self.backlog, now);
        self.period.served += 1;
        self.declines =
            (self.declines + DECLINES_AN_ORDER).min(DECLINES_S * self.onset.capacity() + 1.0);
    }

    /// So many orders have left the `sender`'s line.
    pub fn forget(&mut self, sender: &mut Sender, orders: usize) {
        self.backlog -= orders;
        sender.backlog -= orders;
        self.lines -= usize::from(orders > 0 && sender.backlog == 0);
    }

    /// Whether the log may be asked to decline one more shed order, or to answer a question. Without
    /// that, an order's sender cannot know that it has failed until it has asked a gateway.
    pub fn take_decline(&mut self) -> bool {
        let has_room = self.declines >= 1.0;
        self.declines -= f64::from(has_room);
        has_room || !self.is_on()
    }

    fn spacing(&self) -> Duration {
        let for_load = self.control.as_ref().map(|control| control.spacing);
        for_load.max(self.ration.map(|_| SPACING_WITHOUT_ROOM)).unwrap_or_default()
    }

    fn review(&mut self, now: Instant) {
        let length = now - self.period_began;
        if length < PERIOD {
            return;
        }
        self.period_began = now;
        let period = Period { length, backlog: self.backlog, ..std::mem::take(&mut self.period) };
        let is_overloaded = self.onset.judge(period, now);
        let capacity = self.onset.capacity();
        self.control.take_if(|control| !control.adjust(&period, capacity));
        if is_overloaded && !self.is_on() {
            self.control = Some(Control::new(self.lines, &period, capacity, now));
            self.declines = DECLINES_S * capacity;
        }
        let is_full = self.fullness.judge(period.wait >= HELD_BACK, now);
        let share = match &self.control {
            // Fewer orders go on while the window shrinks, although the log judges as many.
            None => is_full.then(|| self.onset.share(|period| period.judged)),
            Some(control) if now < control.began + DECLINING => Some(1.0),
            Some(_) => Some(self.onset.share(|period| period.served)),
        };
        if self.slack.adjust(length, period.wait, share, now) {
            self.fullness = Fullness::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_orders_of_any_number_of_streams_reach_sequencers_that_have_no_room() {
        let start = Instant::now();
        let mut overload = Overload::new(start);
        let mut admitted_in = |second: u64, is_rationed| {
            let admitted = (0..1000).filter(|milli| {
                let now = start + Duration::from_millis(1000 * second + milli);
                let mut sender = Sender::default();
                overload.set_rationed(is_rationed);
                assert_eq!(overload.tell(&mut sender, now).is_zero(), !is_rationed);
                let is_admitted = overload.admit(&mut sender, now);
                if is_admitted {
                    overload.serve(&mut sender, now);
                }
                is_admitted
            });
            admitted.count()
        };
        assert!((20..=42).contains(&admitted_in(0, true)));
        assert!((19..=21).contains(&admitted_in(1, true)));
        assert_eq!(admitted_in(2, false), 1000);
    }
}
