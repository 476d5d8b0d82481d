//! Snapshots on disk.
//!
//! A snapshot is a directory of files that never change, and prefixes of the machine's growing files.
//! The record `current` holds its manifest, and replacing that record is what makes it count.

mod chunk_size;
pub(crate) mod excerpt;
pub(crate) mod inspection;
mod pace;
pub(crate) mod receive;
pub(crate) mod scrub;
pub(crate) mod send;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use veil_disk::durable::{self, at};
use veil_disk::{owner, tiered, uncached};

use self::pace::{Pace, length_of};
use crate::error::damage;
use crate::files::{holds_data, remove_tree};
use crate::growth::Growth;
use crate::types::{Lineup, Position};
use crate::{GrowingFile, HashedFile, Saved, SnapshotJob, record};

/// Ends the name of a self-checked file that holds the same as the file without this ending.
pub const SPARE_SUFFIX: &str = "-spare";
const CURRENT: &str = "current";
/// Holds what has arrived of a transfer, beside the snapshots and beside the growing files.
const INCOMING: &str = ".incoming";
/// Between the files of a replaced snapshot.
const DELETE_PAUSE: Duration = Duration::from_millis(2);
const PACED_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Random, because two members' snapshots of one position may differ in their bytes.
    pub id: u64,
    pub last: Position,
    fixed: Vec<HashedFile>,
    growing: Vec<GrowingFile>,
    pub lineup: Lineup,
}

impl HashedFile {
    fn measure(dir: &Path, name: &str) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        let path = dir.join(name);
        File::open(&path).and_then(|file| hasher.update_reader(file)).map_err(at(&path))?;
        Ok(Self::new(name, &hasher))
    }

    fn new(name: &str, hasher: &blake3::Hasher) -> Self {
        Self { name: name.into(), length: hasher.count(), hash: hasher.finalize().into() }
    }
}

impl Manifest {
    fn dir_in(&self, root: &Path) -> PathBuf {
        root.join(format!("{:016x}", self.id))
    }

    pub fn files(&self) -> (Vec<HashedFile>, Vec<GrowingFile>) {
        (self.fixed.clone(), self.growing.clone())
    }

    pub fn has(&self, file: &HashedFile) -> bool {
        self.fixed.contains(file)
    }

    fn growing_bytes(&self) -> u64 {
        self.growing.iter().map(|file| file.length).sum()
    }

    fn check_names(&self) -> io::Result<()> {
        self.fixed.iter().try_for_each(|file| check_name(&file.name))?;
        self.growing.iter().try_for_each(|file| check_name(&file.name))
    }

    /// Of the files whose names start with `unhashed`, checks only the lengths.
    fn check_fixed(&self, dir: &Path, unhashed: Option<&str>) -> io::Result<()> {
        for file in &self.fixed {
            let (path, name) = (dir.join(&file.name), &file.name);
            let is_sound = path.exists()
                && match unhashed.is_some_and(|prefix| name.starts_with(prefix)) {
                    true => length_of(&path)? == file.length,
                    false => HashedFile::measure(dir, name)? == *file,
                };
            if !is_sound {
                return Err(damage(format!("snapshot file {} is missing or changed", file.name)));
            }
        }
        Ok(())
    }

    /// Gives a self-checked file its length back if its twin has kept its own. It is then damaged like
    /// any other, and the machine mends it from that twin.
    fn pad_twins(&self, dir: &Path, prefix: &str) -> io::Result<()> {
        let files = self.fixed.iter().filter(|file| file.name.starts_with(prefix));
        let lengths: HashMap<_, _> = files.clone().map(|it| (&*it.name, it.length)).collect();
        for spare in files {
            let main = spare.name.strip_suffix(SPARE_SUFFIX);
            let Some((main, length)) = main.and_then(|it| lengths.get_key_value(it)) else {
                continue;
            };
            let twins = [(dir.join(main), *length), (dir.join(&spare.name), spare.length)];
            let [first, second] = twins.each_ref().map(|(path, _)| length_of(path));
            let (path, length) = match [first? == twins[0].1, second? == twins[1].1] {
                [false, true] => &twins[0],
                [true, false] => &twins[1],
                _ => continue,
            };
            let file = File::options().write(true).create(true).truncate(false).open(path);
            file.and_then(|file| file.set_len(*length)).map_err(at(path))?;
        }
        Ok(())
    }

    fn check_growing(&self, dir: &Path) -> io::Result<()> {
        for file in &self.growing {
            if length_of(&dir.join(&file.name))? < file.length {
                return Err(damage(format!("{} is shorter than the snapshot says", file.name)));
            }
        }
        Ok(())
    }
}

