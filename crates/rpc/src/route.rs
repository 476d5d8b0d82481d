//! The way to a node that may move.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{Notify, watch};

use crate::{Error, NodeUrl};

/// Where one node is now. Clones share it.
#[derive(Clone, Debug)]
pub struct Route {
    pub(crate) url: watch::Sender<NodeUrl>,
    is_broken: Arc<AtomicBool>,
    is_vacant: watch::Sender<bool>,
    /// Told of each failure to connect.
    alarm: Arc<Notify>,
}

impl Route {
    pub fn new(url: &NodeUrl) -> Self {
        Self::with_alarm(url, Arc::default())
    }

    pub(crate) fn with_alarm(url: &NodeUrl, alarm: Arc<Notify>) -> Self {
        let (is_broken, is_vacant) = Default::default();
        Self { url: watch::Sender::new(url.clone()), is_broken, is_vacant, alarm }
    }

    /// Whether it is kept for a member that its group may get later. Every call on it fails meanwhile.
    pub fn is_vacant(&self) -> bool {
        *self.is_vacant.borrow()
    }

    /// A route that falls vacant closes its connections.
    pub fn set_vacant(&self, is_vacant: bool) {
        if !self.is_vacant.send_replace(is_vacant) && is_vacant {
            self.url.send_modify(|_| ());
        }
    }

    /// Returns once it is not vacant.
    pub async fn until_taken(&self) {
        let _ = self.is_vacant.subscribe().wait_for(|is_vacant| !is_vacant).await;
    }

    pub fn url(&self) -> NodeUrl {
        self.url.borrow().clone()
    }

    /// Nothing more is heard from the old address, on any channel. `address` is `HOST:PORT`.
    pub fn move_to(&self, address: &str) -> Result<(), Error> {
        let old = self.url();
        let new = NodeUrl::new(old.role(), address, old.authority())?;
        if new != old {
            match self.is_vacant() {
                true => tracing::info!("{new:?} is a new member"),
                false => tracing::info!("{old:?} has moved to {address}"),
            }
            self.url.send_replace(new);
        }
        Ok(())
    }

    /// Whether the last attempt to connect failed.
    pub(crate) fn is_broken(&self) -> bool {
        self.is_broken.load(Relaxed)
    }

    pub(crate) fn note_attempt(&self, failed: bool) {
        self.is_broken.store(failed, Relaxed);
        if failed {
            self.alarm.notify_one();
        }
    }
}
