//! Sends traffic to a cluster and checks every answer.
//!
//! [`run`] funds the traders of a [`workload`], sends each trade when it is due through the wallet
//! library, checks each receipt against the ledger, and rebuilds every trader's balances from their
//! phrase to compare with a plain model. `docs/spec/traffic.md` describes the files that it writes.

mod blocking;
pub mod brokerage;
mod checks;
mod crowd;
mod error;
mod events;
mod follower;
mod funding;
mod progress;
mod recorder;
mod report;
mod run;
mod setback;
#[cfg(test)]
mod tests;
mod through_book;
mod through_exchange;
mod tokens;
mod trading;
mod venue;
pub mod workload;

pub use error::Error;
pub use progress::{Phase, Progress};
pub use report::merge::merge;
pub use report::{Matching, Percentiles, Quoting, Summary};
pub use run::{DEFAULT_PATIENCE, Options, run};
pub use tokens::tradable_assets;
