//! Where each batch stands between sealed and final. Pure: time and the ledger's news are passed in.

use std::time::{Duration, Instant};

use veil_api::proving::{JobId, Task};
use veil_chain::LONE_BATCH_BYTES;
use veil_protocol::{BATCH_ACTIONS_MAX, DEADLINE_BLOCKS, Height, RulesVersion};

use crate::admission::POSTING_PATIENCE_BLOCKS;
use crate::batches::{Batches, Built, Unsettled};
use crate::building::Building;
use crate::dispatch::{Dispatcher, Report};
use crate::grouping::{Groups, Rhythm};
use crate::outbox::Post;
use crate::outlook::{Outlook, Posting};
use crate::posting_cost::PostingCost;
use crate::provers::WorkerId;
use crate::reorgs::Reorgs;
use crate::speed::{FULL_BATCH_ROWS, Work};
use crate::uplink::Uplink;

/// The most block times for which a trial of a batch with no proof may hold a prover's only slot.
const TRIAL_BLOCKS_MAX: u32 = 2;

/// The part of the ledger's status that settlement depends on.
#[derive(Debug, Clone, Copy, Default)]
pub struct LedgerView {
    pub height: Height,
    pub included: u64,
    pub finalized: u64,
    pub reorgs: u64,
    pub block_bytes: u64,
    pub funds: u128,
    pub stalled: bool,
    pub winding_down: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Instructions {
    pub start: Vec<JobId>,
    pub abandon: Vec<JobId>,
    pub deliver: Vec<JobId>,
}

pub struct Tracker {
    pub batches: Batches,
    pub building: Building,
    pub dispatcher: Dispatcher,
    pub groups: Groups,
    pub uplink: Uplink,
    /// Proofs that arrived before an earlier batch's.
    pub out_of_order: u64,
    /// A proven batch whose witness is kept, for workers that have yet to show that they deliver.
    trial_batch: Option<u64>,
    /// The costs of the last full batch. They depend on the rules, and on the kinds of notes that
    /// traders hold.
    full_cost: PostingCost,
    full_rows: usize,
    exit_delay: Height,
    rhythm: Rhythm,
    reorgs: Reorgs,
    ledger: Option<LedgerView>,
    /// When the ledger's count of batches last changed, or it was last stalled.
    last_inclusion: Instant,
}

impl Tracker {
    pub fn new(now: Instant, block_time: Duration, exit_delay: Height) -> Self {
        Self {
            batches: Batches::new(),
            building: Building::new(block_time * DEADLINE_BLOCKS),
            dispatcher: Dispatcher::new(block_time * DEADLINE_BLOCKS),
            groups: Groups::default(),
            uplink: Uplink::new(block_time),
            out_of_order: 0,
            trial_batch: None,
            full_cost: PostingCost::of(
                RulesVersion::Second,
                BATCH_ACTIONS_MAX,
                2 * BATCH_ACTIONS_MAX,
            ),
            full_rows: FULL_BATCH_ROWS,
            exit_delay,
            rhythm: Rhythm { last_block: now, block_time, oldest_age: Duration::ZERO },
            reorgs: Reorgs::default(),
            ledger: None,
            last_inclusion: now,
        }
    }

    /// Forgets every batch. Those from `batches` on will be built again, and may differ.
    pub fn resume(&mut self, batches: u64) {
        self.building.resume(batches);
        self.batches.clear();
        self.groups = Groups::default();
        self.dispatcher.batches.retain(|_| false);
        self.dispatcher.groups.retain(|_| false);
        self.trial_batch = None;
    }

    /// Returns whether the batch is not final yet.
    pub fn batch_built(&mut self, now: Instant, built: Built) -> bool {
        let number = built.id.first;
        self.building.finish(now, number, built.work);
        if built.actions == BATCH_ACTIONS_MAX {
            (self.full_cost, self.full_rows) = (built.cost, built.rows);
        }
        let is_new = number >= self.ledger().finalized;
        if is_new {
            self.dispatcher.batches.add(built.id, built.work, built.actions > 0);
            self.batches.insert(number, Unsettled { built, built_at: now, proven_at: None });
        }
        is_new
    }

