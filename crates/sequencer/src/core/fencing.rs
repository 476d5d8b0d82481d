//! When the log needs a [fence](Lineage), because someone may hold a batch that it has lost.
//!
//! A rebuild and `trust_disk` are known losses. But a group that has gone back to a backup looks like
//! one that lost power. So when all have started, every builder that the log knows must show what it holds.
//! A log that is long out of date is taken for a backup. A witness may also prove a loss long after the start.
//!
//! Rules with no empty batch cannot make a fence. A known loss then stops trading until the chain is
//! upgraded. Age and silent builders do not count there, as the upgrade itself stops every node for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_api::ledger::LedgerStatus;
use veil_protocol::{Height, Unavailable};

use super::agreement::{Agreement, lost_receipt};
use super::messages::Surroundings;
use crate::ordering::{BuilderName, Lineage, OrderingState};

/// For how long a builder is awaited before a fence is begun in its stead.
const ROLL_CALL_BLOCKS: Height = 3;
/// A fence adds little to an outage of this length.
const BACKUP_AGE: Duration = Duration::from_mins(10);
const BUILDERS_MAX: usize = 256;

#[derive(Default)]
pub struct Fencing {
    /// The ledger's final height when it was first heard. No lost batch has a greater one, and a log
    /// that has was extended by a leader that had seen to its fence.
    first_height: Option<Height>,
    /// The builders that have been seen to hold no other batch.
    answered: BTreeSet<BuilderName>,
    /// The log is old, or another batch has shown itself, if only by a piece in the ledger's pool.
    is_contested: bool,
    /// It is contested by more than its age, which a long power cut gives it too.
    has_noticed_loss: bool,
    /// The epoch in which this replica was given proof of a lost history, and a height that that reached.
    /// It ends with the epoch, as a deposed leader takes its successor's history for a lost one.
    proof: Option<(u64, Height)>,
}

impl Fencing {
    /// Whether entries are known to be lost, so that every order must end.
    pub fn has_noticed_loss(&self) -> bool {
        self.has_noticed_loss || self.proof.is_some()
    }

    pub fn observe(
        &mut self,
        surroundings: &Surroundings,
        ordering: &OrderingState,
        agreement: &Agreement,
        block_time: Duration,
    ) {
        let Some(status) = surroundings.ledger.as_ref().map(|tip| &tip.status) else { return };
        let last = &status.finalized;
        let first_height = *self.first_height.get_or_insert(last.height);
        let holdings = surroundings.holdings.iter().flatten();
        let sound = holdings.filter(|it| agreement.accepts(it, ordering, &last.rollup));
        let (known, present) = (&ordering.state().lineage.builders, sound.filter_map(|it| it.name));
        self.answered.retain(|it| known.contains(it));
        self.answered.extend(present);
        self.proof.take_if(|(epoch, _)| Some(*epoch) != surroundings.leading);
        let proven = proven_loss(surroundings, ordering, agreement, first_height);
        self.proof = self.proof.max(surroundings.leading.zip(proven));
        // A leader hears of its successor's receipts and batches before it hears that it is deposed.
        let has_sound_leader = surroundings.is_unbroken && surroundings.leading.is_none();
        if ordering.state().height > first_height || has_sound_leader {
            self.is_contested = false;
            self.has_noticed_loss = false;
            return;
        }
        // The lost entry may have been a cancel, or a refusal for good. A follower doubts too, or it
        // would vouch for the log before a leader has dealt with the loss.
        self.has_noticed_loss |= surroundings.has_gone_back;
        if surroundings.leading.is_some() {
            // Only a leader is sure to have applied the whole log.
            let doubt = agreement.doubt(surroundings, ordering, false);
            let age = block_time * (first_height - ordering.state().height);
            let is_old = ordering.state().height > 0 && age >= BACKUP_AGE && can_fence(status);
            let has_other_pieces = status.offered_batches > ordering.state().open.number;
            self.has_noticed_loss |= has_other_pieces || doubt == Some(Unavailable::BehindLedger);
            self.is_contested |= is_old;
        }
        self.is_contested |= self.has_noticed_loss;
    }

