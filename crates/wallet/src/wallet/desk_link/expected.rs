//! Which of the desk's actions a scan expects, and which it has found.

use std::collections::{HashMap, HashSet};

use veil_desk::Spend;
use veil_protocol::Nullifier;

/// The scan's progress through the desk's actions. Each is taken once, by the scan or from the desk.
#[derive(Default)]
pub(crate) struct Backlog {
    /// The actions that the scan should find, by the first note that each spends.
    expected: HashMap<Nullifier, Spend>,
    /// The numbers of those that it has found out of turn.
    found: HashSet<u64>,
    /// The latest view lacks the desk's unsettled actions, as there are too many.
    pub is_left_out: bool,
}

impl Backlog {
    /// Forgets what an earlier scan expected.
    pub fn begin_scan(&mut self) {
        self.expected = HashMap::new();
    }

    /// Returns whether any of `spends` is new.
    pub fn expect(&mut self, spends: impl Iterator<Item = Spend>) -> bool {
        let known = self.expected.len();
        self.expected.extend(spends.map(|spend| (spend.legs[0].nullifier(), spend)));
        self.expected.len() > known
    }

    /// The expected action that spends `note`, which is then no longer expected.
    pub fn take_expected(&mut self, note: &Nullifier) -> Option<Spend> {
        self.expected.remove(note)
    }

    /// How many actions the scan has yet to find.
    pub fn expected(&self) -> usize {
        self.expected.len()
    }

    /// Removes from `spends` those that the scan has found. The caller takes the rest.
    pub fn pass_over_found(&mut self, spends: &mut Vec<Spend>) {
        spends.retain(|spend| !self.found.remove(&spend.sequence));
    }

    /// All actions up to the number `taken` had been taken. Returns how far that now holds.
    pub fn mark_found(&mut self, sequence: u64, mut taken: u64) -> u64 {
        self.found.insert(sequence);
        while self.found.remove(&(taken + 1)) {
            taken += 1;
        }
        taken
    }
}
