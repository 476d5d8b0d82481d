//! Takes back the actions whose receipts the operator has broken, as it does in a rebuild.

use std::collections::BTreeSet;

use veil_protocol::{PostedLeg, PublicKey, Salt};

use super::state::Desk;
use crate::call::Fill;
use crate::io::Report;
use crate::names::{Exposure, Tag};
use crate::order::uncount_fill;
use crate::record::{Fact, Subject, Undo};

impl Desk {
    /// Returns to the notes that `legs` spent, and undoes all that has come of their successors.
    pub(super) fn take_back(&mut self, legs: &[PostedLeg]) {
        let was_followed = |leg: &&PostedLeg| {
            self.journal.undo(leg.key).is_some_and(|undo| undo.commitment == leg.commitment)
        };
        let mut names = Vec::from_iter(legs.iter().filter(was_followed).map(|leg| leg.key));
        // A line can have a million steps, so this cannot recurse.
        let mut undos = Vec::new();
        while let Some(name) = names.pop() {
            let Some(undo) = self.journal.undo(name) else { continue };
            self.journal.put(Subject::Spend(name), Fact::Spend(None));
            names.extend(undo.made.iter().chain(&undo.partner));
            undos.push(undo);
        }
        self.search.is_wanted |= !undos.is_empty();

        let made = BTreeSet::from_iter(undos.iter().flat_map(|undo| undo.made.iter().copied()));
        made.iter().for_each(|name| self.forget_note(name));
        let mut fills = Vec::new();
        for undo in undos {
            let Undo { mut spent, fill, run, .. } = *undo;
            // An exchange has seen the note, whichever device showed it.
            if fill.is_some() && spent.exposure == Exposure::Hidden {
                spent.exposure = Exposure::Shown;
            }
            fills.extend(fill.map(|fill| (fill, run)));
            if !made.contains(&spent.name) {
                self.keep_note(spent);
            }
        }
        fills.sort_by_key(|(fill, _)| fill.sequence);
        fills.into_iter().for_each(|(fill, run)| self.void(fill, run));
    }

    pub(super) fn forget_note(&mut self, name: &PublicKey) {
        if let Some(key) = self.notes.named(name).map(|kept| kept.key()) {
            self.drop_note(&key);
        }
    }

    fn uncount(&mut self, fill: &Fill, tag: Tag, salt: Salt) {
        if let Some(order) = self.orders.stir(tag.id()) {
            self.journal.turn_to_run(tag, &mut order.run, salt);
            uncount_fill(&mut order.traded, &mut order.run, fill);
            if let Some(row) = &order.row {
                self.journal.turn_to_run(tag, &mut order.run, row.salt);
            }
            // The row that the desk has may count the fill too, and would be waited on for ever.
            order.stop_awaiting_fills();
            order.work.is_in_doubt = true;
            return;
        }
        let (mut traded, mut run) = self.journal.found(tag);
        if fill.market.is_none() && traded.fills > 0 {
            self.journal.turn_to_run(tag, &mut run, salt);
            uncount_fill(&mut traded, &mut run, fill);
            self.journal.put(Subject::Tag(tag), Fact::Tag(traded, run));
        } else if let Some(mut past) = self.journal.past(tag.id()) {
            self.journal.turn_to_run(tag, &mut past.run, salt);
            past.take_back(fill);
            self.refund_voided(&past.summary);
            self.journal.report(Report::Order(Box::new(past.summary.clone()), fill.quote.clone()));
            self.journal.put(Subject::Order(past.summary.id), Fact::Order(past));
        }
    }

    fn void(&mut self, fill: Fill, run: Option<Salt>) {
        if let Some((tag, salt)) = fill.tag.zip(run) {
            self.uncount(&fill, tag, salt);
        }
        let void = Fill {
            sequence: self.journal.last_fill() + 1,
            voids: Some(fill.sequence),
            gave: fill.got,
            got: fill.gave,
            time: self.clock.at(self.now),
            is_time_exact: true,
            ..fill
        };
        self.journal.add_fill(void.clone());
        self.journal.report(Report::Fill(Box::new(void)));
    }
}
