//! What the pipeline's tasks have in common.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_node::SigningKeys;
use veil_protocol::Genesis;

use crate::checks::ProofCheck;
use crate::pending_proofs::PendingProofs;
use crate::tracker::Tracker;
use crate::workers::Workers;

/// Where the witnesses of sealed batches are kept.
pub trait WitnessSource: Send + Sync + 'static {
    /// The encoded witness. It is called on a thread that may block.
    fn witness(&self, batch: u64) -> io::Result<Vec<u8>>;
}

pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub operator_keys: SigningKeys,
    /// For posting.
    pub ledger: LedgerClient,
    /// The ledger's latest status, from whoever follows it.
    pub statuses: watch::Receiver<Option<LedgerStatus>>,
    pub witnesses: Arc<dyn WitnessSource>,
    /// Whether this replica leads.
    pub leading: watch::Receiver<bool>,
    pub verifier: ProofCheck,
}

pub(crate) struct State {
    pub tracker: Tracker,
    pub pending_proofs: PendingProofs,
}

pub(crate) struct Shared {
    pub setup: Setup,
    /// Read the clock after locking it, so that time never goes back for the tracker.
    pub state: Mutex<State>,
    /// Wakes the poster for a new proof or news from the ledger.
    pub news: Notify,
    /// They read and encode what provers and the ledger are sent.
    pub reads: Workers,
    /// They verify proofs.
    pub checks: Workers,
}
