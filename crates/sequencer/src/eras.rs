//! Names eras so that a log can tell when a copy of it has run in another place.
//!
//! A memo shows only that a disk is the latest on its own machine. But copies have no memos, so they
//! begin with a break. The upper half of an era counts breaks, and the ledger's replicas are told that
//! count before the era begins. A log whose count is lower than theirs has therefore been left behind.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use veil_api::ledger::LedgerClient;
use veil_market::{DATE_LEAD_MAX, Era};
use veil_rpc::release::{THIRD_LEVEL, format_level};

use crate::core::Summary;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TELLING_INTERVAL: Duration = Duration::from_secs(10);

/// Clones share it.
#[derive(Clone)]
pub struct Eras {
    ledger: LedgerClient,
    /// The greatest count that the ledger has given since this replica started.
    counted: watch::Sender<Option<u32>>,
}

impl Eras {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger, counted: watch::Sender::default() }
    }

    /// Keeps the count at hand, so that a change of leader need not wait for the ledger. That also
    /// passes it on to the ledger's new replicas.
    pub async fn keep_telling(self, summary: watch::Receiver<Option<Summary>>) -> Infallible {
        loop {
            // An era of release 0.6.0 is wholly random, so it counts only once no other such can follow.
            let counts = |it: &&Summary| it.table.is_settled && format_level() >= THIRD_LEVEL;
            let own = summary.borrow().as_ref().filter(counts).map(|it| it.table.status.era);
            self.tell(own.map_or(0, count_of)).await;
            sleep(TELLING_INTERVAL).await;
        }
    }

    /// Whether no log has had a break after the one that began `era`. It waits for the ledger's first answer.
    pub async fn is_latest(&self, era: Era) -> bool {
        let counted = self.counted.subscribe().wait_for(Option::is_some).await.map(|it| *it);
        counted.expect("this holds the sender") <= Some(count_of(era))
    }

    /// The era that follows `era` at a break, once that may be logged. A replica that no longer `leads`
    /// gets none, as its count could pass its successor's.
    pub async fn after_break(&self, era: Era, leads: impl Fn() -> bool) -> Option<Era> {
        let may_begin_at = Instant::now() + DATE_LEAD_MAX;
        let count = self.tell(0).await.max(count_of(era)).saturating_add(1);
        if !leads() {
            return None;
        }
        self.tell(count).await;
        sleep_until(may_begin_at).await;
        Some(with_count(count))
    }

    /// Asks until a majority answers.
    async fn tell(&self, count: u32) -> u32 {
        let count = count.max(self.counted.borrow().unwrap_or(0));
        loop {
            if let Some(counted) = self.ledger.exchange_break_counts(count).await {
                self.counted.send_modify(|known| *known = Some(counted).max(*known));
                return counted;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// The era that follows `era` if a leader that has had no break learns of a loss. Its fence shows that to others.
pub fn after_loss(era: Era) -> Era {
    with_count(count_of(era))
}

fn count_of(era: Era) -> u32 {
    (era.0 >> 32) as u32
}

fn with_count(count: u32) -> Era {
    Era(u64::from(count) << 32 | u64::from(rand::random::<u32>()))
}

#[cfg(test)]
mod tests {
    use veil_rpc::Role;
    use veil_testkit::{TestAuthority, TestLedger};

    use super::*;
    use crate::testing::Bench;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_break_in_any_copy_outdates_the_others_and_comes_after_every_date_that_it_can_lose() {
        let dir = tempfile::tempdir().unwrap();
        let authority = TestAuthority::new(dir.path());
        let ledger = TestLedger::start(dir.path(), &authority, &Bench::new().genesis, 1);
        let identity = authority.identity(Role::Sequencer);
        let start = async || {
            let eras = Eras::new(LedgerClient::new(ledger.urls(), Some(&identity)).unwrap());
            eras.tell(0).await;
            eras
        };
        let backup = start().await.after_break(Era(0), || true).await.unwrap();
        let first = start().await.after_break(backup, || true).await.unwrap();
        assert_eq!(start().await.after_break(first, || false).await, None);
        assert!(start().await.is_latest(first).await);
        assert!(start().await.is_latest(after_loss(first)).await);

        let (elsewhere, elected) = (start().await, Instant::now());
        let second = elsewhere.after_break(backup, || true).await.unwrap();
        assert!(elected.elapsed() >= DATE_LEAD_MAX, "a lost id can be dated after the break");
        let returned = start().await;
        assert!(!returned.is_latest(first).await && returned.is_latest(second).await);
    }
}
