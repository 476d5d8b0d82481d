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
    /// Told of each failure to connect.
    alarm: Arc<Notify>,
}

impl Route {
    pub fn new(url: &NodeUrl) -> Self {
        Self::with_alarm(url, Arc::default())
    }

    pub(crate) fn with_alarm(url: &NodeUrl, alarm: Arc<Notify>) -> Self {
        Self { url: watch::Sender::new(url.clone()), is_broken: Arc::default(), alarm }
    }

    pub fn url(&self) -> NodeUrl {
        self.url.borrow().clone()
    }

    /// Nothing more is heard from the old address, on any channel. `address` is `HOST:PORT`.
    pub fn move_to(&self, address: &str) -> Result<(), Error> {
        let old = self.url();
        let new = NodeUrl::new(old.role(), address, old.authority())?;
        if new != old {
            tracing::info!("{old:?} has moved to {address}");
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
