//! Bringing keys and certificates to a cluster's nodes, and to their folders in its directory.

use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::join_all;
use veil_api::custody::{CustodyClient, Delivery, KeyKind};
use veil_rpc::keyfile::{self, Secret};
use veil_rpc::{Authority, Credentials};

use super::dir::{ClusterDir, Node};
use super::quorum::Quorum;

/// A node that can reach the ledger hears of a decree at once.
const HEARING_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

pub struct Courier {
    pub cluster: ClusterDir,
    pub quorum: Quorum,
    /// The nodes that are not called. Their folders are still brought up to date.
    pub skipped: Vec<String>,
}

impl Courier {
    /// Also sends the earlier keys of the kind, in case a node has missed one.
    pub async fn hand_key(
        &self,
        nodes: &[&Node],
        kind: KeyKind,
        key: &Secret,
        in_use: bool,
    ) -> anyhow::Result<()> {
        let hand = async |node: &&Node| {
            let path = self.cluster.node_key_path(node, kind)?;
            for held in keyfile::add(&path, key, in_use)? {
                let in_use = in_use && held == *key;
                self.deliver(node, &Delivery::Key { kind, secret: *held, in_use }).await?;
            }
            Ok(())
        };
        join_all(nodes.iter().map(hand)).await.into_iter().collect()
    }

    pub async fn hand_identities(
        &self,
        nodes: &[&Node],
        authority: &Authority,
    ) -> anyhow::Result<()> {
        let hand = async |node: &&Node| {
            let (own, new) =
                (self.cluster.identity(node)?, authority.certify(node.role, &node.name)?);
            let Credentials { key, certificates } = new.clone();
            self.cluster.record_certificate(node, &own.fingerprint()?)?;
            self.cluster.record_certificate(node, &new.fingerprint()?)?;
            // The node comes first, so that its folder never names a certificate that it lacks.
            self.deliver(node, &Delivery::Identity { key: key.to_vec(), certificates }).await?;
            own.renew(&new)?;
            Ok(authority.introduce_to(&own)?)
        };
        join_all(nodes.iter().map(hand)).await.into_iter().collect()
    }

    /// Returns once the nodes judge certificates by the latest charter, and their folders do too.
    pub async fn spread_trust(&self) -> anyhow::Result<()> {
        let trust = veil_api::ledger::trust_in(&*self.quorum.charter().await?);
        self.cluster.admin_identity().adopt(&trust)?;
        let inform = async |node: &Node| {
            if let Some(client) = self.client(node)? {
                let heard = async {
                    while !client.revision().await.is_ok_and(|it| it >= trust.revision) {
                        tokio::time::sleep(POLL).await;
                    }
                };
                if tokio::time::timeout(HEARING_PATIENCE, heard).await.is_err() {
                    notice!("warning: {} will learn of this once it reaches the ledger", node.name);
                }
            }
            Ok(self.cluster.identity(node)?.adopt(&trust)?)
        };
        join_all(self.cluster.nodes().iter().map(inform)).await.into_iter().collect()
    }

    async fn deliver(&self, node: &Node, delivery: &Delivery) -> anyhow::Result<()> {
        let Some(client) = self.client(node)? else { return Ok(()) };
        let delivered = client.deliver(delivery, &self.quorum.approve(delivery)).await;
        delivered.map_err(|status| anyhow!("{}", status.message())).with_context(|| {
            format!(
                "{0} did not take its new key; bring it back and run this again, or leave it out \
                 with --without {0}",
                node.name
            )
        })
    }

    /// `None` for a node that is not to be called. A local one that is down reads its folder later.
    fn client(&self, node: &Node) -> anyhow::Result<Option<CustodyClient>> {
        let is_down = self.cluster.is_local() && self.cluster.pid(node).is_none();
        let url = node.url.as_ref().filter(|_| !is_down && !self.skipped.contains(&node.name));
        Ok(url.map(|url| CustodyClient::new(url, &self.cluster.admin_identity())).transpose()?)
    }
}
