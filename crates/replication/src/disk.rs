//! The data directory: what is in it, and how far it can be believed.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use veil_disk::durable;

use crate::directory_lock::{DirectoryLock, LOG, SEAT, Seat};
use crate::error::{damage, is_damage};
use crate::files::{blocking, remove_tree};
use crate::log::{Extent, Log};
use crate::machine_thread::MachineThread;
use crate::membership::{Membership, Seats};
use crate::rejoin::era::{Era, Origin};
use crate::rejoin::survey::{Condition, next_reign, reign_of};
use crate::room::Room;
use crate::snapshot::{Manifest, Snapshots};
use crate::timing::Timers;
use crate::types::{Ballot, Lineup, Payload, Position};
use crate::{Config, Error, Inspector, StateMachine, record};

/// Exists from an [amendment](crate::Amendment) until the operator has trusted the result.
const AMENDED: &str = "amended";
/// The ballot with which this disk was last trusted. It is no promise, and gives no trust.
const TRUSTED: &str = "trusted";
/// Exists from when a running member has [diverged](crate::rejoin::divergence) until its data is discarded.
const GIVEN_UP: &str = "given-up";

/// What is wrong with a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    Log,
    /// The snapshot or the growing files, without which the log is of no use either.
    State,
}

pub(crate) struct Disk {
    dir: PathBuf,
    lock: DirectoryLock,
    /// Whom an empty log names, until the other members have said who founded the group.
    founders: Seats,
    log_file_bytes: u64,
    pub machine: MachineThread,
    pub inspector: Option<Arc<dyn Inspector>>,
    pub era: Arc<Era>,
    pub snapshots: Arc<Snapshots>,
    /// Held while a snapshot is built or installed, because both work on the growing files.
    pub snapshotting: Arc<tokio::sync::Mutex<()>>,
    pub timers: Arc<Timers>,
    /// `None` while the directory is damaged.
    log: Mutex<Option<Log>>,
}

impl Disk {
    /// Takes the directory for this process, without reading it yet.
    pub fn lock(config: &Config, group: &str, machine: impl StateMachine) -> Result<Self, Error> {
        let (dir, growing_dir) = (config.data_dir.clone(), machine.growing_dir());
        let lock = DirectoryLock::new(config, group, &growing_dir)?;
        let snapshots =
            Snapshots::new(dir.join("snapshots"), growing_dir, machine.self_checked_prefix());
        let era = Arc::new(Era::new(&dir));
        Ok(Self {
            dir,
            lock,
            founders: config.founders(),
            log_file_bytes: config.tuning.log_file_bytes(),
            inspector: machine.inspector(),
            machine: MachineThread::spawn(machine, era.clone())?,
            era,
            snapshots: snapshots.into(),
            snapshotting: Arc::default(),
            timers: Timers::new().into(),
            log: Mutex::default(),
        })
    }