/// A snapshot whose directory stays for as long as anything uses it.
#[derive(Debug)]
pub(crate) struct Snapshot {
    pub manifest: Manifest,
    pub dir: PathBuf,
    replaced: AtomicBool,
}

impl Snapshot {
    fn new(manifest: Manifest, root: &Path) -> Arc<Self> {
        Arc::new(Self { dir: manifest.dir_in(root), manifest, replaced: AtomicBool::new(false) })
    }

    /// For a file that has been sent. If only that transfer still has a use for this snapshot, the file's
    /// room goes to the log, which grows meanwhile.
    fn release(self: &Arc<Self>, path: PathBuf) {
        let is_spare = self.replaced.load(Relaxed) && Arc::strong_count(self) == 1;
        veil_host::blocking(move || match is_spare {
            true => drop(fs::remove_file(path)),
            false => uncached::release(&path),
        });
    }

    /// This snapshot's entry for the file at `path`, if it holds a link to that same file.
    fn entry_for(&self, name: &str, path: &Path) -> Option<HashedFile> {
        let inode = |path: &Path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let entry = self.manifest.fixed.iter().find(|file| file.name == name)?;
        (inode(path)? == inode(&self.dir.join(name))?).then(|| entry.clone())
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if self.replaced.load(Relaxed) {
            let dir = self.dir.clone();
            // The last user may be a consensus task, which must not wait for the disk.
            match tokio::runtime::Handle::try_current() {
                Ok(_) => drop(veil_host::blocking(move || delete_gently(&dir))),
                Err(_) => delete_gently(&dir),
            }
        }
    }
}

/// Whatever is left is swept at the next start.
fn delete_gently(dir: &Path) {
    for path in list(dir).unwrap_or_default() {
        let _ = fs::remove_file(path);
        std::thread::sleep(DELETE_PAUSE);
    }
    let _ = fs::remove_dir(dir);
}

/// A member's snapshots. Every method but `current` blocks on the disk.
pub(crate) struct Snapshots {
    root: PathBuf,
    growing_dir: PathBuf,
    self_checked_prefix: Option<&'static str>,
    current: Mutex<Option<Arc<Snapshot>>>,
    /// Told of each sign that the current one may be damaged.
    pub suspected: Notify,
}

impl Snapshots {
    pub fn new(
        root: PathBuf,
        growing_dir: PathBuf,
        self_checked_prefix: Option<&'static str>,
    ) -> Self {
        let (current, suspected) = Default::default();
        Self { root, growing_dir, self_checked_prefix, current, suspected }
    }

    pub fn current(&self) -> Option<Arc<Snapshot>> {
        self.current.lock().clone()
    }

    pub fn last(&self) -> Option<Position> {
        self.current.lock().as_ref().map(|snapshot| snapshot.manifest.last)
    }

    /// About what it took to write the current one. The self-checked files are only linked.
    pub fn written_bytes(&self) -> u64 {
        let is_linked =
            |name: &str| self.self_checked_prefix.is_some_and(|it| name.starts_with(it));
        let Some(current) = self.current() else { return 0 };
        current.manifest.fixed.iter().filter(|it| !is_linked(&it.name)).map(|it| it.length).sum()
    }

    /// The directories of the snapshots that are being written, or have been replaced.
    pub fn others(&self) -> io::Result<Vec<PathBuf>> {
        let current = self.current();
        let is_current = |path: &PathBuf| current.as_ref().is_some_and(|it| it.dir == *path);
        let mut paths = list(&self.root)?;
        paths.retain(|path| path.is_dir() && !is_current(path) && !path.ends_with(INCOMING));
        Ok(paths)
    }

    /// Whether the growing files hold anything that no snapshot accounts for.
    pub fn has_loose_files(&self) -> io::Result<bool> {
        Ok(!self.root.join(CURRENT).exists() && holds_data(&self.growing_dir)?)
    }

    /// Finds and checks the current snapshot. One from release 0.4.0 or earlier has the `founding` members.
    pub fn load(&self, founding: Lineup) -> io::Result<()> {
        durable::create_dir(&self.root)?;
        durable::create_dir(&self.growing_dir)?;
        let migrate =
            |(id, last, fixed, growing)| Manifest { id, last, fixed, growing, lineup: founding };
        let manifest = record::read_either(&self.root.join(CURRENT), migrate)?;
        let current = manifest.map(|manifest| Snapshot::new(manifest, &self.root));
        if let Some(snapshot) = &current {
            if let Some(prefix) = self.self_checked_prefix {
                snapshot.manifest.pad_twins(&snapshot.dir, prefix)?;
            }
            snapshot.manifest.check_fixed(&snapshot.dir, self.self_checked_prefix)?;
            snapshot.manifest.check_growing(&self.growing_dir)?;
        }
        *self.current.lock() = current;
        Ok(())
    }

