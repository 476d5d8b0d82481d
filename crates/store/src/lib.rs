//! What nodes keep on disk of the chain's nullifiers and notes.
//!
//! A sequencer has a [`SpentSet`], which only says which nullifiers are spent. An auditor has a
//! [`NullifierSet`], which is that with its Merkle tree. A builder has [`Trees`], which add the
//! [`NoteTree`], and turn inbox entries and actions into provable batches. [`Ids`] stores the
//! outcomes of ended orders. `docs/spec/storage.md` describes the files.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod aged;
mod aged_keys;
mod digest_bytes;
mod error;
mod file;
mod filling;
mod ids;
mod key;
mod notes;
mod nullifiers;
mod refill;
mod room;
mod spent;
mod subtrees;
mod sweep;
mod trees;

pub use error::Error;
pub use filling::Filling;
pub use ids::{GENERATION_IDS, IdKey, IdOutcome, IdReader, Ids, IdsSeal};
pub use notes::NoteTree;
pub use nullifiers::NullifierSet;
pub use refill::Refill;
pub use room::Location;
pub use spent::{Checkpoint, KeyFileCopy, NullifierReader, Seal, SpentSet};
pub use trees::Trees;
