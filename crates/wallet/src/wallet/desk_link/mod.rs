//! Keeps the wallet and its [desk](veil_desk) in step. The desk has the orders, and says which notes are free.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Sighting | Something that the wallet has seen happen to a note, and that the desk must learn |
//! | Spend | An action that the desk has followed. The desk numbers them |
//! | Briefing | One message to the desk, with sightings and the notes that the wallet needs |
//! | Loan | The desk's word that no order will take a note while a command spends it |
//! | Backlog | The unsettled spends that a busy wallet leaves with the desk |
//!
//! # Invariants
//!
//! 1. A sighting stays in the wallet's state until the desk has saved it.
//! 2. Each spend is taken once, either from the desk or by the scan.
//! 3. A command sends nothing that spends a note which the desk has said is in use.
//!
//! [`conferring`] exchanges sightings and spends, [`borrowing`] and [`loans`] get notes, and [`backlog`]
//! and [`expected`] let the scan take spends.

mod backlog;
pub(crate) mod borrowing;
pub(crate) mod conferring;
mod expected;
mod loans;
pub(crate) mod state;
