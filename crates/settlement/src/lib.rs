//! Takes sealed batches to finality, and admits only what can get there in time.
//!
//! Every builder runs a [`Pipeline`]. All of them hear from the provers and keep verified proofs of
//! batches; the one that leads also grants leases, forms groups and posts. Nothing here is stored:
//! after a restart the batches are built again, the provers hand their proofs over again, and the
//! ledger says what is next. The leading builder sends its [`Outlook`] to the sequencers, whose
//! [`Gate`] uses it to admit actions. `docs/internals/settlement.md` explains the rules, and
//! `docs/spec/limits.md` has their values.
//!
//! The decisions are made in modules with no clock or I/O. `pipeline`, `service` and `poster` feed them.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod admission;
mod batches;
mod building;
mod checks;
mod delivery;
mod dispatch;
mod grouping;
mod jobs;
mod outbox;
mod outlook;
mod overview;
mod pending_proofs;
mod pipeline;
mod poster;
mod posting_cost;
mod provers;
mod reorgs;
mod service;
mod shared;
#[cfg(test)]
mod simulation;
mod speed;
mod stamps;
mod tracker;
mod uplink;
mod voucher;

pub use admission::Gate;
pub use checks::ProofCheck;
pub use outlook::{OPEN_BLOCKS_MAX, Outlook};
pub use overview::Progress;
pub use pipeline::Pipeline;
pub use shared::{Clearance, Setup};
pub use stamps::Stamps;
