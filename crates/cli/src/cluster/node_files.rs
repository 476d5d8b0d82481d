//! One node's configuration, with only the keys that its role needs.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use toml::{Table, Value};
use veil_disk::durable;
use veil_rpc::{Authority, Identity, Role, keyfile};

use super::dir::{ClusterDir, DATA, GENESIS, Node, UPGRADE};
use crate::node::{CONFIG, NodeConfig, RESTORING};
use crate::settings;

pub(super) const DATA_KEY: &str = "data.key";
pub(super) const OPERATOR_KEY: &str = "operator.key";
pub(super) const RECEIPT_KEY: &str = "receipt.key";
pub(super) const UNSEALING_KEY: &str = "unsealing.key";
/// What a restore's mark says while any data that the folder names is not yet the restore's own.
pub(super) const UNFILLED: &[u8] = b"unfilled\n";

struct NodeFiles<'a> {
    cluster: &'a ClusterDir,
    node: &'a Node,
    /// Relative to the node's folder, like every path in its configuration.
    keys: PathBuf,
}

/// Why a node's folder is written.
#[derive(Clone, Copy)]
pub(super) enum Purpose<'a> {
    NewNode,
    /// The node may not start yet. It gets these `settings`, if the backup has its own.
    Restore {
        settings: Option<&'a [u8]>,
    },
}

/// The configuration comes last, as no node starts without it.
pub(super) fn write(
    cluster: &ClusterDir,
    authority: &Authority,
    node: &Node,
    slots: Option<NonZeroUsize>,
    purpose: Purpose,
) -> anyhow::Result<()> {
    let folder = cluster.node_dir(node);
    let keys = keys_of(cluster, node);
    clear_unfinished(&folder, &keys)?;
    durable::create_dir(&folder.join(DATA))?;
    let identity = authority.issue(node.role, &node.name, &folder.join(&keys))?;
    identity.adopt(&cluster.admin_identity().trust()?)?;
    durable::write(&folder.join(GENESIS), &std::fs::read(cluster.path().join(GENESIS))?)?;
    let config = NodeFiles { cluster, node, keys }.config(slots)?;
    if let Purpose::Restore { settings } = purpose {
        durable::write(&folder.join(RESTORING), UNFILLED)?;
        if let Some(settings) = settings {
            return Ok(durable::write(&folder.join(CONFIG), settings)?);
        }
    }
    settings::write(&folder.join(CONFIG), &config)
}

/// Removes what an interrupted run wrote for a node that is not listed yet.
fn clear_unfinished(folder: &Path, keys: &Path) -> anyhow::Result<()> {
    let data = folder.join(DATA);
    let is_empty = match std::fs::read_dir(&data) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => true,
        files => files.map_err(durable::at(&data))?.next().is_none(),
    };
    ensure!(
        is_empty,
        "{} holds the data of a node that cluster.toml does not list; restore the list, or move \
         the folder away",
        folder.display()
    );
    for written in [folder.join(keys), folder.into()].iter().filter(|path| path.exists()) {
        std::fs::remove_dir_all(written).map_err(durable::at(written))?;
    }
    Ok(())
}

/// Relative to the node's folder. One that goes to another machine must hold its own keys.
fn keys_of(cluster: &ClusterDir, node: &Node) -> PathBuf {
    if cluster.manifest.local { Path::new("../keys").join(&node.name) } else { "keys".into() }
}

