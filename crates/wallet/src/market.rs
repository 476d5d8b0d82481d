//! Markets and prices as people type and read them.

use veil_market::{Market, Rate};
use veil_protocol::Asset;

use crate::amount::with_point;
use crate::{AmountError, FundsError, Rollup, parse_amount};

/// The most decimal places in a price.
pub(crate) const PLACES_MAX: u8 = 18;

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
        price_text(price, self.decimals(market.base), self.decimals(market.quote))
    }
}

fn price_text(price: Rate, base_decimals: u8, quote_decimals: u8) -> String {
    const EXTRA_PLACES: u8 = 10;
    // Long division, as the digits may not fit in 128 bits.
    let (value, lot) = (u128::from(price.lot_value()), u128::from(price.lot()));
    let (mut digits, mut rest) = ((value / lot).to_string(), value % lot);
    for _ in 0..base_decimals + EXTRA_PLACES {
        digits += &(10 * rest / lot).to_string();
        rest = 10 * rest % lot;
    }
    with_point(&digits, quote_decimals + EXTRA_PLACES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format_amount;

    #[test]
    fn a_price_is_exact_to_its_last_place_whatever_the_decimals() {
        let uneven = Rate::new(1_232_962_951_866_296_295, 1_234_567_890_123_456_789).unwrap();
        assert_eq!(price_text(uneven, 18, 18), "0.9986999999999999998588169987");
        let (most, third) = (Rate::new(u64::MAX.into(), 1).unwrap(), Rate::new(1, 3).unwrap());
        for (base, quote) in (0..=19).flat_map(|base| (0..=19).map(move |quote| (base, quote))) {
            let whole = u128::from(u64::MAX) * 10u128.pow(base.into());
            assert_eq!(price_text(most, base, quote), format_amount(whole, quote));
            let thirds = 10u128.pow(u32::from(base) + 10) / 3;
            assert_eq!(price_text(third, base, quote), format_amount(thirds, quote + 10));
        }
    }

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
