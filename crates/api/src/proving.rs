//! The service through which provers take jobs and return proofs.

use std::ops::Range;
use std::time::Duration;

use tonic::Status;
use veil_protocol::GROUP_BATCHES_MAX;

pub use crate::generated::proving as proto;

/// A worker that has not checked in for this long loses its jobs.
pub const LEASE: Duration = Duration::from_secs(3);
/// The most jobs that one worker may have at once.
pub const SLOTS_MAX: usize = 1024;
/// Assumed for a full batch until proofs have been timed, if the top-up asks for less.
pub const REAL_PROVING: Duration = Duration::from_secs(15);
/// The most bytes in a [`proto::Chunk`]. It takes a quarter of a second at 0.5 Mbit/s.
pub const CHUNK_BYTES: usize = 16 << 10;

/// The kinds of job, the more urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// Makes one short proof from the proofs of consecutive batches.
    Aggregate,
    /// Proves one batch from its witness.
    Prove,
}

/// Names a job by its content, so that it means the same under every leader. The most urgent sorts
/// first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId {
    pub task: Task,
    /// The number of its first batch.
    pub first: u64,
    /// The number after its last batch.
    pub end: u64,
    /// The digest of its last batch's statement.
    pub digest: [u8; 32],
}

impl JobId {
    pub fn of_batch(number: u64, digest: [u8; 32]) -> Self {
        Self { task: Task::Prove, first: number, end: number + 1, digest }
    }

    pub fn batches(&self) -> Range<u64> {
        self.first..self.end
    }

    pub fn to_wire(jobs: impl IntoIterator<Item = Self>) -> Vec<proto::Job> {
        jobs.into_iter().map(Into::into).collect()
    }

    pub fn from_wire<C: FromIterator<Self>>(jobs: Vec<proto::Job>) -> Result<C, Status> {
        jobs.into_iter().map(Self::try_from).collect()
    }
}

impl From<JobId> for proto::Job {
    fn from(JobId { task, first, end, digest }: JobId) -> Self {
        let group_batches = if task == Task::Aggregate { (end - first) as u32 } else { 0 };
        Self { batch: first, digest: digest.to_vec().into(), group_batches }
    }
}

impl TryFrom<proto::Job> for JobId {
    type Error = Status;

    fn try_from(proto::Job { batch, digest, group_batches }: proto::Job) -> Result<Self, Status> {
        let digest = digest[..].try_into();
        let digest = digest.map_err(|_| Status::invalid_argument("a digest has 32 bytes"))?;
        let end = (batch.checked_add(group_batches.max(1).into()))
            .filter(|_| group_batches as usize <= GROUP_BATCHES_MAX)
            .ok_or_else(|| Status::invalid_argument("the job has too many batches"))?;
        let task = if group_batches == 0 { Task::Prove } else { Task::Aggregate };
        Ok(Self { task, first: batch, end, digest })
    }
}
