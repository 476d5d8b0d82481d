//! What the tests of several crates share. It panics instead of returning errors, and `veil` does
//! not depend on it.

#[cfg(feature = "chain")]
pub mod chain;
#[cfg(feature = "ledger")]
mod ledger;
mod network;
mod proxy;

#[cfg(feature = "ledger")]
pub use ledger::TestLedger;
pub use network::{TestAuthority, free_address};
pub use proxy::{Flow, Proxy};
