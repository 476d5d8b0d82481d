//! The queues for notes. The oldest waiter has the first choice, so small orders cannot starve a
//! large one. Short-lived orders pass each other, but never take a note that an earlier one will need.
//! Anyone passes those who wait for an exchange that is out of reach, or for news of payments.
//!
//! In a *backlog* of short-lived orders, each note goes to the largest order that it fits, and only the
//! oldest order merges. Otherwise small orders would halve the notes that large ones have just merged.

use std::cmp::Reverse;
use std::time::Duration;

use veil_market::OrderId;
use veil_protocol::{Asset, Slot};

use super::funding::BACKLOG_MIN;
use super::state::{Desk, Place, Waiter};
use crate::call::{CallId, Effect, Failure, LoanId, Outcome};
use crate::moves::Shown;
use crate::notes::Holder;
use crate::order::Order;
use crate::planner::{Move, Need, Obstacle, Patience};
use crate::pool::Use;

/// The most notes that a hard cancel spends without waiting for a receipt.
const SPENDS_MAX: usize = 64;
/// An order that could not be signed is left alone this long.
const RENEWAL_GAP: Duration = Duration::from_millis(250);

/// They are all tried again and again, so no more waiters than this are overtaken in one queue.
const OVERTAKEN_MAX: usize = 128;
/// Some times what it takes to try a waiter. Without a pause that long for each, a desk that is polled
/// for every message would do nothing else, and its backlog would never end.
const RESPITE_A_WAITER: Duration = Duration::from_micros(20);

/// Those who keep their places in a queue, while the ones behind them are served.
#[derive(Default)]
struct Passed {
    places: Vec<Place>,
    /// How many of them wait only for notes that are busy.
    overtaken: usize,
    is_backlog: bool,
}

impl Desk {
    pub(super) fn enqueue(&mut self, asset: Asset, waiter: Waiter) {
        let place = Place { waiter, since: self.now, oldest_since: None, chore: None };
        self.queues.entry(asset).or_default().push_back(place);
    }

    /// Serves all who can be served, unless it is too soon after the last time.
    pub(super) fn serve_waiters(&mut self) {
        self.respite.has_put_off = self.now < self.respite.until;
        if self.respite.has_put_off {
            return;
        }
        let mut overtaken = 0;
        while self.serve_queues(&mut overtaken) {
            self.advance_stirred();
        }
        if overtaken > 2 * BACKLOG_MIN {
            self.respite.until = self.now + RESPITE_A_WAITER * overtaken as u32;
        }
    }

    /// Returns whether anyone has been served, and counts those who were `overtaken`.
    fn serve_queues(&mut self, overtaken: &mut usize) -> bool {
        let mut has_served = false;
        let mut assets = Vec::from_iter(self.queues.keys().copied());
        assets.sort_by_key(|asset| self.queues[asset].front().map(|place| place.since));
        for asset in assets {
            let mut passed = Passed { is_backlog: self.rank_backlog(asset), ..Passed::default() };
            let mut steps = 0;
            while self.serve_first(asset, &mut passed) {
                steps += 1;
            }
            let queue = self.queues.entry(asset).or_default();
            has_served |= steps > passed.places.len();
            *overtaken += passed.overtaken;
            passed.places.into_iter().rev().for_each(|place| queue.push_front(place));
            if passed.is_backlog {
                queue.make_contiguous().sort_by_key(|place| place.since);
            }
        }
        self.notes.release(Holder::Queue);
        self.queues.retain(|_, queue| !queue.is_empty());
        has_served
    }

    /// Puts the largest orders of a backlog first, but for an overdue one. Returns whether there is one.
    fn rank_backlog(&mut self, asset: Asset) -> bool {
        let places = self.queues[&asset].iter().take(OVERTAKEN_MAX);
        let rank = |place: &Place| {
            let size = self.short_lived_order(place.waiter)?.gives().amount;
            Some((Reverse((self.is_overdue(place), size)), *place))
        };
        let mut ranked = Vec::from_iter(places.map_while(rank));
        // Orders that have just come keep their order if there are notes for all, and nobody passes
        // while FEE is scarce.
        if ranked.len() <= BACKLOG_MIN
            || ranked[0].1.since == self.now
            || !self.has_plenty_of_fees(0)
        {
            return false;
        }
        ranked[0].1.oldest_since.get_or_insert(self.now);
        ranked.sort_by_key(|(rank, _)| *rank);
        let places = self.queues.entry(asset).or_default().iter_mut();
        places.zip(ranked).for_each(|(place, (_, ranked))| *place = ranked);
        true
    }

    /// Whether the notes that have come back for a round trip have all gone to others in a backlog.
    fn is_overdue(&self, place: &Place) -> bool {
        place.oldest_since.is_some_and(|since| self.round_trip.has_passed_since(since))
    }

