//! What goes into the engine, and what comes out.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{
    self, Chain, Conditions, Event, LeaseId, LeaseStep, Market, OrderId, Placement, Rejection,
    Renewal, Repricing, RuleChange, Side,
};
use veil_protocol::{
    Action, Breach, Fee, Fill, Height, Leg, Nullifier, PostedLeg, PublicKey, Receipt, Refusal,
};

use super::queue::Pair;
use super::timers::TimerKey;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct OrderKey {
    pub trader: PublicKey,
    pub id: OrderId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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
    /// `None` for a match that is sent again.
    pub parties: Option<[Party; 2]>,
}

/// The order on one side of a match.
#[derive(Clone, Copy)]
pub struct Party {
    pub key: OrderKey,
    pub side: Side,
    /// Which of its fills this is, unless one of its earlier matches is refused.
    pub index: u32,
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
    /// These three are [`Step`]s, as entries up to version 3 have them.
    Place {
        trader: PublicKey,
        placement: Box<Placement>,
        conditions: Conditions,
        fee: Fee,
    },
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
    /// One of the first three under a lease, in entries of version 3.
    Under {
        trader: PublicKey,
        lease: LeaseId,
        command: Box<Command>,
    },
    Configure(Settings),
    ChangeRules(RuleChange),
    /// They share what would be most of a repricing's bytes. Their results are among the effects.
    Steps {
        trader: PublicKey,
        guards: Guards,
        steps: Vec<Step>,
    },
    Pause(OrderKey),
    Resume(OrderKey),
    /// What a leader logs before it serves anyone.
    Lead {
        /// That of its group's log, which rises when an operator vouches for a disk.
        reign: u64,
        /// Its disk is a copy, and no majority of the members has the originals.
        is_copy: bool,
    },
    /// The ledger has frozen the rollup.
    Frozen,
    /// Whether the gateways' marks show that the log has lost nothing.
    Verdict {
        is_whole: bool,
    },
    /// That of the charter from which later commands take the fee and the settings.
    Revision(u64),
}

/// What keeps a step from taking effect too late.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Guards {
    pub lease: Option<LeaseId>,
    /// The latest sweep that its trader knew of.
    pub sweep: Option<u64>,
}

/// What a trader can do under a lease. A chain is sound under the flat fee that comes with it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Place(Box<Placement>, Conditions, Fee),
    Renew(Box<Renewal>, Fee),
    Reprice(Repricing),
    RepriceWhole(Repricing),
}

/// What commands have caused since it was last taken.
#[derive(Clone, Default)]
pub struct Effects {
    /// One for each step.
    pub steps: Vec<Result<(), Rejection>>,
    /// To send to the operator, in order.
    pub swaps: Vec<Swap>,
    pub events: Vec<(PublicKey, Event)>,
    /// Orders that were asked about, or may have come to rest or ended.
    pub touched: Vec<OrderKey>,
    /// Markets whose best prices may have changed.
    pub markets: Vec<Pair>,
    /// Traders that have had a sweep.
    pub swept: Vec<PublicKey>,
}

impl OrderKey {
    pub fn first_of(trader: PublicKey) -> Self {
        Self { trader, id: OrderId(0) }
    }

    /// The one that ends its pause.
    pub fn timer(self) -> TimerKey {
        (self.trader, self.id.0)
    }
}

impl Step {
    /// The chain that it would put on a book.
    pub fn chain(&self) -> Option<&Chain> {
        match self {
            Self::Place(placement, ..) => Some(&placement.chain),
            Self::Renew(renewal, _) => Some(&renewal.chain),
            Self::Reprice(_) | Self::RepriceWhole(_) => None,
        }
    }

    /// The order whose report answers it.
    pub fn reported(&self) -> Option<OrderId> {
        match self {
            Self::Place(placement, ..) => Some(placement.id),
            Self::Renew(renewal, _) => Some(renewal.id),
            Self::Reprice(_) | Self::RepriceWhole(_) => None,
        }
    }
}

impl Party {
    /// What its trader is told.
    pub fn fill(self, amounts: Fill, receipt: Receipt, leg: PostedLeg) -> exchange::Fill {
        // Sorting into given and got is its own inverse.
        let (size, value) = self.side.give_and_get(amounts.give, amounts.get);
        let (order, index, fee) = (self.key.id, self.index, amounts.fee);
        exchange::Fill { order, index, size, value, fee, receipt, leg }
    }
}

impl Swap {
    pub fn action(&self) -> Action {
        Action::Swap { legs: self.legs.clone(), first: self.fills[0] }
    }

    /// Each side's trader and fill, if all earlier matches go well and the ledger is to show `legs`.
    pub fn foreseen(
        &self,
        receipt: &Receipt,
        legs: [PostedLeg; 2],
    ) -> Vec<(PublicKey, exchange::Fill)> {
        let sides = self.parties.into_iter().flatten().zip(self.fills).zip(legs);
        sides
            .map(|((it, amounts), leg)| (it.key.trader, it.fill(amounts, receipt.clone(), leg)))
            .collect()
    }

    /// What the ledger will show of it, unless the flat fee changes on the way. A deal keeps
    /// to its terms, but a link's pad or signature may be unfit for its key.
    pub fn posted(&self) -> Result<[PostedLeg; 2], Breach> {
        let posted = |leg: usize| self.legs[leg].fill(self.fills[leg]).map(|it| it.posted);
        Ok([posted(0)?, posted(1)?])
    }
}
