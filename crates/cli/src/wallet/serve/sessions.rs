//! Reads the feeds that have cancel on disconnect, so that no call overtakes the end of one.
//!
//! A daemon that wakes finds calls and the ends of feeds in its sockets, and its tasks run in any
//! order. So a call first waits until every such feed has taken in all that the kernel holds for it.

use std::future::poll_fn;
use std::os::fd::RawFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail};
use axum::extract::ws::{Message, WebSocket};
use axum::http::{HeaderMap, HeaderValue};
use futures::StreamExt;
use futures::stream::SplitStream;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use veil_market::GUARD_LIFETIME;
use veil_wallet::trader::CallersFeed;
use veil_wallet::{CancelOnDisconnect, Daemon, Error};

const READ_POLL: Duration = Duration::from_millis(1);
/// A feed may name its session in this, and a call the session that it belongs to.
const SESSION_HEADER: &str = "veil-session";
/// The name for a call that belongs to none.
const NO_SESSION: &str = "none";

#[derive(Clone, Default)]
pub struct Sessions(Arc<Mutex<Vec<Weak<Inbox>>>>);

/// The daemon's orders end when the last of these is dropped.
pub struct Session {
    /// It is dropped first, so the desk hears of the end before any call that has waited for it.
    guard: CancelOnDisconnect,
    inbox: Arc<Inbox>,
}

struct Inbox {
    socket: RawFd,
    name: Option<HeaderValue>,
    opened: std::time::Instant,
    /// Whether the feed may hold a message that it has read and not acted on. A read locks it.
    is_busy: Mutex<bool>,
}

impl Sessions {
    /// Begins the session of the feed on `socket`.
    pub async fn open(
        &self,
        daemon: &Daemon,
        socket: RawFd,
        headers: &HeaderMap,
    ) -> Result<Session, Error> {
        self.catch_up().await;
        let guard = daemon.cancel_on_disconnect().await?;
        let (name, opened) = (headers.get(SESSION_HEADER).cloned(), std::time::Instant::now());
        let inbox = Arc::new(Inbox { socket, name, opened, is_busy: Mutex::new(false) });
        self.0.lock().push(Arc::downgrade(&inbox));
        Ok(Session { guard, inbox })
    }

    /// Since when the maker of a call with these `headers` may have relied on a feed, and what has
    /// become of that. A caller that names no session is known only by when it `connected`.
    pub async fn feed_of(
        &self,
        headers: &HeaderMap,
        connected: std::time::Instant,
        arrived: std::time::Instant,
    ) -> (std::time::Instant, CallersFeed) {
        self.catch_up().await;
        let sessions = self.0.lock();
        let mut open = sessions.iter().filter_map(Weak::upgrade);
        match headers.get(SESSION_HEADER) {
            None if open.next().is_some() => (connected, CallersFeed::Open),
            None => (connected, CallersFeed::Absent),
            Some(name) if name == NO_SESSION => (arrived, CallersFeed::Absent),
            Some(name) => open
                .find(|inbox| inbox.name.as_ref() == Some(name))
                .map_or((connected, CallersFeed::Ended), |inbox| (inbox.opened, CallersFeed::Open)),
        }
    }

    /// Returns once each session whose end has reached this machine is over.
    async fn catch_up(&self) {
        let mut behind = {
            let mut open = self.0.lock();
            open.retain(|inbox| inbox.strong_count() > 0);
            open.clone()
        };
        loop {
            behind.retain(|inbox| inbox.upgrade().is_some_and(|inbox| !inbox.is_empty()));
            if behind.is_empty() {
                return;
            }
            sleep(READ_POLL).await;
        }
    }
}

impl Session {
    /// Lasts while the client is heard from. It fails if the client has closed the feed.
    pub async fn keep(self, messages: &mut SplitStream<WebSocket>) -> anyhow::Result<()> {
        loop {
            let deadline = Instant::now() + GUARD_LIFETIME;
            let next = poll_fn(|context| {
                let mut is_busy = self.inbox.is_busy.lock();
                let next = messages.poll_next_unpin(context);
                *is_busy = next.is_ready();
                next
            });
            // A message that is read late may have lain unread for all that time.
            let heard = timeout_at(deadline, next).await.ok().filter(|_| Instant::now() < deadline);
            let Some(message) = heard else { return Ok(()) };
            if let Message::Close(_) = message.context("it is closed")?? {
                bail!("it is closed");
            }
            self.guard.renew();
        }
    }
}

impl Inbox {
    fn is_empty(&self) -> bool {
        let is_busy = self.is_busy.lock();
        !*is_busy && !veil_host::has_unread(self.socket)
    }
}
