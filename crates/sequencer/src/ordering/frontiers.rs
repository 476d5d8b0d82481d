//! The note tree's frontier after each batch that is not final. It costs one hash a note, and tells
//! the log's own batches from any others that reach the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_orders::items::{read_items, write_items};
use veil_protocol::{Commitment, Frontier, RollupState};

/// A clone is quick.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Frontiers {
    /// The number of batches that the first is after.
    batches: u64,
    /// Never empty.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    after: imbl::Vector<Frontier>,
}

impl Frontiers {
    pub fn starting_at(state: &RollupState) -> Self {
        Self { batches: state.batches, after: imbl::Vector::unit(state.notes.clone()) }
    }

    pub fn add_batch(&mut self, notes: &[Commitment]) {
        let mut frontier = self.after.back().expect("there is always one").clone();
        frontier.extend(notes);
        self.after.push_back(frontier);
    }

    /// Keeps the one after `final_batches`, and the later ones.
    pub fn forget(&mut self, final_batches: u64) {
        while self.batches < final_batches && self.after.len() > 1 {
            self.after.pop_front();
            self.batches += 1;
        }
    }

    /// Whether `state` is known to have other notes than as many batches of the log.
    pub fn contradict(&self, state: &RollupState) -> bool {
        let own =
            state.batches.checked_sub(self.batches).and_then(|at| self.after.get(at as usize));
        own.is_some_and(|own| *own != state.notes)
    }
}
