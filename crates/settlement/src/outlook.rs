//! What settlement expects of the batches that are still to come.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use veil_protocol::{DEADLINE_BLOCKS, Height};

use crate::dispatch::Pool;
use crate::speed::{Pace, Work};

/// A trade is admitted if it would be final within this many block times. It is a little under half
/// the deadline, as losing half the provers doubles the wait and a reorg then adds four blocks.
pub const BUDGET_BLOCKS: u32 = DEADLINE_BLOCKS * 44 / 100;
/// Up to two blocks for the batch to seal and then wait for a block, and three on top.
const FIXED_BLOCKS: u32 = 5;
/// The full batches that may be promised for each slot of a pool that nobody has timed.
const UNTIMED_ROUNDS: u32 = 2;
/// Busy provers should spend at most one part in this many on what a batch costs however small it is.
const OVERHEAD_PARTS: u32 = 8;
/// The memory that a full batch takes in a builder until it is proven. The next constant is for the
/// time from then until it is final.
const UNPROVEN_BYTES: f64 = 6.5e6;
const PROVEN_BYTES: f64 = 2e6;
/// No batch stays open for longer than this many block times.
pub const OPEN_BLOCKS_MAX: Height = 12;

/// All that admitting and sealing depend on. A builder works it out and tells the sequencers a few
/// times a second, so each decision is cheap.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Outlook {
    /// The batches that it counts. Whoever admits must add the later ones.
    pub built: u64,
    pub proven: u64,
    /// The further actions that the builder's disks have room for. Its size on the wire is fixed, so that
    /// it has no bearing on a simulator's run.
    #[serde(with = "postcard::fixint::le")]
    pub disk_room: u32,
    pub(crate) block_time: Duration,
    /// The blocks for which an inbox entry may wait before the rollup freezes.
    pub(crate) exit_delay: Height,
    pub(crate) build_pace: Pace,
    pub(crate) pool: Pool,
    /// What a full batch adds to aggregating.
    pub(crate) share_of_group: Duration,
    /// What the next action's group will take to aggregate.
    pub(crate) aggregating: Duration,
    /// `None` until the ledger has answered.
    pub(crate) posting: Option<Posting>,
    /// Whether the pool's pace comes from a large proof, and not only from what its provers claim.
    pub(crate) is_pool_timed: bool,
}

/// What the ledger's last status and the unsettled batches say about posting.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Posting {
    /// Of the ledger's head.
    pub height: Height,
    pub winding_down: bool,
    /// The full batches that the operator can pay for, after the built ones.
    pub funded_batches: u64,
    /// The time that the ledger needs to take in the built batches.
    pub backlog: Duration,
    /// The time that the ledger needs to take in one full batch.
    pub per_batch: Duration,
    /// The time that it needs for the proof of a group with only one batch.
    pub lone_proof: Duration,
    /// What reorganizations are expected to add to a post.
    pub redoing: Duration,
    /// How long the next group for the ledger has been ready without getting in.
    pub next_waited: Duration,
    /// The age of the oldest batch that is neither in a block nor on its way into one.
    pub oldest_age: Duration,
}

impl Outlook {
    /// An outlook with a healthy ledger, nothing to prove, and `slots` that take half a block for a
    /// full batch.
    pub fn at_rest(block_time: Duration, slots: usize) -> Self {
        let pace = Pace::of(Work::FULL, block_time / 2);
        Self {
            built: 0,
            proven: 0,
            disk_room: u32::MAX,
            block_time,
            exit_delay: Height::MAX,
            build_pace: Pace::default(),
            pool: Pool { slots, trusted_slots: slots, pace, ..Pool::default() },
            share_of_group: Duration::ZERO,
            aggregating: Duration::ZERO,
            posting: Some(Posting { funded_batches: u64::MAX, ..Posting::default() }),
            is_pool_timed: true,
        }
    }

    /// The same, if a new batch would `wait` this long for a prover.
    pub fn behind(self, wait: Duration) -> Self {
        Self { pool: Pool { backlog: wait * self.pool.trusted_slots as u32, ..self.pool }, ..self }
    }

    /// Limits the outlook to a builder whose disks have room for this many more `actions`.
    pub fn within(self, actions: usize) -> Self {
        Self { disk_room: actions.try_into().unwrap_or(u32::MAX), ..self }
    }

    /// Limits the outlook to a builder that has this many `bytes` for unsettled batches. Such a
    /// builder can take a new batch no faster than earlier ones leave.
    pub fn within_memory(self, bytes: u64) -> Self {
        let held = self.pool.pace.time_for(Work::FULL).mul_f64(UNPROVEN_BYTES / bytes as f64)
            + (self.aggregating + self.block_time * FIXED_BLOCKS)
                .mul_f64(PROVEN_BYTES / bytes as f64);
        Self { build_pace: self.build_pace.max(Pace::of(Work::FULL, held)), ..self }
    }

