//! The follower's end of an append call.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use openraft::raft::AppendEntriesRequest;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;
use tokio_stream::wrappers::WatchStream;
use tonic::{Status, Streaming};

use crate::applier::Raft;
use crate::node::Node;
use crate::rejoin::divergence;
use crate::roster::Caller;
use crate::types::Types;
use crate::wire::{Append, FRAME_BYTES_MAX, Frame, Piece, Progress, Verdict};

/// A member that applies more slowly than it is fed stops taking appends at this much, or it would
/// be of no use after a failover.
const UNAPPLIED_BYTES_MAX: u64 = 256 << 20;
const UNAPPLIED_PAUSE: Duration = Duration::from_millis(5);

/// Feeds `pieces` to Raft, and gives the replies. After anything amiss the call ends, and the leader
/// starts another.
pub(crate) fn answer(
    node: Arc<Node>,
    raft: &Raft,
    caller: Caller,
    pieces: Streaming<Piece>,
) -> BoxStream<'static, Result<Frame, Status>> {
    let ((count, received), (cannot_expand, failure)) = (watch::channel(0), oneshot::channel());
    let alarm = Alarm(node.clone());
    let receiver = Receiver { node, caller, pieces, count, cannot_expand };
    let judged = raft.stream_append(stream::unfold(receiver, Receiver::next)).map(|result| {
        let result = result.map_err(|fatal| Status::unavailable(fatal.to_string()))?;
        Ok(Some(Verdict::Judged(result.into())))
    });
    let failure = stream::once(failure).filter_map(|sent| future::ready(sent.ok()));
    let verdicts = judged.chain(failure.map(|()| Ok(Some(Verdict::CannotExpand))));
    let arrivals = WatchStream::from_changes(received.clone()).map(|_| Ok(None));
    let replies = stream::select(verdicts, arrivals).map(move |verdict: Result<_, Status>| {
        let _ = &alarm;
        Ok(Frame::of(&Progress { verdict: verdict?, received_bytes: *received.borrow() }))
    });
    replies.boxed()
}

/// When the call ends, the leader's process may have ended too.
struct Alarm(Arc<Node>);

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.append_call_ended.notify_one();
    }
}

struct Receiver {
    node: Arc<Node>,
    caller: Caller,
    pieces: Streaming<Piece>,
    /// The bytes so far. A change is announced unless a verdict will soon tell of it.
    count: watch::Sender<u64>,
    cannot_expand: oneshot::Sender<()>,
}

impl Receiver {
    async fn next(mut self) -> Option<(AppendEntriesRequest<Types>, Self)> {
        while self.node.unapplied_bytes() > self.unapplied_bytes_max() {
            sleep(UNAPPLIED_PAUSE).await;
        }
        let append: Append = self.assemble().await?.open().ok()?;
        divergence::check_log(&self.node, append.ballot, append.positions()).ok()?;
        let Some(request) = append.expand(self.node.shortener.as_deref()).await else {
            let _ = self.cannot_expand.send(());
            return None;
        };
        self.node.roster.counts(self.caller).then_some((request, self))
    }

    /// One that is catching up takes more, so that it counts for a majority while it replays.
    fn unapplied_bytes_max(&self) -> u64 {
        match self.node.leadership.borrow().ready {
            true => UNAPPLIED_BYTES_MAX,
            false => UNAPPLIED_BYTES_MAX.max(self.node.config.tuning.log_bytes_max),
        }
    }

    async fn assemble(&mut self) -> Option<Frame> {
        let mut earlier = Vec::new();
        while earlier.len() < FRAME_BYTES_MAX {
            let Piece { bytes, is_last } = self.pieces.message().await.ok()??;
            self.count.send_if_modified(|count| {
                *count += bytes.len() as u64;
                !is_last
            });
            if is_last && earlier.is_empty() {
                return Some(Frame { body: bytes });
            }
            earlier.extend_from_slice(&bytes);
            if is_last {
                return Some(Frame { body: earlier.into() });
            }
        }
        None
    }
}
