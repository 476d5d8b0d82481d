//! Who else knows of each note, which decides what it can be used for without giving its owner away.
//!
//! A taker or an exchange that has seen a note's key recognizes the action that spends it. A deposit or
//! a withdrawal names a ledger account. No note may be on both sides. So only a note that a
//! [`Mark`] has singled out is ever shown, and every device can tell it from the others.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Nullifier, Receipt, Seed, SpentBy};

use crate::recovery::Succession;
use crate::{Mark, OwnedNote};

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Exposure {
    /// This directory split it off for an offer, and has signed none on it.
    Prepared,
    /// Its key has been given out, or is about to be: by this directory, which knows whether that offer
    /// or order is open, or for an order that never rests.
    Shown,
    /// The ledger shows that it was made for an offer, and another directory may have signed one.
    OfferedElsewhere,
    /// The ledger shows that it was made for an order of any directory, or by a fill of one.
    Ordered,
    /// The fill of an earlier release's quote made it, here or elsewhere.
    Quoted,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Exposures {
    notes: BTreeMap<Nullifier, Exposure>,
    /// The batch of the latest move that spent a shown note, until a withdrawal has kept clear of it.
    pub last_spent_in: Option<u64>,
}

impl Exposures {
    pub fn of(&self, note: &Nullifier) -> Option<Exposure> {
        self.notes.get(note).copied()
    }

    /// Whether a counterparty may have seen the note's key, if only from another device.
    pub fn is_shown(&self, note: &Nullifier) -> bool {
        self.notes.contains_key(note)
    }

    pub fn show(&mut self, note: Nullifier) {
        self.notes.insert(note, Exposure::Shown);
    }

    pub fn offered_elsewhere(&self) -> impl Iterator<Item = Nullifier> {
        let offered =
            self.notes.iter().filter(|(_, exposure)| **exposure == Exposure::OfferedElsewhere);
        offered.map(|(note, _)| *note)
    }

    /// Takes note that an order stands on `note`, even if no move has marked it.
    pub fn order_on(&mut self, note: Nullifier) {
        self.notes.entry(note).or_insert(Exposure::Ordered);
    }

    /// Reads what a leg says of its successor.  
    pub fn follow(
        &mut self,
        seed: &Seed,
        Succession { leg, successor, spent_by, .. }: &Succession,
    ) {
        let is_marked = |mark: Mark| mark.is_on(seed, &leg.key, &leg.salt);
        let exposure = match () {
            () if *spent_by != SpentBy::PlainOrder => Exposure::Ordered,
            () if is_marked(Mark::Immediate) => Exposure::Shown,
            () if is_marked(Mark::Offer) => Exposure::OfferedElsewhere,
            () if is_marked(Mark::Order) => Exposure::Ordered,
            () if is_marked(Mark::Quote) => Exposure::Quoted,
            () => return,
        };
        self.notes.entry(*successor).or_insert(exposure);
    }

    /// Takes note of a move that this directory sent, whose successors may be among `held`.
    /// If it `is_named` by a request id, any folder may sign that request's offer on it.
    pub fn moved<'a>(
        &mut self,
        receipt: &Receipt,
        held: impl Iterator<Item = &'a OwnedNote>,
        is_named: bool,
    ) {
        let spent: Vec<_> = receipt.promise.legs.iter().map(|leg| leg.nullifier).collect();
        self.spent_in(receipt.promise.batch, &spent);
        for note in held.filter(|note| spent.contains(&note.origin)) {
            // Other devices would not look for an offer on a note that is marked for an order.
            self.notes.entry(note.nullifier()).and_modify(|it| {
                let is_for_offer = matches!(it, Exposure::OfferedElsewhere | Exposure::Prepared);
                *it = match (is_for_offer, is_named) {
                    (true, true) => Exposure::OfferedElsewhere,
                    (true, false) => Exposure::Prepared,
                    (false, _) => Exposure::Shown,
                };
            });
        }
    }

    /// Takes note of any device's move of `notes`.
    pub fn spent_in(&mut self, batch: u64, notes: &[Nullifier]) {
        if notes.iter().any(|note| self.is_shown(note)) {
            self.last_spent_in = self.last_spent_in.max(Some(batch));
        }
    }

    pub fn keep(&mut self, is_held: impl Fn(&Nullifier) -> bool) {
        self.notes.retain(|note, _| is_held(note));
    }
}
