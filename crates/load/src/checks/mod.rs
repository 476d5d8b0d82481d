//! Checks the cluster's answers against the ledger, and the ledger against plain arithmetic.

mod model;
mod recovery;
mod settlement;

pub(crate) use model::{Model, Payer};
pub(crate) use recovery::count_exact;
pub(crate) use settlement::{Settled, Verdict};
