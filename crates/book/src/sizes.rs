//! The sizes that orders show in one market.
//!
//! A sum depends only on which orders stand at a price, and on what their tickets show. Nothing here
//! may read how much an order has, or has traded.

use std::collections::BTreeMap;

use veil_market::{Rate, RowId, Side, Size, Ticket};

#[derive(Default)]
pub struct ShownSizes {
    /// The price under which each order is counted, as what it wants for each unit that it gives.
    counted: BTreeMap<RowId, Rate>,
    /// The sums at each such price of each side, in the lesser asset and in the greater.
    sums: [BTreeMap<Rate, [u128; 2]>; 2],
}

impl ShownSizes {
    /// Counts an order on its `side` at what it `wants`, or no longer.
    pub fn count(&mut self, id: RowId, ticket: &Ticket, side: usize, wants: Option<Rate>) {
        let Some(size) = ticket.show.map(|size| u128::from(size.get())) else { return };
        let market = ticket.order.market;
        let (sums, asset) = (&mut self.sums[side], usize::from(market.base > market.quote));
        if let Some(before) = self.counted.remove(&id) {
            let sum = sums.get_mut(&before).expect("the order was counted");
            sum[asset] -= size;
            if *sum == [0; 2] {
                sums.remove(&before);
            }
        }
        if let Some(wants) = wants {
            self.counted.insert(id, wants);
            sums.entry(wants).or_default()[asset] += size;
        }
    }

    /// What is shown on one side at `price`, in the market whose base is the lesser asset.
    pub fn at(&self, side: usize, price: Rate) -> Size {
        let wants = if side == 0 { price } else { price.inverse() };
        let Some(sums) = self.sums[side].get(&wants) else { return Size::default() };
        let capped = |sum: u128| u64::try_from(sum).unwrap_or(u64::MAX);
        let [base, quote] = sums.map(capped);
        Size {
            base: base.saturating_add(capped(price.inverse().value(quote, Side::Buy))),
            quote: quote.saturating_add(capped(price.value(base, Side::Buy))),
        }
    }
}
