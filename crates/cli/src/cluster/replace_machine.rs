//! `veil cluster replace` for every node of one machine.

use std::path::Path;

use anyhow::ensure;

use super::dir::{ClusterDir, Node};
use super::host::Host;
use super::quorum::GovernorKeys;
use super::{create, hosts, remove, replace};

fn is_on(node: &Node, host: &Host) -> bool {
    Host::of(node).is_ok_and(|own| own.is(host))
}

/// Puts the node `name`, or each node on the host of that name, on `host`. Returns the nodes whose
/// folders must be started there. A run that is interrupted is finished by the next.
pub(super) async fn replace(
    cluster: &mut ClusterDir,
    veil: &Path,
    name: &str,
    host: &str,
    lost: &[String],
    governor: &GovernorKeys,
) -> anyhow::Result<Vec<Node>> {
    let keys = async |cluster: &ClusterDir| governor.two_keys(cluster).await;
    let is_known = |old: &Host| {
        cluster.nodes().iter().any(|node| is_on(node, old))
            || cluster.manifest.replaced_host == Some(old.to_string())
    };
    let old = Host::with_port(&name.to_lowercase())
        .ok()
        .filter(|(old, port)| port.is_none() && is_known(old));
    let Some((old, _)) = old.filter(|_| cluster.node(name).is_err()) else {
        return replace::replace(cluster, veil, &[(name, host)], lost, keys).await;
    };
    let (new, port) = Host::with_port(&host.trim().to_lowercase())?;
    ensure!(port.is_none(), "give the new machine without a port, as each node gets its own");
    ensure!(!cluster.is_local(), "a local cluster has only this machine; name a replica instead");
    ensure!(!old.is(&new), "for a new machine at the old address, start the old folders there");

    let nodes = Vec::from_iter(cluster.nodes().iter().filter(|node| is_on(node, &old)).cloned());
    let (members, others): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.group().is_some());
    for member in &members {
        let fellows = members.iter().filter(|other| other.group() == member.group());
        ensure!(
            fellows.count() == 1,
            "{name} has several members of the group of {}; replace those by name, one after another",
            member.name
        );
    }
    cluster.manifest.replaced_host = Some(old.to_string());
    let moves = Vec::from_iter(members.iter().map(|member| (member.name.as_str(), host)));
    replace::replace(cluster, veil, &moves, lost, keys).await?;
    for node in others {
        add_successor(cluster, node, host).await?;
        remove::remove(cluster, std::slice::from_ref(&node.name), governor).await?;
    }
    Ok(cluster.nodes().iter().filter(|node| is_on(node, &new)).cloned().collect())
}

/// Adds a node of the same role on `host`, unless an interrupted run has done so.
async fn add_successor(cluster: &mut ClusterDir, node: &Node, host: &str) -> anyhow::Result<()> {
    if cluster.manifest.succeeded.as_ref() == Some(&node.name) {
        return Ok(());
    }
    cluster.ensure_upgraded()?;
    let _lock = cluster.lock_keys()?;
    let taken = cluster.nodes().iter().flat_map(Node::addresses).collect();
    cluster.manifest.succeeded = Some(node.name.clone());
    let added = create::add_nodes(cluster, vec![hosts::one(node.role, host, taken)?])?;
    cluster.send_listing(&added).await
}
