//! `veil operator market`: one market's rules and its home exchange, which the sequencers' log holds.

use std::fmt;
use std::num::NonZeroU64;

use anyhow::{Context, ensure};
use veil_market::{Market, OperatorCommand, RuleChange, Rules};
use veil_wallet::Rollup;
use veil_wallet_api::market_rules::RulesRow;

use crate::Output;
use crate::cluster::{ClusterDir, OrderTable};

#[derive(clap::Args)]
#[command(
    after_help = "Orders that rest already are left as they are. With no flag, it only shows the rules."
)]
pub struct Command {
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
    /// A resting order's price must be a multiple of this.
    #[arg(long, value_name = "P", allow_negative_numbers = true)]
    tick: Option<String>,
    /// An order's amount must be a multiple of this.
    #[arg(long, value_name = "A", allow_negative_numbers = true)]
    lot: Option<String>,
    /// An order must be worth at least this much of the quote asset.
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    least: Option<String>,
    /// Stop all trading in it. Orders stay on the book, and can be cancelled.
    #[arg(long)]
    halt: bool,
    /// End a halt.
    #[arg(long, conflicts_with = "halt")]
    resume: bool,
    /// The exchange to which wallets send the market's new orders, such as exchange-1.
    #[arg(long, value_name = "NAME")]
    home: Option<String>,
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    rules: RulesRow,
    /// `None` if the cluster has no exchange.
    home: Option<String>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.rules)?;
        self.home.iter().try_for_each(|home| write!(f, " Its home is {home}."))
    }
}

impl Command {
    pub async fn run(
        &self,
        cluster: &ClusterDir,
        rollup: &Rollup,
        output: Output,
    ) -> anyhow::Result<()> {
        let change = self.change(rollup)?;
        let pair = change.market.pair();
        let home = self.home.as_deref().map(|name| cluster.node(name)?.exchange()).transpose()?;
        let table = OrderTable::of(cluster)?;
        // Two commands that each read the rules and change one would undo each other.
        let _turn = cluster.lock_markets().await?;
        if home.is_some() {
            cluster.ensure_upgraded()?;
            cluster.adopt_directory(table.listing().await?.directory)?;
        }
        if self.changes_rules() {
            // This change makes the log's rules the later ones, so it must lack none by then.
            // Nothing may keep the operator from halting a market, though.
            if let Err(error) = table.reconcile_rules().await {
                ensure!(self.halt, error);
                notice!("warning: {error:#}");
            }
        }
        let mut listing = table.listing().await?;
        let logged = listing.rules.iter().find(|rules| rules.market.pair() == pair);
        let rules = logged.copied().unwrap_or_else(|| usual_rules(rollup, change.market));
        let rules = rules.changed(change);
        if self.changes_rules() {
            table.operate(OperatorCommand::Rules(rules)).await?;
            table
                .save_rules(rules)
                .await
                .context("the change is in force, but its copy is not saved")?;
        }
        if let Some(home) = home {
            cluster.choose_home(pair, home)?;
            table.publish_directory().await?;
            listing = table.listing().await?;
        }
        let home = listing.directory.home(pair).map(|home| home.to_string());
        let report = Report { rules: RulesRow::new(rollup, &rules), home };
        output.print(&report, &report)
    }

    pub fn changes_rules(&self) -> bool {
        self.halt
            || self.resume
            || [&self.tick, &self.lot, &self.least].into_iter().any(Option::is_some)
    }

    fn change(&self, rollup: &Rollup) -> anyhow::Result<RuleChange> {
        let market = rollup.market(&self.market)?;
        let units = |text: &Option<String>, asset| {
            text.as_deref()
                .map(|it| rollup.funds(it, rollup.symbol(asset)).map(|it| it.amount))
                .transpose()
        };
        Ok(RuleChange {
            market,
            tick: self
                .tick
                .as_deref()
                .map(|it| rollup.price(it, market))
                .transpose()
                .context("--tick")?,
            lot: units(&self.lot, market.base).context("--lot")?.and_then(NonZeroU64::new),
            least: units(&self.least, market.quote).context("--least")?,
            halted: (self.halt || self.resume).then_some(self.halt),
        })
    }
}

fn usual_rules(rollup: &Rollup, market: Market) -> Rules {
    let tokens = rollup.tokens();
    Rules::usual(
        market,
        [market.base, market.quote].map(|asset| tokens[usize::from(asset.0)].decimals),
    )
}
