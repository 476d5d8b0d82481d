//! What a node says at `/run`. A rolling restart needs it, and its machine may be no scraper.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    /// In Unix time.
    pub started_ms: u64,
    /// On a ledger replica that has caught up, the final batches that its index lacks.
    pub unindexed_batches: Option<u64>,
}
