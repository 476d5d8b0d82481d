//! A durable, replicated log on Raft, for a group that can grow and shrink.
//!
//! Give [`Replica::start`] a [`StateMachine`], serve [`Replica::add_routes`], and [`Replica::propose`]
//! commands on the leader. A command is applied once a majority has synced it to disk.
//!
//! Raft assumes that a disk never forgets. This crate does not: a replica treats its own disk as
//! suspect at every start, and learns from the other members what it may have promised before it
//! takes part again. So no acknowledged command is lost while at most a minority of the disks is
//! emptied, damaged or replaced by an old copy. With a [`Config::memo_dir`], a replica whose machine
//! has not rebooted can show that its disk is whole, and then needs only a majority.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod amendment;
mod append;
mod applier;
mod breaks;
mod claim;
mod compaction;
mod config;
mod disk;
mod era;
mod error;
mod files;
mod fitness;
mod growth;
mod image;
mod inspector;
mod join;
mod knocking;
mod life;
mod log;
mod machine;
mod machine_thread;
mod membership;
mod memo;
mod monitor;
mod needs;
mod network;
mod node;
mod old_keys;
mod parting;
mod peers;
mod port;
mod proposal;
mod record;
mod replica;
mod resizing;
mod resumption;
mod roster;
mod service;
mod silence;
mod snapshot;
mod standstill;
mod status;
mod succession;
mod survey;
mod takeover;
mod tenancy;
mod testimony;
mod timing;
mod trust;
mod types;
mod wire;

pub use amendment::Amendment;
pub use config::{Config, Tuning};
pub use error::{Error, ProposeError, ReadError, is_full_disk};
pub use image::Image;
pub use image::planting::Planting;
pub use image::source::ImageSource;
pub use inspector::{Finding, GrowingFiles, Inspector};
pub use join::AMENDED;
pub use machine::{
    EntryShortener, GrowingFile, HashedFile, Saved, SnapshotJob, StateMachine, snapshot_job,
};
pub use needs::{Lacks, Need};
pub use old_keys::erase_old_keys;
pub use proposal::Proposal;
pub use replica::Replica;
pub use resizing::remove_members;
pub use snapshot::receive::arriving_files;
pub use status::{Leadership, Status, status_of};
pub use trust::trust_disk;

/// The largest command.
pub const COMMAND_BYTES_MAX: usize = 16 << 20;

/// What an entry is taken to cost beyond its command, so that limits in bytes also bound counts.
const ENTRY_OVERHEAD_BYTES: usize = 512;
