//! Says what the wallet holds, and which notes a command may spend without giving the owner away.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Shown | A note whose key a taker or an exchange has seen |
//! | Hidden | A note whose key no counterparty has seen |
//! | Exposure | Who else knows of a note |
//!
//! # Invariants
//!
//! 1. No note is both shown and tied to a ledger account, as a deposit's or a withdrawal's is.
//! 2. Only a note that a [`Mark`](crate::Mark) has singled out is ever shown, so every device can tell which are.
//!
//! [`exposure`] records who knows what, and [`spendable`] chooses by it. [`balance`] adds the funds up, and
//! [`overview`] keeps the result for a daemon.

pub(crate) mod balance;
pub(crate) mod exposure;
pub(crate) mod overview;
pub(crate) mod spendable;
