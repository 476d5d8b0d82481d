//! Makes each trade on an exchange, as a maker's resting order and a taker's immediate one.
//!
//! Makers keep quotes standing on both sides of their markets, outside the prices that trade. For
//! each trade, one batch moves its maker's quote to the trade's price, sends the taker's order, and
//! moves the quote back. So the exchange's own matching makes exactly the workload's trades, and
//! the model that checks direct swaps checks these too. Orders are signed, given notes and followed
//! through their fills by the code that `veil wallet serve` uses.

mod broker;
mod crossing;
mod markets;
mod notes;
mod quote;
mod quoting;
mod seat;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use veil_api::exchange::{Kind, LimitOrder, Market, Rate, Side};
use veil_protocol::Receipt;
use veil_wallet::{Purse, PurseError};

pub(crate) use self::broker::Brokers;
use self::markets::Markets;
use self::seat::Seat;
use crate::events::{Event, Reason, Turn};
use crate::trading::{ORDER_LIFETIME_BLOCKS, Pit};
use crate::trading::{Operator, Venue};
use crate::workload::{Trade, Trader};

pub(crate) struct ThroughExchange<O> {
    pit: Pit,
    /// Takes the traders' splits and merges.
    operator: O,
    brokers: Brokers,
    markets: Markets,
    /// Traders who have had a standing quote. They requote for the trades that have no such maker.
    market_makers: Mutex<Vec<Trader>>,
    seats: Vec<Mutex<Seat>>,
    signed_requotes: Option<f64>,
}

pub(crate) fn seats_of(purses: Vec<Purse>) -> Vec<Mutex<Seat>> {
    purses.iter().map(|purse| Seat::new(purse).into()).collect()
}

impl<O: Operator> Venue for ThroughExchange<O> {
    async fn attempt(
        self: &Arc<Self>,
        _: Turn,
        trade: &Trade,
        first_sent: &mut Option<Duration>,
    ) -> Result<Receipt, Reason> {
        let swap = self.pit.swap(trade);
        swap.need(self.pit.rollup.maker_fee())?;
        let price = Rate::new(swap.get.amount.into(), swap.give.amount.into());
        let sale = LimitOrder {
            market: Market { base: swap.give.asset, quote: swap.get.asset },
            side: Side::Sell,
            size: swap.give.amount,
            price: price.ok_or(PurseError::ZeroAmount)?,
            kind: Kind::PostOnly,
            expiry: self.pit.expiry(ORDER_LIFETIME_BLOCKS),
        };
        let spread = self.markets.enter(&self.brokers, &sale).await;
        self.cross([trade.maker.trader, trade.taker.trader], sale, &spread, first_sent).await
    }
}

impl<O: Operator> ThroughExchange<O> {
    pub fn new(
        pit: Pit,
        operator: O,
        brokers: Brokers,
        seats: Vec<Mutex<Seat>>,
        signed_requotes: Option<f64>,
    ) -> Self {
        Self {
            pit,
            operator,
            brokers,
            markets: Markets::default(),
            market_makers: Mutex::default(),
            seats,
            signed_requotes,
        }
    }

    fn seat(&self, trader: Trader) -> MutexGuard<'_, Seat> {
        self.seats[trader as usize].lock()
    }

    fn broken(&self, promise: impl ToString) -> Reason {
        self.pit.events.send(Event::Broken(promise.to_string()));
        Reason::BadReceipt
    }
}
