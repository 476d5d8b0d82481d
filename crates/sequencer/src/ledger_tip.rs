//! Follows the base ledger, on every replica, so that a new leader
//! has a fresh view at once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerStatus};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The ledger's latest status.
#[derive(Debug, Clone)]
pub struct LedgerTip {
    /// When the call that first showed this head was made. It is taken before the call, so that a
    /// reply that sat in a buffer through a pause is not fresh.
    pub asked_at: Instant,
    pub status: Arc<LedgerStatus>,
}

impl LedgerTip {
    /// Whether the height is recent enough to count a deadline from. Each call waits for the next
    /// block, so a healthy tip gets up to two blocks old. The second is for ledger elections.
    pub fn is_fresh(&self, now: Instant, block_time: Duration) -> bool {
        let age = now.saturating_duration_since(self.asked_at);
        !self.status.settings.stalled && age <= 3 * block_time + Duration::from_secs(1)
    }
}

/// Publishes each new status.
pub async fn follow(ledger: LedgerClient, tips: watch::Sender<Option<LedgerTip>>) -> Infallible {
    let mut seen: Option<LedgerStatus> = None;
    loop {
        let called_at = Instant::now();
        let answer = match &seen {
            Some(seen) => ledger.next_status(seen).await,
            None => ledger.status().await,
        };
        match &answer {
            Ok(status) => {
                tips.send_modify(|tip| {
                    let same_head =
                        tip.take().filter(|it| it.status.head.height == status.head.height);
                    let asked_at = same_head.map_or(called_at, |it| it.asked_at);
                    *tip = Some(LedgerTip { asked_at, status: Arc::new(status.clone()) });
                });
            }
            Err(error) => {
                if seen.is_some() {
                    tracing::warn!("{error}");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        seen = answer.ok();
    }
}
