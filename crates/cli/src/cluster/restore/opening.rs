//! Seeing a restored cluster's nodes through to trading.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use veil_api::ledger::LedgerClient;
use veil_replication::{ALL_EMPTY, AMENDED, status_of, trust_disk};
use veil_rpc::Role;

use crate::cluster::dir::ClusterDir;
use crate::cluster::market_rules::SavedRules;
use crate::cluster::order_table::OrderTable;
use crate::cluster::rebuild::rebuild;
use crate::cluster::status::Status;
use crate::cluster::up::{POLL, wait_until_accepting};
use crate::ledger::warn_without_floors;

/// How long a group's replicas get to find each other.
const GROUP_PATIENCE: Duration = Duration::from_secs(300);

/// Replicas are also called, as a local one may run on after its folder is gone.
pub async fn running_nodes(cluster: &ClusterDir) -> anyhow::Result<Vec<String>> {
    let admin = cluster.admin_identity();
    let asked = Status::of(cluster).await?.nodes.into_iter().map(async |node| {
        let is_running = node.up || status_of(node.url.as_ref()?, &admin).await.is_ok();
        is_running.then_some(node.name)
    });
    Ok(join_all(asked).await.into_iter().flatten().collect())
}

pub async fn open_for_trading(cluster: &ClusterDir, veil: &Path) -> anyhow::Result<Status> {
    if cluster.is_local() {
        try_join_all(cluster.nodes().iter().map(|node| cluster.start(veil, node, true))).await?;
    }
    let rules = SavedRules::read(&cluster.market_rules_path())?;
    await_group(cluster, Role::Ledger).await?;
    warn_without_floors(&LedgerClient::new(
        &cluster.urls(Role::Ledger),
        Some(&cluster.admin_identity()),
    )?)
    .await?;
    // A rebuild would have empty sequencers start a new log, and give up the backup's receipts.
    await_group(cluster, Role::Sequencer).await?;
    // An export, or a ledger that was backed up alone, may have batches that the sequencers lack.
    rebuild(cluster, veil, true).await?;
    let status = wait_until_accepting(cluster).await?;
    let table = OrderTable::of(cluster)?;
    // The check has told the operator that a copy with no time is the one that counts.
    if rules.set_at.is_none() {
        table.impose(&rules).await?;
    }
    // A token whose listing was in the backup, but not final yet, has its number by now.
    table.publish().await?;
    if cluster.is_local() && cluster.maker().is_some() {
        cluster.start_maker(veil, true).await?;
    }
    Ok(status)
}

/// Returns once a replica works on the restored data. If the first has imported an export, the others are
/// empty, and it waits to be trusted.
async fn await_group(cluster: &ClusterDir, role: Role) -> anyhow::Result<()> {
    let first =
        cluster.with_role(role).next().with_context(|| format!("the cluster has no {role}"))?;
    let (urls, admin, started) = (cluster.urls(role), cluster.admin_identity(), Instant::now());
    loop {
        let mut statuses = join_all(urls.iter().map(|url| status_of(url, &admin))).await;
        if statuses.iter().flatten().any(|status| status.leadership.ready) {
            return Ok(());
        }
        ensure!(
            statuses.iter().flatten().all(|it| it.waiting_for.as_deref() != Some(ALL_EMPTY)),
            "every {role} has started without the restored data; stop them, mount their disks or \
             copy their folders again, start them, and run this again"
        );
        let holdup = match statuses.swap_remove(0) {
            Ok(status) if status.waiting_for.as_deref() == Some(AMENDED) => {
                trust_disk(&urls[0], &admin).await.err().map(|refusal| refusal.message().into())
            }
            Ok(status) => status.waiting_for,
            Err(_) if cluster.is_local() && cluster.pid(first).is_none() => {
                return Err(cluster.stopped(first));
            }
            Err(silence) => Some(silence.message().into()),
        };
        ensure!(
            started.elapsed() < GROUP_PATIENCE,
            "{} is not ready ({}); start every node, and run this again",
            first.name,
            holdup.unwrap_or("it is catching up".into())
        );
        tokio::time::sleep(POLL).await;
    }
}
