//! A market's past prices, as the command line and the API both show them.

use serde::Serialize;
use utoipa::ToSchema;
use veil_api::candles::proto::Candle;
use veil_wallet::Error;
use veil_wallet::trader::{CandleQuery, Trader};

use crate::times::shown;

#[derive(Serialize, ToSchema)]
pub struct CandlesReport {
    market: String,
    exchange: String,
    /// Oldest first. An interval in which the market never had both a bid and an ask has none.
    pub candles: Vec<CandleRow>,
    /// The limit has left out later ones, or earlier ones if the call gave no `since`.
    pub more: bool,
    /// If not, no member of the exchange could confirm them, so some may be missing or incomplete.
    pub up_to_date: bool,
}

/// The midpoints of the best bid and ask, to 14 digits. The last candle may still be open.
#[derive(Serialize, ToSchema)]
pub struct CandleRow {
    /// When it starts.
    #[schema(format = DateTime)]
    pub time: String,
    pub open: String,
    pub high: String,
    pub low: String,
    pub close: String,
}

impl CandlesReport {
    pub async fn read(trader: &Trader, query: CandleQuery) -> Result<Self, Error> {
        let (exchange, reply) = trader.candles(query).await?;
        let rollup = trader.rollup();
        let [base, quote] = [query.market.base, query.market.quote].map(|it| rollup.decimals(it));
        let row = |candle: &Candle| CandleRow::new(candle, i32::from(base) - i32::from(quote));
        Ok(Self {
            market: rollup.show_market(query.market),
            exchange: exchange.to_string(),
            candles: reply.candles.iter().map(row).collect(),
            more: reply.has_more,
            up_to_date: reply.is_current,
        })
    }
}

impl CandleRow {
    /// `shift` is how many more decimals the base asset has than the quote asset.
    fn new(candle: &Candle, shift: i32) -> Self {
        let [open, high, low, close] = [candle.open, candle.high, candle.low, candle.close]
            .map(|price| decimal(price * 10f64.powi(shift)));
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(candle.start_ms);
        Self { time: shown(time), open, high, low, close }
    }
}

/// Rounding to 14 digits drops the error of binary arithmetic.
fn decimal(price: f64) -> String {
    format!("{price:.13e}").parse().unwrap_or(price).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_midpoint_is_shown_as_its_exact_decimal_whatever_the_tokens_decimals() {
        for (cents, shift) in (1..20_000u64).flat_map(|n| [-19, 0, 2, 12, 19].map(|it| (n * n, it)))
        {
            let in_units = |cents: u64| cents as f64 / 100.0 / 10f64.powi(shift);
            let open = in_units(cents).midpoint(in_units(cents + 1));
            let row = CandleRow::new(&Candle { open, ..Candle::default() }, shift);
            assert_eq!(row.open, format!("{}.{:02}5", cents / 100, cents % 100));
        }
    }
}
