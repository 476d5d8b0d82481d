//! Choosing between the files of a cluster's directory and a backup's copies of them.

use std::io::ErrorKind;
use std::path::Path;

use veil_api::orders::DIRECTORY_FILE;
use veil_backup::{Files, Moment};
use veil_disk::durable::at;
use veil_market::Directory;
use veil_protocol::Encoded;

use crate::cluster::backup::{SHARED_FILES, made_at};
use crate::cluster::dir::{ClusterDir, MANIFEST};
use crate::cluster::market_rules::{MARKET_RULES, SavedRules};

/// The backup's copies of the files that the directory has lost, or surely has older ones of.
pub fn outdated_files(
    cluster: &ClusterDir,
    files: &Files,
    moment: &Moment,
) -> anyhow::Result<Files> {
    let mut outdated = Files::new();
    let is_shared = |name: &str| SHARED_FILES.contains(&name) || name.ends_with(MARKET_RULES);
    for (name, saved) in files.iter().filter(|(name, _)| is_shared(name)) {
        if is_outdated(&cluster.path().join(name), saved, moment)? {
            outdated.insert(name.clone(), saved.clone());
        }
    }
    Ok(outdated)
}

fn is_outdated(path: &Path, saved: &[u8], moment: &Moment) -> anyhow::Result<bool> {
    let own = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
        read => read.map_err(at(path))?,
    };
    if let Some(revision) = revision_of(path, saved) {
        return Ok(revision_of(path, &own) < Some(revision));
    }
    // The list of nodes goes with the folders that are here.
    let is_older = path.metadata()?.modified()? < made_at(moment) && !path.ends_with(MANIFEST);
    if !is_older && own != saved {
        notice!(
            "warning: {} differs from the backup's copy, and is the one that counts. If it is \
             the older of the two, delete it before you restore.",
            path.display()
        );
    }
    Ok(is_older)
}

/// For a file that says how recent it is. Its date may be only that of a copy.
fn revision_of(path: &Path, bytes: &[u8]) -> Option<u64> {
    match path.file_name()?.to_str()? {
        DIRECTORY_FILE => Some(Directory::decode(bytes).ok()?.revision),
        MARKET_RULES => Some(SavedRules::parse(bytes, path).ok()?.set_at?.0),
        _ => None,
    }
}
