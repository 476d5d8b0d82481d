//! The maker's side of a trade: finding or opening its quote, and withdrawing quotes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OwnedRwLockReadGuard;
use veil_desk::{Effect, Input, Outcome, Wish};
use veil_market::{Market, Rate};
use veil_protocol::Slot;

use super::crossing::Deal;
use super::markets::Spread;
use super::quote::{Quote, Sale, Stand, Terms};
use super::state::{Book, ThroughExchange};
use crate::brokerage::{Session, new_request_id};
use crate::events::{Departure, Event, Quoted, Reason};
use crate::setback::{Setback, order_of};
use crate::workload::Trader;

/// A market's first quote takes one part in 2^6 of what is available. Each later one takes twice as
/// much, up to one part in 2^3, so that the busy markets get the funds.
const FIRST_SHARE: u32 = 6;
const GREATEST_SHARE: u32 = 3;
/// A maker keeps quotes standing only while it has this many of its largest trades, in both assets. With
/// less, its funds would lie idle in many notes, so it opens a quote for each trade.
const STOCK_MIN: u128 = 64;
/// It looks at its balances again after this long.
const STOCKTAKING_GAP: Duration = Duration::from_secs(1);

type Made = Result<Deal, Setback>;

impl ThroughExchange {
    pub(super) async fn make(self: &Arc<Self>, sale: Sale, departure: &mut Departure) -> Made {
        let is_market_maker = self.makers.count(sale.maker, sale.taker);
        let spread = self.enter(&sale).await;
        let ask = spread.ask(sale.market);
        let can_stand = |ask: &Rate| Terms::standing(&sale, sale.sold.amount, *ask).is_some();
        if let Some(ask) = ask.filter(|ask| is_market_maker && can_stand(ask)) {
            spread.makers.lock().insert(sale.maker);
            if let Some((quote, _stand)) = self.claim_on_stand(&sale, ask).await? {
                return self.make_on_stand(sale, quote, departure).await;
            }
        }
        match ask.and_then(|ask| Terms::brief(new_request_id(), &sale, ask)) {
            Some(terms) => self.make_once(sale, terms, spread, departure).await,
            // No price is out of reach, so the trade has the market to itself.
            None => {
                drop(spread);
                let alone = self.markets.of(&sale).write_owned().await;
                let terms = Terms::brief(new_request_id(), &sale, sale.price);
                self.make_once(sale, terms.expect("a trade's amounts fit"), alone, departure).await
            }
        }
    }

    /// Withdraws the trader's quotes of this asset, until it has the `funds` for something else.
    pub(super) async fn free(&self, trader: Trader, funds: Slot) {
        let Some(book) = self.makers.book(trader) else { return };
        let markets = Vec::from_iter(book.lock().stands.keys().copied());
        for market in markets.into_iter().rev().filter(|market| market.base == funds.asset) {
            if self.available(trader, funds).await >= funds.amount {
                return;
            }
            self.leave(trader, market).await;
        }
    }

    pub(super) fn book_of(&self, maker: Trader) -> Arc<Mutex<Book>> {
        self.makers.book_or_new(maker, || self.guard(maker))
    }

    /// However the run ends, a market maker's orders end with it.
    fn guard(&self, maker: Trader) {
        drop(self.brokerage.work(maker, |session| session.handle(Input::Guard(true))));
    }

    /// The market of `sale`, in which no quote is within reach of its price.
    async fn enter(&self, sale: &Sale) -> OwnedRwLockReadGuard<Spread> {
        let market = self.markets.of(sale);
        let spread = market.clone().read_owned().await;
        if spread.holds(sale) {
            return spread;
        }
        drop(spread);
        let mut spread = market.write_owned().await;
        if !spread.holds(sale) {
            let makers = std::mem::take(spread.makers.get_mut());
            let both =
                |maker| [sale.market, sale.market.inverse()].map(|side| self.leave(maker, side));
            join_all(Vec::from_iter(makers.into_iter().flat_map(both))).await;
            spread.widen(sale);
        }
        spread.downgrade()
    }

    /// Opens a quote for `sale` alone. The lock on its `market` is kept until that quote has gone.
    async fn make_once(
        self: &Arc<Self>,
        sale: Sale,
        terms: Terms,
        market: impl Send + 'static,
        departure: &mut Departure,
    ) -> Made {
        let name = terms.name.clone();
        let made = match self.open(&sale, terms).await {
            Ok(quote) => self.cross(sale, quote, departure).await,
            Err(setback) => Err(setback),
        };
        let this = self.clone();
        self.pit.tasks.spawn(async move {
            this.withdraw(sale.maker, name).await;
            drop(market);
        });
        made
    }

