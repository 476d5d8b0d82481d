//! Whether one more action can be promised.

use std::time::{Duration, Instant, SystemTime};

use veil_node::LedgerTip;
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{BATCH_ACTIONS_MAX, Height, Refusal, Unavailable};
use veil_settlement::Gate;

use super::agreement::{Agreement, has_displaced_receipt, is_anchored};
use super::fencing::{Fencing, can_fence};
use super::messages::Surroundings;
use crate::ordering::{Lineage, OrderingState};

/// For causes that an operator must put right.
const LONG_WAIT: Duration = Duration::from_secs(60);
/// Deposits and exits cannot be refused, so trades leave them this many leaves of each tree.
const INBOX_LEAVES: u64 = 1 << 32;

/// The latest surroundings, and settlement's rule for judging them.
pub struct Admission {
    block_time: Duration,
    gate: Gate,
    early_gate: Gate,
    is_crowded: bool,
    warned_at: Option<Instant>,
    pub(super) agreement: Agreement,
    fencing: Fencing,
    unstored_batches_max: usize,
    /// `None` until the first tick, before which nothing leads.
    surroundings: Option<Surroundings>,
}

impl Admission {
    /// At most `unstored_batches_max` may wait for the keeper.
    pub fn new(block_time: Duration, unstored_batches_max: usize) -> Self {
        let (gate, agreement, fencing) = Default::default();
        Self {
            block_time,
            gate,
            early_gate: Gate::early(),
            is_crowded: false,
            warned_at: None,
            agreement,
            fencing,
            unstored_batches_max,
            surroundings: None,
        }
    }

    pub(super) fn observe(&mut self, surroundings: Surroundings, ordering: &OrderingState) {
        self.agreement.observe(&surroundings, ordering);
        self.fencing.observe(&surroundings, ordering, &self.agreement, self.block_time);
        self.surroundings = Some(surroundings);
    }

