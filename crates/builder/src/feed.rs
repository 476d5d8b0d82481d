//! Takes the sealed batches in order: from the builders before it in line, or else from sequencers.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{pending, select_all};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tonic::{Code, Status, Streaming};
use veil_api::building::proto::{FollowRequest, Piece};
use veil_api::building::{BuilderStub, Endorsed, LANES, SealedBatch};
use veil_node::LedgerTip;
use veil_protocol::{BatchOutline, Encoded};
use veil_rpc::Identity;

use crate::patience::Patience;
use crate::relay::Relay;
use crate::rollback_evidence::RollbackEvidence;
use crate::sequencers::Sequencers;

/// Another builder is left when a batch is this late, so that a slow one does not set the pace.
const LAG_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A source that is no longer the best, as when it has become the leader, is left after this long.
const SOURCE_TERM: Duration = Duration::from_secs(10);
/// More than there are sequencers, so that each is tried in turn.
const FAILURES_KEPT: usize = 8;

/// Where batches can come from, and go on to.
#[derive(Clone)]
pub struct Sources {
    pub sequencers: Arc<Sequencers>,
    pub identity: Identity,
    pub statuses: watch::Receiver<Option<LedgerTip>>,
    pub relay: Relay,
    pub rollback_evidence: RollbackEvidence,
}

#[derive(Debug, Clone, PartialEq)]
enum Source {
    Builder(String),
    Sequencer(usize),
}

/// Every [`LANES`]th batch.
struct Lane {
    sources: Sources,
    next: u64,
    /// This lane's batch before `next`. Each new source must agree with it, as sequencers that were
    /// restored or rebuilt may have sealed other batches under the same numbers.
    last: Option<BatchOutline>,
    /// The pieces of the latest batch to come, but for its last. A new source sends only the rest.
    held: Vec<Bytes>,
    following: Option<Following>,
    /// The sources that have failed since the last batch came, the latest first.
    failed: Vec<Source>,
    /// A count of batches that the sequencers had stored, and when.
    goal: (u64, Instant),
    /// How long to wait for a source that sends nothing of a batch that some sequencer has.
    patience: Patience,
}

struct Following {
    source: Source,
    since: Instant,
    pieces: Streaming<Piece>,
}

/// Fails once the builder must start again from the ledger.
pub async fn run(
    sources: Sources,
    first: u64,
    fetched: mpsc::Sender<Endorsed>,
) -> io::Result<Infallible> {
    let relay = sources.relay.clone();
    relay.restart(first, sources.sequencers.rebuilt_at());
    sources.rollback_evidence.restart();
    let (lanes, mut arrivals): (Vec<_>, Vec<_>) = (first..first + LANES)
        .map(|next| {
            let (arrived, arrivals) = mpsc::channel(1);
            (Box::pin(Lane::new(sources.clone(), next).run(arrived)), arrivals)
        })
        .unzip();
    let merging = async {
        loop {
            for lane in &mut arrivals {
                let Some(batch) = lane.recv().await else { return pending().await };
                relay.add(batch.clone());
                let _ = fetched.send(batch).await;
            }
        }
    };
    tokio::select! {
        biased;
        (failure, ..) = select_all(lanes) => failure,
        never = merging => never,
    }
}

impl Lane {
    fn new(sources: Sources, next: u64) -> Self {
        let (goal, patience) = ((next, Instant::now()), Patience::new());
        Self {
            sources,
            next,
            last: None,
            held: Vec::new(),
            following: None,
            failed: Vec::new(),
            goal,
            patience,
        }
    }

    async fn run(mut self, arrived: mpsc::Sender<Endorsed>) -> io::Result<Infallible> {
        loop {
            let _ = arrived.send(self.next().await?).await;
        }
    }

