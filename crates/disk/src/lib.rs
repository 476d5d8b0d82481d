//! Files that are durable, encrypted or kept out of the page cache, and what the machine has room for.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod checked;
mod data_key;
pub mod durable;
mod machine;
pub mod owner;
pub mod tally;
pub mod tiered;
pub mod uncached;

pub use data_key::{DataKey, OpenError};
pub use machine::{Memory, free_disk_bytes, is_in_memory, least_free_disk_bytes, total_disk_bytes};
