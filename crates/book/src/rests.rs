//! What the latest rows to run out of fees had left, so that a new rule spares the rows that follow them.

use std::collections::VecDeque;

use foldhash::HashMap;
use veil_market::{LimitOrder, RowId};

const KEPT: usize = 1 << 14;

#[derive(Default)]
pub struct Rests {
    /// By the id of the next row.
    left: HashMap<RowId, LimitOrder>,
    oldest_first: VecDeque<RowId>,
}

impl Rests {
    pub fn add(&mut self, next: RowId, rest: LimitOrder) {
        if self.left.insert(next, rest).is_none() {
            self.oldest_first.push_back(next);
        }
        if self.oldest_first.len() > KEPT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.left.remove(&oldest);
        }
    }

    /// Whether a row with this `id` and these `terms` only carries an order on.
    pub fn has(&self, id: &RowId, terms: &LimitOrder) -> bool {
        self.left.get(id) == Some(terms)
    }
}