    /// The same, if the oldest receipt that its builder has not built is this many `blocks` old. A
    /// builder that keeps starting again cannot know that.
    pub fn with_unbuilt_age(self, blocks: Height) -> Self {
        let aged =
            |it: Posting| Posting { oldest_age: it.oldest_age.max(self.block_time * blocks), ..it };
        Self { posting: self.posting.map(aged), ..self }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("writing to memory cannot fail")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // A builder of release 0.6.0 leaves out the last field. Any other's bytes end before this one.
        postcard::from_bytes(&[bytes, &[true.into()]].concat()).ok()
    }

    /// The ledger's height as its builder knows it, or 0 if the ledger has not answered.
    pub fn ledger_height(&self) -> Height {
        self.posting.map_or(0, |posting| posting.height)
    }

    /// The slots of the provers that its builder hears from.
    pub fn slots(&self) -> usize {
        self.pool.slots
    }

    /// How long a batch of `actions` stays open, from when it first holds anything.
    ///
    /// A batch costs the operator about 1,500 fees whatever it holds, so it waits for more while its
    /// first trade can still be final within 16 blocks. Final inbox entries cannot join a batch that
    /// has actions, so with `inbox_waiting` it is sealed within a block. Busy provers lengthen both
    /// waits, but never past the time that admission has allowed for.
    pub fn seal_wait(&self, actions: usize, inbox_waiting: bool) -> Duration {
        let block = self.block_time;
        if (inbox_waiting && actions == 0) || self.pool.trusted_slots == 0 {
            return block;
        }
        let own_work = self.own_pace().time_for(Work::of(actions, 0));
        let settling = self.wait_for_slot() + own_work + self.own_group();
        let longest = (block * OPEN_BLOCKS_MAX - block / 2).min(self.working_time());
        let slack = if inbox_waiting { Duration::ZERO } else { longest.saturating_sub(settling) };
        let relief = self.wait_for_relief().min(self.working_time().saturating_sub(settling));
        slack.max(relief).min(block * (self.exit_delay / 4)).max(block)
    }

    /// How long a batch should stay open for the sake of busy provers. Sealing sooner would only make
    /// it queue, and each further batch costs a proof and a share of a group. On a small pool with short
    /// blocks, a batch in every block is more than the provers can do, so their backlog would feed itself.
    fn wait_for_relief(&self) -> Duration {
        let overhead = self.pool.pace.time_for(Work::of(0, 0)) + self.share_of_group;
        self.wait_for_slot().min(overhead * OVERHEAD_PARTS / self.pool.trusted_slots as u32)
    }

    /// The time for an action's batch to be built and proven, and for its data to be posted.
    pub(crate) fn allowed(&self) -> Duration {
        self.working_time().saturating_sub(self.own_group())
    }

    /// The part of that time that may rest on the provers. A claim can be far off, so an untimed pool
    /// gets only enough work to stay busy until its first proofs are in.
    pub(crate) fn allowed_for_proving(&self) -> Duration {
        let queued = self.pool.pace.time_for(Work::FULL) * UNTIMED_ROUNDS;
        let most = self.own_pace().time_for(Work::FULL) + queued;
        if self.is_pool_timed { self.allowed() } else { self.allowed().min(most) }
    }

    /// The pace of building a batch, proving it and posting its data, if it waits in no queue.
    pub(crate) fn own_pace(&self) -> Pace {
        self.build_pace
            + self.pool.pace
            + Pace::of(Work::FULL, self.posting.unwrap_or_default().per_batch)
    }

    /// The time to make and post the proof of the next action's group, which may hold no other
    /// batch.
    fn own_group(&self) -> Duration {
        let Posting { lone_proof, redoing, .. } = self.posting.unwrap_or_default();
        self.aggregating + lone_proof + redoing
    }

    /// The time in which an admitted action is to be final.
    pub(crate) fn budget(&self) -> Duration {
        self.working_time() + self.block_time * FIXED_BLOCKS
    }

    /// The most time allowed from a batch's sealing to its posting. An inbox entry waits behind all
    /// that has been admitted, and freezes the rollup if it is late. So half of the exit delay is
    /// slack too.
    pub(crate) fn working_time(&self) -> Duration {
        let half_blocks = self.exit_delay.saturating_sub(FIXED_BLOCKS);
        self.block_time * half_blocks.min(2 * (BUDGET_BLOCKS - FIXED_BLOCKS)) / 2
    }

    /// Until the built batches have left a prover free.
    pub(crate) fn wait_for_slot(&self) -> Duration {
        self.pool.backlog / self.pool.trusted_slots.max(1) as u32
    }
}
