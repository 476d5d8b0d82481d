//! `veil cluster raise-formats`: the last step of a rolling upgrade.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use veil_api::ledger::{LedgerClient, LedgerError};
use veil_protocol::SigningKey;
use veil_rpc::release::{NAME, NEWEST_LEVEL};
use veil_rpc::{Role, keyfile};

use super::dir::ClusterDir;
use super::up::POLL;

/// The ledger's leader must have listened for a few seconds, and heard no node of an earlier release.
const LEDGER_PATIENCE: Duration = Duration::from_secs(30);
const NODE_PATIENCE: Duration = Duration::from_secs(60);

/// Raises the cluster to this build's newest format level. Returns whether it was lower.
pub async fn raise_formats(cluster: &ClusterDir, is_confirmed: bool) -> anyhow::Result<bool> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), Some(&cluster.admin_identity()))?;
    let level = ledger.exchange_format_levels(NEWEST_LEVEL).await?;
    ensure!(level <= NEWEST_LEVEL, "the cluster is at format level {level}, beyond release {NAME}");
    let releases =
        join_all(cluster.nodes().iter().map(|node| veil_monitor::release_at(&node.monitor)));
    let is_lower = level < NEWEST_LEVEL;
    for (node, found) in cluster.nodes().iter().zip(releases.await) {
        let name = &node.name;
        let found = found.with_context(|| {
            format!("{name} does not say which release it runs; start it on {NAME}, or remove it")
        })?;
        ensure!(
            found.newest_format_level == NEWEST_LEVEL,
            "{name} runs release {}, and this program is of {NAME}; use the later one everywhere",
            found.release
        );
    }
    if is_lower {
        notice!(
            "Every node can write format level {NEWEST_LEVEL}, and the cluster is at {level}. Once it \
             is raised, no node can go back to an earlier release."
        );
        ensure!(is_confirmed, "nothing was changed; to go ahead, add --yes");
        raise(cluster, &ledger).await?;
    }
    renew_maker(cluster).await?;
    await_heard(cluster, NEWEST_LEVEL, |_| true).await?;
    Ok(is_lower)
}

/// Raises the cluster if it is below `level`, for new rules. Those may be all that a stopped chain
/// waits for, so nodes that are down are passed over. One of an earlier release stops when it returns.
pub async fn reach_format_level(cluster: &ClusterDir, level: u32) -> anyhow::Result<()> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), Some(&cluster.admin_identity()))?;
    if ledger.exchange_format_levels(NEWEST_LEVEL).await? < level {
        raise_past_stopped_nodes(cluster, &ledger).await?;
    }
    renew_maker(cluster).await?;
    // These refuse what the new rules add until they have heard, also if an earlier run raised the level.
    await_heard(cluster, level, |role| matches!(role, Role::Gateway | Role::Exchange)).await
}

async fn raise_past_stopped_nodes(
    cluster: &ClusterDir,
    ledger: &LedgerClient,
) -> anyhow::Result<()> {
    // The ledger's leader checks this too, but it cannot name the node.
    let releases =
        join_all(cluster.nodes().iter().map(|node| veil_monitor::release_at(&node.monitor)));
    for (node, found) in cluster.nodes().iter().zip(releases.await) {
        if let Some(old) = found.filter(|found| found.newest_format_level < NEWEST_LEVEL) {
            bail!("{} runs release {}; start it on {NAME}, or remove it", node.name, old.release);
        }
    }
    raise(cluster, ledger).await
}

async fn raise(cluster: &ClusterDir, ledger: &LedgerClient) -> anyhow::Result<()> {
    let admin = SigningKey::from_bytes(&*keyfile::read(&cluster.admin_key_path())?);
    Ok(order(ledger, &admin).await?)
}

/// There is no way back, so a local cluster's maker now gets this program too. An earlier run may have
/// raised the level and stopped before this.
async fn renew_maker(cluster: &ClusterDir) -> anyhow::Result<()> {
    cluster.restart_maker(&std::env::current_exe()?).await
}

/// Whether any node says that the cluster has been raised to this build's newest level.
pub async fn is_at_newest_level(cluster: &ClusterDir) -> bool {
    let asked = cluster.nodes().iter().map(|node| veil_monitor::release_at(&node.monitor));
    join_all(asked).await.iter().flatten().any(|found| found.format_level >= NEWEST_LEVEL)
}

async fn await_heard(
    cluster: &ClusterDir,
    level: u32,
    counts: impl Fn(Role) -> bool,
) -> anyhow::Result<()> {
    let nodes = || cluster.nodes().iter().filter(|node| counts(node.role));
    let releases = || join_all(nodes().map(|node| veil_monitor::release_at(&node.monitor)));
    let started = Instant::now();
    while releases().await.iter().flatten().any(|found| found.format_level < level) {
        ensure!(
            started.elapsed() < NODE_PATIENCE,
            "the level is raised, but some nodes have not heard so from the ledger, or cannot note it on a full disk; \
             `veil cluster status --json` shows which"
        );
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

async fn order(ledger: &LedgerClient, admin: &SigningKey) -> Result<(), LedgerError> {
    let started = Instant::now();
    loop {
        match ledger.raise_format_level(admin, NEWEST_LEVEL).await {
            Err(LedgerError::Rejected(_)) if started.elapsed() < LEDGER_PATIENCE => {
                tokio::time::sleep(10 * POLL).await;
            }
            outcome => return outcome,
        }
    }
}
