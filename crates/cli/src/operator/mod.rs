//! `veil operator`: governs a running chain.

mod market;
mod orders;
mod rotation;

use anyhow::Context;
use serde_json::json;
use veil_api::ledger::LedgerClient;
use veil_chain::{Call, Decree, FEE_NOTICE_BLOCKS, Refusal};
use veil_protocol::{Address, Asset, Fee, Height, RulesVersion, Token};
use veil_rpc::release::THIRD_LEVEL;
use veil_wallet::Rollup;

use self::rotation::Key;
use crate::cluster::{
    ClusterDir, Courier, GovernorKeys, OrderTable, Quorum, reach_format_level, terms,
};
use crate::ledger::pay_from_faucet;
use crate::{Output, Target};

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    governor: GovernorKeys,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the bond, the operator's funds, the fees that it has earned, and the fee.
    Status,
    /// Add a token. It can never be taken off the list.
    ListToken {
        /// Up to 32 letters and digits.
        symbol: String,
        /// The digits after the point in its amounts, up to 19.
        #[arg(long, value_name = "N")]
        decimals: u8,
    },
    /// Announce a new flat fee, which starts 50 blocks later.
    SetFee {
        /// For each action, in FEE. A fill's taker pays it, and the two sides of a direct swap share it.
        #[arg(value_parser = terms::parse_fee)]
        amount: Fee,
    },
    /// Set a market's tick, lot, least value and home exchange, or halt it.
    Market(market::Command),
    /// Resume or end the orders that were suspended when the sequencers stopped, or correct the orders' date.
    #[command(subcommand)]
    Orders(orders::Command),
    /// Add fee tokens from the faucet to the bond, for good.
    Bond {
        /// In FEE.
        amount: String,
    },
    /// Pay out the fees that have been earned.
    Collect {
        /// An account that starts with `veil1`.
        #[arg(long, value_name = "ACCOUNT")]
        to: Address,
    },
    /// Give a chain of an earlier release the latest rules.
    Upgrade,
    /// Replace a key on every node that holds it, while the cluster goes on trading.
    RotateKey {
        key: Key,
        /// A node that cannot be reached. Copy its folder's `keys` to it before it starts again.
        #[arg(long, value_name = "NAME")]
        without: Vec<String>,
    },
}

/// A chain that is being governed.
struct Session<'a> {
    command: &'a Command,
    ledger: LedgerClient,
    rollup: Rollup,
    output: Output,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let ledger = LedgerClient::new(&self.target.ledger_urls()?, None)?;
        let rollup = Rollup::new(ledger.genesis().await?);
        let session = Session { command: &self, ledger, rollup, output };
        match &self.action {
            Action::Status => session.status().await,
            Action::ListToken { symbol, decimals } => session.list_token(symbol, *decimals).await,
            Action::SetFee { amount } => session.set_fee(*amount).await,
            Action::Market(market) => session.market(market).await,
            Action::Orders(orders) => {
                orders.run(&self.cluster()?, &session.ledger, session.governor(), output).await
            }
            Action::Bond { amount } => session.add_bond(amount).await,
            Action::Collect { to } => session.collect(*to).await,
            Action::Upgrade => session.upgrade().await,
            Action::RotateKey { key, without } => session.rotate(*key, without).await,
        }
    }

    fn cluster(&self) -> anyhow::Result<ClusterDir> {
        let dir = self.target.cluster.as_ref();
        ClusterDir::open(dir.context("this needs the cluster's directory: give --cluster DIR")?)
    }
}

