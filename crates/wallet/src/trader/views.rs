//! Orders, quotes and fills, as their owner sees them.

use std::num::NonZeroU64;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::{Fill, Pricing, Status, Summary};
use veil_market::{Cause, ExchangeId, LimitOrder, Market, OrderId, Pair, Prices, Rate, Side, Time};
use veil_protocol::{Height, Nullifier, Receipt};

use super::invocation::is_made_up;
use crate::Rollup;

/// An order or a quote, and how far it has come.
#[derive(Clone)]
pub struct Order {
    pub id: OrderId,
    /// The owner's name for the call that placed it. Only the folder that took the call knows it.
    pub request_id: Option<String>,
    /// When it was placed. An order from before the fifth rules has no time.
    pub unix_ms: Option<u64>,
    /// When its time is up, if that is known. Its signature lasts a few blocks longer.
    pub expires_unix_ms: Option<u64>,
    /// The cycle of the log's clock in which it was placed.
    pub cycle: u32,
    pub exchange: ExchangeId,
    /// A quote has the price at which it stands, and a size that includes what it has traded.
    pub terms: LimitOrder,
    /// Its price is a bound that the wallet worked out, and not one that the owner named.
    pub at_market: bool,
    /// Only the folders that saw it know that bound, and the price in its terms means nothing.
    pub is_bound_unknown: bool,
    pub is_fill_or_kill: bool,
    /// The worst price that a quote has signed. Other orders have none.
    pub quote_limit: Option<Rate>,
    pub is_mandate: bool,
    /// The base units that others may see at its price.
    pub show: Option<NonZeroU64>,
    /// The price that it waits for, off the book.
    pub stop: Option<Rate>,
    pub status: Status,
    /// The base units traded.
    pub filled: u64,
    /// The quote units that they were traded for.
    pub value: u64,
    /// The base units of the fee token that the owner paid for the fills.
    pub fees: u64,
    /// Lists of orders, and the news, leave these out.
    pub fills: Vec<OrderFill>,
}

/// One trade of an order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OrderFill {
    /// In base units of the base asset.
    pub size: u64,
    /// In base units of the quote asset.
    pub value: u64,
    /// `None` if the wallet first saw it on the ledger.
    pub receipt: Option<Receipt>,
    /// The owner's note that it spent.
    pub spent: Nullifier,
}

pub struct Orders {
    /// The ended ones come first, in the order in which they ended.
    pub orders: Vec<Order>,
    /// Orders that had ended by this time may be left out.
    pub cut_at: Option<Time>,
    /// Whether the sequencers have just listed them.
    pub up_to_date: bool,
}

/// A quote of this program.
#[derive(Clone)]
pub struct StandingQuote {
    pub name: String,
    pub order: Order,
}

/// A trade of an order or quote, checked against the owner's own note.
#[derive(Clone)]
pub struct RecordedFill {
    /// One more than that of the fill before it in this folder.
    pub sequence: u64,
    pub unix_ms: u64,
    /// If not, that is when its batch opened.
    pub is_time_exact: bool,
    /// `None` only for some fills of release 0.4.0 and earlier.
    pub order: Option<OrderId>,
    pub exchange: Option<ExchangeId>,
    /// Its order's name, if that is a quote of this folder.
    pub quote: Option<String>,
    pub market: Market,
    pub side: Side,
    /// The base units of the fee token that the owner paid.
    pub fee: u64,
    pub fill: OrderFill,
    /// The number of an earlier fill that the operator has given up. This entry is then no trade, but
    /// takes that one back: it has the same amounts, the other side, and no fee or receipt.
    pub voids: Option<u64>,
}

/// Something that has happened to the owner's orders, or to a market.
#[derive(Clone)]
pub enum News {
    /// The next fill of the record.
    Fill(Box<RecordedFill>),
    /// A quote of this program has been placed, has moved, has traded or has ended.
    Quote(Box<StandingQuote>),
    /// An order that is no daemon's quote has been placed, has traded or has ended.
    Order(Box<Order>),
    /// An exchange's best prices have changed. They are for [`Pair::market`]. They were current at
    /// `time`, by this machine's clock. There is none if the exchange is so crowded that they may be old.
    Prices {
        exchange: ExchangeId,
        is_home: bool,
        pair: Pair,
        prices: Prices,
        time: Option<SystemTime>,
    },
    /// The batches below this number are final, as of the ledger's block `height`.
    Final { height: Height, batches: u64 },
    /// An exchange or the ledger has stopped answering, or answers again.
    Reach(Reach),
}

/// Which nodes answer.
#[derive(Clone, PartialEq, Eq)]
pub struct Reach {
    /// Whether the leader of every exchange does.
    pub exchange: bool,
    /// The exchanges whose leaders do not.
    pub silent: Vec<ExchangeId>,
    /// The exchanges that are so crowded that the prices which they send unasked may be old.
    pub delayed: Vec<ExchangeId>,
    /// Without it, nothing becomes final.
    pub ledger: bool,
}

impl Order {
    /// Whether it can, or may be able to, trade more.
    pub fn is_open(&self) -> bool {
        !matches!(self.status, Status::Ended(_))
    }

    /// Its `fees`, unless it is from release 0.4.0 or earlier and was taken over without them.
    pub fn known_fees(&self, rollup: &Rollup) -> Option<u64> {
        let may_be_old =
            self.unix_ms.is_none() && !rollup.genesis().starts_under.has_standing_orders();
        Some(self.fees).filter(|fees| *fees > 0 || self.filled == 0 || !may_be_old)
    }

    /// Whether it is a daemon's quote. Lists and news of orders leave those out.
    pub fn is_named_quote(&self) -> bool {
        self.quote_limit.is_some() && !self.is_mandate
    }

