//! The caller's state machine, adapted to openraft.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{SnapshotMeta, StoredMembership};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::SnapshotJob;
use crate::disk::Disk;
use crate::files::blocking;
use crate::growth::Growth;
use crate::log::{Log, READ_BYTES};
use crate::machine_thread::MachineThread;
use crate::rejoin::memo::Memo;
use crate::snapshot::{Snapshot, Snapshots};
use crate::timing::Timers;
use crate::types::{Lineup, LogId, Position, Types, to_entry, to_raft};

pub(crate) type Raft = openraft::Raft<Types, Applier>;
pub(crate) type RaftSnapshot = SnapshotOf<Types, Arc<Snapshot>>;

pub(crate) struct Applier {
    member: usize,
    machine: MachineThread,
    log: Log,
    memo: Arc<Memo>,
    snapshots: Arc<Snapshots>,
    lineup: Lineup,
    applied: Option<Position>,
    applied_index: Arc<AtomicU64>,
    growth: Arc<Growth>,
    timers: Arc<Timers>,
    snapshotting: Arc<Mutex<()>>,
}

impl Applier {
    /// The machine must have been restored from the current snapshot.
    pub fn new(
        member: usize,
        disk: &Disk,
        memo: Arc<Memo>,
        growth: Arc<Growth>,
        applied_index: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let applied = disk.snapshots.last();
        applied_index.store(applied.map_or(0, |it| it.index), Relaxed);
        Ok(Self {
            member,
            machine: disk.machine.clone(),
            log: disk.log()?,
            memo,
            snapshots: disk.snapshots.clone(),
            lineup: disk
                .snapshots
                .current()
                .map(|snapshot| snapshot.manifest.lineup)
                .unwrap_or_default(),
            applied,
            applied_index,
            growth,
            timers: disk.timers.clone(),
            snapshotting: disk.snapshotting.clone(),
        })
    }

    fn set_applied(&mut self, last: Position) {
        self.applied = Some(last);
        self.applied_index.store(last.index, Relaxed);
    }
}

fn stored_membership(lineup: Lineup) -> StoredMembershipOf<Types> {
    StoredMembership::new(Some(lineup.since.into()), to_raft(lineup.latest))
}

pub(crate) fn for_raft(snapshot: Arc<Snapshot>) -> RaftSnapshot {
    let last_log_id = Some(snapshot.manifest.last.into());
    let meta =
        SnapshotMeta { last_log_id, last_membership: stored_membership(snapshot.manifest.lineup) };
    RaftSnapshot { meta, snapshot }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Arc<Snapshot>;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let members = self.applied.map(|_| stored_membership(self.lineup)).unwrap_or_default();
        Ok((self.applied.map(Into::into), members))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let stubs: Vec<_> = entries.try_collect().await?;
        let (Some((first, _)), Some((last, _))) = (stubs.first(), stubs.last()) else {
            return Ok(());
        };
        let (first, end) = (first.log_id.index, last.log_id.index + 1);
        let mut proposers = stubs.into_iter().map(|(_, proposer)| proposer);
        let mut run = self.log.read(first..end, READ_BYTES).await?;
        while let Some(&(last, _)) = run.last() {
            // The followers can commit without their leader, whose disk a recovery counts on.
            if last.leader == self.member {
                self.log.until_synced(last.index).await?;
            }
            self.memo.note_applied(last)?;
            let changes = run.iter().filter_map(|(at, payload)| Some((*at, payload.membership()?)));
            self.lineup = changes.fold(self.lineup, Lineup::after);
            let entries = run.into_iter().map(to_entry).zip(&mut proposers).collect();
            let (started, next) = (Instant::now(), self.log.read(last.index + 1..end, READ_BYTES));
            let bytes;
            (bytes, run) = tokio::try_join!(self.machine.apply(entries), next)?;
            self.timers.apply.record_since(started);
            self.growth.add(bytes);
            self.set_applied(last);
        }
        match self.applied.is_some_and(|applied| applied.index + 1 == end) {
            true => Ok(()),
            false => Err(io::Error::other("committed entries are missing from the log")),
        }
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        let guard = self.snapshotting.clone().lock_owned().await;
        self.growth.reset();
        Builder {
            job: Some(self.machine.snapshot().await).into(),
            last: self.applied.unwrap_or_default(),
            snapshots: self.snapshots.clone(),
            lineup: self.lineup,
            growth: self.growth.clone(),
            timers: self.timers.clone(),
            snapshotting: Arc::new(guard),
        }
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        staged: Arc<Snapshot>,
    ) -> io::Result<()> {
        let _snapshotting = self.snapshotting.clone().lock_owned().await;
        let (snapshots, last) = (self.snapshots.clone(), staged.manifest.last);
        self.machine.close().await?;
        let adopted = blocking(move || snapshots.adopt(&staged)).await?;
        self.machine.restore(Some(adopted.dir.clone())).await?;
        self.set_applied(last);
        self.lineup = adopted.manifest.lineup;
        self.growth.reset();
        tracing::info!(index = last.index, "installed a snapshot from the leader");
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.snapshots.current().map(for_raft))
    }
}

/// A captured state on its way to disk.
pub(crate) struct Builder {
    /// The lock is only here because openraft wants a builder to be `Sync`.
    job: parking_lot::Mutex<Option<io::Result<SnapshotJob>>>,
    last: Position,
    snapshots: Arc<Snapshots>,
    lineup: Lineup,
    growth: Arc<Growth>,
    timers: Arc<Timers>,
    snapshotting: Arc<OwnedMutexGuard<()>>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Arc<Snapshot>;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let job = self.job.lock().take().expect("a builder is used once")?;
        let (snapshots, growth, last) = (self.snapshots.clone(), self.growth.clone(), self.last);
        let started = Instant::now();
        let (lineup, snapshotting) = (self.lineup, self.snapshotting.clone());
        let build = async move {
            // The thread goes on even if Raft stops.
            let _held = snapshotting;
            snapshots.build(last, lineup, job, &growth).await
        };
        let snapshot = veil_host::thread("snapshot", build)?.await??;
        self.timers.snapshot.record_since(started);
        Ok(for_raft(snapshot))
    }
}
