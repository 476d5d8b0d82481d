//! Checks receipts against the ledger's final batches.

use std::time::Duration;

use veil_protocol::{DEADLINE_BLOCKS, Promise};

use crate::events::{FinalBatch, fingerprint};

/// What became of a receipt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    /// Its action is final, and was seen to be at this time.
    Final { at: Duration, late: bool },
    /// Its batch is final, and holds something else in its place.
    Contradicted,
}

/// What the batches that hold this run's actions cost.
#[derive(Clone, Copy, Default)]
pub(crate) struct Costs {
    pub actions: u64,
    pub posted_bytes: u64,
    pub gas: u64,
}

struct Seen {
    batch: FinalBatch,
    /// The receipts that it has kept.
    kept: u64,
}

/// The batches that have become final during the run.
pub(crate) struct Settled {
    batches: Vec<Seen>,
    /// The number of the first batch that was not final when the run began.
    first: u64,
    block_time: Duration,
}

impl Settled {
    pub fn new(first: u64, block_time: Duration) -> Self {
        Self { batches: Vec::new(), first, block_time }
    }

    /// The number after the last final batch.
    pub fn end(&self) -> u64 {
        self.first + self.batches.len() as u64
    }

    /// Batches must be added in order.
    pub fn add(&mut self, batch: FinalBatch) {
        assert_eq!(batch.number, self.end(), "a batch was skipped");
        self.batches.push(Seen { batch, kept: 0 });
    }

    /// Judges a receipt that came at `receipted`, or gives `None` while its batch is not final.
    pub fn judge(&mut self, promise: &Promise, receipted: Duration) -> Option<Verdict> {
        let Some(position) = promise.batch.checked_sub(self.first) else {
            return Some(Verdict::Contradicted);
        };
        let Seen { batch, kept } = self.batches.get_mut(position as usize)?;
        if batch.promises.get(promise.index as usize) != Some(&fingerprint(promise)) {
            return Some(Verdict::Contradicted);
        }
        *kept += 1;
        // A stalled ledger misses no deadline in blocks, so the clock is checked too.
        let late = batch.included > promise.deadline
            || batch.at.saturating_sub(receipted) > self.block_time * DEADLINE_BLOCKS;
        Some(Verdict::Final { at: batch.at, late })
    }

    /// A batch that is shared with other clients counts in proportion. The ledger keeps only totals, so
    /// the batches with actions bear equal parts of what is not any one's own.
    pub fn costs(&self) -> Costs {
        let mut costs = Costs::default();
        let Some(Seen { batch: last, .. }) = self.batches.last() else { return costs };
        let bearers = self.batches.iter().filter(|seen| !seen.batch.promises.is_empty()).count();
        for Seen { batch, kept } in self.batches.iter().filter(|seen| seen.kept > 0) {
            let share = |own, unassigned| {
                (own + unassigned / bearers as u64) * kept / batch.promises.len() as u64
            };
            costs.actions += kept;
            costs.posted_bytes += share(batch.posted_bytes, last.unassigned_bytes);
            costs.gas += share(batch.gas, last.unassigned_gas);
        }
        costs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_that_was_posted_ahead_is_charged_to_its_own_batch() {
        let mut settled = Settled::new(0, Duration::from_secs(1));
        // A stranger's batch settles with the data of the run's batch beside it. Each proof is 100 bytes.
        for (number, posted_bytes, unassigned_bytes) in [(0, 300, 100 + 3000), (1, 3000, 200)] {
            let (promises, rest) = (vec![0; 10], FinalBatch::default());
            settled.add(FinalBatch { number, promises, posted_bytes, unassigned_bytes, ..rest });
        }
        settled.batches[1].kept = 10;
        assert_eq!(settled.costs().posted_bytes, 3100);
    }
}
