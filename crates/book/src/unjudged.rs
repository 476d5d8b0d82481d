//! The named sweeps that this member has heard, and that the log has yet to judge.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use veil_market::{Pair, Request, SignedRequest, TICKET_LIFETIME, Ticket, Time};
use veil_protocol::PublicKey;

/// About 100 MB, which anyone can fill. A sweep that finds no room is taken for a first one.
const SWEEPS_MAX: usize = 1 << 18;
/// The same for one trader, as each verdict looks through them.
const SWEEPS_A_TRADER_MAX: usize = 1024;
/// A longer wait for an entry is an outage, and ages no sweep by more than this.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// A trader, one market or all, and the nonce of a request.
type Name = (PublicKey, Option<Pair>, u64);

#[derive(Default)]
pub struct Unjudged {
    /// Each says whether it was here at the last tidying.
    sweeps: BTreeMap<Name, (Arc<SignedRequest>, bool)>,
    /// How long the log has run since then.
    untidied: Duration,
    last_entry: Time,
}

impl Unjudged {
    /// Returns whether there was room.
    pub fn add(&mut self, signed: &Arc<SignedRequest>, scope: Option<Pair>) -> bool {
        let Request { trader, nonce, .. } = signed.request;
        let has_room = self.sweeps.contains_key(&(trader, scope, nonce))
            || (self.sweeps.len() < SWEEPS_MAX
                && self.of_trader(trader).nth(SWEEPS_A_TRADER_MAX).is_none());
        if has_room {
            self.sweeps.insert((trader, scope, nonce), (signed.clone(), false));
        }
        has_room
    }

    pub fn cover(&self, ticket: &Ticket) -> bool {
        let of_scope =
            |scope| self.sweeps.range((ticket.trader, scope, 0)..=(ticket.trader, scope, u64::MAX));
        let mut sweeps = [None, Some(ticket.order.market.pair())].into_iter().flat_map(of_scope);
        !self.sweeps.is_empty()
            && sweeps
                .any(|(_, (sweep, _))| ticket.as_of <= sweep.request.as_of_beside(ticket.as_of))
    }

    /// Takes out the sweep that has this `nonce`, with its scope.
    pub fn take(
        &mut self,
        trader: PublicKey,
        nonce: u64,
    ) -> Option<(Arc<SignedRequest>, Option<Pair>)> {
        let name @ (_, scope, _) = self.of_trader(trader).find(|(.., its)| *its == nonce)?;
        self.sweeps.remove(&name).map(|(signed, _)| (signed, scope))
    }

    pub fn all(&self) -> Vec<Arc<SignedRequest>> {
        self.sweeps.values().map(|(signed, _)| signed.clone()).collect()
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
        let old = self.sweeps.extract_if(.., |_, (_, is_old)| std::mem::replace(is_old, true));
        old.map(|(name, _)| name).collect()
    }

    fn of_trader(&self, trader: PublicKey) -> impl Iterator<Item = Name> {
        let later = self.sweeps.range((trader, None, 0)..).map(|(name, _)| *name);
        later.take_while(move |(owner, ..)| *owner == trader)
    }
}
