//! The orders that wait: for a note, in the order of their arrival, or for an earlier call with their id.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::RequestId;

const WAITING_MAX: usize = 4096;

pub(super) struct Queue {
    /// Each that waits for a note holds a permit.
    pub room: Semaphore,
    /// The first of them holds it. It says when notes may next be split.
    pub turn: tokio::sync::Mutex<Instant>,
    under_way: Mutex<HashMap<RequestId, watch::Sender<()>>>,
}

/// The one call that is under way with an id.
pub(super) struct First<'a>(&'a Queue, &'a RequestId);

impl Default for Queue {
    fn default() -> Self {
        Self {
            room: Semaphore::new(WAITING_MAX),
            turn: Instant::now().into(),
            under_way: Mutex::default(),
        }
    }
}

impl Queue {
    pub fn waiting(&self) -> usize {
        WAITING_MAX - self.room.available_permits()
    }

    pub async fn await_first<'a>(&'a self, id: &'a RequestId) -> First<'a> {
        loop {
            let mut earlier = {
                let mut under_way = self.under_way.lock();
                let Some(earlier) = under_way.get(id) else {
                    under_way.insert(id.clone(), watch::Sender::new(()));
                    return First(self, id);
                };
                earlier.subscribe()
            };
            let _ = earlier.changed().await;
        }
    }
}

impl Drop for First<'_> {
    fn drop(&mut self) {
        self.0.under_way.lock().remove(self.1);
    }
}
