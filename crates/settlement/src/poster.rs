//! Sends batches' data and groups' proofs to the ledger, while this builder leads.
//!
//! It trusts nothing that it sent. After each block or reorg it asks the ledger about every piece that
//! is still needed, and sends whatever the ledger does not have.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use veil_api::ledger::{LedgerError, LedgerStatus, Progress};
use veil_chain::{Hash, Refusal, Transaction};
use veil_proof::GroupProof;
use veil_protocol::{Encoded, PostedGroup, PublicKey, Signature, SigningKey, Statement};

use crate::outbox::{Outbox, Post};
use crate::shared::{Clearance, Setup, Shared};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Posts are sent in parallel. If they went one at a time, each would have to be replicated and
/// synced within 55 ms to fill a block.
const POSTS_AT_ONCE: usize = 8;
/// The ledger drops unsettled data when the operator's key changes, though its pieces still count as
/// included. So a group that has waited this long is sent afresh with its data, which costs no gas.
const DOUBT_BLOCKS: u32 = 3;

pub(crate) async fn run(shared: &Shared) {
    let mut poster = Poster { shared, outbox: Outbox::default(), reviewed: None, operator: None };
    loop {
        let status = shared.setup.statuses.borrow().clone().map(|tip| tip.status);
        let outcome = match status.filter(|_| shared.setup.leads()) {
            Some(status) => {
                shared.delivery.lock().begin_round(Instant::now(), status.head.height);
                poster.round(&status).await
            }
            None => Ok(0),
        };
        if outcome.is_ok() {
            shared.delivery.lock().end_round();
        }
        match outcome {
            // The pause also picks up a change of leader.
            Ok(0) => drop(tokio::time::timeout(RETRY_PAUSE, shared.news.notified()).await),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "could not post");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }
}

struct Poster<'a> {
    shared: &'a Shared,
    outbox: Outbox,
    /// The ledger's revision when it was last asked about the outbox.
    reviewed: Option<u64>,
    /// The key that signed what is in the outbox.
    operator: Option<PublicKey>,
}

impl Poster<'_> {
    /// Returns how many posts or probes it sent.
    async fn round(&mut self, status: &LedgerStatus) -> Result<usize, LedgerError> {
        let Setup { ledger, genesis, operator_keys, .. } = &self.shared.setup;
        // A builder without the key soon loses the lead.
        let Some(operator) = &operator_keys.get(&status.operator) else { return Ok(0) };
        if self.operator.replace(status.operator) != Some(status.operator) {
            self.outbox = Outbox::default();
        }
        let (mut wanted, waited) = {
            let tracker = &self.shared.state.lock().tracker;
            (tracker.to_post(), tracker.next_waited(Instant::now()))
        };
        if self.reviewed != Some(status.revision) {
            if waited > genesis.block_time() * DOUBT_BLOCKS {
                self.outbox.forget_next_group(&wanted);
            }
            let questions = self.outbox.questions(&wanted);
            let answers = ledger.progress(&questions).await?;
            note_lack_of_bond(self.shared, status, &answers);
            self.outbox.take_answers(&answers);
            self.reviewed = Some(status.revision);
        }
        let Clearance { settles_before, reorgs } = *self.shared.setup.clearance.borrow();
        wanted.retain(|(post, _)| !matches!(post, Post::Group(job) if job.end > settles_before));
        let limits = status.settings.limits;
        let mut posts = self.outbox.next_round(&wanted, limits.max_block_bytes.into());
        if reorgs.is_some() && !posts.is_empty() {
            // The answers above may be later than `status`.
            if Some(ledger.status().await?.reorgs) != reorgs {
                return Ok(0);
            }
            // A round can be held up until after a reorg and a restore, so none is enough to settle a batch.
            let data = posts.iter().filter(|post| matches!(post, Post::Data(_)));
            let first_unsent = data.map(|post| post.first_batch()).min().unwrap_or(u64::MAX);
            posts.retain(|post| !matches!(post, Post::Group(job) if job.end > first_unsent));
        }
        let (shared, started, mut bytes) = (self.shared, Instant::now(), 0);
        let mut sending =
            stream::iter(posts.clone())
                .map(|post| async move {
                    (post, send(shared, operator, post, limits.max_post_bytes).await)
                })
                .buffer_unordered(POSTS_AT_ONCE);
        while let Some((post, sent)) = sending.next().await {
            let (ids, answers, submitted) = sent?;
            note_lack_of_bond(shared, status, &answers);
            self.outbox.sent(post, ids, &answers);
            bytes += submitted;
        }
        note_sent(shared, bytes, started);
        let probe = || shared.state.lock().tracker.probe_bytes(Instant::now());
        if let Some(bytes) = posts.is_empty().then(probe).flatten() {
            // The link is tried by asking about many pieces.
            let ids = vec![Hash([0; 32]); bytes as usize / size_of::<Hash>()];
            let started = Instant::now();
            ledger.progress(&ids).await?;
            note_sent(shared, bytes, started);
            return Ok(1);
        }
        Ok(posts.len())
    }
}

