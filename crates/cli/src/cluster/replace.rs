//! `veil cluster replace`: gives a replica or an exchange's member a new address.
//!
//! A replica tells its group when it starts, and they tell everyone else. A member's address goes into
//! the sequencers' log.
//!
//! The list of nodes is saved last, so a run that is interrupted is finished by the next.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use toml::{Table, Value};
use veil_api::trading::proto::MemberStatus;
use veil_chain::Decree;
use veil_protocol::{Charter, SigningKey};
use veil_replication::Status;
use veil_rpc::{Authority, NodeUrl, Role, Stage};

use super::dir::{ClusterDir, Node};
use super::node_files::{group_of, interface_for, read_config, set};
use super::order_table::OrderTable;
use super::up::{POLL, START_PATIENCE};
use super::{hosts, restart};
use crate::node::CONFIG;
use crate::node::succession::Predecessors;
use crate::settings;

/// It covers a restart.
const MEMBER_PATIENCE: Duration = Duration::from_secs(10);

/// Moves each named replica to its host. In a local cluster they are restarted there, with the program `veil`.
/// The members in `lost` have no machine that holds their data, and only such can move together in one group.
pub async fn replace(
    cluster: &mut ClusterDir,
    veil: &Path,
    moves: &[(&str, &str)],
    lost: &[String],
    governor: impl AsyncFnOnce(&ClusterDir) -> anyhow::Result<[SigningKey; 2]>,
) -> anyhow::Result<Vec<Node>> {
    cluster.ensure_upgraded()?;
    let _lock = cluster.lock_keys()?;
    let mut moved = Vec::new();
    for (name, host) in moves {
        moved.push(plan(cluster, name, host, lost, &moved).await?);
    }
    let keys = if cluster.manifest.local { None } else { Some(governor(cluster).await?) };
    // All that could be refused has been tried.
    for new in &moved {
        carry_out(cluster, veil, new, keys.as_ref()).await?;
    }
    Ok(moved)
}

/// The node `name` as it will be on `host`, beside the `earlier` ones, if it may move there.
async fn plan(
    cluster: &mut ClusterDir,
    name: &str,
    host: &str,
    lost: &[String],
    earlier: &[Node],
) -> anyhow::Result<Node> {
    let old = cluster.node(name)?.clone();
    ensure!(
        old.group().is_some(),
        "{name} is not a replica; name its host to replace that whole machine, or use `veil cluster add` for a new one"
    );
    ensure!(
        cluster.members(&old).count() > 1 || old.role == Role::Exchange,
        "{name} has no other member to copy its data from, or to tell of its new address; \
         add a second with `veil cluster add`, and then remove this one"
    );
    let others = cluster.nodes().iter().filter(|node| node.name != name).chain(earlier);
    let place = hosts::one(old.role, host, others.flat_map(Node::addresses).collect())?;
    let old_url = old.url.as_ref().context("the node has no address")?;
    let address = place.address.context("the node has no address")?;
    let url = NodeUrl::new(old.role, &address, old_url.authority())?;
    let monitor = if cluster.manifest.local { old.monitor.clone() } else { place.monitor };
    let new = Node { url: Some(url), monitor, ..old.clone() };
    edited_configs(cluster, &new)?;

    if old.role == Role::Exchange {
        cluster.catch_up_directory().await?;
    }
    if cluster.manifest.local {
        restart::ensure_spare(cluster, &old).await?;
    } else if old.role == Role::Exchange {
        ensure_standby(cluster, &old).await?;
        ensure_candles_stay(cluster, &old).await?;
    } else {
        ensure_moves_finished(cluster, &old, lost).await?;
    }
    Ok(new)
}

/// With the governor's `keys`, the node also gets a new certificate.
async fn carry_out(
    cluster: &mut ClusterDir,
    veil: &Path,
    new: &Node,
    keys: Option<&[SigningKey; 2]>,
) -> anyhow::Result<()> {
    if let Some(keys) = keys {
        renew_certificate(cluster, cluster.node(&new.name)?, keys)?;
    }
    for (path, file) in edited_configs(cluster, new)? {
        settings::write(&path, &file)?;
    }
    let listed = cluster.manifest.nodes.iter_mut().filter(|it| it.name == new.name);
    listed.for_each(|it| *it = new.clone());
    cluster.save()?;
    if new.role == Role::Exchange {
        OrderTable::of(cluster)?.announce_exchanges().await;
    }
    cluster.send_listing(&[]).await?;
    if cluster.manifest.local {
        cluster.stop(new).await?;
        cluster.start(veil, new, true).await?;
        restart::wait_until_ready(cluster, new, START_PATIENCE).await?;
    }
    Ok(())
}

