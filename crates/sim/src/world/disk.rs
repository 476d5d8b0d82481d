//! What a disk would hold after a power cut.
//!
//! A node's files are real ones, which stand for the page cache. Each sync copies one file's bytes, or
//! one directory's names, into a shadow that stands for the disk.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, DirEntryExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};

/// A write of one is whole or absent, but those of one file may land in any order.
const SECTOR_BYTES: usize = 512;

type Inode = u64;
type Names = BTreeMap<OsString, Inode>;

#[derive(Clone, PartialEq)]
enum Contents {
    File(Vec<u8>),
    Directory(Names),
}

/// The contents of every file under a directory, with its hard links.
#[derive(Clone)]
pub struct Image {
    root: Inode,
    inodes: BTreeMap<Inode, Contents>,
}

pub(super) struct Disk {
    pub path: PathBuf,
    root: Inode,
    /// What is on the disk. The open file keeps a deleted one readable, and its number unused.
    inodes: BTreeMap<Inode, (File, Contents)>,
}

fn path_of(file: RawFd) -> PathBuf {
    format!("/proc/self/fd/{file}").into()
}

impl Disk {
    /// A disk on which everything under `path` is synced.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut disk = Self { path: path.into(), root: 0, inodes: BTreeMap::new() };
        disk.root = disk.track(path)?;
        let mut unsynced = vec![disk.root];
        while let Some(inode) = unsynced.pop() {
            let contents = disk.cached(inode)?;
            if let Contents::Directory(names) = &contents {
                unsynced.extend(names.values());
            }
            disk.inodes.entry(inode).and_modify(|(_, synced)| *synced = contents);
        }
        Ok(disk)
    }

    pub fn sync(&mut self, file: RawFd) -> io::Result<()> {
        let inode = self.track(&path_of(file))?;
        let contents = self.cached(inode)?;
        self.inodes.entry(inode).and_modify(|(_, synced)| *synced = contents);
        Ok(())
    }

    /// The bytes of its files, each of which counts once however many links it has.
    pub fn used_bytes(&self) -> io::Result<u64> {
        let (mut lengths, mut dirs) = (BTreeMap::new(), vec![self.path.clone()]);
        while let Some(dir) = dirs.pop() {
            for entry in fs::read_dir(dir)? {
                let entry = entry?;
                match entry.metadata()? {
                    found if found.is_dir() => dirs.push(entry.path()),
                    found => drop(lengths.insert(found.ino(), found.len())),
                }
            }
        }
        Ok(lengths.values().sum())
    }

    /// Everything, synced or not.
    pub fn copy(&mut self) -> io::Result<Image> {
        self.image(|_, cached| cached)
    }

    /// Everything that was synced, and anything of the rest.
    pub fn after_power_cut(&mut self, rng: &mut impl Rng) -> io::Result<Image> {
        self.image(|synced, cached| match (synced, cached) {
            (Contents::File(synced), Contents::File(cached)) if rng.random() => {
                Contents::File(tear(synced, &cached, rng))
            }
            (_, cached) if rng.random_ratio(1, 3) => cached,
            (synced, _) => synced.clone(),
        })
    }

    /// Replaces every file with those of `image`, all synced.
    pub fn restore(&mut self, image: &Image) -> io::Result<()> {
        fs::remove_dir_all(&self.path)?;
        image.write(image.root, &self.path, &mut BTreeMap::new())?;
        Self::open(&self.path).map(|disk| *self = disk)
    }

    fn image(
        &mut self,
        mut pick: impl FnMut(&Contents, Contents) -> Contents,
    ) -> io::Result<Image> {
        let (mut inodes, mut found) = (BTreeMap::new(), vec![self.root]);
        while let Some(inode) = found.pop() {
            let Entry::Vacant(place) = inodes.entry(inode) else { continue };
            let cached = self.cached(inode)?;
            if let Contents::Directory(names) = place.insert(pick(&self.inodes[&inode].1, cached)) {
                found.extend(names.values());
            }
        }
        Ok(Image { root: self.root, inodes })
    }

    /// One that is new here has never been synced.
    fn track(&mut self, path: &Path) -> io::Result<Inode> {
        let metadata = fs::metadata(path)?;
        if let Entry::Vacant(place) = self.inodes.entry(metadata.ino()) {
            let empty = match metadata.is_dir() {
                true => Contents::Directory(Names::new()),
                false => Contents::File(Vec::new()),
            };
            place.insert((File::open(path)?, empty));
        }
        Ok(metadata.ino())
    }

    fn cached(&mut self, inode: Inode) -> io::Result<Contents> {
        let (file, synced) = &self.inodes[&inode];
        let path = path_of(file.as_raw_fd());
        if let Contents::File(_) = synced {
            return fs::read(path).map(Contents::File);
        }
        let mut names = Names::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let known = self.inodes.contains_key(&entry.ino());
            let inode = if known { entry.ino() } else { self.track(&entry.path())? };
            names.insert(entry.file_name(), inode);
        }
        Ok(Contents::Directory(names))
    }
}

