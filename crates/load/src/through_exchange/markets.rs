//! The spread that quotes keep in each market, so that a taker meets only its own maker.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::RwLock;
use veil_market::{Market, Pair, Rate};

use super::quote::{Sale, scaled};
use crate::workload::Trader;

/// How far quotes stand from the prices that have traded, in thousandths. Rounding moves the prices
/// of the reference traffic by up to a fiftieth.
const MARGIN: u64 = 1050;

#[derive(Default)]
pub(super) struct Markets(Mutex<HashMap<Pair, Arc<RwLock<Spread>>>>);

/// One market. It stays as it is while any trade in it is under way.
pub(super) struct Spread {
    /// The least that a quote asks for the lesser asset, and for the greater. `None` where no price
    /// is high enough, and so no quote may stand.
    asks: [Option<Rate>; 2],
    /// Those who may have standing quotes here.
    pub makers: Mutex<BTreeSet<Trader>>,
}

impl Markets {
    pub fn of(&self, sale: &Sale) -> Arc<RwLock<Spread>> {
        let new = || {
            let asks = prices(sale).map(|price| scaled(price, MARGIN));
            Arc::new(RwLock::new(Spread { asks, makers: Mutex::default() }))
        };
        self.0.lock().entry(sale.market.pair()).or_insert_with(new).clone()
    }
}

impl Spread {
    /// Where a quote that sells the base of `market` stands.
    pub fn ask(&self, market: Market) -> Option<Rate> {
        self.asks[usize::from(market.base > market.quote)]
    }

    /// Whether no quote is within reach of the price of `sale`.
    pub fn holds(&self, sale: &Sale) -> bool {
        self.asks.iter().zip(prices(sale)).all(|(ask, price)| ask.is_none_or(|ask| price < ask))
    }

    /// The market's quotes must have been withdrawn.
    pub fn widen(&mut self, sale: &Sale) {
        for (ask, price) in self.asks.iter_mut().zip(prices(sale)) {
            *ask = ask.zip(scaled(price, MARGIN)).map(|(old, new)| old.max(new));
        }
    }
}

/// What `sale` pays for the lesser asset, and for the greater.
fn prices(sale: &Sale) -> [Rate; 2] {
    let price =
        if sale.market.base < sale.market.quote { sale.price } else { sale.price.inverse() };
    [price, price.inverse()]
}
