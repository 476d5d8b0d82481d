//! Keeps watch on the base ledger, on every replica, so that a new leader has a fresh view at once.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_protocol::{Height, Unavailable};

use crate::book::State;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// More than can pass while a sighting is fresh, even at the shortest block time.
const LAG_BLOCKS_MAX: Height = 10;

/// What was final on the ledger at some moment after `asked_at`.
#[derive(Debug, Clone, Copy)]
pub struct Sighting {
    /// Taken before the call, so that a reply that sat in a buffer through a pause is not fresh.
    asked_at: Instant,
    pub height: Height,
    stalled: bool,
    pub final_batches: u64,
    pub inbox_entries: u64,
    /// At the head. Only what the log has sealed is ever posted, so the log has no fewer.
    included_batches: u64,
    included_nullifiers: u64,
    pub late_batches: u64,
    pub short_of_room: bool,
}

impl Sighting {
    /// Whether the height is recent enough to count a deadline from. Each call waits for the next
    /// block, so a healthy sighting gets up to two blocks old. The second is for ledger elections.
    pub fn is_fresh(&self, now: Instant, block_time: Duration) -> bool {
        !self.stalled
            && now.saturating_duration_since(self.asked_at)
                <= 3 * block_time + Duration::from_secs(1)
    }

    /// Which of the two has gone back to an earlier copy of its data, if either has.
    pub fn mismatch(&self, logged: &State, block_time: Duration) -> Option<Unavailable> {
        // An old copy seals its open batch under a number that is taken, with fewer actions.
        if self.included_batches > logged.open.number
            || self.included_nullifiers > logged.nullifiers
        {
            return Some(Unavailable::BehindLedger);
        }
        // The leader may have seen a few blocks more than this replica has.
        let lost_blocks = self.height + LAG_BLOCKS_MAX < logged.height;
        let lost_batches = self.included_batches < logged.final_batches;
        let is_current = self.is_fresh(Instant::now(), block_time);
        (is_current && (lost_blocks || lost_batches)).then_some(Unavailable::LedgerRolledBack)
    }
}

/// Publishes a sighting for every block, for as long as anyone listens.
pub async fn follow(
    ledger: LedgerClient,
    sightings: watch::Sender<Option<Sighting>>,
    statuses: watch::Sender<Option<LedgerStatus>>,
) {
    let mut seen: Option<LedgerStatus> = None;
    while !sightings.is_closed() {
        let asked_at = Instant::now();
        let status = match &seen {
            Some(seen) => ledger.next_status(seen).await,
            None => ledger.status().await,
        };
        match &status {
            Ok(LedgerStatus { head, finalized, settings, late_batches, short_of_room, .. }) => {
                sightings.send_replace(Some(Sighting {
                    asked_at,
                    stalled: settings.stalled,
                    height: finalized.height,
                    final_batches: finalized.rollup.batches,
                    inbox_entries: finalized.inbox_entries,
                    included_batches: head.rollup.batches,
                    included_nullifiers: head.rollup.nullifiers,
                    late_batches: *late_batches,
                    short_of_room: *short_of_room,
                }));
            }
            Err(error) => {
                if seen.is_some() {
                    tracing::warn!("{error}");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        seen = status.ok();
        if seen.is_some() {
            statuses.send_replace(seen.clone());
        }
    }
}
