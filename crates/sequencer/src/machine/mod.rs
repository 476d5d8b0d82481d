//! Joins the core and the keeper to the replicated log, and saves and restores them.

mod legacy;
mod rebuilt;
mod snapshot;
mod table;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use tokio::sync::watch;
use veil_api::ledger::LedgerClient;
use veil_host::background;
use veil_protocol::{Genesis, Height, RollupState};
use veil_replication::{EntryShortener, Inspector, Saved, SnapshotJob, StateMachine, snapshot_job};
use veil_store::{Location, SpentSet};

use self::rebuilt::{Rebuilt, Sets};
use self::snapshot::{Loaded, SavedOrders, Seals};
use self::table::{TableFeed, not_restored};
use crate::batch_files::{self, BatchFiles};
use crate::clerk::Filed;
use crate::core::{Admission, Core, Input, Summary};
use crate::driver::{CoreHandle, Saving};
use crate::history::History;
use crate::job_thread::JobThread;
use crate::keeper::{self, Keeper, Kept, growing_file};
use crate::log::{ActionRefs, Codec, Decoded};
use crate::ordering::{Chore, Command, FinalBlock, Frontiers, OrderingState, State};
use crate::parcel_cache::ParcelCache;
use crate::shortener::Outlines;

/// A replay gets this far ahead of the keeper. A snapshot waits for that, and the log is not cut meanwhile.
const REPLAYED_BATCHES_MAX: usize = 256;

/// The sequencer's replicated state machine.
pub struct Machine {
    pub genesis: Arc<Genesis>,
    pub codec: Codec,
    pub nullifiers: Location,
    pub files: Arc<BatchFiles>,
    pub parcel_cache: Arc<ParcelCache>,
    pub core: CoreHandle,
    pub unstored_batches_max: usize,
    /// These two are `None` while no state is loaded.
    pub history: watch::Sender<Option<History>>,
    pub keeper: Option<JobThread<keeper::Job>>,
    pub table_feed: TableFeed,
    /// These five are for rebuilds. See [`Sets::old_notes`] and [`BatchFiles::rebuilt_at`].
    pub ledger: LedgerClient,
    pub old_notes: Option<(u64, SpentSet)>,
    pub snapshot_rebuilt_at: u64,
    pub era: Height,
    pub due_rebuild: Option<Order>,
}

/// See [`Chore::Rebuild`].
pub struct Order {
    height: Height,
    rollup: RollupState,
    block: Option<FinalBlock>,
}

impl Machine {
    async fn commands_in(&self, entry: &[u8]) -> io::Result<Decoded> {
        if let Some((head, _)) = ActionRefs::split(entry)
            && let Some(command) = self.parcel_cache.take(ActionRefs::of_head(head)?).await
        {
            return Ok(Decoded::Ready(vec![command]));
        }
        let history = self.history.borrow().clone().ok_or_else(not_restored)?;
        self.codec.decode(entry, history, &self.parcel_cache.workers)
    }

    /// Fails if the keeper has. Its queue may be longer than the leader lets it grow, so only a
    /// replica that is catching up waits here.
    async fn wait_for_keeper(&mut self) -> io::Result<()> {
        let stopping = &self.keeper.as_ref().ok_or_else(not_restored)?.stopping;
        let mut limit = self.unstored_batches_max * 5 / 4 + 64;
        if self.parcel_cache.ahead.lock().is_behind() {
            limit = limit.min(REPLAYED_BATCHES_MAX);
        }
        let has_room =
            |it: &Option<Summary>| it.as_ref().is_none_or(|it| it.unstored_batches < limit);
        if stopping.run_until_cancelled(self.core.summary.wait_for(has_room)).await.is_some() {
            return Ok(());
        }
        self.keeper.take().ok_or_else(not_restored)?.stop().await?;
        Err(keeper_failed())
    }

    fn load(&self, snapshot: Option<&Path>) -> io::Result<Loaded> {
        let Self { codec, genesis, nullifiers, files, .. } = self;
        if let Some(dir) = snapshot {
            return snapshot::read(dir, &codec.key, genesis, nullifiers, files);
        }
        files.clear(0)?;
        let sets = SpentSet::at_genesis(nullifiers, &genesis.aged)?.into();
        let (live, frontiers) = (Vec::new(), Frontiers::starting_at(&genesis.state));
        Ok(Loaded {
            state: State::at_genesis(genesis),
            sets,
            live,
            frontiers,
            era: 0,
            orders: None,
        })
    }

