//! `veil cluster restart`: one node at a time, each only after the one before is ready again.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use veil_market::OperatorCommand;
use veil_rpc::Role;

use super::dir::{ClusterDir, Node};
use super::order_table::OrderTable;
use super::status::Status;
use super::up::{POLL, START_PATIENCE};

/// How long a replica's peers get to become ready. It covers an election.
const PEER_PATIENCE: Duration = Duration::from_secs(10);

/// Restarts the named nodes, or all that are running, with the program `veil`.
pub async fn rolling(cluster: &ClusterDir, veil: &Path, names: &[String]) -> anyhow::Result<()> {
    cluster.ensure_local()?;
    let mut nodes: Vec<_> = match names {
        [] => cluster.nodes().iter().filter(|node| cluster.pid(node).is_some()).collect(),
        names => names.iter().map(|name| cluster.node(name)).collect::<Result<_, _>>()?,
    };
    // With leaders last, each group changes its leader only once.
    let status = Status::of(cluster).await?;
    nodes.sort_by_key(|node| (node.role, status.leads(node)));
    for node in nodes {
        ensure_spare(cluster, node).await?;
        notice!("Restarting {}", node.name);
        cluster.stop(node).await?;
        cluster.start(veil, node, true).await?;
        wait_until_ready(cluster, node, START_PATIENCE).await.context("the restart stops here")?;
        // The restart of one of fewer than three sequencers is a break, at which no backup can have come back.
        let was_break = node.role == Role::Sequencer && cluster.members(node).count() < 3;
        if was_break && status.verdict.suspended_orders == Some(0) {
            OrderTable::of(cluster)?.decide_break(OperatorCommand::Resume).await?;
        }
    }
    Ok(())
}

/// A restarted replica may need all the others to rejoin, so none may be missing.
pub(super) async fn ensure_spare(cluster: &ClusterDir, node: &Node) -> anyhow::Result<()> {
    if cluster.pid(node).is_some() {
        for peer in cluster.members(node).filter(|peer| peer.name != node.name) {
            wait_until_ready(cluster, peer, PEER_PATIENCE).await.with_context(|| {
                format!(
                    "restarting {} could halt its group; bring {} back first",
                    node.name, peer.name
                )
            })?;
        }
    }
    Ok(())
}

pub(super) async fn wait_until_ready(
    cluster: &ClusterDir,
    node: &Node,
    patience: Duration,
) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let reason = match veil_monitor::fetch(&node.monitor, "/ready", None).await {
            _ if cluster.pid(node).is_none() => return Err(cluster.stopped(node)),
            Ok(reply) if reply.status == 200 => return Ok(()),
            Ok(reply) => reply.text,
            Err(error) => error.to_string(),
        };
        if started.elapsed() > patience {
            bail!("{} is not ready: {}", node.name, reason.trim());
        }
        tokio::time::sleep(POLL).await;
    }
}