fn note_lack_of_bond(shared: &Shared, status: &LedgerStatus, answers: &[Progress]) {
    if answers.iter().any(|it| matches!(it, Progress::Refused(Refusal::LatenessUnpaid { .. }))) {
        shared.delivery.lock().lacked_bond_at = Some(status.head.rollup.batches);
    }
}

fn note_sent(shared: &Shared, bytes: u64, started: Instant) {
    let took = started.elapsed();
    shared.state.lock().tracker.uplink.record(Instant::now(), bytes, took);
}

/// Returns the ids of the post's pieces, how far they have come, and the bytes that it submitted.
async fn send(
    shared: &Shared,
    operator: &Arc<SigningKey>,
    post: Post,
    limit: u32,
) -> Result<(Vec<Hash>, Vec<Progress>, u64), LedgerError> {
    let ledger = &shared.setup.ledger;
    let pieces = cut(shared, operator.clone(), post, limit).await;
    let ids: Vec<_> = pieces.iter().map(Transaction::id).collect();
    let (mut answers, mut missing) = (Vec::new(), Vec::new());
    for (piece, progress) in pieces.into_iter().zip(ledger.progress(&ids).await?) {
        match progress {
            Progress::Pending | Progress::Included { .. } => answers.push(progress),
            _ => missing.push(piece),
        }
    }
    answers.extend(ledger.submit(&missing).await?);
    let refusal = answers.iter().find_map(|answer| match answer {
        Progress::Refused(refusal) if *refusal != Refusal::AlreadyPosted => Some(refusal),
        _ => None,
    });
    if let Some(refusal) = refusal {
        tracing::warn!(batch = post.first_batch(), %refusal, "the ledger refused a piece");
    }
    Ok((ids, answers, missing.iter().map(Transaction::size).sum()))
}

/// No pieces, if the post has become final meanwhile.
async fn cut(
    shared: &Shared,
    operator: Arc<SigningKey>,
    post: Post,
    limit: u32,
) -> Vec<Transaction> {
    let Some((statements, proof)) = contents(shared, post) else { return Vec::new() };
    let cutting = shared.encoders.clone().run(move || {
        let Statement { rules, batch, .. } = &*statements[0];
        let Some((proof, endorsements)) = proof else {
            return Transaction::data_pieces(&operator, &rules.chain, batch, limit);
        };
        let GroupProof { heads, queries } = Arc::unwrap_or_clone(proof);
        let data = statements.iter().map(|it| Hash::of_upload(&it.batch.encode()).0).collect();
        let group = PostedGroup { data, heads, queries, endorsements };
        Transaction::group_pieces(&operator, &rules.chain, batch.number, &group, limit)
    });
    cutting.await.unwrap_or_default()
}

type Contents = (Vec<Arc<Statement>>, Option<(Arc<GroupProof>, Vec<Signature>)>);

fn contents(shared: &Shared, post: Post) -> Option<Contents> {
    let pending_proofs = &shared.state.lock().pending_proofs;
    match post {
        Post::Data(number) => Some((vec![pending_proofs.statements.get(&number)?.clone()], None)),
        Post::Group(job) => Some((
            pending_proofs.statements_of(&job)?,
            Some((
                pending_proofs.groups.get(&job)?.clone(),
                pending_proofs.endorsements.range(job.batches()).map(|(_, it)| *it).collect(),
            )),
        )),
    }
}
