//! The nodes that have seen final blocks which the ledger now lacks.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use veil_node::LOST_FINAL_BLOCKS;
use veil_rpc::Role;

use super::dir::ClusterDir;

const PATIENCE: Duration = Duration::from_secs(1);

/// Fails if a gateway, builder or exchange says so. Each does that also while no sequencer runs.
pub async fn ensure_none_misses_blocks(cluster: &ClusterDir) -> anyhow::Result<()> {
    let roles = [Role::Gateway, Role::Builder, Role::Exchange];
    let asked =
        cluster.nodes().iter().filter(|node| roles.contains(&node.role)).map(async |node| {
            let reply = timeout(PATIENCE, veil_monitor::fetch(&node.monitor, "/ready", None)).await;
            reply.ok()?.ok()?.text.contains(LOST_FINAL_BLOCKS).then_some(node.name.as_str())
        });
    let names = Vec::from_iter(join_all(asked).await.into_iter().flatten()).join(" and ");
    anyhow::ensure!(
        names.is_empty(),
        "the ledger has lost final blocks that {names} saw, so the earlier copy was left as it is; \
         see docs/recovery.md"
    );
    Ok(())
}
