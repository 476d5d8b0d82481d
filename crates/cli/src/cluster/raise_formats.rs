//! `veil cluster raise-formats`: the last step of a rolling upgrade.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use veil_api::ledger::{LedgerClient, LedgerError};
use veil_protocol::SigningKey;
use veil_rpc::release::{NAME, NEWEST_LEVEL, Release};
use veil_rpc::{Role, keyfile};

use super::dir::{ClusterDir, Node};
use super::hearsay::Sightings;
use super::up::POLL;

/// The ledger's leader must have listened for a few seconds, and heard no node of an earlier release.
const LEDGER_PATIENCE: Duration = Duration::from_secs(30);
/// It covers a restart, and the time in which a gateway notices a death.
const SILENCE_PATIENCE: Duration = Duration::from_secs(10);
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
    await_heard(&Vec::from_iter(cluster.nodes()), NEWEST_LEVEL).await?;
    Ok(is_lower)
}

/// Raises the cluster if it is below `level`, for new rules. Those may be all that a stopped chain
/// waits for, so nodes that are down are passed over. One of an earlier release stops when it returns.
pub async fn reach_format_level(cluster: &ClusterDir, level: u32) -> anyhow::Result<()> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), Some(&cluster.admin_identity()))?;
    let running = running_nodes(cluster).await?;
    if ledger.exchange_format_levels(NEWEST_LEVEL).await? < level {
        // The ledger's leader checks this too, but it cannot name the node.
        for (node, Release { release, newest_format_level, .. }) in &running {
            ensure!(
                *newest_format_level >= NEWEST_LEVEL,
                "{} runs release {release}; start it on {NAME}, or remove it",
                node.name
            );
        }
        raise(cluster, &ledger).await?;
    }
    renew_maker(cluster).await?;
    // These refuse what the new rules add until they have heard, also if an earlier run raised the level.
    let roles = [Role::Gateway, Role::Exchange, Role::Sequencer];
    let nodes = running.into_iter().map(|(node, _)| node);
    await_heard(&Vec::from_iter(nodes.filter(|node| roles.contains(&node.role))), level).await
}

/// Each node that runs, with its release. Fails unless all others are known to be down.
async fn running_nodes(cluster: &ClusterDir) -> anyhow::Result<Vec<(&Node, Release)>> {
    let started = Instant::now();
    loop {
        let is_last = started.elapsed() >= SILENCE_PATIENCE;
        let ask = async |node: &Node| veil_monitor::release_at(&node.monitor).await;
        let found =
            join_all(cluster.nodes().iter().map(async |node| (node, ask(node).await))).await;
        let silent = found.iter().filter(|(node, it)| it.is_none() && !cluster.has_stopped(node));
        let mut unknown = Vec::from_iter(silent.map(|(node, _)| *node));
        if !unknown.is_empty() {
            let sightings = Sightings::of(cluster).await;
            unknown.retain(|node| sightings.runs(node) != Some(false));
        }
        let Some(Node { name, monitor, .. }) = unknown.first() else {
            return Ok(found.into_iter().filter_map(|(node, it)| Some((node, it?))).collect());
        };
        ensure!(
            !is_last,
            "{name} does not say which release it runs, and no gateway finds it down; start it on \
             {NAME}, open {monitor} to this machine, or remove it"
        );
        tokio::time::sleep(POLL).await;
    }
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

/// Returns once each of `nodes` has said that it writes `level`.
async fn await_heard(nodes: &[&Node], level: u32) -> anyhow::Result<()> {
    let started = Instant::now();
    for node in nodes {
        while veil_monitor::release_at(&node.monitor).await.is_none_or(|it| it.format_level < level)
        {
            ensure!(
                started.elapsed() < NODE_PATIENCE,
                "the level is raised, but {} does not answer, or has not heard so from the ledger; \
                 see to that, and run this again",
                node.name
            );
            tokio::time::sleep(POLL).await;
        }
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