/// A file of any length between the two, each of whose sectors is from one of them.
fn tear(synced: &[u8], cached: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    let length = rng.random_range(synced.len().min(cached.len())..=synced.len().max(cached.len()));
    let (mut torn, in_order) = (synced.to_vec(), rng.random());
    torn.resize(length, 0);
    for (sector, written) in torn.chunks_mut(SECTOR_BYTES).zip(cached.chunks(SECTOR_BYTES)) {
        if in_order || rng.random() {
            let common = sector.len().min(written.len());
            sector[..common].copy_from_slice(&written[..common]);
        }
    }
    torn
}

impl Image {
    pub fn empty() -> Self {
        Self { root: 0, inodes: [(0, Contents::Directory(Names::new()))].into() }
    }

    /// Flips one bit of one file, and says where, unless every file is empty.
    pub fn flip_bit(&mut self, rng: &mut impl Rng) -> Option<String> {
        let mut files = Vec::new();
        self.list(self.root, Path::new(""), &mut files);
        let (path, inode) = files.get(rng.random_range(0..files.len().max(1)))?;
        let Contents::File(bytes) = self.inodes.get_mut(inode)? else { return None };
        let at = rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << rng.random_range(0..8);
        Some(format!("byte {at} of {}", path.display()))
    }

    /// The files that hold anything, by name, since their numbers differ from run to run.
    fn list(&self, inode: Inode, path: &Path, files: &mut Vec<(PathBuf, Inode)>) {
        match &self.inodes[&inode] {
            Contents::File(bytes) if bytes.is_empty() => {}
            Contents::File(_) => files.push((path.into(), inode)),
            Contents::Directory(names) => {
                names.iter().for_each(|(name, inode)| self.list(*inode, &path.join(name), files));
            }
        }
    }

    fn write(
        &self,
        inode: Inode,
        path: &Path,
        files: &mut BTreeMap<Inode, PathBuf>,
    ) -> io::Result<()> {
        match (&self.inodes[&inode], files.entry(inode)) {
            (Contents::File(_), Entry::Occupied(first)) => fs::hard_link(first.get(), path),
            (Contents::File(bytes), Entry::Vacant(first)) => {
                first.insert(path.into());
                let mut options = OpenOptions::new();
                options.write(true).create_new(true).mode(0o600).open(path)?.write_all(bytes)
            }
            (Contents::Directory(names), _) => {
                DirBuilder::new().mode(0o700).create(path)?;
                names
                    .iter()
                    .try_for_each(|(name, inode)| self.write(*inode, &path.join(name), files))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// What `name` holds after each of many power cuts that follow `work`.
    fn outcomes(
        name: &str,
        work: impl Fn(&Path, &mut dyn FnMut(&str)),
    ) -> BTreeSet<Option<Vec<u8>>> {
        let outcome = |seed| {
            let dir = tempfile::tempdir().unwrap();
            let mut disk = Disk::open(dir.path()).unwrap();
            work(dir.path(), &mut |name| {
                disk.sync(File::open(dir.path().join(name)).unwrap().as_raw_fd()).unwrap();
            });
            let image = disk.after_power_cut(&mut StdRng::seed_from_u64(seed)).unwrap();
            disk.restore(&image).unwrap();
            fs::read(dir.path().join(name)).ok()
        };
        (0..200).map(outcome).collect()
    }

    #[test]
    fn a_synced_file_can_vanish_until_its_directory_is_synced() {
        for (synced, possible) in [(&["a"][..], 2), (&["a", ""], 1)] {
            let found = outcomes("a", |dir, sync| {
                fs::write(dir.join("a"), "kept").unwrap();
                synced.iter().for_each(|name| sync(name));
            });
            assert_eq!((found.len(), found.last()), (possible, Some(&Some("kept".into()))));
        }
    }

    #[test]
    fn an_unsynced_tail_is_lost_kept_cut_short_or_holed() {
        let found = outcomes("log", |dir, sync| {
            fs::write(dir.join("log"), [1; 700]).unwrap();
            ["log", ""].into_iter().for_each(sync);
            fs::write(dir.join("log"), [1; 3000]).unwrap();
        });
        let found: Vec<_> = found.into_iter().map(Option::unwrap).collect();
        assert!(found.iter().all(|log| log.starts_with(&[1; 700])));
        assert!(found.contains(&vec![1; 700]) && found.contains(&vec![1; 3000]));
        assert!(found.iter().any(|log| (701..3000).contains(&log.len())));
        assert!(found.iter().any(|log| log.contains(&0) && log.ends_with(&[1])));
    }

    #[test]
    fn a_rename_gives_the_old_file_or_the_new_one() {
        let found = outcomes("state", |dir, sync| {
            for (name, text) in [("state", "old"), ("draft", "new")] {
                fs::write(dir.join(name), text).unwrap();
                [name, ""].into_iter().for_each(&mut *sync);
            }
            fs::rename(dir.join("draft"), dir.join("state")).unwrap();
        });
        assert_eq!(found, [Some("old".into()), Some("new".into())].into());
    }
}
