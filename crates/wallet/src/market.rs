//! Markets and prices as people type and read them.

use veil_api::exchange::{Market, Rate};
use veil_protocol::Asset;

use crate::{AmountError, FundsError, Rollup, format_amount, parse_amount};

/// The most decimal places in a price.
const PLACES_MAX: u8 = 18;

/// Why some text is not a market or a price.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarketError {
    /// Not two different symbols.
    #[error("a market is two different assets, as in ETH/USDC")]
    NotAPair,
    /// No token has the symbol.
    #[error(transparent)]
    Asset(#[from] FundsError),
    /// The number is wrong.
    #[error(transparent)]
    Number(#[from] AmountError),
    /// It is no ratio of two 64-bit amounts.
    #[error("the price has too many digits; round it")]
    TooManyDigits,
}

impl Rollup {
    /// Reads `BASE/QUOTE`, in any case. A hyphen or colon does as well as the slash.
    pub fn market(&self, text: &str) -> Result<Market, MarketError> {
        let (base, quote) = text.split_once(['/', '-', ':']).ok_or(MarketError::NotAPair)?;
        let market = Market { base: self.asset(base)?, quote: self.asset(quote)? };
        (market.base != market.quote).then_some(market).ok_or(MarketError::NotAPair)
    }

    /// The market of two assets, the way round that people name it: dollars price anything, and anything
    /// else prices the tokens that were listed before it.
    pub fn usual_market(&self, mut assets: [Asset; 2]) -> Market {
        assets.sort_by_key(|&asset| (self.symbol(asset).to_uppercase().contains("USD"), asset));
        Market { base: assets[0], quote: assets[1] }
    }

    /// Reads a decimal price, in whole quote tokens for one whole base token, exactly.
    pub fn price(&self, text: &str, market: Market) -> Result<Rate, MarketError> {
        let fraction = text.trim().split_once('.').map_or("", |(_, fraction)| fraction);
        let places = fraction.trim_end_matches('0').len().min(PLACES_MAX.into()) as u8;
        let digits = parse_amount(text, places).map_err(|error| match error {
            AmountError::TooPrecise { .. } | AmountError::TooLarge { .. } => {
                MarketError::TooManyDigits
            }
            other => other.into(),
        })?;
        let scale = |places: u8| 10u128.checked_pow(places.into());
        let rate = || {
            let quote = scale(self.decimals(market.quote))?.checked_mul(digits.into())?;
            Rate::new(quote, scale(self.decimals(market.base))?.checked_mul(scale(places)?)?)
        };
        rate().ok_or(MarketError::TooManyDigits)
    }

    /// The market as `BASE/QUOTE`.
    pub fn show_market(&self, market: Market) -> String {
        format!("{}/{}", self.symbol(market.base), self.symbol(market.quote))
    }

    /// The price as a decimal, cut off after ten places beyond the quote asset's own.
    pub fn show_price(&self, price: Rate, market: Market) -> String {
        const EXTRA_PLACES: u8 = 10;
        let scale = 10u128.saturating_pow((self.decimals(market.base) + EXTRA_PLACES).into());
        let digits = scale.saturating_mul(price.lot_value().into()) / u128::from(price.lot());
        format_amount(digits, self.decimals(market.quote) + EXTRA_PLACES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prices_are_read_exactly_and_shown_as_typed() {
        let rollup = Rollup::new(veil_testkit::chain::genesis());
        let market = rollup.market("eth-USDC").unwrap();
        assert_eq!(rollup.show_market(market), "ETH/USDC");
        assert!(rollup.price("2,000.50", market) == Ok(Rate::new(20_005, 1000).unwrap()));
        for text in ["2000", "0.000000123", "65432.101"] {
            assert_eq!(rollup.show_price(rollup.price(text, market).unwrap(), market), text);
        }
        let error = |text| rollup.price(text, market).err().unwrap();
        assert_eq!(error("0"), AmountError::NotPositive.into());
        assert_eq!(error("2,000"), AmountError::AmbiguousComma.into());
        assert_eq!(error("2000.0000000000000000001"), MarketError::TooManyDigits);
        assert_eq!(rollup.market("ETH/ETH"), Err(MarketError::NotAPair));
    }
}
