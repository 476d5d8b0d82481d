//! Writing a backup into the nodes' folders.
//!
//! A folder is marked while it is written. No node starts on a marked one, and only a marked one's data
//! is ever deleted.

use std::fs::{self, File};
use std::io::{BufReader, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use veil_backup::{Backup, Files, Group};
use veil_disk::durable::{self, at};
use veil_market::ExchangeId;
use veil_rpc::{Authority, Member, Role};

use crate::cluster::create::{Placement, add_nodes_for};
use crate::cluster::dir::{ClusterDir, DATA, MANIFEST, Node};
use crate::cluster::node_files::{self, Purpose, UNFILLED};
use crate::cluster::seats::{self, REPLICATED};
use crate::cluster::status::Status;
use crate::known_nodes::KnownNodes;
use crate::node::{CONFIG, FOUNDED_MARK, NodeConfig, RESTORING, ROSTER_COPY};

/// Data that is there may be newer than the backup, so only the operator gives it up.
pub fn ensure_empty(cluster: &ClusterDir) -> anyhow::Result<()> {
    // A gateway has only a block's hash, from which nothing can be brought back.
    let keepers = cluster.nodes().iter().filter(|node| node.role != Role::Gateway);
    let is_being_filled = |node| fs::read(mark_of(cluster, node)).is_ok_and(|it| it != UNFILLED);
    for node in keepers.filter(|node| !is_being_filled(node)) {
        if let Some(found) = data_of(cluster, node)?.first().and_then(|path| path.parent()) {
            bail!(
                "nothing was restored, as {} still has data, which may be newer than the backup; \
                 to give it up, move {} away",
                node.name,
                found.display()
            );
        }
    }
    Ok(())
}

/// Whether both groups have data here.
pub fn are_filled(cluster: &ClusterDir) -> anyhow::Result<bool> {
    let firsts = [Role::Ledger, Role::Sequencer].map(|role| cluster.with_role(role).next());
    let mut firsts = firsts.into_iter().flatten();
    firsts.try_fold(true, |all, node| Ok(all && !data_of(cluster, node)?.is_empty()))
}

/// Gives every node a folder: a new one if there are `placements`, and else its own or one like it.
pub fn prepare(
    cluster: &mut ClusterDir,
    files: &Files,
    placements: Option<Vec<Placement>>,
) -> anyhow::Result<()> {
    match placements {
        Some(placements) => move_to(cluster, placements)?,
        None => replace_lost(cluster, files)?,
    }
    REPLICATED.into_iter().try_for_each(|role| found_anew(cluster, role))?;
    cluster.upgrade()?;
    cluster.admin_identity().forget_revision()?;
    for node in cluster.nodes() {
        cluster.identity(node)?.forget_revision()?;
        cluster.refresh_keys(node)?;
    }
    Ok(())
}

/// The listed replicas found their group anew, whoever had joined, moved or left before.
fn found_anew(cluster: &ClusterDir, role: Role) -> anyhow::Result<()> {
    for folder in cluster.nodes().iter().map(|node| cluster.node_dir(node)) {
        durable::remove(&folder.join(ROSTER_COPY))?;
        durable::remove(&KnownNodes::path_in(&folder, role.name()))?;
    }
    let roster = Vec::from_iter(cluster.urls(role).iter().map(|url| Member::at(url.address())));
    seats::write(cluster, role, &roster)
}

/// The old folders are kept, as they have the operator's settings.
fn move_to(cluster: &mut ClusterDir, placements: Vec<Placement>) -> anyhow::Result<()> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
    let attic = cluster.path().join(format!("before-restore-{now}"));
    for node in cluster.nodes().iter().chain(&cluster.maker()) {
        if cluster.node_dir(node).exists() {
            durable::create_dir(&attic)?;
            durable::rename(&cluster.node_dir(node), &attic.join(&node.name))?;
        }
    }
    cluster.renumber_exchanges(&exchanges_among(&placements))?;
    cluster.manifest.local = false;
    cluster.manifest.nodes.clear();
    cluster.manifest.removed.clear();
    cluster.manifest.gateway_changes.clear();
    add_nodes_for(Purpose::Restore { settings: None }, cluster, placements)?;
    cluster.warn_of_shared_keys()
}

/// An exchange has the number of its first member.
pub fn exchanges_among(placements: &[Placement]) -> Vec<ExchangeId> {
    let members = placements.iter().filter(|node| node.role == Role::Exchange).zip(0..);
    members.filter(|(node, _)| node.joins.is_none()).map(|(_, it)| ExchangeId(it)).collect()
}

fn replace_lost(cluster: &ClusterDir, files: &Files) -> anyhow::Result<()> {
    let authority = Authority::from_key_file(&cluster.authority_key_path())?;
    let has_same_nodes = files.get(MANIFEST) == Some(&fs::read(cluster.path().join(MANIFEST))?);
    for node in cluster.nodes() {
        let config = cluster.node_dir(node).join(CONFIG);
        if config.exists() {
            // The folder may be a copy from before its certificate was revoked.
            let identity = cluster.identity(node)?;
            identity.renew(&authority.certify(node.role, &node.name)?)?;
            authority.introduce_to(&identity)?;
            continue;
        }
        // A local node's old keys are replaced, and the path to them leads through its folder.
        durable::create_dir(&cluster.node_dir(node))?;
        let saved = files.get(&format!("{}/{CONFIG}", node.name)).filter(|_| has_same_nodes);
        let purpose = Purpose::Restore { settings: saved.map(Vec::as_slice) };
        node_files::write(cluster, &authority, node, None, purpose)?;
    }
    Ok(())
}

