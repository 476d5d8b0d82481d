//! The named sweeps that this member has heard, and that the log has yet to judge.

use std::collections::BTreeMap;
use std::sync::Arc;

use veil_market::{Pair, Request, SignedRequest, TICKET_LIFETIME, Ticket, Time};
use veil_protocol::PublicKey;

/// About 100 MB, which anyone can fill. A sweep that finds no room is taken for a first one.
const SWEEPS_MAX: usize = 1 << 18;
/// The same for one trader, as each verdict looks through them.
const SWEEPS_A_TRADER_MAX: usize = 1024;

/// A trader, one market or all, and the nonce of a request.
type Name = (PublicKey, Option<Pair>, u64);

#[derive(Default)]
pub struct Unjudged {
    /// Each says whether it was here at the last tidying.
    sweeps: BTreeMap<Name, (Arc<SignedRequest>, bool)>,
    tidied: Time,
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
        !self.sweeps.is_empty() && sweeps.any(|(_, (sweep, _))| ticket.as_of <= sweep.request.as_of)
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

    /// Drops each sweep once every ticket that it could cover has lapsed, unless it `covers_an_order`.
    pub fn forget(
        &mut self,
        logged: Time,
        covers_an_order: impl Fn(&Request, Option<Pair>) -> bool,
    ) {
        if !(self.tidied..self.tidied + TICKET_LIFETIME).contains(&logged) {
            self.tidied = logged;
            self.sweeps.retain(|(_, scope, _), (signed, is_old)| {
                !std::mem::replace(is_old, true) || covers_an_order(&signed.request, *scope)
            });
        }
    }

    fn of_trader(&self, trader: PublicKey) -> impl Iterator<Item = Name> {
        let later = self.sweeps.range((trader, None, 0)..).map(|(name, _)| *name);
        later.take_while(move |(owner, ..)| *owner == trader)
    }
}
