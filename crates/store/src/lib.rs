//! What a replica keeps: the nullifier set, the note tree, and files that are durable and encrypted.
//!
//! [`Trees`] puts the first two together, and turns inbox entries and actions into provable batches.

pub mod aged;
pub mod background;
mod data_key;
mod digest_bytes;
pub mod durable;
mod error;
mod machine;
mod notes;
mod nullifiers;
pub mod sample;
mod trees;
pub mod uncached;

pub use data_key::{DataKey, OpenError};
pub use error::Error;
pub use machine::{Memory, free_disk_bytes};
pub use notes::{NoteSnapshot, NoteTree};
pub use nullifiers::{Location, NullifierReader, NullifierSet};
pub use trees::Trees;