    /// Whether only notes that are busy can serve this order of a backlog without moves.
    fn awaits_note(&self, place: &Place) -> bool {
        let Some(funds) = self.short_lived_order(place.waiter).map(Order::gives) else {
            return false;
        };
        !self.is_overdue(place)
            && self.notes.pool.sum(Use::Busy, funds.asset) > 0
            && self.notes.pool.holding(funds).next().is_none()
    }

    /// Returns whether to go on with this queue.
    fn serve_first(&mut self, asset: Asset, passed: &mut Passed) -> bool {
        let queue = &self.queues[&asset];
        let waiting = queue.len() + passed.overtaken;
        let Some(place @ &Place { waiter, chore, .. }) = queue.front() else { return false };
        let may_pass = || {
            passed.overtaken < OVERTAKEN_MAX
                && self.notes.pool.sum(Use::Free, asset) > 0
                && self.short_lived_order(waiter).is_some()
        };
        if passed.overtaken > 0 && !may_pass() {
            return false;
        } else if passed.is_backlog && self.awaits_note(place) {
            return self.pass(asset, passed);
        } else if chore.is_some_and(|chore| self.chores.contains_key(&chore)) {
            return self.overtake(asset, passed);
        }
        self.calls.served = match waiter {
            Waiter::Order(id) => self
                .orders
                .get(id)
                .and_then(|order| order.work.callers.last())
                .map(|caller| caller.call),
            Waiter::Loan(call, ..) | Waiter::HardCancel(call) => Some(call),
        };
        let served = match waiter {
            Waiter::Order(id) => self.fund_order(id, waiting),
            Waiter::Loan(call, loan, need) => self.lend(call, loan, &need),
            Waiter::HardCancel(call) => self.spend_doomed(call),
        };
        let obstacle = match served {
            Ok(()) => None,
            Err(Obstacle::Moves(_) | Obstacle::Short(_)) if !self.take_turn_to_pay(asset) => {
                Some(Obstacle::Busy)
            }
            Err(Obstacle::Short(lacking)) => match self.reclaim(lacking) {
                // The note that the replacement has taken is busy now, and the waiter waits for it.
                Ok(()) => return true,
                Err(obstacle) => Some(obstacle),
            },
            Err(Obstacle::Beyond(lacking)) => {
                self.reason_to_wait(lacking).or(Some(Obstacle::Beyond(lacking)))
            }
            Err(obstacle) => Some(obstacle),
        };
        // The wallet cannot look for payments while it waits for a loan.
        let call = self.calls.served.filter(|_| !matches!(waiter, Waiter::Loan(..)));
        let is_short = matches!(obstacle, Some(Obstacle::Short(_) | Obstacle::Beyond(_)));
        let may_be_paid = is_short && call.is_some_and(|call| self.may_have_been_paid(call));
        let obstacle = if may_be_paid { Some(Obstacle::Away) } else { obstacle };
        let is_for_order = matches!(waiter, Waiter::Order(_));
        match obstacle {
            None => {}
            Some(Obstacle::Busy) => return self.overtake(asset, passed),
            Some(Obstacle::Away) => {
                passed.places.extend(self.dequeue(asset));
                return true;
            }
            Some(Obstacle::Crowd(split)) => {
                self.start_crowds_split(split);
                return true;
            }
            Some(Obstacle::Moves(moves)) => {
                let sender =
                    is_for_order && moves.iter().all(|step| self.notes.pool.is_ready(&step.from));
                let chore = self.start_chore(&moves, Shown { sender, receiver: is_for_order });
                self.queues.entry(asset).or_default()[0].chore = Some(chore);
                return self.overtake(asset, passed);
            }
            Some(Obstacle::Short(lacking)) => {
                let spared = self.notes.pool.fullest(Use::LastResort, lacking).next().copied();
                if let Some(note) = spared {
                    self.notes.set_holder(&note.key, None);
                    if let Some(call) =
                        self.calls.served.and_then(|call| self.calls.pending.get_mut(&call))
                    {
                        call.took_offered_note = true;
                    }
                    return true;
                }
                self.turn_away(waiter, lacking);
            }
            Some(Obstacle::Beyond(lacking)) => self.turn_away(waiter, lacking),
        }
        self.dequeue(asset);
        if let Waiter::Order(id) = waiter
            && let Some(order) = self.orders.stir(id)
        {
            order.work.listing.is_queued = false;
        }
        true
    }

