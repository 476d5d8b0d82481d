//! `veil cluster remove`: retires nodes, and revokes their certificates.

use anyhow::ensure;
use serde_json::json;
use veil_api::ledger::LedgerClient;
use veil_chain::Decree;
use veil_rpc::Role;

use super::courier::Courier;
use super::dir::{ClusterDir, Node};
use super::order_table::OrderTable;
use super::quorum::GovernorKeys;
use super::seats;
use crate::Output;

/// The list of nodes changes last, so a run that is interrupted can be repeated. Returns the
/// nodes that had not been removed before.
pub(super) async fn remove(
    cluster: &mut ClusterDir,
    names: &[String],
    governor: &GovernorKeys,
) -> anyhow::Result<Vec<Node>> {
    cluster.ensure_upgraded()?;
    let _lock = cluster.lock_keys()?;
    // An earlier run may have taken it off the list, and not told the sequencers.
    let has_exchange = names.iter().any(|name| name.starts_with(Role::Exchange.name()));
    let names = Vec::from_iter(names.iter().filter(|it| !cluster.manifest.removed.contains(it)));
    let nodes = names.iter().map(|name| cluster.node(name).cloned());
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let is_leaving = |node: &Node| names.contains(&&node.name);
    nodes.iter().try_for_each(|node| check_spare(cluster, node, is_leaving))?;
    if has_exchange {
        cluster.catch_up_directory().await?;
    }

    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let quorum = governor.convene(&ledger, Some(cluster.path())).await?;
    let mut rest = cluster.clone();
    rest.manifest.nodes.retain(|node| !is_leaving(node));
    rest.manifest.removed.extend(nodes.iter().map(|node| node.name.clone()));
    rest.manifest.succeeded.take_if(|name| names.contains(&&*name));
    rest.note_changed_gateways(&nodes);
    let shrinking =
        seats::REPLICATED.into_iter().filter(|role| cluster.with_role(*role).any(is_leaving));
    let mut rosters = Vec::new();
    for role in shrinking {
        let roster = seats::roster(&rest, role, &[])?;
        seats::edited_configs(&rest, role, &roster)?;
        seats::ensure_majority(cluster, role, &roster).await?;
        rosters.push((role, roster));
    }
    let charter = quorum.charter().await?;
    nodes.iter().try_for_each(|node| cluster.fingerprints(node, &charter).map(drop))?;
    // Nothing after this can be undone, so all that could be refused has been tried.
    for (role, roster) in rosters {
        seats::vacate(cluster, role, &roster).await?;
        notice!("The {role} group has shrunk. If this command stops now, run it again.");
        seats::write(&rest, role, &roster)?;
    }
    for node in &nodes {
        let charter = quorum.charter().await?;
        let fingerprints = cluster.fingerprints(node, &charter)?;
        if cluster.is_local() {
            cluster.stop(node).await?;
        }
        for fingerprint in fingerprints {
            if !charter.revoked_certificates.contains(&fingerprint) {
                quorum.enact(Decree::RevokeCertificate(fingerprint)).await?;
            }
        }
    }
    let courier = Courier { cluster: rest, quorum, skipped: Vec::new() };
    courier.spread_trust().await?;
    courier.cluster.save()?;
    if has_exchange {
        OrderTable::of(&courier.cluster)?.announce_exchanges().await;
    }
    courier.cluster.send_listing(&[]).await?;
    *cluster = courier.cluster;
    Ok(nodes)
}

pub(super) fn print(nodes: &[Node], output: Output) -> anyhow::Result<()> {
    let names = Vec::from_iter(nodes.iter().map(|node| &node.name));
    let mut text = "No node accepts the certificate any more.".to_owned();
    if nodes.iter().any(|node| node.role == Role::Gateway) {
        text += " A gateway also holds the unsealing key: if its machine is in other hands, run \
                 `veil operator rotate-key unsealing`.";
    }
    if nodes.iter().any(|node| node.role == Role::Builder) {
        text += " A builder also holds the operator's key: if its machine is in other hands, run \
                 `veil operator rotate-key operator`.";
    }
    if nodes.iter().any(|node| node.role == Role::Sequencer) {
        text += " A sequencer also holds other keys: if its machine is in other hands, replace \
                 them with `veil operator rotate-key`.";
    }
    output.print(&json!({ "removed": names }), text)
}

fn check_spare(
    cluster: &ClusterDir,
    node: &Node,
    is_leaving: impl Fn(&Node) -> bool,
) -> anyhow::Result<()> {
    let Node { name, role, .. } = node;
    // A sequencer may build in its own process.
    let builders = match role {
        Role::Builder | Role::Sequencer => cluster.building_nodes()?,
        _ => Vec::new(),
    };
    let is_last_builder =
        builders.iter().any(|it| it.name == *name) && builders.into_iter().all(&is_leaving);
    match role {
        Role::Exchange => {
            let members = Vec::from_iter(cluster.members(node).map(|it| it.name.as_str()));
            let advice = format!("an exchange is removed whole; name {}", members.join(" "));
            ensure!(cluster.members(node).all(is_leaving), advice);
        }
        Role::Builder => {}
        _ => {
            let advice =
                format!("{name} is the last {role}; first add one with `veil cluster add`");
            ensure!(!cluster.with_role(*role).all(is_leaving), advice);
        }
    }
    ensure!(!is_last_builder, "{name} is the last builder; first add one with `veil cluster add`");
    Ok(())
}
