//! What the operator tells the sequencers' table of orders.

use anyhow::anyhow;
use futures::{StreamExt, TryStreamExt};
use tonic::Status;
use veil_api::orders::{OPERATOR_PATIENCE, OrdersClient, TableStatus};
use veil_market::{Era, Listing, OperatorCommand};
use veil_rpc::Role;

use super::dir::ClusterDir;
use super::market_rules::SavedRules;

const COMMANDS_AT_ONCE: usize = 64;

/// The table of a running cluster, as its admin reaches it.
pub struct OrderTable<'a> {
    cluster: &'a ClusterDir,
    sequencers: OrdersClient,
}

impl<'a> OrderTable<'a> {
    pub fn of(cluster: &'a ClusterDir) -> anyhow::Result<Self> {
        let urls = cluster.urls(Role::Sequencer);
        Ok(Self { cluster, sequencers: OrdersClient::new(&urls, &cluster.admin_identity())? })
    }

    pub async fn listing(&self) -> anyhow::Result<Listing> {
        Ok(self.sequencers.listing().await.map_err(unanswered)?.listing)
    }

    pub async fn operate(&self, command: OperatorCommand) -> anyhow::Result<()> {
        self.sequencers.operate(&command).await.map_err(|status| {
            anyhow!("the sequencers may not have the change ({}); run this again", status.message())
        })
    }

    /// Resumes or ends the suspended orders, and returns how many there were.
    pub async fn decide_break(&self, decision: fn(Era) -> OperatorCommand) -> anyhow::Result<u64> {
        let TableStatus { era, suspended } =
            self.sequencers.status(OPERATOR_PATIENCE).await.map_err(unanswered)?;
        self.operate(decision(era)).await?;
        Ok(suspended)
    }

    /// Logs the directory of exchanges, unless the log has a later one.
    pub async fn publish_directory(&self) -> anyhow::Result<()> {
        let directory = self.cluster.directory()?;
        if directory.revision > self.listing().await?.directory.revision {
            self.operate(OperatorCommand::Directory(directory)).await?;
        }
        Ok(())
    }

    /// Logs all that the cluster's directory has and the log lacks, as after a restore or an upgrade.
    pub async fn publish(&self) -> anyhow::Result<()> {
        let logged = self.listing().await?.rules;
        let SavedRules(mut lacking) = SavedRules::read(&self.cluster.market_rules_path())?;
        lacking.retain(|rules| !logged.contains(rules));
        futures::stream::iter(lacking)
            .map(|rules| Ok(OperatorCommand::Rules(rules)))
            .try_for_each_concurrent(COMMANDS_AT_ONCE, |command| self.operate(command))
            .await?;
        self.publish_directory().await
    }

    /// For a command that has changed the exchanges, and must also work while the cluster is down.
    pub(super) async fn announce_exchanges(&self) {
        let cluster = self.cluster;
        let mut sequencers = cluster.with_role(Role::Sequencer);
        // A local sequencer finds the change in its folder when it starts.
        if cluster.is_local() && sequencers.all(|node| cluster.pid(node).is_none()) {
            return;
        }
        if let Err(error) = self.publish_directory().await {
            notice!(
                "warning: the sequencers do not know of this change to the exchanges yet; run `veil \
                 cluster publish` once they lead. The cause: {error:#}"
            );
        }
    }
}

fn unanswered(status: Status) -> anyhow::Error {
    anyhow!("no leading sequencer answers ({}); see `veil cluster status`", status.message())
}
