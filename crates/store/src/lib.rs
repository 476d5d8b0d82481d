//! What a replica keeps: the nullifier set and the note tree.
//!
//! [`Trees`] puts them together, and turns inbox entries and actions into provable batches.

pub mod aged;
mod digest_bytes;
mod error;
mod file;
mod filling;
pub mod full;
mod key;
mod notes;
mod nullifiers;
mod room;
mod spent;
mod subtrees;
mod sweep;
mod trees;

pub use error::Error;
pub use filling::Filling;
pub use notes::{NoteSnapshot, NoteTree};
pub use nullifiers::NullifierSet;
pub use room::Location;
pub use spent::{Checkpoint, NullifierReader, Seal, SpentSet};
pub use trees::Trees;
