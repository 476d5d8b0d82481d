//! Decides cancels and sweeps, and which notes a hard one must spend.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{Ask, Cause, Decline, Market, OrderId, Pair, Request, Time};

use super::calls::patience_of;
use super::state::{Desk, HeldSweep, Pending, Shape, Stopped, Sweep};
use crate::call::{Call, CallId, Effect, Failure, Origin, Outcome, Status};
use crate::names::{Exposure, memo_id};
use crate::notes::Kept;
use crate::order::{Awaits, Caller, Order};
use crate::pace::Chase;
use crate::pool::Key;
use crate::record::{Fact, Past, Subject};

/// How long a sweep waits to hear whether it is a repeat.
const READ_PATIENCE: Duration = Duration::from_secs(1);

impl Desk {
    pub(super) fn cancel(&mut self, id: OrderId, call: CallId, part: usize) {
        if self.orders.get(id).is_none() {
            let mut order = match self.journal.past(id) {
                None => Order::undescribed(self.trader.public(), id),
                Some(past) if past.may_go_on => self.next_generation_of(&past),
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

    /// The order as another device may be about to open it again, so that a cancel can bar that.
    fn next_generation_of(&self, past: &Past) -> Order {
        let mut order = Order::undescribed(self.trader.public(), past.summary.id);
        past.hand_down(&mut order);
        order.generation = past.generation + 1;
        order.request_tag = past.request_tag;
        if let Some((exchange, terms)) = past.summary.terms {
            order.is_described = true;
            order.wanted.exchange = exchange;
            order.wanted.order = terms;
        }
        if let Status::Ended(cause) = past.summary.status {
            order.work.earlier_cause = cause;
        }
        order
    }

    /// Only the log knows whether another run has made this sweep, so that is asked first. But a program
    /// that pulls its own orders does not wait, unless it has had this call before.
    pub(super) fn take_sweep(&mut self, call: &Call, market: Option<Pair>, is_hard: bool) {
        let request = self.pending(call.id).request;
        let name = memo_id(request, &format!("sweep {}", self.tag_of(call)));
        let id = Request::id_of_sweep(name);
        let sweep = Sweep { id, market, is_hard, arrived: call.arrived };
        let is_own = |id: &OrderId| self.orders.get(*id).is_some_and(|order| order.work.is_own);
        let is_rerun = self.journal.get(Subject::Call(request)).is_some();
        let is_urgent = !is_rerun && self.orders.in_market(market).iter().any(is_own);
        if is_urgent || self.has_swept(request) {
            return self.sweep(call.id, sweep);
        }
        let read = self.run_errand_as(None, Ask::Read(vec![id]), Vec::new());
        let until = call.arrived + READ_PATIENCE.min(patience_of(call) / 4);
        self.calls.held_sweeps.insert(call.id, HeldSweep { sweep, read, until });
    }

    /// The log has barred `id`, which it does to that of each sweep that it takes.
    pub(super) fn see_swept(&mut self, id: OrderId) {
        for (call, _) in self.calls.held_sweeps.iter().filter(|(_, held)| held.sweep.id == id) {
            let Some(pending) = self.calls.pending.get_mut(call) else { continue };
            pending.is_repeat = true;
            self.journal.put(swept_memo(pending.request), Fact::Targets(Vec::new()));
        }
    }

    /// A sweep goes ahead if the log is silent, as exchanges must hear of it even then.
    pub(super) fn release_sweeps(&mut self) {
        let is_due = |_: &CallId, held: &mut HeldSweep| {
            !self.errands.contains_key(&held.read) || self.now >= held.until
        };
        for (call, held) in Vec::from_iter(self.calls.held_sweeps.extract_if(.., is_due)) {
            self.errands.remove(&held.read);
            if self.calls.pending.contains_key(&call) {
                self.sweep(call, held.sweep);
            }
        }
    }

    /// Whether the log has taken an earlier run's sweep, so that later orders are none of its business.
    /// A freeze has ended every order too, and the log may never answer again.
    fn has_swept(&self, request: OrderId) -> bool {
        self.is_frozen || self.journal.get(swept_memo(request)).is_some()
    }

    fn sweep(&mut self, call: CallId, Sweep { id, market, is_hard, arrived }: Sweep) {
        let request = self.pending(call).request;
        let has_swept = self.has_swept(request);
        if !has_swept {
            self.stop(Stopped::All, market, arrived);
        }
        let open = if has_swept { Vec::new() } else { self.orders.in_market(market) };
        let ids = self.orders_to_sweep(call, open);
        self.shape(
            call,
            Shape::Sweep { market, is_hard, swept: None, ends: Vec::new() },
            1 + ids.len(),
        );
        for (id, part) in ids.into_iter().zip(1..) {
            self.cancel(id, call, part);
            // The sweep stands for the first try of each cancel. A rerun also lists ended orders.
            if let Some(order) = self.orders.stir(id) {
                order.work.chases.take(Chase::Cancel, self.now);
            }
        }
        if has_swept {
            return self.answer_part(call, 0, Outcome::Done(Effect::Nothing));
        }
        self.calls.sweeps.insert(call);
        self.calls.unswept.insert(call, request);
        self.run_errand_as(Some(id), Ask::Sweep(market), vec![call]);
    }

    /// They are saved, so that the rerun of a killed call lists those that have ended meanwhile.
    fn orders_to_sweep(&mut self, call: CallId, mut ids: Vec<OrderId>) -> Vec<OrderId> {
        if let Some((name, _)) = self.pending(call).name {
            if let Some(Fact::Targets(earlier)) = self.journal.get(Subject::Call(name)) {
                let open = BTreeSet::from_iter(ids.iter().copied());
                ids.extend(earlier.into_iter().filter(|id| !open.contains(id)));
            }
            self.journal.put(Subject::Call(name), Fact::Targets(ids.clone()));
        }
        ids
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

    /// Lets each sweep list an order that has just ended, even if it had not heard of it.
    pub(super) fn list_in_sweeps(&mut self, id: OrderId, time: Time) {
        let Some(order) = self.orders.stir(id) else { return };
        // An order that has ended otherwise may have come after the sweep, and may go on.
        let was_cancelled = order.end.is_some_and(|end| end.cause == Some(Cause::Cancelled));
        for call in &self.calls.sweeps {
            let Some(pending) = self.calls.pending.get_mut(call) else { continue };
            let Shape::Sweep { market, swept, ends, .. } = &mut pending.shape else { continue };
            let is_listed = order.work.callers.iter().any(|caller| caller.call == *call);
            let is_covered = market.is_none_or(|market| market == order.wanted.order.market.pair());
            if !is_listed && is_covered && was_cancelled && swept.is_none() && !order.work.is_own {
                order.work.callers.push(Caller {
                    call: *call,
                    part: pending.parts.len(),
                    awaits: Awaits::Ended,
                });
                pending.parts.push(None);
                pending.missing += 1;
            } else if !is_listed {
                continue;
            }
            ends.extend(order.has_opened.then_some(time));
        }
    }

    pub(super) fn note_swept(&mut self, call: CallId, at: Time, orders: u32) {
        if let Some(request) = self.calls.unswept.remove(&call) {
            self.journal.put(swept_memo(request), Fact::Targets(Vec::new()));
        }
        if let Some(Pending { shape: Shape::Sweep { swept, .. }, .. }) =
            self.calls.pending.get_mut(&call)
        {
            *swept = Some((at, orders));
        }
    }

    /// Drops the outcome of a hard cancel if a note that it spent has come back, so that it runs again.
    pub(super) fn reopen_if_undone(&mut self, request: OrderId, tag: u32) {
        let Some(Fact::Moves(moves)) = self.journal.get(Subject::Moves(request)) else { return };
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
            self.journal.put(swept_memo(request), Fact::Targets(Vec::new()));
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
            kept.exposure != Exposure::Hidden
                && assets.is_none_or(|assets| slots.any(|slot| assets.contains(&slot.asset)))
        };
        self.notes.iter().filter(is_concerned).map(Kept::key).collect()
    }
}

fn swept_memo(request: OrderId) -> Subject {
    Subject::Call(memo_id(request, "swept"))
}
