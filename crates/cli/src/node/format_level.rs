//! Keeps a node at its cluster's [format level](veil_rpc::release), which the ledger holds.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use veil_api::ledger::LedgerClient;
use veil_disk::durable;
use veil_rpc::release::{NAME, NEWEST_LEVEL, format_level, raise_format_level};
use veil_rpc::{Identity, NodeUrl};

/// In a node's folder. With it, an earlier release stops before it opens any data.
const FILE: &str = "format-level";
const INTERVAL: Duration = Duration::from_secs(2);

/// Goes on at the level that the node in `folder` had reached.
pub fn resume(folder: &Path) -> anyhow::Result<()> {
    let path = folder.join(FILE);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes.map_err(durable::at(&path))?,
    };
    // The ledger tells the level again, so a damaged file keeps no node from starting.
    let noted = String::from_utf8_lossy(&bytes).trim().parse().unwrap_or(0);
    ensure_known(noted)?;
    raise_format_level(noted);
    if noted < format_level()
        && let Err(error) = save(folder, format_level())
    {
        tracing::warn!(%error, "cannot note the cluster's format level");
    }
    Ok(())
}

/// Notes `level` in a node's `folder`.
pub fn save(folder: &Path, level: u32) -> std::io::Result<()> {
    durable::write(&folder.join(FILE), format!("{level}\n").as_bytes())
}

/// Returns only if the cluster has a level that this build does not know. A node that cannot note the
/// level takes it all the same, as it would otherwise refuse what the others send it.
pub async fn follow(folder: PathBuf, identity: Identity, ledgers: Vec<NodeUrl>) -> anyhow::Error {
    // The node itself reports URLs that are of no use.
    let Ok(ledger) = LedgerClient::new(&ledgers, Some(&identity)) else {
        return std::future::pending().await;
    };
    let ledger = ledger.with_patience(Duration::ZERO);
    let mut noted = format_level();
    loop {
        if let Ok(level) = ledger.exchange_format_levels(NEWEST_LEVEL).await
            && level > noted
        {
            if let Err(refusal) = ensure_known(level) {
                return refusal;
            }
            raise_format_level(level);
            let folder = folder.clone();
            match veil_host::blocking(move || save(&folder, level))
                .await
                .unwrap_or_else(|crash| Err(crash.into()))
            {
                Ok(()) => {
                    noted = level;
                    tracing::info!(level, "the cluster's format level has been raised");
                }
                Err(error) => tracing::warn!(%error, "cannot note the cluster's format level"),
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn ensure_known(level: u32) -> anyhow::Result<()> {
    ensure!(
        level <= NEWEST_LEVEL,
        "the cluster has been raised to format level {level}, and release {NAME} knows only those up \
         to {NEWEST_LEVEL}; run the later release"
    );
    Ok(())
}
