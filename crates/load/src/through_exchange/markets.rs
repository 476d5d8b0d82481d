//! The spread that standing quotes keep in each market, so that a taker meets only its own maker.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use veil_api::exchange::{LimitOrder, Market, Rate};
use veil_protocol::hash_of;

use super::broker::Brokers;

/// How far quotes stand from the prices that have traded, in thousandths. Rounding moves the prices
/// of the reference traffic by up to a fiftieth.
const MARGIN: u64 = 1050;

#[derive(Default)]
pub(super) struct Markets(Mutex<HashMap<[u16; 2], Arc<RwLock<Spread>>>>);

/// One market. It stays as it is while any trade in it is under way.
pub(super) struct Spread {
    pub exchange: usize,
    /// Counts the times that it has widened. Each cancels the market's quotes.
    pub epoch: u32,
    /// The least that a quote asks for the lesser asset, and for the greater. `None` where no price
    /// is high enough, and so no quote may stand.
    asks: [Option<Rate>; 2],
    has_quotes: AtomicBool,
}

impl Markets {
    /// The market of `sale`, in which no standing quote is within reach of its price.
    pub async fn enter(
        &self,
        brokers: &Brokers,
        sale: &LimitOrder,
    ) -> OwnedRwLockReadGuard<Spread> {
        let Market { base, quote } = sale.market;
        let pair = [base.min(quote).0, base.max(quote).0];
        let price = if base < quote { sale.price } else { sale.price.inverse() };
        let prices = [price, price.inverse()];
        let new = || {
            let exchange = usize::from(hash_of("veil/load/market", &pair)[0]) % brokers.exchanges();
            let asks = prices.map(|price| scaled(price, MARGIN));
            Arc::new(RwLock::new(Spread { exchange, epoch: 0, asks, has_quotes: false.into() }))
        };
        let market = self.0.lock().entry(pair).or_insert_with(new).clone();
        let spread = market.clone().read_owned().await;
        if spread.holds(prices) {
            return spread;
        }
        drop(spread);
        let mut spread = market.write_owned().await;
        if !spread.holds(prices) {
            spread.widen(brokers, sale.market, prices).await;
        }
        spread.downgrade()
    }
}

impl Spread {
    /// Where a quote that sells the base of `market` stands. The caller is taken to place one.
    pub fn ask(&self, market: Market) -> Option<Rate> {
        self.has_quotes.store(true, Ordering::Relaxed);
        self.asks[usize::from(market.base > market.quote)]
    }

    fn holds(&self, prices: [Rate; 2]) -> bool {
        self.asks.iter().zip(prices).all(|(ask, price)| ask.is_none_or(|ask| price < ask))
    }

    async fn widen(&mut self, brokers: &Brokers, market: Market, prices: [Rate; 2]) {
        if std::mem::take(self.has_quotes.get_mut()) {
            let cancel = |client: Arc<veil_api::exchange::ExchangeClient>| async move {
                client.cancel_all(Some(market)).await
            };
            join_all(brokers.at(self.exchange).iter().map(|broker| broker.insist(cancel))).await;
        }
        self.epoch += 1;
        for (ask, price) in self.asks.iter_mut().zip(prices) {
            *ask = ask.zip(scaled(price, MARGIN)).map(|(old, new)| old.max(new));
        }
    }
}

/// So many thousandths of `price`, if that can be written.
pub(super) fn scaled(price: Rate, thousandths: u64) -> Option<Rate> {
    let times = |term: u64, factor: u64| u128::from(term) * u128::from(factor);
    Rate::new(times(price.lot_value(), thousandths), times(price.lot(), 1000))
}
