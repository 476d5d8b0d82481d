//! Orders that leave the operator no choice of amounts.

use veil_protocol::{
    Asset, Balances, Breach, Fee, Fill, Height, Lapse, Nullifier, Price, Seed, Slot, SlotIndex,
    Terms, Withdrawal,
};

use super::Draft;
use crate::moment::Moment;
use crate::{Mark, OwnedNote, Rollup};

/// Exactly what one leg is to do.
#[derive(Clone, Copy)]
pub(super) struct Exact {
    pub give: Option<Slot>,
    pub get: Option<Slot>,
    pub fee: Fee,
    pub expiry: Height,
    pub counterparty: Option<Nullifier>,
    pub withdrawal: Option<Withdrawal>,
    pub mark: Option<Mark>,
    pub lapse: Option<Lapse>,
}

/// A leg, and the note that it will make.
pub(super) struct Drafted {
    pub draft: Draft,
    pub fill: Fill,
    pub successor: OwnedNote,
}

/// The slot that holds `asset`, or else the first that is free to.
pub fn slot_for(balances: &Balances, asset: Asset) -> Option<SlotIndex> {
    let holding = SlotIndex::all().find(|&index| balances.slot(index).asset == asset);
    holding.or_else(|| SlotIndex::all().find(|&index| balances.can_hold(index, asset)))
}

impl Exact {
    /// Drafts a leg on `note`. An empty one is taken to be in no tree.
    pub fn draft(&self, seed: &Seed, rollup: &Rollup, note: &OwnedNote) -> Result<Drafted, Breach> {
        let amount = |funds: Option<Slot>| funds.map_or(0, |funds| funds.amount);
        let fill = Fill { give: amount(self.give), get: amount(self.get), fee: self.fee };
        let terms = self.terms(note, fill)?;
        let (_, balances) = terms.fill(&note.balances, fill)?;
        // Fresh for every order: a retry must not share a pad or a successor with the first try.
        let salt = Moment::salt(seed, &note.key());
        let salt = self.mark.map_or(salt, |mark| mark.stamped(seed, &note.key(), salt));
        let head = note.head();
        let salt = self.lapse.map_or(salt, |lapse| lapse.salt(&head, &terms));
        let (order, keys) = seed.order(rollup.chain(), rollup.key_kind(), head, terms, salt);
        let draft = Draft {
            keys: note.keys.clone(),
            order,
            balances: note.balances,
            withdrawal: self.withdrawal,
        };
        let successor = OwnedNote::plain(keys, note.nullifier(), balances);
        Ok(Drafted { draft, fill, successor })
    }

    fn terms(&self, note: &OwnedNote, fill: Fill) -> Result<Terms, Breach> {
        let balances = &note.balances;
        let find = |funds: Option<Slot>| {
            funds.map(|funds| slot_for(balances, funds.asset).ok_or(Breach::WrongSlot)).transpose()
        };
        // A direction in which nothing moves still has to name a slot, and not the other one's.
        let other_than = |taken| SlotIndex::all().find(|&index| Some(index) != taken);
        let get_slot = find(self.get)?;
        let give_slot = find(self.give)?.or(other_than(get_slot)).ok_or(Breach::WrongSlot)?;
        let get_slot = get_slot.or(other_than(Some(give_slot))).ok_or(Breach::WrongSlot)?;
        let (giving, getting) = (balances.slot(give_slot), balances.slot(get_slot));
        Ok(Terms {
            from_empty: note.is_empty(),
            give_slot,
            give_asset: self.give.unwrap_or(giving).asset,
            get_slot,
            get_asset: self.get.unwrap_or(getting).asset,
            price: Price { give: fill.give, get: fill.get },
            least_get: fill.get,
            floor: giving.amount.checked_sub(fill.give).ok_or(Breach::Overdrawn)?,
            ceiling: getting.amount.checked_add(fill.get).ok_or(Breach::Overflow)?,
            max_fee: self.fee,
            expiry: self.expiry,
            counterparty: self.counterparty,
        })
    }
}
