//! What the nodes have in common: their keys, their clock, their view of the ledger, and the order in which they stop.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod custody;
mod disk_watch;
mod error;
mod final_block;
mod follower;
mod serving;
mod signing_keys;
mod steady_clock;

pub use veil_api::custody::KeyKind;

pub use crate::custody::Custody;
pub use crate::disk_watch::DiskWatch;
pub use crate::error::Error;
pub use crate::final_block::{FinalBlockWatch, LOST_FINAL_BLOCKS};
pub use crate::follower::LedgerTip;
pub use crate::serving::serve_beside;
pub use crate::signing_keys::SigningKeys;
pub use crate::steady_clock::SteadyClock;
