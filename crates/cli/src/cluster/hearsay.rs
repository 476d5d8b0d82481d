//! What other nodes say of those that do not answer here.
//!
//! A firewall or a broken link silences a node just as its death does. Only another node can tell them apart.

use std::time::Duration;

use futures::future::join_all;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::timeout;
use veil_api::gateway::GatewayClient;
use veil_replication::Need;
use veil_rpc::Role;

use super::dir::{ClusterDir, Node};

const PATIENCE: Duration = Duration::from_secs(2);

/// A part of a gateway's `/api/state`.
#[derive(Deserialize)]
struct Page {
    nodes: Vec<Sighting>,
    /// `None` unless a majority of the ledger answers the gateway.
    ledger: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Sighting {
    name: String,
    condition: String,
}

/// The nodes as the gateways that answer see them.
pub(super) struct Sightings(Vec<Sighting>);

impl Sightings {
    pub async fn of(cluster: &ClusterDir) -> Self {
        let pages = join_all(cluster.with_role(Role::Gateway).map(page_of)).await;
        Self(pages.into_iter().flatten().flat_map(|page| page.nodes).collect())
    }

    /// `None` if no gateway says.
    pub fn runs(&self, node: &Node) -> Option<bool> {
        self.0.iter().filter(|it| it.name == node.name).map(|it| it.condition != "down").max()
    }
}

async fn page_of(gateway: &Node) -> Option<Page> {
    let reply = veil_monitor::fetch(&gateway.monitor, "/api/state", None).await.ok()?;
    serde_json::from_str(&reply.text).ok()
}

/// A node that is being served by a majority of the group of `role`. Its word can be a few seconds old.
pub(super) async fn client_of(cluster: &ClusterDir, role: Role) -> Option<String> {
    let asked = cluster
        .nodes()
        .iter()
        .map(async |node| is_served(cluster, node, role).await?.then(|| node.name.clone()));
    join_all(asked).await.into_iter().flatten().next()
}

async fn is_served(cluster: &ClusterDir, node: &Node, by: Role) -> Option<bool> {
    let (url, admin) = (node.url.as_ref()?, cluster.admin_identity());
    match (by, node.role) {
        (Role::Ledger, Role::Gateway) => Some(page_of(node).await?.ledger.is_some()),
        (Role::Ledger, Role::Sequencer) => {
            let status = veil_replication::status_of(url, &admin).await.ok()?;
            Some(status.leadership.ready && !status.lacks.contains(Need::Ledger))
        }
        (Role::Sequencer, Role::Gateway) => {
            let gateway = GatewayClient::new(std::slice::from_ref(url)).ok()?;
            Some(timeout(PATIENCE, gateway.status()).await.ok()?.ok()?.leader)
        }
        (Role::Sequencer, Role::Exchange) => {
            Some(veil_api::trading::status_of(url, &admin).await?.round_trip_micros.is_some())
        }
        _ => None,
    }
}
