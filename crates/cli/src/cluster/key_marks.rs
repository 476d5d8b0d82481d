//! What a backup records of the cluster's keys, so that a restore can tell an old copy of them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::ensure;
use veil_api::custody::{KeyKind, hash_of_key};
use veil_backup::{Capture, Files};
use veil_chain::Decree;
use veil_disk::durable::at;
use veil_protocol::{SigningKey, UnsealingKey};
use veil_rpc::Authority;
use veil_rpc::keyfile;

use super::dir::ClusterDir;

/// Ends the name of a file in a backup that stands for the key file of the rest of that name.
pub(super) const KEY_HASH: &str = ".hash";

/// A mark for each key that the chain needs. The charter decides, as the directory may be an old copy.
pub(super) fn of(cluster: &ClusterDir, capture: &Capture) -> anyhow::Result<Files> {
    let (charter, mut marks) = (&capture.charter, Vec::new());
    let in_force = [
        (cluster.key_path(KeyKind::Operator), Some(borsh::to_vec(&charter.operator)?)),
        (cluster.key_path(KeyKind::Receipt), Some(borsh::to_vec(&charter.receipt_key)?)),
        (cluster.key_path(KeyKind::Unsealing), Some(borsh::to_vec(&charter.sealing_key)?)),
        (cluster.authority_key_path(), charter.authorities.first().map(Vec::from)),
    ];
    for (path, public) in in_force {
        match public {
            Some(public) if !holds(&path, &public)? => marks.push((path, public)),
            // Its decree may be in the backup and not final yet. A file never loses an earlier key.
            _ if exists(&path)? => {
                let newest = hash_of_key(&keyfile::read_newest_first(&path)?[0]);
                marks.push((path, newest));
            }
            _ => {}
        }
    }
    let name = |path: &Path| {
        anyhow::Ok(path.strip_prefix(cluster.path())?.display().to_string() + KEY_HASH)
    };
    let path = cluster.key_path(KeyKind::Data);
    let mark = match &capture.standing_in {
        Some(earlier) => earlier.get(&name(&path)?).cloned(),
        None => Some(of_data_key(&path, &capture.data_keys)?),
    };
    marks.extend(mark.map(|mark| (path, mark)));
    if let Some(governor) = charter.governor {
        for (path, public) in cluster.governor_key_paths().into_iter().zip(governor.0) {
            marks.push((path, borsh::to_vec(&public)?));
        }
    }
    marks.into_iter().map(|(path, mark)| Ok((name(&path)?, mark))).collect()
}

/// No charter names the data key, so the sequencers say which they hold.
///
/// A key that a sequencer holds counts even if it never used it, as an earlier leader may have.
fn of_data_key(path: &Path, held: &[Vec<u8>]) -> anyhow::Result<Vec<u8>> {
    static WARNING: Once = Once::new();
    let own = Vec::from_iter(keyfile::read_newest_first(path)?.iter().map(|key| hash_of_key(key)));
    if let Some(lacking) = held.iter().find(|hash| !own.contains(hash)) {
        WARNING.call_once(|| {
            notice!(
                "warning: the sequencers hold a data key that {} lacks, and a restore will ask for \
                 it; add the missing lines of a sequencer's data.key to that file",
                path.display()
            )
        });
        return Ok(lacking.clone());
    }
    // An interrupted rotation can leave a key that reached no sequencer.
    Ok(own.iter().find(|hash| held.contains(hash)).unwrap_or(&own[0]).clone())
}

/// A copy of the keys from before a rotation opens the backup, but could not run the cluster.
/// The `decrees` are those that an export adds to the backup.
pub(super) fn ensure_held(
    cluster: &ClusterDir,
    files: &Files,
    decrees: &[Decree],
) -> anyhow::Result<()> {
    let mut marks = BTreeMap::from_iter(files.iter().filter_map(|(name, mark)| {
        Some((cluster.path().join(name.strip_suffix(KEY_HASH)?), mark.clone()))
    }));
    for decree in decrees {
        marks.extend(named_by(cluster, decree)?);
    }
    for (path, mark) in marks {
        // The governor's keys belong elsewhere.
        if cluster.governor_key_paths().contains(&path) && !exists(&path)? {
            notice!("{} is not here, so it was not checked.", path.display());
            continue;
        }
        ensure!(
            holds(&path, &mark)?,
            "{} lacks the key that was in use; put back a copy from after the last `rotate-key`, or \
             add --without-keys if there is none",
            path.display()
        );
    }
    Ok(())
}

/// No node's folder can be written without a file for each of its keys, and the ledger needs none of these.
pub(super) fn stand_in_for_lost_files(cluster: &ClusterDir) -> anyhow::Result<()> {
    for kind in [KeyKind::Operator, KeyKind::Receipt, KeyKind::Unsealing] {
        let path = cluster.key_path(kind);
        if !exists(&path)? {
            keyfile::generate(&path)?;
            notice!(
                "warning: {} was missing, and now has a new key that the chain does not know. The \
                 nodes that need the lost one will not start, but the ledger will.",
                path.display()
            );
        }
    }
    Ok(())
}

/// The public keys that `decree` puts in force, each with the file of its secret.
fn named_by(cluster: &ClusterDir, decree: &Decree) -> anyhow::Result<Vec<(PathBuf, Vec<u8>)>> {
    let one = |kind, public| vec![(cluster.key_path(kind), public)];
    Ok(match decree {
        Decree::OperatorKey { key, .. } => one(KeyKind::Operator, borsh::to_vec(key)?),
        Decree::ReceiptKey(key) => one(KeyKind::Receipt, borsh::to_vec(key)?),
        Decree::SealingKey(key) => one(KeyKind::Unsealing, borsh::to_vec(key)?),
        Decree::Authority { keys, .. } => {
            Vec::from_iter(keys.first().map(|key| (cluster.authority_key_path(), key.into())))
        }
        Decree::Governor(governor) => {
            let publics = governor.0.iter().map(veil_chain::encode);
            cluster.governor_key_paths().into_iter().zip(publics).collect()
        }
        _ => Vec::new(),
    })
}

/// Whether `mark` is the hash or the public half of a key in the file.
fn holds(path: &Path, mark: &[u8]) -> anyhow::Result<bool> {
    if !exists(path)? {
        return Ok(false);
    }
    for key in keyfile::read_all(path)? {
        let marks = [
            hash_of_key(&key),
            borsh::to_vec(&SigningKey::from_bytes(&key).public())?,
            borsh::to_vec(&UnsealingKey::from_bytes(&key).public())?,
            Authority::from_seed(&key)?.lineage().concat(),
        ];
        if marks.iter().any(|own| own == mark) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn exists(path: &Path) -> std::io::Result<bool> {
    path.try_exists().map_err(at(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_asks_for_the_newest_data_key_that_reached_the_sequencers() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data.key");
        keyfile::write(&path, &[1; 32]).unwrap();
        for interrupted in [2, 3] {
            keyfile::add(&path, &[interrupted; 32], false).unwrap();
        }
        for (held, needed) in [(&[1][..], 1), (&[1, 2], 2), (&[1, 3, 2], 3), (&[4, 1], 4), (&[], 3)]
        {
            let held = Vec::from_iter(held.iter().map(|key| hash_of_key(&[*key; 32])));
            assert_eq!(of_data_key(&path, &held).unwrap(), hash_of_key(&[needed; 32]));
        }
    }
}