impl NodeFiles<'_> {
    fn config(&self, slots: Option<NonZeroUsize>) -> anyhow::Result<NodeConfig> {
        let identity = Identity::in_dir(&self.keys);
        let genesis = GENESIS.into();
        let sequencers = self.cluster.urls(Role::Sequencer);
        let mut monitor = veil_monitor::Config::new(interface_for(&self.node.monitor)?);
        monitor.scrapers.extend(&self.cluster.manifest.scrapers);
        let monitor = Some(monitor);
        Ok(match self.node.role {
            Role::Ledger => NodeConfig::Ledger(veil_ledger::Config {
                listen: self.listen()?,
                genesis,
                upgrade: self.upgrade()?,
                remembered_outcomes: None,
                archive_dir: Path::new(DATA).join("archive"),
                reserve_mib: None,
                cold: Default::default(),
                identity,
                replication: self.replication(),
                limits: Default::default(),
                monitor,
            }),
            Role::Sequencer => NodeConfig::Sequencer(veil_sequencer::Config {
                listen: self.listen()?,
                data_dir: DATA.into(),
                genesis,
                data_key: self.hand_over(DATA_KEY)?,
                operator_key: self
                    .builds_inside()
                    .then(|| self.hand_over(OPERATOR_KEY))
                    .transpose()?,
                receipt_key: self.hand_over(RECEIPT_KEY)?,
                ledgers: self.cluster.urls(Role::Ledger),
                identity,
                replication: self.replication(),
                reserves: Default::default(),
                cache: Default::default(),
                monitor,
            }),
            Role::Builder => NodeConfig::Builder(veil_builder::Config {
                listen: self.listen()?,
                url: self.node.url.clone().context("the node has no address")?,
                data_dir: DATA.into(),
                genesis,
                operator_key: self.hand_over(OPERATOR_KEY)?,
                sequencers,
                ledgers: self.cluster.urls(Role::Ledger),
                identity,
                cache: Default::default(),
                reserve_mib: None,
                monitor,
            }),
            Role::Gateway => NodeConfig::Gateway(veil_gateway::Config {
                listen: self.listen()?,
                data_dir: DATA.into(),
                genesis,
                unsealing_key: self.hand_over(UNSEALING_KEY)?,
                sequencers,
                ledgers: self.cluster.urls(Role::Ledger),
                identity,
                limits: Default::default(),
                monitor,
                peers: Vec::new(),
                removed: Vec::new(),
            }),
            Role::Prover => {
                let proof_cost = self.cluster.manifest.proof_cost;
                NodeConfig::Prover(veil_prover::Config {
                    name: self.node.name.clone(),
                    identity,
                    sequencers,
                    ledgers: self.cluster.urls(Role::Ledger),
                    proof_cost,
                    slots,
                    monitor,
                })
            }
            Role::Exchange => NodeConfig::Exchange(veil_exchange::Config {
                listen: self.listen()?,
                exchange: self.node.exchange()?.0,
                genesis,
                sequencers,
                ledgers: self.cluster.urls(Role::Ledger),
                identity,
                limits: Default::default(),
                candles: Default::default(),
                monitor,
            }),
            role @ Role::Admin => bail!("{role} is not a kind of node"),
        })
    }

    /// In a cluster that names no builder, each sequencer runs one.
    fn builds_inside(&self) -> bool {
        self.cluster.with_role(Role::Builder).next().is_none()
    }

    /// Copies the transaction that upgraded the chain, if it began under an earlier release.
    fn upgrade(&self) -> anyhow::Result<Option<PathBuf>> {
        let original = self.cluster.path().join(UPGRADE);
        if !original.exists() {
            return Ok(None);
        }
        durable::write(&self.cluster.node_dir(self.node).join(UPGRADE), &std::fs::read(original)?)?;
        Ok(Some(UPGRADE.into()))
    }

    /// Copies one of the cluster's keys to this node.
    fn hand_over(&self, name: &str) -> anyhow::Result<PathBuf> {
        let copy = self.cluster.node_dir(self.node).join(&self.keys).join(name);
        keyfile::copy(&self.cluster.keys_dir().join(name), &copy)?;
        Ok(self.keys.join(name))
    }

    fn listen(&self) -> anyhow::Result<SocketAddr> {
        interface_for(self.node.url.as_ref().context("the node has no address")?.address())
    }

    fn replication(&self) -> veil_replication::Config {
        let before = self.cluster.members(self.node).take_while(|node| node.name != self.node.name);
        let members = self.cluster.member_urls(self.node);
        veil_replication::Config::new(Path::new(DATA).join("raft"), members, before.count())
    }
}

pub(super) fn group_of(
    cluster: &ClusterDir,
    node: &Node,
) -> anyhow::Result<veil_replication::Config> {
    let file = read_config(cluster, node)?;
    let group = file.get(node.role.name()).and_then(|config| config.get("replication"));
    Ok(group.context("it has no group")?.clone().try_into()?)
}

pub(super) fn read_config(cluster: &ClusterDir, node: &Node) -> anyhow::Result<Table> {
    settings::read(&cluster.node_dir(node).join(CONFIG))
}

pub(super) fn set(
    config: &mut Value,
    table: &str,
    key: &str,
    value: impl Into<Value>,
) -> anyhow::Result<()> {
    let found = config.get_mut(table).and_then(Value::as_table_mut);
    found.with_context(|| format!("a {CONFIG} has no `{table}`"))?.insert(key.into(), value.into());
    Ok(())
}

/// Loopback for a local cluster. Elsewhere a host's address may not be that of an interface, and a
/// name may stand for either family of addresses, so its node listens on both.
pub(super) fn interface_for(address: &str) -> anyhow::Result<SocketAddr> {
    let (host, port) = address.rsplit_once(':').context("the address has no port")?;
    let interface: IpAddr = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(interface, port.parse()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_under_a_name_listens_on_both_families_of_addresses() {
        let hosts = ["venue.test", "10.0.0.1", "[fd00::1]", "localhost", "127.0.0.2"];
        let listens = hosts.map(|host| interface_for(&format!("{host}:7")).unwrap().to_string());
        assert_eq!(listens, ["[::]:7", "0.0.0.0:7", "[::]:7", "127.0.0.1:7", "127.0.0.2:7"]);
    }
}
