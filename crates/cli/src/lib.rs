//! The subcommands of `veil`, one module each.

// It panics when the write fails, and blocks when it hangs. Use `notice!`.
#![deny(clippy::print_stderr)]

#[macro_use]
pub mod stderr;

pub mod account;
mod allocator;
pub mod audit;
pub mod bench;
pub mod challenge;
pub mod cluster;
mod cpu;
pub mod demo;
mod flags;
mod known_nodes;
pub mod ledger;
pub mod load;
pub mod node;
pub mod operator;
mod output;
mod panics;
mod pasted;
mod program;
pub mod receipt;
mod settings;
mod signal;
mod swap;
mod target;
mod vectors;
pub mod wallet;

pub use output::Output;
pub use program::main;
pub use target::Target;
pub use vectors::version;
pub use veil_wallet_api::outcome::describe;

/// The manual's Rust examples must compile.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust.md")]
struct Manual;
