//! Names eras so that a log can tell when a copy of it has run in another place.
//!
//! A memo shows only that a disk is the latest on its own machine. But copies have no memos, so they
//! begin with a break. The upper half of an era counts breaks, and the ledger's replicas are told that
//! count before the era begins. A log whose count is lower than theirs has therefore been left behind.
//!
//! That needs one ledger. If it has stopped too, the whole cluster may have run elsewhere, and only the operator
//! knows. Such a *stop* begins an era as well, whose name says that the operator may resume its orders.

use std::convert::Infallible;
use std::time::Duration;

use futures::TryFutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use veil_api::ledger::{LedgerClient, proto::BreakCount};
use veil_market::{DATE_LEAD_MAX, Era};
use veil_rpc::release::{THIRD_LEVEL, format_level};

use crate::core::Summary;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TELLING_INTERVAL: Duration = Duration::from_secs(10);
/// A ledger's replica that has restarted vouches for nothing until the leader has called it.
const VOUCHING_INTERVAL: Duration = Duration::from_millis(250);
/// These bits of an era's lower half are all set if the operator may resume its suspended orders.
const RESUMABLE: u64 = 0xfff0_0000;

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
    pub async fn keep_telling(self, mut summary: watch::Receiver<Option<Summary>>) -> Infallible {
        loop {
            let era = settled_era(&summary.borrow());
            if self.tell_era(era).await.is_none() {
                sleep(RETRY_PAUSE).await;
            } else if era.is_some() {
                sleep(VOUCHING_INTERVAL).await;
            } else {
                let settled = summary.wait_for(|it| settled_era(it).is_some()).map_ok(drop);
                if let Ok(Err(_)) = timeout(TELLING_INTERVAL, settled).await {
                    return std::future::pending().await;
                }
            }
        }
    }

    /// For a replica that is stopping. The ledger may have restarted a moment ago.
    pub async fn tell_once_more(&self, summary: &watch::Receiver<Option<Summary>>) {
        let era = settled_era(&summary.borrow());
        if era.is_some() {
            let _ = timeout(VOUCHING_INTERVAL, self.tell_era(era)).await;
        }
    }

    async fn tell_era(&self, settled: Option<Era>) -> Option<BreakCount> {
        // An era of release 0.6.0 is wholly random, so it counts only once no other such can follow.
        let count = settled.filter(|_| format_level() >= THIRD_LEVEL).map_or(0, count_of);
        self.tell_once(count, settled.is_some()).await
    }

    /// Whether a majority of the ledger has run ever since a leader was sure of its era. It waits for the ledger.
    pub async fn has_ledger_kept_running(&self) -> bool {
        !self.tell(0).await.is_unvouched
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
        let count = self.tell(0).await.count.max(count_of(era)).saturating_add(1);
        if !leads() {
            return None;
        }
        self.tell(count).await;
        sleep_until(may_begin_at).await;
        Some(with_count(count))
    }

    /// Asks until a majority answers.
    async fn tell(&self, count: u32) -> BreakCount {
        loop {
            if let Some(heard) = self.tell_once(count, false).await {
                return heard;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn tell_once(&self, count: u32, is_sure: bool) -> Option<BreakCount> {
        let count = count.max(self.counted.borrow().unwrap_or(0));
        let told = BreakCount { count, is_unvouched: !is_sure };
        let heard = self.ledger.exchange_break_counts(told).await?;
        self.counted.send_modify(|known| *known = Some(heard.count).max(*known));
        Some(heard)
    }
}

/// The era that follows `era` at a stop, once that may be logged. The count stays, as these disks are the
/// only ones with memos of it. The operator resumes all rows or none, so that must be right for those
/// that were `suspended` already.
pub async fn after_stop(era: Era, suspended: u64) -> Era {
    sleep(DATE_LEAD_MAX).await;
    let mark = if suspended == 0 || is_resumable(era) { RESUMABLE } else { 0 };
    let mut drawn = std::iter::repeat_with(|| Era(with_count(count_of(era)).0 | mark));
    drawn.find(|next| *next != era).expect("it draws for ever")
}

/// Whether only stops have suspended the orders of `era`.
pub fn is_resumable(era: Era) -> bool {
    era.0 & RESUMABLE == RESUMABLE
}

/// The era that follows `era` if a leader that has had no break learns of a loss. Its fence shows that to others.
pub fn after_loss(era: Era) -> Era {
    with_count(count_of(era))
}

/// `None` unless the replica leads, and is sure of its era.
fn settled_era(summary: &Option<Summary>) -> Option<Era> {
    summary.as_ref().filter(|it| it.table.is_settled).map(|it| it.table.status.era)
}

fn count_of(era: Era) -> u32 {
    (era.0 >> 32) as u32
}

fn with_count(count: u32) -> Era {
    Era(u64::from(count) << 32 | rand::random_range(0..RESUMABLE))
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

        assert!(!returned.has_ledger_kept_running().await, "only a leader that is sure vouches");
        elsewhere.tell_once(0, true).await.unwrap();
        assert!(returned.has_ledger_kept_running().await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_operator_may_resume_only_what_no_break_has_suspended() {
        let broken = with_count(7);
        let stopped = after_stop(broken, 0).await;
        let eras = [broken, stopped, after_stop(stopped, 1).await, after_stop(broken, 1).await];
        assert_eq!(eras.map(is_resumable), [false, true, true, false]);
        assert_eq!(eras.map(count_of), [7; 4]);
    }
}
