//! Telling a slow connection from a dead one.
//!
//! HTTP/2's pings cannot: on a slow link a ping waits behind the backlog, and so does its answer.
//! Here any byte that arrives is a sign of life, and an end that has had nothing to say for a while
//! sends a pulse. So a receiver is heard from even while the sender's ping is still in the queue.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Interval, MissedTickBehavior, interval_at};

use crate::NodeUrl;
use crate::peer::Peer;
use crate::traffic::Traffic;

/// Time is counted in ticks, so that a pause of this process is not taken for the peer's silence.
pub(crate) const TICK: Duration = Duration::from_secs(1);
/// An empty HTTP/2 frame of an unassigned type, which every implementation must ignore.
const PULSE: &[u8] = &[0, 0, 0, 0xf5, 0, 0, 0, 0, 0];

/// When a peer counts as dead.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    silent_ticks: u32,
    /// Whether it is a sign of life that the peer takes bulk data.
    heeds_taking: bool,
}

impl Patience {
    /// For a node, whose callers should soon turn to another.
    pub const NODE: Self = Self { silent_ticks: 5, heeds_taking: false };
    /// For anybody's program, which may send no pulses. It costs only a connection to wait.
    pub const PUBLIC: Self = Self { silent_ticks: 60, heeds_taking: true };
}

/// Pings and pulses alone take fewer bytes than this in a tick.
pub(crate) const BULK_BYTES: u64 = 1 << 10;

pub(crate) fn has_moved() -> io::Error {
    io::Error::other("the node has moved")
}

/// An HTTP/2 connection that sends pulses, and fails once its peer has been silent for too long.
pub(crate) struct Watched<S> {
    stream: S,
    traffic: Arc<Traffic>,
    patience: Patience,
    ticks: Interval,
    silent_ticks: u32,
    /// The peer's URL, if this end called it.
    url: Option<watch::Receiver<NodeUrl>>,
    /// The traffic read and written by the last tick.
    seen: (u64, u64),
    /// Whether HTTP/2 has written since the last tick.
    spoke: bool,
    /// HTTP/2 flushes only between frames, so a pulse may follow a flush.
    between_frames: bool,
    /// What is left to write of a pulse, until it has been flushed.
    pulse: Option<&'static [u8]>,
    peer: Option<Peer>,
}

impl<S: AsyncWrite + Unpin> Watched<S> {
    pub fn new(stream: S, traffic: Arc<Traffic>, patience: Patience) -> Self {
        let mut ticks = interval_at(tokio::time::Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let seen = (traffic.read.load(Relaxed), traffic.written.load(Relaxed));
        let (spoke, between_frames, pulse) = (true, false, None);
        Self {
            stream,
            traffic,
            patience,
            ticks,
            silent_ticks: 0,
            url: None,
            seen,
            spoke,
            between_frames,
            pulse,
            peer: None,
        }
    }

    /// Also fails once the peer's certificate has stopped counting.
    pub fn with_peer(self, peer: Option<Peer>) -> Self {
        Self { peer, ..self }
    }

    /// Also fails once `url` has changed.
    pub fn until(self, url: watch::Receiver<NodeUrl>) -> Self {
        Self { url: Some(url), ..self }
    }

    fn watch(&mut self, cx: &mut Context) -> io::Result<()> {
        if self.url.as_ref().is_some_and(|url| url.has_changed().unwrap_or(false)) {
            return Err(has_moved());
        }
        while self.ticks.poll_tick(cx).is_ready() {
            self.peer.iter_mut().for_each(Peer::begin_review);
            let now = (self.traffic.read.load(Relaxed), self.traffic.written.load(Relaxed));
            let (read, written) = std::mem::replace(&mut self.seen, now);
            let taking = self.patience.heeds_taking && now.1 - written > BULK_BYTES;
            self.silent_ticks = if now.0 > read || taking { 0 } else { self.silent_ticks + 1 };
            if !std::mem::take(&mut self.spoke) && self.between_frames {
                self.pulse = self.pulse.or(Some(PULSE));
            }
        }
        self.peer.as_mut().map_or(Ok(()), |peer| peer.poll_review(cx))?;
        if self.silent_ticks >= self.patience.silent_ticks {
            let silence = format!("nothing has arrived for {:?}", TICK * self.silent_ticks);
            return Err(io::Error::new(io::ErrorKind::TimedOut, silence));
        }
        Ok(())
    }

    fn finish_pulse(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Some(rest) = self.pulse {
            if rest.is_empty() {
                ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
                self.pulse = None;
            } else {
                match ready!(Pin::new(&mut self.stream).poll_write(cx, rest))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => self.pulse = Some(&rest[written..]),
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Runs a step of writing, after any pulse that has been begun.
    fn writing<T>(
        &mut self,
        cx: &mut Context,
        step: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if self.finish_pulse(cx)?.is_ready()
            && let Poll::Ready(done) = step(Pin::new(&mut self.stream), cx)
        {
            return Poll::Ready(done);
        }
        self.watch(cx)?;
        Poll::Pending
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        // Also when there is more to read, or a busy receiver would never send a pulse.
        self.watch(cx)?;
        let _ = self.finish_pulse(cx)?;
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.peer.as_mut().map_or(Ok(()), Peer::review_after_news)?;
        (self.spoke, self.between_frames) = (true, false);
        self.writing(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.writing(cx, |stream, cx| stream.poll_flush(cx)))?;
        self.between_frames = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.between_frames = false;
        self.writing(cx, |stream, cx| stream.poll_shutdown(cx))
    }
}
