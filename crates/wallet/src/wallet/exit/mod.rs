//! Gets the owner's funds out of the rollup, with or without the operator, and collects compensation.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Departure | Leaving by withdrawals, and by exits for whatever the operator does not pay |
//! | Demand | An exit or a revocation in the inbox |
//! | Revocation | A demand that parks any note which comes to a key, so that only its owner can claim it |
//! | Prod | One more inbox entry, after which the operator can no longer use expired signatures |
//! | Grievance | A broken receipt whose compensation has not been collected |
//!
//! # Invariants
//!
//! 1. A forced exit needs only the ledger.
//! 2. A signature counts until it expires or its note's spend settles. No refusal takes it back.
//! 3. An exit revokes every key to which such a signature could move the funds.
//!
//! | Job | Modules |
//! |---|---|
//! | Leaving | [`departure`] tries withdrawals first, and [`forced`] sends the demands |
//! | What to demand, and when | [`signed`] has the signatures, and [`leaving`] the prods |
//! | Evidence for the ledger | [`openings`] shows notes, and [`absence`] that they are unspent |
//! | Compensation | [`grievances`] challenges receipts, with keys from [`claimants`] |

#[cfg_attr(target_family = "wasm", path = "absence_in_browser.rs")]
mod absence;
mod claimants;
mod departure;
mod forced;
pub(crate) mod grievances;
pub(crate) mod leaving;
mod openings;
pub(crate) mod signed;
pub(crate) mod state;
