//! The copies of the list of nodes that the gateways keep, for their pages, wallets and Prometheus.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use veil_api::nodes::NodeList;
use veil_api::nodes::nodes_client::NodesClient;
use veil_explorer::{LISTING_FILE, Listed, Listing};
use veil_rpc::Role;

use super::dir::{ClusterDir, Node};

const PATIENCE: Duration = Duration::from_secs(3);

impl ClusterDir {
    pub(super) fn listing(&self) -> Listing {
        let listed = |node: &Node| Listed {
            name: node.name.clone(),
            role: node.role,
            url: node.url.clone(),
            monitor: node.monitor.clone(),
            group: node.group().map(String::from),
            certificate: self.fingerprint(node).ok(),
        };
        let nodes = self.nodes().iter().map(listed).collect();
        Listing {
            nodes,
            removed: self.manifest.removed.clone(),
            gateway_changes: self.manifest.gateway_changes.clone(),
        }
    }

    /// For `nodes` that are being added or removed.
    pub(super) fn note_changed_gateways(&mut self, nodes: &[Node]) {
        let urls =
            nodes.iter().flat_map(|node| &node.url).filter(|url| url.role() == Role::Gateway);
        self.manifest.gateway_changes.extend(urls.map(|url| url.address().to_owned()));
    }

    fn added_gateways(&self) -> Vec<String> {
        let addresses = self.urls(Role::Gateway).into_iter().map(|url| url.address().to_owned());
        addresses.filter(|address| self.manifest.gateway_changes.contains(address)).collect()
    }

    /// Sends the list to each gateway and ledger replica but the `added`, whose folders have it.
    pub(super) async fn send_listing(&self, added: &[Node]) -> anyhow::Result<()> {
        let list = NodeList {
            json: serde_json::to_vec(&self.listing())?.into(),
            added_gateways: self.added_gateways(),
        };
        let send = async |node: &Node| {
            let channel =
                veil_rpc::channel(node.url.as_ref()?, Some(&self.admin_identity())).ok()?;
            timeout(PATIENCE, NodesClient::new(channel).store(list.clone())).await.ok()?.ok()
        };
        let is_old = |node: &&Node| added.iter().all(|new| new.name != node.name);
        let needs_it = |node: &&Node| {
            node.role == Role::Gateway
                || (node.role == Role::Ledger && !self.manifest.gateway_changes.is_empty())
        };
        join_all(self.nodes().iter().filter(needs_it).filter(is_old).map(async |node| {
            // A local one that is down reads its folder when it starts.
            if (!self.is_local() || self.pid(node).is_some()) && send(node).await.is_none() {
                notice!(
                    "warning: {} did not get the new list of nodes; run `veil cluster publish` once it is up",
                    node.name
                );
            }
        }))
        .await;
        Ok(())
    }

    /// Brings the copy in each gateway's folder up to date. A running gateway reads it again by itself.
    pub(super) fn copy_listing(&self) -> anyhow::Result<()> {
        if !self.manifest.gateway_changes.is_empty() {
            let lines = self.added_gateways().join("\n");
            self.copy_to_folders(Role::Ledger, veil_ledger::GATEWAYS_FILE, lines.as_bytes())?;
        }
        self.copy_to_folders(Role::Gateway, LISTING_FILE, &serde_json::to_vec(&self.listing())?)
    }
}
