//! Takes the sealed batches in order, from whichever sequencer gives them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;
use tonic::{Status, Streaming};
use veil_api::building::SealedBatch;
use veil_api::building::proto::{FollowRequest, Piece};
use veil_api::ledger::LedgerStatus;
use veil_protocol::{BatchOutline, Encoded, Signature};
use veil_settlement::Pipeline;

use crate::sequencers::Sequencers;

/// A source is left when it sends nothing for this long of a batch that some sequencer has.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A source that is no longer the best, as when it has become the leader, is left after this long.
const SOURCE_TERM: Duration = Duration::from_secs(10);
/// More than there are sequencers, so that each is tried in turn.
const FAILURES_KEPT: usize = 8;

pub struct Feed {
    sequencers: Arc<Sequencers>,
    pipeline: Pipeline,
    statuses: watch::Receiver<Option<LedgerStatus>>,
    next: u64,
    /// The batch before `next`. Each new source must agree with it, as sequencers that were
    /// restored or rebuilt may have sealed other batches under the same numbers.
    last: Option<BatchOutline>,
    source: Option<Source>,
    /// The sources that have failed since the last batch came, the latest first.
    failed: Vec<usize>,
}

struct Source {
    member: usize,
    since: Instant,
    pieces: Streaming<Piece>,
}

impl Feed {
    pub fn new(
        sequencers: Arc<Sequencers>,
        pipeline: Pipeline,
        statuses: watch::Receiver<Option<LedgerStatus>>,
        next: u64,
    ) -> Self {
        Self { sequencers, pipeline, statuses, next, last: None, source: None, failed: Vec::new() }
    }

    /// Fails only if the builder must start again from the ledger.
    pub async fn next(&mut self) -> io::Result<SealedBatch> {
        let best = self.sequencers.source(&[]).0;
        self.source.take_if(|it| it.member != best && it.since.elapsed() > SOURCE_TERM);
        loop {
            match self.read().await {
                Ok((batch, endorsement)) if batch.outline.number == self.next => {
                    self.pipeline.batch_started(self.next);
                    self.pipeline.batch_endorsed(self.next, endorsement);
                    (self.next, self.last) = (self.next + 1, Some(batch.outline));
                    self.failed.clear();
                    return Ok(batch);
                }
                Ok((batch, _)) if Some(batch.outline) == self.last => {}
                Ok(_) => return Err(io::Error::other("the sequencers have replaced a batch")),
                Err(_) if self.final_batches() > self.next => {
                    return Err(io::Error::other("the ledger has settled batches that it lacks"));
                }
                Err(status) => {
                    tracing::debug!(reason = status.message(), "turning to another sequencer");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    fn final_batches(&self) -> u64 {
        self.statuses.borrow().as_ref().map_or(0, |status| status.finalized.rollup.batches)
    }

    /// The next batch, or the one before it from a new source.
    async fn read(&mut self) -> Result<(SealedBatch, Signature), Status> {
        let (member, mut stub) = self.sequencers.source(&self.failed);
        let current = self.source.take();
        // It counts as failed until the next batch has come.
        self.failed.truncate(FAILURES_KEPT - 1);
        self.failed.insert(0, current.as_ref().map_or(member, |source| source.member));
        let from = self.next - u64::from(self.last.is_some());
        let mut source = match current {
            Some(source) => source,
            None => {
                let pieces = self.unless_silent(stub.follow(FollowRequest { from })).await?;
                Source { member, since: Instant::now(), pieces: pieces.into_inner() }
            }
        };
        let mut bytes = Vec::new();
        let endorsement = loop {
            let piece = self.unless_silent(source.pieces.message()).await?;
            let piece = piece.ok_or_else(|| Status::unavailable("the sequencer is stopping"))?;
            bytes.extend_from_slice(&piece.bytes);
            if piece.endorsement.is_some() || bytes.len() > SealedBatch::FORMAT.bytes_max {
                break piece.endorsement.unwrap_or_default();
            }
        };
        let batch = SealedBatch::decode(&bytes).map_err(|it| Status::internal(it.to_string()))?;
        if !(from..=self.next).contains(&batch.outline.number) {
            return Err(Status::not_found("the sequencer no longer has the batch"));
        }
        // One that the ledger would refuse must not be kept, as it would hold up every later batch.
        let endorsement = borsh::from_slice(&endorsement)?;
        let holds =
            |status: &LedgerStatus| batch.outline.is_endorsed(&status.charter, &endorsement);
        if !self.statuses.borrow().as_ref().is_some_and(holds) {
            return Err(Status::unavailable("the sequencer lacks the batch's receipt key"));
        }
        self.source = Some(source);
        Ok((batch, endorsement))
    }

    async fn unless_silent<T>(
        &self,
        step: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let overdue = async {
            self.sequencers.has_stored(self.next).await;
            self.pipeline.batch_started(self.next);
            sleep(SILENCE_MAX).await;
        };
        tokio::select! {
            biased;
            done = step => done,
            () = overdue => Err(Status::deadline_exceeded("the sequencer is silent")),
        }
    }
}
