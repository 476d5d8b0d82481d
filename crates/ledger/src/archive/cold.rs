//! Moving the older parts of the archive to other disks while the replica works, and fetching again
//! those that are lost there.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, watch};
use tokio::time::{Instant, sleep, timeout};
use veil_disk::durable::at;
use veil_disk::tiered::{self, Part};
use veil_disk::{free_disk_bytes, owner};
use veil_replication::Replica;

/// The pause between two checks of the archive. A multiple of the last check's duration is added.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_LOOK: u32 = 20;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// A disk that takes longer to list its parts is taken to hang.
const LOOK_TIME_MAX: Duration = Duration::from_secs(20);
/// How long a replica that stops waits for the part that it is moving.
const STOP_TIME_MAX: Duration = Duration::from_secs(5);
/// A round moves this much of a file at most, so that the other files get their turns.
const ROUND_BYTES: u64 = 256 << 20;

/// Other disks for the archive.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ColdStorage {
    /// Directories that exist. Each part goes to the one with the most room, and parts in a
    /// directory that is no longer listed are moved to these.
    pub dirs: Vec<PathBuf>,
    /// How much of the end of each file stays in the archive directory.
    pub keep_mib: u64,
}

impl Default for ColdStorage {
    fn default() -> Self {
        Self { dirs: Vec::new(), keep_mib: 4096 }
    }
}

#[derive(Clone)]
pub struct Mover {
    archive_dir: PathBuf,
    /// This replica's own folder in each of the directories.
    dirs: Vec<PathBuf>,
    owner: String,
    keep_bytes: u64,
    /// Why part of the archive cannot be read, if so.
    health: watch::Sender<Result<(), String>>,
    /// Whether parts may still be written. Each is written under a read lock.
    is_running: Arc<RwLock<bool>>,
}

impl Mover {
    /// Finds the parts whose disk has a new path. Fails if a directory is missing or another's.
    pub fn open(
        archive_dir: &Path,
        cold: &ColdStorage,
        member: usize,
        group: &str,
    ) -> io::Result<Self> {
        // Replicas may be given the same directory.
        let own = |dir: &PathBuf| {
            Ok(dir.canonicalize().map_err(at(dir))?.join(format!("ledger-{member}")))
        };
        let mover = Self {
            archive_dir: archive_dir.to_owned(),
            dirs: cold.dirs.iter().map(own).collect::<io::Result<_>>()?,
            owner: format!("ledger {member} of {group}"),
            keep_bytes: cold.keep_mib.saturating_mul(1 << 20),
            health: watch::Sender::new(Err("looking for the archive's moved parts".into())),
            is_running: Arc::new(RwLock::new(true)),
        };
        owner::check(archive_dir, &mover.owner)?;
        mover.dirs.iter().try_for_each(|dir| owner::check(dir, &mover.owner).map(drop))?;
        let linked = mover.find_parts()?;
        for dir in &mover.dirs {
            mover.claim(dir, linked.contains(dir))?;
        }
        Ok(mover)
    }

    /// Mends the links that lead nowhere or to another's folder. Returns the folders that all lead to.
    fn find_parts(&self) -> io::Result<BTreeSet<PathBuf>> {
        let folder = |part: &Part| {
            Ok::<_, io::Error>(part.copy()?.and_then(|it| Some(it.parent()?.to_owned())))
        };
        let mut linked = BTreeSet::new();
        for (_, part) in tiered::moved_parts(&self.archive_dir)? {
            let is_ours =
                |dir: PathBuf| linked.contains(&dir) || owner::check(&dir, &self.owner).is_ok();
            if !(part.has_copy() && folder(&part)?.is_some_and(is_ours)) {
                for dir in &self.dirs {
                    if part.find_in(dir)? {
                        break;
                    }
                }
            }
            if let Some(dir) = folder(&part)?.filter(|dir| !linked.contains(dir)) {
                owner::check(&dir, &self.owner)?;
                linked.insert(dir);
            }
        }
        Ok(linked)
    }

    fn claim(&self, dir: &Path, is_linked: bool) -> io::Result<()> {
        let is_empty = fs::read_dir(dir).map_or(true, |mut entries| {
            entries.all(|it| it.is_ok_and(|it| it.file_name().as_encoded_bytes().starts_with(b".")))
        });
        match (is_linked, is_empty) {
            // Its disk may not be mounted, so nothing is written until its parts are to be had.
            (true, true) => Ok(()),
            // Releases up to 0.3.0 left no mark.
            (false, false) if !owner::check(dir, &self.owner)? => Err(at(dir)(io::Error::other(
                "it holds parts of another archive; give this replica another directory, or empty \
                 that one if no replica uses it",
            ))),
            _ => owner::claim(dir, &self.owner),
        }
    }

