//! Whether the log's history is the ledger's, the builders' and the gateways'. A group may have
//! gone back to a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use veil_protocol::{Height, RollupState, Unavailable};

use super::messages::{EndorsedBatch, Holding, Surroundings};
use crate::ordering::{OrderingState, State};

/// More than can pass while a tip is fresh, even at the shortest block time.
const LAG_BLOCKS_MAX: Height = 10;

#[derive(Default)]
pub struct Agreement {
    /// The builders that have been seen to hold nothing but this log's batches. One of them may get
    /// ahead of this replica, through a quicker one.
    followers: BTreeSet<u64>,
    /// The final inbox entries when the ledger was first heard. A lost log may have had them all.
    first_inbox: Option<u64>,
    /// See [`Self::supersedes`]. All other builders that have been heard are `cleared` to work.
    pub has_superseded: bool,
    pub cleared: Arc<[u64]>,
    /// The greatest height of a batch that a builder shows this log to have lost.
    pub lost_batch_height: Option<Height>,
    /// The log's nullifiers when this replica was first sure to have all that it had before the start.
    first_nullifiers: Option<u64>,
}

impl Agreement {
    pub fn observe(&mut self, surroundings: &Surroundings, ordering: &OrderingState) {
        let tip = surroundings.ledger.as_ref();
        self.first_inbox = self.first_inbox.or(tip.map(|it| it.status.finalized.inbox_entries));
        if surroundings.leading.is_some() || surroundings.is_unbroken {
            self.first_nullifiers.get_or_insert(ordering.state().nullifiers);
        }
        let holdings = surroundings.holdings.iter().flatten();
        let follows = holdings.filter(|it| {
            let built = it.built.as_deref();
            built.is_some_and(|built| {
                self.followers.contains(&it.builder) || ordering.leads_to(built)
            })
        });
        self.followers = follows.map(|it| it.builder).collect();
        let holdings = surroundings.holdings.iter().flatten();
        let (superseded, cleared): (Vec<_>, Vec<_>) =
            holdings.partition(|holding| self.supersedes(holding, surroundings, ordering));
        self.has_superseded = !superseded.is_empty();
        let shown =
            surroundings.holdings.iter().flatten().flat_map(|it| it.rollback_evidence.iter());
        self.lost_batch_height = shown.filter(|it| is_lost(it, ordering)).map(|it| it.height).max();
        self.cleared = cleared.into_iter().map(|holding| holding.builder).collect();
    }

    /// Whether the builder holds no batch that the log lacks and the ledger could take after `last`.
    pub fn accepts(&self, holding: &Holding, ordering: &OrderingState, last: &RollupState) -> bool {
        holding.built.as_deref().is_none_or(|built| {
            let is_ahead = built.batches > ordering.state().open.number
                && self.followers.contains(&holding.builder);
            is_ahead || built.height < last.height || ordering.leads_to(built)
        })
    }

    /// Whether the builder holds lost batches, in whose place the log has since given receipts. Those
    /// receipts must settle first, which makes its batches void.
    fn supersedes(
        &self,
        holding: &Holding,
        surroundings: &Surroundings,
        ordering: &OrderingState,
    ) -> bool {
        let last = surroundings.ledger.as_ref().map(|tip| &tip.status.finalized.rollup);
        self.is_older(holding, ordering)
            && last.is_some_and(|last| !self.accepts(holding, ordering, last))
    }

    /// Whether the log has a receipt that is not final, and is later than all of the builder's batches.
    /// At the same height, that is one which it has given since the start.
    fn is_older(&self, holding: &Holding, ordering: &OrderingState) -> bool {
        let has_gone_on = self.first_nullifiers.is_some_and(|it| it < ordering.state().nullifiers);
        let heights = holding.built.as_ref().map(|it| it.height).zip(latest_receipt(ordering));
        heights.is_some_and(|(built, latest)| built < latest || (built == latest && has_gone_on))
    }

    /// Whether every deposit that an earlier log can have called live has its note again.
    pub fn has_earlier_deposits(&self, ordering: &OrderingState) -> bool {
        let state = ordering.state();
        self.first_inbox.is_some_and(|due| state.inbox_logged - state.inbox.len() as u64 >= due)
    }

