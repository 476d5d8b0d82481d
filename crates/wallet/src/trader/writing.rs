//! The threads that write the desk's log and file its past. No sync of the log waits for the filing.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use futures::executor::block_on;
use tokio::sync::mpsc::UnboundedSender;

use super::archive::Archive;
use super::entry::Entry;
use super::listing::Kept;
use super::messages::Event;
use crate::Vault;
use crate::vault::Log;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(super) enum Job {
    Append(u64, Entry),
    Sync(u64),
    Keep(Box<Kept>),
}

pub(super) struct Writer {
    vault: Vault,
    log: Log,
    archive: Arc<Archive>,
    events: UnboundedSender<Event>,
    /// The entry before the last checkpoint.
    layer_end: u64,
    /// It tries once to file the layer that ends there.
    filer: Option<JoinHandle<()>>,
}

impl Writer {
    pub fn new(
        vault: Vault,
        log: Log,
        archive: Arc<Archive>,
        events: UnboundedSender<Event>,
        layer_end: u64,
    ) -> Self {
        Self { vault, log, archive, events, layer_end, filer: None }
    }

    pub fn run(mut self, jobs: mpsc::Receiver<Job>) {
        if self.archive.is_filing() {
            self.start_filer();
        }
        while let Ok(first) = jobs.recv() {
            if self.take(Vec::from_iter([first].into_iter().chain(jobs.try_iter()))).is_err() {
                break;
            }
        }
        self.await_filer();
    }

    /// All of the `jobs` share one sync.
    fn take(&mut self, jobs: Vec<Job>) -> io::Result<()> {
        let mut wanted = None;
        for job in jobs {
            match job {
                Job::Append(number, entry @ Entry::Checkpoint(..)) => {
                    self.checkpoint(number, &entry)?
                }
                Job::Append(number, entry) => {
                    self.insist(|writer| writer.log.append(&(number, &entry)))?
                }
                Job::Sync(entry) => wanted = Some(entry),
                // The next start tries again.
                Job::Keep(kept) => _ = kept.save(&self.vault),
            }
        }
        if let Some(entry) = wanted {
            self.insist(|writer| block_on(writer.log.sync()))?;
            let _ = self.events.send(Event::Synced(entry));
        }
        Ok(())
    }

    fn checkpoint(&mut self, number: u64, entry: &Entry) -> io::Result<()> {
        // The older file is about to go, so the tree must have its layer.
        self.await_filer();
        self.insist(|writer| writer.archive.make_tree_once())?;
        self.insist(|writer| writer.archive.file_layer(writer.layer_end))?;
        self.insist(|writer| block_on(writer.log.sync()))?;
        self.insist(|writer| writer.log.append(&(number, entry)))?;
        self.insist(|writer| writer.log.turn_over())?;
        self.layer_end = number - 1;
        self.start_filer();
        Ok(())
    }

    fn start_filer(&mut self) {
        let archive = self.archive.clone();
        let layer_end = self.layer_end;
        self.filer = Some(std::thread::spawn(move || drop(archive.file_layer(layer_end))));
    }

    fn await_filer(&mut self) {
        if let Some(Err(panic)) = self.filer.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }

    /// Repeats `step` until it succeeds, or the desk has stopped.
    fn insist(&mut self, step: impl Fn(&mut Self) -> io::Result<()>) -> io::Result<()> {
        while let Err(error) = step(self) {
            self.events.send(Event::DiskFailed(error.to_string())).map_err(|_| error)?;
            std::thread::sleep(RETRY_PAUSE);
        }
        Ok(())
    }
}
