//! Joins the core and the builder to the replicated log, and saves and restores them.

mod snapshot;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::watch;
use veil_disk::background;
use veil_protocol::{BATCH_ACTIONS_MAX, Genesis};
use veil_replication::{EntryShortener, Saved, SnapshotJob, StateMachine, snapshot_job};
use veil_store::{Location, Trees};

use self::snapshot::SavedBook;
use crate::builder::{Audience, Builder};
use crate::core::{Admission, Core, Input, Summary};
use crate::driver::CoreHandle;
use crate::guide::LeafRequests;
use crate::history::History;
use crate::log::{ActionRefs, Codec};
use crate::ordering::{Command, OrderingState, State};
use crate::parcel_cache::ParcelCache;
use crate::shortener::Outlines;
use crate::witnesses::Witnesses;

/// The sequencer's replicated state machine.
pub struct Machine {
    pub genesis: Arc<Genesis>,
    pub codec: Codec,
    pub nullifiers: Location,
    pub witnesses: Arc<Witnesses>,
    pub parcel_cache: Arc<ParcelCache>,
    pub core: CoreHandle,
    pub audience: Arc<dyn Audience>,
    pub unbuilt_batches_max: usize,
    /// These two are `None` while no state is loaded.
    pub history: watch::Sender<Option<History>>,
    pub leaf_requests: LeafRequests,
    pub builder: Option<Builder>,
}

impl Machine {
    async fn commands_in(&self, entry: &[u8]) -> io::Result<Vec<Command>> {
        if let Some((head, _)) = ActionRefs::split(entry)
            && let Some(command) = self.parcel_cache.take(ActionRefs::of_head(head)?).await
        {
            return Ok(vec![command]);
        }
        let history = self.history.borrow().clone().ok_or_else(not_restored)?;
        self.codec.decode(entry, &history)
    }

    /// Fails if the builder has. Its queue may be longer than the leader lets it grow, so only a
    /// replica that is catching up waits here.
    async fn wait_for_builder(&mut self) -> io::Result<()> {
        let stopping = &self.builder.as_ref().ok_or_else(not_restored)?.stopping;
        let limit = self.unbuilt_batches_max * 5 / 4 + 64;
        let has_room =
            |it: &Option<Summary>| it.as_ref().is_none_or(|it| it.unbuilt_batches < limit);
        if stopping.run_until_cancelled(self.core.summary.wait_for(has_room)).await.is_some() {
            return Ok(());
        }
        self.builder.take().ok_or_else(not_restored)?.stop().await?;
        Err(builder_failed())
    }

    fn load(&self, dir: &Path) -> io::Result<(State, Trees)> {
        let (SavedBook { sealed, state, .. }, notes) =
            snapshot::read(dir, &self.codec.key, &self.genesis)?;
        Ok((state, Trees::open(&self.nullifiers, &self.genesis, sealed, notes)?))
    }
}

impl StateMachine for Machine {
    /// The core gives the answers.
    type Output = ();

    /// The core takes its messages in order, so whatever asks it later finds this applied.
    async fn apply(&mut self, _index: u64, entry: Bytes) -> io::Result<()> {
        self.wait_for_builder().await?;
        for command in self.commands_in(&entry).await? {
            self.core.send(Input::Committed(command)).await;
        }
        Ok(())
    }

    /// The trees are saved when the builder reaches this point of the log, so receipts do not wait.
    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let (state, trees) = self.core.save().await.ok_or_else(not_restored)?;
        let (key, witnesses) = (self.codec.key.clone(), self.witnesses.clone());
        Ok(snapshot_job(move |dir| async move {
            let trees = trees.await.map_err(|_| builder_failed())?;
            trees.checkpoint.save()?;
            let hashed = witnesses.save(state.final_batches..trees.state.batches, &dir)?;
            let ordering = SavedBook { chain: *state.charter.chain(), sealed: trees.state, state };
            let write = || snapshot::write(&dir, &key, &ordering, trees.notes);
            background::pool("snapshot", 1)?.install(write)?;
            Ok(Saved { growing: vec![trees.nullifiers], hashed })
        }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.close().await;
        self.witnesses.clear()?;
        let (state, trees) = match snapshot {
            Some(snapshot) => self.load(snapshot)?,
            None => {
                let trees = Trees::at_genesis(&self.nullifiers, &self.genesis)?;
                (State::at_genesis(&self.genesis), trees)
            }
        };
        let (batches, nullifiers) = (state.open.number, state.nullifiers);
        let unsettled = snapshot.map(|snapshot| self.witnesses.restore(snapshot, batches));
        let unsettled: Vec<_> =
            unsettled.transpose()?.into_iter().flatten().map(Arc::new).collect();
        unsettled.iter().for_each(|statement| self.audience.restored(statement.clone()));
        tracing::info!(batches, nullifiers, "loaded the state");

        let history = History::new(trees.nullifiers().reader(), state.sealed_nullifiers());
        let live = trees.notes().live().map(|(_, note)| *note);
        let ordering = OrderingState::new(state, history.clone(), live, &unsettled)?;
        let unbuilt_max = self.unbuilt_batches_max * BATCH_ACTIONS_MAX;
        let core = Core::new(ordering, Admission::new(self.genesis.block_time(), unbuilt_max));
        self.history.send_replace(Some(history.clone()));

        let (witnesses, first_witness) = (self.witnesses.clone(), batches - unsettled.len() as u64);
        let builder = Builder::start(
            trees,
            history,
            witnesses,
            first_witness,
            self.audience.clone(),
            self.leaf_requests.clone(),
        )?;
        self.core.load(core, builder.jobs.clone()).await;
        self.builder = Some(builder);
        Ok(())
    }

    fn shortener(&self) -> Option<Arc<dyn EntryShortener>> {
        Some(Arc::new(Outlines {
            parcel_cache: self.parcel_cache.clone(),
            codec: self.codec.clone(),
        }))
    }

    fn growing_dir(&self) -> PathBuf {
        self.nullifiers.dir.clone()
    }

    async fn close(&mut self) {
        if let Some(builder) = self.builder.take()
            && let Err(error) = builder.stop().await
        {
            tracing::warn!("the tree builder had failed: {error}");
        }
        self.history.send_replace(None);
        self.core.unload().await;
    }
}

fn not_restored() -> io::Error {
    io::Error::other("the sequencer's state is not loaded")
}

fn builder_failed() -> io::Error {
    io::Error::other("the tree builder has failed")
}
