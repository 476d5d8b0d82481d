//! What can be traded, as the command line and the API both show it.

use std::fmt;

use serde::Serialize;
use utoipa::ToSchema;
use veil_market::{ExchangeId, Market, Prices, Side, Size};
use veil_protocol::{Asset, Token};
use veil_wallet::trader::Trader;
use veil_wallet::{Error, Rollup, least_amount};

use crate::funds::Funds;
use crate::market_rules::RulesRow;

#[derive(Serialize, ToSchema)]
pub struct MarketsReport {
    pub tokens: Vec<TokenRow>,
    /// `null` if the exchange did not answer.
    pub markets: Option<Vec<PricesRow>>,
    /// The exchanges that are so crowded that their prices here may be seconds old.
    delayed_exchanges: Vec<String>,
    /// What the taker pays for each fill, in any market and whatever its size.
    fee: Funds,
}

#[derive(Serialize, ToSchema)]
pub struct TokenRow {
    pub symbol: String,
    decimals: u8,
}

#[derive(Serialize, ToSchema)]
pub struct PricesRow {
    market: String,
    bid: Option<String>,
    ask: Option<String>,
    /// What makers have chosen to show at the bid, in the base asset. There may be more or less.
    bid_size: Option<String>,
    /// The same at the ask.
    ask_size: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct BookReport {
    /// The one that was named, or else the market's home.
    exchange: Option<String>,
    #[serde(flatten)]
    pub prices: PricesRow,
    /// The least amount of the base asset that can be traded at both of those prices.
    least_amount: Option<String>,
    pub rules: RulesRow,
}

impl BookReport {
    pub async fn read(
        trader: &Trader,
        market: Market,
        exchange: Option<ExchangeId>,
    ) -> Result<Self, Error> {
        let (prices, rules) =
            tokio::try_join!(trader.prices(market, exchange), trader.rules(market))?;
        let home = trader.listing().await?.directory.home(market.pair());
        let exchange = trader.chosen_exchange(exchange).await?.or(home);
        let rollup = &*trader.rollup();
        let prices = PricesRow::new(rollup, market, prices);
        let shown = [&prices.bid, &prices.ask].into_iter().flatten();
        let shown = Vec::from_iter(shown.filter_map(|price| rollup.price(price, market).ok()));
        let least = least_amount(&rules, market, &shown, 1).filter(|_| !shown.is_empty());
        Ok(Self {
            exchange: exchange.map(|exchange| exchange.to_string()),
            prices,
            least_amount: least.map(|units| rollup.decimal(market.base, units)),
            rules: RulesRow::at(rollup, &rules, if rules.market == market { &shown } else { &[] }),
        })
    }
}

impl MarketsReport {
    pub fn new(
        rollup: &Rollup,
        markets: Option<Vec<(Market, Prices)>>,
        delayed: &[ExchangeId],
    ) -> Self {
        let token = |it: &Token| TokenRow { symbol: it.symbol.clone(), decimals: it.decimals };
        let row = |(market, prices): (Market, Prices)| {
            let usual = rollup.usual_market([market.base, market.quote]);
            PricesRow::new(rollup, usual, if usual == market { prices } else { prices.inverse() })
        };
        let markets = markets.map(|markets| markets.into_iter().map(row).collect());
        let delayed_exchanges = delayed.iter().map(ToString::to_string).collect();
        let fee = Funds::new(rollup, Asset::FEE, rollup.fee().into());
        Self {
            tokens: rollup.tokens().iter().map(token).collect(),
            markets,
            delayed_exchanges,
            fee,
        }
    }
}

impl PricesRow {
    pub fn new(rollup: &Rollup, market: Market, prices: Prices) -> Self {
        let bid = prices.bid.map(|price| rollup.show_best_price(price, market, Side::Sell));
        let ask = prices.ask.map(|price| rollup.show_best_price(price, market, Side::Buy));
        let shown = |Size { base, .. }| (base > 0).then(|| rollup.decimal(market.base, base));
        let [bid_size, ask_size] = [prices.sizes.bid, prices.sizes.ask].map(shown);
        Self { market: rollup.show_market(market), bid, ask, bid_size, ask_size }
    }
}

impl fmt::Display for PricesRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [bid, ask] = [&self.bid, &self.ask].map(|best| best.as_deref().unwrap_or("none"));
        write!(f, "{}: bid {bid}, ask {ask}", self.market)?;
        match (&self.bid_size, &self.ask_size) {
            (Some(bid), Some(ask)) => write!(f, "; shown: {bid} at the bid, {ask} at the ask"),
            (Some(bid), None) => write!(f, "; shown: {bid} at the bid"),
            (None, Some(ask)) => write!(f, "; shown: {ask} at the ask"),
            (None, None) => Ok(()),
        }
    }
}
