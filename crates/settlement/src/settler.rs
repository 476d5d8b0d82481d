//! Follows the ledger, and posts proven batches to it in order.
//!
//! It remembers nothing that it sent. After each block or reorg it asks the ledger about the batches
//! that follow the head, and sends whatever the ledger does not have.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerError, LedgerStatus, Progress};
use veil_chain::{Transaction, gas};
use veil_protocol::{ChainId, Encoded, PostedBatch, SigningKey, Statement};

use crate::pipeline::{Setup, Shared, Stage};
use crate::tracker::{LedgerView, Postage};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// One at a time, a full block would need each post replicated and synced within 90 ms.
const POSTS_AT_ONCE: usize = 4;
/// Upper bounds on what is posted, for estimates made before a proof exists.
const PROOF_BYTES: u64 = 600_000;
const ACTION_BYTES: u64 = 310;

/// A proven batch, ready for the ledger.
pub(crate) struct Post {
    number: u64,
    encoded: Vec<u8>,
    /// The status revision under which the ledger last had all of it.
    sent_under: Mutex<Option<u64>>,
}

impl Post {
    pub fn new(statement: &Statement, proof: Vec<u8>, operator: &SigningKey) -> Self {
        let posted = PostedBatch {
            batch: statement.batch.clone(),
            signature: statement.sign(operator),
            proof,
        };
        Self { number: posted.batch.number, encoded: posted.encode(), sent_under: Mutex::new(None) }
    }
}

/// At most what a batch of `actions` takes to post, however small the ledger's posts are.
pub(crate) fn postage(actions: usize) -> Postage {
    let bytes = PROOF_BYTES + ACTION_BYTES * actions as u64;
    let pieces = bytes.div_ceil(veil_chain::Limits::POST_BYTES.0.into());
    let gas = gas::of_batch(2 * actions as u64) + gas::BYTE * bytes + gas::TRANSACTION * pieces;
    Postage { bytes, fee_tokens: gas::cost(gas).into() }
}

pub(crate) async fn run(shared: &Shared) {
    tokio::join!(observe(shared), post_while_leading(shared, shared.setup.statuses.clone()));
}

async fn observe(shared: &Shared) {
    let mut statuses = shared.setup.statuses.clone();
    statuses.mark_changed();
    while statuses.changed().await.is_ok() {
        let Some(view) = statuses.borrow_and_update().as_ref().map(view_of) else { continue };
        shared.tracker.lock().observe(Instant::now(), view);
        shared.news.notify_one();
    }
}

fn view_of(status: &LedgerStatus) -> LedgerView {
    LedgerView {
        final_height: status.finalized.height.into(),
        included: status.head.rollup.batches,
        finalized: status.finalized.rollup.batches,
        block_bytes: status.settings.limits.max_block_bytes.into(),
        funds: status.operator_funds,
        stalled: status.settings.stalled,
        winding_down: status.head.bond == 0 || status.head.frozen,
    }
}

async fn post_while_leading(shared: &Shared, latest: watch::Receiver<Option<LedgerStatus>>) {
    let Setup { genesis, ledger, operator_key, .. } = &shared.setup;
    let chain = genesis.rules().chain;
    loop {
        // The pause also picks up a change of leader, and retries what failed.
        let _ = tokio::time::timeout(RETRY_PAUSE, shared.news.notified()).await;
        let status = latest.borrow().clone();
        let Some(status) = status.filter(|_| *shared.setup.leading.borrow()) else { continue };
        let limit = status.settings.limits.max_post_bytes;
        let (chain, revision) = (&chain, Some(status.revision));
        let mut posts = to_post(shared);
        posts.retain(|post| *post.sent_under.lock() != revision);
        let sending =
            stream::iter(posts).map(Ok).try_for_each_concurrent(POSTS_AT_ONCE, |post| async move {
                let sent = send(ledger, operator_key, chain, &post, limit).await;
                sent.map(|()| *post.sent_under.lock() = revision)
                    .map_err(|error| (post.number, error))
            });
        if let Err((batch, error)) = sending.await {
            tracing::warn!(batch, %error, "could not post");
        }
    }
}

