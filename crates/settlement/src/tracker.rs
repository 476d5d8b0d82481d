//! Where each batch stands between sealed and final. Pure: time and the ledger's news are passed in.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::proving::JobId;
use veil_protocol::{DEADLINE_BLOCKS, Height};

use crate::building::{Building, Unbuilt};
use crate::dispatch::{Dispatcher, Instructions, Report, WorkerId};
use crate::outlook::{Outlook, Posting};
use crate::speed::{Pace, Work};

/// Fee tokens must cover this many more batches than are sealed, so that refusals start in time.
const SPARE_BATCHES: u128 = 32;

/// Counts of batches from genesis, and the state of the prover pool.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub sealed: u64,
    pub proven: u64,
    pub included: u64,
    pub finalized: u64,
    /// Batches that the pool can prove at once.
    pub provers: usize,
    /// The part of that which admission counts on.
    pub trusted_provers: usize,
    /// Sealed batches whose trees are not built yet.
    pub unbuilt: usize,
    /// Batches being proven now.
    pub proving: usize,
    /// Proofs that arrived before an earlier batch's, since this replica started.
    pub out_of_order: u64,
    /// The blocks that the oldest batch not yet included has used of its deadline, as time.
    pub oldest_age: Duration,
    pub(crate) pace: Pace,
    build_pace: Pace,
}

impl Progress {
    /// What a full batch takes to prove, as measured.
    pub fn full_proof(&self) -> Duration {
        self.pace.time_for(Work::FULL)
    }

    /// What a full batch takes to build, as measured.
    pub fn full_build(&self) -> Duration {
        self.build_pace.time_for(Work::FULL)
    }
}

/// What a batch takes to post.
#[derive(Debug, Clone, Copy)]
pub struct Postage {
    pub bytes: u64,
    pub fee_tokens: u128,
}

/// The part of the ledger's status that settlement depends on.
#[derive(Debug, Clone, Copy)]
pub struct LedgerView {
    pub final_height: u64,
    pub included: u64,
    pub finalized: u64,
    pub block_bytes: u64,
    pub funds: u128,
    pub stalled: bool,
    pub winding_down: bool,
}

/// A batch that is sealed and not final. `C` is whatever the caller keeps with it.
pub struct Unsettled<C> {
    pub id: JobId,
    pub height: Height,
    pub actions: u32,
    pub postage: Postage,
    pub sealed_at: Instant,
    pub proven_at: Option<Instant>,
    pub contents: C,
}

pub struct Tracker<C> {
    block_time: Duration,
    exit_delay: Height,
    full_postage: Postage,
    batches: BTreeMap<u64, Unsettled<C>>,
    building: Building,
    dispatcher: Dispatcher,
    ledger: Option<LedgerView>,
    /// When the ledger's count of batches last changed, or it last made no block for a while.
    last_inclusion: Instant,
    out_of_order: u64,
}

impl<C> Tracker<C> {
    pub fn new(
        now: Instant,
        block_time: Duration,
        exit_delay: Height,
        full_postage: Postage,
    ) -> Self {
        Self {
            block_time,
            exit_delay,
            full_postage,
            batches: BTreeMap::new(),
            building: Building::default(),
            dispatcher: Dispatcher::new(block_time * DEADLINE_BLOCKS),
            ledger: None,
            last_inclusion: now,
            out_of_order: 0,
        }
    }

    /// Takes note of a batch that the builder has been given.
    pub fn queue(&mut self, number: u64, batch: Unbuilt) {
        self.building.add(number, batch);
    }

    /// Takes a batch that was built at its `sealed_at`. Its age includes its wait for the builder.
    pub fn seal(&mut self, mut batch: Unsettled<C>, work: Work) {
        let queued_at = self.building.built(batch.sealed_at, batch.id.batch);
        batch.sealed_at = queued_at.unwrap_or(batch.sealed_at);
        if batch.id.batch >= self.finalized() && !self.batches.contains_key(&batch.id.batch) {
            self.dispatcher.add(batch.id, work);
            self.batches.insert(batch.id.batch, batch);
        }
    }

