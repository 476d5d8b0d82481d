//! `veil cluster rebuild`: has sequencers that the ledger has left behind go on from its final state.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures::future::{join_all, try_join_all};
use veil_api::building;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::{RebuildStep, SequencerClient};
use veil_node::LOST_FINAL_BLOCKS;
use veil_replication::ALL_EMPTY;
use veil_rpc::{NodeUrl, Role};

use super::dir::ClusterDir;
use super::status::Status;
use super::up::{POLL, wait_until_accepting};
use crate::Output;

/// How long the sequencers get to choose a leader, unless they are rebuilding.
const LEADER_PATIENCE: Duration = Duration::from_secs(60);
/// How long the other nodes get to be ready, once trades are taken.
const OTHERS_PATIENCE: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

pub(super) const GIVEN_UP: &str = "\
A rebuild gives up every action that has a receipt and is not on the ledger. Its notes stay with their
owners as they were before, and each such receipt can be challenged, which costs part of the bond.
The ledger does not show how many there are. Every open order ends. Deposits and exits are not lost.
If you have the sequencers' latest data anywhere, start them on that instead.";

const WAYS_PAST_LOST_BLOCKS: &str = "\
Start the ledger on its latest data, or load an export that has those blocks with `veil ledger import`.
If you have done that, and only an earlier attempt at restoring made those blocks, empty the data directory
of each node that is named here, restart it, and run this again.
If the blocks are nowhere, you can give them up, with every trade, deposit and withdrawal in them: stop the
sequencers, builders, gateways and exchanges, empty their data directories, start them, and run this again.";

/// Once it is confirmed, a local cluster's stopped nodes are started first, with the program `veil`.
/// Returns `None` if no rebuild was needed.
pub async fn rebuild(
    cluster: &ClusterDir,
    veil: &Path,
    is_confirmed: bool,
) -> anyhow::Result<Option<Status>> {
    if cluster.is_local() && !is_confirmed {
        for role in [Role::Ledger, Role::Sequencer] {
            ensure!(
                cluster.with_role(role).any(|node| cluster.pid(node).is_some()),
                "no {role} is running, so none can be asked; start each with `veil cluster start NAME`"
            );
        }
    } else if cluster.is_local() {
        cluster.upgrade()?;
        let starts = cluster.nodes().iter().map(|node| cluster.start(veil, node, true));
        try_join_all(starts).await?;
    }
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let last = ledger.status().await?.finalized;
    ensure!(!last.frozen, "the rollup is frozen for good; owners leave with `veil wallet exit`");
    let sequencers =
        SequencerClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;

    let mut progress = Progress::new();
    let is_needed = is_needed(cluster, &sequencers, &mut progress).await?;
    ensure_no_node_objects(cluster).await?;
    if !is_needed {
        return Ok(None);
    }
    let (batches, actions) = (last.rollup.batches, last.rollup.actions);
    notice!("The ledger has {batches} final batches, with {actions} actions.\n{GIVEN_UP}");
    ensure!(is_confirmed, "nothing was rebuilt; to go ahead, add --yes");
    let mut has_begun = false;
    loop {
        ensure_no_builder_objects(cluster).await?;
        match sequencers.rebuild(true).await {
            Ok(RebuildStep::NotNeeded) => break,
            Ok(RebuildStep::LedgerRolledBack) => bail!(lost_blocks("the sequencers")),
            Ok(RebuildStep::Waiting(what)) => progress.wait(&format!("waiting for {what}")).await,
            Ok(RebuildStep::Needed | RebuildStep::Begun) => {
                has_begun = true;
                progress.wait("starting the rebuild").await;
            }
            Err(_) if has_begun => progress.wait("the sequencers are reading the ledger").await,
            Err(status) => {
                // An order that fails is given again in the next turn.
                if let Some(url) = one_of_all_empty(cluster).await {
                    let _ = veil_replication::trust_disk(&url, &cluster.admin_identity()).await;
                }
                progress.wait(status.message()).await;
            }
        }
        let mut nodes = cluster.with_role(Role::Sequencer).filter(|_| cluster.is_local());
        if let Some(node) = nodes.find(|node| cluster.pid(node).is_none()) {
            return Err(cluster.stopped(node));
        }
    }
    until_trading(cluster).await.map(Some)
}

/// Whether the sequencers say now that they need a rebuild.
pub(super) async fn is_called_for(cluster: &ClusterDir) -> anyhow::Result<bool> {
    let sequencers =
        SequencerClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;
    Ok(sequencers.rebuild(false).await.is_ok_and(|step| step == RebuildStep::Needed))
}

/// Returns once every node serves, or trades have been taken for a while without some.
pub(super) async fn until_trading(cluster: &ClusterDir) -> anyhow::Result<Status> {
    tokio::select! {
        status = wait_until_accepting(cluster) => status,
        status = until_long_accepting(cluster) => status,
    }
}

