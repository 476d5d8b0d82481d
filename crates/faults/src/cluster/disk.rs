//! What can happen to a data directory.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::files::files_under;

/// A data directory on a tmpfs that is small enough to fill. Its files outlast the mount.
pub(crate) struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(dir: &Path) -> Result<Self> {
        run(Command::new("mount").args(["-t", "tmpfs", "-o", "size=512m", "tmpfs"]).arg(dir))?;
        Ok(Self(dir.into()))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let kept = self.0.with_extension("kept");
        let copied = copy(&self.0, &kept);
        if run(Command::new("umount").arg("--lazy").arg(&self.0)).and(copied).is_ok() {
            let _ = fs::rename(kept, &self.0);
        }
    }
}

/// Writes `ballast` until its disk, which must be a [`SmallDisk`], is full.
pub(crate) fn fill(ballast: &Path) -> io::Result<()> {
    let (mut file, zeros) =
        (File::options().create(true).append(true).open(ballast)?, vec![0; 1 << 20]);
    loop {
        match file.write_all(&zeros) {
            Err(error) if error.kind() == ErrorKind::StorageFull => return Ok(()),
            written => written?,
        }
    }
}

pub(crate) fn wipe(dir: &Path) -> io::Result<()> {
    fs::remove_dir_all(dir)?;
    fs::create_dir(dir)
}

/// Copies what `from` holds into `to`.
pub(crate) fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-aT").arg(from).arg(to))
}

/// Flips one bit of one file under `dir`, and says which.
pub(crate) fn flip_bit(dir: &Path, rng: &mut StdRng) -> Result<String> {
    let mut files = files_under(dir)?;
    files.retain(|file| file.metadata().is_ok_and(|about| about.len() > 0));
    let file = files.choose(rng).with_context(|| format!("{} is empty", dir.display()))?;
    // In place, as the file's node may be running.
    let (open, mut byte) = (File::options().read(true).write(true).open(file)?, [0]);
    let at = rng.random_range(0..open.metadata()?.len() as usize) as u64;
    open.read_exact_at(&mut byte, at)?;
    open.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)?;
    Ok(format!("byte {at} of {}", file.strip_prefix(dir)?.display()))
}

/// Runs a program to its end. Its standard error becomes the error.
pub(crate) fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", stderr.trim());
    Ok(())
}
