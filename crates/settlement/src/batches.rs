//! The batches that are built and not final.

use std::collections::BTreeMap;
use std::time::Instant;

use veil_api::proving::JobId;
use veil_protocol::Height;

use crate::posting_cost::PostingCost;
use crate::speed::Work;

/// What settlement needs to know about a built batch.
#[derive(Debug, Clone, Copy)]
pub struct Built {
    pub id: JobId,
    pub height: Height,
    pub actions: usize,
    pub cost: PostingCost,
    pub work: Work,
    /// The rows that it takes in its group's proof.
    pub rows: usize,
}

#[derive(Debug)]
pub struct Unsettled {
    pub built: Built,
    pub built_at: Instant,
    pub proven_at: Option<Instant>,
}

impl Unsettled {
    pub fn is_proven(&self) -> bool {
        self.proven_at.is_some()
    }
}

/// The unsettled batches, by number.
pub type Batches = BTreeMap<u64, Unsettled>;