    /// Whether a backlog had left little room when that was last asked for. Gateways and exchanges then
    /// hold each client to its quota.
    pub(super) fn is_crowded(&self) -> bool {
        self.is_crowded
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

    pub(super) fn unix_time(&self) -> Duration {
        self.surroundings().map_or(Duration::ZERO, |surroundings| surroundings.unix_time)
    }

    /// When the ledger's replicas made their latest block, by their own clocks.
    pub(super) fn ledger_time(&self) -> Duration {
        let made = |tip: &LedgerTip| {
            let made = tip.status.pace?.time_of(tip.status.head.height, self.block_time);
            made.duration_since(SystemTime::UNIX_EPOCH).ok()
        };
        self.ledger().and_then(made).unwrap_or_default()
    }

    /// The cycle that the log's clock must be in, unless it is in a later one.
    pub(super) fn cycle(&self) -> u32 {
        self.ledger().map_or(0, |tip| tip.status.charter.cycle)
    }

    /// The height of the last final batch. Zero if the chain can take no fence.
    pub(super) fn settled_height(&self) -> Height {
        let status = self.ledger().map(|tip| &tip.status).filter(|it| can_fence(it));
        status.filter(|it| !it.finalized.frozen).map_or(0, |it| it.finalized.rollup.height)
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.ledger().is_some_and(|tip| tip.status.finalized.frozen)
    }

    /// See [`Fencing::has_noticed_loss`].
    pub(super) fn has_noticed_loss(&self) -> bool {
        self.fencing.has_noticed_loss()
    }

    /// Why nothing may be said from this log, if that is so.
    pub(super) fn doubt(&self, ordering: &OrderingState, now: Instant) -> Option<Unavailable> {
        let has_displaced = self.agreement.has_superseded
            || self.surroundings().is_some_and(|it| has_displaced_receipt(it, ordering));
        self.doubt_of_batches(ordering, now).or(has_displaced.then_some(Unavailable::BehindLedger))
    }

    /// See [`Agreement::doubt`] and [`Fencing::doubt`]. A displaced receipt or batch is no reason to stop
    /// sealing, as what took its place has been promised too.
    pub(super) fn doubt_of_batches(
        &self,
        ordering: &OrderingState,
        now: Instant,
    ) -> Option<Unavailable> {
        let Some(surroundings) = &self.surroundings else {
            return Some(Unavailable::LedgerStalled);
        };
        let differs = self.agreement.doubt(surroundings, ordering, self.is_fresh(now));
        differs.or_else(|| self.fencing.doubt(surroundings, ordering))
    }

    /// See [`Fencing::lineage`]. `None` while the log differs from the ledger or a builder.
    pub(super) fn lineage(&self, ordering: &OrderingState, now: Instant) -> Option<Lineage> {
        let surroundings = self.surroundings.as_ref().filter(|_| self.is_fresh(now))?;
        let agrees = self.agreement.doubt(surroundings, ordering, true).is_none();
        self.fencing.lineage(surroundings, ordering).filter(|_| agrees)
    }

    /// Whether the ledger's news continues what the log has.
    pub(super) fn is_anchored(&self, ordering: &OrderingState) -> bool {
        self.surroundings.as_ref().and_then(|it| is_anchored(it, ordering)) == Some(true)
    }

    /// Whether this replica could endorse a batch of the log's present height. One that nobody can
    /// endorse would hold up every later batch for good.
    pub(super) fn can_endorse(&self, ordering: &OrderingState) -> bool {
        let (state, Some(surroundings)) = (ordering.state(), &self.surroundings) else {
            return false;
        };
        // The log may be a backup from before the key was replaced.
        let seen = self.ledger().map(|tip| &tip.status.charter);
        let charter = seen.filter(|it| it.revision > state.charter.revision);
        let key = charter.unwrap_or(&state.charter).receipt_key_at(state.height);
        (surroundings.holds_receipt_key)(&key)
    }

    fn is_fresh(&self, now: Instant) -> bool {
        self.ledger().is_some_and(|tip| tip.is_fresh(now, self.block_time))
    }

    /// The final blocks since the oldest receipt of a sealed batch from `built` on that is in no block.
    fn age_after(&self, built: u64, ordering: &OrderingState) -> Height {
        let (state, Some(tip)) = (ordering.state(), self.ledger()) else { return 0 };
        let waiting = state.open.number.saturating_sub(built.max(tip.status.head.rollup.batches));
        let oldest = state.backlog.oldest_receipt(waiting);
        oldest.map_or(0, |height| tip.status.finalized.height.saturating_sub(height))
    }

    /// How many more actions can be promised, at least one, after `in_flight` that `ordering` lacks.
    pub(super) fn room(
        &mut self,
        ordering: &OrderingState,
        in_flight: usize,
        now: Instant,
    ) -> Result<usize, Refusal> {
        let is_fresh = self.is_fresh(now);
        if let Some(cause) = self.doubt(ordering, now).filter(|_| is_fresh) {
            return Err(cause.retry_after(self.block_time));
        }
        let is_ledger_full = self.ledger().is_some_and(|tip| tip.status.short_of_room);
        let is_freeze_near = self.ledger().is_some_and(|tip| tip.status.is_freeze_near);
        // The log's height chooses the key, and the ledger's charter may be the later one.
        let height = ordering.state().height;
        let is_covered = self.ledger().is_some_and(|tip| tip.status.charter.covers(height));
        let in_trees = room_in_trees(ordering).saturating_sub(in_flight);
        match self.surroundings.as_ref().filter(|_| is_fresh && self.is_anchored(ordering)) {
            None => Err(Unavailable::LedgerStalled.retry_after(self.block_time)),
            Some(_) if !is_covered || self.is_frozen() => {
                Err(Unavailable::WindingDown.retry_after(LONG_WAIT))
            }
            // Without pins, this operator could make a signature give more than its owner meant.
            Some(_) if !ordering.rules().version.has_pins() => {
                Err(Unavailable::NeedsUpgrade.retry_after(LONG_WAIT))
            }
            Some(_) if is_ledger_full => Err(Unavailable::LedgerFull.retry_after(LONG_WAIT)),
            Some(it) if it.short_of_room || in_trees == 0 || !self.can_endorse(ordering) => {
                Err(Unavailable::NoRoom.retry_after(LONG_WAIT))
            }
            Some(Surroundings { outlook: None, .. }) => {
                Err(Unavailable::NoBuilder.retry_after(self.block_time))
            }
            Some(Surroundings { outlook: Some(outlook), .. }) => {
                let unbuilt = ordering.load_after(outlook.built).actions + in_flight;
                let outlook = &outlook.with_unbuilt_age(self.age_after(outlook.built, ordering));
                let early = self.early_gate.room(now, outlook, unbuilt);
                self.is_crowded = early.is_err_and(|refusal| is_for_backlog(&refusal));
                let in_time = self.gate.room(now, outlook, unbuilt).inspect_err(|refusal| {
                    let is_due = self.warned_at.is_none_or(|at| now >= at + self.block_time);
if is_due && is_for_backlog(refusal) {
self.warned_at = Some(now);
                        let unbuilt_batches = unbuilt / BATCH_ACTIONS_MAX;
                        tracing::warn!(%refusal, unbuilt_batches, ?outlook, "a backlog has closed admission");
                    }
                })?;
                // A freeze would break every receipt that has not settled.
                if is_freeze_near {
                    return Err(Unavailable::PostingBacklog.retry_after(self.block_time));
                }
                let batches = self.unstored_batches_max.saturating_sub(ordering.unstored_batches());
                match (batches * BATCH_ACTIONS_MAX).saturating_sub(in_flight) {
                    0 => Err(Unavailable::Overloaded.retry_after(self.block_time / 4)),
                    in_memory => Ok(in_time.min(in_memory).min(in_trees)),
                }
            }
        }
    }
}

fn is_for_backlog(refusal: &Refusal) -> bool {
    use Unavailable::{Overloaded, PostingBacklog, ProvingBacklog};
    matches!(
        refusal,
        Refusal::Unavailable { cause: ProvingBacklog | PostingBacklog | Overloaded, .. }
    )
}

/// No batch can overfill a tree (rule B4). An action adds at most two leaves to each.
fn room_in_trees(ordering: &OrderingState) -> usize {
    let state = ordering.state();
    ((LEAVES_MAX - INBOX_LEAVES).saturating_sub(state.notes.max(state.nullifiers)) / 2) as usize
}
