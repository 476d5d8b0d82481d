//! Fills the books before the run's clock starts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::time::sleep;
use veil_desk::{Input, Limit, Outcome, Placement, Wish};
use veil_market::{Kind, Market, Side};

use super::ladder::{QUOTES, whole};
use super::maker::Maker;
use crate::brokerage::Brokerage;
use crate::tokens::Tokens;
use crate::workload::{Arena, Trader, zipf};

/// So many makers compete in each market.
const RIVALS: usize = 4;
const CALLS_AT_ONCE: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const RESTING_SIZE: u64 = 100;
const RESTING_LIFETIME: Duration = Duration::from_hours(2);

/// The traders who have orders on the books.
pub(crate) struct Books {
    pub(super) arena: Arena,
    pub(super) brokerage: Arc<Brokerage>,
    pub(super) makers: BTreeMap<Trader, Arc<Maker>>,
    markets: Vec<Market>,
}

impl Books {
    pub fn new(arena: Arena, brokerage: Brokerage, tokens: &Tokens) -> Self {
        let brokerage = Arc::new(brokerage);
        let market = |&[base, quote]: &[_; 2]| Market {
            base: tokens.asset(base),
            quote: tokens.asset(quote),
        };
        let markets = Vec::from_iter(arena.markets.iter().map(market));
        let mut shares = vec![Vec::new(); arena.makers.len()];
        let mut turns = (0..shares.len()).cycle();
        for (rank, market) in markets.iter().enumerate() {
            for maker in turns.by_ref().take(RIVALS.min(shares.len())) {
                shares[maker].push((*market, zipf(rank)));
            }
        }
        let maker = |(trader, share): (_, Vec<_>)| {
            Some((trader, Arc::new(Maker::new(trader, &share, brokerage.clone())?)))
        };
        let makers = arena.makers.clone().zip(shares).filter_map(maker).collect();
        Self { arena, brokerage, makers, markets }
    }

    /// Places every ladder and every resting order. It reports how many stand, and of how many.
    pub async fn fill(&self, report: impl Fn(usize, usize)) {
        for &maker in self.makers.keys() {
            drop(self.brokerage.work(maker, |session| session.handle(Input::Guard(true))));
        }
        let mut ladders = Vec::new();
        for maker in self.makers.values() {
            ladders.extend(maker.markets.iter().map(|market| (*market, maker.clone())));
        }
        // All of the makers' desks then work at once.
        ladders.sort_by_key(|(market, _)| *market);
        let resting = self.arena.contest.resting as usize;
        let total = ladders.len() + resting;
        let orders = (0..resting).map(|number| self.rest(number).boxed());
        let ladders = ladders.into_iter().map(|(market, maker)| self.raise(maker, market).boxed());
        let placed = stream::iter(orders.chain(ladders)).buffer_unordered(CALLS_AT_ONCE);
        let mut placed = placed.enumerate().boxed();
        while let Some((earlier, ())) = placed.next().await {
            report(earlier + 1, total);
        }
    }

    async fn raise(&self, maker: Arc<Maker>, market: Market) {
        let price = self.arena.contest.price_at(Duration::ZERO);
        while maker.change(&[market], Some(price)).await < QUOTES as u64 {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Places an order at two to three times the price, where nobody takes it.
    async fn rest(&self, number: usize) {
        let Arena { contest, bystanders, .. } = &self.arena;
        let price = contest.price_at(Duration::ZERO);
        let wish = Wish::Place(Placement {
            market: self.markets[rand::random_range(..self.markets.len())],
            side: Side::Sell,
            size: RESTING_SIZE,
            sells_all: false,
            limit: Limit::Price(whole(rand::random_range(2 * price..3 * price))),
            kind: Kind::PostOnly,
            is_fill_or_kill: false,
            show: None,
            stop: None,
            lifetime_ms: RESTING_LIFETIME.as_millis() as u64,
            fills: None,
            exchange: None,
        });
        let trader = bystanders.start + (number % bystanders.len()) as Trader;
        while !matches!(self.brokerage.insist(trader, &wish).await, Outcome::Done(_)) {
            sleep(RETRY_PAUSE).await;
        }
    }
}
