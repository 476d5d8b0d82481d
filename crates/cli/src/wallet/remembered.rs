//! The cluster that a wallet goes to when a command names none.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use veil_rpc::NodeUrl;

use crate::cluster::{ClusterDir, USUAL_DIR};
use crate::{Target, settings};

const FILE: &str = "target.toml";

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Remembered {
    cluster: Option<PathBuf>,
    ledger: Vec<NodeUrl>,
    gateway: Vec<NodeUrl>,
    /// Earlier releases stored it. One call's choice must not send later orders away from their homes.
    #[serde(skip_serializing)]
    exchange: Option<String>,
}

/// What was `given`, filled in from the wallet in `dir` unless it names a cluster or a ledger.
pub fn recall(dir: &Path, given: &Target) -> anyhow::Result<Target> {
    if given.cluster.is_some() || !given.ledger.is_empty() {
        return Ok(given.clone());
    }
    let usual = || Some(PathBuf::from(USUAL_DIR)).filter(|dir| ClusterDir::exists(dir));
    let Remembered { cluster, ledger, gateway, .. } =
        read(dir)?.unwrap_or_else(|| Remembered { cluster: usual(), ..Remembered::default() });
    let gateway = if given.gateway.is_empty() { gateway } else { given.gateway.clone() };
    Ok(Target { cluster, ledger, gateway, exchange: given.exchange.clone() })
}

/// Remembers `target` if the wallet has none, or if it was `given` and is enough to trade on. So
/// neither a look at the ledger alone nor one call to another node changes what later commands do.
pub fn keep(dir: &Path, target: &Target, given: &Target) -> anyhow::Result<()> {
    let Target { cluster, ledger, gateway, .. } = target.clone();
    let new = match cluster {
        Some(dir) => Remembered {
            cluster: Some(ClusterDir::open(&dir)?.path().into()),
            ..Remembered::default()
        },
        None if ledger.is_empty() => return Ok(()),
        None => Remembered { cluster: None, ledger, gateway, exchange: None },
    };
    let is_whole =
        given.cluster.is_some() || !(given.ledger.is_empty() || given.gateway.is_empty());
    if read(dir).ok().flatten().is_none_or(|old| is_whole && old != new) {
        settings::write(&dir.join(FILE), &new)?;
    }
    Ok(())
}

fn read(dir: &Path) -> anyhow::Result<Option<Remembered>> {
    let path = dir.join(FILE);
    let text = path.exists().then(|| crate::pasted::read_file(&path)).transpose()?;
    text.map(|text| settings::from_text(&text).with_context(|| format!("in {}", path.display())))
        .transpose()
}
