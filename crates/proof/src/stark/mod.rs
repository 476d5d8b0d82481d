//! What both STARKs share: tables, the Poseidon2 gadget, parameters, encoding and security levels.
//!
//! A statement is a list of [`Table`]s, built from public data alone. [`prove`] takes one trace for
//! each, and [`verify`] rebuilds the same tables and checks the proof against them.

#[cfg(test)]
pub(crate) mod audit;
pub(crate) mod check;
mod config;
mod dft;
mod encoding;
mod merkle_hash;
mod pcs;
pub mod poseidon;
mod rows;
mod security;
mod system;
mod table;
#[cfg(test)]
mod tests;

#[cfg(test)]
pub use config::MIN_LOG_HEIGHT;
pub use config::Mode;
pub use encoding::MAX_PROOF_BYTES;
pub use security::{Security, security};

pub use system::{InvalidProof, ProverFault, fresh_rng, prove, verify};
pub use table::{Builder, Table, Trace, log_height_for};

/// The field of every trace cell.
pub type F = p3_koala_bear::KoalaBear;

/// As many cells as the processor computes on at once.
type Packed = <F as p3_field::Field>::Packing;
const LANES: usize = <Packed as p3_field::PackedValue>::WIDTH;
