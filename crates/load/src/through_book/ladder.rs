//! One maker's quotes in one market, and the prices at which they may still trade.

use std::collections::BTreeMap;
use std::time::Instant;

use veil_desk::{QUOTE_LIFETIME_MAX, Quote};
use veil_market::{Market, Rate, Side};

/// How far each level is from the ladder's middle, on either side.
const OFFSETS: [u64; 3] = [11, 16, 21];
pub(super) const QUOTES: usize = 2 * OFFSETS.len();
/// How far a middle is from the market's price. Makers who agree on that never cross.
const WANDER: u64 = 10;
/// About one taker in six wants more than this.
const LEVEL_SIZE: u64 = 30_000;
/// How far from the market's price a quote's limit is.
const LIMIT: u64 = 100;

pub(super) type Change = (String, Option<Quote>);

pub(super) struct Ladder {
    market: Market,
    /// Where its latest change puts it. `None` is off the book.
    middle: Option<u64>,
    /// Each middle that it has had, and when the maker was told that it had gone from there.
    left: BTreeMap<u64, Option<Instant>>,
    /// The changes that were asked for, and that were answered.
    asked: u64,
    answered: u64,
}

impl Ladder {
    pub fn new(market: Market) -> Self {
        Self { market, middle: None, left: BTreeMap::new(), asked: 0, answered: 0 }
    }

    pub fn is_changing(&self) -> bool {
        self.answered < self.asked
    }

    /// Moves it to somewhere near `price`, or with `None` cancels it.
    pub fn change(&mut self, price: Option<u64>) -> Vec<Change> {
        self.asked += 1;
        self.middle = price.map(|price| {
            let middle = rand::random_range(price - WANDER..price + WANDER);
            if self.middle == Some(middle) { price + WANDER } else { middle }
        });
        self.left.extend(self.middle.map(|middle| (middle, None)));
        let Market { base, quote } = self.market;
        let change = |((side, offset), level)| {
            let terms = price.zip(self.middle).map(|(price, middle)| Quote {
                market: self.market,
                side,
                size: LEVEL_SIZE,
                price: whole(behind(middle, side, offset)),
                limit: whole(behind(price, side.opposite(), LIMIT)),
                lifetime_ms: QUOTE_LIFETIME_MAX.as_millis() as u64,
                fills: None,
                show: None,
                exchange: None,
            });
            (format!("{}/{}/{level}", base.0, quote.0), terms)
        };
        let levels = [Side::Buy, Side::Sell].map(|side| OFFSETS.map(|offset| (side, offset)));
        levels.into_iter().flatten().zip(0u8..).map(change).collect()
    }

    /// A change has been answered `now`. If it `is_known` to have ended the quotes before it, and no
    /// other is under way, then those can trade no more.
    pub fn answer(&mut self, is_known: bool, now: Instant) {
        self.answered += 1;
        if is_known && !self.is_changing() {
            for (_, left) in
                self.left.iter_mut().filter(|(middle, _)| Some(**middle) != self.middle)
            {
                left.get_or_insert(now);
            }
        }
    }

    /// Whether an order that was placed at that time could meet a quote of this `side` and `price`.
    pub fn could_fill(&self, side: Side, price: Rate, placed: Instant) -> bool {
        let is_there = |offset| {
            let middle = behind(price.lot_value(), side.opposite(), offset);
            self.left.get(&middle).is_some_and(|left| left.is_none_or(|left| placed <= left))
        };
        price.lot() == 1 && OFFSETS.into_iter().any(is_there)
    }
}

/// The price that is so much better for an order of `side`.
fn behind(price: u64, side: Side, offset: u64) -> u64 {
    if side == Side::Buy { price.saturating_sub(offset) } else { price.saturating_add(offset) }
}

pub(super) fn whole(price: u64) -> Rate {
    Rate::new(price.into(), 1).expect("prices are far above zero")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veil_protocol::Asset;

    use super::*;

    #[test]
    fn a_quote_may_fill_only_orders_from_before_its_end_was_known() {
        let mut ladder = Ladder::new(Market { base: Asset(1), quote: Asset(2) });
        let [early, known, late] = [0, 1, 2].map(|s| Instant::now() + Duration::from_secs(s));
        let Quote { side, price, limit, .. } = ladder.change(Some(1000))[0].1.unwrap();
        ladder.answer(true, early);
        assert!(ladder.could_fill(side, price, late));
        assert!(!ladder.could_fill(side, limit, early));

        ladder.change(None);
        ladder.answer(false, known);
        assert!(ladder.could_fill(side, price, late));
        ladder.change(None);
        ladder.answer(true, known);
        assert!(ladder.could_fill(side, price, early));
        assert!(!ladder.could_fill(side, price, late));
    }
}
