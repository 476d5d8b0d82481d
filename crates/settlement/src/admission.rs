//! Whether one more trade would be final in time.

use std::time::{Duration, Instant};

use veil_protocol::{BATCH_ACTIONS_MAX, DEADLINE_BLOCKS, Refusal, Unavailable};

use crate::dispatch::Pool;
use crate::speed::{Pace, Work};

/// A trade is admitted if it would be final within this many block times. It is a little under half
/// the deadline, as losing half the provers doubles the wait and a reorg then adds four blocks.
pub const BUDGET_BLOCKS: u32 = DEADLINE_BLOCKS * 44 / 100;
/// Up to two blocks for the batch to seal and then wait for a block, and three on top.
const FIXED_BLOCKS: u32 = 5;
/// A batch that is ready gets into the next block. After this many, posting has failed.
const POSTING_PATIENCE_BLOCKS: u32 = 5;

/// What the ledger's last status and the unsettled batches say about posting.
#[derive(Debug, Clone, Copy)]
pub struct Posting {
    /// When the ledger was last seen to make a block.
    pub last_block: Instant,
    pub stalled: bool,
    pub winding_down: bool,
    /// Whether the operator can pay for every sealed batch, and for some more.
    pub funded: bool,
    /// The blocks that the sealed batches will fill.
    pub blocks_to_fill: u32,
    /// How long the next batch for the ledger has been ready without getting in.
    pub next_waited: Duration,
    /// The age of the oldest batch that is not final.
    pub oldest_age: Duration,
}

/// All that admission depends on. It is worked out a few times a second, so each decision is cheap.
#[derive(Debug, Clone, Copy)]
pub struct Outlook {
    pub block_time: Duration,
    pub build_pace: Pace,
    pub pool: Pool,
    /// `None` until the ledger has answered.
    pub posting: Option<Posting>,
}

/// Decides on each action. Once a backlog has shut it, it stays shut until there is room for a
/// stretch of them: actions come in chains, and one refusal dooms all that is in flight behind it.
pub struct Gate {
    /// The most actions that may wait for the builder.
    unbuilt_max: usize,
    shut: bool,
}

impl Gate {
    pub fn new(unbuilt_max: usize) -> Self {
        Self { unbuilt_max, shut: false }
    }

    /// Decides on one more action, after `unbuilt` that are admitted but in no built batch.
    pub fn admit(
        &mut self,
        outlook: &Outlook,
        now: Instant,
        unbuilt: usize,
    ) -> Result<(), Refusal> {
        outlook.check_health(now)?;
        let room = self.check_room(outlook, unbuilt);
        self.shut = room.is_err();
        room
    }

    /// Building and proving overlap, so the longer of the two queues sets the wait.
    fn check_room(&self, outlook: &Outlook, unbuilt: usize) -> Result<(), Refusal> {
        let Outlook { block_time: block, build_pace, pool, .. } = *outlook;
        let (allowed, full_proof) = (outlook.allowed(), pool.pace.time_for(Work::FULL));
        let own_proof = pool.pace.time_for(Work::of(unbuilt % BATCH_ACTIONS_MAX + 1, 0));
        // Where a proof takes most of the budget, waiting for that much room would idle the pool.
        let reopen_at = allowed.saturating_sub(full_proof + block / 2).max(allowed / 2);
        let check = |wait: Duration, cause: Unavailable| {
            if wait + own_proof > allowed || (self.shut && wait > reopen_at) {
                return Err(cause.retry_after(wait.saturating_sub(reopen_at).max(block / 4)));
            }
            Ok(())
        };
        let batches = (unbuilt / BATCH_ACTIONS_MAX) as u32;
        let for_slot = (pool.backlog + full_proof * batches) / pool.trusted_slots as u32;
        check(for_slot, Unavailable::ProvingBacklog)?;
        check(build_pace.time_for(Work::FULL) * batches, Unavailable::Overloaded)?;
        if unbuilt >= self.unbuilt_max - if self.shut { self.unbuilt_max / 16 } else { 0 } {
            return Err(Unavailable::Overloaded.retry_after(block / 4));
        }
        Ok(())
    }
}

impl Outlook {
    fn check_health(&self, now: Instant) -> Result<(), Refusal> {
        let block = self.block_time;
        let refuse = |cause: Unavailable| Err(cause.retry_after(block));
        // The extra second keeps very short block times from reading an election as a stall.
        let live = |posting: &Posting| {
            !posting.stalled
                && now.saturating_duration_since(posting.last_block)
                    <= 2 * block + Duration::from_secs(1)
        };
        let Some(posting) = self.posting.filter(live) else {
            return refuse(Unavailable::LedgerStalled);
        };
        if posting.winding_down {
            return refuse(Unavailable::WindingDown);
        }
        if !posting.funded {
            return refuse(Unavailable::NoFundsForPosts);
        }
        if self.pool.trusted_slots == 0 {
            return refuse(Unavailable::NoProvers);
        }
        if block * posting.blocks_to_fill > self.allowed()
            || posting.next_waited > block * POSTING_PATIENCE_BLOCKS
        {
            return refuse(Unavailable::PostingBacklog);
        }
        // Estimates can be wrong. The oldest receipt's age cannot.
        if posting.oldest_age > block * (DEADLINE_BLOCKS / 2) {
            return refuse(Unavailable::ProvingBacklog);
        }
        Ok(())
    }

    /// The time for an action's batch to be built and proven.
    fn allowed(&self) -> Duration {
        self.block_time * (BUDGET_BLOCKS - FIXED_BLOCKS)
    }
}
