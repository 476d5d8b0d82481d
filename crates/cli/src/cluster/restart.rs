//! `veil cluster restart`: one node at a time, each only after the one before is ready again.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;
use veil_api::ledger::LedgerClient;
use veil_rpc::Role;

use super::control::Control;
use super::dir::{ClusterDir, Node};
use super::hearsay::{self, Sightings};
use super::raise_formats::is_at_newest_level;
use super::seats::REPLICATED;
use super::status::Status;
use super::up::{POLL, START_PATIENCE};

/// How long a replica's peers get to become ready. It covers an election.
const PEER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a ledger replica's index may stand still before the restart goes on without it.
const INDEX_PATIENCE: Duration = Duration::from_secs(30);

/// Restarts the named nodes. With no names it restarts all, or of a local cluster those that are running and
/// the maker.
pub(super) async fn rolling(
    cluster: &ClusterDir,
    control: Control<'_>,
    names: &[String],
) -> anyhow::Result<()> {
    let is_due =
        |node: &&Node| matches!(control, Control::Command(_)) || cluster.pid(node).is_some();
    let mut nodes: Vec<_> = match names {
        [] => cluster.nodes().iter().filter(is_due).collect(),
        names => names.iter().map(|name| cluster.node(name)).collect::<Result<_, _>>()?,
    };
    control.check(cluster, &nodes)?;
    if cluster.is_local() {
        cluster.upgrade()?;
    }
    let status = Status::of(cluster).await?;
    if status.verdict.accepting {
        let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
        ensure!(
            ledger.status().await?.charter.version().has_pins(),
            "this release would take no trades, as the chain lacks the sixth rules; first run `veil \
             operator upgrade` with release 0.6.0"
        );
    }
    if let Control::Command(_) = control {
        ensure_in_sight(&nodes, &status).await.context("nothing was restarted")?;
        ensure_down(cluster, &nodes, &status).await.context("nothing was restarted")?;
    }
    // An interrupted run may have left a node down. With leaders last, each group changes its leader only once.
    nodes.sort_by_key(|node| (status.is_up(node), node.role, status.leads(node)));
    let (stopped, running) = nodes.split_at(nodes.partition_point(|node| !status.is_up(node)));
    for node in stopped {
        notice!("Starting {}", node.name);
        control.start(cluster, node).await.context("no running node was restarted")?;
    }
    for node in stopped {
        await_return(cluster, node).await.context("no running node was restarted")?;
    }
    for node in running {
        ensure_spare(cluster, node).await.context("no running node was restarted")?;
    }
    for node in running {
        ensure_spare(cluster, node).await?;
        notice!("Restarting {}", node.name);
        control.restart(cluster, node).await.context("the restart stops here")?;
        await_return(cluster, node).await.context("the restart stops here")?;
    }
    // The maker is a wallet, which cannot go back. So it keeps its program while the nodes can.
    if let Control::Local(veil) = control
        && names.is_empty()
        && is_at_newest_level(cluster).await
    {
        cluster.restart_maker(veil).await?;
    }
    Ok(())
}

/// A node that this machine cannot reach may be running. It must not pass for one that is down, as those are
/// started without waiting for each other.
async fn ensure_in_sight(nodes: &[&Node], status: &Status) -> anyhow::Result<()> {
    ensure!(
        status.nodes.iter().any(|node| node.up),
        "no node answers; start them on their hosts, or open their ports to this machine"
    );
    let checks = nodes.iter().map(async |node| {
        let Node { name, monitor, .. } = node;
        let call = timeout(PEER_PATIENCE, TcpStream::connect(monitor)).await;
        let is_consistent = match call.unwrap_or(Err(ErrorKind::TimedOut.into())) {
            Ok(_) => status.is_up(node),
            Err(error) => error.kind() == ErrorKind::ConnectionRefused && !status.is_up(node),
        };
        ensure!(
            is_consistent,
            "cannot tell whether {name} runs; open both its port and {monitor} to this machine, or \
             replace its machine if that is gone"
        );
        Ok(())
    });
    try_join_all(checks).await.map(drop)
}

