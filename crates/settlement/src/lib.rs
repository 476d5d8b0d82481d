//! Takes sealed batches to finality, and admits only what can get there in time.
//!
//! Every sequencer replica runs a [`Pipeline`]. All of them hear from the provers and keep verified
//! proofs; the leader also grants leases and posts. Nothing here is stored: after a restart the
//! sequencer hands its batches over again, the provers their proofs, and the ledger says what is next.

mod admission;
mod building;
mod dispatch;
mod outlook;
mod overview;
mod pipeline;
mod roster;
mod service;
mod settler;
#[cfg(test)]
mod simulation;
mod speed;
mod tracker;

pub use admission::Gate;
pub use outlook::{OPEN_BLOCKS_MAX, Outlook};
pub use pipeline::{Pipeline, Setup, WitnessSource};
pub use tracker::Progress;