/// Wallets look for the member at its new address from now on, so another must serve them meanwhile.
async fn ensure_standby(cluster: &ClusterDir, moving: &Node) -> anyhow::Result<()> {
    let working = Vec::from_iter(working_members(cluster, moving).await.into_keys());
    ensure!(
        working != [&moving.name] || cluster.members(moving).count() == 1,
        "{} is its exchange's only working member; start another, and run this again",
        moving.name
    );
    Ok(())
}

/// The new machine starts with no candles, and no backup has them.
async fn ensure_candles_stay(cluster: &ClusterDir, moving: &Node) -> anyhow::Result<()> {
    let are_safe = async || {
        let mut working = working_members(cluster, moving).await;
        working.remove(&moving.name).is_none()
            || working.is_empty()
            || working.values().any(|status| !status.lacks_candles)
    };
    let started = Instant::now();
    while !are_safe().await {
        ensure!(
            started.elapsed() < MEMBER_PATIENCE,
            "the other members are still copying the candles of {}; run this again later",
            moving.name
        );
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// The members that answer, of the exchange that `node` is in.
async fn working_members<'a>(
    cluster: &'a ClusterDir,
    node: &'a Node,
) -> BTreeMap<&'a String, MemberStatus> {
    let admin = cluster.admin_identity();
    let asked = cluster.members(node).map(async |member| {
        Some((&member.name, veil_api::trading::status_of(member.url.as_ref()?, &admin).await?))
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// The new folder tells the group of every move so far. One that is only prepared would then stop a
/// working member. The new machine starts empty, so the others must hold the group's data.
async fn ensure_moves_finished(
    cluster: &ClusterDir,
    moving: &Node,
    lost: &[String],
) -> anyhow::Result<()> {
    lost.iter().try_for_each(|name| cluster.node(name).map(drop))?;
    let roster = group_of(cluster, moving)?.roster();
    let mut others = Vec::new();
    for other in cluster.members(moving).filter(|other| other.name != moving.name) {
        let seat = roster.get(group_of(cluster, other)?.member);
        others.push((other, seat.context("its `member` is wrong")?));
    }
    // One that has restarted is not ready without a majority, which this move may be meant to restore.
    let has_data = |it: &Status| it.leadership.ready || it.last_index > 0;
    for (node, member) in &others {
        let name = &node.name;
        ensure!(
            member.former.is_empty()
                || lost.contains(name)
                || shows(cluster, node, has_data, MEMBER_PATIENCE).await.is_some(),
            "{name} has no data at {}, to which it was moved; start it there, and run this again \
             once it is ready. If no machine has its data, add --without {name}",
            member.address
        );
    }
    let count = async |wanted: fn(&Status) -> bool, needed: usize| {
        let asked = others.iter().map(|(it, _)| shows(cluster, it, wanted, MEMBER_PATIENCE));
        FuturesUnordered::from_iter(asked).filter_map(std::future::ready).take(needed).count().await
    };
    let has_caught_up = |it: &Status| it.leadership.ready;
    if let Some(status) = shows(cluster, moving, has_caught_up, MEMBER_PATIENCE / 5).await {
        // Of two voters, either one has every commit.
        let voters = status.voters.unwrap_or(others.len() + 1);
        let needed = if voters == 2 { 1 } else { voters / 2 + 1 };
        ensure!(
            count(Status::is_ready, needed).await == needed,
            "{} is working, and its group would have no majority while it moves; bring the others \
             back first, and run this again once they are ready",
            moving.name
        );
    }
    ensure!(
        others.iter().any(|(_, member)| member.stage() == Stage::Founding)
            || others.iter().all(|(node, _)| lost.contains(&node.name))
            || count(has_data, 1).await == 1,
        "no replica that was added has a copy of {}'s data; start them, and run this again once they \
         are ready. If no machine has the data, add --without for each of them",
        moving.name
    );
    Ok(())
}

/// The status of the replica at its listed address, if it gives one that is `wanted` in time.
async fn shows(
    cluster: &ClusterDir,
    node: &Node,
    wanted: impl Fn(&Status) -> bool,
    patience: Duration,
) -> Option<Status> {
    let (url, admin) = (node.url.as_ref()?, cluster.admin_identity());
    let asking = async {
        loop {
            match veil_replication::status_of(url, &admin).await {
                Ok(status) if wanted(&status) => return status,
                _ => tokio::time::sleep(POLL).await,
            }
        }
    };
    tokio::time::timeout(patience, asking).await.ok()
}

/// The old machine keeps a copy of the old one, which the replica revokes once it has caught up.
fn renew_certificate(
    cluster: &ClusterDir,
    node: &Node,
    keys: &[SigningKey; 2],
) -> anyhow::Result<()> {
    let identity = cluster.identity(node)?;
    let charter = Charter::at_genesis(&cluster.genesis()?);
    let revoke = |it| Decree::RevokeCertificate(it).sign(&charter, keys.each_ref());
    Predecessors(cluster.certificates(node)?.into_iter().map(revoke).collect()).write(&identity)?;
    let authority = Authority::from_key_file(&cluster.authority_key_path())?;
    identity.renew(&authority.certify(node.role, &node.name)?)?;
    Ok(authority.introduce_to(&identity)?)
}

/// Every node's configuration once it has `moved`. They are edited and not made anew, so that their
/// owner's settings stay.
fn edited_configs(cluster: &ClusterDir, moved: &Node) -> anyhow::Result<Vec<(PathBuf, Table)>> {
    let urls = cluster.node(&moved.name)?.url.as_ref().zip(moved.url.as_ref());
    let (old, new) = urls.context("the node has no address")?;
    let mut files = Vec::new();
    let is_replica = moved.role != Role::Exchange;
    let former = is_replica.then(|| former_addresses(cluster, moved, new)).transpose()?;
    let others = cluster.nodes().iter().filter(|node| node.name != moved.name);
    for node in others.chain([moved]) {
        let mut file = read_config(cluster, node)?;
        let config =
            file.get_mut(node.role.name()).context("a configuration is of another role")?;
        readdress(config, old.address(), new.address());
        if let Some(former) = &former
            && node.group() == moved.group()
        {
            set(config, "replication", "former_addresses", former.clone())?;
        }
        if node.name == moved.name {
            config["listen"] = interface_for(new.address())?.to_string().into();
            if config.get("monitor").is_some() {
                set(config, "monitor", "listen", interface_for(&moved.monitor)?.to_string())?;
            }
        }
        files.push((cluster.node_dir(node).join(CONFIG), file));
    }
    Ok(files)
}

/// Those of the whole group, once `moved` is at `new`.
fn former_addresses(
    cluster: &ClusterDir,
    moved: &Node,
    new: &NodeUrl,
) -> anyhow::Result<Vec<Vec<String>>> {
    let mut group = group_of(cluster, moved)?;
    let roster = group.roster();
    let user = roster.iter().position(|member| member.addresses().any(|it| it == new.address()));
    ensure!(
        user.is_none_or(|user| user == group.member),
        "another member of the group has had {}, so callers could not tell the two apart; use another port",
        new.address()
    );
    if roster.get(group.member).context("its `member` is wrong")?.address != new.address() {
        group.move_member(group.member, new.clone());
    }
    Ok(group.former_addresses)
}

/// Each URL keeps its authority, which is an earlier one if that has been replaced.
fn readdress(value: &mut Value, old: &str, new: &str) {
    match value {
        Value::String(text) if text.parse().is_ok_and(|url: NodeUrl| url.address() == old) => {
            *text = text.replace(&format!("@{old}/"), &format!("@{new}/"));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| readdress(item, old, new)),
        Value::Table(table) => table.iter_mut().for_each(|(_, item)| readdress(item, old, new)),
        _ => {}
    }
}