    /// For the node's readiness.
    pub fn health(&self) -> impl Fn() -> Result<(), String> + use<> {
        let health = self.health.subscribe();
        move || health.borrow().clone()
    }

    /// `files` gives the name and length of each of the archive's files.
    pub async fn run<O: Send + Sync + 'static>(
        &self,
        replica: &Replica<O>,
        files: impl Fn() -> Vec<(String, u64)>,
    ) -> Infallible {
        loop {
            let started = Instant::now();
            let (moved, took) = match self.fetch_lost_parts(replica).await {
                Ok(()) => {
                    let files = files();
                    (self.blocking(move |mover| mover.round(files)).await, started.elapsed())
                }
                Err(error) => {
                    let why = Err(format!("part of the archive cannot be read: {error}"));
                    if self.health.send_replace(why.clone()) != why {
                        tracing::error!(%error, "part of the archive cannot be read");
                    }
                    (Ok(0), Duration::ZERO)
                }
            };
            match moved {
                Ok(0) => sleep(PAUSE + (took * PAUSE_PER_LOOK).min(PAUSE_AFTER_FAILURE)).await,
                Ok(bytes) => tracing::debug!(bytes, "moved part of the archive"),
                Err(error) => {
                    tracing::error!(%error, "cannot move the archive to its other disks");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// The thread of a move outlives [`Self::run`]. This ends it, unless its disk hangs, so that nothing is
    /// written once the replica has released its directories.
    pub async fn stop(&self) {
        let _ = timeout(STOP_TIME_MAX, async { *self.is_running.write().await = false }).await;
    }

    /// Holds up [`Self::stop`], and fails once that has begun.
    fn permit(&self) -> io::Result<impl Drop> {
        let permit = self.is_running.try_read().ok().filter(|is_running| **is_running);
        permit.ok_or_else(|| io::Error::other("the replica is stopping"))
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mover = self.clone();
        veil_host::blocking(move || work(&mover)).await?
    }

    async fn lost_parts(&self) -> io::Result<Vec<(String, Part)>> {
        let mut look = std::pin::pin!(self.blocking(|mover| {
            let moved = tiered::moved_parts(&mover.archive_dir)?;
            Ok(moved.into_iter().filter(|(_, part)| !part.has_copy()).collect())
        }));
        if let Ok(lost) = timeout(LOOK_TIME_MAX, &mut look).await {
            return lost;
        }
        self.health.send_replace(Err("a disk in `cold.dirs` does not answer".into())).ok();
        look.await
    }

    /// The other replica's copy may be damaged, so the archive is checked afterwards.
    async fn fetch_lost_parts<O: Send + Sync + 'static>(
        &self,
        replica: &Replica<O>,
    ) -> io::Result<()> {
        let lost = self.lost_parts().await?;
        let mut bytes_left: u64 = lost.iter().map(|(_, it)| it.bytes.end - it.bytes.start).sum();
        if !lost.is_empty() && self.health.borrow().is_ok() {
            self.health.send_replace(Err("fetching lost parts of the archive".into())).ok();
        }
        let has_lost = !lost.is_empty();
        for (name, part) in lost {
            let path = part.copy()?.unwrap_or_default();
            let missing = |why: &str| {
                let path = path.display();
                io::Error::other(format!(
                    "{path} is missing, and {why}; check that its disk is mounted, and listed in `cold.dirs`"
                ))
            };
            // Twice the space is required, so that an unmounted directory does not fill the disk
            // under it.
            let dir = self.blocking(move |mover| Ok(mover.roomiest(2 * bytes_left))).await?;
            let dir = dir.ok_or_else(|| missing("no listed disk has room to fetch all that is"))?;
            let mut bytes = None;
            for member in replica.others() {
                if bytes.is_none() {
                    bytes = replica.excerpt(member, &name, part.bytes.clone()).await;
                }
            }
            let bytes = bytes.ok_or_else(|| missing("no replica that answers has it"))?;
            bytes_left -= bytes.len() as u64;
            self.blocking(move |mover| {
                let _permit = mover.permit()?;
                owner::claim(&dir, &mover.owner).and_then(|()| part.store(&dir, &bytes))
            })
            .await?;
            tracing::warn!(part = %path.display(), "fetched a lost part of the archive again");
        }
        if has_lost {
            replica.request_scrub();
        }
        self.health.send_replace(Ok(())).ok();
        Ok(())
    }

    /// The folder whose disk has the most room, if that is at least `bytes`.
    fn roomiest(&self, bytes: u64) -> Option<PathBuf> {
        let room = |dir: &PathBuf| Some((free_disk_bytes(dir.parent()?).ok()?, dir.clone()));
        self.dirs.iter().filter_map(room).max().filter(|(room, _)| *room >= bytes).map(|it| it.1)
    }

    /// `files` are the names and lengths of the archive's own. Returns the bytes moved.
    fn round(&self, files: Vec<(String, u64)>) -> io::Result<u64> {
        if self.dirs.is_empty() {
            return Ok(0);
        }
        let own =
            files.into_iter().map(|(name, length)| (self.archive_dir.join(&name), name, length));
        // An archive that is being copied from another replica may not fit in its directory either.
        let arriving = veil_replication::arriving_files(&self.archive_dir)?;
        let (mut moved, mut failure) = (0, None);
        for (path, name, length) in own.chain(arriving) {
            let file = File::options().read(true).write(true).open(&path).map_err(at(&path))?;
            let (logical, enough) = (self.archive_dir.join(name), moved + ROUND_BYTES);
            for part in tiered::parts_before(&logical, length.saturating_sub(self.keep_bytes)) {
                // A part that cannot be moved must not hold up those after it.
                match self.place(&part, &file) {
                    Ok(bytes) => moved += bytes,
                    Err(error) => match error.kind() {
                        ErrorKind::NotFound | ErrorKind::AlreadyExists => failure = Some(error),
                        _ => return Err(error),
                    },
                }
                if moved >= enough {
                    break;
                }
            }
        }
        failure.filter(|_| moved == 0).map_or(Ok(moved), Err)
    }

    fn place(&self, part: &Part, file: &File) -> io::Result<u64> {
        let _permit = self.permit()?;
        let is_listed = |copy: PathBuf| self.dirs.iter().any(|dir| copy.parent() == Some(dir));
        if part.copy()?.is_some_and(is_listed) {
            return if part.is_in(file)? && part.has_copy() {
                part.free(file).map(|()| 0)
            } else {
                Ok(0)
            };
        }
        let bytes = part.bytes.end - part.bytes.start;
        // A copy from before the archive was emptied would otherwise stay there for ever.
        let earlier = self.dirs.iter().find(|dir| part.is_stored_in(dir)).cloned();
        let dir = earlier.or_else(|| self.roomiest(bytes));
        let dir = dir.ok_or_else(|| io::Error::other("none has room"))?;
        // A folder that has gone since the round began is not made anew under its disk's mount point.
        self.claim(&dir, true)?;
        part.move_to(&dir, file).map(|()| bytes)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_round_writes_nothing_in_the_place_of_a_disk_that_has_been_unmounted() {
        let root = tempfile::tempdir().unwrap();
        let [archive, disk] = ["archive", "disk"].map(|it| root.path().join(it));
        [&archive, &disk].iter().for_each(|dir| fs::create_dir(dir).unwrap());
        fs::write(archive.join("file"), vec![1; 2 << 20]).unwrap();
        let cold = ColdStorage { dirs: vec![disk.clone()], keep_mib: 0 };
        let mover = Mover::open(&archive, &cold, 0, "chain").unwrap();

        fs::rename(&disk, root.path().join("away")).and_then(|()| fs::create_dir(&disk)).unwrap();
        assert!(mover.round(vec![("file".into(), 2 << 20)]).is_err());
        assert_eq!(fs::read_dir(&disk).unwrap().count(), 0);
        assert_eq!(fs::read(archive.join("file")).unwrap(), vec![1; 2 << 20]);
    }

    #[test]
    fn an_archive_that_is_emptied_and_filled_again_leaves_no_part_on_a_retired_disk() {
        let root = tempfile::tempdir().unwrap();
        let [archive, a, b] = ["archive", "a", "b"].map(|it| root.path().join(it));
        [&a, &b].iter().for_each(|dir| fs::create_dir(dir).unwrap());
        let move_to = |dirs: &[&PathBuf]| {
            let dirs = dirs.iter().copied().cloned().collect();
            let mover = Mover::open(&archive, &ColdStorage { dirs, keep_mib: 0 }, 0, "chain");
            mover.unwrap().round(vec![("file".into(), 2 << 20)]).unwrap();
        };
        for dirs in [&[&a][..], &[&a, &b]] {
            let _ = fs::remove_dir_all(&archive);
            fs::create_dir(&archive).unwrap();
            fs::write(archive.join("file"), vec![1; 2 << 20]).unwrap();
            move_to(dirs);
        }
        move_to(&[&b]);
        let left = fs::read_dir(a.join("ledger-0")).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(left), [".owner"]);
    }
}
