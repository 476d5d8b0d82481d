//! What market makers do besides trading: open both sides of a market, and move their quotes.

use std::sync::Arc;
use std::time::Instant;

use rand::seq::IndexedRandom;
use veil_api::exchange::{Change, LimitOrder, OrderId};
use veil_wallet::{OwnedNote, PurseError};

use super::ThroughExchange;
use super::broker::Broker;
use super::markets::Spread;
use super::quote::{Quote, Terms};
use crate::events::{Event, Quoted};
use crate::trading::Operator;
use crate::workload::Trader;

/// For each trade, the two that bring its own quote to its price and back included.
const REQUOTES: usize = 10;
const QUOTE_LIFETIME_BLOCKS: u32 = 150;
/// As many as there is a need for.
const MARKET_MAKERS_KEPT: usize = 64;

impl<O: Operator> ThroughExchange<O> {
    /// A standing quote on `note` if `maker` makes markets, and otherwise an order for `sale` alone.
    pub(super) fn sign_for_trade(
        &self,
        maker: Trader,
        note: &OwnedNote,
        sale: LimitOrder,
        spread: &Spread,
    ) -> Result<(Box<Quote>, Change), PurseError> {
        let is_market_maker = self.seat(maker).is_market_maker();
        let terms =
            is_market_maker.then(|| self.standing_terms(maker, note, sale, spread)).flatten();
        let (seed, broker) =
            (self.seat(maker).seed.clone(), self.brokers.of(spread.exchange, maker));
        let terms = terms.unwrap_or_else(|| Terms::for_one_trade(sale));
        terms.sign((&seed, &self.pit.rollup, broker), note, Some(sale.price))
    }

    /// Follows the batch of a trade, which met a quote that `is_standing` or not.
    pub(super) fn keep_quoting(
        self: &Arc<Self>,
        maker: Trader,
        sale: LimitOrder,
        spread: &Spread,
        is_standing: bool,
    ) {
        let Some(other) = other_side(sale) else { return };
        if let Some(count) = self.signed_requotes {
            let count = (count + rand::random::<f64>()) as usize;
            return drop(self.pit.tasks.spawn(self.clone().sign_again(maker, other, count)));
        }
        let mut makers = self.market_makers.lock();
        if !is_standing {
            let any = makers.choose(&mut rand::rng()).copied();
            drop(makers);
            return any.into_iter().for_each(|maker| self.requote(maker, REQUOTES));
        }
        if makers.len() < MARKET_MAKERS_KEPT && !makers.contains(&maker) {
            makers.push(maker);
        }
        drop(makers);
        let mut seat = self.seat(maker);
        let is_missing = seat.standing(spread, &other).is_none();
        let spare = is_missing.then(|| seat.pool.lend(&self.pit.rollup, &other, 1)).flatten();
        drop(seat);
        let opened =
            spare.is_some_and(|note| self.open(maker, note, other, spread, Instant::now()));
        self.requote(maker, REQUOTES - 2 - usize::from(opened));
    }

    /// Puts a newly signed quote in the place of the one for `sale`, so many times.
    async fn sign_again(self: Arc<Self>, maker: Trader, sale: LimitOrder, count: usize) {
        for _ in 0..count {
            let (began, spread) = (Instant::now(), self.markets.enter(&self.brokers, &sale).await);
            // A quote stands only if it is larger than one trade.
            let larger = LimitOrder { size: sale.size.saturating_mul(2), ..sale };
            let Ok(note) = self.note_for(maker, &larger).await else { return };
            self.open(maker, note, sale, &spread, began);
        }
    }

    fn standing_terms(
        &self,
        maker: Trader,
        note: &OwnedNote,
        sale: LimitOrder,
        spread: &Spread,
    ) -> Option<Terms> {
        let links = self.seat(maker).links_for(sale.market);
        let place = (&*self.pit.rollup, &**self.brokers.of(spread.exchange, maker), spread);
        Terms::standing(place, note, sale, links, self.pit.expiry(QUOTE_LIFETIME_BLOCKS))
    }

    /// Has a quote for trades like `sale` stand on a lent `note`, if there is room for one.
    fn open(
        self: &Arc<Self>,
        maker: Trader,
        note: OwnedNote,
        sale: LimitOrder,
        spread: &Spread,
        began: Instant,
    ) -> bool {
        let (seed, broker) =
            (self.seat(maker).seed.clone(), self.brokers.of(spread.exchange, maker));
        let terms = self.standing_terms(maker, &note, sale, spread);
        let signed =
            terms.and_then(|it| it.sign((&seed, &self.pit.rollup, broker), &note, None).ok());
        let mut seat = self.seat(maker);
        let Some((quote, placement)) = signed else {
            seat.give_back(&note, &note);
            return false;
        };
        self.change_quotes(maker, broker, vec![(seat.add(quote).live.id, placement)], began);
        true
    }

    fn requote(self: &Arc<Self>, maker: Trader, count: usize) {
        let mut seat = self.seat(maker);
        let mut changes = seat.requote(count);
        while let Some((broker, ..)) = changes.first().cloned() {
            let its = changes.extract_if(.., |(other, ..)| Arc::ptr_eq(other, &broker));
            let changes = its.map(|(_, id, change)| (id, change)).collect();
            self.change_quotes(maker, &broker, changes, Instant::now());
        }
    }

    /// Sends at once. A quote whose change fails is retired.
    fn change_quotes(
        self: &Arc<Self>,
        maker: Trader,
        broker: &Broker,
        changes: Vec<(OrderId, Change)>,
        began: Instant,
    ) {
        let (ids, changes): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let (this, answer) = (self.clone(), broker.client().batch(changes));
        self.pit.tasks.spawn(async move {
            let Ok(results) = answer.await else { return };
            let mut quoted = Quoted { wait: Some(began.elapsed()), ..Quoted::default() };
            for (id, result) in ids.into_iter().zip(results) {
                match result {
                    Ok(None) => quoted.repriced += 1,
                    Ok(Some(_)) => quoted.signed += 1,
                    Err(_) => this.seat(maker).retire(id),
                }
            }
            this.pit.events.send(Event::Quoted(quoted));
        });
    }
}

/// The sale that would undo `sale`.
fn other_side(sale: LimitOrder) -> Option<LimitOrder> {
    let (market, price) = (sale.market.inverse(), sale.price.inverse());
    Some(LimitOrder { market, size: sale.total().ok()?, price, ..sale })
}
