//! How a market's rules are shown, to its traders and to its operator.

use std::fmt;

use serde::Serialize;
use utoipa::ToSchema;
use veil_market::{Market, Rate, Rules};
use veil_wallet::Rollup;

#[derive(Serialize, ToSchema)]
pub struct RulesRow {
    /// The way round in which they are meant.
    market: String,
    /// A resting order's price is a multiple of this. `null` allows any price that has at most two
    /// decimals or five significant digits, and any at all between tokens that have no decimals.
    tick: Option<String>,
    /// An amount is a multiple of this.
    lot: String,
    /// An order is worth at least this, in the quote asset.
    least: String,
    /// An order of this amount is large enough too, whatever it is worth.
    least_amount: Option<String>,
    halted: bool,
    #[serde(skip)]
    text: String,
}

impl RulesRow {
    pub fn new(rollup: &Rollup, rules: &Rules) -> Self {
        Self::at(rollup, rules, &[])
    }

    /// With a least amount that can be traded at each of `prices`.
    pub fn at(rollup: &Rollup, rules: &Rules, prices: &[Rate]) -> Self {
        let (Market { base, quote }, [usual_amount, least]) = (rules.market, rules.usual_least());
        let least_amount = veil_wallet::least_amount(rules, rules.market, prices, usual_amount);
        let least_amount = least_amount.unwrap_or(usual_amount);
        let tick = rules.tick.map(|tick| rollup.show_price(tick, rules.market));
        let (least, least_amount) =
            rules.least.map_or((least, Some(least_amount)), |set| (set, None));
        let usual_tick = if rules.decimals == [0, 0] {
            "none"
        } else {
            "0.01, or the fifth digit if that is finer"
        };
        let text = format!(
            "Tick: {}. Lot: {}. Least order: {}{}.{}",
            tick.as_ref().map_or(usual_tick.into(), |it| format!("{it} {}", rollup.symbol(quote))),
            rollup.show(base, rules.lot.get()),
            rollup.show(quote, least),
            least_amount.map(|it| format!(" or {}", rollup.show(base, it))).unwrap_or_default(),
            if rules.halted { " The market is halted." } else { "" },
        );
        Self {
            market: rollup.show_market(rules.market),
            tick,
            lot: rollup.decimal(base, rules.lot.get()),
            least: rollup.decimal(quote, least),
            least_amount: least_amount.map(|it| rollup.decimal(base, it)),
            halted: rules.halted,
            text,
        }
    }
}

impl fmt::Display for RulesRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}
