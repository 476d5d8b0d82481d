//! Settlement in detail, as one builder sees it. Nothing here is private.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veil_protocol::{Encoded, Format, Height};

/// The most batches listed. It is about twice the number in flight at 10,000 trades a second.
pub const BATCHES_LISTED: usize = 1000;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Overview {
    /// The oldest batches that are not final.
    pub batches: Vec<BatchProgress>,
    pub provers: Vec<ProverProgress>,
    /// The blocks that the oldest batch not yet included has used of its deadline, as time.
    pub oldest_age_ms: u64,
    /// What a full batch takes to prove, as measured.
    pub full_proof_ms: u64,
    /// Since this builder started: proofs that overtook an earlier batch's.
    pub out_of_order: u64,
}

impl Encoded for Overview {
    const FORMAT: Format = Format { name: "overview", version: 2, bytes_max: 2 << 20 };
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct BatchProgress {
    pub number: u64,
    pub stage: BatchStage,
    pub actions: u32,
    /// The last ledger block that may include it.
    pub deadline: Height,
    pub age_ms: u64,
    /// While it is being proven, by one prover or, if that is slow, by several.
    pub jobs: Vec<JobProgress>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum BatchStage {
    Sealed,
    Proving,
    Proven,
    Included,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct JobProgress {
    /// A position in [`Overview::provers`].
    pub prover: u32,
    pub ran_ms: u64,
    pub expected_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ProverProgress {
    /// Whatever the prover calls itself.
    pub name: String,
    pub slots: u32,
    pub state: ProverState,
    /// Its proofs that this builder has accepted.
    pub proofs: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProverState {
    Up,
    /// It has stopped checking in.
    Down,
    /// It returned a wrong proof, and gets no jobs for a while.
    Barred,
}
