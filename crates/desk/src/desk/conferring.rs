//! Takes in what the rest of the wallet has seen, and lends it notes.

use std::collections::BTreeMap;

use super::following::News;
use super::state::Desk;
use crate::call::LoanId;
use crate::conference::{Briefing, Holding, Holdings, Sighting};
use crate::notes::{Holder, Kept};
use crate::record::{Fact, Subject};

impl Desk {
    /// Whether every row has been read and every note followed, since anything could be missed.
    pub fn has_searched(&self) -> bool {
        !self.search.is_under_way() && self.search.lookups.is_empty()
    }

    pub fn holdings(&self) -> Holdings {
        let holding = |kept: &Kept| Holding {
            name: kept.name,
            exposure: kept.exposure,
            loan: kept.loan(),
            is_in_use: self.is_in_use(kept),
        };
        Holdings {
            notes: self.notes.iter().map(holding).collect(),
            balances: self.balances(),
            has_searched: self.has_searched(),
        }
    }

    pub(super) fn take_briefing(
        &mut self,
        Briefing { sightings, borrowed, kept, spared }: Briefing,
    ) {
        for sighting in sightings {
            self.take_sighting(sighting);
        }
        let lists =
            [(LoanId::LAST_RESORT, spared), (LoanId::LASTING, kept), (LoanId::BRIEF, borrowed)];
        let mut holders = BTreeMap::new();
        for (loan, _) in &lists {
            let lent = self.notes.reserved_by(Holder::Loan(*loan));
            holders.extend(lent.into_iter().map(|key| (key, None)));
        }
        for (loan, names) in &lists {
            let notes = names.iter().filter_map(|name| self.notes.named(name));
            let idle = notes.filter(|kept| !self.is_in_use(kept));
            holders.extend(idle.map(|kept| (kept.key(), Some(Holder::Loan(*loan)))));
        }
        for (key, holder) in holders {
            self.notes.set_holder(&key, holder);
        }
    }

    fn take_sighting(&mut self, sighting: Sighting) {
        match sighting {
            Sighting::Found(note, exposure) => self.take_note(Kept::new(*note, exposure)),
            Sighting::Spent(legs, receipt) => {
                for key in self.follow(&legs, None, receipt.as_ref(), News::Sighted) {
                    self.check_note(key);
                }
            }
            Sighting::Exited(name) => self.forget_note(&name),
            Sighting::Broken(legs) => self.take_back(&legs),
        }
    }

    pub(super) fn take_note(&mut self, kept: Kept) {
        let subject = Subject::Note(kept.name);
        if self.journal.get(subject).is_none() && self.notes.get(&kept.key()).is_none() {
            self.journal.put(subject, Fact::Note);
            // Another device may have spent it already.
            self.check_note(kept.key());
            self.keep_note(kept);
        }
    }

    fn is_in_use(&self, kept: &Kept) -> bool {
        matches!(kept.holder, Some(Holder::Order(_) | Holder::Chore(_)))
            || self.notes.claims_on(kept).next().is_some()
    }
}
