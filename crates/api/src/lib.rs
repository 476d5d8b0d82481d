//! The gRPC services and their typed clients.
//!
//! Each service is one file in `proto/veil/v1` and one module here. Traders call `gateway`,
//! `trading`, `candles` and `ledger`, whose messages `docs/spec/wire.md` specifies.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod building;
pub mod candles;
pub mod custody;
pub mod gateway;
pub mod gateways;
mod generated;
mod genesis;
pub mod guide;
pub mod ledger;
pub mod limits;
pub mod orders;
mod outcome;
pub mod overview;
mod packed;
pub mod proving;
mod query;
#[cfg(unix)]
pub mod quotas;
mod relay;
pub mod sequencer;
pub mod trading;

pub use generated::nodes;
pub use genesis::{GenesisFileError, read_genesis};
