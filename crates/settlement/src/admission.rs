//! How many more trades would be final in time.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use veil_protocol::{BATCH_ACTIONS_MAX, Refusal, Unavailable};

use crate::outlook::{Outlook, Posting};
use crate::speed::Work;

/// A group that is ready gets into the next block. After this many, posting has failed.
pub const POSTING_PATIENCE_BLOCKS: u32 = 5;
/// Fee tokens must cover this many more batches than are sealed, so that refusals start in time.
const SPARE_BATCHES: u64 = 32;

/// An early gate closes with one part in this many of a queue left.
const RESERVE_PARTS: u32 = 8;

/// Decides whether to admit new actions. Once a backlog has closed it, it reopens only when there
/// is room for many. Actions spend each other's proceeds, so one refusal also makes all the actions
/// behind it fail.
#[derive(Debug, Clone, Default)]
pub struct Gate {
    shut_at: Option<Instant>,
    /// It leaves the last part of each queue to others.
    is_early: bool,
}

/// A stage that batches wait for. The stages overlap, so the longest wait is the one that counts.
struct Queue {
    /// The wait behind the built batches.
    backlog: Duration,
    /// What each full batch that is not built yet adds to it.
    per_batch: Duration,
    /// The most time for the wait and for the batch's own work.
    allowed: Duration,
    cause: Unavailable,
}

impl Gate {
    /// One that a backlog closes before the usual one, and that reopens after it.
    pub fn early() -> Self {
        Self { shut_at: None, is_early: true }
    }

    /// How many more actions may be admitted, at least one, after `unbuilt` that are admitted but in
    /// no built batch. The caller judges whether the ledger has stalled.
    pub fn room(
        &mut self,
        now: Instant,
        outlook: &Outlook,
        unbuilt: usize,
    ) -> Result<usize, Refusal> {
        // An early gate takes all that waits for a little more than it is.
        let unbuilt =
            unbuilt + if self.is_early { unbuilt / (RESERVE_PARTS as usize - 1) } else { 0 };
        let posting = check_health(outlook, unbuilt)?;
        let shut_for = self.shut_at.map(|since| now - since);
        let room = self.least_room(outlook, &posting, unbuilt, shut_for);
        self.shut_at = room.is_err().then(|| self.shut_at.unwrap_or(now));
        room
    }

    fn least_room(
        &self,
        outlook: &Outlook,
        posting: &Posting,
        unbuilt: usize,
        shut_for: Option<Duration>,
    ) -> Result<usize, Refusal> {
        let Outlook { pool, build_pace, share_of_group, .. } = outlook;
        let mut queues = [
            Queue {
                backlog: outlook.wait_for_slot(),
                per_batch: (pool.pace.time_for(Work::FULL) + *share_of_group)
                    / pool.trusted_slots as u32,
                allowed: outlook.allowed_for_proving(),
                cause: Unavailable::ProvingBacklog,
            },
            Queue {
                backlog: posting.backlog,
                per_batch: posting.per_batch,
                allowed: outlook.allowed(),
                cause: Unavailable::PostingBacklog,
            },
            Queue {
                backlog: Duration::ZERO,
                per_batch: build_pace.time_for(Work::FULL),
                allowed: outlook.allowed(),
                cause: Unavailable::Overloaded,
            },
        ];
        if self.is_early {
            queues
                .iter_mut()
                .for_each(|queue| queue.backlog += queue.backlog / (RESERVE_PARTS - 1));
        }
        // An action's own time counts in every queue, so the slower stage is the one to name.
        queues[..2].sort_by_key(|queue| Reverse(queue.per_batch));
        queues.iter().try_fold(outlook.disk_room as usize - unbuilt, |room, queue| {
            Ok(room.min(Self::room_in(queue, outlook, unbuilt, shut_for)?))
        })
    }

