//! Joins the book and the builder to the replicated log, and saves and restores them.

#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veil_disk::{DataKey, uncached};
use veil_protocol::{Encoded, Format, Genesis, RollupState, Rules};
use veil_replication::{Saved, SnapshotJob, StateMachine, snapshot_job};
use veil_store::{Location, NoteTree, Trees};

use crate::book::{Book, History, State, Verdict};
use crate::builder::{Builder, Job, Outputs};
use crate::command::Command;

/// A snapshot's files, beside the witnesses. Both are encrypted: they show which notes are spent.
const BOOK_FILE: &str = "book";
const NOTES_FILE: &str = "notes";

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedBook {
    rules: Rules,
    /// The rollup's state after the last sealed batch.
    sealed: RollupState,
    book: State,
}

impl Encoded for SavedBook {
    const FORMAT: Format = Format { name: "snapshot", version: 2, bytes_max: usize::MAX };

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        (version == 1).then(|| Rules::add_version(body, 0))
    }
}

/// The sequencer's replicated state machine.
pub struct Machine {
    genesis: Arc<Genesis>,
    key: DataKey,
    nullifiers: Location,
    outputs: Outputs,
    builder: Option<Builder>,
    history: Option<History>,
}

impl Machine {
    pub fn new(
        genesis: Arc<Genesis>,
        key: DataKey,
        nullifiers: Location,
        outputs: Outputs,
    ) -> Self {
        Self { genesis, key, nullifiers, outputs, builder: None, history: None }
    }

    /// The builder, or the failure that has ended it.
    fn builder(&mut self) -> io::Result<&Builder> {
        self.builder.take_if(|builder| builder.has_failed()).map(Builder::stop).transpose()?;
        self.builder.as_ref().ok_or_else(not_restored)
    }

    fn load(&self, snapshot: &Path) -> io::Result<(State, Trees)> {
        let SavedBook { rules, sealed, book } = self.read(snapshot, BOOK_FILE)?;
        if rules != self.genesis.rules() {
            let advice = "the data directory belongs to another chain; check the genesis file";
            return Err(io::Error::other(advice));
        }
        let notes: NoteTree = self.read(snapshot, NOTES_FILE)?;
        let trees = Trees::open(&self.nullifiers, &self.genesis, sealed, notes)?;
        for statement in self.outputs.witnesses.restore(snapshot, trees.state().batches)? {
            self.outputs.publish(statement);
        }
        Ok((book, trees))
    }

    /// Replication has checked the files' hashes. So a failure here means a wrong key or release,
    /// and must not be reported as damage, which would discard the replica's data.
    fn read<T: Encoded>(&self, snapshot: &Path, name: &str) -> io::Result<T> {
        let plain = self.key.read_file(&snapshot.join(name), name.as_bytes());
        T::decode(&plain.map_err(io::Error::other)?).map_err(io::Error::other)
    }
}

impl StateMachine for Machine {
    type Output = Vec<Verdict>;

    async fn apply(&mut self, _index: u64, command: Bytes) -> io::Result<Vec<Verdict>> {
        let mut command = Command::open(&self.key, &command)?;
        command.clear(self.history.as_ref().ok_or_else(not_restored)?)?;
        let mut book = self.outputs.shared.book().ok_or_else(not_restored)?;
        let was_final = book.state().final_batches;
        let verdicts = book.apply(command)?;
        let (sealed, now_final) = (book.take_sealed(), book.state().final_batches);
        // The builder needs the book too, and may be waited for below.
        drop(book);

        sealed.iter().for_each(|draft| (self.outputs.queued)(draft));
        let builder = self.builder()?;
        sealed.into_iter().for_each(|draft| builder.send(Job::Build(draft)));
        if now_final > was_final {
            builder.send(Job::Forget(now_final));
        }
        Ok(verdicts)
    }

    /// The trees are saved when the builder reaches this point of the log, so receipts do not wait.
    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let book = self.outputs.shared.book().ok_or_else(not_restored)?.snapshot();
        let (saved, trees) = mpsc::channel();
        self.builder()?.send(Job::Save(saved));
        let (key, witnesses) = (self.key.clone(), self.outputs.witnesses.clone());
        let rules = self.genesis.rules();
        Ok(snapshot_job(move |dir| async move {
            let trees =
                trees.recv().map_err(|_| io::Error::other("the tree builder has failed"))?;
            let write = |name: &str, bytes| {
                uncached::write(&dir.join(name), &key.seal(name.as_bytes(), bytes))
            };
            witnesses.save(book.final_batches..trees.state.batches, &dir)?;
            let book = SavedBook { rules, sealed: trees.state, book }.encode();
            let notes = trees.notes.encode();
            write(BOOK_FILE, &book)?;
            write(NOTES_FILE, &notes)?;
            Ok(Saved { growing: vec![trees.nullifiers], ..Saved::default() })
        }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.close().await;
        self.outputs.witnesses.clear()?;
        let (state, trees) = match snapshot {
            Some(snapshot) => self.load(snapshot)?,
            None => (
                State::at_genesis(&self.genesis.state),
                Trees::at_genesis(&self.nullifiers, &self.genesis)?,
            ),
        };
        tracing::info!(
            batches = state.open.number,
            nullifiers = state.nullifiers,
            "loaded the state"
        );
        let book = Book::new(state, trees.nullifiers().reader())?;
        self.history = Some(book.history().clone());
        self.outputs.shared.set_book(Some(book));
        self.builder = Some(Builder::start(trees, self.outputs.clone())?);
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.nullifiers.dir.clone()
    }

    async fn close(&mut self) {
        if let Some(Err(error)) = self.builder.take().map(Builder::stop) {
            tracing::warn!("the tree builder had failed: {error}");
        }
        self.history = None;
        self.outputs.shared.set_book(None);
        self.outputs.shared.unsettled.lock().clear();
    }
}

fn not_restored() -> io::Error {
    io::Error::other("the sequencer's state is not loaded")
}
