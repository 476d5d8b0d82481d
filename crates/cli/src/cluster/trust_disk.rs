//! `veil cluster trust-disk`: has a group go on without the members that one of its replicas waits for.

use anyhow::{Context, anyhow, ensure};
use veil_rpc::Role;

use super::dir::{ClusterDir, Node};

const GIVEN_UP: &str = "\
The group then goes on from the newest data among the first majority that answers. That loses nothing if
none of those disks has been emptied, damaged or restored from a copy. Otherwise it loses whatever they lack,
receipts and final blocks included. Every other member's disk then counts as an empty one, and sequencers
end every open order. This lasts until this replica has caught up or stops.";

/// Gives the order to `node`'s running process, if it `is_confirmed`.
pub async fn trust_disk(
    cluster: &ClusterDir,
    node: &Node,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let (name, admin) = (&node.name, cluster.admin_identity());
    let url = node.url.as_ref().filter(|_| matches!(node.role, Role::Ledger | Role::Sequencer));
    let url = url.with_context(|| format!("{name} is not a replica"))?;
    let status = veil_replication::status_of(url, &admin).await;
    let status = status.map_err(|status| {
        anyhow!("{name} does not answer ({}); start it, and run this again", status.message())
    })?;
    let reason = status.waiting_for.with_context(|| format!("{name} is waiting for nothing"))?;
    notice!("{name} waits for {reason}.\n\n{GIVEN_UP}");
    ensure!(is_confirmed, "nothing was changed; to go ahead, add --yes");
    let order = veil_replication::trust_disk(url, &admin).await;
    order.map_err(|status| anyhow!("{name} did not take the order: {}", status.message()))
}
