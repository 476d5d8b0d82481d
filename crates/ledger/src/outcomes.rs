//! What became of recent transactions.
//!
//! Only answers to clients depend on this, never a block, so replicas may remember different amounts.

use std::collections::{HashMap, VecDeque};

use veil_chain::Hash;
use veil_protocol::{Height, Signature};

/// This many take about 100 MB.
pub const REMEMBERED_BY_DEFAULT: usize = 1 << 20;

/// Enough of a signature to tell it from the signer's others of the same transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp([u8; 8]);

impl Stamp {
    pub fn of(signature: &Signature) -> Self {
        Self(signature.point.as_chunks().0[0])
    }
}

/// A value for each of the latest transactions, and the block in which it got it.
pub struct Outcomes<T> {
    by_id: HashMap<Hash, (Height, T)>,
    oldest_first: VecDeque<(Height, Hash)>,
    /// How many of final blocks are kept. Those of later blocks all are, as no archive has them.
    pub remembered: usize,
}

impl<T> Outcomes<T> {
    pub fn new(remembered: usize) -> Self {
        Self { by_id: HashMap::new(), oldest_first: VecDeque::new(), remembered }
    }

    pub fn get(&self, id: &Hash) -> Option<&(Height, T)> {
        self.by_id.get(id)
    }

    /// Heights must not decrease, except after [`Self::undo_above`].
    pub fn record(&mut self, height: Height, id: Hash, value: T) {
        self.oldest_first.push_back((height, id));
        self.by_id.insert(id, (height, value));
    }

    /// Forgets the oldest, now that the blocks up to `height` are final.
    pub fn trim(&mut self, height: Height) {
        while self.oldest_first.get(self.remembered).is_some_and(|(at, _)| *at <= height)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.forget_if_from(oldest);
        }
    }

    pub fn forget(&mut self, id: &Hash) {
        self.by_id.remove(id);
    }

    pub fn undo_above(&mut self, height: Height) {
        while let Some(newest) = self.oldest_first.pop_back_if(|(recorded, _)| *recorded > height) {
            self.forget_if_from(newest);
        }
    }

    /// The same transaction may have been recorded again since.
    fn forget_if_from(&mut self, (height, id): (Height, Hash)) {
        if self.get(&id).is_some_and(|(recorded, _)| *recorded == height) {
            self.forget(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> Hash {
        Hash(veil_protocol::hash_of("test", &number))
    }

    #[test]
    fn only_the_oldest_final_ones_are_forgotten_and_an_undo_takes_only_the_newest() {
        let mut outcomes = Outcomes::new(8);
        (0..8).for_each(|number| outcomes.record(1, id(number), ()));
        outcomes.record(2, id(1), ());
        outcomes.record(3, id(8), ());
        outcomes.trim(1);
        assert!((0..=8).all(|number| outcomes.get(&id(number)).is_some()));
        outcomes.record(4, id(9), ());
        outcomes.trim(3);
        outcomes.undo_above(2);
        let heights = [0, 1, 2, 8].map(|number| outcomes.get(&id(number)).map(|found| found.0));
        assert_eq!(heights, [None, Some(2), Some(1), None]);
    }
}
