//! What can be traded: `markets` and `book`.

use veil_wallet_api::markets::{BookReport, MarketsReport};

use super::Session;

const TOKENS_SHOWN: usize = 12;

#[derive(clap::Args)]
pub struct Book {
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
}

impl Book {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let trader = session.onlooker().await?;
        let market = trader.rollup().market(&self.market)?;
        let report = BookReport::read(&trader, market, session.target.named_exchange()?).await?;
        trader.release();
        if !session.output.json {
            notice!("{}", report.rules);
        }
        session.output.print(&report, &report.prices)
    }
}

pub async fn list(session: &Session) -> anyhow::Result<()> {
    let trader = session.onlooker().await?;
    let markets = trader.markets(session.target.named_exchange()?).await;
    trader.release();
    let markets = markets.inspect_err(|error| notice!("the markets are unknown: {error}"));
    // A new stream starts with the present prices.
    let report = MarketsReport::new(&trader.rollup(), markets.ok(), &[]);
    let symbols: Vec<_> = report.tokens.iter().map(|token| token.symbol.as_str()).collect();
    let mut lines = Vec::from_iter(report.markets.iter().flatten().map(ToString::to_string));
    if report.markets.as_ref().is_some_and(Vec::is_empty) {
        lines.push("No order rests in any market. Any two tokens make one.".into());
    }
    lines.push(match symbols.split_at_checked(TOKENS_SHOWN) {
        Some((first, rest @ [_, ..])) => {
            format!("Tokens: {}, and {} more that --json lists", first.join(", "), rest.len())
        }
        _ => format!("Tokens: {}", symbols.join(", ")),
    });
    session.output.print(&report, lines.join("\n"))
}
