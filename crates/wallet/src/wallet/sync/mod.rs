//! Catches up with the ledger and the operator, and follows each receipt until it settles.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Scan | The reading of final batches, which yields the settled notes |
//! | Landmark | The last final block that the wallet has seen |
//! | Attestation | The operator's signed word on what some batches hold for the owner. It is *unconfirmed* until the ledger bears it out |
//! | Receipted | An action that has a receipt, and that the scan has not reached |
//! | Disowned | A receipt whose action the operator no longer has |
//! | Broken | A receipt that the final ledger shows will never be kept |
//!
//! # Invariants
//!
//! 1. The scan moves only over final batches, so a reorganization undoes nothing in it.
//! 2. A view is worked out anew from the scan, the inbox and the receipts. So a broken receipt is only
//!    left out of the next view, and nothing is rolled back.
//! 3. Each receipt is kept after those that it builds on.
//! 4. A ledger that lacks the landmark has gone back, and the wallet does not catch up with it.
//! 5. An operator that is silent or lies cannot stop a balance or an exit. The view notes its fault.
//!
//! [`catching_up`] orders the steps. [`scanning`] reads batches, and [`recheck`] verifies those that came
//! from too few replicas. [`receipts`], [`orphans`] and [`past_receipts`] look after receipts, and
//! [`awaiting`] waits for the ledger.

pub(crate) mod awaiting;
pub(crate) mod catching_up;
mod orphans;
mod past_receipts;
pub(crate) mod receipts;
mod recheck;
mod scanning;
pub(crate) mod state;