    pub fn observe(&mut self, now: Instant, view: LedgerView) {
        let before = self.ledger.replace(view);
        if before.is_none_or(|before| before.height != view.height) {
            self.rhythm.last_block = now;
        }
        if before.is_none_or(|before| before.included != view.included || before.stalled) {
            self.last_inclusion = now;
        }
        if let Some(before) = before {
            let undid_batches = view.included < before.included;
            if undid_batches || view.reorgs > before.reorgs {
                self.reorgs.note(view.height, undid_batches);
            }
        }
        self.batches = self.batches.split_off(&view.finalized);
        self.groups.finalized(view.finalized);
        self.groups.cancel(&mut self.dispatcher.groups, |id| id.first < view.included);
        self.dispatcher.batches.retain(|id| id.first >= view.finalized);
    }

    /// Takes a worker's report. Jobs start after the ledger's head: earlier batches need a proof only
    /// if a reorg undoes them.
    pub fn check_in(&mut self, now: Instant, report: &Report, leading: bool) -> Instructions {
        let Report { worker, claims, room, working, finished } = report;
        if !self.dispatcher.take_report(now, report) {
            let abandon = working.iter().copied().filter(|_| leading).collect();
            return Instructions { abandon, ..Instructions::default() };
        }
        let deliver: Vec<_> =
            finished.iter().copied().filter(|id| self.takes(*worker, id)).collect();
        if !leading || self.ledger.is_none() {
            self.groups.cancel(&mut self.dispatcher.groups, |_| true);
            return Instructions { deliver, ..Instructions::default() };
        }
        let included = self.ledger().included;
        self.rhythm.oldest_age = self.age_of(now, self.ledger().included);
        let Dispatcher { batches, groups, .. } = &mut self.dispatcher;
        self.groups.close_ready(now, included, self.rhythm, &self.batches, (batches, groups));

        // A slot stays taken until its proof is in, so that it is free for the group that this closes.
        let free = claims.slots.saturating_sub(working.len() + deliver.len()).min(*room);
        let mut start = self.dispatcher.grant(now, *worker, included, free);
        let is_idle = free > 0 && start.is_empty() && working.is_empty() && deliver.is_empty();
        // Provers may share their cores, and then a trial would slow the proofs that are waited for.
        if is_idle && !self.rhythm.is_behind() {
            start.extend(self.start_trial(*worker));
        }
        let called_off = self.call_off_trial(*worker);
        let moot = working.iter().copied().filter(|id| self.is_moot(*worker, id));
        let abandon = moot.chain(called_off).collect();
        Instructions { start, abandon, deliver }
    }

    /// Whether a proof of `id` from `worker` is worth checking.
    pub fn takes(&self, worker: WorkerId, id: &JobId) -> bool {
        let is_trial = || id.task == Task::Prove && !self.dispatcher.provers.delivers(worker);
        self.dispatcher.wants(id) || (is_trial() && self.knows(id))
    }

    /// Whether `id` is of this builder's unsettled batches.
    pub fn knows(&self, id: &JobId) -> bool {
        self.batches.get(&(id.end - 1)).is_some_and(|last| last.built.id.digest == id.digest)
    }

    /// Records a verified proof. Returns whether it is the job's first.
    pub fn proven(&mut self, now: Instant, worker: WorkerId, id: &JobId, took: Duration) -> bool {
        if !self.dispatcher.finish(now, worker, id, took) {
            return false;
        }
        if id.task == Task::Aggregate {
            self.groups.proven(now, id);
        } else {
            let overtook = self.waiting().any(|it| it.built.id.first < id.first && !it.is_proven());
            self.out_of_order += u64::from(overtook);
            self.batches.entry(id.first).and_modify(|batch| batch.proven_at = Some(now));
            let work_of = |number| self.batches.get(&number).map(|batch| batch.built.work);
            if self.trial_batch.and_then(work_of).is_none_or(|kept| work_of(id.first) < Some(kept))
            {
                self.trial_batch = Some(id.first);
            }
        }
        true
    }

    /// Whether a prover may yet be asked to prove batch `number`.
    pub fn needs_witness(&self, number: u64) -> bool {
        self.batches
            .get(&number)
            .is_some_and(|it| !it.is_proven() || self.trial_batch == Some(number))
    }

