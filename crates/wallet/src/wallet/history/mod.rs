//! Records what has happened to the wallet, and lists it.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Entry | One event in the rollup, such as a deposit, a trade or an exit |
//! | Movement | One change to a ledger account |
//! | Statement | The entries and movements together, by time |
//!
//! # Invariants
//!
//! 1. The history stores only what has ended. What is under way is listed from the receipts and the inbox.
//! 2. Older entries move to files of their own, so that the state stays small.
//!
//! [`entries`] stores them, and [`listing`] says how far each has come. [`statement`] adds the movements,
//! and [`claims`] matches those with claimed notes.

mod claims;
pub(crate) mod entries;
pub(crate) mod listing;
pub(crate) mod statement;