    async fn next(&mut self) -> io::Result<Endorsed> {
        if self.next >= self.goal.0 {
            self.goal = (self.sources.sequencers.stored_batches(), Instant::now());
        }
        let (best, is_late) = (self.best_source(), self.is_late());
        self.following.take_if(|it| match it.source {
            Source::Builder(_) if is_late => true,
            _ => it.source != best && it.since.elapsed() > SOURCE_TERM,
        });
        loop {
            let source = self.following.as_ref().map(|it| it.source.clone());
            let source = source.unwrap_or_else(|| self.best_source());
            match self.read(source.clone()).await {
                Ok((outline, batch)) if outline.number == self.next => {
                    (self.next, self.last) = (self.next + LANES, Some(outline));
                    self.sources.rollback_evidence.add((outline, batch.endorsement));
                    self.failed.clear();
                    self.patience.note_whole_batch();
                    return Ok(batch);
                }
                Ok((outline, _)) if Some(outline) == self.last => {}
                Ok(_) => return Err(io::Error::other("the sequencers have replaced a batch")),
                Err(status) => {
                    tracing::debug!(
                        ?source,
                        reason = status.message(),
                        "turning to another source"
                    );
                    if status.code() == Code::DeadlineExceeded {
                        self.patience.note_silence();
                        if self.patience.is_strained() {
                            tracing::warn!(
                                "batches are slow to come; check the links to the sequencers"
                            );
                        }
                    }
                    self.failed.truncate(FAILURES_KEPT - 1);
                    self.failed.insert(0, source);
                    // One sequencer may lack a batch that another still has.
                    if self.is_final() && self.failed.contains(&self.best_source()) {
                        return Err(io::Error::other(
                            "the ledger has settled batches that it lacks",
                        ));
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    fn is_late(&self) -> bool {
        self.next < self.goal.0 && self.goal.1.elapsed() > LAG_MAX
    }

    fn is_final(&self) -> bool {
        let tip = self.sources.statuses.borrow();
        tip.as_ref().is_some_and(|tip| self.next < tip.status.finalized.rollup.batches)
    }

    fn best_source(&self) -> Source {
        let failures = |source: &Source| self.failed.iter().filter(|it| *it == source).count();
        let (sequencers, lane) = (&self.sources.sequencers, (self.next % LANES) as usize);
        match sequencers.upstream(lane).map(Source::Builder) {
            Some(builder) if failures(&builder) == 0 && !self.is_late() => builder,
            _ => Source::Sequencer(sequencers.source(lane, |it| failures(&Source::Sequencer(it)))),
        }
    }

    /// The next batch, or the one before it from a new source.
    async fn read(&mut self, source: Source) -> Result<(BatchOutline, Endorsed), Status> {
        let from = self.last.map_or(self.next, |last| last.number);
        let begun = self.held.first().and_then(|start| SealedBatch::outline_of(start).ok());
        // What it holds of the next batch came from a source that agreed with the one before.
        let mut must_resume = self.following.is_none()
            && from != self.next
            && begun.is_some_and(|outline| outline.number == self.next);
        let mut following = match self.following.take() {
            Some(following) => following,
            None => {
                let from = if must_resume { self.next } else { from };
                self.unless_silent(self.follow(source, from)).await?
            }
        };
        let (batch, endorsement) = loop {
            let asked_at = Instant::now();
            let piece = self.unless_silent(following.pieces.message()).await?;
            let piece = piece.ok_or_else(|| Status::unavailable("the source is stopping"))?;
            match piece.offset {
                0 => self.held.clear(),
                // A batch's first piece also waits for it to be sealed.
                _ => self.patience.note_gap(asked_at.elapsed()),
            }
            let held_bytes: usize = self.held.iter().map(Bytes::len).sum();
            let starts_afresh = std::mem::take(&mut must_resume) && piece.offset == 0;
            if starts_afresh
                || piece.offset != held_bytes as u64
                || held_bytes > SealedBatch::FORMAT.bytes_max
            {
                self.held.clear();
                return Err(Status::aborted("a piece does not fit those before it"));
            }
            match piece.endorsement {
                Some(endorsement) => {
                    break ([&self.held[..], &[piece.bytes]].concat().concat(), endorsement);
                }
                None => self.held.push(piece.bytes),
            }
        };
        let outline = SealedBatch::outline_of(&batch)?;
        if ![from, self.next].contains(&outline.number) {
            return Err(Status::not_found("the sequencer no longer has the batch"));
        }
        // One that the ledger would refuse must not be kept, as it would hold up every later batch.
        let (endorsement, seal) = borsh::from_slice(&endorsement)?;
        let batch = Endorsed { batch: batch.into(), endorsement, seal };
        let tip = self.sources.statuses.borrow().clone();
        if !tip.is_some_and(|tip| batch.is_genuine(&tip.status.charter)) {
            return Err(Status::unavailable("the batch is not as its receipt key signed it"));
        }
        let is_fenced = |tip: &LedgerTip| {
            let last = &tip.status.finalized.rollup;
            outline.number >= last.batches && outline.height < last.height
        };
        if self.sources.statuses.borrow().as_ref().is_some_and(is_fenced) {
            return Err(Status::unavailable("the source's batches have been given up"));
        }
        self.following = Some(following);
        Ok((outline, batch))
    }

    async fn follow(&self, source: Source, from: u64) -> Result<Following, Status> {
        let Sources { sequencers, identity, .. } = &self.sources;
        let request = FollowRequest::new(from, sequencers.rebuilt_at(), &self.held.concat());
        let pieces = match &source {
            Source::Sequencer(member) => sequencers.stub(*member).follow(request).await?,
            Source::Builder(url) => {
                let channel = url.parse().and_then(|url| veil_rpc::channel(&url, Some(identity)));
                let channel = channel.map_err(|error| Status::internal(error.to_string()))?;
                BuilderStub::new(channel).follow(request).await?
            }
        };
        Ok(Following { source, since: Instant::now(), pieces: pieces.into_inner() })
    }

    async fn unless_silent<T>(
        &self,
        step: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let overdue = async {
            self.sources.sequencers.has_stored(self.next).await;
            sleep(self.patience.time()).await;
        };
        tokio::select! {
            biased;
            done = step => done,
            () = overdue => Err(Status::deadline_exceeded("the source is silent")),
        }
    }
}
