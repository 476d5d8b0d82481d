//! Plain orders that leave the operator no choice of amounts.

use veil_protocol::{
    Balances, Breach, Fee, Fill, Height, Nullifier, Price, Slot, SlotIndex, Terms,
};

use crate::pool::slot_for;

/// Exactly what one leg is to do.
#[derive(Clone, Copy)]
pub struct ExactLeg {
    pub give: Option<Slot>,
    pub get: Option<Slot>,
    pub fee: Fee,
}

impl ExactLeg {
    pub fn fill(&self) -> Fill {
        let amount = |funds: Option<Slot>| funds.map_or(0, |funds| funds.amount);
        Fill { give: amount(self.give), get: amount(self.get), fee: self.fee }
    }

    /// A note with no `balances` is taken to be in no tree.
    pub fn terms(
        &self,
        balances: &Balances,
        expiry: Height,
        counterparty: Option<Nullifier>,
    ) -> Result<Terms, Breach> {
        let find = |funds: Option<Slot>| {
            funds.map(|funds| slot_for(balances, funds.asset).ok_or(Breach::WrongSlot)).transpose()
        };
        // A direction in which nothing moves still has to name a slot, and not the other one's.
        let other_than = |taken| SlotIndex::all().find(|&index| Some(index) != taken);
        let get_slot = find(self.get)?;
        let give_slot = find(self.give)?.or(other_than(get_slot)).ok_or(Breach::WrongSlot)?;
        let get_slot = get_slot.or(other_than(Some(give_slot))).ok_or(Breach::WrongSlot)?;
        let giving = balances.slot(give_slot);
        let getting = balances.slot(get_slot);
        let fill = self.fill();
        Ok(Terms {
            from_empty: *balances == Balances::EMPTY,
            give_slot,
            give_asset: self.give.unwrap_or(giving).asset,
            get_slot,
            get_asset: self.get.unwrap_or(getting).asset,
            price: Price { give: fill.give, get: fill.get },
            least_get: fill.get,
            floor: giving.amount.checked_sub(fill.give).ok_or(Breach::Overdrawn)?,
            ceiling: getting.amount.checked_add(fill.get).ok_or(Breach::Overflow)?,
            max_fee: self.fee,
            expiry,
            counterparty,
        })
    }
}
