//! The data directory: what is in it, and how far it can be believed.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veil_disk::durable::{self, at};

use crate::error::{damage, is_damage};
use crate::log::{Extent, Log};
use crate::machine_thread::MachineThread;
use crate::snapshot::{Snapshots, blocking, remove_tree};
use crate::survey::Condition;
use crate::timing::Timers;
use crate::types::{Ballot, Payload, Position};
use crate::{Config, Error, record};

/// Written once the member has first caught up, and removed before anything is discarded.
const OWNER: &str = "owner";
const LOG: &str = "log";

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Owner {
    authority: [u8; 32],
    role: String,
    member: usize,
    size: usize,
}

/// What is wrong with a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    Log,
    /// The snapshot or the growing files, without which the log is of no use either.
    State,
}

pub(crate) struct Disk {
    dir: PathBuf,
    owner: Owner,
    log_file_bytes: u64,
    pub machine: MachineThread,
    pub snapshots: Arc<Snapshots>,
    /// Held while a snapshot is built or installed, because both work on the growing files.
    pub snapshotting: Arc<tokio::sync::Mutex<()>>,
    pub timers: Arc<Timers>,
    /// `None` while the directory is damaged.
    log: Mutex<Option<Log>>,
    lock: File,
}

impl Disk {
    /// Takes the directory for this process, without reading it yet.
    pub fn lock(config: &Config, machine: MachineThread, growing: PathBuf) -> Result<Self, Error> {
        let dir = config.data_dir.clone();
        durable::create_dir(&dir)?;
        let lock = File::open(&dir).map_err(at(&dir))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(dir.clone()),
            TryLockError::Error(error) => at(&dir)(error).into(),
        })?;
        let owner = Owner {
            authority: config.own_url().authority().to_bytes(),
            role: config.own_url().role().to_string(),
            member: config.member,
            size: config.members.len(),
        };
        let snapshots = Arc::new(Snapshots::new(dir.join("snapshots"), growing));
        let (snapshotting, timers) = (Arc::default(), Arc::new(Timers::new()));
        let (log_file_bytes, log) = (config.tuning.log_file_bytes(), Mutex::default());
        Ok(Self { dir, owner, log_file_bytes, machine, snapshots, snapshotting, timers, log, lock })
    }

    /// Opens the log and restores the machine. A damaged directory is left as it is, because it
    /// may yet turn out to be the best copy.
    pub async fn open(&self) -> Result<Result<Condition, Damage>, Error> {
        let owner = record::read::<Owner>(&self.dir.join(OWNER));
        if matches!(&owner, Ok(Some(owner)) if *owner != self.owner) {
            return Err(Error::ForeignData(self.dir.clone()));
        }
        let owned = match owner {
            Ok(owner) => owner.is_some(),
            Err(error) => return self.damaged(Damage::State, error),
        };
        if let Err(error) = self.restore().await {
            return self.damaged(Damage::State, error);
        }
        if let Err(error) = self.open_log(owned).await {
            return self.damaged(Damage::Log, error);
        }
        Ok(Ok(match (owned, self.last() == Position::default()) {
            (true, _) => Condition::Restarted,
            (false, true) => Condition::Blank,
            (false, false) => Condition::Lost,
        }))
    }

    fn damaged<T>(&self, damage: Damage, error: io::Error) -> Result<Result<T, Damage>, Error> {
        if !is_damage(&error) {
            return Err(error.into());
        }
        if self.owner.size == 1 {
            return Err(Error::Damaged(error.to_string()));
        }
        tracing::warn!(%error, "the data is damaged, and will be copied from the other members");
        Ok(Err(damage))
    }

    async fn restore(&self) -> io::Result<()> {
        let snapshots = self.snapshots.clone();
        blocking(move || snapshots.load()).await?;
        self.machine.restore(self.snapshots.current().map(|snapshot| snapshot.dir.clone())).await
    }

    async fn open_log(&self, expected: bool) -> io::Result<()> {
        let dir = self.dir.join(LOG);
        if expected && !dir.exists() {
            return Err(damage("the log is missing"));
        }
        let (file_bytes, timer) = (self.log_file_bytes, self.timers.log_sync.clone());
        let log = blocking(move || Log::open(&dir, file_bytes, timer)).await?;
        let extent = log.extent();
        if extent.purged > self.snapshots.last() {
            return Err(damage("the snapshot that the log starts from is missing"));
        }
        if extent.last.is_none() {
            let members = (Position::default(), Payload::Members(self.owner.size as u8));
            log.append_synced(vec![members]).await?;
        }
        *self.log.lock() = Some(log);
        Ok(())
    }

    /// Deletes what `damage` made useless, and opens what is left.
    pub async fn discard(&self, damage: Damage) -> io::Result<()> {
        let (dir, snapshots) = (self.dir.clone(), self.snapshots.clone());
        blocking(move || discard_log(&dir)).await?;
        if damage == Damage::State {
            self.machine.close().await?;
            blocking(move || snapshots.discard()).await?;
            self.machine.restore(None).await?;
        }
        self.open_log(false).await
    }

    /// Makes this member refuse every ballot below `floor`, as it may once have promised.
    pub async fn promise(&self, floor: Ballot) -> io::Result<()> {
        if Some(floor) <= self.extent().ballot || floor.term == 0 {
            return Ok(());
        }
        self.log()?.save_ballot(floor).await
    }

    /// Records that the directory holds all that it should.
    pub async fn mark_whole(&self) -> io::Result<()> {
        self.log()?.sync().await?;
        let (path, owner) = (self.dir.join(OWNER), record::encode(&self.owner)?);
        blocking(move || durable::write(&path, &owner)).await
    }

    pub fn log(&self) -> io::Result<Log> {
        self.log.lock().clone().ok_or_else(|| io::Error::other("the log is not open"))
    }

    pub fn extent(&self) -> Extent {
        self.log().map(|log| log.extent()).unwrap_or_default()
    }

    /// The last entry held, in the log or in a snapshot.
    pub fn last(&self) -> Position {
        self.extent().last.max(self.snapshots.last()).unwrap_or_default()
    }

    pub async fn free_bytes(&self) -> io::Result<u64> {
        let dir = self.dir.clone();
        blocking(move || veil_disk::free_disk_bytes(&dir)).await
    }

    /// Lets another process open the directory. The machine must have stopped.
    pub async fn release(&self) {
        let _no_snapshot_in_progress = self.snapshotting.lock().await;
        if let Ok(log) = self.log() {
            log.close().await;
        }
        // Should this fail, the lock goes with the last handle.
        let _ = self.lock.unlock();
    }
}

fn discard_log(dir: &Path) -> io::Result<()> {
    durable::remove(&dir.join(OWNER))?;
    remove_tree(&dir.join(LOG))
}