impl Session<'_> {
    async fn market(&self, market: &market::Command) -> anyhow::Result<()> {
        if self.command.target.exchange.is_some() && market.changes_rules() {
            notice!(
                "warning: a market has the same rules at every exchange, so --exchange has no effect"
            );
        }
        let rollup = self.rollup.at(&self.ledger.status().await?);
        market.run(&self.command.cluster()?, &rollup, self.output).await
    }

    async fn status(&self) -> anyhow::Result<()> {
        let status = self.ledger.status().await?;
        let (charter, height) = (&status.charter, status.finalized.height);
        let (bond, fee) = (self.amount(status.finalized.bond), self.fee(charter.fee_at(height)));
        let (funds, earned) = (self.amount(status.operator_funds), self.amount(status.fees_earned));
        let next = charter.fee_change_after(height).map(|(from, fee)| (from, self.fee(fee)));
        let coming = next.as_ref().map(|(from, fee)| format!(", and {fee} FEE from block {from}"));
        let text = format!(
            "bond         {bond} FEE\nfunds        {funds} FEE\nfees earned  {earned} FEE\n\
             fee          {fee} FEE{}",
            coming.unwrap_or_default()
        );
        let report = json!({
            "bond": bond,
            "funds": funds,
            "fees_earned": earned,
            "fee": fee,
            "next_fee": next.map(|(from, fee)| json!({ "fee": fee, "from_block": from })),
            "operator_key": charter.operator.to_string(),
            "receipt_key": charter.receipt_key.to_string(),
            "sealing_key": charter.sealing_key.to_string(),
            "rules_since_block": charter.since(RulesVersion::Second),
            "third_rules_since_block": charter.since(RulesVersion::Third),
            "fourth_rules_since_block": charter.since(RulesVersion::Fourth),
            "fifth_rules_since_block": charter.since(RulesVersion::Fifth),
            "sixth_rules_since_block": charter.since(RulesVersion::Sixth),
            "seventh_rules_since_block": charter.since(RulesVersion::Seventh),
        });
        self.output.print(&report, text)
    }

    async fn list_token(&self, symbol: &str, decimals: u8) -> anyhow::Result<()> {
        let token = terms::token(symbol, decimals)?;
        let governor = self.governor().await?;
        // So that a run which was interrupted can be repeated.
        if !self.ledger.status().await?.charter.listed.contains(&token) {
            self.list_with_rules(&token, &governor).await?;
        }
        let report = json!({ "symbol": token.symbol, "decimals": decimals });
        self.output.print(&report, format!("Listed {}, with {decimals} decimals.", token.symbol))
    }

    /// After a restore has undone a listing, the token's number may have another's rules, and its own
    /// may be waiting for it. They are put right first, so that its markets never open without them.
    async fn list_with_rules(&self, token: &Token, governor: &Quorum) -> anyhow::Result<()> {
        let tokens =
            async || anyhow::Ok(self.rollup.at(&self.ledger.status().await?).tokens().to_vec());
        let (before, decree) = (tokens().await?, Decree::ListToken(token.clone()));
        let is_new = Token::find(&before, &token.symbol).is_none();
        match self.command.target.cluster.as_deref().map(ClusterDir::open).transpose()? {
            Some(cluster) if is_new && cluster.has_rules_beyond(&before)? => {
                let (table, turn) = (OrderTable::of(&cluster)?, cluster.lock_markets().await?);
                let expected = [&before[..], std::slice::from_ref(token)].concat();
                table.reconcile_rules_for(&expected, before.len()).await?;
                drop(turn);
                governor.enact(decree).await?;
                let listed = tokens().await?;
                // Another listing may have come first.
                if listed != expected {
                    let _turn = cluster.lock_markets().await?;
                    table.reconcile_rules_for(&listed, before.len()).await?;
                }
                Ok(())
            }
            _ => governor.enact(decree).await.map(drop),
        }
    }

    async fn set_fee(&self, fee: Fee) -> anyhow::Result<()> {
        let from = self.governor().await?.enact(Decree::SetFee(fee)).await? + FEE_NOTICE_BLOCKS;
        let fee = self.fee(fee);
        let text = format!("The fee will be {fee} FEE once block {from} is final.");
        self.output.print(&json!({ "fee": fee, "from_block": from }), text)
    }

    async fn add_bond(&self, amount: &str) -> anyhow::Result<()> {
        let funds = self.rollup.funds(amount, self.rollup.symbol(Asset::FEE))?;
        pay_from_faucet(&self.ledger, funds, Call::Bond(funds.amount)).await?;
        let bond = self.amount(self.ledger.status().await?.finalized.bond);
        self.output.print(&json!({ "bond": bond }), format!("The bond is now {bond} FEE."))
    }

    async fn collect(&self, payee: Address) -> anyhow::Result<()> {
        let governor = self.governor().await?;
        let collected = loop {
            let amount = self.ledger.status().await?.fees_earned;
            match governor.try_to_enact(Decree::Collect { to: payee.0, amount }).await? {
                // A reorg undid some, or they went to pay for posts.
                Err(Refusal::NotEarned) => {}
                outcome => break outcome.map(|_| amount).context("nothing was paid")?,
            }
        };
        let collected = self.amount(collected);
        let report = json!({ "collected": collected, "to": payee.to_string() });
        self.output.print(&report, format!("Paid {collected} FEE to {payee}."))
    }

    /// A chain that has them already is left as it is, so an interrupted run can be repeated.
    async fn upgrade(&self) -> anyhow::Result<()> {
        self.await_governor().await?;
        // The markets' rules come first, so that a halted market never takes an order.
        if let Err(error) = self.publish().await {
            notice!(
                "warning: the sequencers may lack the exchanges and the markets' rules; run `veil \
                 cluster publish`. The cause: {error:#}"
            );
        }
        let since = match self.ledger.status().await?.charter.since(RulesVersion::Seventh) {
            Some(since) => since,
            None => self.start_seventh_rules().await?,
        };
        // The nodes' folders need not be at hand for this command.
        if let Ok(cluster) = self.command.cluster() {
            cluster.warn_of_shared_keys().ok();
        }
        let text = format!("The chain has the seventh rules, from block {since}.");
        self.output.print(&json!({ "from_block": since }), text)
    }

    /// A node of 0.6.0 cannot read these rules, so the format level must first rule such nodes out.
    async fn start_seventh_rules(&self) -> anyhow::Result<Height> {
        let governor = self.governor().await?;
        let starting = async {
            if self.command.target.cluster.is_some() {
                reach_format_level(&self.command.cluster()?, THIRD_LEVEL).await?;
            }
            governor.enact(Decree::SeventhRules).await
        };
        let started = starting.await;
        // An older chain may not trade at all until it has newer rules, and those need no level.
        if started.is_err() && governor.charter().await?.version() < RulesVersion::Sixth {
            governor.enact(Decree::SixthRules).await?;
        }
        started.context("the chain has the sixth rules, but may lack the seventh; run this again")
    }

    /// A chain of the first rules gets its governor when its cluster comes up, which may be just now.
    async fn await_governor(&self) -> anyhow::Result<()> {
        for _ in 0..4 * veil_chain::FINALITY_DEPTH {
            if self.ledger.status().await?.charter.governor.is_some() {
                break;
            }
            tokio::time::sleep(self.rollup.genesis().block_time()).await;
        }
        Ok(())
    }

    async fn publish(&self) -> anyhow::Result<()> {
        OrderTable::of(&self.command.cluster()?)?.publish().await
    }

    async fn rotate(&self, key: Key, without: &[String]) -> anyhow::Result<()> {
        let cluster = self.command.cluster()?;
        without.iter().try_for_each(|name| cluster.node(name).map(drop))?;
        let lock = cluster.lock_keys()?;
        let mut courier =
            Courier { cluster, quorum: self.governor().await?, skipped: without.into() };
        rotation::rotate(&mut courier, key).await?;
        drop(lock);
        let next = match key {
            Key::Authority => "Give traders the new URLs in `veil cluster status --json`.",
            Key::Governor => "Take keys/governor-*.key to three separate places.",
            _ => "Back up the cluster's directory again.",
        };
        self.output.print(&json!({ "rotated": key }), format!("The key is replaced. {next}"))
    }

    async fn governor(&self) -> anyhow::Result<Quorum> {
        let Command { governor, target, .. } = self.command;
        governor.convene(&self.ledger, target.cluster.as_deref()).await
    }

    fn amount(&self, units: impl Into<u128>) -> String {
        self.rollup.decimal(Asset::FEE, units)
    }

    fn fee(&self, fee: Fee) -> String {
        self.amount(fee.units().unsigned_abs())
    }
}
