//! What goes into the engine, and what comes out.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{
    Conditions, Event, LeaseId, LeaseStep, Market, OrderId, Placement, Renewal, Repricing,
    RuleChange,
};
use veil_protocol::{
    Action, Breach, Fee, Fill, Height, Leg, Nullifier, PostedLeg, PublicKey, Receipt, Refusal,
};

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

/// A match, with its sides in the order of its action.
#[derive(Clone)]
pub struct Swap {
    pub id: MatchId,
    pub legs: [Leg; 2],
    pub fills: [Fill; 2],
}

/// A match that the operator has taken.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Receipted {
    pub receipt: Receipt,
    /// The leader works these out, so that the engine's thread hashes nothing for them.
    pub legs: [PostedLeg; 2],
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OperatorStatus {
    pub height: Height,
    /// Whether it takes trades.
    pub accepting: bool,
    pub fee: Fee,
}

/// What a leader logs before it serves anyone, and again when it changes. Release 0.3.0 logged
/// none, so its entries are applied without the rules that need these.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// Of each token.
    pub decimals: Vec<u8>,
    /// The key of the chain's first certificate authority, once that has been replaced.
    pub first_authority: Option<[u8; 32]>,
    /// The most that all open orders may weigh.
    pub room: usize,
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
    /// These two are only in the logs of release 0.3.0.
    LegacyFlag {
        trader: PublicKey,
        wanted: bool,
    },
    LegacyDisconnect(PublicKey),
    /// One trader has signed in with both keys.
    Adopt {
        former: PublicKey,
        trader: PublicKey,
    },
    /// The operator's answer for a match.
    Answer(MatchId, Result<Box<Receipted>, Refusal>),
    Status(OperatorStatus),
    /// A note was found not to be live.
    Gone(Nullifier),
    CancelAfterOn {
        trader: PublicKey,
        timer: u64,
        ms: Option<u64>,
    },
    Lease {
        trader: PublicKey,
        id: LeaseId,
        step: LeaseStep,
    },
    /// A placement, renewal or repricing that was sent under a lease.
    Under {
        trader: PublicKey,
        lease: LeaseId,
        command: Box<Command>,
    },
    Configure(Settings),
    ChangeRules(RuleChange),
}

/// What commands have caused since it was last taken.
#[derive(Clone, Default)]
pub struct Effects {
    /// To send to the operator, in order.
    pub swaps: Vec<Swap>,
    pub events: Vec<(PublicKey, Event)>,
    /// Orders that may have come to rest, or ended.
    pub touched: Vec<OrderKey>,
    /// Markets whose best prices may have changed.
    pub markets: Vec<Pair>,
}

impl OrderKey {
    pub fn first_of(trader: PublicKey) -> Self {
        Self { trader, id: OrderId(0) }
    }
}

impl Swap {
    pub fn action(&self) -> Action {
        Action::Swap { legs: self.legs.clone(), first: self.fills[0] }
    }

    /// What the ledger will show of it, unless the flat fee changes on the way. A deal keeps
    /// to its terms, but a link's pad or signature may be unfit for its key.
    pub fn posted(&self) -> Result<[PostedLeg; 2], Breach> {
        let posted = |leg: usize| self.legs[leg].fill(self.fills[leg]).map(|it| it.posted);
        Ok([posted(0)?, posted(1)?])
    }
}

impl Command {
    /// The new order that it brings, if any.
    pub fn placed(&self) -> Option<OrderId> {
        match self {
            Self::Place { placement, .. } => Some(placement.id),
            Self::Under { command, .. } => command.placed(),
            _ => None,
        }
    }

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
            Self::Under { command, .. } => command.order(),
            _ => None,
        }
    }
}