    /// A part of the maker's standing quote, which stays as it is while the lock is kept. `None` if
    /// the trade needs a quote of its own.
    ///
    /// A fill would overtake a replacement. So a quote is signed again only while no trade is under way
    /// on it, and no trade waits for that.
    async fn claim_on_stand(
        &self,
        sale: &Sale,
        ask: Rate,
    ) -> Result<Option<(Arc<Quote>, OwnedRwLockReadGuard<Stand>)>, Setback> {
        let place = self.book_of(sale.maker).lock().trade_in(sale);
        // Trades claim in turn, so those behind one that restocks find its quote.
        let turns = place.read().await.turns.clone();
        let _turn = turns.lock().await;
        let stand = place.clone().read_owned().await;
        if let Some(quote) = stand.quote.clone().filter(|quote| quote.claim(sale)) {
            return Ok(Some((quote, stand)));
        } else if stand.lacked_funds.is_some_and(|time| time.elapsed() < STOCKTAKING_GAP) {
            return Ok(None);
        }
        drop(stand);
        let Ok(mut stand) = place.try_write_owned() else { return Ok(None) };
        if !self.is_well_stocked(sale).await {
            stand.lacked_funds = Some(Instant::now());
            if let Some(quote) = stand.quote.take() {
                let wish = Wish::Quotes(vec![(quote.terms.name.clone(), None)]);
                let cancel = |session: &mut Session| drop(session.call(new_request_id(), wish));
                drop(self.brokerage.work(sale.maker, cancel));
            }
            return Ok(None);
        }
        let quote = self.restock(&mut stand, sale, ask).await?;
        Ok(Some((quote, stand.downgrade())))
    }

    async fn is_well_stocked(&self, sale: &Sale) -> bool {
        let book = self.book_of(sale.maker);
        let least = [sale.sold, sale.paid]
            .map(|Slot { asset, .. }| (asset, STOCK_MIN * u128::from(book.lock().largest[&asset])));
        let has_all = move |session: &mut Session| {
            least.iter().all(|(asset, least)| session.desk.balance(*asset).total >= *least)
        };
        self.brokerage.work(sale.maker, has_all).await
    }

    async fn make_on_stand(
        self: &Arc<Self>,
        sale: Sale,
        quote: Arc<Quote>,
        departure: &mut Departure,
    ) -> Made {
        let unclaimed = quote.unclaimed.load(Ordering::Relaxed);
        let is_later = unclaimed + sale.sold.amount < quote.terms.size;
        let deal = self.cross(sale, quote, departure).await?;
        self.pit.events.send(Event::Quoted(Quoted { filled: Some(is_later), ..Quoted::default() }));
        Ok(deal)
    }

    /// Gives the `stand` a quote, on which `sale` has the first claim.
    async fn restock(
        &self,
        stand: &mut Stand,
        sale: &Sale,
        ask: Rate,
    ) -> Result<Arc<Quote>, Setback> {
        self.keep_spacing(sale)?;
        // Its desk may have stopped since its last quote, and so have forgotten the guard.
        self.guard(sale.maker);
        let share = FIRST_SHARE.saturating_sub(stand.signings).max(GREATEST_SHARE);
        let size = self.available(sale.maker, sale.sold).await >> share;
        let terms = Terms::standing(sale, size.max(sale.sold.amount), ask);
        let terms = terms.expect("a quote that can stand can also be larger");
        let name = terms.name.clone();
        stand.signings += 1;
        stand.quote = None;
        match self.open(sale, terms).await {
            Ok(quote) => Ok(stand.quote.insert(quote).clone()),
            Err(setback) => {
                self.withdraw(sale.maker, name).await;
                Err(setback)
            }
        }
    }

    /// Returns once the quote stands. `sale` has claimed its part.
    async fn open(&self, sale: &Sale, terms: Terms) -> Result<Arc<Quote>, Setback> {
        let wish = Wish::Quotes(vec![(terms.name.clone(), terms.away(terms.size, 1000))]);
        let order = order_of(self.brokerage.call(sale.maker, wish).await, sale.maker, sale.sold)?;
        let (_, signed) = order.terms.ok_or(Setback::Other(Reason::Undone))?;
        self.pit.events.send(Event::Quoted(Quoted { signed: 1, ..Quoted::default() }));
        let unclaimed = (terms.size - sale.sold.amount).into();
        Ok(Arc::new(Quote { terms, id: order.id, total: signed.size, unclaimed }))
    }

    /// Withdraws a standing quote, once no trade is under way on it.
    async fn leave(&self, maker: Trader, market: Market) {
        let Some(place) = self.book_of(maker).lock().stands.get(&market).cloned() else { return };
        let mut stand = place.write().await;
        if let Some(quote) = stand.quote.take() {
            self.withdraw(maker, quote.terms.name.clone()).await;
        }
    }

    async fn withdraw(&self, maker: Trader, name: String) {
        loop {
            let outcome =
                self.brokerage.call(maker, Wish::Quotes(vec![(name.clone(), None)])).await;
            if matches!(outcome, Outcome::Done(Effect::Quotes(parts)) if parts != [Outcome::Unknown])
            {
                return;
            }
        }
    }

    async fn available(&self, trader: Trader, Slot { asset, .. }: Slot) -> u64 {
        let balance = self.brokerage.work(trader, move |session| session.desk.balance(asset));
        balance.await.available.try_into().unwrap_or(u64::MAX)
    }
}