    /// Why nothing may be said from this log, if that is so: another node has a different history, or
    /// has yet to be heard.
    pub fn doubt(
        &self,
        surroundings: &Surroundings,
        ordering: &OrderingState,
        is_fresh: bool,
    ) -> Option<Unavailable> {
        let Some(tip) = &surroundings.ledger else { return Some(Unavailable::LedgerStalled) };
        let (included, logged) = (&tip.status.head.rollup, ordering.state());
        let (head, last) = (&tip.status.head, &tip.status.finalized);
        let is_another_arriving =
            head.posted_bytes > last.posted_bytes && last.rollup.batches == logged.open.number;
        if is_another_arriving || !ordering.leads_to(included) {
            return Some(Unavailable::BehindLedger);
        }
        // The leader may have seen a few blocks more than this replica has.
        let lost_blocks = tip.status.finalized.height + LAG_BLOCKS_MAX < logged.height;
        // A receipt's height was final when it was signed, and no fence could give up one this late.
        let is_receipt_ahead =
            lost_receipt(surroundings, ordering) >= Some(head.height.max(last.height + 1));
        let has_lost = is_fresh
            && (lost_blocks || is_receipt_ahead || included.batches < logged.final_batches);
        // If this log went back with the ledger, a builder or a gateway may be the only one to know.
        let is_missed = surroundings.testimony.missed_blocks > 0
            || surroundings.holdings.iter().flatten().any(|holding| holding.misses_blocks);
        if has_lost || is_missed || is_anchored(surroundings, ordering) == Some(false) {
            return Some(Unavailable::LedgerRolledBack);
        }
        if unreached_receipt(surroundings, ordering).is_some() {
            return Some(Unavailable::BehindLedger);
        }
        let Some(holdings) = &surroundings.holdings else { return Some(Unavailable::NoBuilder) };
        let holds_other_batches = holdings.iter().any(|held| {
            !self.accepts(held, ordering, &last.rollup) && !self.is_older(held, ordering)
        });
        holds_other_batches.then_some(Unavailable::BehindLedger)
    }
}

/// Whether the log has sealed another batch in the place of `shown`, or can no longer seal that one. So it
/// never holds for a batch of this log, however far behind this replica is.
fn is_lost(shown: &EndorsedBatch, ordering: &OrderingState) -> bool {
    let State { open, height, .. } = ordering.state();
    let next_height = if open.actions.is_empty() { *height } else { open.height };
    let is_passed = shown.number >= open.number && shown.height < next_height;
    // A greater height is from blocks that the ledger has lost, and a fence could not follow it yet.
    (shown.is_replaced || is_passed) && shown.height <= *height
}

/// The height of the log's latest receipt that is not final.
fn latest_receipt(ordering: &OrderingState) -> Option<Height> {
    let State { open, backlog, .. } = ordering.state();
    if open.actions.is_empty() { backlog.latest_receipt() } else { Some(open.height) }
}

/// The height of a gateway's receipt whose place the log has not reached.
fn unreached_receipt(surroundings: &Surroundings, ordering: &OrderingState) -> Option<Height> {
    let beyond = surroundings.testimony.latest.filter(|it| it.position >= ordering.state().notes);
    Some(beyond?.height).filter(|it| still_binds(*it, surroundings, ordering))
}

/// The height of the latest receipt that the log has not reached, or has displaced.
pub fn lost_receipt(surroundings: &Surroundings, ordering: &OrderingState) -> Option<Height> {
    let displaced = surroundings.testimony.displaced;
    let displaced = displaced.filter(|_| has_displaced_receipt(surroundings, ordering));
    unreached_receipt(surroundings, ordering).max(displaced)
}

pub fn has_displaced_receipt(surroundings: &Surroundings, ordering: &OrderingState) -> bool {
    surroundings.testimony.displaced.is_some_and(|it| still_binds(it, surroundings, ordering))
}

/// Only the operator gives up a receipt, as with `trust_disk`.
fn still_binds(height: Height, surroundings: &Surroundings, ordering: &OrderingState) -> bool {
    let lineage = &ordering.state().lineage;
    // Nothing can settle then, and no rebuild could end the doubt.
    let is_frozen = surroundings.ledger.as_ref().is_some_and(|tip| tip.status.finalized.frozen);
    height >= lineage.given_up && !is_frozen && surroundings.reign <= lineage.reign
}

/// Whether the ledger has the log's latest final block. `None` until it has shown one at that height.
pub fn is_anchored(surroundings: &Surroundings, ordering: &OrderingState) -> Option<bool> {
    let Some((height, hash)) = ordering.state().anchor else { return Some(true) };
    surroundings.final_blocks.get(&height).map(|shown| *shown == hash)
}
