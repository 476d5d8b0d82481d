//! The named sweeps that this member has heard, and that the log has yet to judge.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use veil_market::{
    Command, DATE_LEAD_MAX, Pair, Request, SignedRequest, TICKET_LIFETIME, Ticket, Time,
};
use veil_protocol::PublicKey;

/// About 100 MB, which anyone can fill. A sweep that finds no room is taken for a first one.
const SWEEPS_MAX: usize = 1 << 18;
/// The same for one trader, as each verdict looks through them.
const SWEEPS_A_TRADER_MAX: usize = 1024;
/// A longer wait for an entry is an outage, and ages no sweep by more than this.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// A trader, one market or all, and the nonce of a request.
type Name = (PublicKey, Option<Pair>, u64);

struct Kept {
    signed: Arc<SignedRequest>,
    /// What [`Unjudged::running`] was when this member first read it.
    read: u64,
    /// Whether it was here at the last tidying.
    is_old: bool,
}

pub struct Held {
    signed: Arc<SignedRequest>,
    /// Just after this member first read it. A later date is from a clock that is ahead.
    asked_by: Time,
}

impl Held {
    /// When its owner asked, for comparing with `other`.
    pub fn date_beside(&self, other: Time) -> Time {
        self.signed.request.as_of_beside(other).min(self.asked_by)
    }

    /// What asks the log for its verdict.
    pub fn command(&self, now: Time) -> Command {
        let (signed, asked_by) = (self.signed.clone(), self.asked_by);
        match asked_by < signed.request.as_of_beside(now) {
            true => Command::HeldSweep { signed, asked_by },
            false => Command::Request(signed),
        }
    }
}

#[derive(Default)]
pub struct Unjudged {
    sweeps: BTreeMap<Name, Kept>,
    /// The greatest estimate of the log's clock since the last image. Unlike a standby's book, it runs
    /// on through an outage.
    clock: Time,
    /// The microseconds that have passed here. An image can be from before an outage, so a sweep
    /// keeps only its age, and is dated by the latest `clock`.
    running: u64,
    /// How long the log has run since the last tidying.
    untidied: Duration,
    last_entry: Time,
}

impl Unjudged {
    /// Time has passed, and the caller's estimate is `now`.
    pub fn note_time(&mut self, now: Time) {
        self.running = self.running.saturating_add(now.0.saturating_sub(self.clock.0));
        self.correct_clock(now);
    }

    /// The log has reached `time`. If the estimate was behind that, no sweep is any older for it.
    pub fn correct_clock(&mut self, time: Time) {
        self.clock = self.clock.max(time);
    }

    /// Sets the clock by an image. The old one may have been unknown or far off.
    pub fn set_clock(&mut self, now: Time) {
        self.clock = now;
    }

    fn dated(&self, kept: &Kept) -> Held {
        let age = Duration::from_micros(self.running - kept.read);
        // The log's clock is a little ahead of any estimate.
        Held { signed: kept.signed.clone(), asked_by: self.clock + DATE_LEAD_MAX - age }
    }

    /// `None` if there is no room.
    pub fn add(&mut self, signed: &Arc<SignedRequest>, scope: Option<Pair>) -> Option<Held> {
        let Request { trader, nonce, .. } = signed.request;
        let has_room = self.sweeps.contains_key(&(trader, scope, nonce))
            || (self.sweeps.len() < SWEEPS_MAX
                && self.of_trader(trader).nth(SWEEPS_A_TRADER_MAX).is_none());
        let name = has_room.then_some((trader, scope, nonce))?;
        let copy = self.sweeps.get(&name).filter(|kept| kept.signed == *signed);
        let read = copy.map_or(self.running, |copy| copy.read);
        self.sweeps.insert(name, Kept { signed: signed.clone(), read, is_old: false });
        Some(self.dated(&self.sweeps[&name]))
    }

    pub fn cover(&self, ticket: &Ticket) -> bool {
        let of_scope =
            |scope| self.sweeps.range((ticket.trader, scope, 0)..=(ticket.trader, scope, u64::MAX));
        let mut sweeps = [None, Some(ticket.order.market.pair())].into_iter().flat_map(of_scope);
        !self.sweeps.is_empty()
            && sweeps.any(|(_, kept)| ticket.as_of <= self.dated(kept).date_beside(ticket.as_of))
    }

    /// Takes out the sweep that has this `nonce`, with its scope.
    pub fn take(&mut self, trader: PublicKey, nonce: u64) -> Option<(Held, Option<Pair>)> {
        let name @ (_, scope, _) = self.of_trader(trader).find(|(.., its)| *its == nonce)?;
        self.sweeps.remove(&name).map(|kept| (self.dated(&kept), scope))
    }

    pub fn all(&self) -> Vec<Arc<SignedRequest>> {
        self.sweeps.values().map(|kept| kept.signed.clone()).collect()
    }

    /// Drops each sweep that the log has done without for a minute or two, and says whose they were.
    /// No leader has heard such a sweep, so no verdict would ever free its room.
    pub fn see_entry(&mut self, now: Time) -> Vec<Name> {
        let last_entry = std::mem::replace(&mut self.last_entry, now);
        self.untidied += Duration::from_micros(now.0.saturating_sub(last_entry.0)).min(SILENCE_MAX);
        if self.untidied < TICKET_LIFETIME {
            return Vec::new();
        }
        self.untidied = Duration::ZERO;
        let old = self.sweeps.extract_if(.., |_, kept| std::mem::replace(&mut kept.is_old, true));
        old.map(|(name, _)| name).collect()
    }

    fn of_trader(&self, trader: PublicKey) -> impl Iterator<Item = Name> {
        let later = self.sweeps.range((trader, None, 0)..).map(|(name, _)| *name);
        later.take_while(move |(owner, ..)| *owner == trader)
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{Ask, Era};
    use veil_protocol::{ChainId, SigningKey};

    use super::*;

    #[test]
    fn a_sweep_keeps_its_age_through_a_repeat_and_an_image_from_before_the_outage() {
        let (key, second) = (SigningKey::from_bytes(&[1; 32]), Duration::from_secs(1));
        let (trader, logged) = (key.public(), Time(0) + 1000 * second);
        let as_of = logged + 3600 * second;
        let request = Request { trader, era: Era(0), as_of, nonce: 7, ask: Ask::Sweep(None) };
        let signed = Arc::new(request.sign(&ChainId([2; 32]), &key));
        let mut unjudged = Unjudged::default();
        for seconds in [5, 10] {
            unjudged.note_time(Time(0) + seconds * second);
            unjudged.add(&signed, None);
        }
        unjudged.note_time(Time(0) + 25 * second);
        unjudged.set_clock(logged - 30 * second);
        unjudged.correct_clock(logged);
        let (held, _) = unjudged.take(trader, 7).unwrap();
        assert_eq!(held.date_beside(logged), logged - 20 * second + DATE_LEAD_MAX);
    }
}
