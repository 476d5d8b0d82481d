//! Moving the older parts of the archive to other disks, while the replica works.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use veil_disk::durable::{self, at};
use veil_disk::{free_disk_bytes, tiered};

use crate::machine::Shared;

/// Between two looks at the archive, beside a multiple of the time that the last took.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_LOOK: u32 = 20;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// A round moves this much of a file at most, so that a replica stops promptly.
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
    dirs: Vec<PathBuf>,
    keep_bytes: u64,
}

impl Mover {
    /// Fails unless each directory exists, as a disk that is not mounted may be the cause.
    pub fn new(archive_dir: &Path, cold: &ColdStorage, member: usize) -> io::Result<Self> {
        let own = |dir: &PathBuf| {
            // Replicas may be given the same directory.
            let own = dir.canonicalize().map_err(at(dir))?.join(format!("ledger-{member}"));
            durable::create_dir(&own).map(|()| own)
        };
        Ok(Self {
            archive_dir: archive_dir.to_owned(),
            dirs: cold.dirs.iter().map(own).collect::<io::Result<_>>()?,
            keep_bytes: cold.keep_mib.saturating_mul(1 << 20),
        })
    }

    pub async fn run(self, shared: &Shared) -> Infallible {
        if self.dirs.is_empty() {
            return std::future::pending().await;
        }
        loop {
            let files: Vec<_> = shared.view().iter().flat_map(|it| it.archive.files()).collect();
            let (mover, started) = (self.clone(), Instant::now());
            let round = veil_host::blocking(move || mover.round(files)).await;
            match round.unwrap_or_else(|panic| Err(panic.into())) {
                Ok(0) => sleep(PAUSE + started.elapsed() * PAUSE_PER_LOOK).await,
                Ok(bytes) => tracing::debug!(bytes, "moved part of the archive"),
                Err(error) => {
                    tracing::error!(%error, "cannot move the archive to its other disks");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// `files` are the names and lengths of the archive's own. Returns the bytes moved.
    fn round(&self, files: Vec<(String, u64)>) -> io::Result<u64> {
        let own =
            files.into_iter().map(|(name, length)| (self.archive_dir.join(&name), name, length));
        // An archive that is being copied from another replica may not fit in its directory either.
        let arriving = veil_replication::arriving_files(&self.archive_dir)?;
        let (mut moved, mut failure) = (0, None);
        for (path, name, length) in own.chain(arriving) {
            let file = File::options().read(true).write(true).open(&path).map_err(at(&path))?;
            let (logical, enough) = (self.archive_dir.join(name), moved + ROUND_BYTES);
            for part in tiered::parts_before(&logical, length.saturating_sub(self.keep_bytes)) {
                // A part that cannot be read must not hold up those after it.
                match self.place(&part, &file) {
                    Ok(bytes) => moved += bytes,
                    Err(error) if error.kind() == io::ErrorKind::NotFound => failure = Some(error),
                    Err(error) => return Err(error),
                }
                if moved >= enough {
                    break;
                }
            }
        }
        failure.filter(|_| moved == 0).map_or(Ok(moved), Err)
    }

    fn place(&self, part: &tiered::Part, file: &File) -> io::Result<u64> {
        let is_listed = |copy: PathBuf| self.dirs.iter().any(|dir| copy.parent() == Some(dir));
        if part.copy()?.is_some_and(is_listed) && !part.is_in(file)? {
            return Ok(0);
        }
        let roomiest = self.dirs.iter().max_by_key(|dir| free_disk_bytes(dir).unwrap_or(0));
        part.move_to(roomiest.expect("there is a directory"), file)?;
        Ok(part.bytes.end - part.bytes.start)
    }
}
