//! File operations whose effect survives a power cut once they return.

use std::io;
use std::path::{Path, PathBuf};

use crate::files::{self, Access, File};

/// Replaces the file at `path`, readable by its owner only. After a crash it holds either all of
/// the old contents or all of the new.
///
/// The bytes pass through `<path>.tmp`, so two writers must not share a path.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".tmp");
    let draft = PathBuf::from(draft);

    let written = write_synced(&draft, bytes).map_err(at(&draft));
    if written.is_err() {
        // The usual cause is a full disk, which the draft would keep full.
        let _ = files::remove(&draft);
    }
    written?;
    rename(&draft, path)
}

/// Renames a file whose contents are already synced, within one directory.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    files::rename(from, to).map_err(at(to))?;
    sync_dir(parent(to))
}

/// Deletes a file. One that is already gone is not an error.
pub fn remove(path: &Path) -> io::Result<()> {
    match files::remove(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(at(path)(error)),
        Ok(()) => sync_dir(parent(path)),
    }
}

/// Creates a directory and any missing parents, each open to its owner only.
pub fn create_dir(path: &Path) -> io::Result<()> {
    if files::is_dir(path) {
        return Ok(());
    }
    create_dir(parent(path))?;
    files::create_dir(path).map_err(at(path))?;
    sync_dir(parent(path))
}

/// Makes the names in a directory durable. Syncing a new file does not.
pub fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path, Access::Read).and_then(|dir| dir.sync_all()).map_err(at(path))
}

/// Makes durable all that any process has written to the file system that holds `dir`.
#[cfg(unix)]
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return std::fs::File::open(dir).and_then(|dir| Ok(rustix::fs::syncfs(dir)?)).map_err(at(dir));
    #[cfg(not(target_os = "linux"))]
    {
        rustix::fs::sync();
        sync_dir(dir)
    }
}

/// Puts a path into an error's message, for `map_err`. The standard library leaves it out.
pub fn at(path: &Path) -> impl Fn(io::Error) -> io::Error + '_ {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn write_synced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = File::open(path, Access::Replace)?;
    file.append(bytes)?;
    file.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_write_replaces_the_file_and_leaves_nothing_else() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("a/b");
        create_dir(&dir).unwrap();
        let path = dir.join("state");
        write(&path, b"a long first version").unwrap();
        write(&path, b"second").unwrap();

        assert_eq!(fs::read(&path).unwrap(), b"second");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);

        remove(&path).unwrap();
        remove(&path).unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn a_failed_write_names_the_file() {
        let root = tempfile::tempdir().unwrap();
        let error = write(&root.path().join("missing/state"), b"x").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
        assert!(error.to_string().contains("missing/state"), "{error}");
    }
}