pub fn print(rebuilt: Option<Status>, output: Output) -> anyhow::Result<()> {
    let Some(status) = rebuilt else {
        let text = "The sequencers have all that is on the ledger, so nothing was rebuilt.";
        return output.print(&serde_json::json!({"rebuilt": false}), text);
    };
    let text = format!("The sequencers go on from the ledger, and take trades again.\n\n{status}");
    output.print(&serde_json::json!({"rebuilt": true, "status": status}), text)
}

/// After a disaster, some gateway or exchange may stay down.
async fn until_long_accepting(cluster: &ClusterDir) -> anyhow::Result<Status> {
    let mut refused_at = Instant::now();
    loop {
        let status = Status::of(cluster).await?;
        if !status.verdict.accepting {
            refused_at = Instant::now();
        } else if refused_at.elapsed() >= OTHERS_PATIENCE {
            return Ok(status);
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn is_needed(
    cluster: &ClusterDir,
    sequencers: &SequencerClient,
    progress: &mut Progress,
) -> anyhow::Result<bool> {
    let started = Instant::now();
    loop {
        ensure_no_builder_objects(cluster).await?;
        match sequencers.rebuild(false).await {
            Ok(RebuildStep::Waiting(what)) => progress.wait(&format!("waiting for {what}")).await,
            Ok(RebuildStep::LedgerRolledBack) => bail!(lost_blocks("the sequencers")),
            Ok(step) => return Ok(step != RebuildStep::NotNeeded),
            Err(_) if one_of_all_empty(cluster).await.is_some() => return Ok(true),
            Err(_) if started.elapsed() < LEADER_PATIENCE => {
                progress.wait("waiting for a sequencer to lead").await;
            }
            Err(status) => bail!(
                "no sequencer leads ({}). Do what they wait for, and run this again:{}",
                status.message(),
                waits(cluster).await?
            ),
        }
    }
}

/// A sequencer that waits for the order to start a new log, unless another has had that order.
async fn one_of_all_empty(cluster: &ClusterDir) -> Option<NodeUrl> {
    let (urls, admin) = (cluster.urls(Role::Sequencer), cluster.admin_identity());
    let asked = urls.iter().map(|url| veil_replication::status_of(url, &admin));
    let statuses = try_join_all(asked).await.ok()?;
    let waits = statuses.iter().position(|it| it.waiting_for.as_deref() == Some(ALL_EMPTY))?;
    statuses.iter().all(|it| !it.is_disk_trusted).then(|| urls[waits].clone())
}

/// A builder may be the only node left that knows of blocks which the ledger has lost.
async fn ensure_no_builder_objects(cluster: &ClusterDir) -> anyhow::Result<()> {
    let admin = cluster.admin_identity();
    let asked = cluster.with_role(Role::Builder).map(async |node| {
        let status = building::status_of(node.url.as_ref()?, &admin).await?;
        (status.waiting_for == LOST_FINAL_BLOCKS).then_some(node.name.as_str())
    });
    let objectors = Vec::from_iter(join_all(asked).await.into_iter().flatten());
    ensure!(objectors.is_empty(), lost_blocks(&objectors.join(" and ")));
    Ok(())
}

/// This asks the gateways and exchanges too. It is not for a loop, as each that is dead costs a wait.
pub(super) async fn ensure_no_node_objects(cluster: &ClusterDir) -> anyhow::Result<()> {
    let nodes = Status::of(cluster).await?.nodes.into_iter();
    let objectors = nodes.filter(|node| node.waiting_for.as_deref() == Some(LOST_FINAL_BLOCKS));
    let objectors = Vec::from_iter(objectors.map(|node| node.name));
    ensure!(objectors.is_empty(), lost_blocks(&objectors.join(" and ")));
    Ok(())
}

fn lost_blocks(nodes: &str) -> String {
    format!(
        "the ledger has lost final blocks that {nodes} saw, so nothing was rebuilt.\n\
         {WAYS_PAST_LOST_BLOCKS}"
    )
}

/// A line for each sequencer.
async fn waits(cluster: &ClusterDir) -> anyhow::Result<String> {
    let nodes = Status::of(cluster).await?.nodes;
    let lines =
        nodes.into_iter().filter(|node| node.role == Role::Sequencer).map(|node| {
            match node.waiting_for.filter(|_| node.up) {
                Some(what) => format!("\n  {} waits for {what}", node.name),
                None if node.up => String::new(),
                None => format!(
                    "\n  {} is down; start it, on an empty disk if its own is lost",
                    node.name
                ),
            }
        });
    Ok(lines.collect())
}

/// When it last said what it waits for.
pub(super) struct Progress(Instant);

impl Progress {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub async fn wait(&mut self, reason: &str) {
        if self.0.elapsed() >= PROGRESS_INTERVAL {
            self.0 = Instant::now();
            notice!("{reason}");
        }
        tokio::time::sleep(POLL).await;
    }
}