    pub fn observe(&mut self, now: Instant, view: LedgerView) {
        let before = self.ledger.replace(view);
        if before.is_none_or(|before| before.included != view.included || before.stalled) {
            self.last_inclusion = now;
        }
        self.batches = self.batches.split_off(&view.finalized);
        self.building.finalized(view.finalized);
        self.dispatcher.finalized(view.finalized);
    }

    pub fn check_in(&mut self, now: Instant, report: &Report, leading: bool) -> Instructions {
        let grant_from = leading.then(|| self.included());
        self.dispatcher.check_in(now, report, grant_from)
    }

    /// The batch of a job that still needs a proof.
    pub fn wanted(&self, job: &JobId) -> Option<&C> {
        let batch = self.batches.get(&job.batch).filter(|_| self.dispatcher.wants(job))?;
        Some(&batch.contents)
    }

    /// Records a verified proof, and gives the batch to store it with. `None` if another came first.
    pub fn proven(
        &mut self,
        now: Instant,
        worker: WorkerId,
        job: &JobId,
        took: Duration,
    ) -> Option<&mut C> {
        self.wanted(job)?;
        self.dispatcher.proven(now, worker, job.batch, took);
        let overtook =
            self.waiting().any(|batch| batch.id.batch < job.batch && batch.proven_at.is_none());
        self.out_of_order += u64::from(overtook);
        let batch = self.batches.get_mut(&job.batch)?;
        batch.proven_at = Some(now);
        Some(&mut batch.contents)
    }

    pub fn bar(&mut self, now: Instant, worker: WorkerId) {
        self.dispatcher.bar(now, worker);
    }

    /// The proven batches that follow the ledger's head without a gap, up to about a block's worth.
    pub fn postable(&self) -> impl Iterator<Item = &Unsettled<C>> {
        self.ready_within(self.block_bytes())
    }

    /// [`Self::postable`], and half as much again. Postage overstates a batch's size, so a block's
    /// worth would leave the block short, and the next one's posts need not wait for this one.
    pub fn to_post(&self) -> impl Iterator<Item = &Unsettled<C>> {
        self.ready_within(self.block_bytes() * 3 / 2)
    }

    fn block_bytes(&self) -> u64 {
        self.ledger.map_or(0, |ledger| ledger.block_bytes)
    }

    fn ready_within(&self, mut room: u64) -> impl Iterator<Item = &Unsettled<C>> {
        let in_line = self.waiting().zip(self.included()..);
        in_line.map_while(move |(batch, number)| {
            let ready = batch.id.batch == number && batch.proven_at.is_some() && room > 0;
            room = room.saturating_sub(batch.postage.bytes);
            ready.then_some(batch)
        })
    }

    pub fn outlook(&mut self, now: Instant) -> Outlook {
        let pool = self.dispatcher.pool(now, self.included());
        let posting = self.ledger.map(|ledger| self.posting(now, &ledger));
        Outlook {
            at: now,
            block_time: self.block_time,
            exit_delay: self.exit_delay,
            build_pace: self.building.pace(now),
            pool,
            posting,
        }
    }

    pub fn progress(&mut self, now: Instant) -> Progress {
        let (included, finalized) = (self.included(), self.finalized());
        let pool = self.dispatcher.pool(now, included);
        let sealed = self.batches.last_key_value().map_or(0, |(last, _)| last + 1).max(included);
        let proven = self.waiting().filter(|batch| batch.proven_at.is_some()).count() as u64;
        Progress {
            sealed,
            proven: included + proven,
            included,
            finalized,
            provers: pool.slots,
            trusted_provers: pool.trusted_slots,
            unbuilt: self.building.waiting(0).count(),
            proving: pool.proving,
            out_of_order: self.out_of_order,
            oldest_age: self.block_time * self.deadline_used(),
            pace: pool.pace,
            build_pace: self.building.pace(now),
        }
    }

