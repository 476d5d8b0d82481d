//! When each request reached this machine, even if the daemon was paused or busy then.
//!
//! The kernel dates only a socket's last data. So a request with another behind it is known only to
//! have come after the socket was last seen without it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, BufReader, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::connection_quotas::CountedConnection;

/// How often an idle socket is seen to be empty.
pub const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// Requests that are read this soon after the last look did not wait.
const PROMPT: Duration = Duration::from_millis(250);
const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

/// A request came between these two.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub earliest: Instant,
    pub latest: Instant,
}

/// Gives out one line at a time, and so knows what is behind the head of a request.
pub struct Reader {
    lines: BufReader<OwnedReadHalf>,
    looks: Interval,
    /// Whatever the socket holds came after this.
    empty_at: Instant,
    /// How many bytes it has given out, and how many had come at some earlier times.
    given: u64,
    counts: VecDeque<(u64, Instant)>,
    unread: Arc<Mutex<Unread>>,
    /// It is given up with the socket, which a feed keeps after its request is over.
    _counted: Arc<OnceLock<CountedConnection>>,
}

/// Dates the request whose head its [`Reader`] has just given out.
pub struct Dater {
    socket: RawFd,
    unread: Arc<Mutex<Unread>>,
    last: Arrival,
}

#[derive(Clone, Copy)]
struct Unread {
    /// The latest head came after this.
    since: Instant,
    /// The bytes behind the last blank line.
    bytes: u64,
    /// How many of them a body in chunks would take, as far as the buffer shows.
    chunks: u64,
}

/// Nothing had reached the socket at `empty_at`.
pub fn watch(
    half: OwnedReadHalf,
    empty_at: Instant,
    counted: Arc<OnceLock<CountedConnection>>,
) -> (Reader, Dater) {
    let socket = half.as_ref().as_raw_fd();
    let unread = Arc::new(Mutex::new(Unread { since: empty_at, bytes: 0, chunks: 0 }));
    let mut looks = interval(LOOK_PERIOD);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let reader = Reader {
        given: 0,
        counts: VecDeque::new(),
        lines: BufReader::new(half),
        looks,
        empty_at,
        unread: unread.clone(),
        _counted: counted,
    };
    let last = Arrival { earliest: empty_at, latest: empty_at };
    (reader, Dater { socket, unread, last })
}

/// A cancel or a session's end may have come while a caller waited for a daemon that was paused.
pub fn last_heard(socket: RawFd) -> Instant {
    Instant::now() - veil_host::TcpState::of(socket).age_of_last_data
}

/// Moves `empty_at` on, if the socket is empty now.
pub fn look(socket: RawFd, empty_at: &mut Instant) {
    let now = Instant::now();
    if !veil_host::has_unread(socket) {
        *empty_at = now;
    }
}

impl Dater {
    /// `body` is the length of the request's body, unless that comes in chunks.
    pub fn date(&mut self, body: Option<u64>) -> Arrival {
        let (unread, last) = (*self.unread.lock(), self.last);
        // The kernel's ticks must not put a call before the one that it has followed.
        let latest = last_heard(self.socket).max(last.latest);
        let earliest = if unread.bytes <= body.unwrap_or(unread.chunks) {
            latest
        } else if latest < unread.since + PROMPT {
            // A cancel of all just ahead of it must not refuse it.
            unread.since.clamp(last.latest, latest)
        } else {
            unread.since
        };
        self.last = Arrival { earliest, latest };
        self.last
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { lines, looks, empty_at, given, counts, unread, .. } = self.get_mut();
        if lines.buffer().is_empty() {
            let filled = Pin::new(&mut *lines).poll_fill_buf(context)?.is_ready();
            let since = &mut unread.lock().since;
            *since = (*empty_at).max(*since);
            look(lines.get_ref().as_ref().as_raw_fd(), empty_at);
            if !filled {
                while looks.poll_tick(context).is_ready() {}
                return Poll::Pending;
            }
        }
        let buffered = lines.buffer();
        let line = buffered.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default();
        let (line, behind) = buffered.split_at(line.len().min(out.remaining()));
        *given += line.len() as u64;
        if matches!(line, b"\n" | b"\r\n") {
            let chunks = behind.windows(LAST_CHUNK.len()).position(|bytes| bytes == LAST_CHUNK);
            let mut unread = unread.lock();
            while let Some((_, time)) = counts.pop_front_if(|(count, _)| count < given) {
                unread.since = unread.since.max(time);
            }
            let now = Instant::now();
            unread.bytes =
                behind.len() as u64 + rustix::io::ioctl_fionread(lines.get_ref().as_ref())?;
            counts.pop_back_if(|(count, _)| *count == *given + unread.bytes);
            counts.push_back((*given + unread.bytes, now));
            unread.chunks = chunks.map_or(behind.len(), |at| at + LAST_CHUNK.len()) as u64;
        }
        out.put_slice(line);
        let taken = line.len();
        Pin::new(lines).consume(taken);
        Poll::Ready(Ok(()))
    }
}
