//! Tells gateways where a wallet's notes were spent, and opens the leaves that show the rest unspent.
//!
//! Wallets check both against the ledger, so a follower answers without asking the leader.

use std::io;
use std::sync::Arc;

use tokio::sync::{Mutex, mpsc, oneshot};
use tonic::Status;
use veil_api::guide::{Attestation, Leaves};
use veil_protocol::Nullifier;
use veil_store::Trees;

use crate::node::Node;
use crate::ordering::{NullifierStatus, OrderingState};

/// Past this many waiting for the builder, a request is refused.
const WAITING_MAX: usize = 64;

/// The way to the builder, which owns the tree. It outlasts any one builder.
#[derive(Clone)]
pub struct LeafRequests {
    sender: mpsc::Sender<LeafRequest>,
    receiver: Arc<Mutex<mpsc::Receiver<LeafRequest>>>,
}

pub struct LeafRequest {
    nullifiers: Vec<Nullifier>,
    reply: oneshot::Sender<Leaves>,
}

impl Default for LeafRequests {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(WAITING_MAX);
        Self { sender, receiver: Arc::new(Mutex::new(receiver)) }
    }
}

impl LeafRequests {
    pub async fn next(&self) -> LeafRequest {
        self.receiver.lock().await.recv().await.expect("this holds a sender")
    }
}

impl LeafRequest {
    pub fn answer(self, trees: &Trees) -> io::Result<()> {
        let state = trees.state();
        let (batches, nullifiers, nullifier_root) =
            (state.batches, state.nullifiers, state.nullifier_root);
        let proofs =
            self.nullifiers.iter().map(|nullifier| trees.nullifiers().open_leaf(nullifier));
        let proofs = proofs.collect::<Result<_, _>>()?;
        let _ = self
            .reply
            .send(Leaves { under: Attestation { batches, nullifiers, nullifier_root }, proofs });
        Ok(())
    }
}

impl Node {
    /// Those of the first `batches` that spent any of `nullifiers`, in order.
    pub async fn spending_batches(
        &self,
        nullifiers: Vec<Nullifier>,
        batches: u64,
    ) -> Result<Vec<u64>, Status> {
        self.check_can_guide(batches)?;
        let history = self.history.borrow().clone().ok_or_else(behind)?;
        let (probes, nullifiers) =
            self.workers.run(move || (history.probe_all(&nullifiers), nullifiers)).await;
        let find = move |ordering: &OrderingState| {
            let mut found = Vec::new();
            for (nullifier, probe) in nullifiers.iter().zip(probes) {
                if let NullifierStatus::Spent(place) = ordering.status_of(nullifier, probe)? {
                    found.extend((place.batch < batches).then_some(place.batch));
                }
            }
            io::Result::Ok(found)
        };
        let mut found = self.core.read(find).await.ok_or_else(behind)??;
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    /// The leaves of `nullifiers`, after at least `batches`.
    pub async fn leaves(&self, nullifiers: Vec<Nullifier>, batches: u64) -> Result<Leaves, Status> {
        self.check_can_guide(batches)?;
        let (reply, leaves) = oneshot::channel();
        let asked = self.leaf_requests.sender.try_send(LeafRequest { nullifiers, reply });
        asked.map_err(|_| Status::unavailable("too many wallets are catching up"))?;
        leaves.await.ok().filter(|leaves| leaves.under.batches >= batches).ok_or_else(behind)
    }

    /// The leader's cores and disk are for receipts, and while it leads some follower is up.
    fn check_can_guide(&self, batches: u64) -> Result<(), Status> {
        let status = self.status();
        if status.leader && !self.replica.others().is_empty() {
            return Err(Status::unavailable("the leader leaves this to the others"));
        }
        (status.batches.sealed >= batches).then_some(()).ok_or_else(behind)
    }
}

fn behind() -> Status {
    Status::unavailable("this sequencer is catching up")
}
