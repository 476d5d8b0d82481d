//! An administrator's order to give up the log's state, and go on from the ledger's.

use tonic::Status;
use veil_api::sequencer::RebuildStep;
use veil_protocol::Unavailable;

use crate::node::Node;
use crate::ordering::{Chore, Command, FinalBlock, Lineage};

impl Node {
    /// Only sequencers that have lost part of their history take the order, so it loses nothing that
    /// they could save. Giving it twice does no harm.
    pub async fn rebuild(&self, is_confirmed: bool) -> Result<RebuildStep, Status> {
        let summary = self.core.summary.borrow().clone();
        let Some((epoch, summary)) = summary.and_then(|it| Some((it.leading?, it))) else {
            return Err(Self::not_leading());
        };
        let Some(ledger) = self.ledger.borrow().as_ref().map(|tip| tip.status.clone()) else {
            return Ok(RebuildStep::Waiting("the ledger to answer".into()));
        };
        let (head, last) = (&ledger.head, &ledger.finalized);
        match summary.doubt {
            Some(Unavailable::BehindLedger) => {}
            Some(Unavailable::LedgerRolledBack) => return Ok(RebuildStep::LedgerRolledBack),
            Some(Unavailable::NoBuilder) => return Ok(RebuildStep::Waiting("a builder".into())),
            Some(Unavailable::Fencing) => {
                return Ok(RebuildStep::Waiting("an empty batch to be proven and final".into()));
            }
            Some(Unavailable::NeedsUpgrade) => {
                let cure = "`veil operator upgrade`, as this chain's rules cannot end a rebuild";
                return Ok(RebuildStep::Waiting(cure.into()));
            }
            Some(_) => return Ok(RebuildStep::Waiting("the ledger to answer".into())),
            None => return Ok(RebuildStep::NotNeeded),
        }
        if !is_confirmed {
            return Ok(RebuildStep::Needed);
        }
        let asked_at = *self.rebuild_asked_at.lock().get_or_insert(head.height);
        let waiting_for = match self.builders.most_built() {
            None => "a builder",
            Some(built) if built > head.rollup.batches => {
                "a builder to settle the batches that it still holds"
            }
            // A post outlives its builder in the ledger's pool, and would overtake the new batches.
            Some(_) if head.posted_bytes > last.posted_bytes || last.height < asked_at => {
                "the ledger to take in the posts that may still wait there"
            }
            // The state is sound as far as it goes, so a fence is enough.
            Some(_) if !summary.lacks_batches && summary.lacks_receipt => {
                let lineage = self.core.read(|it| it.state().lineage.clone()).await;
                let lineage = lineage.ok_or_else(|| Status::unavailable("no state is loaded"))?;
                let fence = head.height.max(last.height + 1);
                let lineage = Lineage { fence, given_up: fence, ..lineage };
                let chore = Chore::Lineage { lineage, inbox_entries: last.inbox_entries };
                return Ok(self.begin(epoch, chore));
            }
            Some(_) if !summary.lacks_batches => "a builder to drop batches that cannot settle",
            Some(_) if head.rollup != last.rollup => "the ledger's last batches to be final",
            Some(_) => {
                let chore = Chore::Rebuild {
                    sealed: summary.sealed_batches,
                    height: last.height,
                    rollup: last.rollup.clone(),
                    block: Some(FinalBlock {
                        hash: last.hash(),
                        charter: ledger.charter.clone(),
                        inbox_waiting: last.inbox_entries - last.rollup.inbox_cursor,
                    }),
                };
                return Ok(self.begin(epoch, chore));
            }
        };
        Ok(RebuildStep::Waiting(waiting_for.into()))
    }

    fn begin(&self, epoch: u64, chore: Chore) -> RebuildStep {
        // The answer would come only when it is done.
        drop(self.replica.propose_in(epoch, self.codec.encode(&Command::Chore(chore))));
        *self.rebuild_asked_at.lock() = None;
        RebuildStep::Begun
    }
}
