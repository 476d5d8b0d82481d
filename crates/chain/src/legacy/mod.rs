//! What is left of the rules of 0.1.0 and 0.2.0: enough to replay the blocks that they made, and
//! the step that ends them. No new block is made under these rules.

mod calls;
mod challenge;
mod merkle;
mod snapshot;
mod upgrade;
mod uploads;

pub(crate) use challenge::BatchRecords;
pub use challenge::{BatchChallenge, BatchEvidence};
pub use snapshot::StoredState;
pub use upgrade::Upgrade;
pub(crate) use uploads::Uploads;
