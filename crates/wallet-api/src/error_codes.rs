//! The causes of failures, as programs tell them apart.

use serde::Serialize;
use utoipa::ToSchema;
use veil_api::ledger::LedgerError;
use veil_market::{Cause, Decline, Misfit, OffBook, RequestFault};
use veil_protocol::Refusal;
use veil_wallet::planner::Shortfall;
use veil_wallet::trader::{Failure, TradeError};
use veil_wallet::{Error, InvoiceFileError, OfferFileError, PurseError, VaultError};

/// Why a call has no result. A later release may add codes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidFile,
    InvalidOrder,
    WrongChain,
    RequestIdReused,
    RefusedEarlier,
    TooOld,
    ClockAhead,
    Unauthorized,
    Forbidden,
    WatchOnly,

    InsufficientFunds,
    InsufficientFee,
    FundsLocked,
    FeeLocked,
    DepositPending,
    InsufficientLedgerFunds,
    NoteSpent,

    OrderNotFound,
    OrderEnded,
    Unmatched,
    WouldTake,
    SelfTrade,
    MarketHalted,
    Cancelled,
    Expired,
    AlreadyTaken,
    TooManyInvoices,

    Busy,
    Timeout,
    OperatorUnavailable,
    ExchangeUnavailable,
    LedgerUnavailable,
    LedgerRefused,
    OperatorDishonest,
    Frozen,
    UpgradeNeeded,

    NoWallet,
    WrongPassphrase,
    Storage,
    Other,
}

impl ErrorCode {
    /// An error that is not the wallet's or a node's is about what the caller gave.
    pub fn of(cause: &anyhow::Error) -> Self {
        let is_bad_file = cause.is::<InvoiceFileError>() || cause.is::<OfferFileError>();
        (cause.downcast_ref().map(Self::of_wallet))
            .or_else(|| cause.downcast_ref().map(Self::of_trade))
            .or_else(|| cause.downcast_ref().map(Self::of_vault))
            .or(cause.is::<LedgerError>().then_some(Self::LedgerUnavailable))
            .or(cause.is::<std::io::Error>().then_some(Self::Storage))
            .unwrap_or(if is_bad_file { Self::InvalidFile } else { Self::InvalidRequest })
    }

    fn of_wallet(error: &Error) -> Self {
        use Error::*;
        match error {
            Trade(error) => Self::of_trade(error),
            Vault(error) => Self::of_vault(error),
            Refused(refusal) => Self::of_refusal(refusal),
            Unproven(cause) | Undecided(cause) => Self::of_wallet(cause),
            NoFunds | Purse(PurseError::Short(Shortfall::Funds)) => Self::InsufficientFunds,
            NoFeeTokens | Purse(PurseError::Short(Shortfall::Fees)) => Self::InsufficientFee,
            SetAside | MaybeOrdered | NotFreed | Withdrawing | Exiting | TradedElsewhere => {
                Self::FundsLocked
            }
            FeesSetAside => Self::FeeLocked,
            DepositArriving | NotTakenIn => Self::DepositPending,
            AccountShort { .. } | NothingToDeposit => Self::InsufficientLedgerFunds,
            SpentElsewhere | OfferNoteSpent => Self::NoteSpent,
            OfferGone | InvoiceGone | NotOpen | InvoiceNotOpen => Self::AlreadyTaken,
            OfferExpired | InvoiceExpired | OfferForOtherFee => Self::Expired,
            OwnOffer | OwnInvoice => Self::SelfTrade,
            OfferUnsound
            | InvoiceUnsound
            | Purse(PurseError::NamesNoNote | PurseError::AllowanceTooHigh) => Self::InvalidFile,
            TooManyInvoices(_) => Self::TooManyInvoices,
            OtherChain | ViewKeyOfOtherChain | LedgerForgot => Self::WrongChain,
            Phrase(_) | Purse(_) | NoGateway | TooManyAssets(_) | TooMuchForOneDeposit => {
                Self::InvalidRequest
            }
            OtherTerms => Self::RequestIdReused,
            RefusedEarlier { .. } | RefusedElsewhere => Self::RefusedEarlier,
            WatchOnly => Self::WatchOnly,
            Blocked | BegunElsewhere | TooManyCommands => Self::Busy,
            Unknown => Self::Timeout,
            OperatorDown(_) => Self::OperatorUnavailable,
            Ledger(_) | LedgerStalled => Self::LedgerUnavailable,
            LedgerRefused(_) | Dropped(_) | GivenUp => Self::LedgerRefused,
            BadAnswer(_) | BrokenReceipt | Disowned => Self::OperatorDishonest,
            Frozen | Refunded => Self::Frozen,
            OldRules | OldOrdersOpen => Self::UpgradeNeeded,
            #[cfg(unix)]
            Trees(_) => Self::Storage,
            #[cfg(target_family = "wasm")]
            NeedsProgram => Self::Storage,
            _ => Self::Other,
        }
    }