/// Gives the replicas their data. With an `export`, only the first ledger replica gets any, as an import
/// leaves it unlike every other.
pub async fn fill(
    cluster: &ClusterDir,
    backup: &Backup,
    export: Option<&Path>,
) -> anyhow::Result<()> {
    let (mut ledgers, mut sequencers) = (Vec::new(), Vec::new());
    // A configuration that has come back from the backup may name other directories.
    ensure_empty(cluster)?;
    for node in cluster.nodes() {
        durable::write(&mark_of(cluster, node), &[])?;
        data_of(cluster, node)?.iter().try_for_each(|path| delete(path))?;
        // Replicas that start without the restored data must not take their group for new.
        if seats::REPLICATED.contains(&node.role) {
            durable::write(&cluster.node_dir(node).join(FOUNDED_MARK), &[])?;
        }
        match config_of(cluster, node)? {
            NodeConfig::Ledger(config) => {
                let genesis = cluster.node_dir(node).join(&config.genesis);
                ledgers.push(veil_ledger::Config { genesis, cold: Default::default(), ..config });
            }
            NodeConfig::Sequencer(config) => {
                sequencers.push((config.replication.clone(), config.nullifier_location().dir));
            }
            // It would show the sequencers a receipt that has been given up.
            NodeConfig::Gateway(config) => {
                let key = cluster.node_dir(node).join(config.unsealing_key);
                durable::remove(&key.with_file_name(veil_gateway::LAST_RECEIPT))?;
            }
            _ => {}
        }
    }
    // Its wallet has seen later blocks, and has only what the faucet gave it.
    cluster.maker().map(|maker| delete(&cluster.node_dir(&maker).join("wallet"))).transpose()?;

    let name = veil_ledger::group_name(&cluster.genesis()?);
    backup.plant(Group::Sequencers, &name, &sequencers).await?;
    if export.is_some() {
        ledgers.truncate(1);
    }
    let members =
        ledgers.iter().map(|ledger| (ledger.replication.clone(), ledger.archive_dir.clone()));
    backup.plant(Group::Ledger, &name, &Vec::from_iter(members)).await?;
    if let Some((file, first)) = export.zip(ledgers.pop()) {
        let imported = veil_ledger::import(first, BufReader::new(File::open(file)?)).await;
        imported.with_context(|| format!("cannot import {}; run this again", file.display()))?;
    }
    Ok(())
}

/// Lets the nodes start.
pub fn release(cluster: &ClusterDir) -> std::io::Result<()> {
    cluster.nodes().iter().try_for_each(|node| durable::remove(&mark_of(cluster, node)))
}

/// For the nodes that now work on other machines. Their folders here may be copied there again one day,
/// which must not bring this data back.
pub fn delete_shipped_data(cluster: &ClusterDir, status: &Status) -> anyhow::Result<()> {
    for (node, seen) in cluster.nodes().iter().zip(&status.nodes) {
        if !cluster.is_local() && seen.up && seen.waiting_for.is_none() && seen.pid.is_none() {
            data_of(cluster, node)?.iter().try_for_each(|path| delete(path))?;
        }
    }
    Ok(())
}

fn mark_of(cluster: &ClusterDir, node: &Node) -> PathBuf {
    cluster.node_dir(node).join(RESTORING)
}

/// With the paths of its data as they are from here.
fn config_of(cluster: &ClusterDir, node: &Node) -> anyhow::Result<NodeConfig> {
    let mut config = cluster.config(node)?;
    for dir in data_dirs(&mut config) {
        ensure!(
            cluster.is_local() || dir.starts_with(DATA),
            "{} keeps data in {}, which cannot be written from here; name a directory \
             under `{DATA}` in its {CONFIG}, and move that on its host",
            node.name,
            dir.display()
        );
        *dir = cluster.node_dir(node).join(&dir);
    }
    Ok(config)
}

fn data_dirs(config: &mut NodeConfig) -> Vec<&mut PathBuf> {
    match config {
        NodeConfig::Ledger(ledger) => {
            vec![&mut ledger.archive_dir, &mut ledger.replication.data_dir]
        }
        NodeConfig::Sequencer(sequencer) => {
            vec![&mut sequencer.data_dir, &mut sequencer.replication.data_dir]
        }
        NodeConfig::Builder(builder) => vec![&mut builder.data_dir],
        _ => Vec::new(),
    }
}

/// What the node's data directories hold.
fn data_of(cluster: &ClusterDir, node: &Node) -> anyhow::Result<Vec<PathBuf>> {
    let mut dirs = vec![cluster.data_dir(node)];
    if cluster.is_local() && cluster.node_dir(node).join(CONFIG).exists() {
        dirs.extend(data_dirs(&mut config_of(cluster, node)?).into_iter().map(|dir| dir.clone()));
    }
    let mut found = Vec::new();
    for dir in &dirs {
        if dir.try_exists().map_err(at(dir))? {
            for entry in fs::read_dir(dir).map_err(at(dir))? {
                found.push(entry?.path());
            }
        }
    }
    found.retain(|path| !path.ends_with("lost+found") && !dirs.contains(path));
    Ok(found)
}

fn delete(path: &Path) -> std::io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(at(path)(error)),
        _ => Ok(()),
    }
}
