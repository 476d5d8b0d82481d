//! Keeps watch on the base ledger, on every replica, so that a new leader has a fresh view at once.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_protocol::Height;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What was final on the ledger at some moment after `asked_at`.
#[derive(Debug, Clone, Copy)]
pub struct Sighting {
    /// Taken before the call, so that a reply that sat in a buffer through a pause is not fresh.
    asked_at: Instant,
    pub height: Height,
    stalled: bool,
    pub final_batches: u64,
    pub inbox_entries: u64,
}

impl Sighting {
    /// Whether the height is recent enough to count a deadline from. Each call waits for the next
    /// block, so a healthy sighting gets up to two blocks old. The second is for ledger elections.
    pub fn is_fresh(&self, now: Instant, block_time: Duration) -> bool {
        !self.stalled
            && now.saturating_duration_since(self.asked_at)
                <= 3 * block_time + Duration::from_secs(1)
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
            Ok(LedgerStatus { finalized, settings, .. }) => {
                sightings.send_replace(Some(Sighting {
                    asked_at,
                    stalled: settings.stalled,
                    height: finalized.height,
                    final_batches: finalized.rollup.batches,
                    inbox_entries: finalized.inbox_entries,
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
