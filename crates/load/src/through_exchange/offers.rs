//! The prices at which quotes have been within takers' reach, and whom each could meet.
//!
//! A quote is shown for one taker. But it stays if the message that moves it back is held up or lost,
//! and an order that has to wait on the book meets whatever stands when its turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use veil_desk::Fill;
use veil_market::Side;

use super::quote::Sale;
use crate::workload::Trader;

/// Each try at a sale has a number, in the order in which they began.
#[derive(Default)]
pub(super) struct Offers {
    last: u64,
    /// The tries whose takers may still report a fill.
    takers: BTreeSet<u64>,
    /// Those whose makers have not been told that the quote has left the price.
    standing: BTreeMap<u64, Sale>,
    /// The others, each with the last try that began before its maker was told.
    left: VecDeque<(u64, Sale)>,
}

impl Offers {
    /// Comes before the taker's order is signed.
    pub fn begin_taker(&mut self) -> u64 {
        self.last += 1;
        self.takers.insert(self.last);
        self.last
    }

    pub fn note_shown(&mut self, number: u64, sale: Sale) {
        self.standing.insert(number, sale);
    }

    pub fn note_left(&mut self, number: u64) {
        self.left.extend(self.standing.remove(&number).map(|sale| (self.last, sale)));
    }

    pub fn end_taker(&mut self, number: u64) {
        self.takers.remove(&number);
        let oldest = self.takers.first().copied().unwrap_or(u64::MAX);
        while self.left.pop_front_if(|(last, _)| *last < oldest).is_some() {}
    }

    /// Whether the taker of this try could have met a quote of `maker` at the price of its `fill`.
    pub fn explain(&self, number: u64, maker: Trader, fill: &Fill) -> bool {
        self.within_reach(number).any(|sale| {
            let value = sale.price.value(fill.gave.amount, Side::Sell);
            (sale.maker, sale.market.base, sale.market.quote, value)
                == (maker, fill.gave.asset, fill.got.asset, fill.got.amount.into())
        })
    }

    fn within_reach(&self, number: u64) -> impl Iterator<Item = &Sale> {
        let left = self.left.iter().rev().take_while(move |(last, _)| *last >= number);
        self.standing.values().chain(left.map(|(_, sale)| sale))
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Asset, Slot};
    use veil_wallet::Swap;

    use super::*;

    #[test]
    fn a_taker_reaches_no_quote_that_was_known_to_have_left_before_it_began() {
        let [give, get] = [1, 2].map(|asset| Slot { asset: Asset(asset), amount: 1 });
        let begin = |offers: &mut Offers, maker| {
            let number = offers.begin_taker();
            offers.note_shown(number, Sale::new(maker, 9, Swap { give, get }));
            number
        };
        let makers = |offers: &Offers, number| {
            BTreeSet::from_iter(offers.within_reach(number).map(|sale| sale.maker))
        };
        let mut offers = Offers::default();
        let [slow, quick] = [0, 1].map(|maker| begin(&mut offers, maker));
        offers.note_left(quick);
        offers.end_taker(quick);
        let late = begin(&mut offers, 2);
        assert_eq!(makers(&offers, slow), [0, 1, 2].into());
        assert_eq!(makers(&offers, late), [0, 2].into());

        offers.end_taker(slow);
        assert!(offers.left.is_empty());
        assert_eq!(makers(&offers, late), [0, 2].into());
    }
}
