//! Why a call about orders has no result.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::Failure;
use veil_market::{Cause, Decline, ExchangeId, OrderId};

/// No message holds an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum TradeError {
    #[error(transparent)]
    Desk(#[from] Failure),
    #[error("nothing was traded, and the order is not on the book: {0}")]
    NotPlaced(Cause),
    #[error("the sequencers know no such order of this wallet; see `veil wallet orders --all`")]
    NoSuchOrder,
    #[error("several orders have ids that start like that; give more of the digits")]
    AmbiguousOrder,
    #[error("the sequencers have not answered, and this folder does not know the order; try again")]
    CannotLookUp,
    #[error("the sequencers have not answered, so order {0} may or may not be placed")]
    OrderUnknown(OrderId),
    #[error("the sequencers have not confirmed it")]
    Unconfirmed,
    #[error("another folder has placed order {0}, and the sequencers no longer have its terms")]
    PlacedElsewhere(OrderId),
    #[error("{0} is out of reach, as no member of that exchange answers as its leader; try again")]
    ExchangeSilent(ExchangeId),
    #[error("no gateway has said which exchanges there are; check --gateway, and try again")]
    NoListing,
    #[error("no exchange of this cluster answers at the URLs given; check --exchange")]
    StrangeExchange,

    #[error(
        "an earlier order cannot be signed anew under cancel on disconnect, as its market may be halted \
         or its exchange away; every order stays, so try again later, or cancel that one"
    )]
    Unguarded,
    #[error("the wallet cannot save its orders: {0}")]
    Unsaved(String),
    #[error("{0}")]
    Unreadable(String),
    #[error("the program that keeps this wallet's orders has stopped or hangs; try again")]
    HostSilent,
    #[error(
        "another folder has placed order {0} under this request id, and this one cannot tell what that replaced; give the old order's whole id"
    )]
    UsedElsewhere(OrderId),
    #[error(
        "order {0} has ended, and the sequencers no longer have its terms; ask the folder that placed it"
    )]
    Forgotten(OrderId),
    #[error("the call's cancels have been sent, but the wallet cannot save its settings: {0}")]
    OnlyCancelled(String),
    #[error("this folder cannot tell which exchange it was meant for; name one with --exchange")]
    OldExchangeUnknown,
    #[error(
        "this folder may not know all of its terms and fills; check `history`, place it by hand, and \
         `cancel` the old order to take it off this list"
    )]
    RestUnknown,
    #[error(
        "the sequencers have not confirmed it; see `veil wallet orders`. They resume no order until \
         the operator has run `veil operator upgrade` for this release"
    )]
    ResumeUnconfirmed,
    #[error("{0} has given no candles: {1}")]
    NoCandles(ExchangeId, String),
}

impl TradeError {
    /// Whether the same call would always get it, as opposed to a fault on the way.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Desk(failure) => failure.is_refusal(),
            Self::NotPlaced(_) | Self::NoSuchOrder | Self::Forgotten(_) => true,
            _ => false,
        }
    }

    /// How long to wait, if its cause passes.
    pub fn retry_after_ms(&self) -> Option<u32> {
        match self {
            Self::Desk(failure) => failure.retry_after_ms(),
            Self::NotPlaced(cause) => Failure::from(Decline::TurnedAway(*cause)).retry_after_ms(),
            _ => None,
        }
    }
}
