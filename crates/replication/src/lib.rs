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
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Seat | One of a group's seven places. It is a member's id in Raft |
//! | Roster | The address of the machine in each seat. The log says only which seats vote |
//! | Reign | The upper half of a term. It rises when the operator trusts a disk or restores a backup |
//! | Era | A number that the state machine raises when it gives up its earlier history |
//!
//! The `rejoin` module defines *survey*, *floor*, *memo* and the other terms of a member's start.
//!
//! # A map of the modules
//!
//! Start at `life`, which opens the directory, joins the group and runs every task. A module that calls
//! itself pure holds a rule and does no I/O, so its tests can try every case.
//!
//! | Job | Modules |
//! |---|---|
//! | The public interface | `replica`, `machine`, `config`, `status`, `error` |
//! | Running a replica | `life` runs the tasks, `node` is what they share, `monitor` publishes who leads, and `timing` measures |
//! | The way of a command | `proposal` queues it, `log` stores it, `append` sends it to followers, and `applier` hands it to `machine_thread` |
//! | Calls between members | `peers` connects, `network` calls, `service` answers, and `wire` and `types` encode |
//! | The data directory | `directory_lock` locks it, and `disk` judges it. `record`, `files` and `old_keys` look after its files |
//! | Snapshots | `growth` says when one is due, `room` whether it fits, `compaction` takes it, and `snapshot` stores, sends and checks it, with the caller's `inspector` |
//! | Rejoining | `rejoin` decides when a starting member may take part, and lists which evidence catches which loss |
//! | Changing members | `removal` judges the operator's order, `roster` spreads the news, `resizing` makes the log follow it, and `membership` counts majorities |
//! | Replacing a dead leader | `takeover` does so early, `silence` says how long to wait otherwise, `restraint` how long an election is left alone, and `election` when a vote counts |
//! | Replacing a poor leader | `succession` hands over, on the evidence of `needs`, `fitness`, `standstill`, `port` and `knocking` |
//! | Backups and imports | `image` copies a running group and plants the copy, and `amendment` changes a stopped member |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod amendment;
mod append;
mod applier;
mod compaction;
mod config;
mod directory_lock;
mod disk;
mod dismissal;
mod election;
mod error;
mod files;
mod fitness;
mod growth;
mod image;
mod inspector;
mod knocking;
mod life;
mod log;
mod machine;
mod machine_thread;
mod membership;
mod monitor;
mod needs;
mod network;
mod node;
mod old_keys;
mod peers;
mod port;
mod proposal;
mod record;
mod rejoin;
mod removal;
mod replica;
mod resizing;
mod restraint;
mod room;
mod roster;
mod service;
mod silence;
mod snapshot;
mod standstill;
mod status;
mod succession;
mod takeover;
mod timing;
mod types;
mod wire;

pub use amendment::Amendment;
pub use config::{Config, Tuning};
pub use error::{Error, ProposeError, ReadError, is_full_disk};
pub use image::Image;
pub use image::planting::Planting;
pub use image::source::ImageSource;
pub use inspector::{Finding, GrowingFiles, Inspector};
pub use machine::{
    EntryShortener, GrowingFile, HashedFile, Saved, SnapshotJob, StateMachine, snapshot_job,
};
pub use needs::{Lacks, Need};
pub use old_keys::erase_old_keys;
pub use proposal::Proposal;
pub use rejoin::join::AMENDED;
pub use rejoin::survey::ALL_EMPTY;
pub use rejoin::trust::{rejoin, trust_disk};
pub use removal::{Remainder, check_removal, remove_members};
pub use replica::Replica;
pub use snapshot::SPARE_SUFFIX;
pub use snapshot::receive::arriving_files;
pub use status::{Leadership, Recency, Status, recency_of, status_of};

/// The largest command.
pub const COMMAND_BYTES_MAX: usize = 16 << 20;

/// What an entry is taken to cost beyond its command, so that limits in bytes also bound counts.
const ENTRY_OVERHEAD_BYTES: usize = 512;
