//! Notes, and the actions on them that have no answer yet.

use std::collections::BTreeMap;

use veil_protocol::{Commitment, Nullifier, PublicKey};

use crate::{BadAnswer, GenuineReceipt, OwnedNote};

/// Names an unanswered action within one purse. A later action has a greater ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Ticket(u64);

/// What it takes to check or undo one leg.
struct PendingLeg {
    /// `None` for the empty note of a split.
    input: Option<OwnedNote>,
    nullifier: Nullifier,
    /// `None` if the successor is empty, and so was not kept.
    successor: Option<PublicKey>,
    commitment: Commitment,
}

/// Notes as they will be if every unanswered action gets a receipt.
#[derive(Default)]
pub(super) struct Ahead {
    notes: Vec<OwnedNote>,
    pending: BTreeMap<Ticket, Vec<PendingLeg>>,
    next: Ticket,
    /// For each action that was sent and refused, the keys of the notes that it spends.
    doubts: Vec<Vec<PublicKey>>,
}

impl Ahead {
    pub fn notes(&self) -> &[OwnedNote] {
        &self.notes
    }

    pub fn unanswered(&self) -> usize {
        self.pending.len()
    }

    pub fn add(&mut self, note: OwnedNote) {
        if !note.is_empty() {
            // Most purses hold one note for life, and a process may hold 400,000 purses.
            self.notes.reserve_exact(1);
            self.notes.push(note);
        }
    }

    /// Records one action: each leg's input key and its successor.
    pub fn spend(&mut self, legs: impl IntoIterator<Item = (PublicKey, OwnedNote)>) -> Ticket {
        let legs = legs.into_iter().map(|(key, successor)| {
            let leg = PendingLeg {
                input: self.remove(&key),
                nullifier: successor.origin,
                successor: (!successor.is_empty()).then(|| successor.key()),
                commitment: successor.note().commitment(),
            };
            self.add(successor);
            leg
        });
        let (legs, ticket) = (legs.collect(), self.next);
        self.pending.insert(ticket, legs);
        self.next.0 += 1;
        ticket
    }

    pub fn confirm(&mut self, ticket: Ticket, receipt: &GenuineReceipt) -> Result<(), BadAnswer> {
        let legs = self.pending.get(&ticket).ok_or(BadAnswer::Contradiction)?;
        if !legs.iter().all(|leg| receipt.promises(&leg.nullifier, &leg.commitment)) {
            let named = |leg: &PendingLeg| {
                receipt.promise.legs.iter().any(|promised| promised.nullifier == leg.nullifier)
            };
            let its_own = legs.iter().all(named);
            return Err(if its_own { BadAnswer::OtherFill } else { BadAnswer::WrongAction });
        }
        for spent in self.forget(ticket).into_iter().filter_map(|leg| leg.input) {
            self.end_doubts_on(&spent.key());
        }
        Ok(())
    }

    /// The note that `ticket` spends, if it has one leg in this purse.
    pub fn only_input(&self, ticket: Ticket) -> Option<&OwnedNote> {
        let [leg] = &self.pending.get(&ticket)?[..] else { return None };
        leg.input.as_ref()
    }

    /// Closes `ticket` as having made `successor`, and returns the later tickets that this undoes.
    pub fn correct(
        &mut self,
        ticket: Ticket,
        input: PublicKey,
        successor: OwnedNote,
    ) -> Result<Vec<Ticket>, BadAnswer> {
        let stranded = self.take_back(ticket)?.split_off(1);
        self.end_doubts_on(&input);
        self.remove(&input);
        self.add(successor);
        Ok(stranded)
    }

    /// A note of each action that a refusal has not ruled out.
    pub fn doubted(&self) -> impl Iterator<Item = &PublicKey> {
        self.doubts.iter().filter_map(|keys| keys.first())
    }

    pub fn refuse(&mut self, ticket: Ticket) -> Result<Vec<Ticket>, BadAnswer> {
        let legs = self.pending.get(&ticket).into_iter().flatten();
        let inputs = Vec::from_iter(legs.filter_map(|leg| Some(leg.input.as_ref()?.key())));
        let undone = self.take_back(ticket)?;
        self.doubts.extend((!inputs.is_empty()).then_some(inputs));
        Ok(undone)
    }

    pub fn take_back(&mut self, ticket: Ticket) -> Result<Vec<Ticket>, BadAnswer> {
        let (undone, phantoms) = self.descendants(ticket);
        // A missing one was spent by an action that has a receipt.
        if !phantoms.iter().all(|key| self.notes.iter().any(|note| note.key() == *key)) {
            return Err(BadAnswer::Contradiction);
        }
        for &ticket in undone.iter().rev() {
            for leg in self.forget(ticket) {
                if let Some(key) = leg.successor {
                    self.remove(&key);
                    // What builds on it can settle only if this action does.
                    self.end_doubts_on(&key);
                }
                leg.input.into_iter().for_each(|input| self.add(input));
            }
        }
        Ok(undone)
    }

    /// `first` and every action that builds on it, and the notes that they leave unspent.
    fn descendants(&self, first: Ticket) -> (Vec<Ticket>, Vec<PublicKey>) {
        let (mut tickets, mut tips) = (Vec::new(), Vec::new());
        for (&ticket, legs) in self.pending.range(first..) {
            let before = tips.len();
            let inputs = legs.iter().filter_map(|leg| leg.input.as_ref());
            tips.retain(|tip| inputs.clone().all(|input| input.key() != *tip));
            if ticket == first || tips.len() < before {
                tickets.push(ticket);
                tips.extend(legs.iter().filter_map(|leg| leg.successor));
            }
            if tips.is_empty() {
                break;
            }
        }
        (tickets, tips)
    }

    fn end_doubts_on(&mut self, key: &PublicKey) {
        self.doubts.retain(|keys| !keys.contains(key));
    }

    fn remove(&mut self, key: &PublicKey) -> Option<OwnedNote> {
        let index = self.notes.iter().position(|note| note.key() == *key)?;
        Some(self.notes.swap_remove(index))
    }

    fn forget(&mut self, ticket: Ticket) -> Vec<PendingLeg> {
        let legs = self.pending.remove(&ticket).unwrap_or_default();
        if self.pending.is_empty() {
            // An emptied map keeps its last node, which an idle purse has no use for.
            self.pending = BTreeMap::new();
        }
        legs
    }
}
