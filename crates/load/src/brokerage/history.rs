//! A desk's history in memory. It forgets, so that a run may be of any length.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use veil_desk::{Fact, History, Subject};
use veil_market::TICKET_LIFETIME;

/// An ended order is kept for as long as the log can still show its row, and so is a move, which a
/// search may find twice. No call is repeated once it has an outcome, so nothing else is kept.
#[derive(Clone, Default)]
pub(super) struct Recent(Arc<Mutex<Generations>>);

#[derive(Default)]
struct Generations {
    young: BTreeMap<Subject, Fact>,
    old: BTreeMap<Subject, Fact>,
    young_since: Duration,
}

impl Recent {
    pub fn file(&self, facts: Vec<(Subject, Fact)>, now: Duration) {
        let mut kept = self.0.lock();
        if now > kept.young_since + TICKET_LIFETIME {
            kept.old = std::mem::take(&mut kept.young);
            kept.young_since = now;
        }
        let is_kept = |subject: &Subject| {
            matches!(subject, Subject::Order(_) | Subject::Tag(_) | Subject::Move(_))
        };
        kept.young.extend(facts.into_iter().filter(|(subject, _)| is_kept(subject)));
    }
}

impl History for Recent {
    fn get(&self, subject: &Subject) -> Option<Fact> {
        let kept = self.0.lock();
        kept.young.get(subject).or_else(|| kept.old.get(subject)).cloned()
    }
}
