//! The list of a directory's request files, by which the loss of one is noticed.
//!
//! A missing file would otherwise read as an id that has not been used, and be paid again.

use std::io;
use std::path::Path;

use veil_disk::durable;
use veil_disk::files::{self, Access, File};

use super::outcome_file::{self, UNREPORTED, request_prefix};
use super::request::RequestId;

const LIST: &str = "used-requests";

/// Whether a command with this `verb` or `id` could be a rerun. One that cannot open the wallet in
/// `dir` must then not say that it has had no effect.
pub fn may_have_run(dir: &Path, verb: &str, id: Option<&RequestId>) -> bool {
    let prefix = id.map_or_else(|| format!("{UNREPORTED}{verb}-"), request_prefix);
    let has_file =
        || Ok(!outcome_file::names(dir, &prefix)?.is_empty() || is_listed(dir, &prefix)?);
    has_file().unwrap_or_else(|error: io::Error| error.kind() != io::ErrorKind::NotFound)
}

/// Whether the directory has had a request file whose name starts with `prefix`.
pub fn is_listed(dir: &Path, prefix: &str) -> io::Result<bool> {
    let path = dir.join(LIST);
    let list = match files::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        list => list.map_err(durable::at(&path))?,
    };
    Ok(list.split(|byte| *byte == b'\n').any(|name| name.starts_with(prefix.as_bytes())))
}

/// Makes the list from the files if there is none, as in a folder of an earlier release.
pub fn begin_list(dir: &Path) -> io::Result<()> {
    let path = dir.join(LIST);
    let names =
        if files::try_exists(&path)? { Vec::new() } else { outcome_file::names(dir, "request-")? };
    if names.is_empty() { Ok(()) } else { durable::write(&path, names.join("\n").as_bytes()) }
}

/// Lists the file `name`, which must have been saved.
pub fn list(dir: &Path, name: &str) -> io::Result<()> {
    begin_list(dir)?;
    if is_listed(dir, name)? {
        return Ok(());
    }
    let path = dir.join(LIST);
    let append = || {
        let file = File::open(&path, Access::Append)?;
        // The line's end comes first, so that a torn write spoils no later name.
        file.append(format!("\n{name}").as_bytes())?;
        file.sync_data()
    };
    append().map_err(durable::at(&path))
}
