//! Where a cluster's directory keeps each key and certificate.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, bail};
use veil_api::custody::KeyKind;
use veil_rpc::{Authority, Fingerprint, Identity, Role};

use super::dir::{ClusterDir, Node};
use super::node_files::{DATA_KEY, OPERATOR_KEY, RECEIPT_KEY, UNSEALING_KEY};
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

    /// The copy from which new nodes get theirs. The data key is that of the sequencers.
    pub fn key_path(&self, kind: KeyKind) -> PathBuf {
        self.keys_dir().join(match kind {
            KeyKind::Operator => OPERATOR_KEY,
            KeyKind::Receipt => RECEIPT_KEY,
            KeyKind::Unsealing => UNSEALING_KEY,
            KeyKind::Data => DATA_KEY,
        })
    }

    pub fn node_key_path(&self, node: &Node, kind: KeyKind) -> anyhow::Result<PathBuf> {
        Ok(self.node_dir(node).join(match (self.config(node)?, kind) {
            (
                NodeConfig::Sequencer(veil_sequencer::Config { operator_key: Some(key), .. }),
                KeyKind::Operator,
            ) => key,
            (NodeConfig::Builder(config), KeyKind::Operator) => config.operator_key,
            (NodeConfig::Sequencer(config), KeyKind::Receipt) => config.receipt_key,
            (NodeConfig::Sequencer(config), KeyKind::Data) => config.data_key,
            (NodeConfig::Gateway(config), KeyKind::Unsealing) => config.unsealing_key,
            (NodeConfig::Exchange(config), KeyKind::Data) => config.data_key,
            _ => bail!("{} holds no such key", node.name),
        }))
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

    /// Makes the nodes' URLs name `authority`.
    pub fn pin(&mut self, authority: &Authority) -> anyhow::Result<()> {
        for url in self.manifest.nodes.iter_mut().flat_map(|node| &mut node.url) {
            *url = authority.url(url.role(), url.address())?;
        }
        self.save()
    }

    fn config(&self, node: &Node) -> anyhow::Result<NodeConfig> {
        let path = self.node_dir(node).join(CONFIG);
        let text = std::fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}; copy the folder of {} back there", path.display(), node.name)
        })?;
        settings::from_text(&text).with_context(|| format!("in {}", path.display()))
    }
}
