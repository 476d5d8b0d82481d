//! Orders as releases up to 0.4.0 saved them. The layouts must never change.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Cause, Kind, LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::{Nullifier, Receipt, Refusal};

use crate::Swap;
use crate::wallet::requests::intent::Amount;

/// An order to place.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderRequest {
    /// The book.
    pub market: Market,
    /// Whether to buy or sell the base asset.
    pub side: Side,
    /// Of the base asset. Only a sale can be of all.
    pub size: Amount,
    /// The worst price.
    pub limit: Limit,
    /// Whether it may take, rest or both.
    pub kind: Kind,
    /// How long it may rest.
    pub lifetime_ms: u64,
    /// The most times that it may fill. `None` leaves that to the wallet.
    pub fills: Option<u16>,
}

/// The worst price that an order accepts.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    /// This one.
    Price(Rate),
    /// The best price on the other side now, made worse by this many parts in a million.
    Slippage(u32),
}

/// A change to an open order.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplaceRequest {
    /// The old order.
    pub order: OrderId,
    /// `None` for what is left of it.
    pub size: Option<u64>,
    /// `None` for its price.
    pub price: Option<Rate>,
}

/// An order as an outcome reported it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub id: OrderId,
    pub terms: LimitOrder,
    pub at_market: bool,
    pub fills: Vec<OrderFill>,
    pub state: OrderState,
}

/// An order as the wallet followed it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Tracked {
    pub id: OrderId,
    pub terms: LimitOrder,
    pub at_market: bool,
    pub venue: Venue,
    /// For each chain signed here, the note that each link spends and then the last one's successor.
    pub chains: Vec<Vec<Nullifier>>,
    /// The note that the exchange last named, if another device signed for it.
    pub reported: Option<Nullifier>,
    pub fills: Vec<OrderFill>,
    pub state: OrderState,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OrderFill {
    pub size: u64,
    pub value: u64,
    pub receipt: Option<Receipt>,
    pub spent: Nullifier,
}

/// The exchange at which an order was placed.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Venue {
    id: Option<[u8; 32]>,
    pub urls: Vec<String>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum OrderState {
    Sent,
    Open,
    Ended(Ending),
    /// Its exchange had forgotten it.
    Lost,
    Rejected,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Filled,
    Dust,
    Cancelled,
    Replaced,
    Expired,
    Unmatched,
    WouldTake,
    SelfTrade,
    NoteSpent,
    OutOfLinks,
    Refused(Refusal),
    Indivisible,
    FeeRaised,
    Disconnected,
    TimerFired,
    BelowLeast,
    Halted,
    Restored,
    UnmatchedAfterRefusal,
    Frozen,
}

impl OrderState {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Sent | Self::Open)
    }

    /// Why an order in this state has ended, once the wallet is upgraded.
    pub fn cause(&self) -> Option<Cause> {
        let Self::Ended(ending) = self else { return self.is_open().then_some(Cause::Upgraded) };
        Some(match ending {
            Ending::Filled => Cause::Filled,
            Ending::Dust => Cause::Dust,
            Ending::Cancelled => Cause::Cancelled,
            Ending::Replaced => Cause::Replaced,
            Ending::Expired => Cause::Expired,
            Ending::WouldTake => Cause::WouldTake,
            Ending::SelfTrade => Cause::SelfTrade,
            Ending::NoteSpent => Cause::NoteSpent,
            Ending::Indivisible => Cause::Indivisible,
            Ending::FeeRaised => Cause::FeeRaised,
            Ending::Disconnected => Cause::Disconnected,
            Ending::TimerFired => Cause::TimerFired,
            Ending::BelowLeast => Cause::BelowLeast,
            Ending::Halted => Cause::Halted,
            Ending::Restored => Cause::Restored,
            Ending::Frozen => Cause::Frozen,
            Ending::Unmatched | Ending::UnmatchedAfterRefusal => Cause::Unmatched,
            Ending::OutOfLinks => Cause::OutOfSteps,
            Ending::Refused(Refusal::Unavailable { .. }) => Cause::Unavailable,
            Ending::Refused(_) => Cause::Unfillable,
        })
    }
}

impl From<Tracked> for Order {
    fn from(Tracked { id, terms, at_market, fills, state, .. }: Tracked) -> Self {
        Self { id, terms, at_market, fills, state }
    }
}

impl Tracked {
    pub fn new(id: OrderId, terms: LimitOrder, state: OrderState) -> Self {
        Self {
            id,
            terms,
            at_market: false,
            venue: Venue::default(),
            chains: Vec::new(),
            reported: None,
            fills: Vec::new(),
            state,
        }
    }

    /// Counts the trade that spent the note `spent`, if it is of the order's assets and is news.
    pub fn count_fill(&mut self, spent: Nullifier, swap: Swap, receipt: Option<&Receipt>) {
        let is_known = self.fills.iter().any(|fill| fill.spent == spent);
        if !is_known && (swap.give.asset, swap.get.asset) == self.terms.assets() {
            let (size, value) = self.terms.side.give_and_get(swap.give.amount, swap.get.amount);
            self.fills.push(OrderFill { size, value, receipt: receipt.cloned(), spent });
        }
    }
}
