//! What the pipeline's tasks have in common.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use veil_api::ledger::LedgerClient;
use veil_host::background::Pool;
use veil_node::{LedgerTip, SigningKeys};
use veil_protocol::Genesis;

use crate::checks::ProofCheck;
use crate::delivery::Delivery;
use crate::pending_proofs::PendingProofs;
use crate::tracker::Tracker;

pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub operator_keys: SigningKeys,
    /// For posting.
    pub ledger: LedgerClient,
    /// The ledger's latest status, from whoever follows it.
    pub statuses: watch::Receiver<Option<LedgerTip>>,
    /// Until when this builder is to grant jobs and post.
    pub leads_until: watch::Receiver<Option<Instant>>,
    pub clearance: watch::Receiver<Clearance>,
    pub verifier: ProofCheck,
}

/// What a builder may post, given that the sequencers may have lost its batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clearance {
    /// The first batch whose proof must not be posted yet.
    pub settles_before: u64,
    /// If it rests on pieces that are not final, nothing is posted once the ledger's count of reorgs has left this.
    pub reorgs: Option<u64>,
}

impl Setup {
    pub(crate) fn leads(&self) -> bool {
        self.leads_until.borrow().is_some_and(|until| Instant::now() < until)
    }
}

pub(crate) struct State {
    pub tracker: Tracker,
    pub pending_proofs: PendingProofs,
}

pub(crate) struct Shared {
    pub setup: Setup,
    /// Read the clock after locking it, so that time never goes back for the tracker.
    pub state: Mutex<State>,
    pub delivery: Mutex<Delivery>,
    /// Wakes the poster for a new proof or news from the ledger.
    pub news: Notify,
    /// They encode what provers and the ledger are sent.
    pub encoders: Pool,
    /// They verify proofs.
    pub checks: Pool,
}
