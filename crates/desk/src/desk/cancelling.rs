//! Decides cancels, and which notes a hard one must spend.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{Cause, Decline, Market, OrderId, Pair};

use super::state::{Desk, Shape, Stopped};
use crate::call::{Call, CallId, Effect, Failure, Origin, Outcome, Status};
use crate::names::{Exposure, memo_id, swept_memo};
use crate::notes::Kept;
use crate::order::{Awaits, Caller, Order};
use crate::pool::Key;
use crate::record::{Fact, Subject};

impl Desk {
    pub(super) fn cancel(&mut self, id: OrderId, call: CallId, part: usize) {
        if self.orders.get(id).is_none() {
            let mut order = match self.journal.past(id) {
                None => Order::undescribed(self.trader.public(), id),
                Some(mut past) => {
                    if past.summary.status == Status::Ended(Some(Cause::Upgraded)) {
                        // It is then not placed again.
                        past.summary.status = Status::Ended(Some(Cause::Cancelled));
                        self.journal.put(Subject::Order(id), Fact::Order(past.clone()));
                    }
                    if past.is_imported() {
                        self.bar_placing_again(&past.summary);
                    }
                    let ended = Effect::Order(Box::new(past.summary));
                    return self.answer_part(call, part, Outcome::Done(ended));
                }
            };
            order.refuse(Decline::Cancelled.into());
            self.admit(order);
        }
        let order = self.orders.stir(id).expect("it is open or was just added");
        order.is_cancelled = true;
        order.work.callers.push(Caller { call, part, awaits: Awaits::Ended });
    }

    /// The order that `request` first meant by a `short` id. If it has meant none, that becomes `found`.
    pub fn order_meant(
        &mut self,
        request: OrderId,
        short: &str,
        found: Option<OrderId>,
    ) -> Option<OrderId> {
        let subject = Subject::Call(memo_id(request, short));
        if let Some(Fact::Targets(meant)) = self.journal.get(subject) {
            return meant.first().copied();
        }
        found.inspect(|id| self.journal.put(subject, Fact::Targets(vec![*id])))
    }

    pub(super) fn cancel_quotes(&mut self, call: &Call, market: Option<Pair>) {
        self.stop(Stopped::Quotes, market, call.arrived);
        let mut ids = self.orders.in_market(market);
        let is_own = |order: &Order| order.name.is_some() || order.is_quote_of(self.folder);
        ids.retain(|id| self.orders.get(*id).is_some_and(is_own));
        self.shape(call.id, Shape::CancelQuotes, ids.len());
        if ids.is_empty() {
            self.conclude(call.id);
        }
        for (part, id) in ids.into_iter().enumerate() {
            self.cancel(id, call.id, part);
        }
    }

    /// Stops the calls that had arrived when a switch `fired`, however late they reach the desk.
    pub(super) fn stop(&mut self, kind: Stopped, market: Option<Pair>, fired: Duration) {
        let latest = self.calls.stops.entry((kind, market)).or_default();
        *latest = fired.max(*latest);
    }

    /// Fails if a switch has stopped `call` from placing this `kind` in `market`.
    pub(super) fn check_switches(
        &self,
        call: &Call,
        kind: Stopped,
        market: Market,
    ) -> Result<(), Failure> {
        let has_fired = |kind| {
            let markets = [None, Some(market.pair())];
            markets
                .iter()
                .any(|market| self.calls.stops.get(&(kind, *market)) > Some(&call.given()))
        };
        if call.origin == Origin::EndedSession {
            Err(Failure::Disconnected)
        } else if has_fired(kind) || has_fired(Stopped::All) {
            Err(Failure::Cancelled)
        } else {
            Ok(())
        }
    }

    /// Drops the outcome of a hard cancel if a note that it spent has come back, so that it runs again.
    pub(super) fn reopen_if_undone(&mut self, request: OrderId, tag: u32) {
        let moves = self.moves_of(request, true);
        let legs = moves.iter().flat_map(|receipt| receipt.promise.legs.iter());
        let spent = BTreeSet::from_iter(legs.map(|leg| leg.nullifier));
        if let Some(Fact::Call { request_tag, outcome }) = self.journal.get(Subject::Call(request))
            && request_tag == tag
            && self.notes.iter().any(|kept| spent.contains(&kept.held.nullifier()))
        {
            let listed = match outcome {
                Outcome::Done(Effect::Swept { orders, .. }) => orders,
                _ => Vec::new(),
            };
            let listed = listed.iter().map(|order| order.id).collect();
            self.journal.put(Subject::Call(request), Fact::Targets(listed));
            self.journal.put(Subject::Call(swept_memo(request)), Fact::Targets(Vec::new()));
        }
    }

    /// The notes on which a signature of this ended order is still good.
    pub(super) fn notes_signed_for(&self, id: OrderId) -> Vec<Key> {
        let Some(past) = self.journal.past(id) else { return Vec::new() };
        let is_filled = past.summary.status == Status::Ended(Some(Cause::Filled));
        if past.signed_on.is_empty() && past.refusal.is_none() && !is_filled {
            // Another device signed it, and the log has forgotten on what.
            return self.shown_notes(None);
        }
        let is_alive = |name, kept: &Kept| {
            kept.name == name
                || kept.run.zip(past.run).is_some_and(|((_, salt), run)| run.is_of(&salt))
        };
        let notes = past
            .signed_on
            .iter()
            .filter_map(|name| self.notes.following(name).filter(|kept| is_alive(*name, kept)));
        Vec::from_iter(BTreeSet::from_iter(notes.map(Kept::key)))
    }

    pub(super) fn shown_notes(&self, market: Option<Pair>) -> Vec<Key> {
        let assets = market.map(Pair::market).map(|market| [market.base, market.quote]);
        let is_concerned = |kept: &&Kept| {
            let mut slots = kept.held.note.balances.held();
            // Another device can seal an immediate order on any note, and the ledger shows no sign of that.
            (kept.exposure != Exposure::Hidden || self.chain.seals_orders())
                && assets.is_none_or(|assets| slots.any(|slot| assets.contains(&slot.asset)))
        };
        self.notes.iter().filter(is_concerned).map(Kept::key).collect()
    }
}
