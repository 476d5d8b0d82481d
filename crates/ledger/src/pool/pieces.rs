//! The order in which a block takes the operator's pieces.

use std::collections::BTreeMap;

use veil_chain::{Refusal, Signed};

/// By batch, then by arrival. A group's proof is filed under its first batch.
#[derive(Default)]
pub struct Pieces {
    queue: BTreeMap<(u64, u64), Signed>,
    arrivals: u64,
}

impl Pieces {
    pub fn iter(&self) -> impl Iterator<Item = &Signed> {
        self.queue.values()
    }

    pub fn last_batch(&self) -> Option<u64> {
        self.queue.last_key_value().map(|((batch, _), _)| *batch)
    }

    pub fn insert(&mut self, batch: u64, piece: Signed) {
        self.arrivals += 1;
        self.queue.insert((batch, self.arrivals), piece);
    }

    /// Removes the last piece, if it is of a later batch than this one.
    pub fn pop_after(&mut self, batch: u64) -> Option<Signed> {
        self.queue.last_entry().filter(|last| last.key().0 > batch).map(|last| last.remove())
    }

    /// Offers pieces to `push` until it has no room. Removes and returns all that it has taken, or
    /// refused for good, each with its outcome.
    ///
    /// A group's proof is offered again as soon as its data has had its turn. So it goes before later
    /// batches' data, which fills whatever room is left.
    pub fn drain(
        &mut self,
        mut push: impl FnMut(&Signed) -> Result<(), Refusal>,
    ) -> Vec<(Signed, Result<(), Refusal>)> {
        let mut turns: BTreeMap<_, _> =
            self.queue.keys().map(|&key| ((key.0, false, key.1), key)).collect();
        let mut decided = Vec::new();
        while let Some(((_, is_retry, arrival), key)) = turns.pop_first() {
            match push(&self.queue[&key]) {
                Err(Refusal::Busy) => break,
                Err(Refusal::DataMissing { batch }) if !is_retry => {
                    turns.insert((batch, true, arrival), key);
                }
                Err(Refusal::DataMissing { .. } | Refusal::BatchAhead { .. }) => {}
                outcome => decided.extend(self.queue.remove(&key).map(|piece| (piece, outcome))),
            }
        }
        decided
    }
}
