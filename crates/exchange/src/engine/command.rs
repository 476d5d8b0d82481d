//! What goes into the engine, and what comes out.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Conditions, Event, Market, OrderId, Placement, Renewal, Repricing};
use veil_protocol::{Action, Fee, Height, Nullifier, PublicKey, Receipt, Refusal};

use super::queue::Pair;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OrderKey {
    pub trader: PublicKey,
    pub id: OrderId,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct MatchId {
    pub pair: Pair,
    pub number: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OperatorStatus {
    pub height: Height,
    /// Whether it takes trades.
    pub accepting: bool,
    pub fee: Fee,
}

/// Everything but time that changes the engine.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Under the flat fee `fee`, the chain is sound and its first link is signed. Its note was live a
    /// moment ago, or must be that of the order that it replaces.
    Place {
        trader: PublicKey,
        placement: Box<Placement>,
        conditions: Conditions,
        fee: Fee,
    },
    /// The chain has passed the checks of a new order.
    Renew {
        trader: PublicKey,
        renewal: Box<Renewal>,
        fee: Fee,
    },
    Reprice {
        trader: PublicKey,
        repricing: Repricing,
    },
    Cancel(OrderKey),
    Resolve(OrderKey),
    CancelAll {
        trader: PublicKey,
        market: Option<Market>,
    },
    CancelAfter {
        trader: PublicKey,
        ms: Option<u64>,
    },
    CancelOnDisconnect {
        trader: PublicKey,
        wanted: bool,
    },
    /// The trader has no stream left that asked for that.
    Disconnected(PublicKey),
    /// One trader has signed in with both keys.
    Adopt {
        former: PublicKey,
        trader: PublicKey,
    },
    /// The operator's answer for a match.
    Answer(MatchId, Result<Receipt, Refusal>),
    Status(OperatorStatus),
    /// A note was found not to be live.
    Gone(Nullifier),
}

/// What commands have caused since it was last taken.
#[derive(Clone, Default)]
pub struct Effects {
    /// To send to the operator, in order.
    pub actions: Vec<(MatchId, Action)>,
    pub events: Vec<(PublicKey, Event)>,
    /// Orders that may have come to rest, or ended.
    pub touched: Vec<OrderKey>,
    /// Markets whose best prices may have changed.
    pub markets: BTreeSet<Pair>,
}

impl OrderKey {
    pub fn first_of(trader: PublicKey) -> Self {
        Self { trader, id: OrderId(0) }
    }

    /// This key, and all later ones of its trader.
    pub fn onwards(self) -> RangeInclusive<Self> {
        self..=Self { id: OrderId(u64::MAX), ..self }
    }
}

impl Command {
    /// The order that a trader's command is about.
    pub fn order(&self) -> Option<OrderKey> {
        match self {
            Self::Place { trader, placement, .. } => {
                Some(OrderKey { trader: *trader, id: placement.id })
            }
            Self::Renew { trader, renewal, .. } => {
                Some(OrderKey { trader: *trader, id: renewal.id })
            }
            Self::Cancel(key) | Self::Resolve(key) => Some(*key),
            _ => None,
        }
    }
}