    fn of_vault(error: &VaultError) -> Self {
        match error {
            VaultError::Missing(_) => Self::NoWallet,
            VaultError::WrongPassphrase => Self::WrongPassphrase,
            VaultError::Exists(_) | VaultError::EmptyPassphrase => Self::InvalidRequest,
            VaultError::Busy(_) | VaultError::Served(_) => Self::Busy,
            VaultError::UnknownVersion(..) => Self::UpgradeNeeded,
            _ => Self::Storage,
        }
    }

    fn of_refusal(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::Unavailable { .. } => Self::OperatorUnavailable,
            Refusal::Spent { .. } | Refusal::Held { .. } => Self::NoteSpent,
            Refusal::Expired { .. } | Refusal::Lapsed => Self::Expired,
            _ => Self::Other,
        }
    }

    pub fn of_trade(error: &TradeError) -> Self {
        use TradeError::*;
        match error {
            Desk(failure) => Self::of_failure(failure),
            NotPlaced(cause) => Self::of_cause(*cause),
            NoSuchOrder => Self::OrderNotFound,
            Forgotten(_) => Self::OrderEnded,
            AmbiguousOrder | StrangeExchange | OldExchangeUnknown | RestUnknown => {
                Self::InvalidRequest
            }
            CannotLookUp | NoListing => Self::OperatorUnavailable,
            OrderUnknown(_) | Unconfirmed | ResumeUnconfirmed | HostSilent => Self::Timeout,
            PlacedElsewhere(_) => Self::RequestIdReused,
            ExchangeSilent(_) | NoCandles(..) => Self::ExchangeUnavailable,
            Unsaved(_) | Unreadable(_) | OnlyCancelled(_) => Self::Storage,
            _ => Self::Other,
        }
    }

    fn of_failure(failure: &Failure) -> Self {
        match failure {
            Failure::OtherTerms => Self::RequestIdReused,
            Failure::Earlier(_) | Failure::Abandoned => Self::RefusedEarlier,
            Failure::TooOld => Self::TooOld,
            Failure::ClockAhead => Self::ClockAhead,
            Failure::Forbidden(_) => Self::Forbidden,
            Failure::NoFunds => Self::InsufficientFunds,
            Failure::NoFees | Failure::NotSpent => Self::InsufficientFee,
            Failure::FundsHeld => Self::FundsLocked,
            Failure::FeesHeld => Self::FeeLocked,
            Failure::NoPrice => Self::Unmatched,
            Failure::NothingToReplace | Failure::OffBook(OffBook::NoSuchQuote) => Self::OrderEnded,
            Failure::Deadline | Failure::Rejected(RequestFault::Stale) => Self::Timeout,
            Failure::Cancelled | Failure::Disconnected => Self::Cancelled,
            Failure::Overloaded
            | Failure::Rejected(RequestFault::NoRoom | RequestFault::TooManyTimers) => Self::Busy,
            Failure::OldRules | Failure::CannotShow => Self::UpgradeNeeded,
            Failure::Declined(decline) => Self::of_decline(decline),
            Failure::OffBook(OffBook::WouldTake) => Self::WouldTake,
            Failure::OffBook(OffBook::Expired) => Self::Expired,
            Failure::OffBook(OffBook::Misfit(Misfit::Halted)) => Self::MarketHalted,
            Failure::OffBook(_)
            | Failure::Flawed(_)
            | Failure::Contradictory
            | Failure::BadLimit
            | Failure::BadFills
            | Failure::ShowsTooMuch
            | Failure::BadQuoteLifetime
            | Failure::ReplacesQuote => Self::InvalidOrder,
            Failure::Rejected(_)
            | Failure::NoExchange
            | Failure::TooManyQuotes
            | Failure::BadQuoteName => Self::InvalidRequest,
        }
    }

    fn of_decline(decline: &Decline) -> Self {
        use Decline::*;
        match decline {
            Misfit(self::Misfit::Halted) => Self::MarketHalted,
            Bad(_) | Misfit(_) | NoSuchMarket => Self::InvalidOrder,
            OtherEra | Late => Self::Timeout,
            Expired => Self::Expired,
            Cancelled | Swept | Disconnected => Self::Cancelled,
            NoSuchNote | NoteHeld => Self::NoteSpent,
            Overtaken | NothingToReplace => Self::OrderEnded,
            Contested | Full | Overloaded { .. } => Self::Busy,
            Move(refusal) | Unavailable(refusal) => Self::of_refusal(refusal),
            TurnedAway(cause) => Self::of_cause(*cause),
            _ => Self::Other,
        }
    }

    fn of_cause(cause: Cause) -> Self {
        use Cause::*;
        match cause {
            Unmatched => Self::Unmatched,
            WouldTake => Self::WouldTake,
            SelfTrade => Self::SelfTrade,
            Halted => Self::MarketHalted,
            Cancelled | TimerFired | Disconnected => Self::Cancelled,
            Expired => Self::Expired,
            Dust | Indivisible | BelowLeast => Self::InvalidOrder,
            OutOfFees => Self::InsufficientFee,
            NoteSpent => Self::NoteSpent,
            Unavailable => Self::OperatorUnavailable,
            Frozen => Self::Frozen,
            _ => Self::OrderEnded,
        }
    }
}