    /// Lets others pass the first waiter if it allows that, and returns whether it does.
    fn overtake(&mut self, asset: Asset, passed: &mut Passed) -> bool {
        let queue = &self.queues[&asset];
        let funds = self.short_lived_order(queue[0].waiter).map(Order::gives);
        // Those who pass would spend the FEE that a rehearsal has counted on.
        let Some(funds) = funds.filter(|_| self.has_plenty_of_fees(0)) else { return false };
        for key in self.planner().to_gather(funds) {
            self.notes.set_holder(&key, Some(Holder::Queue));
        }
        self.pass(asset, passed)
    }

    fn pass(&mut self, asset: Asset, passed: &mut Passed) -> bool {
        passed.places.extend(self.dequeue(asset));
        passed.overtaken += 1;
        true
    }

    fn short_lived_order(&self, waiter: Waiter) -> Option<&Order> {
        let Waiter::Order(id) = waiter else { return None };
        self.orders.get(id).filter(|order| order.is_short_lived())
    }

    fn dequeue(&mut self, asset: Asset) -> Option<Place> {
        self.calls.paying.take_if(|paying| *paying == asset);
        self.queues.get_mut(&asset)?.pop_front()
    }

    fn turn_away(&mut self, waiter: Waiter, lacking: Asset) {
        let failure = if lacking == Asset::FEE { Failure::NoFees } else { Failure::NoFunds };
        match waiter {
            Waiter::Order(id) if self.is_crowded_out(id, lacking) => {
                self.fail_signing(id, Failure::FundsHeld)
            }
            Waiter::Order(id) => self.fail_signing(id, failure),
            Waiter::Loan(call, ..) => self.finish(call, Outcome::Failed(failure)),
            Waiter::HardCancel(call) => self.finish(call, Outcome::Failed(Failure::NotSpent)),
        }
    }

    /// Whether orders that the desk has heard of since it took this one hold the `asset` that it gives.
    fn is_crowded_out(&self, id: OrderId, asset: Asset) -> bool {
        let gives = self.orders.get(id).map(Order::gives).filter(|gives| gives.asset == asset);
        self.orders.committed(asset) > self.unlent(asset)
            && gives.is_some_and(|gives| self.balance(asset).total >= gives.amount.into())
    }

    pub(super) fn fail_signing(&mut self, id: OrderId, failure: Failure) {
        let cools_until = self.now + RENEWAL_GAP;
        if let Some(order) = self.orders.stir(id) {
            order.work.failure = Some(failure);
            order.work.cools_until = cools_until;
        }
    }

    fn lend(&mut self, call: CallId, loan: LoanId, need: &Need) -> Result<(), Obstacle> {
        if self.calls.pending.contains_key(&call) {
            let key = self.find_note(need, Patience::Waits)?;
            self.notes.set_holder(&key, Some(Holder::Loan(loan)));
            let name = self.notes.get(&key).expect("the planner found it").name;
            self.finish(call, Outcome::Done(Effect::Lent(name)));
        }
        Ok(())
    }

    /// Spends the notes of a hard cancel. One that another order has taken since goes on under that
    /// order's replacement, so that the cancel ends no order but its own.
    fn spend_doomed(&mut self, call: CallId) -> Result<(), Obstacle> {
        let Some(pending) = self.calls.pending.get_mut(&call) else { return Ok(()) };
        let is_gone =
            |key: &mut _| self.notes.pool.get(key).is_none_or(|note| note.usage >= Use::LastResort);
        while pending.doomed.pop_if(is_gone).is_some() {}
        let notes =
            pending.doomed.iter().rev().take(SPENDS_MAX).filter_map(|key| self.notes.pool.get(key));
        let notes = Vec::from_iter(notes.copied());
        let Some(first) = notes.first() else {
            self.end_hard_cancel(call);
            return Ok(());
        };
        match first.usage {
            Use::Free => {}
            Use::Resting => {
                self.move_from_under(&first.key)?;
                return Err(Obstacle::Busy);
            }
            Use::Busy | Use::LastResort | Use::Lent => return Err(Obstacle::Busy),
        }
        let fee = self.fee();
        let free = notes.iter().filter(|note| note.usage == Use::Free);
        let (paying, poor): (Vec<&_>, Vec<_>) = free.partition(|note| note.held(Asset::FEE) >= fee);
        if !paying.is_empty() {
            return Err(Obstacle::Moves(
                paying.iter().map(|note| Move::renewing(note.key, fee)).collect(),
            ));
        }
        let payer = self.planner().find(&Need::fees(fee), Patience::Waits)?;
        let affordable = self.notes.pool.get(&payer).map_or(0, |note| note.held(Asset::FEE) / fee);
        let paid = poor.iter().take(affordable.try_into().unwrap_or(usize::MAX));
        Err(Obstacle::Moves(
            paid.map(|note| Move::giving(note.key, Some(payer), Slot::default(), 0, 0)).collect(),
        ))
    }
}
