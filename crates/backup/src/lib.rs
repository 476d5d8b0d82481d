//! Backups of a running cluster, in a folder or an S3 bucket.
//!
//! A backup holds an [image](veil_replication::Image) of the ledger and one of the sequencers, both of one
//! moment, so a cluster that starts from it is as one that lost power then. While no sequencer gives an
//! image, only the ledger's is renewed. The images are cut into
//! encrypted *pieces*, and a signed *manifest* lists them. Writing the manifest is what makes a backup count.
//! `docs/spec/storage.md` has the format.

mod backup;
mod copier;
mod error;
mod manifest;
mod patience;
mod place;
mod source;
mod store;
mod succession;
mod writer;

pub use backup::Backup;
pub use error::{Error, Warning};
pub use manifest::{Files, Group, Moment, ORDERS_ERA};
pub use place::Place;
pub use source::{Capture, Source};
pub use store::Keys;
pub use writer::{Writer, Written};
