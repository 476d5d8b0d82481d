//! Who gets the room for marks (rule M33). The cheaper a mark is to make, the sooner it is refused.

use veil_protocol::PublicKey;

use super::Entry;
use crate::{Rollup, Sender};

/// The rows of a trader whose allowances are tried.
const ROWS_TRIED: usize = 16;
/// A long timer takes this much of an allowance, as it outlasts other marks.
const LONG_TIMER_COST: u8 = 8;
/// Long timers need an allowance once timers take one part in this many of all marks.
const TIMER_PARTS: u64 = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// It has a signature to itself.
    Single,
    /// An id that a request bars after it has barred another.
    Bulk,
}

impl<R: Rollup> Entry<'_, R> {
    /// Returns whether the trader may leave a mark, which may use up some of its allowance.
    pub(super) fn admit_mark(&mut self, trader: &PublicKey, sender: Sender, mark: Mark) -> bool {
        let room = &self.table.room;
        if self.table.level.second.is_none() {
            return room.fits_mark(sender, 2)
                || (room.fits_mark(sender, 1) && self.table.rows.any_of(trader).is_some());
        }
        room.fits_mark(sender, if mark == Mark::Bulk { 8 } else { 2 })
            || (room.fits_mark(sender, 1) && self.spend_allowance(trader, 1))
    }

    /// The same for a timer that is to outlast other marks.
    pub(super) fn admit_long_timer(&mut self, trader: &PublicKey, sender: Sender) -> bool {
        let room = &self.table.room;
        self.table.timers.count() < room.limits.marks / TIMER_PARTS && room.fits_mark(sender, 4)
            || self.spend_allowance(trader, LONG_TIMER_COST)
    }

    /// The first level has no allowances to run out of.
    fn spend_allowance(&mut self, trader: &PublicKey, cost: u8) -> bool {
        let now = self.now();
        let Some(allowances) = &mut self.table.level.second else { return true };
        let mut rows = self.table.rows.all_of(trader).take(ROWS_TRIED);
        rows.any(|row| allowances.spend(row.key, cost, now))
    }
}
