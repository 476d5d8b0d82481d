//! The order table: the part of the sequencers' log that owns every order. It has no I/O and no clock,
//! and what it decides follows from the log alone. Comments cite the rules of `docs/spec/orders.md`.
//!
//! # The life of an id
//!
//! ```text
//!              Open                 a break
//!   unknown ---------> open  <----------------->  suspended
//!      |                 |      Resume                |
//!      | Cancel          | filled, cancelled,         | cancelled, replaced,
//!      |                 | replaced, expired, ...     | expired, End, ...
//!      +-------------> ended <------------------------+
//!                        | a minute
//!                    remembered on disk (unless it was a quote) ---> unknown, hours later
//! ```
//!
//! An open or suspended order is a *row*, and *holds* one note. A row *lapses* the moment that its
//! deadline, its expiry, a sweep or a restore reaches it. It can then no longer fill, and is ended in
//! that entry or soon after. So no entry's cost depends on how many rows lapse at once.
//!
//! # Invariants
//!
//! 1. A standing order fills only through its open row, by that row's exchange, in the latest term.
//! 2. Only its row, its replacement or an exit spends a held note.
//! 3. At most one order trades under an id, and a remembered id keeps its first outcome.
//! 4. An ended row never opens again. Nor does a ticket that was declined, is from another era, is
//!    over 60 s old, or predates a sweep.
//! 5. A power cut loses no row, and after a break no row fills until the operator says so.
//! 6. Every fill can be proven, and keeps to both tickets.
//! 7. No input makes it panic, and the work and memory that each takes are bounded.
//!
//! # The way of an input
//!
//! | Stage | Where | Does |
//! |---|---|---|
//! | [`Input`] | The leader's workers | Check limits and signatures. This is what the log holds |
//! | [`Prepared`] | Every replica's workers | All else that needs no state |
//! | [`Table::apply`] | Every replica's core | Judges an entry, and places its actions through [`Rollup`] |
//! | [`Applied::into_events`] | Workers | Write out the events, for exchanges and traders |
//! | [`Table::freeze`] | Every replica's core | Gives other threads a copy, for a snapshot or an image |
//!
//! `state.rs` has what the table holds, and `entry` has the rules. `rows`, `ends`, `sweeps`, `timers`,
//! `room`, `horizon` and `level` each keep one part of that state.

mod allowances;
mod applied;
mod earliest;
mod ends;
mod entry;
mod final_row;
mod horizon;
mod input;
pub mod items;
mod level;
mod outcome;
mod pages;
mod prepared;
mod rollup;
mod room;
mod row;
mod rows;
mod slots;
mod state;
mod sweeps;
#[cfg(feature = "testing")]
pub mod testing;
mod timers;
mod trade;
mod traders;

pub use applied::{Applied, Audience, Told};
pub use final_row::{EndedRow, FINAL_ROW_BYTES, FinalRow};
pub use horizon::LAP_IDS;
pub use input::{BoundedParcel, Fault, Input, VerifiedParcel, VerifiedRequest};
pub use outcome::Outcome;
pub use prepared::Prepared;
pub use rollup::Rollup;
pub use room::{Limits, Sender, Usage};
pub use state::{FrozenTable, Lead, Table};
pub use trade::{Trade, TradeLeg};
