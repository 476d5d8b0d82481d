//! What a leader puts into the log beside actions: the ledger's news, and the sealing of batches.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use veil_api::ledger::LedgerStatus;
use veil_protocol::{BATCH_INBOX_MAX, Height, InboxEntry};
use veil_settlement::{OPEN_BLOCKS_MAX, Outlook};

use crate::ordering::{Chore, Lineage, OrderingState};

/// Applying a deposit hashes it, and receipts wait meanwhile. So entries are logged a few at a time.
const INBOX_CHUNK: usize = 256;
/// A flood of deposits must leave the builder room for actions. Actions do not count here, so that
/// a flood of them cannot keep exits out.
const UNBUILT_INBOX_MAX: usize = 16 * BATCH_INBOX_MAX;
/// Four hours of 12-second blocks. It bounds the lateness that a thief can buy by stating an old height.
const IDLE_BLOCKS_MAX: Height = 1200;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What one leader has proposed so far.
pub struct Chores {
    height: Height,
    final_batches: u64,
    charter_revision: u64,
    /// The inbox entries proposed, and those read that follow them.
    inbox_proposed: u64,
    inbox: VecDeque<InboxEntry>,
    /// `None` while a read is under way.
    may_read_at: Option<Instant>,
    /// The latest block's height, and when it came. While the ledger stalls, the clock stands in for it.
    beat: (Height, Instant),
    /// The open batch, and the beat in which it was first seen to hold anything.
    open_since: Option<(u64, Instant)>,
    sealing: Option<u64>,
    /// The log's lineage when another was last proposed, until that has changed.
    lineage: Option<Lineage>,
}

impl Chores {
    pub fn new(ordering: &OrderingState, now: Instant) -> Self {
        let state = ordering.state();
        Self {
            height: state.height,
            final_batches: state.final_batches,
            charter_revision: state.charter.revision,
            inbox_proposed: state.inbox_logged,
            inbox: VecDeque::new(),
            may_read_at: Some(now),
            beat: (state.height, now),
            open_since: None,
            sealing: None,
            lineage: None,
        }
    }

    /// The ledger's final block, if the log does not have it. It must go in before any action that
    /// was admitted by it, so that the action's deadline counts from there.
    pub fn observe(&mut self, status: &LedgerStatus) -> Option<Chore> {
        let (height, final_batches) = (status.finalized.height, status.finalized.rollup.batches);
        let charter = (status.charter.revision > self.charter_revision).then_some(&status.charter);
        if height <= self.height && final_batches <= self.final_batches && charter.is_none() {
            return None;
        }
        self.height = self.height.max(height);
        self.final_batches = self.final_batches.max(final_batches);
        self.charter_revision = self.charter_revision.max(status.charter.revision);
        let (charter, open_blocks_max) = (charter.cloned(), OPEN_BLOCKS_MAX);
        let block = Some(status.finalized.hash());
        Some(Chore::Observe { height, final_batches, charter, open_blocks_max, block })
    }

    /// `lineage`, unless the log has it or is about to.
    pub fn log_lineage(
        &mut self,
        lineage: Lineage,
        ordering: &OrderingState,
        status: &LedgerStatus,
    ) -> Option<Chore> {
        let logged = &ordering.state().lineage;
        self.lineage.take_if(|earlier| earlier != logged);
        if self.lineage.is_some() || lineage == *logged {
            return None;
        }
        self.lineage = Some(logged.clone());
        Some(Chore::Lineage { lineage, inbox_entries: status.finalized.inbox_entries })
    }

    /// Where to read the ledger's inbox from, if that is due.
    pub fn read_inbox(&mut self, status: &LedgerStatus, now: Instant) -> Option<u64> {
        let is_behind =
            self.inbox.is_empty() && status.finalized.inbox_entries > self.inbox_proposed;
        self.may_read_at.take_if(|at| is_behind && now >= *at).map(|_| self.inbox_proposed)
    }

