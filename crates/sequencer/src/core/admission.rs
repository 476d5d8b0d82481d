//! Whether one more action can be promised.

use std::time::{Duration, Instant};

use veil_node::LedgerTip;
use veil_protocol::{BATCH_ACTIONS_MAX, Height, Refusal, Unavailable};
use veil_settlement::Gate;

use super::messages::Surroundings;
use crate::ordering::OrderingState;

/// For causes that an operator must put right.
const LONG_WAIT: Duration = Duration::from_secs(60);
/// More than can pass while a tip is fresh, even at the shortest block time.
const LAG_BLOCKS_MAX: Height = 10;

/// The latest surroundings, and settlement's rule for judging them.
pub struct Admission {
    block_time: Duration,
    gate: Gate,
    unstored_batches_max: usize,
    /// `None` until the first tick, before which nothing leads.
    surroundings: Option<Surroundings>,
}

impl Admission {
    /// At most `unstored_batches_max` may wait for the keeper.
    pub fn new(block_time: Duration, unstored_batches_max: usize) -> Self {
        Self { block_time, gate: Gate::default(), unstored_batches_max, surroundings: None }
    }

    pub(super) fn observe(&mut self, surroundings: Surroundings) {
        self.surroundings = Some(surroundings);
    }

    pub(super) fn block_time(&self) -> Duration {
        self.block_time
    }

    pub(super) fn surroundings(&self) -> Option<&Surroundings> {
        self.surroundings.as_ref()
    }

    pub(super) fn ledger(&self) -> Option<&LedgerTip> {
        self.surroundings.as_ref()?.ledger.as_ref()
    }

    /// Which of the log and the ledger has gone back to an earlier copy of its data, if either has.
    pub(super) fn mismatch(&self, ordering: &OrderingState, now: Instant) -> Option<Unavailable> {
        let (tip, logged) = (self.ledger()?, ordering.state());
        let included = &tip.status.head.rollup;
        if !ordering.leads_to(included) {
            return Some(Unavailable::BehindLedger);
        }
        // The leader may have seen a few blocks more than this replica has.
        let lost_blocks = tip.status.finalized.height + LAG_BLOCKS_MAX < logged.height;
        let has_lost = lost_blocks || included.batches < logged.final_batches;
        (has_lost && tip.is_fresh(now, self.block_time)).then_some(Unavailable::LedgerRolledBack)
    }

    /// How many more actions can be promised, at least one, after `in_flight` that `ordering` lacks.
    pub(super) fn room(
        &mut self,
        ordering: &OrderingState,
        in_flight: usize,
        now: Instant,
    ) -> Result<usize, Refusal> {
        let is_fresh = self.ledger().is_some_and(|tip| tip.is_fresh(now, self.block_time));
        if let Some(cause) = self.mismatch(ordering, now).filter(|_| is_fresh) {
            return Err(cause.retry_after(self.block_time));
        }
        let is_ledger_full = self.ledger().is_some_and(|tip| tip.status.short_of_room);
        // The log's height chooses the key, and the ledger's charter may be the later one.
        let height = ordering.state().height;
        let is_covered = self.ledger().is_some_and(|tip| tip.status.charter.covers(height));
        match self.surroundings.as_ref().filter(|_| is_fresh) {
            None => Err(Unavailable::LedgerStalled.retry_after(self.block_time)),
            Some(_) if !is_covered => Err(Unavailable::WindingDown.retry_after(LONG_WAIT)),
            Some(_) if is_ledger_full => Err(Unavailable::LedgerFull.retry_after(LONG_WAIT)),
            Some(it) if it.short_of_room => Err(Unavailable::NoRoom.retry_after(LONG_WAIT)),
            Some(Surroundings { outlook: None, .. }) => {
                Err(Unavailable::NoBuilder.retry_after(self.block_time))
            }
            Some(Surroundings { outlook: Some(outlook), .. }) => {
                let unbuilt = ordering.load_after(outlook.built).actions + in_flight;
                let in_time = self.gate.room(now, outlook, unbuilt)?;
                let batches = self.unstored_batches_max.saturating_sub(ordering.unstored_batches());
                match (batches * BATCH_ACTIONS_MAX).saturating_sub(in_flight) {
                    0 => Err(Unavailable::Overloaded.retry_after(self.block_time / 4)),
                    in_memory => Ok(in_time.min(in_memory)),
                }
            }
        }
    }
}
