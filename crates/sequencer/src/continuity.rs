//! Whether a majority of the sequencers' processes has kept running. Memos cannot tell, as they outlast a process.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use veil_replication::Replica;

use crate::core::Summary;
use crate::driver::CoreHandle;
use crate::peers::Peers;

/// Clones share it.
#[derive(Clone)]
pub struct Continuity {
    replica: Replica<()>,
    own: usize,
    peers: Peers,
    has_seen_era: Arc<AtomicBool>,
}

impl Continuity {
    pub fn new(replica: Replica<()>, own: usize, peers: Peers) -> Self {
        Self { replica, own, peers, has_seen_era: Arc::default() }
    }

    /// Whether this process has run beside a leader that was sure of its era.
    pub fn has_seen_era(&self) -> bool {
        self.has_seen_era.load(Relaxed)
    }

    /// To join a majority that has is as good, and a rolling restart leaves time for nothing else.
    pub async fn watch(self, core: CoreHandle) -> Infallible {
        self.has_seen_era.store(self.is_kept().await || self.sees_leader(core).await, Relaxed);
        std::future::pending().await
    }

    /// Only a leader that is sure logs for the table, and what follows a replica's catching up is new.
    async fn sees_leader(&self, mut core: CoreHandle) -> bool {
        let _ = self.replica.leadership().wait_for(|it| it.ready).await;
        let Some(caught_up) = core.read(|it| it.orders().table().moment().time).await else {
            return false;
        };
        let is_new = |it: &Summary| it.table.is_settled || it.table.time > caught_up;
        core.summary.wait_for(|it| it.as_ref().is_some_and(is_new)).await.is_ok()
    }

    /// Whether a majority says so of itself. It has then run together ever since the era was last sure.
    pub async fn is_kept(&self) -> bool {
        let voters = self.replica.voters();
        let ask = async |member: &usize| match *member == self.own {
            true => self.has_seen_era(),
            false => self.peers.has_seen_era(*member).await,
        };
        let answers = FuturesUnordered::from_iter(voters.iter().map(ask));
        let mut confirmed = answers.filter(|it| std::future::ready(*it)).skip(voters.len() / 2);
        confirmed.next().await.is_some()
    }
}
