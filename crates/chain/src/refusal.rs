use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ExitError, Height, Violation};

/// Why the ledger did not take a transaction. A refused one changes nothing and costs nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the ledger has no room for this transaction now; send it again after the next block")]
    Busy,
    #[error("the transaction is not signed by its sender for this chain (rule T1)")]
    Unsigned,
    #[error(
        "the account's next nonce is {expected}, and this one is used (rule T2), perhaps by this very transaction; trace it before you sign another"
    )]
    NonceUsed { expected: u64 },
    #[error(
        "the account's transaction with nonce {expected} is missing (rule T2); send that first"
    )]
    NonceAhead { expected: u64 },
    #[error("the post is {bytes} bytes, and the limit is {limit} (rule T3); send smaller ones")]
    TooLarge { bytes: u64, limit: u32 },
    #[error("an asset is not in the chain's token list (rule T4)")]
    UnknownAsset,
    #[error("the account holds too little of an asset (rule T5); fund it first")]
    InsufficientFunds,
    #[error("the account cannot pay {cost} fee-token base units of gas (rule G1); fund it first")]
    CannotPayGas { cost: u64 },

    #[error(
        "a deposit must have 1 to {} notes, none of them empty (rule I1)",
        crate::DEPOSIT_NOTES_MAX
    )]
    MalformedDeposit,
    #[error("{0}")]
    InvalidExit(#[from] ExitError),
    #[error("the exit's anchor is not a recent state (rule I2); build it on the latest final one")]
    UnknownAnchor,
    #[error("an exit of this note has been accepted already (rules I3 and F3)")]
    DuplicateExit,

    #[error("only the operator may post a batch, and a piece's nonce is 0 (rule P1)")]
    NotOperator,
    #[error("the piece is empty, or outside its batch, or the batch is too large (rule P2)")]
    PieceOutOfBounds,
    #[error("the ledger has these bytes or this batch already (rule P2)")]
    AlreadyPosted,
    #[error("batch {next} must settle first (rule P2)")]
    BatchAhead { next: u64 },
    #[error("the ledger holds too many pieces that have not settled (rules P2 and P7)")]
    TooManyPieces,
    #[error("the pieces do not add up to the hash that they name (rule P2)")]
    PiecesMismatch,
    #[error("{0} (rule P3)")]
    MalformedBatch(String),
    #[error("{0}")]
    InvalidBatch(#[from] Violation),
    #[error(
        "the batch consumes inbox entries that are missing, or later than its height (rule P4)"
    )]
    InboxNotFinal,
    #[error("the batch's height is past the ledger's final height, {final_height} (rule P5)")]
    HeightAhead { final_height: Height },
    #[error("the batch or claim would pay out more of an asset than is in escrow (rule P6)")]
    EscrowShort,

    #[error("the receipt is not signed by a receipt key of this chain (rule C1)")]
    ForgedReceipt,
    #[error("the receipt was kept: its note settled as promised (rule C2)")]
    ReceiptKept,
    #[error("the receipt is not broken yet (rule C6); its deadline is block {deadline}")]
    ReceiptNotDue { deadline: Height },
    #[error(
        "a note has settled at the leg's position, and the evidence of which is missing or wrong (rule C2)"
    )]
    BadEvidence,
    #[error("the receipt's batch settled too long ago to be challenged under the first rules")]
    ChallengeTooLate,
    #[error("the bond has paid for this already (rule C3)")]
    AlreadyPunished,
    #[error("the operator has no bond left, in all or for that receipt key (rules C8, D9 and D10)")]
    NoBond,

    #[error("the rollup is frozen (rule F1); its funds can only be claimed")]
    Frozen,
    #[error("the rollup is not frozen (rule F3); put an exit in the inbox instead")]
    NotFrozen,
    #[error("the claim does not show that its note is unspent (rule F3)")]
    NotShownUnspent,

    #[error("the rules in force have no such call (rule U2); check that all run the same release")]
    OtherRules,
    #[error(
        "a revocation must list 1 to {} keys, each with its own signature (rule R1)",
        crate::REVOCATIONS_MAX
    )]
    MalformedRevocation,
    #[error("the note is not parked (rule R3); revoke its key, and wait for that to settle")]
    NotParked,
    #[error("the batch is too late to settle until the bond holds {due} base units (rule C5)")]
    LatenessUnpaid { due: u64 },
    #[error("no challenge has set anything aside for this key, or it did not sign (rule C7)")]
    NothingOwed,
    #[error("the bond cannot reach 2^64 base units (rule C8)")]
    BondFull,
    #[error("the keys that must approve this have not signed it (rules D1 and U1)")]
    Unapproved,
    #[error("the charter has changed since this decree was signed (rule D1); sign it again")]
    CharterChanged,
    #[error(
        "a token needs a new symbol of up to 32 letters and digits and at most 19 decimals, and a \
         chain has room for 65,536 (rule D2)"
    )]
    BadToken,
    #[error("a negative fee would mint fee tokens (rule D3)")]
    NegativeFee,
    #[error("a new key is weak, was used before, or has not agreed (rules D5 to D8)")]
    UnusableKey,
    #[error("the operator has earned less than that in fees (rule D4)")]
    NotEarned,

    #[error("the data that the group names for batch {batch} must be posted first (rule P3)")]
    DataMissing { batch: u64 },
    #[error(
        "a group must have 1 to {} batches, each with a head (rule P3)",
        veil_protocol::GROUP_BATCHES_MAX
    )]
    MalformedGroup,
    #[error("the bond has paid for the lateness so far (rule C6); the receipt may still break")]
    LatenessCharged,
    #[error("batch {batch} is not endorsed by the receipt key (rule P8)")]
    NotEndorsed { batch: u64 },

    #[error(
        "a closure must list 1 to {} lines, each with its key's signature (rule R4)",
        crate::REVOCATIONS_MAX
    )]
    MalformedClosure,
    #[error("a note of a line has no exit (rule R6); close its line, and then claim it")]
    ExitFromLine,
}

impl Refusal {
    /// Rule T6. The others judge only the moment, and the same transaction may be taken later.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Busy | Self::NonceAhead { .. } | Self::NonceUsed { .. })
    }
}