fn to_post(shared: &Shared) -> Vec<Arc<Post>> {
    let tracker = shared.tracker.lock();
    let posts = tracker.to_post().map_while(|batch| match &batch.contents {
        Stage::Proven(post) => Some(post.clone()),
        Stage::Sealed(_) => None,
    });
    posts.collect()
}

async fn send(
    ledger: &LedgerClient,
    operator: &SigningKey,
    chain: &ChainId,
    post: &Arc<Post>,
    limit: u32,
) -> Result<(), LedgerError> {
    // Hashing a megabyte twice would hold up the receipts that share this thread.
    let (operator, chain, whole) = (operator.clone(), *chain, post.clone());
    let cut = move || Transaction::pieces(&operator, &chain, whole.number, &whole.encoded, limit);
    let stopping = |_| LedgerError::Unavailable("this process is stopping".into());
    let pieces = tokio::task::spawn_blocking(cut).await.map_err(stopping)?;
    let ids: Vec<_> = pieces.iter().map(Transaction::id).collect();
    let known = ledger.progress(&ids).await?;
    // The ledger keeps only a few half-posted proofs of a batch, so even a final piece may be gone.
    // Sending one that it still has costs no gas.
    let missing: Vec<_> = (pieces.into_iter().zip(known))
        .filter(|(_, progress)| !matches!(progress, Progress::Pending | Progress::Included { .. }))
        .map(|(piece, _)| piece)
        .collect();
    for progress in ledger.submit(&missing).await? {
        if let Progress::Refused(refusal) = progress {
            tracing::warn!(batch = post.number, %refusal, "the ledger refused a piece");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use veil_api::ledger::Until;
    use veil_testkit::TestAuthority;
    use veil_testkit::TestLedger;
    use veil_testkit::chain::{self as testing, TestRollup, key};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_half_posted_batch_that_other_proofs_have_pushed_out_is_posted_again() {
        let (dir, genesis) = (tempfile::tempdir().unwrap(), testing::genesis());
        let replicas = TestLedger::start(dir.path(), &TestAuthority::new(dir.path()), &genesis, 1);
        let (ledger, chain, operator) = (replicas.client(), genesis.rules().chain, key("operator"));
        let mut rollup = TestRollup::new(&dir.path().join("rollup"), &genesis);
        let (notes, deposits) = rollup.deposit(2);
        ledger.commit(&deposits, Until::Final).await.unwrap();
        let inbox = ledger.inbox(0).await.unwrap().iter().map(|arrival| arrival.entry).collect();
        let swap = rollup.owner.swap(&notes[0], &notes[1]).0;
        let witness =
            rollup.build(ledger.status().await.unwrap().finalized.height, inbox, vec![swap]);
        let post =
            Arc::new(Post::new(&witness.statement, testing::prove(&witness).proof, &operator));

        let limit = post.encoded.len() as u32 / 2 + 500;
        let others = (0..4).map(|variant| vec![variant; post.encoded.len()]);
        let first_halves = [post.encoded.clone()].into_iter().chain(others);
        let first_halves: Vec<_> = first_halves
            .map(|encoded| Transaction::pieces(&operator, &chain, 0, &encoded, limit).remove(0))
            .collect();
        ledger.commit(&first_halves, Until::Final).await.unwrap();

        let mut status = ledger.status().await.unwrap();
        assert_eq!(status.head.rollup.batches, 0);
        for _ in 0..30 {
            send(&ledger, &operator, &chain, &post, limit).await.unwrap();
            status = ledger.next_status(&status).await.unwrap();
        }
        assert_eq!(status.head.rollup.batches, 1);
    }
}
