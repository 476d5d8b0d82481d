//! What the tests of several crates share. It panics instead of returning errors, and no program
//! depends on it.

#[cfg(feature = "chain")]
pub mod chain;
#[cfg(feature = "ledger")]
mod ledger;
mod network;

#[cfg(feature = "ledger")]
pub use ledger::TestLedger;
pub use network::{TestAuthority, free_address};
