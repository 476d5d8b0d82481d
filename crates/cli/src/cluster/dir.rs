//! A cluster's directory: the list of its nodes, and where their files are.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use veil_disk::durable;
use veil_protocol::Genesis;
use veil_rpc::{Identity, NodeUrl, Role};

use crate::settings;

pub(super) const GENESIS: &str = "genesis.bin";
/// The transaction that ends the first rules, for a chain that began under them.
pub(super) const UPGRADE: &str = "upgrade.bin";
pub(super) const MANIFEST: &str = "cluster.toml";
/// Names the backup and the hosts that the folders were written for, until the cluster trades again.
pub(super) const RESTORED: &str = "restored";
pub(super) const ADMIN_KEY: &str = "ledger-admin.key";
pub(super) const KEYS: &str = "keys";

/// Where commands look for a cluster if none is named.
pub(crate) const USUAL_DIR: &str = "cluster";

pub(super) const DATA: &str = "data";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// Provers take no calls.
    pub url: Option<NodeUrl>,
    /// The `HOST:PORT` of its health checks and metrics.
    pub monitor: String,
    /// For each member of an exchange but the first, the first one's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joins: Option<String>,
}

impl Node {
    /// Names the group that it belongs to. An exchange is named after its first member.
    pub fn group(&self) -> Option<&str> {
        match self.role {
            Role::Ledger | Role::Sequencer => Some(self.role.name()),
            Role::Exchange => Some(self.joins.as_ref().unwrap_or(&self.name)),
            _ => None,
        }
    }

    /// Each `HOST:PORT` that it listens on.
    pub fn addresses(&self) -> impl Iterator<Item = String> {
        self.url.iter().map(|url| url.address().to_owned()).chain([self.monitor.clone()])
    }

    pub fn monitor_url(&self) -> String {
        format!("http://{}/", self.monitor)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Manifest {
    /// Whether the nodes run on this machine, from this directory.
    pub local: bool,
    #[serde(with = "humantime_serde")]
    pub proof_cost: Duration,
    /// Who may read the metrics of the nodes that are made from now on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scrapers: Vec<std::net::IpAddr>,
    /// The names of retired nodes, which are never used again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
    /// See [`veil_explorer::Listing::gateway_changes`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateway_changes: Vec<String>,
    /// The node that `replace` has added a successor for, and has yet to remove.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succeeded: Option<String>,
    /// The host that `replace` last took every node off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_host: Option<String>,
    /// The last `add` that had replicas in it, so that running it again adds no more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_growth: Option<Growth>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Growth {
    /// What its hosts file asked for.
    pub lines: Vec<String>,
    /// The monitors of the nodes that it made.
    pub monitors: Vec<String>,
}

/// Holds `cluster.toml`, `genesis.bin`, the secrets in `keys`, and a folder for each node.
#[derive(Clone)]
pub struct ClusterDir {
    pub(super) path: PathBuf,
    pub(super) manifest: Manifest,
    /// Whether the sequencers were asked for later exchanges and homes than these, and did not answer.
    pub(super) may_be_outdated: bool,
}

impl ClusterDir {
    pub(super) fn new(path: &Path, manifest: Manifest) -> anyhow::Result<Self> {
        Ok(Self { path: std::path::absolute(path)?, manifest, may_be_outdated: false })
    }

    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST).exists()
    }

    pub fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(
            path.join(MANIFEST).try_exists().unwrap_or(true),
            "no cluster in {0}; create one with `veil cluster up --dir {0}`",
            path.display()
        );
        Self::new(path, settings::read(&path.join(MANIFEST))?)
    }

    pub(super) fn save(&self) -> anyhow::Result<()> {
        self.copy_listing()?;
        self.update_directory()?;
        settings::write(&self.path.join(MANIFEST), &self.manifest)
    }

    /// Brings the file `name` up to date in each folder of that role which is at hand.
    pub(super) fn copy_to_folders(
        &self,
        role: Role,
        name: &str,
        contents: &[u8],
    ) -> anyhow::Result<()> {
        let folders = self.with_role(role).map(|node| self.node_dir(node));
        for path in folders.filter(|folder| folder.exists()).map(|folder| folder.join(name)) {
            if !std::fs::read(&path).is_ok_and(|old| old == contents) {
                durable::write(&path, contents)?;
            }
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the nodes run on this machine, from this directory.
    pub fn is_local(&self) -> bool {
        self.manifest.local
    }

    pub fn nodes(&self) -> &[Node] {
        &self.manifest.nodes
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes().iter().filter(move |node| node.role == role)
    }

    /// The members of the group that `node` belongs to, if it belongs to one.
    pub fn members<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Node> {
        self.nodes().iter().filter(|other| other.group().is_some() && other.group() == node.group())
    }

    pub fn member_urls(&self, node: &Node) -> Vec<NodeUrl> {
        self.members(node).filter_map(|member| member.url.clone()).collect()
    }

    /// The first member of each exchange.
    pub fn exchanges(&self) -> impl Iterator<Item = &Node> {
        self.with_role(Role::Exchange).filter(|node| node.joins.is_none())
    }

    pub fn node(&self, name: &str) -> anyhow::Result<&Node> {
        self.nodes().iter().find(|node| node.name == name).with_context(|| {
            let names: Vec<_> = self.nodes().iter().map(|node| node.name.as_str()).collect();
            format!("there is no node named {name}; the nodes are {}", names.join(", "))
        })
    }

    pub fn urls(&self, role: Role) -> Vec<NodeUrl> {
        self.with_role(role).filter_map(|node| node.url.clone()).collect()
    }

    pub fn genesis(&self) -> anyhow::Result<Genesis> {
        Ok(veil_api::read_genesis(&self.path.join(GENESIS))?)
    }

    /// Holds the node's configuration, its log and its `data`.
    pub fn node_dir(&self, node: &Node) -> PathBuf {
        self.path.join(&node.name)
    }

    pub fn data_dir(&self, node: &Node) -> PathBuf {
        self.node_dir(node).join(DATA)
    }

    pub(super) fn keys_dir(&self) -> PathBuf {
        self.path.join(KEYS)
    }

    /// The key that signs the ledger's admin calls.
    pub fn admin_key_path(&self) -> PathBuf {
        self.keys_dir().join(ADMIN_KEY)
    }

    /// The certificate for asking nodes about themselves.
    pub fn admin_identity(&self) -> Identity {
        Identity::in_dir(&self.keys_dir().join("admin"))
    }
}
