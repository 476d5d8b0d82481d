//! Audits of a real ledger on loopback.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::{self, Fate};
use veil_auditor::{Error, Progress, Report, StateDir, Storage, Until, audit_ledger};
use veil_chain::{Limits, Transaction};
use veil_sample::Held;
use veil_store::Location;
use veil_testkit::TestAuthority;
use veil_testkit::TestLedger;
use veil_testkit::chain::{self as testing, TestRollup};

const SHORT_PATIENCE: Duration = Duration::from_secs(1);

/// A ledger with one final batch, which holds a swap.
struct Fixture {
    ledger: TestLedger,
    rollup: TestRollup,
    notes: [Held; 2],
    dir: TempDir,
}

impl Fixture {
    async fn new() -> Self {
        let (dir, genesis) = (tempfile::tempdir().unwrap(), testing::genesis());
        let ledger = TestLedger::start(dir.path(), &TestAuthority::new(dir.path()), &genesis, 1);
        let mut rollup = TestRollup::new(&dir.path().join("trees"), &genesis);
        let (deposited, deposits) = rollup.deposit(2);
        let notes = deposited.try_into().unwrap();
        let mut fixture = Self { ledger, rollup, notes, dir };
        fixture.finalize(&deposits).await;
        fixture.settle_a_swap().await;
        fixture
    }

    async fn settle_a_swap(&mut self) {
        let client = self.ledger.client();
        let arrivals = client.inbox(self.rollup.trees.state().inbox_cursor).await.unwrap();
        let inbox = arrivals.into_iter().map(|arrival| arrival.entry).collect();
        let height = client.status().await.unwrap().finalized.height;
        let (swap, successors) = self.rollup.owner.swap(&self.notes[0], &self.notes[1]);
        self.notes = successors;

        let witness = self.rollup.build(height, inbox, vec![swap]);
        let posted = tokio::task::block_in_place(|| testing::prove(&witness));
        let chain = witness.statement.rules.chain;
        self.finalize(&testing::pieces(&chain, &posted, Limits::default().max_post_bytes)).await;
    }

    async fn finalize(&self, transactions: &[Transaction]) {
        let outcomes =
            self.ledger.client().commit(transactions, ledger::Until::Final).await.unwrap();
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }

    fn scratch(&self) -> Storage {
        Storage::Scratch(Location::new(self.dir.path()))
    }

    fn state_root(&self) -> String {
        self.rollup.trees.state().root().to_string()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_ends_at_the_final_block_and_fails_without_a_ledger() {
    let mut fixture = Fixture::new().await;
    let (client, scratch) = (fixture.ledger.client(), fixture.scratch());
    let final_height = client.status().await.unwrap().finalized.height;
    let report = audit_ledger(&client, scratch, Until::CaughtUp, |_| ()).await.unwrap();
    assert!(report.valid && report.height >= final_height, "{report:?}");
    assert_eq!((report.batches, report.actions, report.state_root), (1, 1, fixture.state_root()));

    fixture.ledger.stop_replica(0).await;
    let client = client.with_patience(SHORT_PATIENCE);
    let failed = audit_ledger(&client, fixture.scratch(), Until::CaughtUp, |_| ()).await;
    assert!(matches!(failed, Err(Error::Ledger(_))), "{failed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn following_outlasts_a_reorg_and_an_outage() {
    let mut fixture = Fixture::new().await;
    let (client, scratch) = (fixture.ledger.client(), fixture.scratch());
    // Connect first, as a handshake on a busy machine may outlast the short patience.
    client.status().await.unwrap();
    let client = client.with_patience(SHORT_PATIENCE);
    let (stop, (sender, mut progress)) = (CancellationToken::new(), watch::channel(None));
    let until = Until::Cancelled(stop.clone());
    let audit = tokio::spawn(async move {
        audit_ledger(&client, scratch, until, |now| drop(sender.send_replace(Some(now)))).await
    });
    let checked = |batches| move |now: &Option<_>| matches!(now, Some(Progress::Checked(report)) if report.batches == batches);
    progress.wait_for(checked(1)).await.unwrap();

    fixture.ledger.client().reorg(&testing::key("admin"), 3, Fate::Drop).await.unwrap();
    fixture.ledger.stop_replica(0).await;
    progress.wait_for(|now| matches!(now, Some(Progress::Waiting(_)))).await.unwrap();
    fixture.ledger.start_replica(0);
    fixture.settle_a_swap().await;
    progress.wait_for(checked(2)).await.unwrap();

    stop.cancel();
    let report = audit.await.unwrap().unwrap();
    assert!(report.valid, "{report:?}");
    assert_eq!(report.state_root, fixture.state_root());
}

/// Audits with the state in `dir`. Also returns the height of each block that it told of.
async fn audit_from(fixture: &Fixture, dir: &Path) -> Result<(Report, Vec<u32>), Error> {
    let (storage, mut heights) = (Storage::Kept(StateDir::open(dir)?), Vec::new());
    let note = |progress| {
        if let Progress::Checked(report) = progress {
            heights.push(report.height);
        }
    };
    let report = audit_ledger(&fixture.ledger.client(), storage, Until::CaughtUp, note).await?;
    Ok((report, heights))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_goes_on_from_its_bookmark_and_refuses_one_that_is_damaged_or_in_use() {
    let mut fixture = Fixture::new().await;
    let dir = fixture.dir.path().join("audit");
    let (first, heights) = audit_from(&fixture, &dir).await.unwrap();
    assert_eq!((first.valid, first.batches, heights[0]), (true, 1, 1));
    let (bookmark, mut saved) = (dir.join("bookmark"), fs::read(dir.join("bookmark")).unwrap());

    fixture.settle_a_swap().await;
    for _ in 0..2 {
        let (second, heights) = audit_from(&fixture, &dir).await.unwrap();
        assert_eq!(heights, Vec::from_iter(first.height..=second.height));
        assert_eq!(
            (second.valid, second.batches, second.state_root),
            (true, 2, fixture.state_root())
        );
        // A kill leaves the set ahead of the bookmark like this.
        fs::write(&bookmark, &saved).unwrap();
    }

    let other = StateDir::open(&dir).unwrap();
    assert!(matches!(audit_from(&fixture, &dir).await, Err(Error::StateInUse(_))));
    drop(other);
    saved[100] ^= 1;
    fs::write(&bookmark, &saved).unwrap();
    assert!(matches!(audit_from(&fixture, &dir).await, Err(Error::UnusableState { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_that_goes_on_finds_that_final_blocks_were_rewritten() {
    let (first, mut rewritten) = tokio::join!(Fixture::new(), Fixture::new());
    let dir = first.dir.path().join("audit");
    let (seen, _) = audit_from(&first, &dir).await.unwrap();
    while rewritten.ledger.client().status().await.unwrap().finalized.height < seen.height {
        rewritten.settle_a_swap().await;
    }
    for _ in 0..2 {
        let (report, _) = audit_from(&rewritten, &dir).await.unwrap();
        let link = report.bad_link.expect("the other ledger has other proofs");
        assert!(link.height == seen.height && link.reason.contains("rewritten"), "{link}");
    }
}
