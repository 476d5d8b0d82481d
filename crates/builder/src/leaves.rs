//! Opens the leaves that show a wallet's notes unspent. The wallet checks them against the ledger.

use std::io;

use tokio::sync::{mpsc, oneshot};
use tonic::Status;
use veil_api::guide::{Attestation, Leaves};
use veil_protocol::Nullifier;
use veil_store::Trees;

/// Past this many waiting for the trees, a request is refused.
const WAITING_MAX: usize = 64;

/// The way to the thread that owns the trees.
#[derive(Clone)]
pub struct LeafOpener(mpsc::Sender<LeafRequest>);

pub struct LeafRequest {
    nullifiers: Vec<Nullifier>,
    reply: oneshot::Sender<Leaves>,
}

pub fn channel() -> (LeafOpener, mpsc::Receiver<LeafRequest>) {
    let (sender, receiver) = mpsc::channel(WAITING_MAX);
    (LeafOpener(sender), receiver)
}

impl LeafOpener {
    pub async fn open(&self, nullifiers: Vec<Nullifier>) -> Result<Leaves, Status> {
        let (reply, leaves) = oneshot::channel();
        let asked = self.0.try_send(LeafRequest { nullifiers, reply });
        asked.map_err(|_| Status::unavailable("too many wallets are catching up"))?;
        leaves.await.map_err(|_| Status::unavailable("this builder has lost its trees"))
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
        let under = Attestation { batches, nullifiers, nullifier_root };
        let _ = self.reply.send(Leaves { under, proofs, signature: None });
        Ok(())
    }
}
