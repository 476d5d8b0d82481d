//! What can be traded: `markets` and `book`.

use std::fmt;

use serde::Serialize;
use serde_json::json;
use veil_api::exchange::{Market, Prices};
use veil_wallet::Rollup;

use super::Session;

#[derive(clap::Args)]
pub struct Book {
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
}

#[derive(Serialize)]
struct PricesRow {
    market: String,
    bid: Option<String>,
    ask: Option<String>,
}

impl Book {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let wallet = session.open().await?;
        let (rollup, market) = (wallet.rollup(), wallet.rollup().market(&self.market)?);
        let row = PricesRow::new(rollup, market, wallet.prices(market).await?);
        session.output.print(&row, &row)
    }
}

pub async fn list(session: &Session) -> anyhow::Result<()> {
    let wallet = session.open().await?;
    let (rollup, tokens) = (wallet.rollup(), wallet.rollup().tokens());
    let row = |(market, prices)| PricesRow::new(rollup, market, prices);
    let markets: Option<Vec<_>> = match wallet.markets().await {
        Ok(markets) => Some(markets.into_iter().map(row).collect()),
        Err(error) => {
            eprintln!("the markets are unknown: {error}");
            None
        }
    };
    let symbols: Vec<_> = tokens.iter().map(|token| token.symbol.as_str()).collect();
    let mut lines = vec![format!("Tokens: {}", symbols.join(", "))];
    lines.extend(markets.iter().flatten().map(ToString::to_string));
    if markets.as_ref().is_some_and(Vec::is_empty) {
        lines.push("No order rests in any market. Any two tokens make one.".into());
    }
    let tokens = tokens.iter().map(|it| json!({ "symbol": it.symbol, "decimals": it.decimals }));
    let json = json!({ "tokens": Vec::from_iter(tokens), "markets": markets });
    session.output.print(&json, lines.join("\n"))
}

impl PricesRow {
    fn new(rollup: &Rollup, market: Market, prices: Prices) -> Self {
        let [bid, ask] =
            [prices.bid, prices.ask].map(|best| best.map(|price| rollup.show_price(price, market)));
        Self { market: rollup.show_market(market), bid, ask }
    }
}

impl fmt::Display for PricesRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [bid, ask] = [&self.bid, &self.ask].map(|best| best.as_deref().unwrap_or("none"));
        write!(f, "{}: bid {bid}, ask {ask}", self.market)
    }
}
