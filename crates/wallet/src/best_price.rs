//! A book's best prices and its least amount, written so that an order which copies them trades.

use num_integer::Integer;
use veil_market::{Kind, LimitOrder, Market, Rate, Rules, Side};

use crate::Rollup;
use crate::market::PLACES_MAX;

/// The default tick allows this many decimal places, or else this many significant digits.
const USUAL_PLACES: u8 = 2;
const USUAL_DIGITS: usize = 5;

impl Rollup {
    /// The best price for a `taker`. If no order could name it, as often when the market is the other
    /// way round from its maker's, this is the nearest price on the default tick that reaches it.
    pub fn show_best_price(&self, price: Rate, market: Market, taker: Side) -> String {
        let exact = self.show_price(price, market);
        let is_usual = |market: Market, price| {
            let rules =
                Rules::usual(market, [market.base, market.quote].map(|asset| self.decimals(asset)));
            rules.check_price(&order(market, taker, 1, price, Kind::GoodTillTime)).is_ok()
        };
        // A price that is usual neither way round is on a tick that the operator has set.
        let is_on_tick = is_usual(market, price) || !is_usual(market.inverse(), price.inverse());
        if is_on_tick && self.price(&exact, market) == Ok(price) {
            return exact;
        }
        let (whole, fraction) = exact.split_once('.').unwrap_or((&exact, ""));
        let places = match whole {
            "0" => fraction.find(|digit| digit != '0').unwrap_or(0) + USUAL_DIGITS,
            _ => USUAL_DIGITS.saturating_sub(whole.len()),
        };
        let places = places.clamp(USUAL_PLACES.into(), PLACES_MAX.into());
        let reaches = |text: &String| {
            self.price(text, market).is_ok_and(|limit| match taker {
                Side::Buy => limit >= price,
                Side::Sell => limit <= price,
            })
        };
        // Fewer places are tried only if a price with that many does not fit in an order.
        let mut nearest = (0..=places).rev().flat_map(|places| neighbours(whole, fraction, places));
        nearest.find(reaches).unwrap_or_else(|| exact.clone())
    }
}

/// The least amount, from `start` on, that `rules` let an order in `market` have at each of `prices`.
pub fn least_amount(rules: &Rules, market: Market, prices: &[Rate], start: u64) -> Option<u64> {
    let orders = |size: u64| {
        prices
            .iter()
            .map(move |&price| order(market, Side::Buy, size, price, Kind::ImmediateOrCancel))
    };
    // A seller's total is rounded down, and so is the first to be too small.
    let has_total =
        |size| orders(size).all(|order| LimitOrder { side: Side::Sell, ..order }.total().is_ok());
    let lot = if market == rules.market { rules.lot.get() } else { 1 };
    let enough = first_from(start, |size| orders(size).all(|order| !rules.is_dust(&order)))?;
    // A small amount must be worth a whole number of units. From some size on, any amount can be rounded.
    let step = prices
        .iter()
        .try_fold(lot, |step, price| (step / step.gcd(&price.lot())).checked_mul(price.lot()));
    let whole = step.and_then(|step| enough.checked_next_multiple_of(step));
    let rounded = first_from(enough, |size| has_total(size) && has_total(size.saturating_add(1)));
    let rounded = rounded.and_then(|size| size.checked_next_multiple_of(lot));
    whole.into_iter().chain(rounded).filter(|size| has_total(*size)).min()
}

fn order(market: Market, side: Side, size: u64, price: Rate, kind: Kind) -> LimitOrder {
    LimitOrder { market, side, size, price, kind, expiry: 0 }
}

/// The decimal cut off after `places`, and the next one up.
fn neighbours(whole: &str, fraction: &str, places: usize) -> Vec<String> {
    let cut = format!("{whole}{fraction:0<places$.places$}").parse::<u64>().ok().map(u128::from);
    let both = cut.into_iter().flat_map(|digits| [digits, digits + 1]);
    both.map(|digits| crate::format_amount(digits, places as u8)).collect()
}

/// The first size from `start` on that `is_enough`, as all larger ones must be.
fn first_from(start: u64, is_enough: impl Fn(u64) -> bool) -> Option<u64> {
    let mut doubled = std::iter::successors(Some(start.max(1)), |size| size.checked_mul(2));
    let (mut low, mut high) = (start.max(1), doubled.find(|size| is_enough(*size))?);
    while low < high {
        match low.midpoint(high) {
            middle if is_enough(middle) => high = middle,
            middle => low = middle + 1,
        }
    }
    Some(high)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rollup() -> Rollup {
        Rollup::new(veil_testkit::chain::genesis())
    }

    #[test]
    fn a_price_is_shown_as_its_maker_wrote_it_and_rounded_towards_the_book_the_other_way_round() {
        let rollup = rollup();
        let market = rollup.market("ETH/USDC").unwrap();
        for (written, reversed) in [
            ("2010", ["0.00049752", "0.00049751"]),
            ("2000", ["0.0005", "0.0005"]),
            ("2048", ["0.00048829", "0.00048828"]),
            ("0.0003", ["3333.34", "3333.33"]),
            ("2010.123", ["0.00049749", "0.00049748"]),
        ] {
            let price = rollup.price(written, market).unwrap();
            let shown = |price, market| {
                [Side::Buy, Side::Sell].map(|taker| rollup.show_best_price(price, market, taker))
            };
            assert_eq!(shown(price, market), [written; 2]);
            assert_eq!(shown(price.inverse(), market.inverse()), reversed);
        }
    }

    #[test]
    fn an_order_of_the_least_amount_at_a_shown_price_keeps_every_rule_and_reaches_the_book() {
        let rollup = rollup();
        let usual = rollup.market("ETH/USDC").unwrap();
        for (cents, taker) in
            (1..3000u64).flat_map(|n| [Side::Buy, Side::Sell].map(|side| (n * n * 7, side)))
        {
            let written = rollup.price(&crate::format_amount(cents.into(), 2), usual).unwrap();
            for (market, best) in [(usual, written), (usual.inverse(), written.inverse())] {
                let rules = Rules::usual(
                    market,
                    [market.base, market.quote].map(|asset| rollup.decimals(asset)),
                );
                let shown =
                    rollup.price(&rollup.show_best_price(best, market, taker), market).unwrap();
                let size = least_amount(&rules, market, &[shown], 1).unwrap();
                let order = order(market, taker, size, shown, Kind::GoodTillTime);
                assert!(order.improved_to(best).is_some() && order.total().is_ok(), "{cents}");
                assert_eq!(rules.check(&order), Ok(()), "{cents}");
            }
        }
    }
}
