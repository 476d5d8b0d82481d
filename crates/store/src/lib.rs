//! What a replica keeps: the nullifier set and the note tree.
//!
//! [`Trees`] puts them together, and turns inbox entries and actions into provable batches.

pub mod aged;
mod digest_bytes;
mod error;
mod notes;
mod nullifiers;
mod trees;

pub use error::Error;
pub use notes::{NoteSnapshot, NoteTree};
pub use nullifiers::{Checkpoint, Location, NullifierReader, NullifierSet};
pub use trees::Trees;
