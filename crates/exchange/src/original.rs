//! Telling a member's own data directory from a copy of it, which may lack cancels that were confirmed.
//!
//! A file in it holds its own inode number and time of creation. No copy can keep both, and each
//! start makes the file anew, so a copy that is written over it does not fit either. Only a snapshot
//! of the whole file system does.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use veil_disk::durable::{self, at};

const FILE: &str = "original";

/// What a data directory was found to be at a start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Found {
    /// It is new, or from a release that did not mark it.
    Unmarked,
    Original,
    Copy,
}

pub fn examine(dir: &Path) -> io::Result<Found> {
    let path = dir.join(FILE);
    let mark = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Found::Unmarked),
        mark => mark.map_err(at(&path))?,
    };
    let fits = mark == identity(&fs::metadata(&path).map_err(at(&path))?);
    Ok(if fits { Found::Original } else { Found::Copy })
}

pub fn mark(dir: &Path) -> io::Result<()> {
    let draft = dir.join(FILE).with_extension("tmp");
    durable::create_dir(dir)?;
    durable::remove(&draft)?;
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&identity(&file.metadata()?))?;
        file.sync_all()
    };
    write().map_err(at(&draft))?;
    durable::rename(&draft, &dir.join(FILE))
}

fn identity(file: &Metadata) -> Vec<u8> {
    let created = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", file.ino(), created.unwrap_or_default().as_nanos()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_noticed_wherever_it_is_put_but_a_renamed_directory_is_none() {
        let root = tempfile::tempdir().unwrap();
        let [first, moved, kept] = ["first", "moved", "kept"].map(|it| root.path().join(it));
        assert_eq!(examine(&first).unwrap(), Found::Unmarked);
        mark(&first).unwrap();
        fs::rename(&first, &moved).unwrap();
        fs::create_dir(&kept).unwrap();
        fs::copy(moved.join(FILE), kept.join(FILE)).unwrap();
        assert_eq!([&moved, &kept].map(|it| examine(it).unwrap()), [Found::Original, Found::Copy]);

        mark(&moved).unwrap();
        fs::copy(kept.join(FILE), moved.join(FILE)).unwrap();
        assert_eq!(examine(&moved).unwrap(), Found::Copy);
    }
}
