//! The receiving end of a snapshot transfer.
//!
//! Nothing that is in use changes until all has arrived. Progress is the length of the staged files, so
//! a transfer resumes after either end restarts. The tail of a growing file is the same in every
//! member's snapshots, so it also resumes under a new leader or a newer snapshot.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use veil_disk::durable::{self, at};

use super::chunk_size::CHUNK_BYTES_MAX;
use super::pace::length_of;
use super::{INCOMING, Manifest, Snapshot, Snapshots, list};
use crate::files::remove_tree;
use crate::wire::Chunk;

/// A transfer in progress.
pub(crate) struct Transfer {
    manifest: Manifest,
    /// The fixed files, then the growing ones.
    parts: Vec<Part>,
}

/// A staged file, which is to hold bytes `start..end` of the real one.
struct Part {
    path: PathBuf,
    start: u64,
    end: u64,
}

impl Part {
    fn received_to(&self) -> io::Result<u64> {
        Ok(self.start + length_of(&self.path)?)
    }

    /// Each chunk is synced before the next is sent, so a power cut can only tear the last.
    fn resume(&self) -> io::Result<u64> {
        let kept = length_of(&self.path)?.saturating_sub(CHUNK_BYTES_MAX);
        open_for_writing(&self.path)?.set_len(kept).map_err(at(&self.path))?;
        Ok(self.start + kept)
    }
}

impl Transfer {
    /// Prepares for `manifest`. Also returns, for each file, the offset from which it is needed.
    pub fn begin(snapshots: &Snapshots, manifest: Manifest) -> io::Result<(Self, Vec<u64>)> {
        manifest.check_names()?;
        let incoming = snapshots.root.join(INCOMING);
        let dir = manifest.dir_in(&incoming);
        if !dir.exists() {
            remove_tree(&incoming)?;
            durable::create_dir(&dir)?;
        }
        durable::create_dir(&snapshots.growing_dir.join(INCOMING))?;

        let mut parts = Vec::new();
        for file in &manifest.fixed {
            parts.push(Part { path: dir.join(&file.name), start: 0, end: file.length });
        }
        // The growing files are left out, as they may go on to other disks while they arrive.
        let lacking = parts.iter().map(|part| Ok(part.end.saturating_sub(part.received_to()?)));
        if lacking.sum::<io::Result<u64>>()? > veil_disk::free_disk_bytes(&dir)? {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk has no room for it"));
        }
        for file in &manifest.growing {
            let (path, start) = snapshots.staged_tail(&file.name)?;
            parts.push(Part { path, start, end: file.length });
        }
        let offsets = parts.iter().map(Part::resume).collect::<io::Result<_>>()?;
        Ok((Self { manifest, parts }, offsets))
    }

    /// False once a member that has caught up has deleted the files.
    pub fn is_staged(&self) -> bool {
        self.parts.iter().all(|part| part.path.exists())
    }

    /// For each file, the offset from which it is needed.
    pub fn offsets(&self) -> io::Result<Vec<u64>> {
        self.parts.iter().map(Part::received_to).collect()
    }

    pub fn snapshot_id(&self) -> u64 {
        self.manifest.id
    }

    /// Syncing every chunk also keeps dirty pages from piling up in front of the log's syncs.
    pub fn write(&self, chunk: &Chunk) -> io::Result<()> {
        let out_of_order = || {
            io::Error::new(io::ErrorKind::InvalidInput, "the chunk does not continue the transfer")
        };
        let part = self.parts.get(chunk.file).ok_or_else(out_of_order)?;
        let length = chunk.data.len() as u64;
        if chunk.offset != part.received_to()? || chunk.offset + length > part.end {
            return Err(out_of_order());
        }
        let file = open_for_writing(&part.path)?;
        let written = file.write_all_at(&chunk.data, chunk.offset - part.start);
        written.and_then(|()| file.sync_data()).map_err(at(&part.path))
    }

    /// Checks that everything has arrived. The snapshot's growing files have yet to be inspected.
    pub fn finish(self, snapshots: &Snapshots) -> io::Result<Arc<Snapshot>> {
        for part in &self.parts {
            if part.received_to()? < part.end {
                return Err(io::Error::other("the transfer is incomplete"));
            }
        }
        let staged = Snapshot::new(self.manifest, &snapshots.root.join(INCOMING));
        if let Err(error) = staged.manifest.check_fixed(&staged.dir, None) {
            remove_tree(&staged.dir)?;
            return Err(error);
        }
        durable::sync_dir(&staged.dir)?;
        Ok(staged)
    }
}

impl Snapshots {
    /// Where the tail of growing file `name` is staged, and the offset at which that starts.
    pub(super) fn staged_tail(&self, name: &str) -> io::Result<(PathBuf, u64)> {
        let dir = self.growing_dir.join(INCOMING).join(name);
        let held = length_of(&self.growing_dir.join(name))?;
        durable::create_dir(&dir)?;
        for path in list(&dir)? {
            match path.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok()) {
                Some(start) if start <= held => return Ok((path, start)),
                // A restart has cut the file back, so this tail no longer meets it.
                _ => durable::remove(&path)?,
            }
        }
        Ok((dir.join(held.to_string()), held))
    }

    /// Makes a received snapshot current. The machine must be closed.
    ///
    /// A crash in here leaves the old snapshot current, with longer growing files.
    pub fn adopt(&self, staged: &Snapshot) -> io::Result<Arc<Snapshot>> {
        for file in &staged.manifest.growing {
            let (tail, start) = self.staged_tail(&file.name)?;
            let path = self.growing_dir.join(&file.name);
            splice(&tail, start, &path).map_err(at(&path))?;
        }
        durable::rename(&staged.dir, &staged.manifest.dir_in(&self.root))?;
        self.publish(staged.manifest.clone())
    }
}

/// The growing files that are arriving whole for `growing_dir`: where each is staged, its name, and
/// how much of it is safely there. Parts of them may be moved as [`veil_disk::tiered`] does.
pub fn arriving_files(growing_dir: &Path) -> io::Result<Vec<(PathBuf, String, u64)>> {
    let incoming = growing_dir.join(INCOMING);
    let mut files = Vec::new();
    for dir in if incoming.exists() { list(&incoming)? } else { Vec::new() } {
        let (path, name) = (dir.join("0"), dir.file_name().unwrap_or_default().to_string_lossy());
        if let Some(length) = length_of(&path)?.checked_sub(CHUNK_BYTES_MAX) {
            files.push((path, name.into_owned(), length));
        }
    }
    Ok(files)
}

fn splice(tail: &Path, start: u64, path: &Path) -> io::Result<()> {
    if start == 0 {
        return fs::rename(tail, path);
    }
    let mut file = open_for_writing(path)?;
    file.seek(SeekFrom::Start(start))?;
    io::copy(&mut File::open(tail)?, &mut file)?;
    file.sync_all()
}

fn open_for_writing(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(false).mode(0o600).open(path).map_err(at(path))
}