    /// Begins the era of a rebuild, unless the order is void.
    async fn take_order(&mut self, sealed: u64, order: Order) -> io::Result<()> {
        let batches = self.core.read(|it| it.state().open.number).await.ok_or_else(not_restored)?;
        let is_repeat = self.files.rebuilt_at() >= order.rollup.batches;
        if !is_repeat && batches == sealed {
            // The snapshots of earlier releases lack the height, so members would disagree on it.
            self.era = order.block.as_ref().map_or(self.era, |_| order.height);
            self.due_rebuild = Some(order);
        }
        Ok(())
    }

    /// A rebuild by an earlier release begins its era with the first block that this one logs.
    fn date_earlier_rebuild(&mut self, command: &Command) {
        if let Command::Chore(Chore::Observe { height, block: Some(_), .. }) = command
            && self.era == 0
            && self.files.rebuilt_at() > 0
        {
            self.era = *height;
        }
    }

    async fn rebuild(&mut self, Order { height, rollup, block }: Order) -> io::Result<()> {
        let Saving { state: old, table, record, kept, filed } =
            self.core.save().await.ok_or_else(not_restored)?;
        // A snapshot may be waiting for the keeper, which is about to be stopped.
        drop(kept.await);
        // The table stays, so that ids keep their outcomes. The leader then ends its rows.
        let Filed { seal, rows, .. } = filed.await.map_err(|_| table::clerk_failed())?;
        let orders = Some(SavedOrders { table, record, ids: seal, rows });
        tracing::warn!(batches = rollup.batches, "rebuilding the state from the ledger");
        self.close().await;
        self.files.clear(rollup.batches)?;
        // The builders start again meanwhile.
        self.files.set_rebuilt_at(rollup.batches);
        let Self { ledger, genesis, nullifiers, .. } = &*self;
        let (mut state, sets) =
            rebuilt::from_ledger(ledger, genesis, nullifiers, height, &rollup).await?;
        if let Some(FinalBlock { hash, charter, inbox_waiting }) = block {
            (state.anchor, state.charter) = (Some((height, hash)), charter);
            state.notes_before_fence = state.notes + inbox_waiting;
            (state.lineage.fence, state.lineage.given_up) = (height, height);
            state.lineage.reign = old.lineage.reign;
            (state.tombstones, state.first_tombstones) = (old.tombstones, old.first_tombstones);
        }
        let (live, frontiers) = (Vec::new(), Frontiers::starting_at(&rollup));
        self.start(Loaded { state, sets, live, frontiers, era: self.era, orders }).await
    }

    async fn start(&mut self, loaded: Loaded) -> io::Result<()> {
        let Loaded { state, sets, live, frontiers, era, orders } = loaded;
        let (batches, nullifiers) = (state.open.number, state.nullifiers);
        tracing::info!(batches, nullifiers, "loaded the state");

        let Sets { spent, old_notes } = sets;
        let history = History::new(spent.reader(), state.sealed_nullifiers()).with_old_notes(
            self.genesis.state.notes.leaves(),
            old_notes.as_ref().map(|(_, set)| set.reader()),
        );
        self.files.set_rebuilt_at(old_notes.as_ref().map_or(0, |(batches, _)| *batches));
        (self.old_notes, self.era) = (old_notes, era);
        self.parcel_cache.clear();
        let (orders, clerk) = self.table_feed.open(orders, &self.genesis, &self.nullifiers)?;
        let ordering =
            OrderingState::new(state, history.clone(), &live, frontiers.clone(), orders)?;
        let admission = Admission::new(self.genesis.block_time(), self.unstored_batches_max);
        self.history.send_replace(Some(history.clone()));

        let core = self.core.clone();
        let keeper = Keeper::new(spent, history, self.files.clone(), live, frontiers).start(
            self.parcel_cache.workers.clone(),
            move |frontiers| {
                let core = core.clone();
                async move { core.send(Input::Stored(frontiers)).await }
            },
        )?;
        self.core.load(Core::new(ordering, admission), keeper.jobs.clone(), clerk).await;
        self.keeper = Some(keeper);
        Ok(())
    }
}

impl StateMachine for Machine {
    /// The core gives the answers.
    type Output = ();

