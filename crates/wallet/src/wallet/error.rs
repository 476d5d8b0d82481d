//! Why a wallet command failed, and what to do about it. No message holds an amount.

use veil_api::exchange::{ExchangeError, OrderId};
use veil_api::ledger::LedgerError;
use veil_protocol::{Asset, Refusal};

use crate::{BadAnswer, PhraseError, PurseError, VaultError};

/// Why a wallet command failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Vault(#[from] VaultError),
    #[error(transparent)]
    Phrase(#[from] PhraseError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Purse(#[from] PurseError),
    #[error("{0}; try another gateway, or leave with `veil wallet exit`")]
    BadAnswer(#[from] BadAnswer),
    #[error("cannot rebuild the rollup's trees: {0}")]
    Trees(#[from] veil_store::Error),

    #[error("this needs the operator; give --gateway URL or --cluster DIR")]
    NoGateway,
    #[error("the operator is out of reach ({0}); try again, or leave with `veil wallet exit`")]
    OperatorDown(String),
    #[error("the operator refused, and nothing was traded: {0}")]
    Refused(Refusal),
    #[error("another device spent the note first, and nothing was traded; run the command again")]
    SpentElsewhere,
    #[error(
        "the operator has not answered, so the outcome is unknown; the action is saved, and the \
         next command (such as `veil wallet balance`) finds out without paying twice"
    )]
    Unknown,
    #[error("the rollup is frozen; claim your funds with `veil wallet exit`")]
    Frozen,

    #[error("the wallet has too few fee tokens to pay for this")]
    NoFeeTokens,
    #[error("the wallet holds too little of that asset; see `veil wallet balance`")]
    NoFunds,
    #[error(
        "the funds or fee tokens for this are in a deposit that cannot be used yet; wait for it with `veil wallet balance --wait`"
    )]
    DepositArriving,
    #[error(
        "the funds or fee tokens for this are set aside for an open offer or order; free them with `veil wallet revoke` or `veil wallet cancel`"
    )]
    SetAside,
    #[error("the funds or fee tokens for this are leaving by forced exit")]
    Exiting,

    #[error("the offer was taken by someone else, or revoked; ask the maker for a new one")]
    OfferGone,
    #[error("the offer has expired; ask the maker for a new one")]
    OfferExpired,
    #[error(
        "the offer is not backed by what its terms say, and nothing was traded; ask the maker for a new one"
    )]
    OfferUnsound,
    #[error("this wallet made the offer; to take it back, run `veil wallet revoke`")]
    OwnOffer,
    #[error(
        "the offer is not open in this wallet: it was taken, revoked or made elsewhere; see `veil wallet history`"
    )]
    NotOpen,

    #[error(transparent)]
    Exchange(#[from] ExchangeError),
    #[error(
        "the exchange has not answered, so order {0} may or may not be placed; run the same command \
         again, which cannot place it twice, or see `veil wallet orders`"
    )]
    OrderUnknown(OrderId),
    #[error(
        "{0}, and this directory does not know the order, so it cannot spend its note; check \
         --exchange and try again, or cancel from the directory that placed it"
    )]
    CannotCancel(ExchangeError),
    #[error(
        "{0}, and the order is not open in this directory; check --exchange and try again, or see \
         its fills in `veil wallet history`"
    )]
    CannotLookUp(ExchangeError),
    #[error("the order has filled or ended; see `veil wallet orders --all`")]
    OrderNotOpen,
    #[error(
        "nobody is on the other side of this market; give --price to place an order that rests"
    )]
    NoPrice,
    #[error("the exchange reports a fill that has no good receipt; trust `veil wallet history`")]
    FalseFill,

    /// The ledger account lacks this many base units, gas included.
    #[error("the ledger account holds too little for this deposit and its gas")]
    AccountShort { asset: Asset, missing: u128 },
    #[error("one deposit can hold less than 2^64 base units of an asset; make several")]
    DepositTooLarge,
    #[error("the ledger refused: {0}")]
    LedgerRefused(#[from] veil_chain::Refusal),
    #[error(
        "the ledger makes no blocks; the transaction is saved, and `veil wallet balance` shows when it has gone through"
    )]
    LedgerStalled,
    #[error(
        "the ledger no longer shows a batch that it called final; check --ledger, or run `veil wallet restore` in a new directory"
    )]
    LedgerForgot,
    #[error(
        "the deposit is final and safe, but the operator has not taken it in; wait with `veil wallet balance --wait`, or leave with `veil wallet exit`"
    )]
    NotTakenIn,
    #[error(
        "the operator broke its receipt; take it from `veil wallet history --json` to `veil challenge`"
    )]
    BrokenReceipt,
}

/// What an error says about whether the command took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// The wallet or a node said no. Only fees for moves that prepared it may have been paid.
    Refused,
    /// It was sent and has no answer, so it may still take effect.
    Unknown,
    /// Anything else, which says nothing either way.
    Failed,
}

impl Error {
    /// Sorts the error for a program that must decide what to do next.
    pub fn failure(&self) -> Failure {
        match self {
            Self::Unknown | Self::OrderUnknown(_) | Self::LedgerStalled => Failure::Unknown,
            Self::Purse(_)
            | Self::Refused(_)
            | Self::SpentElsewhere
            | Self::NoFeeTokens
            | Self::NoFunds
            | Self::DepositArriving
            | Self::SetAside
            | Self::Exiting
            | Self::OfferGone
            | Self::OfferExpired
            | Self::OfferUnsound
            | Self::OwnOffer
            | Self::NotOpen
            | Self::Exchange(ExchangeError::Rejected(_))
            | Self::OrderNotOpen
            | Self::NoPrice
            | Self::AccountShort { .. }
            | Self::DepositTooLarge
            | Self::LedgerRefused(_) => Failure::Refused,
            _ => Failure::Failed,
        }
    }

    /// Whether the ledger is down or makes no blocks, which waiting may cure.
    pub fn is_ledger_outage(&self) -> bool {
        matches!(self, Self::Ledger(LedgerError::Unavailable(_)) | Self::LedgerStalled)
    }

    /// How long the operator asked to be left, if its refusal was for a cause that passes.
    pub fn retry_after_ms(&self) -> Option<u32> {
        match self {
            Self::Refused(Refusal::Unavailable { retry_after_ms, .. }) => Some(*retry_after_ms),
            _ => None,
        }
    }
}
