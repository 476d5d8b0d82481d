//! Gives the book each entry once and in order, from whichever of the two streams is its source.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use veil_api::orders::FromLog;
use veil_market::{Answer, Entry, Event, Fault, MemberId, REQUEST_IDS_MAX, Time, ToExchange};
use veil_protocol::Refusal;
use veil_protocol::Unavailable::NoRoom;

use super::flight::Flight;
use super::quotas::CROWDED_FOR;
use super::state::Matcher;
use crate::log::{Candidacy, Followed, News};

impl Matcher {
    pub fn hear(&mut self, news: News) {
        self.advance();
        match news {
            News::Followed(followed) => self.followed.push_back(followed),
            News::Claimed(candidacy) => self.stand(Some(candidacy)),
            News::Led(message) if self.candidacy.is_some() => self.led.push_back(message),
            News::Led(_) => {}
            News::Lost => self.stand(None),
        }
        while self.take_next() {}
    }

    /// Ends any term, and waits for that of `candidacy`.
    fn stand(&mut self, candidacy: Option<Candidacy>) {
        let member = candidacy.as_ref().map(|candidacy| candidacy.member);
        self.book.stand_as(member.unwrap_or_else(|| MemberId(rand::random())));
        self.candidacy = candidacy;
        self.led.clear();
        self.stamp = None;
        self.flight = Flight::default();
    }

    /// Returns whether there was anything that the book could take.
    fn take_next(&mut self) -> bool {
        if self.book.term().is_some() || self.is_grant_next() {
            return self.led.pop_front().map(|message| self.take_led(message)).is_some();
        }
        // A new image has passed over the grant, or the log has refused the claim.
        let is_lost = |message: &FromLog| match message {
            FromLog::Entry(signed) => signed.entry.moment.time <= self.applied.0,
            FromLog::Fault(_) => true,
            FromLog::Credit(_) | FromLog::Shown(_) | FromLog::Crowded => false,
        };
        if self.led.front().is_some_and(is_lost) {
            self.stand(None);
        } else if let Some(message) =
            self.led.pop_front_if(|next| !matches!(next, FromLog::Entry(_)))
        {
            self.take_led(message);
        } else {
            match self.followed.pop_front() {
                Some(Followed::Image(image)) => {
                    self.book.reset(&image);
                    self.note_applied(image.moment.time);
                }
                Some(Followed::Entry(entry)) => self.apply(&entry),
                None => return false,
            }
        }
        true
    }

    /// Whether the book has every entry before the one that grants this member's claim.
    fn is_grant_next(&self) -> bool {
        let Some(Followed::Entry(entry)) = self.followed.front() else { return false };
        let own = self.candidacy.as_ref().map(|candidacy| candidacy.member);
        let is_grant =
            |event: &Event| matches!(event, Event::Claimed { member, .. } if Some(*member) == own);
        entry.events.iter().any(is_grant)
    }

    fn take_led(&mut self, message: FromLog) {
        match message {
            FromLog::Entry(signed) => {
                let moment = signed.entry.moment;
                if self.book.term().is_none() {
                    self.shared.overload.lock().note_failover(Instant::now());
                }
                self.apply(&signed.entry);
                let is_passed = |followed: &mut Followed| {
                    followed.moment().era == moment.era && followed.moment().time <= moment.time
                };
                while self.followed.pop_front_if(is_passed).is_some() {}
                self.stamp = Some(signed.stamp);
                self.answers.extend(signed.into_messages());
                if self.book.term().is_none() {
                    self.stand(None);
                }
            }
            FromLog::Credit(credit) => {
                self.shared.counts.is_paused.store(credit.refusal.is_some(), Relaxed);
                let has_no_room =
                    matches!(credit.refusal, Some(Refusal::Unavailable { cause: NoRoom, .. }));
                self.shared.overload.lock().set_rationed(has_no_room);
                self.book.set_credit(credit);
            }
            FromLog::Crowded => self.crowded_until = Instant::now() + CROWDED_FOR,
            FromLog::Shown(signed) => {
                // Nobody pays for these visits, and the log takes the request all the same.
                let visits =
                    self.book.visits(&signed.request.trader, &ToExchange::Request(signed.clone()));
                if visits <= REQUEST_IDS_MAX || self.book.would_end_an_order(&signed.request) {
                    self.book.show(signed);
                }
            }
            FromLog::Fault(fault) => {
                tracing::warn!(%fault, "the sequencers refused a command");
                // After any other fault, the log takes no more of this term's parcels.
                if fault != Fault::Forged {
                    self.stand(None);
                }
            }
        }
    }

    fn note_applied(&mut self, time: Time) {
        self.applied = (time, Instant::now());
        *self.shared.applied.lock() = Some(self.applied);
    }

    fn apply(&mut self, entry: &Entry) {
        if entry.moment.time <= self.applied.0 {
            return;
        }
        self.note_applied(entry.moment.time);
        self.book.follow(entry);
        let (counts, Some(own_term)) = (&self.shared.counts, self.book.term()) else { return };
        for event in &entry.events {
            match event {
                Event::Traded(trade) => {
                    counts.fills.fetch_add(1, Relaxed);
                    if let Some(wait) = self.arrivals.answer(trade.taker.id) {
                        counts.receipt_seconds.observe(wait.as_secs_f64());
                    }
                }
                Event::Answer(Answer::Ended(ended)) => _ = self.arrivals.answer(ended.id),
                Event::Answer(Answer::Declined { id, reason, .. }) => {
                    self.arrivals.answer(*id);
                    counts.reject(reason);
                }
                Event::Claimed { term, previous, .. } if *term == own_term => {
                    self.shared.note_term(*term, *previous)
                }
                Event::Judged { term, next } if *term == own_term => {
                    self.flight.land(*next, &mut self.shared.overload.lock(), Instant::now())
                }
                _ => {}
            }
        }
    }
}
