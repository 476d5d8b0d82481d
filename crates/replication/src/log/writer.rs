//! The thread that writes and syncs the log, and the one that deletes its old files.
//!
//! Whatever is queued while one sync runs shares the next.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use veil_disk::{durable, uncached};
use veil_host::Thread;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use super::format::Record;
use super::store::Store;
use crate::timing::Timer;

/// A sync covers at most about this much, so that the first in a long queue are answered early.
const GROUP_BYTES: usize = 2 << 20;
/// A deletion can hold up a sync for some milliseconds, so they are spread out to this pace.
const DELETED_BYTES_PER_S: f64 = 640e6;
const DELETE_RETRY_SECONDS: u32 = 5;

pub(super) type OnSynced = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Carried out in order.
pub(super) enum Step {
    Write(Record),
    /// Closes the open file, and starts the next.
    StartFile,
    /// Empties the ring, so that nothing is left of the closed files once they are deleted.
    DropCopies,
    /// Deletes the file that begins here, once the steps so far are synced.
    Delete(u64),
    /// Reports once the steps so far are synced. They were queued at this time.
    Sync(Instant, OnSynced),
}

enum Chore {
    Uncache(PathBuf),
    Delete(PathBuf),
}

/// How far the log is synced.
pub(super) struct Synced {
    pub end: u64,
    /// Why it will get no further.
    pub failure: Option<io::Error>,
}

pub(super) struct Writer {
    pub store: Store,
    pub synced: watch::Sender<Synced>,
    pub timer: Timer,
}

/// What one sync will settle.
#[derive(Default)]
struct Group {
    bytes: Vec<u8>,
    has_entry: bool,
    waiting: Vec<(Instant, OnSynced)>,
    chores: Vec<Chore>,
}

impl Writer {
    /// Starts both threads. They end once the sender is dropped and its steps are done.
    pub fn start(self) -> io::Result<(UnboundedSender<Vec<Step>>, Thread<()>)> {
        let ((steps, queued), (chores, to_do)) = (unbounded_channel(), unbounded_channel());
        let tidier = veil_host::thread("log-tidier", tidy(to_do))?;
        let work = async move {
            self.run(queued, chores).await;
            let _ = tidier.await;
        };
        Ok((steps, veil_host::thread("log-writer", work)?))
    }

    /// After one failure nothing more is written, because the file's contents are then unknown.
    async fn run(
        mut self,
        mut queued: UnboundedReceiver<Vec<Step>>,
        chores: UnboundedSender<Chore>,
    ) {
        veil_host::run_promptly();
        let (mut group, mut outcome) = (Group::default(), Ok(()));
        while let Some(first) = queued.recv().await {
            let mut next = Some(first);
            while let Some(steps) = next {
                for step in steps {
                    if outcome.is_ok() || matches!(step, Step::Sync(..)) {
                        outcome = outcome.and(self.take(step, &mut group));
                    }
                }
                let full = group.bytes.len() >= GROUP_BYTES;
                next = if full { None } else { queued.try_recv().ok() };
            }
            outcome = outcome.and_then(|()| self.sync(&mut group));
            // A simulated disk takes its time here.
            tokio::task::yield_now().await;
            let failure = outcome.as_ref().err().map(copy);
            self.synced.send_replace(Synced { end: self.store.end(), failure });
            for (since, done) in group.waiting.drain(..) {
                done(outcome.as_ref().map_err(copy).copied());
                self.timer.record_since(since);
            }
            for chore in group.chores.drain(..).filter(|_| outcome.is_ok()) {
                let _ = chores.send(chore);
            }
        }
    }

    fn take(&mut self, step: Step, group: &mut Group) -> io::Result<()> {
        match step {
            Step::Write(record) => {
                group.has_entry |= matches!(record, Record::Entry(..));
                record.append_to(&mut group.bytes)?
            }
            Step::StartFile => {
                // Recovery relies on this: a file with a record in it follows only whole files.
                self.sync(group)?;
                group.chores.extend(self.store.start_file()?.map(Chore::Uncache));
            }
            Step::DropCopies => self.store.empty_ring()?,
            Step::Delete(start) => group.chores.push(Chore::Delete(self.store.path_of(start))),
            Step::Sync(since, done) => group.waiting.push((since, done)),
        }
        Ok(())
    }

    fn sync(&mut self, Group { bytes, has_entry, .. }: &mut Group) -> io::Result<()> {
        if !self.store.has_ring() && format_level() >= THIRD_LEVEL {
            self.store.start_ring()?;
        }
        self.store.append(bytes, std::mem::take(has_entry))?;
        bytes.clear();
        Ok(())
    }
}

pub(super) fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// Closed files leave the page cache at once, so that deleting them later frees no memory.
async fn tidy(mut chores: UnboundedReceiver<Chore>) {
    while let Some(chore) = chores.recv().await {
        match chore {
            Chore::Uncache(path) => uncached::release(&path),
            Chore::Delete(path) => {
                let bytes = path.metadata().map_or(0, |file| file.len());
                // Each deletion is synced, and none follows a failure: a gap would look like damage.
                while let Err(error) = durable::remove(&path) {
                    tracing::error!(%error, "cannot delete old log");
                    for _ in 0..DELETE_RETRY_SECONDS {
                        if chores.is_closed() {
                            return;
                        }
                        tokio::time::sleep(Duration::from_secs(1)).await;
                    }
                }
                if !chores.is_closed() {
                    tokio::time::sleep(Duration::from_secs(bytes).div_f64(DELETED_BYTES_PER_S))
                        .await;
                }
            }
        }
    }
}
