//! The copies of the list of nodes that the gateways' pages go by.

use veil_explorer::{LISTING_FILE, Listed, Listing};
use veil_rpc::Role;

use super::dir::{ClusterDir, Node};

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
        Listing { nodes, removed: self.manifest.removed.clone() }
    }

    /// Brings the copy in each gateway's folder up to date. A running gateway reads it again by itself.
    pub(super) fn copy_listing(&self) -> anyhow::Result<()> {
        self.copy_to_folders(Role::Gateway, LISTING_FILE, &serde_json::to_vec(&self.listing())?)
    }
}