    /// Opens the log and restores the machine. A damaged directory is left as it is, because it
    /// may yet turn out to be the best copy. For a member that `is_alone`, it is an error.
    pub async fn open(&self, is_alone: bool) -> Result<Result<Condition, Damage>, Error> {
        let damaged = |damage, error: io::Error| {
            if !is_damage(&error) {
                return Err(error.into());
            }
            if is_alone {
                return Err(Error::Damaged(error.to_string()));
            }
            tracing::warn!(%error, "the data is damaged, and will be copied from the other members");
            Ok(Err(damage))
        };
        if self.dir.join(GIVEN_UP).try_exists()? {
            return damaged(Damage::State, damage("the group has gone on without it"));
        }
        let seated = match record::read::<Seat>(&self.dir.join(SEAT)) {
            Ok(seat) => seat.is_some(),
            Err(error) => return damaged(Damage::State, error),
        };
        if seated {
            // The data may be a copy that was put back a moment ago, and is not on the disk yet.
            let dirs = self.lock.dirs();
            blocking(move || dirs.iter().try_for_each(|dir| durable::sync_file_system(dir)))
                .await?;
        }
        if let Err(error) = self.load_snapshot().await {
            return damaged(Damage::State, error);
        }
        // Restoring cuts the growing files, so the log must first prove able to bring the rest back.
        let log = match self.read_log(seated).await {
            Ok(log) => log,
            Err(error) => return damaged(Damage::Log, error),
        };
        if let Err(error) = async {
            self.check_start(&log)?;
            self.restore().await
        }
        .await
        {
            log.close().await;
            return damaged(Damage::State, error);
        }
        self.lock.mark()?;
        if seated && self.is_unused_lone_import(&log) {
            self.set_amended(true).await?;
        }
        self.use_log(log).await?;
        if self.dir.join(AMENDED).try_exists()? {
            return Ok(Ok(Condition::Amended));
        }
        // Only a member that has heard of entries stores a promise before it is seated.
        let is_unused = self.last() == Position::default() && self.extent().ballot.is_none();
        Ok(Ok(match (seated, is_unused) {
            (true, _) => Condition::Restarted,
            (false, true) => Condition::Blank,
            (false, false) => Condition::Lost,
        }))
    }

    /// Release 0.5.0 did not mark an amendment whose settings named no other member. No leader makes
    /// entries in the first term of a reign, which gives its snapshot away.
    fn is_unused_lone_import(&self, log: &Log) -> bool {
        self.snapshots.current().is_some_and(|snapshot| {
            let Manifest { last, lineup, .. } = snapshot.manifest;
            Some(last) > log.extent().last
                && reign_of(last.term) > reign_of(last.term.saturating_sub(1))
                && lineup.latest.members().len() == 1
        })
    }

    async fn load_snapshot(&self) -> io::Result<()> {
        let (snapshots, era, log) = (self.snapshots.clone(), self.era.clone(), self.dir.join(LOG));
        let founding = Lineup::founding(Seats::first(self.lock.seat.size));
        blocking(move || {
            era.load()?;
            if !log.exists() && snapshots.has_loose_files()? {
                return Err(damage(format!(
                    "{} is missing, though this member has other data; check that its disk is mounted",
                    log.display()
                )));
            }
            snapshots.load(founding)?;
            // Opening the log takes room, which half a snapshot may hold.
            snapshots.current().map_or(Ok(()), |_| snapshots.sweep())
        })
        .await
    }

    fn check_start(&self, log: &Log) -> io::Result<()> {
        match log.extent().purged > self.snapshots.last() {
            true => Err(damage("the snapshot that the log starts from is missing")),
            false => Ok(()),
        }
    }

    async fn restore(&self) -> io::Result<()> {
        let snapshots = self.snapshots.clone();
        blocking(move || snapshots.sweep()).await?;
        self.machine.restore(self.snapshots.current().map(|snapshot| snapshot.dir.clone())).await
    }

    async fn read_log(&self, expected: bool) -> io::Result<Log> {
        let dir = self.dir.join(LOG);
        if expected && !dir.exists() {
            return Err(damage("the log is missing"));
        }
        let (file_bytes, timer) = (self.log_file_bytes, self.timers.log_sync.clone());
        blocking(move || Log::open(&dir, file_bytes, timer)).await
    }

    async fn use_log(&self, log: Log) -> io::Result<()> {
        if log.extent().last.is_none() {
            let members = (Position::default(), Membership::of(self.founders).into());
            log.append_synced(vec![members]).await?;
        }
        // An amendment or a received snapshot may be ahead of the log, whose next entry must follow it.
        if let Some(last) = self.snapshots.last().filter(|last| Some(*last) > log.extent().last) {
            log.start_after(last).await?;
        }
        *self.log.lock() = Some(log);
        Ok(())
    }

