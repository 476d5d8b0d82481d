//! What the operator tells the sequencers' table of orders.

use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use tonic::{Code, Status};
use veil_api::ledger::LedgerClient;
use veil_api::orders::{OPERATOR_PATIENCE, OrdersClient, TableStatus};
use veil_market::{Listing, OperatorCommand, Rules, Time};
use veil_protocol::Token;
use veil_rpc::Role;

use super::dir::ClusterDir;
use super::market_rules::{SavedRules, Tokens};

const COMMANDS_AT_ONCE: usize = 64;
/// For a command that must also work while the sequencers are down. It covers an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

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
        self.sequencers.operate(&command).await.map_err(unconfirmed)
    }

    pub async fn status(&self) -> anyhow::Result<TableStatus> {
        self.sequencers.status(OPERATOR_PATIENCE).await.map_err(unanswered)
    }

    /// Resumes the orders that a planned stop has suspended, and returns how many they were.
    pub async fn resume_suspended(&self) -> anyhow::Result<u64> {
        let TableStatus { era, suspended } = self.status().await?;
        if suspended == 0 {
            return Ok(0);
        }
        match self.sequencers.operate(&OperatorCommand::Resume(era)).await {
            Ok(()) => Ok(suspended),
            Err(status) if status.code() == Code::FailedPrecondition => bail!(
                "the operator cannot resume suspended orders, of which there are {suspended}, as {}. \
                 Each owner can run `veil wallet orders --resume ID`, or `veil operator orders end` ends all",
                status.message()
            ),
            Err(status) => Err(unconfirmed(status)),
        }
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
        let _turn = self.cluster.lock_markets().await?;
        // It comes first, as the rules may need the ledger too.
        self.publish_directory().await?;
        self.reconcile(None).await
    }

    /// Logs `saved` whatever the log has, and makes it the directory's copy again.
    pub(super) async fn impose(&self, saved: &SavedRules) -> anyhow::Result<()> {
        let _turn = self.cluster.lock_markets().await?;
        let logged = self.listing().await?.rules;
        let mut lacking = saved.among(&self.tokens(saved, &logged).await?);
        lacking.retain(|rules| !logged.contains(rules));
        if lacking.is_empty() {
            return Ok(());
        }
        self.log_rules(lacking).await?;
        notice!("The markets now have the rules that this directory had before the restore.");
        Ok(saved.write(&self.cluster.market_rules_path())?)
    }

    async fn log_rules(&self, markets: Vec<Rules>) -> anyhow::Result<()> {
        futures::stream::iter(markets)
            .map(|rules| Ok(OperatorCommand::Rules(rules)))
            .try_for_each_concurrent(COMMANDS_AT_ONCE, |command| self.operate(command))
            .await
    }

    /// Gives the later rules to both the log and the cluster's directory, if the log tells its time.
    /// The caller locks the markets.
    pub async fn reconcile_rules(&self) -> anyhow::Result<()> {
        if self.sequencers.rules_time().await.map_err(unanswered)?.is_none() {
            return Ok(());
        }
        self.reconcile(None).await
    }

    /// Reconciles the rules of a chain that is getting all of `tokens`, and had only the first `established`.
    pub async fn reconcile_rules_for(
        &self,
        tokens: &[Token],
        established: usize,
    ) -> anyhow::Result<()> {
        self.reconcile(Some(Tokens { all: tokens.into(), established })).await
    }

    async fn reconcile(&self, tokens: Option<Tokens>) -> anyhow::Result<()> {
        let path = self.cluster.market_rules_path();
        let saved = SavedRules::read(&path)?;
        let (mut set_at, mut logged) = self.rules().await?;
        let tokens = match tokens {
            Some(tokens) => tokens,
            None => match self.tokens(&saved, &logged).await {
                // The ledger is needed only to find the tokens of rules that the log lacks.
                Err(_) if saved.as_set().iter().all(|rules| logged.contains(rules)) => {
                    return Ok(());
                }
                tokens => tokens?,
            },
        };
        let lacking = saved.lacking(&logged, set_at, &tokens);
        if !lacking.is_empty() {
            let halts = lacking.iter().filter(|rules| rules.halted);
            for market in halts.filter_map(|rules| tokens.symbols(rules)) {
                notice!("Halting {}, as this directory has it halted.", market.join("/"));
            }
            self.log_rules(lacking).await?;
            (set_at, logged) = self.rules().await?;
        }
        let overruled = saved.among(&tokens).into_iter().filter(|rules| !logged.contains(rules));
        for market in overruled.filter_map(|rules| tokens.symbols(&rules)).map(|it| it.join("/")) {
            notice!(
                "warning: this directory had other rules for {market} than the sequencers, and has \
                 taken theirs; see `veil operator market {market}`"
            );
        }
        for market in saved.unclaimed(&tokens).filter_map(|rules| tokens.symbols(&rules)) {
            notice!(
                "warning: a restore has left rules that may be meant for {0}, and only a halt among \
                 them is kept; see `veil operator market {0}`",
                market.join("/")
            );
        }
        let latest = saved.level_with(&logged, set_at, &tokens);
        if latest != saved && !logged.is_empty() {
            latest.write(&path)?;
        }
        Ok(())
    }

    /// Copies the log's rules, once the caller has reconciled them, and then logged `changed`.
    pub async fn save_rules(&self, changed: Rules) -> anyhow::Result<()> {
        let path = self.cluster.market_rules_path();
        let (saved, (set_at, logged)) = (SavedRules::read(&path)?, self.rules().await?);
        if set_at.is_none() {
            // The copy may have the later rules of the other markets.
            let mut markets = saved.as_set();
            markets.retain(|rules| rules.market.pair() != changed.market.pair());
            markets.push(changed);
            return Ok(SavedRules::undated(markets).write(&path)?);
        }
        let tokens = self.tokens(&saved, &logged).await?;
        Ok(saved.level_with(&logged, set_at, &tokens).write(&path)?)
    }

    /// The time is read first, so that no rules pass for later than they are.
    async fn rules(&self) -> anyhow::Result<(Option<Time>, Vec<Rules>)> {
        Ok((self.sequencers.rules_time().await.map_err(unanswered)?, self.listing().await?.rules))
    }

    /// It asks the ledger only if the rules go beyond the genesis, as that may be down.
    async fn tokens(&self, saved: &SavedRules, logged: &[Rules]) -> anyhow::Result<Tokens> {
        let first = Tokens::new(self.cluster.genesis()?.tokens);
        if !saved.goes_beyond(&first) && logged.iter().all(|rules| first.cover(rules)) {
            return Ok(first);
        }
        let status = LedgerClient::new(&self.cluster.urls(Role::Ledger), None)?.status().await?;
        Ok(Tokens::new([&first.all[..], &status.charter.listed].concat()))
    }

    /// Orders go where the log says, so it must have just the exchanges that the status has looked at.
    pub(super) async fn ensure_homes(&self) -> anyhow::Result<()> {
        let (listed, logged) = (self.cluster.listed_exchanges()?, self.listing().await?.directory);
        ensure!(
            listed.keys().eq(logged.exchanges.keys()),
            "the sequencers know of other exchanges than cluster.toml has; run `veil cluster publish` \
             from the latest copy of the cluster's directory"
        );
        ensure!(!listed.is_empty(), "the cluster has no exchange; add one with `veil cluster add`");
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        let mut sequencers = self.cluster.with_role(Role::Sequencer);
        self.cluster.is_local() && sequencers.all(|node| self.cluster.pid(node).is_none())
    }

    /// For a command that has changed the exchanges, and must also work while the cluster is down.
    pub(super) async fn announce_exchanges(&self) {
        // A local sequencer finds the change in its folder when it starts.
        if self.is_stopped() {
            return;
        }
        let announced = async {
            self.cluster.adopt_directory(self.listing().await?.directory)?;
            self.publish_directory().await
        };
        if let Err(error) = announced.await {
            notice!(
                "warning: the sequencers do not know of this change to the exchanges yet; run `veil \
                 cluster publish` once they lead. The cause: {error:#}"
            );
        }
    }
}

impl ClusterDir {
    /// For a command that will change the exchanges. Its change must not undo whatever this copy of
    /// the cluster's directory lacks.
    pub(super) async fn catch_up_directory(&mut self) -> anyhow::Result<()> {
        let table = OrderTable::of(self)?;
        if table.is_stopped() {
            return Ok(());
        }
        match tokio::time::timeout(LEADER_PATIENCE, table.listing()).await {
            Ok(Ok(listing)) => self.adopt_directory(listing.directory)?,
            _ => self.may_be_outdated = true,
        }
        Ok(())
    }
}

fn unconfirmed(status: Status) -> anyhow::Error {
    anyhow!("the sequencers may not have the change ({}); run this again", status.message())
}

fn unanswered(status: Status) -> anyhow::Error {
    anyhow!("no leading sequencer answers ({}); see `veil cluster status`", status.message())
}
