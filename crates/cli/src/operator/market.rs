//! `veil operator market`: one market's rules, on every exchange or on the one that is named.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use anyhow::Context;
use futures::future::join_all;
use veil_api::exchange::{RuleChange, Rules, change_rules};
use veil_wallet::Rollup;

use crate::cluster::ClusterDir;
use crate::market_rules::RulesRow;
use crate::{Output, Target};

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
}

/// A change may have been for one exchange, or have missed one.
#[derive(serde::Serialize)]
struct Differing<'a> {
    /// The first exchange's, but halted only if all are.
    #[serde(flatten)]
    rules: RulesRow,
    /// By their first members' addresses.
    exchanges: BTreeMap<&'a str, RulesRow>,
}

impl Command {
    pub async fn run(
        &self,
        target: &Target,
        rollup: &Rollup,
        output: Output,
    ) -> anyhow::Result<()> {
        let change = self.change(rollup)?;
        let dir = target
            .cluster
            .as_ref()
            .context("this needs the admin's certificate: give --cluster DIR")?;
        let cluster = ClusterDir::open(dir)?;
        let (admin, exchanges) = (cluster.admin_identity(), target.every_exchange()?);
        // One that is down must not keep the others from halting.
        let changed = join_all(exchanges.iter().map(|it| change_rules(it, &admin, change))).await;
        let mut all = Vec::new();
        for (members, rules) in exchanges.iter().zip(changed) {
            let rules = rules.map_err(|status| anyhow::anyhow!("{}", status.message()));
            let address = members[0].address();
            let rules = rules.with_context(|| {
                format!("the exchange at {address} may not have the change; run this again")
            })?;
            cluster.save_rules_of(address, rules)?;
            all.push((address, rules));
        }
        if exchanges.len() == cluster.exchanges().count() {
            let halted = all.iter().any(|(_, rules)| rules.halted);
            cluster.save_rules_for_new_exchanges(Rules { halted, ..all[0].1 })?;
        }
        let halted = all.iter().all(|(_, rules)| rules.halted);
        let rules = RulesRow::new(rollup, &Rules { halted, ..all[0].1 });
        if all.iter().all(|(_, rules)| *rules == all[0].1) {
            return output.print(&rules, &rules);
        }
        notice!("warning: the exchanges have different rules for this market; set them again");
        let exchanges =
            BTreeMap::from_iter(all.iter().map(|(at, it)| (*at, RulesRow::new(rollup, it))));
        let lines = Vec::from_iter(exchanges.iter().map(|(at, rules)| format!("{at}: {rules}")));
        output.print(&Differing { rules, exchanges }, lines.join("\n"))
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
