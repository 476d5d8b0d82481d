//! Follows the base ledger, and keeps a node's list of revoked certificates in step with its charter.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerStatus, trust_in};
use veil_rpc::{Identity, Trust};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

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

pub(crate) async fn follow(
    ledger: LedgerClient,
    identity: Identity,
    tips: watch::Sender<Option<LedgerTip>>,
) -> Infallible {
    // These run side by side, so that a disk that hangs neither makes the ledger look stalled
    // nor keeps a revocation out.
    tokio::select! {
        biased;
        never = hold_trust(&identity, tips.subscribe()) => never,
        never = store_trust(&identity, tips.subscribe()) => never,
        never = keep_tip(ledger, &tips) => never,
    }
}

async fn keep_tip(ledger: LedgerClient, tips: &watch::Sender<Option<LedgerTip>>) -> Infallible {
    let mut seen: Option<Arc<LedgerStatus>> = None;
    loop {
        let called_at = Instant::now();
        let answer = match seen.take() {
            Some(seen) => {
                // A ledger that has gone back has a lower revision.
                let is_news = |status: &LedgerStatus| status.revision != seen.revision;
                let next = or_by_polling(ledger.next_status(&seen), || ledger.status(), is_news);
                next.await.inspect_err(|it| tracing::warn!("{it}"))
            }
            None => ledger.status().await,
        };
        let Ok(status) = answer.map(Arc::new) else {
            tokio::time::sleep(RETRY_PAUSE).await;
            continue;
        };
        tips.send_modify(|tip| {
            let same_head = tip.take().filter(|it| it.status.head.height == status.head.height);
            let asked_at = same_head.map_or(called_at, |it| it.asked_at);
            *tip = Some(LedgerTip { asked_at, status: status.clone() });
        });
        seen = Some(status);
    }
}

async fn hold_trust(
    identity: &Identity,
    mut tips: watch::Receiver<Option<LedgerTip>>,
) -> Infallible {
    loop {
        identity.hold(&next_trust(&mut tips).await);
    }
}

/// Stores the revoked certificates at every tip, so that a damaged or lost file is repaired.
async fn store_trust(
    identity: &Identity,
    mut tips: watch::Receiver<Option<LedgerTip>>,
) -> Infallible {
    loop {
        let (own, trust) = (identity.clone(), next_trust(&mut tips).await);
        match veil_host::blocking(move || own.adopt(&trust)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::error!("revoked certificates may still work: {error}"),
            Err(crash) => tracing::error!("{crash}"),
        }
    }
}

async fn next_trust(tips: &mut watch::Receiver<Option<LedgerTip>>) -> Trust {
    loop {
        tips.changed().await.expect("the sender outlives this");
        let status = tips.borrow_and_update().as_ref().map(|tip| tip.status.clone());
        if let Some(status) = status.filter(|it| it.charter.revision > 0) {
            return trust_in(&status.charter);
        }
    }
}

/// A call that waits for news takes seconds to notice that its replica hangs, and a tip may go stale
/// sooner. So this also keeps asking in a way that turns to another replica at once.
async fn or_by_polling<T, E, F: Future<Output = Result<T, E>>>(
    waiting: impl Future<Output = Result<T, E>>,
    ask: impl Fn() -> F,
    is_news: impl Fn(&T) -> bool,
) -> Result<T, E> {
    let polling = async {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(news) = ask().await.ok().filter(&is_news) {
                return Ok(news);
            }
        }
    };
    tokio::select! {
        biased;
        news = waiting => news,
        news = polling => news,
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_block_is_found_while_the_replica_that_was_to_tell_of_it_hangs() {
        let start = tokio::time::Instant::now();
        let height = || ready(Ok::<_, ()>(start.elapsed().as_secs() / 3));
        assert_eq!(or_by_polling(pending(), height, |it| *it > 0).await, Ok(1));
        assert_eq!(start.elapsed().as_secs(), 3);
    }
}