    /// Why nothing may be said from this log yet, though it agrees with all who have been heard.
    pub fn doubt(
        &self,
        surroundings: &Surroundings,
        ordering: &OrderingState,
    ) -> Option<Unavailable> {
        let (state, tip) = (ordering.state(), surroundings.ledger.as_ref()?);
        // A freeze rules out every lost batch, and a fence could never settle.
        if tip.status.finalized.frozen {
            return None;
        }
        let (lineage, settled) = (&state.lineage, tip.status.finalized.rollup.height);
        let is_fenced = settled >= lineage.fence
            && !self.lacks_fence(surroundings, lineage)
            && (settled >= lineage.roll_call || lineage.builders.is_subset(&self.answered));
        if self.lacks_roll_call(surroundings, ordering) {
            return Some(Unavailable::NoBuilder);
        }
        let cause =
            if can_fence(&tip.status) { Unavailable::Fencing } else { Unavailable::NeedsUpgrade };
        (!is_fenced).then_some(cause)
    }

    /// What a leader should have in its log now.
    pub fn lineage(
        &self,
        surroundings: &Surroundings,
        ordering: &OrderingState,
    ) -> Option<Lineage> {
        let (state, status) = (ordering.state(), &surroundings.ledger.as_ref()?.status);
        let (mut lineage, last) = (state.lineage.clone(), &status.finalized);
        if self.lacks_fence(surroundings, &lineage) {
            // The head, as this view of the ledger may be a moment older than the loss.
            lineage.fence = status.head.height.max(last.height + 1).max(lineage.fence + 1);
            if surroundings.reign > lineage.reign {
                (lineage.reign, lineage.given_up) = (surroundings.reign, lineage.fence);
            }
        }
        if self.lacks_roll_call(surroundings, ordering) {
            let first_height = self.first_height?;
            if last.height >= first_height + ROLL_CALL_BLOCKS {
                lineage.roll_call = first_height + 1;
            }
            return Some(lineage);
        }
        if lineage.builders.is_subset(&self.answered) {
            lineage.roll_call = 0;
        } else if (1..=last.rollup.height).contains(&lineage.roll_call) {
            lineage.roll_call = 0;
            lineage.builders.retain(|it| self.answered.contains(it));
        }
        if can_fence(status) {
            let present = surroundings.holdings.iter().flatten().filter_map(|holding| holding.name);
            let room = BUILDERS_MAX.saturating_sub(lineage.builders.len());
            lineage.builders.extend(present.take(room));
        }
        Some(lineage)
    }

    fn lacks_fence(&self, surroundings: &Surroundings, lineage: &Lineage) -> bool {
        surroundings.reign > lineage.reign
            || (self.is_contested && Some(lineage.fence) <= self.first_height)
            || self.proof.is_some_and(|(_, height)| lineage.fence <= height)
    }

    fn lacks_roll_call(&self, surroundings: &Surroundings, ordering: &OrderingState) -> bool {
        let (state, lineage) = (ordering.state(), &ordering.state().lineage);
        !surroundings.is_unbroken
            && Some(state.height.max(lineage.roll_call)) <= self.first_height
            && !lineage.builders.is_subset(&self.answered)
    }
}

/// A height that a lost history is shown to have reached, if a leader has yet to answer that. A lost
/// receipt is left to the operator, who may still have the data.
fn proven_loss(
    surroundings: &Surroundings,
    ordering: &OrderingState,
    agreement: &Agreement,
    first_height: Height,
) -> Option<Height> {
    let state = ordering.state();
    let logged = surroundings.testimony.logged_height;
    let logged =
        logged.filter(|it| *it <= first_height.max(state.height) && ordering.lacks_height(*it));
    let built = agreement.lost_batch_height.filter(|height| *height >= state.lineage.fence);
    logged.max(built).filter(|_| lost_receipt(surroundings, ordering).is_none())
}

/// It goes by the ledger's charter, as the log may be a backup from before an upgrade.
pub fn can_fence(status: &LedgerStatus) -> bool {
    status.charter.version().allows_empty_batch()
}