    /// Deletes what `damage` made useless, and opens what is left.
    pub async fn discard(&self, damage: Damage) -> io::Result<()> {
        let (dir, snapshots, era) = (self.dir.clone(), self.snapshots.clone(), self.era.clone());
        let is_amended = dir.join(AMENDED).try_exists()?;
        self.lock.mark()?;
        blocking(move || discard_log(&dir)).await?;
        let is_restored = damage == Damage::Log
            && !is_amended
            && match self.restore().await {
                Err(error) if is_damage(&error) => false,
                restored => restored.map(|()| true)?,
            };
        if !is_restored {
            self.machine.close().await?;
            blocking(move || snapshots.discard().and_then(|()| era.discard())).await?;
            self.machine.restore(None).await?;
        }
        self.set_amended(false).await?;
        let mark = self.dir.join(GIVEN_UP);
        blocking(move || durable::remove(&mark)).await?;
        self.use_log(self.read_log(false).await?).await
    }

    /// For a member that has caught up. What cannot be deleted goes with the next transfer.
    pub async fn drop_abandoned_transfer(&self) {
        let snapshots = self.snapshots.clone();
        let _ = blocking(move || snapshots.clear_incoming()).await;
    }

    /// Makes this member refuse every ballot below `floor`, as it may once have promised.
    pub async fn promise(&self, floor: Ballot) -> io::Result<()> {
        if Some(floor) <= self.extent().ballot || floor.term == 0 {
            return Ok(());
        }
        self.log()?.save_ballot(floor).await
    }

    /// For a member that is about to promise `ballot`. A later reign may fill the growing files
    /// differently, so it keeps nothing of them that lies past its snapshot.
    pub async fn prepare_for(&self, ballot: Ballot) -> io::Result<()> {
        if reign_of(ballot.term) <= reign_of(self.extent().ballot.unwrap_or_default().term) {
            return Ok(());
        }
        let snapshots = self.snapshots.clone();
        blocking(move || snapshots.drop_tails()).await
    }

    /// Joins an era that another member has reached, if the log holds the command that began it.
    /// This member would apply that only after it has rejoined.
    pub async fn adopt_era(&self, era: u64, origin: Origin) -> io::Result<()> {
        let Ok(log) = self.log() else { return Ok(()) };
        let entries = log.read(origin.index..origin.index + 1, 1).await?;
        let is_origin = |(at, payload): &(Position, Payload)| matches!(payload, Payload::Command(command) if Origin::new(at.index, &command.0) == origin);
        if !entries.first().is_some_and(is_origin) {
            return Ok(());
        }
        let own = self.era.clone();
        blocking(move || own.reach(era, || Some(origin))).await
    }

    /// A ballot that ranks what the group then does above every disk that is given up for this one.
    pub fn next_reign(&self, member: usize) -> Ballot {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        next_reign(self.extent().ballot.unwrap_or_default(), member, unix_time)
    }

    pub async fn mark_given_up(&self) -> io::Result<()> {
        let path = self.dir.join(GIVEN_UP);
        blocking(move || durable::write(&path, &[])).await
    }

    pub async fn note_trusted(&self, ballot: Ballot) -> io::Result<()> {
        let path = self.dir.join(TRUSTED);
        blocking(move || record::write(&path, &ballot)).await
    }

    /// Joins the reign of the entry `newest`, if that began from this disk, which it has therefore not
    /// given up. Returns whether that is news.
    pub async fn adopt_reign(&self, newest: Position) -> io::Result<bool> {
        let reign = reign_of(newest.term);
        if self.log().is_err() || reign <= reign_of(self.extent().ballot.unwrap_or_default().term) {
            return Ok(false);
        }
        let path = self.dir.join(TRUSTED);
        match blocking(move || record::read::<Ballot>(&path)).await {
            Ok(Some(ballot)) if reign_of(ballot.term) == reign => {
                self.promise(ballot).await.map(|()| true)
            }
            Err(error) if !is_damage(&error) => Err(error),
            _ => Ok(false),
        }
    }

