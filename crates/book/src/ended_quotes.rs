//! What the latest quotes to end had traded, for a delegate that missed their last fills.

use std::collections::VecDeque;

use foldhash::HashMap;
use veil_market::RowId;

const KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct EndedQuotes {
    filled: HashMap<RowId, u64>,
    oldest_first: VecDeque<RowId>,
}

impl EndedQuotes {
    pub fn add(&mut self, id: RowId, filled: u64) {
        if filled > 0 && self.filled.insert(id, filled).is_none() {
            self.oldest_first.push_back(id);
        }
        if self.oldest_first.len() > KEPT
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.filled.remove(&oldest);
        }
    }

    /// In base units.
    pub fn filled(&self, id: &RowId) -> Option<u64> {
        self.filled.get(id).copied()
    }
}
