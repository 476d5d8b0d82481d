//! Makes each trade on an exchange, as a maker's resting order and a taker's immediate one.
//!
//! Makers keep quotes standing on both sides of their markets, outside the prices that trade. For
//! each trade, one batch moves its maker's quote to the trade's price, sends the taker's order, and
//! moves the quote back. So the exchange's own matching makes exactly the workload's trades, and
//! the model that checks direct swaps checks these too.

mod broker;
mod crossing;
mod markets;
mod notes;
mod quote;
mod quoting;
mod seat;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use veil_api::exchange::{Fill, Kind, LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::{Receipt, Seed};
use veil_wallet::{OwnedNote, Purse, PurseError, Rollup};

pub(crate) use self::broker::Brokers;
use self::markets::Markets;
use self::quoting::MarketMakers;
use self::seat::Seat;
use crate::events::{Event, Reason, Turn};
use crate::trading::{ORDER_LIFETIME_BLOCKS, Operator, Pit, Venue};
use crate::workload::{Trade, Trader};

pub(crate) struct ThroughExchange<O> {
    pit: Pit,
    /// Takes the traders' splits and merges.
    operator: O,
    brokers: Brokers,
    markets: Markets,
    market_makers: MarketMakers,
    seats: Vec<Mutex<Seat>>,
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
    pub fn new(pit: Pit, operator: O, brokers: Brokers, seats: Vec<Mutex<Seat>>) -> Self {
        Self {
            pit,
            operator,
            brokers,
            markets: Markets::default(),
            market_makers: MarketMakers::default(),
            seats,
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

fn next_id() -> OrderId {
    static IDS: AtomicU64 = AtomicU64::new(1);
    OrderId(IDS.fetch_add(1, Ordering::Relaxed))
}

/// The note that `fill` made of `note`, if its receipt promises one that gave and got `amounts`.
fn successor(
    seed: &Seed,
    rollup: &Rollup,
    note: &OwnedNote,
    fill: &Fill,
    amounts: (u64, u64),
) -> Option<OwnedNote> {
    let leg = (&fill.leg).into();
    let (next, change) = OwnedNote::successor(seed, rollup.chain(), &note.balances, &leg)?;
    let is_promised = fill.receipt.promise.legs.iter().any(|promised| {
        (promised.nullifier, promised.commitment) == (note.nullifier(), fill.leg.commitment)
    });
    (is_promised && (change.give, change.get) == amounts).then_some(next)
}
