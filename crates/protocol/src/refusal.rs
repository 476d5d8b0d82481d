//! Why an action gets no receipt. No variant holds anything private.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DecodeError, Encoded, Format, Height};

/// A rule that an action breaks whatever the state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Breach {
    #[error("an order's slots are the same, or do not hold its assets (rule L3)")]
    WrongSlot,
    #[error("a note holds less than it gives (rule L4)")]
    Overdrawn,
    #[error("a note holds too few fee tokens (rule L4)")]
    FeeOverdrawn,
    #[error("a slot would hold more than 2^64 - 1 (rule L4)")]
    Overflow,
    #[error("the fill is at a worse price than an order allows (rule L5)")]
    WorsePrice,
    #[error("the fill is smaller than an order allows (rule L6)")]
    Underfilled,
    #[error("the fill is larger than an order allows (rule L7)")]
    Overfilled,
    #[error("a leg's fee is higher than its order allows (rule L8)")]
    FeeTooHigh,
    #[error("an order's expiry is not below 2^26 (rule L9)")]
    ExpiryOutOfRange,
    #[error("an order names another counterparty (rule L10)")]
    WrongCounterparty,
    #[error("a note that is signed as empty has balances (rule L14)")]
    NotEmpty,
    #[error("the asset given is not the asset received (rules A1 and A3)")]
    AssetMismatch,
    #[error("both legs spend the same note (rule N1)")]
    SameNoteTwice,
    #[error("a note's key is weak or has a second encoding (rule S1)")]
    WeakKey,
    #[error(
        "an order is not signed by its note's key for this chain and these balances (rules S2, V7 and L16)"
    )]
    Unsigned,
    #[error("a sealed leg does not open under the operator's key")]
    BadSeal,
    #[error("the fill does not keep to both orders; a sealed leg hides which rule it breaks")]
    Mismatch,
    #[error("an order with a price gives nothing (rule L15)")]
    GivesNothing,
    #[error("the flat fee has changed since the action was signed; sign it again")]
    FeeChanged,
    #[error("a note has a Schnorr key, and the chain's third rules are not yet in force (rule V9)")]
    KeyTooNew,
    #[error("a word of a short leg's pad is wider than its ciphertext's (rule L12)")]
    WidePad,
    #[error(
        "an order needs the chain's fifth or sixth rules, which are not yet in force (rules O1 and L16)"
    )]
    LineTooNew,
    #[error(
        "a standing order, or a note of a line, needs a Schnorr key and a note in the tree (rules O1 and O2)"
    )]
    NoLine,
    #[error("a standing order cannot withdraw (rule O2)")]
    StandingWithdrawal,
    #[error("a standing order has reached its last step, or that is not below 2^20 (rule O3)")]
    PastLastStep,
    #[error("a standing order has another trail than its note (rule O3)")]
    WrongTrail,
    #[error("a standing order needs both parts of its price above zero (rule O3)")]
    Unpriced,
    #[error("a standing order fills only through an exchange, and cannot be submitted as a swap")]
    StandingSubmitted,
}

/// Why the operator cannot now promise that an action will be final in time.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize,
)]
pub enum Unavailable {
    #[error("too many batches are waiting for proofs")]
    ProvingBacklog,
    #[error("too many batches are waiting to be posted")]
    PostingBacklog,
    #[error("no prover is working")]
    NoProvers,
    #[error("the base ledger is stalled or out of reach")]
    LedgerStalled,
    #[error("the sequencer has no quorum")]
    NoQuorum,
    #[error("the sequencer is short of disk or memory")]
    NoRoom,
    #[error("the operator cannot pay for posts")]
    NoFundsForPosts,
    #[error("the operator's bond is used up, or the rollup is frozen")]
    WindingDown,
    #[error("too many actions are waiting")]
    Overloaded,
    #[error("this client is over its rate limit")]
    RateLimited,
    #[error("no gateway can be reached, or none can reach a sequencer with a quorum")]
    Unreachable,
    #[error(
        "the sequencers' data is older than the ledger or a receipt, as after a restore from an old backup"
    )]
    BehindLedger,
    #[error("the base ledger has lost final blocks, as after a restore from an old backup")]
    LedgerRolledBack,
    #[error("the base ledger is short of disk")]
    LedgerFull,
    #[error("no builder is working")]
    NoBuilder,
    #[error("the sequencers may have lost batches, and first settle one that rules those out")]
    Fencing,
    #[error("this chain lacks the sixth rules; its operator must run `veil operator upgrade`")]
    NeedsUpgrade,
}

/// A final answer: the action has changed nothing and never will. `leg` counts from 0.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("{0}")]
    Malformed(String),
    #[error("the action is {bytes} bytes long, and the limit is {bytes_max}")]
    Oversized { bytes: u64, bytes_max: u64 },
    #[error(transparent)]
    Invalid(#[from] Breach),
    #[error("an order expired before height {height} (rule L9)")]
    Expired { height: Height },
    #[error("the note of leg {leg} is already spent (rule N1)")]
    Spent { leg: u8 },
    #[error("the note of leg {leg} does not exist, or its deposit is not final yet (rule L1)")]
    UnknownNote { leg: u8 },
    #[error("this action was refused before; sign a new order")]
    RefusedBefore,
    #[error("{cause}; try again in {retry_after_ms} ms")]
    Unavailable { cause: Unavailable, retry_after_ms: u32 },
    #[error("the time for which a sealed order was offered has passed")]
    Lapsed,
    #[error("an open order holds the note of leg {leg}; cancel that order first (rule M13)")]
    Held { leg: u8 },
}

impl Encoded for Refusal {
    const FORMAT: Format = Format { name: "refusal", version: 1, bytes_max: 1024 };
}

impl Unavailable {
    pub fn retry_after(self, wait: Duration) -> Refusal {
        let retry_after_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
        Refusal::Unavailable { cause: self, retry_after_ms }
    }
}

impl Refusal {
    /// One of a fixed set of names, for counting refusals by kind.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Malformed(_) => "malformed",
            Self::Oversized { .. } => "oversized",
            Self::Invalid(_) => "invalid",
            Self::Expired { .. } => "expired",
            Self::Lapsed => "lapsed",
            Self::Spent { .. } => "spent",
            Self::UnknownNote { .. } => "unknown_note",
            Self::Held { .. } => "held",
            Self::RefusedBefore => "refused_before",
            Self::Unavailable { cause, .. } => match cause {
                Unavailable::ProvingBacklog => "proving_backlog",
                Unavailable::PostingBacklog => "posting_backlog",
                Unavailable::NoProvers => "no_provers",
                Unavailable::LedgerStalled => "ledger_stalled",
                Unavailable::NoQuorum => "no_quorum",
                Unavailable::NoRoom => "no_room",
                Unavailable::NoFundsForPosts => "no_funds_for_posts",
                Unavailable::WindingDown => "winding_down",
                Unavailable::Overloaded => "overloaded",
                Unavailable::RateLimited => "rate_limited",
                Unavailable::Unreachable => "unreachable",
                Unavailable::BehindLedger => "behind_ledger",
                Unavailable::Fencing => "fencing",
                Unavailable::NeedsUpgrade => "needs_upgrade",
                Unavailable::LedgerRolledBack => "ledger_rolled_back",
                Unavailable::LedgerFull => "ledger_full",
                Unavailable::NoBuilder => "no_builder",
            },
        }
    }
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Oversized { bytes, bytes_max, .. } => {
                Self::Oversized { bytes: bytes as u64, bytes_max: bytes_max as u64 }
            }
            other => Self::Malformed(other.to_string()),
        }
    }
}
