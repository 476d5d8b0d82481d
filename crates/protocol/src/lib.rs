//! Notes, orders, actions, trees and encodings: everything in `docs/spec/protocol.md` but the proofs.
//!
//! The crate is synchronous and touches no disk, clock or network. Comments cite the
//! specification's rules by number, and `docs/glossary.md` defines the words.

mod action;
mod address;
mod agreed_key;
mod balances;
mod batch;
mod bulk;
mod change;
mod charter;
mod closure;
mod coordinates;
pub mod curve;
mod encoding;
mod endorsement;
mod envelope;
pub mod field;
mod genesis;
mod governor;
mod half_aggregation;
mod inbox;
mod jacobian;
#[cfg(unix)]
mod kem;
mod keys;
pub mod lanes;
mod lapse;
mod leg;
mod line;
mod note;
mod note_signature;
mod nullifier;
mod order;
mod owning;
mod packing;
mod pasted;
#[cfg(target_family = "wasm")]
mod portable;
mod posted;
mod receipt;
mod refusal;
mod rules;
mod run;
pub mod schnorr;
pub mod septic;
mod signature;
mod standing;
mod state;
pub mod tree;
mod view_key;
mod witness;

pub use action::{Action, CheckedAction, Spend};
pub use address::{Address, AddressError};
pub use agreed_key::{AgreedKey, Encapsulated, SealedMessage};
pub use balances::{Asset, Balances, SLOTS, Slot, SlotIndex, amount_elements};
pub use batch::StateRoot;
pub use batch::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Batch, GROUP_BATCHES_MAX, PostedBatch, PostedGroup,
    PostedProof,
};
pub use change::{CIPHERTEXT_BITS, Change, Ciphertext, Fee, Pad};
pub use charter::{Charter, RECEIPT_KEY_NOTICE_BLOCKS, UPGRADE_GRACE_BLOCKS};
pub use closure::{LineClosure, LineCompensationClaim};
pub use encoding::{DecodeError, Encoded, Format, hash_of};
pub use endorsement::BatchOutline;
pub use envelope::{Envelope, SealedAction, SealedLeg, SealingKey, Submission, UnsealingKey};
pub use field::{Digest, Element, Elements};
pub use genesis::{Aged, BadGenesis, Genesis, LedgerParams, Token};
pub use governor::{Approval, Governor};
pub use half_aggregation::{SignatureSum, SignedItem};
pub use inbox::{Deposit, Exit, ExitError, InboxEntry, QueuedExit, Revocation};
pub use keys::{NoteKeys, Seed};
pub use lapse::Lapse;
pub use leg::{Fill, FilledLeg, Leg};
pub use line::{LINE_LOCK_TAG, LINE_MARK, Line, LinePlace, Run, STEP_LIMIT, Trail};
pub use note::{Commitment, Lock, Note, NoteHead, NoteOrigin, Secret};
pub use note_signature::{KeyKind, NoteSignature, before_schnorr};
pub use nullifier::{AbsenceProof, IndexedLeaf, Nullifier, NullifierWitness, Origin};
pub use order::Withdrawal;
pub use order::{
    Course, Order, OrderDigest, Price, Salt, SignedOrder, Standing, Terms, TicketHash,
};
pub use owning::{Followed, HeldNote, OrderTag, SpentBy};
pub use pasted::{checked_hex, pasted_checked_hex, pasted_hex};
pub use posted::{PostedAction, PostedLeg};
pub use receipt::{CompensationClaim, DEADLINE_BLOCKS, Promise, Receipt, ReceiptLeg};
pub use refusal::{Breach, Refusal, Unavailable};
pub use rules::{ChainId, Rules, RulesVersion};
pub use run::{RunSecrets, Step, UNIFORM_BITS};
pub use signature::{AccountId, PublicKey, Signature, SignatureBatch, SigningKey};
pub use standing::{SignedStandingOrder, StandingOrder};
pub use state::{RollupState, Statement, Violation};
pub use tree::{Frontier, MultiProof};
pub use view_key::{ViewKey, ViewKeyError};
pub use witness::{InputSource, Witness};

/// The number of a base-ledger block.
pub type Height = u32;

/// Heights in batches and orders stay below this, so that the circuit can compare them.
pub const HEIGHT_LIMIT: Height = 1 << 26;

/// Gives private types a `Debug` that shows nothing, so that they cannot reach a log.
macro_rules! hidden_debug {
    ($($name:ident),+) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(concat!(stringify!($name), "(hidden)"))
            }
        }
    )+};
}

/// Shows public byte strings in hex.
macro_rules! hex_display {
    ($($name:ident),+) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }
    )+};
}

pub(crate) use {hex_display, hidden_debug};
