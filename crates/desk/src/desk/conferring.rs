//! Takes in what the rest of the wallet has seen, and lends it notes.

use std::collections::BTreeMap;

use veil_market::{Cause, Time};
use veil_protocol::{Balances, Nullifier, PostedLeg, Receipt};

use super::following::News;
use super::state::{Desk, Pending};
use crate::call::{CallId, LoanId};
use crate::conference::{Briefing, Holding, Holdings, Sighting};
use crate::names::Exposure;
use crate::notes::{Holder, Kept};
use crate::record::{Fact, Subject, Undo};

impl Desk {
    /// Whether every row has been read and every note followed, since anything could be missed.
    pub fn has_searched(&self) -> bool {
        !self.search.is_under_way() && self.search.lookups.is_empty()
    }

    /// Whether a call waits for the wallet to look for payments.
    pub fn wants_payments(&self) -> bool {
        self.payments.read.is_some_and(|read| read < self.payments.wanted)
    }

    /// Whether a payment that the desk lacks may have come before `call`. If so, it asks for those.
    /// Orders need no ledger, so a call waits for only half of its time.
    pub(super) fn may_have_been_paid(&mut self, call: CallId) -> bool {
        let Some(&Pending { arrived, last_deadline, .. }) = self.calls.pending.get(&call) else {
            return false;
        };
        let payments = &mut self.payments;
        let is_unread = payments.read.is_some_and(|read| read < arrived)
            && self.now < (arrived + last_deadline) / 2;
        if is_unread {
            payments.wanted = payments.wanted.max(arrived);
        }
        is_unread
    }

    pub fn holdings(&self) -> Holdings {
        let holding = |kept: &Kept| Holding {
            nullifier: Nullifier::of_key(&kept.name),
            exposure: kept.exposure,
            loan: kept.loan(),
            is_in_use: self.is_in_use(kept),
        };
        Holdings {
            notes: self.notes.iter().map(holding).collect(),
            balances: self.balances(),
            has_searched: self.has_searched(),
            unmade: self.notes.iter().flat_map(|kept| &kept.unmade).copied().collect(),
        }
    }

    pub(super) fn take_briefing(
        &mut self,
        Briefing { sightings, is_frozen, borrowed, kept, spared }: Briefing,
    ) {
        let mut exited = Vec::new();
        for sighting in sightings {
            match sighting {
                Sighting::Found(note, exposure) => self.take_note(Kept::new(*note, exposure)),
                Sighting::Spent(legs, receipt) => self.take_spend(&legs, receipt.as_ref(), None),
                Sighting::Settled(legs, opened) => self.take_spend(&legs, None, Some(opened)),
                Sighting::Paid(leg, receipt) => self.take_payment(&leg, receipt.is_none()),
                Sighting::Broken(legs) => self.take_back(&legs),
                Sighting::Exited(note) => exited.push(note),
            }
        }
        let names = BTreeMap::from_iter(
            self.notes.iter().map(|kept| (Nullifier::of_key(&kept.name), kept.name)),
        );
        for name in exited.iter().filter_map(|note| names.get(note)) {
            self.forget_note(name);
        }
        if is_frozen {
            self.end_frozen_orders();
        }
        let lists =
            [(LoanId::LAST_RESORT, spared), (LoanId::LASTING, kept), (LoanId::BRIEF, borrowed)];
        let mut holders = BTreeMap::new();
        for (loan, _) in &lists {
            let lent = self.notes.reserved_by(Holder::Loan(*loan));
            holders.extend(lent.into_iter().map(|key| (key, None)));
        }
        for (loan, notes) in &lists {
            let notes = notes.iter().filter_map(|note| self.notes.named(names.get(note)?));
            let idle = notes.filter(|kept| !self.is_in_use(kept));
            holders.extend(idle.map(|kept| (kept.key(), Some(Holder::Loan(*loan)))));
        }
        for (key, holder) in holders {
            self.notes.set_holder(&key, holder);
        }
    }

    fn take_spend(&mut self, legs: &[PostedLeg], receipt: Option<&Receipt>, opened: Option<Time>) {
        for key in self.follow(legs, None, receipt, News::Sighted(opened)) {
            self.check_note(key);
        }
    }

    pub(super) fn take_note(&mut self, kept: Kept) {
        let subject = Subject::Note(kept.name);
        let is_new = self.journal.get(subject).is_none() && self.notes.get(&kept.key()).is_none();
        // A replica of the ledger may have shown the wallet a deposit with false amounts.
        let known = self.notes.named(&kept.name).map(|known| known.held.note.balances);
        if is_new || known.is_some_and(|balances| balances != kept.held.note.balances) {
            self.journal.put(subject, Fact::Note);
            // Another device may have spent it already. The first round asks about every note.
            if self.search.started > 0 {
                self.check_note(kept.key());
            }
            self.keep_note(kept);
        }
    }

    /// Keeps the note that `leg` made out of an invoice's empty one, unless it has done so before.
    fn take_payment(&mut self, leg: &PostedLeg, is_final: bool) {
        let Some(followed) = self.seed.follow_plain_order(self.chain_id(), &Balances::EMPTY, leg)
        else {
            return;
        };
        let kept = Kept::new(followed.successor, Exposure::Hidden);
        if self.journal.undo(leg.key).is_some_and(|undo| undo.commitment == leg.commitment) {
            return;
        }
        if is_final {
            return self.take_note(kept);
        }
        if self.journal.get(Subject::Note(kept.name)).is_some() {
            return;
        }
        // Taking the payment back returns to a note that holds nothing, which is then forgotten.
        let mut spent = Kept { name: leg.key, ..kept.clone() };
        spent.held.note.balances = Balances::EMPTY;
        let undo = Undo {
            spent,
            commitment: leg.commitment,
            made: vec![kept.name],
            partner: None,
            fill: None,
            run: None,
        };
        self.journal.put(Subject::Spend(leg.key), Fact::Spend(Some(undo.into())));
        self.check_note(kept.key());
        self.keep_note(kept);
    }

    /// The ledger says so, and the sequencers may never answer again.
    fn end_frozen_orders(&mut self) {
        self.is_frozen = true;
        self.search.has_everything = true;
        let opened = self.orders.iter().filter(|order| order.row.is_some());
        for id in Vec::from_iter(opened.map(|order| order.id)) {
            let order = self.orders.stir(id).expect("it was just listed");
            if order.end.is_none() {
                order.see_end(Cause::Frozen, false);
            }
            order.rule_out_next_row();
        }
    }

    fn is_in_use(&self, kept: &Kept) -> bool {
        matches!(kept.holder, Some(Holder::Order(_) | Holder::Chore(_)))
            || self.notes.claims_on(kept).next().is_some()
    }
}