    /// All that the ledger should have, in the order that it needs it, each with about its size.
    ///
    /// A batch's data goes as soon as it or a later one is proven, so that blocks stay full while its
    /// group is still being aggregated, or waits for a slow batch.
    pub fn to_post(&self) -> Vec<(Post, u64)> {
        let included = self.ledger().included;
        let mut proven =
            self.groups.line(included).take_while(|it| it.proven_at.is_some()).peekable();
        let last =
            self.batches.iter().rfind(|(_, batch)| batch.is_proven()).map(|(number, _)| number);
        let mut posts = Vec::new();
        for (number, batch) in self.batches.range(included..).take_while(|it| Some(it.0) <= last) {
            posts.push((Post::Data(*number), batch.built.cost.bytes));
            let group = proven.next_if(|group| group.id.end == number + 1);
            posts.extend(group.map(|group| (Post::Group(group.id), 0)));
        }
        posts
    }

    /// See [`Uplink::probe_bytes`].
    pub fn probe_bytes(&self, now: Instant) -> Option<u64> {
        self.uplink.probe_bytes(now, self.to_post().is_empty(), self.bytes_waiting())
    }

    /// Also brings leases and estimates up to `now`.
    pub fn outlook(&mut self, now: Instant) -> Outlook {
        self.dispatcher.refresh(now);
        let included = self.ledger().included;
        let mut pool = self.dispatcher.pool(now, included);
        let ungrouped = self.batches.range(self.groups.end_of_line(included)..);
        let rows: usize = ungrouped.map(|(_, batch)| batch.built.rows).sum();
        pool.backlog += pool.group_pace.time_for(Work::of_rows(rows));

        // This includes the group that is being aggregated, so that aggregators that hang look ever
        // slower.
        let own_group =
            Work::of_group((rows + self.full_rows).min(self.rhythm.rows_max(pool.group_pace)));
        let in_hand = self.groups.line(included).find(|group| group.proven_at.is_none());
        let so_far = in_hand.map_or(Duration::ZERO, |group| now - group.closed_at);
        Outlook {
            built: self.building.built,
            disk_room: u32::MAX,
            proven: included + self.waiting().filter(|batch| batch.is_proven()).count() as u64,
            block_time: self.rhythm.block_time,
            exit_delay: self.exit_delay,
            share_of_group: pool.group_pace.time_for(Work::of_rows(self.full_rows)),
            build_pace: self.building.pace(now),
            pool,
            is_pool_timed: self.dispatcher.batches.is_timed(now),
            aggregating: pool.group_pace.time_for(own_group).max(so_far),
            posting: self.ledger.map(|_| self.posting(now)),
        }
    }

    /// All zeros until the ledger has answered.
    pub fn ledger(&self) -> LedgerView {
        self.ledger.unwrap_or_default()
    }

    /// The built batches that are in no block.
    pub fn waiting(&self) -> impl Iterator<Item = &Unsettled> {
        self.batches.range(self.ledger().included..).map(|(_, batch)| batch)
    }

    /// How long the next group has been ready without getting into a block.
    pub fn next_waited(&self, now: Instant) -> Duration {
        let ready = self.groups.line(self.ledger().included).next().and_then(|next| next.proven_at);
        ready.map_or(Duration::ZERO, |since| now - since.max(self.last_inclusion))
    }

    /// The blocks that the oldest receipt has used of its deadline, as time. A deadline counts blocks,
    /// so it does not come nearer while the ledger stalls.
    pub fn deadline_used(&self) -> Duration {
        let oldest = self.waiting().map(|batch| batch.built).find(|built| built.actions > 0);
        let blocks = oldest.map_or(0, |built| self.ledger().height.saturating_sub(built.height));
        self.rhythm.block_time * blocks
    }

    /// The age of the oldest batch that is held up. After an outage the first batches are old, but for
    /// a while after the very first is proven, the proven ones tell nothing of a new trade's wait.
    /// The time of its group would not do, as each new poster closes the groups anew.
    fn oldest_age(&self, now: Instant) -> Duration {
        let patience = self.rhythm.block_time * POSTING_PATIENCE_BLOCKS;
        let proven_at = self.waiting().next().and_then(|first| first.proven_at);
        let is_moving = proven_at.is_some_and(|at| now - at < patience);
        let on_their_way = self.waiting().take_while(|it| is_moving && it.is_proven()).count();
        self.age_of(now, self.ledger().included + on_their_way as u64)
    }

