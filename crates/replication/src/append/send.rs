//! The leader's end of an append call.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, AppendResult};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::window::Window;
use crate::peers::Peer;
use crate::types::Types;
use crate::wire::{Append, Frame, Piece, Progress, Verdict};
use crate::{EntryShortener, Tuning};

/// Larger pieces would save nothing, and would delay the news of their arrival.
const PIECE_BYTES_MAX: usize = 128 << 10;
/// For how long a member that could not expand a command is sent whole ones.
const WHOLE_COMMANDS_FOR: Duration = Duration::from_secs(1);

/// What both halves of the call keep count of.
struct Flow {
    window: Window,
    /// Appends that have been started and have no verdict yet.
    unanswered: usize,
}

/// Sends `requests` to `peer`, and gives its verdicts in the same order.
pub(crate) async fn call(
    peer: Arc<Peer>,
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    shortener: Option<Arc<dyn EntryShortener>>,
    tuning: &Tuning,
) -> Result<BoxStream<'static, Result<AppendResult<Types>, Status>>, Status> {
    let window = Window::new(tuning.queue_time(), Instant::now());
    let flow = watch::Sender::new(Flow { window, unanswered: 0 });
    // openraft needs `requests` to be dropped with the call. The transport would keep it.
    let (pieces, outgoing) = mpsc::channel(1);
    let sender = Sender { peer: peer.clone(), shortener, flow: flow.clone(), pieces };
    let _sending = AbortOnDropHandle::new(tokio::spawn(sender.run(requests)));

    let (patience, mut client) = (tuning.hung_after(), peer.log.clone());
    let opened = timeout(patience, client.append(ReceiverStream::new(outgoing))).await;
    let opened = opened.unwrap_or_else(|_| Err(overdue())).inspect_err(|_| peer.stop_feeding());
    let replies = Replies { frames: opened?.into_inner(), peer, flow, patience, _sending };
    Ok(stream::try_unfold(replies, Replies::next_verdict).boxed())
}

struct Sender {
    peer: Arc<Peer>,
    shortener: Option<Arc<dyn EntryShortener>>,
    flow: watch::Sender<Flow>,
    pieces: mpsc::Sender<Piece>,
}

impl Sender {
    async fn run(
        self,
        mut requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
    ) -> Option<()> {
        loop {
            // What is proposed during this wait joins the next append.
            self.room().await?;
            let request = requests.next().await?;
            let shortener = self.shortener.as_deref();
            let shortener = shortener.filter(|_| self.peer.takes_shorthand());
            let shortener = shortener.zip(Some(self.peer.member));
            self.flow.send_modify(|flow| flow.unanswered += 1);
            self.send(Frame::of(&Append::new(request, shortener)).body).await?;
        }
    }

    async fn send(&self, mut rest: Bytes) -> Option<()> {
        while !rest.is_empty() {
            let bytes = rest.split_to(self.room().await?.min(PIECE_BYTES_MAX).min(rest.len()));
            self.flow.send_if_modified(|flow| {
                flow.window.send(bytes.len(), Instant::now());
                false
            });
            self.pieces.send(Piece { bytes, is_last: rest.is_empty() }).await.ok()?;
        }
        Some(())
    }

    async fn room(&self) -> Option<usize> {
        let mut flow = self.flow.subscribe();
        Some(flow.wait_for(|flow| flow.window.room() > 0).await.ok()?.window.room())
    }
}

struct Replies {
    frames: Streaming<Frame>,
    peer: Arc<Peer>,
    flow: watch::Sender<Flow>,
    patience: Duration,
    _sending: AbortOnDropHandle<Option<()>>,
}

impl Replies {
    async fn next_verdict(mut self) -> Result<Option<(AppendResult<Types>, Self)>, Status> {
        while let Some(progress) = self.next().await.inspect_err(|_| self.peer.stop_feeding())? {
            self.peer.feed_for(self.patience);
            self.flow.send_modify(|flow| {
                let new = flow.window.deliver(progress.received_bytes, Instant::now());
                self.peer.delivered_bytes.fetch_add(new, Relaxed);
                self.peer.window_bytes.store(flow.window.bytes(), Relaxed);
                flow.unanswered = flow.unanswered.saturating_sub(progress.verdict.is_some().into());
            });
            match progress.verdict {
                None => {}
                Some(Verdict::Judged(reply)) => return Ok(Some((reply.into(), self))),
                Some(Verdict::CannotExpand) => {
                    // openraft sends what is unanswered again, on a new call.
                    self.peer.withhold_shorthand(WHOLE_COMMANDS_FOR);
                    break;
                }
            }
        }
        Ok(None)
    }

    /// A member whose disk hangs keeps its connection alive, and openraft deletes no log that an open
    /// call might need. So the call ends after a long time without any progress.
    async fn next(&mut self) -> Result<Option<Progress>, Status> {
        let (mut flow, patience) = (self.flow.subscribe(), self.patience);
        let stalled = async {
            let _ = flow.wait_for(|flow| flow.unanswered > 0).await;
            sleep(patience).await;
        };
        tokio::select! {
            biased;
            frame = self.frames.message() => frame?.map(|frame| frame.open()).transpose(),
            () = stalled => Err(overdue()),
        }
    }
}

fn overdue() -> Status {
    Status::deadline_exceeded("the member does not answer appends")
}
