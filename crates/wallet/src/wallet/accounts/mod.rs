//! Follows the owner's accounts on the base ledger, and sends their transactions.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Own account | The one that pays for deposits |
//! | Exit account | The one that exits and compensation pay |
//! | Payout | A withdrawal to a fresh account. That account is *unused* until it sends a transaction |
//! | Dealings | Everyone's payments and senders in a range of blocks |
//! | Queued | A final deposit or exit that waits in the inbox |
//!
//! # Invariants
//!
//! 1. A transaction's fate is known only once its nonce is final, so it is kept until then.
//! 2. An unused account is never named to a replica, which would show whose withdrawal paid it.
//! 3. Funds count in an account or in a note, and never in both. A balance says when it cannot be sure of that.
//!
//! [`funding`] has the commands, and [`transactions`] and [`queued`] see them through. [`payouts`] follows
//! fresh accounts through [`dealings`], and [`holdings`] adds all accounts up.

pub(crate) mod dealings;
pub(crate) mod funding;
pub(crate) mod holdings;
mod payouts;
mod queued;
pub(crate) mod state;
pub(crate) mod transactions;
