//! Runs the real desks, books and order table together, on one thread and in simulated time.
//!
//! A [`World`] has the sequencers' log, exchanges with their members, and devices that each run a
//! desk on a disk. A test makes calls and causes faults, by script or with [`run_seed`]. The world
//! panics as soon as a promise is broken:
//!
//! | Checks | Of |
//! |---|---|
//! | `referee` | The log: invariants 1 to 5, from its inputs and events alone |
//! | `member` | Honest exchanges: invariants 6 and 7, from what each hears and sends |
//! | `testimony` | Desks: invariant 8, deadlines, dates, ends, request ids, salts and the numbers of fills |
//! | [`World::settle`] | Every device's balances, orders and fills, once the faults are over |
//!
//! Set `ORDER_SIM_TRACE` to have a run print its calls, outcomes and events.
//!
//! Replication, proofs, TLS and the ledger are left out. `veil-sim` has those.

mod chain;
mod disk;
mod member;
mod random;
mod referee;
mod testimony;
mod trace;
pub mod traffic;
pub mod wishes;
mod world;

pub use chain::FLAT_FEE;
pub use random::{THIRD_LEVEL_SEEDS, Tally, run_seed};
pub use trace::show_outcome;
pub use world::{Answered, Device, Weather, World};
