//! The files in which offers and invoices pass from one wallet to another.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use veil_wallet::PASTED_BYTES_MAX;

/// The file that `--out` names. It is checked first, because what goes into it may cost a fee.
pub fn out_path(out: &Path) -> anyhow::Result<PathBuf> {
    let path = std::path::absolute(out)?;
    let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
    let path = folder.zip(path.file_name()).map(|(folder, name)| folder.join(name));
    let path = path.filter(|path| path.parent().is_some_and(Path::is_dir));
    let path = path.filter(|path| path.is_file() || !path.exists());
    path.context("--out must name a file in a folder that exists")
}

pub fn is_blank(path: &Path) -> io::Result<bool> {
    Ok(!path.exists() || path.metadata()?.len() == 0)
}

pub fn read(path: &Path, noun: &str) -> anyhow::Result<Vec<u8>> {
    let mut text = Vec::new();
    File::open(path)
        .and_then(|file| file.take(PASTED_BYTES_MAX + 1).read_to_end(&mut text))
        .with_context(|| format!("cannot read the {noun} {}", path.display()))?;
    // What is left unread could show other terms.
    ensure!(
        text.len() as u64 <= PASTED_BYTES_MAX,
        "{} is too large to be read whole; copy the {noun} into a file of its own",
        path.display()
    );
    Ok(text)
}