    /// `None` if only its id is known.
    pub(super) fn of(summary: &Summary) -> Option<Self> {
        let (exchange, terms) = summary.terms?;
        let traded = summary.traded;
        let (filled, value) = terms.side.give_and_get(traded.gave.amount, traded.got.amount);
        // A quote that has traded its amount keeps its row, so that it can be set again with no move.
        let is_sold_out = summary.quote_limit.is_some() && filled >= terms.size;
        Some(Self {
            id: summary.id,
            request_id: summary.request_id.clone().filter(|id| !is_made_up(id)),
            unix_ms: summary.times.placed.map(Time::millis),
            cycle: summary.times.placed.map_or(0, Time::cycle),
            expires_unix_ms: summary.times.deadline.map(Time::millis),
            exchange,
            terms,
            at_market: matches!(summary.pricing, Pricing::AtMarket | Pricing::AtUnknownBound),
            is_bound_unknown: summary.pricing == Pricing::AtUnknownBound,
            is_fill_or_kill: summary.is_fill_or_kill,
            quote_limit: summary.quote_limit,
            // Release 0.5.0 did not mark a mandate's summary, but no other quote has a request id.
            is_mandate: summary.pricing == Pricing::Delegated
                || summary.quote_limit.is_some() && summary.request_id.is_some(),
            show: summary.show,
            stop: summary.stop,
            status: if is_sold_out { Status::Ended(Some(Cause::Filled)) } else { summary.status },
            filled,
            value,
            fees: traded.fees,
            fills: Vec::new(),
        })
    }
}

impl OrderFill {
    pub(super) fn of(fill: Fill, side: Side) -> Self {
        let (size, value) = side.give_and_get(fill.gave.amount, fill.got.amount);
        Self { size, value, receipt: fill.receipt, spent: fill.nullifier }
    }
}

impl RecordedFill {
    pub(super) fn of(mut fill: Fill, rollup: &Rollup) -> Self {
        let usual = || rollup.usual_market([fill.gave.asset, fill.got.asset]);
        let market = fill.market.unwrap_or_else(usual);
        let side = if fill.gave.asset == market.base { Side::Sell } else { Side::Buy };
        let mut recorded = Self {
            sequence: fill.sequence,
            unix_ms: fill.time.millis(),
            is_time_exact: fill.is_time_exact,
            order: fill.order,
            exchange: fill.exchange,
            quote: fill.quote.take(),
            market,
            side,
            fee: fill.fee,
            voids: fill.voids,
            fill: OrderFill::of(fill, side),
        };
        recorded.date_by_batch(rollup);
        recorded
    }

    /// The desk knows only when it found such a fill, which may be any time later.
    pub(super) fn date_by_batch(&mut self, rollup: &Rollup) {
        let receipt = self.fill.receipt.as_ref().filter(|_| !self.is_time_exact);
        if let Some(opened) = receipt.and_then(|it| rollup.batch_opened(it.promise.height())) {
            self.unix_ms = self.unix_ms.min(opened.millis());
        }
    }
}

/// What the desk holds just now, and how much it has to do.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Pulse {
    /// The number of its last spend that is on the disk.
    pub last_spend: u64,
    pub balances: Vec<veil_desk::Balance>,
    /// How often the rest of the wallet has given it a note, taken one, or changed what it keeps.
    pub handovers: u64,
    /// Calls come too fast, or too many orders are open, for each read to have everything checked.
    pub is_crowded: bool,
    /// Calls come too fast for that.
    pub is_busy: bool,
    /// The ledger and every exchange are in reach, and no search is under way.
    pub is_in_touch: bool,
}

#[cfg(test)]
mod tests {
    use veil_desk::Traded;
    use veil_market::Kind;
    use veil_protocol::{Asset, Slot};

    use super::*;

    /// A sale of one unit, with no time and no fees.
    fn stored() -> Summary {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(1, 1).unwrap());
        let terms = LimitOrder {
            market,
            side: Side::Sell,
            size: 2,
            price,
            kind: Kind::PostOnly,
            expiry: 9,
        };
        let [gave, got] = [market.base, market.quote].map(|asset| Slot { asset, amount: 1 });
        Summary {
            id: OrderId(1),
            request_id: None,
            times: Default::default(),
            is_fill_or_kill: false,
            show: None,
            terms: Some((ExchangeId(0), terms)),
            status: Status::Ended(Some(Cause::Cancelled)),
            traded: Traded { fills: 1, gave, got, fees: 0 },
            has_opened: true,
            has_stood: true,
            pricing: Pricing::Named,
            quote_limit: None,
            stop: None,
        }
    }

    #[test]
    fn an_old_order_that_was_taken_over_without_its_fees_does_not_claim_to_have_paid_none() {
        let rollup = crate::testing::Operator::new().rollup;
        let fees = |summary: &Summary| Order::of(summary).unwrap().known_fees(&rollup);
        let (mut paid, mut later) = (stored(), stored());
        (paid.traded.fees, later.times.placed) = (12, Some(Time(1)));
        assert_eq!([stored(), paid, later].each_ref().map(fees), [None, Some(12), Some(0)]);
    }

    #[test]
    fn a_mandate_that_was_stored_without_its_mark_is_no_named_quote() {
        let quote = Summary { quote_limit: Rate::new(1, 1), ..stored() };
        let mandate = Summary { request_id: Some("for-the-bot".into()), ..quote.clone() };
        let are_named = [quote, mandate].map(|it| Order::of(&it).unwrap().is_named_quote());
        assert_eq!(are_named, [true, false]);
    }
}
