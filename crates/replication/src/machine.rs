//! What the caller supplies: the state that a group replicates.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;

use crate::Inspector;

/// The state that a group replicates. Its methods run on a thread of their own, one at a time, and
/// may compute or wait for the disk.
///
/// The machine need not make anything durable between snapshots: after a restart it is restored
/// from the last one, and the commands since then are applied again. Any error stops the replica.
pub trait StateMachine: Send + 'static {
    /// What the proposer of a command gets back.
    type Output: Send + Sync + 'static;

    /// Applies a committed command. The effect must depend only on the state and the command.
    /// Indexes increase, with gaps.
    fn apply(
        &mut self,
        index: u64,
        command: Bytes,
    ) -> impl Future<Output = io::Result<Self::Output>> + Send;

    /// Captures the state quickly. The job runs on another thread while commands go on.
    fn snapshot(&mut self) -> impl Future<Output = io::Result<SnapshotJob>> + Send;

    /// Replaces the state with the snapshot in this directory, or with the initial state, and cuts
    /// the growing files back to match. Comes before any command.
    ///
    /// [`io::ErrorKind::InvalidData`] means that the files are damaged. They are then discarded
    /// and fetched from another member.
    fn restore(&mut self, snapshot: Option<&Path>) -> impl Future<Output = io::Result<()>> + Send;

    /// The directory that holds the [growing files](GrowingFile), and no other files but the mark
    /// of [its owner](veil_disk::owner).
    fn growing_dir(&self) -> PathBuf;

    /// What checks the growing files, which a machine that has any needs. Asked once, at the start.
    fn inspector(&self) -> Option<Arc<dyn Inspector>> {
        None
    }

    /// How the names start of the snapshot's files that the machine checks whenever it reads them.
    /// A start checks only their lengths.
    fn self_checked_prefix(&self) -> Option<&'static str> {
        None
    }

    /// Stops anything that writes to the growing files in the background, because they are about
    /// to be changed from outside. [`restore`](Self::restore) follows.
    fn close(&mut self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// A number that rises when a command gives up all that came before it. The group may have
    /// started again from lost or old disks by then, so its terms no longer rank it above every
    /// copy. A disk of an earlier era therefore counts as lost, and is discarded.
    fn era(&self) -> u64 {
        0
    }

    /// Follows each command, once the era is on the disk. Long work that begins an era belongs here,
    /// or a member that is stopped during it would count as lost.
    fn enter_era(&mut self) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// A way to send commands in fewer bytes. Asked once, at the start.
    fn shortener(&self) -> Option<Arc<dyn EntryShortener>> {
        None
    }
}

/// Shortens commands on their way to members that already have most of their bytes. Every log
/// still holds whole commands, so what an acknowledgement means does not change.
pub trait EntryShortener: Send + Sync {
    /// On the leader: the short form of `command` for `member`, or `None` to send it whole. If it
    /// `is_committed`, a wrong guess delays no answer.
    fn shorten(&self, command: &Bytes, member: usize, is_committed: bool) -> Option<Bytes>;

    /// On a follower: a command with the same effect as the one that was shortened. After `None`,
    /// the leader sends this member whole commands for a while.
    fn expand(&self, short: Bytes) -> BoxFuture<'static, Option<Bytes>>;
}

/// Writes or hard-links a snapshot's files into an empty directory. All of them are synced
/// afterwards, so the job need not. See [`snapshot_job`].
pub type SnapshotJob = Box<dyn FnOnce(PathBuf) -> BoxFuture<'static, io::Result<Saved>> + Send>;

/// Boxes a [`SnapshotJob`].
pub fn snapshot_job<F>(job: impl FnOnce(PathBuf) -> F + Send + 'static) -> SnapshotJob
where
    F: Future<Output = io::Result<Saved>> + Send + 'static,
{
    Box::new(|dir| Box::pin(job(dir)))
}

/// What a [`SnapshotJob`] tells about its snapshot.
#[derive(Debug, Default)]
pub struct Saved {
    /// The growing files that belong to it.
    pub growing: Vec<GrowingFile>,
    /// Files in its directory that are synced already, and need not be read for their hashes.
    pub hashed: Vec<HashedFile>,
}

/// An append-only file with the same bytes on every replica. A snapshot refers to a prefix of it
/// instead of copying it, and a transfer sends only what the receiver lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrowingFile {
    /// Its name in [`StateMachine::growing_dir`].
    pub name: String,
    /// How much of it the snapshot covers.
    pub length: u64,
}

/// A file in a snapshot's directory, which never changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HashedFile {
    /// Its name in that directory.
    pub name: String,
    /// Its size in bytes.
    pub length: u64,
    /// The BLAKE3 hash of its contents.
    pub hash: [u8; 32],
}