/// A firewall can refuse a connection in the name of a node that runs. So no other node may gainsay the refusal.
async fn ensure_down(cluster: &ClusterDir, nodes: &[&Node], status: &Status) -> anyhow::Result<()> {
    let unseen = Vec::from_iter(nodes.iter().copied().filter(|node| !status.is_up(node)));
    let started = Instant::now();
    loop {
        // Other nodes may take a few seconds to notice a death.
        let is_last = started.elapsed() >= PEER_PATIENCE;
        let Some(name) = first_gainsaid(cluster, &unseen, status).await else { return Ok(()) };
        ensure!(
            !is_last,
            "{name} refuses this machine's connections, but other nodes show that it may run; open its \
             ports to this machine"
        );
        tokio::time::sleep(POLL).await;
    }
}

async fn first_gainsaid<'a>(
    cluster: &ClusterDir,
    unseen: &[&'a Node],
    status: &Status,
) -> Option<&'a str> {
    if unseen.is_empty() {
        return None;
    }
    let sightings = Sightings::of(cluster).await;
    for node in unseen {
        let (up, down): (Vec<_>, Vec<_>) = cluster.members(node).partition(|it| status.is_up(it));
        // A majority cannot be down while its group serves anyone.
        let is_majority = REPLICATED.contains(&node.role) && down.len() >= up.len();
        if sightings.runs(node) == Some(true)
            || (is_majority && hearsay::client_of(cluster, node.role).await.is_some())
        {
            return Some(&node.name);
        }
    }
    None
}

async fn await_return(cluster: &ClusterDir, node: &Node) -> anyhow::Result<()> {
    wait_until_ready(cluster, node, START_PATIENCE).await?;
    if node.role == Role::Ledger {
        await_index(&node.monitor).await;
    }
    Ok(())
}

/// A ledger replica is ready before it has made its index. Were none to have one, wallets would read every batch.
async fn await_index(monitor: &str) {
    let (mut least, mut progressed) = (u64::MAX, Instant::now());
    loop {
        match unindexed_batches(monitor).await {
            Ok(0) => return,
            Ok(batches) if batches < least => (least, progressed) = (batches, Instant::now()),
            _ if progressed.elapsed() <= INDEX_PATIENCE => {}
            Ok(batches) => {
                notice!("warning: its index still lacks {batches} batches, and is not catching up");
                return;
            }
            Err(error) => {
                notice!("warning: cannot tell whether its index is whole: {error}");
                return;
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn unindexed_batches(monitor: &str) -> anyhow::Result<u64> {
    veil_monitor::run_at(monitor).await?.unindexed_batches.context("it does not say")
}

/// A restarted replica may need all the others to rejoin, so none may be missing.
pub(super) async fn ensure_spare(cluster: &ClusterDir, node: &Node) -> anyhow::Result<()> {
    if !cluster.has_stopped(node) {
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
            _ if cluster.has_stopped(node) => return Err(cluster.stopped(node)),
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tokio_util::sync::CancellationToken;
    use veil_monitor::{Config, Monitor};

    use super::*;

    #[tokio::test]
    async fn a_restart_waits_until_the_index_has_every_batch() {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (stop, scrapes) = (CancellationToken::new(), Arc::new(AtomicU64::new(0)));
        let (monitor, counted) =
            (Monitor::start(Some(Config::new(address)), &stop), scrapes.clone());
        monitor.count_unindexed(move || {
            let lacking = 3_u64.saturating_sub(counted.fetch_add(1, Relaxed));
            // A replica that is not ready leaves the number out.
            (lacking != 2).then_some(lacking)
        });
        while veil_monitor::fetch(&address.to_string(), "/ready", None).await.is_err() {
            tokio::time::sleep(POLL).await;
        }
        await_index(&address.to_string()).await;
        assert_eq!(scrapes.load(Relaxed), 4);
    }
}