    /// The age is measured both by the ledger's height, which survives a restart, and by the clock,
    /// which runs while the ledger stalls.
    fn age_of(&self, now: Instant, first: u64) -> Duration {
        let Some((_, oldest)) = self.batches.range(first..).next() else {
            return self.building.in_hand(now);
        };
        let final_height = veil_chain::final_height(self.ledger().height);
        let blocks = final_height.saturating_sub(oldest.built.height);
        (self.rhythm.block_time * blocks).max(now - oldest.built_at)
    }

    /// An idle worker that has not shown that it delivers proves the smallest batch once more. On a
    /// quiet network most of the pool would otherwise never earn the trust that a burst needs.
    fn start_trial(&mut self, worker: WorkerId) -> Option<JobId> {
        let prover = self.dispatcher.provers.get(worker)?;
        if prover.delivers || prover.trial.is_some_and(|trial| self.knows(&trial)) {
            return None;
        }
        let provable = self.batches.iter().filter(|(number, _)| self.needs_witness(**number));
        let smallest = provable.map(|(_, it)| it).min_by_key(|it| it.built.work)?;
        // A proof cannot be stopped midway. Every idle prover would take this one at once, and the next
        // batches would find no slot.
        let needs = self.dispatcher.batches.pace().time_for(smallest.built.work);
        let is_long = needs > self.rhythm.block_time * TRIAL_BLOCKS_MAX;
        if is_long && prover.claims.slots == 1 && !smallest.is_proven() {
            return None;
        }
        let trial = smallest.built.id;
        self.dispatcher.provers.update(worker, |prover| prover.trial = Some(trial));
        Some(trial)
    }

    /// A worker that is short of cores may share them with the proofs that are waited for.
    fn call_off_trial(&mut self, worker: WorkerId) -> Option<JobId> {
        let prover = self.dispatcher.provers.get(worker)?;
        let trial = prover
            .trial
            .filter(|_| prover.claims.is_short_of_cores && !prover.is_trial_called_off)?;
        let first = self.dispatcher.batches.get(&trial).and_then(|job| job.leases.first());
        if first.is_some_and(|lease| lease.worker == worker) {
            return None;
        }
        self.dispatcher.provers.update(worker, |prover| prover.is_trial_called_off = true);
        Some(trial)
    }

    /// A batch that is not built here yet, or a group that is not of its making, may have been granted
    /// by another leader.
    fn is_moot(&self, worker: WorkerId, id: &JobId) -> bool {
        let on_trial = self.dispatcher.provers.get(worker).is_some_and(|it| it.trial == Some(*id));
        let built = self.building.built.max(self.ledger().finalized);
        let is_done = match id.task {
            Task::Prove => id.first < built,
            Task::Aggregate => {
                let own = self.groups.line(id.first).next();
                id.first < self.ledger().included || own.is_some_and(|group| group.id == *id)
            }
        };
        is_done && !self.dispatcher.wants(id) && !(on_trial && self.knows(id))
    }

    /// The size of the built batches that are in no block, with their proofs. Those that are in no
    /// group yet count as one group.
    fn bytes_waiting(&self) -> u64 {
        let included = self.ledger().included;
        let groups = self.groups.line(included).map(|group| group.id.batches());
        let costs = |numbers| self.batches.range(numbers).map(|(_, batch)| batch.built.cost);
        let ungrouped = self.groups.end_of_line(included)..u64::MAX;
        groups.chain([ungrouped]).map(|numbers| PostingCost::bytes_of_group(costs(numbers))).sum()
    }

    fn posting(&self, now: Instant) -> Posting {
        let ledger = self.ledger();
        let owed: u128 = self.waiting().map(|batch| batch.built.cost.fee_tokens).sum();
        let full = self.full_cost;
        let time_for = |bytes| {
            let blocks = bytes as f64 / ledger.block_bytes as f64;
            self.rhythm.block_time.mul_f64(blocks).max(self.uplink.time_for(now, bytes))
        };
        Posting {
            height: ledger.height,
            winding_down: ledger.winding_down,
            funded_batches: (ledger.funds.saturating_sub(owed) / full.fee_tokens)
                .try_into()
                .unwrap_or(u64::MAX),
            backlog: time_for(self.bytes_waiting()),
            per_batch: time_for(full.bytes),
            lone_proof: time_for(LONE_BATCH_BYTES),
            redoing: self.rhythm.block_time * self.reorgs.extra_blocks(ledger.height),
            next_waited: self.next_waited(now),
            oldest_age: self.oldest_age(now),
        }
    }
}

#[cfg(test)]
mod tests;
