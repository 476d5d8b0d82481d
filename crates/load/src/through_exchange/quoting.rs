//! What market makers do besides trading: open both sides of a market, and move their quotes.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use veil_api::exchange::{Change, LimitOrder, Market, OrderId};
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

/// Traders who have had a standing quote. They requote for the trades that have no such maker.
#[derive(Default)]
pub(super) struct MarketMakers(Mutex<Vec<Trader>>);

impl<O: Operator> ThroughExchange<O> {
    /// A standing quote on `note` if `maker` makes markets, and otherwise an order for `sale` alone.
    pub(super) fn sign_for_trade(
        &self,
        maker: Trader,
        note: &OwnedNote,
        sale: LimitOrder,
        spread: &Spread,
    ) -> Result<(Quote, Change), PurseError> {
        let terms = self.standing_terms(maker, note, sale, spread);
        let (seed, broker) =
            (self.seat(maker).seed.clone(), self.brokers.of(spread.exchange, maker));
        let terms = terms.unwrap_or_else(|| Terms::for_one_trade(sale));
        terms.sign((&seed, &self.pit.rollup, broker), note, Some(sale.price))
    }

    /// Follows the batch of a trade, which met a quote that `is_standing` and may be new.
    pub(super) fn keep_quoting(
        self: &Arc<Self>,
        maker: Trader,
        sale: LimitOrder,
        spread: &Spread,
        is_standing: bool,
        is_new: bool,
    ) {
        if !is_standing {
            let any = self.market_makers.any();
            return any.into_iter().for_each(|maker| self.requote(maker, REQUOTES));
        }
        self.market_makers.note(maker);
        let opened = self.open_other_side(maker, sale, spread).is_some();
        self.requote(maker, REQUOTES - 2 - usize::from(opened));
        if is_new {
            self.pit.tasks.spawn(self.clone().add_note(maker, sale.market.base));
        }
    }

    fn standing_terms(
        &self,
        maker: Trader,
        note: &OwnedNote,
        sale: LimitOrder,
        spread: &Spread,
    ) -> Option<Terms> {
        let links =
            Some(self.seat(maker)).filter(|it| it.is_market_maker())?.links_for(sale.market);
        let place = (&*self.pit.rollup, &**self.brokers.of(spread.exchange, maker), spread);
        Terms::standing(place, note, sale, links, self.pit.expiry(QUOTE_LIFETIME_BLOCKS))
    }

    /// Quotes the other side of the market of `sale`, unless it does already or has no idle note to.
    fn open_other_side(
        self: &Arc<Self>,
        maker: Trader,
        sale: LimitOrder,
        spread: &Spread,
    ) -> Option<()> {
        let market = Market { base: sale.market.quote, quote: sale.market.base };
        let other =
            LimitOrder { market, size: sale.total().ok()?, price: sale.price.inverse(), ..sale };
        let (seed, note) = {
            let mut seat = self.seat(maker);
            if seat.standing(spread, &other).is_some() {
                return None;
            }
            let idle = seat.choose(&self.pit.rollup, &other)?;
            (seat.seed.clone(), seat.lend(idle))
        };
        let broker = self.brokers.of(spread.exchange, maker);
        let terms = self.standing_terms(maker, &note, other, spread);
        let signed =
            terms.and_then(|it| it.sign((&seed, &self.pit.rollup, broker), &note, None).ok());
        let mut seat = self.seat(maker);
        let Some((quote, placement)) = signed else {
            seat.take_back(&[note.balances], [note]);
            return None;
        };
        self.change_quotes(maker, broker, vec![(seat.add(quote).id, placement)]);
        seat.changed.notify_waiters();
        Some(())
    }

    fn requote(self: &Arc<Self>, maker: Trader, count: usize) {
        let mut seat = self.seat(maker);
        let mut changes = seat.requote(count);
        while let Some((broker, ..)) = changes.first().cloned() {
            let its = changes.extract_if(.., |(other, ..)| Arc::ptr_eq(other, &broker));
            self.change_quotes(maker, &broker, its.map(|(_, id, change)| (id, change)).collect());
        }
    }

    /// Sends at once. A quote whose change fails is retired.
    fn change_quotes(
        self: &Arc<Self>,
        maker: Trader,
        broker: &Broker,
        changes: Vec<(OrderId, Change)>,
    ) {
        let (ids, changes): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let (this, began, answer) = (self.clone(), Instant::now(), broker.client().batch(changes));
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

impl MarketMakers {
    /// As many as there is a need for.
    const KEPT: usize = 64;

    fn note(&self, maker: Trader) {
        let mut makers = self.0.lock();
        if makers.len() < Self::KEPT && !makers.contains(&maker) {
            makers.push(maker);
        }
    }

    fn any(&self) -> Option<Trader> {
        let makers = self.0.lock();
        makers.get(rand::random_range(0..makers.len().max(1))).copied()
    }
}
