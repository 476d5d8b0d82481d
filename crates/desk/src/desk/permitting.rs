//! Holds calls to their permits.
//!
//! A meter counts what a permit's ended orders have traded, and all that its open ones can. An order
//! is sent only once its charge has been synced, so no crash lets a permit trade more than its volume.

use veil_market::{LimitOrder, OrderId};

use super::state::Desk;
use crate::call::{CallId, Summary};
use crate::order::{Awaits, Caller, Order};
use crate::permit::{Charge, Forbidden, Meter};
use crate::record::{Fact, Subject};

impl Desk {
    /// The base units that count against a permit's volume.
    pub fn volume_used(&self, meter: Meter) -> u128 {
        if let Some(Fact::Volume(used)) = self.journal.get(Subject::Volume(meter)) {
            used
        } else {
            0
        }
    }

    /// Checks all of `terms` but their size. Returns an empty charge if the volume is limited.
    pub(super) fn check_permit(
        &self,
        call: CallId,
        terms: &LimitOrder,
    ) -> Result<Option<Charge>, Forbidden> {
        match &self.calls.pending[&call].permit {
            Some(permit) if self.calls.revoked.contains(&permit.id) => Err(Forbidden::Call),
            Some(permit) => permit.check(terms),
            None => Ok(None),
        }
    }

    /// Gives up whatever the calls under `permit` have yet to place.
    pub(super) fn revoke(&mut self, permit: u64) {
        self.calls.revoked.insert(permit);
        let is_its_own = |caller: &Caller| {
            let pending = self.calls.pending.get(&caller.call);
            matches!(caller.awaits, Awaits::Placed(_) | Awaits::Stated)
                && pending.is_some_and(|pending| pending.is_under(permit) && !pending.is_repeat)
        };
        let awaited = self.orders.iter().filter(|order| order.work.callers.iter().any(is_its_own));
        for id in Vec::from_iter(awaited.map(|order| order.id)) {
            let order = self.orders.stir(id).expect("it was just listed");
            if order.is_being_set() {
                order.withdraw(Forbidden::Call.into());
            } else if order.row.is_none() && !order.is_given_up() {
                order.refuse(Forbidden::Call.into());
            }
        }
    }

    /// Whether a call under `permit` has no outcome yet.
    pub fn has_calls_under(&self, permit: u64) -> bool {
        self.calls.pending.values().any(|pending| pending.is_under(permit))
    }

    /// Checks a new order against its call's permit, and charges it.
    pub(super) fn permit_order(
        &mut self,
        call: CallId,
        order: &mut Order,
    ) -> Result<(), Forbidden> {
        let Some(charge) = self.check_permit(call, &order.wanted.order)? else { return Ok(()) };
        let repriced = order.work.replacing.filter(|old| old.keeps_size);
        let earlier = repriced.and_then(|old| self.charge_of(self.orders.get(old.order)?));
        // It takes over only what the old order leaves, which has been charged already.
        if earlier.is_none_or(|earlier| earlier.meter != charge.meter) {
            self.check_volume(charge, order.wanted.order.size)?;
        }
        order.work.charge = Some(charge);
        self.set_charge(order, order.wanted.order.size);
        Ok(())
    }

    /// Fails unless `charge` can grow to `size`.
    pub(super) fn check_volume(&self, charge: Charge, size: u64) -> Result<(), Forbidden> {
        let more = u128::from(size.saturating_sub(charge.size));
        let fits = more == 0 || self.volume_used(charge.meter) + more <= charge.volume.into();
        fits.then_some(()).ok_or(Forbidden::Volume)
    }

    /// Has a quote's charge follow its size, or else takes the growth back.
    pub(super) fn keep_within_volume(&mut self, order: &mut Order) {
        let (Some(charge), Some(quote)) = (order.work.charge, &order.work.quote) else { return };
        let terms = &mut order.wanted.order;
        if self.check_volume(charge, terms.size).is_err() {
            terms.size = charge.size;
        }
        // An earlier setting can trade until the exchange has said that it has this one.
        let earlier = quote.filled_at_set.filter(|_| quote.is_settled).unwrap_or(charge.size);
        let most = terms.size.max(earlier).max(order.traded.filled(terms.side));
        self.set_charge(order, most);
    }

    /// Gives back what an order that has ended did not trade.
    pub(super) fn refund(&mut self, order: &Order) {
        if let Some(charge) = self.charge_of(order) {
            self.charge_only(order.id, charge, order.traded.filled(order.wanted.order.side));
        }
    }

    /// The same once a fill of an order in the history has been taken back.
    pub(super) fn refund_voided(&mut self, order: &Summary) {
        if let Some(Fact::Charge(Some(charge))) = self.journal.get(Subject::Charge(order.id))
            && let Some((_, terms)) = order.terms
        {
            self.charge_only(order.id, charge, order.traded.filled(terms.side));
        }
    }

    fn charge_only(&mut self, order: OrderId, charge: Charge, filled: u64) {
        let Charge { meter, size, .. } = charge;
        let unused = size.saturating_sub(filled);
        let used = self.volume_used(meter).saturating_sub(unused.into());
        self.journal.put(Subject::Volume(meter), Fact::Volume(used));
        let left = (filled > 0).then_some(Charge { size: size - unused, ..charge });
        self.journal.put(Subject::Charge(order), Fact::Charge(left));
    }

    fn set_charge(&mut self, order: &mut Order, size: u64) {
        let Some(charge) = order.work.charge.as_mut().filter(|charge| charge.size != size) else {
            return;
        };
        let used =
            (self.volume_used(charge.meter) + u128::from(size)).saturating_sub(charge.size.into());
        charge.size = size;
        self.journal.put(Subject::Volume(charge.meter), Fact::Volume(used));
        self.journal.put(Subject::Charge(order.id), Fact::Charge(Some(*charge)));
    }

    fn charge_of(&self, order: &Order) -> Option<Charge> {
        if order.work.is_own {
            return order.work.charge;
        }
        if let Fact::Charge(charge) = self.journal.get(Subject::Charge(order.id))? {
            charge
        } else {
            None
        }
    }
}
