//! The cluster's list of nodes, of which each gateway has a copy for its page.

use serde::{Deserialize, Serialize};
use veil_market::Directory;
use veil_protocol::Charter;
use veil_rpc::{Fingerprint, NodeUrl, Role};

/// Its file is beside the gateway's genesis file.
pub const LISTING_FILE: &str = "nodes.json";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub nodes: Vec<Listed>,
    /// The names of retired nodes.
    pub removed: Vec<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub role: Role,
    /// Provers take no calls.
    pub url: Option<NodeUrl>,
    /// The `HOST:PORT` of its health checks.
    pub monitor: String,
    /// The group that it belongs to: `ledger`, `sequencer`, or an exchange's name.
    pub group: Option<String>,
    /// Its certificate when the list was written, if that was at hand.
    pub certificate: Option<Fingerprint>,
}

impl Listing {
    /// For a gateway that has no copy. It knows only the replicas that it calls.
    pub(crate) fn of_replicas(urls: &[NodeUrl]) -> Self {
        let listed = |(position, url): (usize, &NodeUrl)| {
            let role = url.role();
            let number = urls[..position].iter().filter(|other| other.role() == role).count();
            Listed {
                name: format!("{role}-{number}"),
                role,
                url: Some(url.clone()),
                monitor: String::new(),
                group: Some(role.name().into()),
                certificate: None,
            }
        };
        Self { nodes: urls.iter().enumerate().map(listed).collect(), removed: Vec::new() }
    }

    /// The log knows where the exchanges' members are now, so the list need not be copied for a move.
    pub(crate) fn follow_members(&mut self, directory: &Directory) {
        for member in directory.exchanges.values().flatten() {
            let listed = self.nodes.iter_mut().filter(|node| node.name == member.name);
            for url in listed.flat_map(|node| &mut node.url) {
                if let Ok(moved) = NodeUrl::new(Role::Exchange, &member.address, url.authority()) {
                    *url = moved;
                }
            }
        }
    }

    /// Takes out the nodes that have been retired since the copy was made. A replica that has moved
    /// has a revoked certificate too, but a group is retired only whole.
    pub(crate) fn retire(&mut self, charter: &Charter) {
        let is_revoked = |node: &Listed| {
            node.certificate.is_some_and(|own| charter.revoked_certificates.contains(&own))
        };
        let is_retired = |node: &&Listed| match node.role {
            Role::Ledger | Role::Sequencer => false,
            Role::Exchange => {
                self.nodes.iter().filter(|other| other.group == node.group).all(is_revoked)
            }
            _ => is_revoked(node),
        };
        self.removed.extend(self.nodes.iter().filter(is_retired).map(|node| node.name.clone()));
        self.nodes.retain(|node| !self.removed.contains(&node.name));
    }
}
