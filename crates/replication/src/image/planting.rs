//! Turning an image into a stopped member's directory.
//!
//! Every member gets the same entries, so the group starts as after a power cut. It begins a new reign,
//! as the group that the image came from may have gone on, and its disks must count as given up.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use borsh::BorshDeserialize;
use bytes::Bytes;
use veil_disk::durable::at;

use super::{Entry, Image};
use crate::disk::Disk;
use crate::error::damage;
use crate::growth::Growth;
use crate::rejoin::survey::{Condition, next_reign};
use crate::snapshot::check_name;
use crate::types::{Ballot, Command, Payload};
use crate::{Config, Error, Saved, SnapshotJob, StateMachine, snapshot_job};

/// An empty directory that is being filled. Until it is [finished](Self::finish), no member may start on it.
///
/// Its methods block on the disk.
pub struct Planting {
    disk: Disk,
    image: Image,
    /// Holds the snapshot's own files until all are there.
    fixed_dir: PathBuf,
    growing_dir: PathBuf,
}

impl Planting {
    /// Takes the member's directories, which must be empty.
    pub async fn begin(
        config: &Config,
        group: &str,
        growing_dir: PathBuf,
        image: Image,
    ) -> Result<Self, Error> {
        config.check()?;
        let disk = Disk::lock(config, group, NoMachine(growing_dir.clone()))?;
        if disk.open(false).await? != Ok(Condition::Blank) {
            return Err(Error::ForeignData(format!("{} is not empty", config.data_dir.display())));
        }
        if let Some(snapshot) = image.snapshot {
            disk.log()?.start_after(snapshot).await?;
        }
        let planting =
            Self { disk, image, fixed_dir: config.data_dir.join("planted"), growing_dir };
        veil_disk::durable::create_dir(&planting.fixed_dir)?;
        // A file may be empty, and then nothing is ever added to it.
        planting.image.fixed.iter().try_for_each(|file| planting.add_fixed(&file.name, &[]))?;
        planting.image.growing.iter().try_for_each(|file| planting.add_growing(&file.name, &[]))?;
        Ok(planting)
    }

    /// Appends to a file of the snapshot.
    pub fn add_fixed(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        append(&self.fixed_dir, name, bytes)
    }

    /// Appends to a growing file.
    pub fn add_growing(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        append(&self.growing_dir, name, bytes)
    }

    /// Appends whole entries to the log.
    pub async fn add_entries(&self, mut bytes: &[u8]) -> io::Result<()> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let (at, command) = Entry::deserialize(&mut bytes)?;
            entries.push((at, command.map(Command).map_or(Payload::Blank, Payload::Command)));
        }
        self.disk.log()?.append_synced(entries).await
    }

    /// Checks that the whole image is there, and releases the directory. Give every member the same `now`.
    pub async fn finish(self, now: SystemTime) -> Result<(), Error> {
        let Self { disk, image, fixed_dir, .. } = self;
        if disk.extent().last != Some(image.last) {
            return Err(damage("the entries do not end where the image does").into());
        }
        match image.snapshot {
            None => std::fs::remove_dir(&fixed_dir).map_err(at(&fixed_dir))?,
            Some(last) => {
                let saved = Saved { growing: image.growing, hashed: Vec::new() };
                let job = snapshot_job(async |dir| std::fs::rename(fixed_dir, dir).map(|()| saved));
                let snapshot =
                    disk.snapshots.build(last, disk.lineup(), job, &Growth::new(1)).await?;
                if !image.fixed.iter().all(|file| snapshot.manifest.has(file)) {
                    return Err(damage("a file of the snapshot is not as the image says").into());
                }
            }
        }
        let latest = Ballot { term: image.last.term, ..Ballot::default() };
        let unix_time = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        disk.promise(next_reign(latest, 0, unix_time)).await?;
        disk.mark_whole().await?;
        disk.machine.stop().await;
        disk.release().await;
        Ok(())
    }
}

fn append(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    check_name(name)?;
    let path = dir.join(name);
    let file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path);
    let mut file = file.map_err(at(&path))?;
    file.write_all(bytes).and_then(|()| file.sync_data()).map_err(at(&path))
}

/// Planting applies no command, so it needs only to know where the growing files go.
struct NoMachine(PathBuf);

impl StateMachine for NoMachine {
    type Output = ();

    async fn apply(&mut self, _index: u64, _command: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn restore(&mut self, _snapshot: Option<&Path>) -> io::Result<()> {
        Ok(())
    }

    fn growing_dir(&self) -> PathBuf {
        self.0.clone()
    }
}
