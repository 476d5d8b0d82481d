//! Where a cluster's directory keeps each key and certificate.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use veil_api::custody::KeyKind;
use veil_disk::durable;
use veil_protocol::Charter;
use veil_rpc::{Authority, Fingerprint, Identity, Role, keyfile};

use super::dir::{ClusterDir, Node};
use super::host::Host;
use super::node_files::{DATA_KEY, OPERATOR_KEY, RECEIPT_KEY, UNSEALING_KEY};
use crate::node::succession::Predecessors;
use crate::node::{CONFIG, NodeConfig};
use crate::settings;

impl ClusterDir {
    /// Keeps other commands from changing or copying keys until the result is dropped.
    pub fn lock_keys(&self) -> anyhow::Result<File> {
        let folder = File::open(self.keys_dir())?;
        folder
            .try_lock()
            .context("another command is changing this cluster's keys; let it finish")?;
        Ok(folder)
    }

    pub fn authority_key_path(&self) -> PathBuf {
        self.keys_dir().join("authority.key")
    }

    /// The copy from which new nodes get theirs.
    pub fn key_path(&self, kind: KeyKind) -> PathBuf {
        self.keys_dir().join(match kind {
            KeyKind::Operator => OPERATOR_KEY,
            KeyKind::Receipt => RECEIPT_KEY,
            KeyKind::Unsealing => UNSEALING_KEY,
            KeyKind::Data => DATA_KEY,
        })
    }

    pub fn node_key_path(&self, node: &Node, kind: KeyKind) -> anyhow::Result<PathBuf> {
        let named = key_in(self.config(node)?, kind);
        Ok(self
            .node_dir(node)
            .join(named.with_context(|| format!("{} holds no such key", node.name))?))
    }

    /// Gives the node's folder all keys of each kind that its configuration names.
    pub(super) fn refresh_keys(&self, node: &Node) -> anyhow::Result<()> {
        for kind in [KeyKind::Operator, KeyKind::Receipt, KeyKind::Unsealing, KeyKind::Data] {
            match key_in(self.config(node)?, kind) {
                Some(path) if path.is_relative() || self.is_local() => {
                    keyfile::merge(&self.key_path(kind), &self.node_dir(node).join(path))?;
                }
                Some(path) => notice!(
                    "warning: copy {} to {} on the host of {}",
                    self.key_path(kind).display(),
                    path.display(),
                    node.name
                ),
                None => {}
            }
        }
        Ok(())
    }

    /// The builders, and the sequencers that run one. These hold the operator's key.
    pub fn building_nodes(&self) -> anyhow::Result<Vec<&Node>> {
        let mut nodes = Vec::from_iter(self.with_role(Role::Builder));
        for node in self.with_role(Role::Sequencer) {
            if matches!(self.config(node)?, NodeConfig::Sequencer(it) if it.operator_key.is_some())
            {
                nodes.push(node);
            }
        }
        Ok(nodes)
    }

    /// The sequencers whose machines also hold the operator's key. Loopback is one machine anyway.
    pub(super) fn sharing_keys(&self) -> anyhow::Result<Vec<&str>> {
        let host = |node: &Node| Host::with_port(&node.monitor).map(|(host, _)| host);
        let builders = self.building_nodes()?.into_iter().map(host);
        let builders = builders.collect::<Result<Vec<_>, _>>()?;
        let shares = |it: Host| !it.is_loopback() && builders.iter().any(|other| other.is(&it));
        let sequencers = self.with_role(Role::Sequencer).filter(|it| host(it).is_ok_and(shares));
        Ok(sequencers.map(|node| node.name.as_str()).collect())
    }

    pub fn warn_of_shared_keys(&self) -> anyhow::Result<()> {
        if let names @ [_, ..] = &self.sharing_keys()?[..] {
            notice!(
                "warning: the machines of {} hold both keys that settle a batch, so the thief of one \
                 could void receipts; run builders on two machines that have no sequencer",
                names.join(", ")
            );
        }
        Ok(())
    }

