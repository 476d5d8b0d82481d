//! The wallet's API, and the terms, reports and error codes that it shares with the command line.
//!
//! It opens no socket and no file, and prints nothing.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod balance;
pub mod calls;
pub mod candles;
pub mod effects;
pub mod error_codes;
pub mod funds;
pub mod history_rows;
pub mod market_rules;
pub mod markets;
pub mod order_rows;
pub mod order_status;
pub mod order_terms;
pub mod outcome;
pub mod shown;
pub mod terms;
pub mod times;
pub mod trading;