    pub fn unsettled(&self) -> impl Iterator<Item = &Unsettled<C>> {
        self.batches.values()
    }

    pub fn dispatcher(&self) -> &Dispatcher {
        &self.dispatcher
    }

    pub fn finalized(&self) -> u64 {
        self.ledger.map_or(0, |ledger| ledger.finalized)
    }

    fn included(&self) -> u64 {
        self.ledger.map_or(0, |ledger| ledger.included)
    }

    fn waiting(&self) -> impl Iterator<Item = &Unsettled<C>> {
        self.batches.range(self.included()..).map(|(_, batch)| batch)
    }

    fn posting(&self, now: Instant, ledger: &LedgerView) -> Posting {
        let postages = || {
            let unbuilt = self.building.waiting(ledger.included).map(|batch| batch.postage);
            self.waiting().map(|batch| batch.postage).chain(unbuilt)
        };
        let bytes: u64 = self.waiting().map(|batch| batch.postage.bytes).sum();
        let time_for =
            |bytes: u64| self.block_time.mul_f64(bytes as f64 / ledger.block_bytes as f64);
        let owed: u128 = postages().map(|postage| postage.fee_tokens).sum();
        let ready_since = self.postable().next().and_then(|next| next.proven_at);
        Posting {
            winding_down: ledger.winding_down,
            funded: ledger.funds >= owed + SPARE_BATCHES * self.full_postage.fee_tokens,
            backlog: time_for(bytes),
            per_batch: time_for(self.full_postage.bytes),
            next_waited: ready_since
                .map_or(Duration::ZERO, |since| now - since.max(self.last_inclusion)),
            oldest_age: self.oldest_age(now, ledger.included),
        }
    }

    /// A deadline counts blocks, so it does not come nearer while the ledger stalls.
    fn deadline_used(&self) -> u32 {
        let head =
            self.ledger.map_or(0, |it| it.final_height + u64::from(veil_chain::FINALITY_DEPTH));
        let oldest = self.waiting().find(|batch| batch.actions > 0);
        let blocks = oldest.map_or(0, |batch| head.saturating_sub(batch.height.into()));
        blocks.try_into().unwrap_or(u32::MAX)
    }

    /// By ledger height, which survives a restart, and by the clock, which runs while the ledger stalls.
    fn oldest_age(&self, now: Instant, first: u64) -> Duration {
        let Some((_, oldest)) = self.batches.range(first..).next() else {
            return self.building.waiting(first).next().map_or(Duration::ZERO, |it| now - it.since);
        };
        let final_height = self.ledger.map_or(0, |ledger| ledger.final_height);
        let blocks = final_height.saturating_sub(oldest.height.into());
        (self.block_time * blocks.try_into().unwrap_or(u32::MAX)).max(now - oldest.sealed_at)
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::BATCH_ACTIONS_MAX;

    use super::*;

    #[test]
    fn posting_runs_half_a_block_ahead_and_stops_at_a_batch_with_no_proof() {
        let (now, postage) = (Instant::now(), Postage { bytes: 100, fee_tokens: 1 });
        let mut tracker = Tracker::new(now, Duration::from_secs(12), 100, postage);
        let view = LedgerView {
            final_height: 0,
            included: 0,
            finalized: 0,
            block_bytes: 1000,
            funds: 0,
            stalled: false,
            winding_down: false,
        };
        tracker.observe(now, view);
        for batch in 0..30 {
            let unsettled = Unsettled {
                id: JobId { batch, digest: [0; 32] },
                height: 0,
                actions: BATCH_ACTIONS_MAX as u32,
                postage,
                sealed_at: now,
                proven_at: (batch != 20).then_some(now),
                contents: (),
            };
            tracker.seal(unsettled, Work::FULL);
        }
        assert!(tracker.to_post().map(|batch| batch.id.batch).eq(0..15));
        tracker.observe(now, LedgerView { included: 10, ..view });
        assert!(tracker.to_post().map(|batch| batch.id.batch).eq(10..20));
    }
}