    /// The core takes its messages in order, so whatever asks it later finds this applied.
    async fn apply(&mut self, index: u64, entry: Bytes) -> io::Result<()> {
        self.wait_for_keeper().await?;
        if Codec::is_for_table(&entry) {
            let workers = &self.parcel_cache.workers;
            let history = self.history.borrow().clone().ok_or_else(not_restored)?;
            let reading = self.table_feed.read(index, entry, &self.codec, history, workers).await?;
            self.core.commit(reading).await;
            return Ok(());
        }
        let commands = match self.commands_in(&entry).await? {
            Decoded::Ready(commands) => commands,
            Decoded::Executing(actions) => {
                self.core.commit(actions.map_ok(Input::Committed).boxed()).await;
                return Ok(());
            }
        };
        for command in commands {
            match command {
                Command::Chore(Chore::Rebuild { sealed, height, rollup, block }) => {
                    self.take_order(sealed, Order { height, rollup, block }).await?;
                }
                command => {
                    self.date_earlier_rebuild(&command);
                    self.core.send(Input::Committed(command)).await;
                }
            }
        }
        Ok(())
    }

    /// The rest is saved when the keeper reaches this point of the log, so receipts do not wait.
    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let Saving { state, table, record, kept, filed } =
            self.core.save().await.ok_or_else(not_restored)?;
        let (key, files) = (self.codec.key.clone(), self.files.clone());
        let (old_notes, era) = (self.old_notes.as_ref(), self.era);
        let rebuilt =
            old_notes.map(|(batches, set)| Rebuilt { batches: *batches, old_notes: set.seal() });
        let old_notes = old_notes.map(|(_, set)| growing_file(set.key_file()));
        // The last snapshot is whole by now, so the files of the ones before it can go.
        let last = std::mem::replace(&mut self.snapshot_rebuilt_at, files.rebuilt_at());
        rebuilt::keep_only(&self.nullifiers, &[last, files.rebuilt_at()])?;
        Ok(snapshot_job(move |dir| async move {
            let Kept { book, nullifiers, checkpoint } = kept.await.map_err(|_| keeper_failed())?;
            checkpoint.save()?;
            let sealed = state.open.number;
            let hashed = files.save(state.final_batches.min(sealed)..sealed, &dir)?;
            let filed = filed.await.map_err(|_| table::clerk_failed())?;
            filed.checkpoints.into_iter().try_for_each(|checkpoint| checkpoint.save())?;
            let growing = [nullifiers].into_iter().chain(old_notes).chain(filed.files);
            let orders = SavedOrders { table, record, ids: filed.seal, rows: filed.rows };
            let write = || snapshot::write(&dir, &key, state, book, (rebuilt, era), orders);
            background::pool("snapshot", 1)?.install(write)?;
            Ok(Saved { growing: growing.collect(), hashed })
        }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        self.close().await;
        self.start(self.load(snapshot)?).await?;
        self.snapshot_rebuilt_at = self.files.rebuilt_at();
        rebuilt::keep_only(&self.nullifiers, &[self.snapshot_rebuilt_at])
    }

    fn era(&self) -> u64 {
        self.era.into()
    }

    async fn enter_era(&mut self) -> io::Result<()> {
        match self.due_rebuild.take() {
            Some(order) => self.rebuild(order).await,
            None => Ok(()),
        }
    }

    fn shortener(&self) -> Option<Arc<dyn EntryShortener>> {
        Some(Arc::new(Outlines {
            parcel_cache: self.parcel_cache.clone(),
            codec: self.codec.clone(),
        }))
    }

    /// Reading gigabytes of batches would delay the vote, and a damaged one is mended from another
    /// replica when it is read.
    fn self_checked_prefix(&self) -> Option<&'static str> {
        Some(batch_files::PREFIX)
    }

    fn inspector(&self) -> Option<Arc<dyn Inspector>> {
        let (key, genesis) = (self.codec.key.clone(), self.genesis.clone());
        Some(Arc::new(Seals { key, genesis, nullifiers: self.nullifiers.clone() }))
    }

    fn growing_dir(&self) -> PathBuf {
        self.nullifiers.dir.clone()
    }

    async fn close(&mut self) {
        if let Some(keeper) = self.keeper.take()
            && let Err(error) = keeper.stop().await
        {
            tracing::warn!("a sealed batch could not be stored: {error}");
        }
        self.table_feed.close().await;
        self.old_notes = None;
        self.history.send_replace(None);
        self.core.unload().await;
    }
}

fn keeper_failed() -> io::Error {
    io::Error::other("a sealed batch could not be stored")
}
