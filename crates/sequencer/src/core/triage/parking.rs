//! Requests that wait for an input to be created.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use foldhash::HashMap;
use veil_protocol::Commitment;

/// When a request stops waiting. The number tells apart those that arrived together.
pub type Deadline = (Instant, u64);

/// Values that each wait for one note, until a deadline.
pub struct Parking<T> {
    by_deadline: BTreeMap<Deadline, (Commitment, T)>,
    /// Sets, because anyone can fill the whole table with actions that wait for one note.
    by_note: HashMap<Commitment, BTreeSet<Deadline>>,
}

impl<T> Parking<T> {
    pub fn new() -> Self {
        Self { by_deadline: BTreeMap::new(), by_note: HashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.by_deadline.len()
    }

    pub fn park(&mut self, note: Commitment, deadline: Deadline, value: T) {
        self.by_note.entry(note).or_default().insert(deadline);
        self.by_deadline.insert(deadline, (note, value));
    }

    /// Takes out all that wait for `note`, in the order that they arrived.
    pub fn release(&mut self, note: &Commitment) -> impl Iterator<Item = T> {
        let waiting = self.by_note.remove(note).into_iter().flatten();
        waiting.filter_map(|deadline| Some(self.by_deadline.remove(&deadline)?.1))
    }

    /// Takes out one whose deadline has come.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<T> {
        let first = self.by_deadline.first_entry().filter(|first| first.key().0 <= now)?;
        let (deadline, (note, value)) = first.remove_entry();
        let waiting = self.by_note.get_mut(&note).expect("each value is in both maps");
        waiting.remove(&deadline);
        if waiting.is_empty() {
            self.by_note.remove(&note);
        }
        Some(value)
    }
}
