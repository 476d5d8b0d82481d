//! The matcher's state, its clock, and what it sends.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use veil_api::orders::{FromLog, ToLog};
use veil_api::quotas::LongTimers;
use veil_book::Book;
use veil_market::{Command, FromExchange, Pair, Prices, SignedMoment, Time};
use veil_protocol::PublicKey;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use super::arrivals::Arrivals;
use super::flight::{Flight, Permits};
use crate::bulletin::Bulletin;
use crate::log::{Candidacy, Followed};
use crate::shared::Shared;

/// In this time a wallet finds a member that has started, and repeats the cancels that it may have lost.
const REDISCOVERY: Duration = Duration::from_secs(2);
/// A member that is this late for an alarm was paused, and has not heard its traders meanwhile.
const OVERSLEPT: Duration = Duration::from_millis(50);

pub struct Matcher {
    pub shared: Arc<Shared>,
    pub book: Book,
    pub candidacy: Option<Candidacy>,
    /// The time of the last entry or image that the book has taken, and when it came.
    pub applied: (Time, Instant),
    /// What each of the two streams has brought that the book has not taken.
    pub followed: VecDeque<Followed>,
    pub led: VecDeque<FromLog>,
    /// The latest signed clock, until it is on the bulletin.
    pub stamp: Option<SignedMoment>,
    /// What the latest entries have for traders, until it is sent.
    pub answers: Vec<(PublicKey, FromExchange)>,
    pub flight: Flight,
    pub arrivals: Arrivals,
    pub permits: Permits,
    /// Until then, clients are held to their quotas.
    pub crowded_until: Instant,
    pub long_timers: LongTimers,
    started: Instant,
}

impl Matcher {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            book: Book::without_image(shared.exchange),
            candidacy: None,
            applied: (Time::default(), Instant::now()),
            followed: VecDeque::new(),
            led: VecDeque::new(),
            stamp: None,
            answers: Vec::new(),
            flight: Flight::default(),
            arrivals: Arrivals::default(),
            permits: Permits::new(shared.credit.clone()),
            crowded_until: Instant::now(),
            long_timers: LongTimers::new(Instant::now()),
            started: Instant::now(),
            shared,
        }
    }

    /// An entry takes time to come, so this errs towards the past.
    fn log_time(&self) -> Time {
        self.applied.0 + self.applied.1.elapsed()
    }

    /// Only a leader has anything to do between entries.
    pub fn advance(&mut self) {
        let now = self.log_time();
        self.book.note_time(now);
        if self.book.term().is_some() {
            if self.book.next_alarm().is_some_and(|alarm| alarm + OVERSLEPT < now) {
                self.book.skip_to(now);
            }
            // Makers' wallets turn their own orders away then, and the book does not hear of it.
            if self.shared.overload.lock().take_notice(Instant::now()) {
                self.book.await_all_makers();
            }
            self.book.advance(now);
            if self.started.elapsed() > REDISCOVERY {
                self.book.call_roll(self.shared.audience.roll());
            }
        }
    }

    pub fn until_alarm(&self) -> Option<Duration> {
        let alarm = self.book.term().and(self.book.next_alarm())?;
        Some(Duration::from_micros(alarm.0.saturating_sub(self.log_time().0)))
    }

    /// Sends all that the book has for the log and for traders.
    pub fn flush(&mut self) {
        if self.started.elapsed() > REDISCOVERY {
            self.book.note_cancels_repeated();
        }
        let unsent = self.book.unsent();
        let is_due = self.flight.is_worth_sending(unsent.len()) || unsent.iter().any(ends_orders);
        let output = if is_due { self.book.take_output() } else { self.book.take_news() };
        if let Some(candidacy) = &self.candidacy {
            for mut parcel in output.parcels {
                if format_level() < THIRD_LEVEL {
                    parcel.undate_sweeps();
                }
                self.flight.send(&parcel, Instant::now());
                let _ = candidacy.to_log.send(ToLog::Parcel(parcel));
            }
        }
        let slack = self.shared.overload.lock().slack();
        let round_trip = *self.shared.log_round_trip.lock() + slack;
        let room = self.flight.room_for_orders(round_trip, Instant::now());
        self.permits.set_unused(room.min(self.book.unused_credit() as usize));
        let counts = &self.shared.counts;
        counts.open_orders.store(self.book.order_count() as u64, Relaxed);
        counts.fills_in_flight.store(self.book.fills_in_flight().into(), Relaxed);

        // The prices go first, so that a trader who has an answer never sees those from before it.
        self.publish(output.prices);
        // The bulletin alone says who leads. A second way could deliver older word later.
        let is_private =
            |(_, notice): &(_, FromExchange)| !matches!(notice, FromExchange::Leading(_));
        let notices = output.notices.into_iter().filter(is_private);
        let now = self.log_time();
        self.shared.audience.tell(self.answers.drain(..).chain(notices), now);
    }

    fn publish(&mut self, mut prices: Vec<(Pair, Prices)>) {
        let term = self.book.term();
        self.shared.bulletin.send_if_modified(|bulletin| {
            let is_new_term = bulletin.term() != term;
            if is_new_term {
                tracing::info!("{}", if term.is_some() { "leading" } else { "standing by" });
                *bulletin = Bulletin::of_term(term);
                let markets = self.book.markets().filter(|_| term.is_some());
                prices = markets.map(|pair| (pair, self.book.prices(pair))).collect();
            }
            prices.iter().for_each(|(pair, prices)| bulletin.show(*pair, *prices));
            let has_rung = self.stamp.take().is_some_and(|stamp| bulletin.set_clock(stamp));
            is_new_term || has_rung || !prices.is_empty()
        });
    }
}

fn ends_orders(command: &Command) -> bool {
    command.request().is_some_and(|signed| signed.request.ask.ends_orders())
}