    pub fn identity(&self, node: &Node) -> anyhow::Result<Identity> {
        let Identity { certificate, key, authority } = match self.config(node)? {
            NodeConfig::Ledger(config) => config.identity,
            NodeConfig::Sequencer(config) => config.identity,
            NodeConfig::Builder(config) => config.identity,
            NodeConfig::Gateway(config) => config.identity,
            NodeConfig::Prover(config) => config.identity,
            NodeConfig::Exchange(config) => config.identity,
        };
        let [certificate, key, authority] =
            [certificate, key, authority].map(|path| self.node_dir(node).join(path));
        Ok(Identity { certificate, key, authority })
    }

    pub fn fingerprint(&self, node: &Node) -> anyhow::Result<Fingerprint> {
        Ok(self.identity(node)?.fingerprint()?)
    }

    /// Holds, for each node, the fingerprints of all its certificates while a new authority is not
    /// in force yet. Until then, each of them works.
    fn certificates_dir(&self) -> PathBuf {
        self.keys_dir().join("certificates")
    }

    /// Call it before the node can have the certificate.
    pub fn record_certificate(&self, node: &Node, certificate: &Fingerprint) -> anyhow::Result<()> {
        durable::create_dir(&self.certificates_dir())?;
        Ok(keyfile::add_or_create(&self.certificates_dir().join(&node.name), certificate)
            .map(drop)?)
    }

    /// For when a decree has voided all but each node's present certificate.
    pub fn forget_certificates(&self) -> anyhow::Result<()> {
        Ok(std::fs::remove_dir_all(self.certificates_dir())?)
    }

    /// Every certificate of the node that may still work under `charter`, the oldest first.
    pub fn fingerprints(&self, node: &Node, charter: &Charter) -> anyhow::Result<Vec<Fingerprint>> {
        let lineage = Authority::from_key_file(&self.authority_key_path())?.lineage();
        let is_in_force = lineage.len() == 1 || charter.authorities.first() == lineage.first();
        ensure!(
            is_in_force || self.certificates_dir().exists(),
            "a `rotate-key authority` did not finish, so {} may have certificates that are not on \
             record; run `veil operator rotate-key authority` first",
            node.name
        );
        self.certificates(node)
    }

    /// Those on record, from rotations and moves, and then its present one.
    pub(super) fn certificates(&self, node: &Node) -> anyhow::Result<Vec<Fingerprint>> {
        let path = self.certificates_dir().join(&node.name);
        let recorded = if path.exists() { keyfile::read_all(&path)? } else { Vec::new() };
        let (present, earlier) = (self.fingerprint(node)?, recorded.iter().rev().map(|it| **it));
        let mut all = Vec::from_iter(Predecessors::read(&self.identity(node)?)?.fingerprints());
        all.extend(Vec::from_iter(earlier.filter(|it| !all.contains(it))));
        Ok(all.into_iter().filter(|it| *it != present).chain([present]).collect())
    }

    /// Makes the nodes' URLs name `authority`.
    pub fn pin(&mut self, authority: &Authority) -> anyhow::Result<()> {
        for url in self.manifest.nodes.iter_mut().flat_map(|node| &mut node.url) {
            *url = authority.url(url.role(), url.address())?;
        }
        self.save()
    }

    pub(super) fn config(&self, node: &Node) -> anyhow::Result<NodeConfig> {
        let path = self.node_dir(node).join(CONFIG);
        let advice =
            format!("there is no {}; copy the folder of {} back", path.display(), node.name);
        ensure!(path.exists(), advice);
        settings::read(&path)
    }
}

fn key_in(config: NodeConfig, kind: KeyKind) -> Option<PathBuf> {
    match (config, kind) {
        (NodeConfig::Sequencer(config), KeyKind::Operator) => config.operator_key,
        (NodeConfig::Builder(config), KeyKind::Operator) => Some(config.operator_key),
        (NodeConfig::Sequencer(config), KeyKind::Receipt) => Some(config.receipt_key),
        (NodeConfig::Sequencer(config), KeyKind::Data) => Some(config.data_key),
        (NodeConfig::Gateway(config), KeyKind::Unsealing) => Some(config.unsealing_key),
        _ => None,
    }
}
