//! The cluster's list of nodes, of which each gateway has a copy for its page.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use veil_market::Directory;
use veil_protocol::Charter;
use veil_rpc::{Fingerprint, Member, NodeUrl, Role, Stage};

/// Its file is beside the gateway's genesis file.
pub const LISTING_FILE: &str = "nodes.json";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub nodes: Vec<Listed>,
    /// The names of retired nodes.
    pub removed: Vec<String>,
    /// A gateway's address for each time that one was added or removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateway_changes: Vec<String>,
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
    pub fn parse(json: &[u8]) -> io::Result<Self> {
        Ok(serde_json::from_slice(json)?)
    }

    /// The gateways that have come or gone, as a wallet's directory takes them. Each change counts as
    /// a move, so that the later of two lists wins.
    pub fn changed_gateways(&self) -> Vec<Member> {
        let member = |address: &String| {
            let mut urls = self.nodes.iter().flat_map(|node| &node.url);
            let is_listed = urls.any(|url| url.role() == Role::Gateway && url.address() == address);
            let changes = self.gateway_changes.iter().filter(|changed| *changed == address);
            let stage = if is_listed { Stage::Joined } else { Stage::Left };
            Member {
                address: address.clone(),
                former: changes.cloned().collect(),
                stage: stage.into(),
            }
        };
        BTreeSet::from_iter(&self.gateway_changes).into_iter().map(member).collect()
    }

    /// The nodes' monitors, in the form of Prometheus's HTTP service discovery. The labels tell
    /// the alerts what should be at each address, even if it has never answered.
    pub(crate) fn targets(&self) -> serde_json::Value {
        let target = |node: &Listed| {
            let group = node.group.as_deref().unwrap_or_default();
            serde_json::json!({
                "targets": [node.monitor],
                "labels": { "node_role": node.role.name(), "node_group": group },
            })
        };
        self.nodes.iter().map(target).collect()
    }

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
        Self { nodes: urls.iter().enumerate().map(listed).collect(), ..Self::default() }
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