    fn room_in(
        queue: &Queue,
        outlook: &Outlook,
        unbuilt: usize,
        shut_for: Option<Duration>,
    ) -> Result<usize, Refusal> {
        let (block, allowed, pace) = (outlook.block_time, queue.allowed, outlook.own_pace());
        let full_batch = pace.time_for(Work::FULL);
        let wait_behind = |batches: u32| queue.backlog + queue.per_batch.saturating_mul(batches);

        let full_batches = allowed
            .checked_sub(queue.backlog + full_batch)
            .map_or(0, |spare| (spare.div_duration_f64(queue.per_batch) as u32).saturating_add(1));
        let in_last = pace.actions_in(allowed.saturating_sub(wait_behind(full_batches)));
        let room = (full_batches as usize * BATCH_ACTIONS_MAX + in_last).saturating_sub(unbuilt);

        // Where a proof takes most of the budget, waiting for that much room would idle the pool.
        let reopen_at = allowed.saturating_sub(full_batch + block / 2).max(allowed / 2);
        let wait = wait_behind((unbuilt / BATCH_ACTIONS_MAX) as u32);
        // A long queue's wait jumps with each new estimate of its pace, so a dip does not count.
        let stays_shut = shut_for.is_some_and(|shut_for| {
            wait > reopen_at || (wait > reopen_at / 2 && shut_for < block / 3)
        });
        if room == 0 || stays_shut {
            return Err(queue.cause.retry_after(wait.saturating_sub(reopen_at).max(block / 4)));
        }
        Ok(room)
    }
}

fn check_health(outlook: &Outlook, unbuilt: usize) -> Result<Posting, Refusal> {
    let to_pay_for = (unbuilt / BATCH_ACTIONS_MAX) as u64 + SPARE_BATCHES;
    let block = outlook.block_time;
    let cause = match outlook.posting {
        None => Unavailable::LedgerStalled,
        Some(posting) if posting.winding_down => Unavailable::WindingDown,
        Some(posting) if posting.funded_batches < to_pay_for => Unavailable::NoFundsForPosts,
        Some(_) if outlook.disk_room as usize <= unbuilt => Unavailable::NoRoom,
        Some(_) if outlook.pool.trusted_slots == 0 => Unavailable::NoProvers,
        Some(posting) if posting.next_waited > block * POSTING_PATIENCE_BLOCKS => {
            Unavailable::PostingBacklog
        }
        Some(posting) if posting.redoing > outlook.working_time() => Unavailable::PostingBacklog,
        // The estimates above can be wrong, so the oldest receipt's real age is checked too.
        Some(posting) if posting.oldest_age > outlook.budget() => Unavailable::ProvingBacklog,
        Some(posting) => return Ok(posting),
    };
    Err(cause.retry_after(block))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_admitted_leaves_an_inbox_entry_half_of_a_short_exit_delay() {
        // The one slot proves two full batches in a block time.
        let at_rest = Outlook::at_rest(Duration::from_secs(41), 1);
        let batches = |exit_delay| {
            let room = Gate::default().room(Instant::now(), &Outlook { exit_delay, ..at_rest }, 0);
            room.unwrap() / BATCH_ACTIONS_MAX
        };
        assert_eq!([10, 12, 20, 39, 21_600].map(batches), [5, 7, 15, 34, 34]);
    }

    #[test]
    fn whoever_stops_at_the_early_gate_leaves_an_eighth_of_the_provers_queue_to_others() {
        let (outlook, now) = (Outlook::at_rest(Duration::from_secs(12), 8), Instant::now());
        let is_shut = |unbuilt: &usize| Gate::early().room(now, &outlook, *unbuilt).is_err();
        let taken = (0..).step_by(100).find(is_shut).unwrap();
        let left = Gate::default().room(now, &outlook, taken).unwrap_or(0);
        assert!((taken / 8..taken / 6).contains(&left), "{left} are left after {taken}");
    }

    #[test]
    fn no_more_is_admitted_than_the_builders_disk_has_room_for() {
        let block_time = Duration::from_secs(12);
        let outlook = Outlook::at_rest(block_time, 8).within(500);
        let room = |unbuilt| Gate::default().room(Instant::now(), &outlook, unbuilt);
        assert_eq!([room(0), room(499)], [Ok(500), Ok(1)]);
        assert_eq!(room(500), Err(Unavailable::NoRoom.retry_after(block_time)));
    }

    #[test]
    fn no_more_is_admitted_than_can_pass_through_the_builders_memory() {
        let outlook = Outlook::at_rest(Duration::from_secs(12), 100);
        let batches = |megabytes: u64| {
            let outlook = outlook.within_memory(megabytes * 1_000_000);
            Gate::default().room(Instant::now(), &outlook, 0).unwrap() / BATCH_ACTIONS_MAX
        };
        // A batch holds 6.5 MB for 6 s and 2 MB for 60 s, of the 204 s that are allowed.
        assert_eq!([159, 318, 10_000].map(batches), [198, 396, 3300]);
    }
}