    /// Deletes the snapshots that a crash left behind.
    pub fn sweep(&self) -> io::Result<()> {
        self.others()?.iter().try_for_each(|dir| remove_tree(dir))
    }

    /// Runs `job`, which captured the state at `last`, and makes its result current.
    pub async fn build(
        &self,
        last: Position,
        lineup: Lineup,
        job: SnapshotJob,
        growth: &Growth,
    ) -> io::Result<Arc<Snapshot>> {
        let empty = Manifest { id: rand::random(), last, fixed: vec![], growing: vec![], lineup };
        let dir = empty.dir_in(&self.root);
        // The usual cause is a full disk, which half a snapshot would keep full.
        let written = self.write(empty, job, growth).await;
        self.publish(written.inspect_err(|_| drop(fs::remove_dir_all(&dir)))?)
    }

    /// Fills the directory of `manifest`, and lists the files in it.
    async fn write(
        &self,
        mut manifest: Manifest,
        job: SnapshotJob,
        growth: &Growth,
    ) -> io::Result<Manifest> {
        let dir = manifest.dir_in(&self.root);
        durable::create_dir(&dir)?;
        let Saved { growing, hashed } = job(dir.clone()).await?;
        manifest.growing = growing;
        let mut hashed: HashMap<_, _> =
            hashed.into_iter().map(|it| (it.name.clone(), it)).collect();
        let (previous, pace) = (self.current(), Pace::start(growth));
        for path in list(&dir)? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let linked = || previous.as_ref()?.entry_for(&name, &path);
            let file = match hashed.remove(&*name).or_else(linked) {
                // Only its link is new, which the directory's sync covers.
                Some(known) => known,
                None => HashedFile::new(&name, &pace.hash_and_sync(&path)?),
            };
            manifest.fixed.push(file);
        }
        manifest.check_names()?;
        let previous = previous.map(|snapshot| snapshot.manifest.growing.clone());
        for file in manifest.growing.iter().filter(|file| file.length > 0) {
            let synced = previous.iter().flatten().find(|earlier| earlier.name == file.name);
            // What the machine made at its first start, however large, is not worth pacing.
            let recent = file.length.saturating_sub(PACED_BYTES_MAX);
            let from = synced.map_or(0, |earlier| earlier.length).max(recent);
            pace.sync(&self.growing_dir.join(&file.name), from)?;
        }
        durable::sync_dir(&dir)?;
        Ok(manifest)
    }

    /// Makes `manifest` current. Its files must be in place and synced.
    fn publish(&self, manifest: Manifest) -> io::Result<Arc<Snapshot>> {
        manifest.check_growing(&self.growing_dir)?;
        durable::sync_dir(&self.growing_dir)?;
        record::write_second(&self.root.join(CURRENT), &manifest)?;

        let snapshot = Snapshot::new(manifest, &self.root);
        let previous = self.current.lock().replace(snapshot.clone());
        if let Some(previous) = previous {
            previous.replaced.store(true, Relaxed);
        }
        Ok(snapshot)
    }

    /// Deletes every snapshot and growing file.
    pub fn discard(&self) -> io::Result<()> {
        *self.current.lock() = None;
        for path in list(&self.growing_dir)? {
            if path.is_file() && !path.ends_with(owner::FILE) {
                durable::remove(&path)?;
            }
        }
        self.drop_tails()?;
        remove_tree(&self.root)?;
        self.load(Lineup::default())
    }

    /// Deletes what is staged or on other disks, and lies past the ends of the growing files.
    pub fn drop_tails(&self) -> io::Result<()> {
        self.clear_incoming()?;
        tiered::forget_past_ends(&self.growing_dir)
    }

    pub fn clear_incoming(&self) -> io::Result<()> {
        remove_tree(&self.root.join(INCOMING))?;
        remove_tree(&self.growing_dir.join(INCOMING))
    }
}

/// Names come from the machine or from another member, and are joined to our directories.
pub(crate) fn check_name(name: &str) -> io::Result<()> {
    if name.is_empty() || name.starts_with('.') || name.contains('/') {
        return Err(io::Error::other(format!("{name:?} is not a plain file name")));
    }
    Ok(())
}

/// In order, so that work on the files does not depend on the file system.
fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(dir).map_err(at(dir))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn read_part(path: &Path, offset: u64, length: u64) -> io::Result<Bytes> {
    let mut data = vec![0; length as usize];
    tiered::read(&File::open(path)?, path, offset, &mut data)?;
    Ok(data.into())
}