    pub async fn set_amended(&self, is_amended: bool) -> io::Result<()> {
        let path = self.dir.join(AMENDED);
        blocking(move || match is_amended {
            true => durable::write(&path, &[]),
            false => durable::remove(&path),
        })
        .await
    }

    /// Records that the directory holds all that it should.
    pub async fn mark_whole(&self) -> io::Result<()> {
        self.log()?.sync().await?;
        let (path, seat) = (self.dir.join(SEAT), record::encode(&self.lock.seat)?);
        blocking(move || durable::write(&path, &seat)).await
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

    /// The members according to the last entry held, which may not be committed.
    pub fn lineup(&self) -> Lineup {
        lineup_of(self.log().ok().as_ref(), &self.snapshots, self.founders)
    }

    /// Reads the [lineup](Self::lineup) for Raft, which keeps one log for as long as it runs.
    pub fn lineup_reader(&self) -> io::Result<impl Fn() -> Lineup + use<>> {
        let (log, snapshots, founders) = (self.log()?, self.snapshots.clone(), self.founders);
        Ok(move || lineup_of(Some(&log), &snapshots, founders))
    }

    /// Gives a log that has only its first entry the same one as the rest of its group.
    pub async fn adopt_founders(&self, founders: Seats) -> io::Result<()> {
        if self.last() != Position::default() || self.lineup().founders == founders {
            return Ok(());
        }
        self.log()?.refound(Membership::of(founders)).await
    }

    /// Makes `voters` the group without the earlier voters' consent, as the first entry of a new reign.
    pub async fn impose(&self, voters: Seats, member: usize) -> io::Result<()> {
        self.promise(self.next_reign(member)).await?;
        let term = self.extent().ballot.unwrap_or_default().term;
        let at = Position { term, leader: member, index: self.last().index + 1 };
        self.log()?.append_synced(vec![(at, Membership::of(voters).into())]).await
    }

    /// Asks the disk. The machine has `applied` the log up to that entry.
    pub async fn room(&self, applied: u64, reserve: u64) -> io::Result<Room> {
        let (dir, snapshots, log) = (self.dir.clone(), self.snapshots.clone(), self.log()?);
        blocking(move || {
            let covered = snapshots.last().map_or(0, |last| last.index);
            // A lack of file descriptors must not stop the member.
            let has_second = || snapshots.others().is_ok_and(|dirs| !dirs.is_empty());
            let had_second = has_second();
            Ok(Room {
                free: veil_disk::least_free_disk_bytes(&[dir]),
                reserve,
                snapshot: snapshots.written_bytes(),
                uncovered: log.bytes_of(covered + 1..applied + 1),
                has_second: had_second || has_second(),
            })
        })
        .await
    }

    /// Lets another process open the directory. The machine must have stopped.
    pub async fn release(&self) {
        let _no_snapshot_in_progress = self.snapshotting.lock().await;
        if let Ok(log) = self.log() {
            log.close().await;
        }
        self.lock.release();
    }
}

fn lineup_of(log: Option<&Log>, snapshots: &Snapshots, founders: Seats) -> Lineup {
    // The log comes first, as it drops an entry only once a snapshot has it.
    let logged = log.map(Log::memberships).unwrap_or_default();
    let snapshot = snapshots.current();
    let manifest = snapshot.as_ref().map(|snapshot| &snapshot.manifest);
    let (covered, base) = manifest.map(|manifest| (manifest.last, manifest.lineup)).unzip();
    let later = logged.into_iter().filter(|(at, _)| Some(*at) > covered);
    later.fold(base.unwrap_or(Lineup::founding(founders)), Lineup::after)
}

fn discard_log(dir: &Path) -> io::Result<()> {
    durable::remove(&dir.join(SEAT))?;
    durable::remove(&dir.join(TRUSTED))?;
    remove_tree(&dir.join(LOG))
}
