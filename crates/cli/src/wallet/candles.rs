//! `candles`: a market's past prices.

use std::time::SystemTime;

use veil_api::candles::{Interval, PAGE_MAX};
use veil_wallet::trader::CandleQuery;
use veil_wallet_api::candles::{CandleRow, CandlesReport};
use veil_wallet_api::times;

use super::Session;

/// How many it lists if it is given no start.
const LATEST: u32 = 30;

#[derive(clap::Args)]
pub struct Command {
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
    /// Each candle's length: 1m, 3m, 5m, 15m, 30m, 1h, 2h, 4h, 6h, 8h, 12h or 1d.
    #[arg(long, value_name = "INTERVAL", default_value = "1m")]
    every: Interval,
    /// List all from this day in UTC, as in 2027-01-31, or from this time [default: the latest 30].
    #[arg(long, value_name = "DATE", value_parser = times::start_of)]
    since: Option<SystemTime>,
    /// End with this day or time, and include it.
    #[arg(long, value_name = "DATE", value_parser = times::end_of)]
    until: Option<SystemTime>,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { market, every: interval, since, until: before } = self;
        anyhow::ensure!(
            before.is_none_or(|before| since < Some(before)),
            "--until is before --since"
        );
        let trader = session.onlooker().await?;
        let (market, exchange) =
            (trader.rollup().market(&market)?, session.target.named_exchange()?);
        let limit = since.map_or(LATEST, |_| PAGE_MAX);
        let query = CandleQuery { market, interval, since, before, limit, exchange };
        let mut report = CandlesReport::read(&trader, query).await?;
        while let Some(last) = report.candles.last().filter(|_| since.is_some() && report.more) {
            let since = Some(times::end_of(&last.time)?);
            let next = CandlesReport::read(&trader, CandleQuery { since, ..query }).await?;
            report.more = next.more && !next.candles.is_empty();
            report.up_to_date &= next.up_to_date;
            report.candles.extend(next.candles);
        }
        trader.release();
        if !report.up_to_date {
            notice!("the exchange cannot confirm these candles, so some may be missing");
        }
        session.output.print(&report, table(&report.candles))
    }
}

fn table(candles: &[CandleRow]) -> String {
    if candles.is_empty() {
        return "No candles. A market has them only while it has both a bid and an ask.".into();
    }
    let rows = candles.iter().map(|it| [&it.time, &it.open, &it.high, &it.low, &it.close]);
    let rows = rows.map(|row| row.map(String::as_str));
    let rows = Vec::from_iter([["TIME", "OPEN", "HIGH", "LOW", "CLOSE"]].into_iter().chain(rows));
    let width = rows.iter().flat_map(|row| &row[1..]).map(|cell| cell.len()).max().unwrap_or(0);
    let line = |[time, prices @ ..]: &[&str; 5]| {
        format!("{time:20}{}", prices.map(|price| format!("  {price:>width$}")).concat())
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