    pub fn take_inbox(&mut self, from: u64, entries: Vec<InboxEntry>, now: Instant) {
        self.may_read_at = Some(if entries.is_empty() { now + READ_RETRY_PAUSE } else { now });
        if from == self.inbox_proposed {
            self.inbox = entries.into();
        }
    }

    /// The next few inbox entries, once those before them are applied.
    pub fn log_inbox(
        &mut self,
        ordering: &OrderingState,
        status: &LedgerStatus,
        outlook: Option<&Outlook>,
    ) -> Option<Chore> {
        let from = self.inbox_proposed;
        // Later entries may be final by now, but at a height that the log does not have yet.
        let vouched_for = status.finalized.inbox_entries.saturating_sub(from) as usize;
        let count = self.inbox.len().min(vouched_for).min(INBOX_CHUNK);
        let is_due = count > 0 && ordering.state().inbox_logged >= from;
        let unbuilt = ordering.load_after(outlook.map_or(0, |outlook| outlook.built));
        if !is_due || unbuilt.inbox_entries >= UNBUILT_INBOX_MAX {
            return None;
        }
        self.inbox_proposed += count as u64;
        Some(Chore::Inbox { from, entries: self.inbox.drain(..count).collect() })
    }

    /// Seals an empty batch if the last one's height is old or below a fence, or has other rules or
    /// another receipt key. A batch may state any height from its parent's on, so only a later one ends those.
    pub fn renew(&mut self, ordering: &OrderingState, status: &LedgerStatus) -> Option<Chore> {
        let (state, last) = (ordering.state(), &status.finalized.rollup);
        let (batch, charter) = (state.open.number, &state.charter);
        let terms = |height| (charter.rules_at(height).version, charter.receipt_key_at(height));
        let is_idle = state.open.is_empty() && last.batches == batch && !status.head.frozen;
        let fence = state.lineage.fence.max(state.lineage.roll_call);
        let is_due = is_idle
            && self.sealing != Some(batch)
            && state.height > last.height
            && charter.version_at(state.height).allows_empty_batch()
            && (state.height - last.height >= IDLE_BLOCKS_MAX
                || (last.height < fence && fence <= state.height)
                || terms(last.height) != terms(state.height));
        is_due.then(|| Chore::Seal { batch: *self.sealing.insert(batch) })
    }

    /// Seals the open batch once it has waited as long as `outlook` asks. Under load batches fill
    /// sooner, so this adds no partial ones.
    ///
    /// Anyone can see when a batch is sealed. So its wait begins and ends with a block, and tells no
    /// more of its first trade's time than the ledger does.
    pub fn seal(
        &mut self,
        ordering: &OrderingState,
        outlook: Option<&Outlook>,
        block_time: Duration,
        now: Instant,
    ) -> Option<Chore> {
        let (state, open) = (ordering.state(), &ordering.state().open);
        let is_on_beat = state.height != self.beat.0 || now - self.beat.1 >= block_time;
        if is_on_beat {
            self.beat = (state.height, now);
        }
        if open.is_empty() || self.sealing == Some(open.number) {
            return None;
        }
        self.open_since.take_if(|(batch, _)| *batch != open.number);
        let (_, since) = *self.open_since.get_or_insert((open.number, self.beat.1));
        // The heights keep an election from starting the wait again.
        let blocks = if open.actions.is_empty() { 0 } else { state.height - open.height };
        let age = (now - since).max(block_time * blocks.saturating_sub(1));
        // No trade is taken until a fence has followed this batch, so waiting would not fill it.
        let outlook =
            outlook.filter(|_| open.actions.is_empty() || open.height >= state.lineage.fence);
        let wait = outlook.map(|it| it.seal_wait(open.actions.len(), !state.inbox.is_empty()));
        if !is_on_beat || age + block_time / 2 < wait.unwrap_or(block_time) {
            return None;
        }
        self.sealing = Some(open.number);
        Some(Chore::Seal { batch: open.number })
    }
}
