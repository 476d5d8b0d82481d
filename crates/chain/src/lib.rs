//! The base ledger's transactions, blocks and rules, as `docs/spec/ledger.md` numbers them.
//!
//! The ledger's replicas and the auditor both run this code. It has no clock, disk or network, so
//! the same blocks give the same [`ChainState`] everywhere.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod accounts;
mod block;
mod bond;
mod challenge;
mod decree;
mod execute;
pub mod export;
pub mod gas;
mod governance;
mod hash;
mod inbox;
mod judging;
pub mod legacy;
mod limits;
mod lookahead;
#[cfg(feature = "testing")]
mod midway;
mod movement;
pub mod persistent;
mod postage;
mod posting;
mod refusal;
mod replay;
mod rollup;
mod staged;
mod state;
mod tokens;
mod transaction;
mod upload;
mod verifier;

pub use accounts::{Account, Holdings};
pub use block::{Block, Header};
pub use bond::full_compensation;
pub use challenge::{Challenge, Evidence, HEIGHTS_REMEMBERED};
pub use decree::{Decree, SignedDecree};
pub use execute::{Effects, OpenBlock};
pub use governance::FEE_NOTICE_BLOCKS;
pub use hash::Hash;
pub use inbox::{
    Arrival, BLOCK_DEPOSITS_MAX, BLOCK_EXITS_MAX, BLOCK_REVOCATIONS_MAX, WAITING_PER_FEE_UNIT,
};
pub use limits::{DEPOSIT_NOTES_MAX, REVOCATIONS_MAX};
pub use limits::{FINALITY_DEPTH, Limits, final_height};
pub use lookahead::Lookahead;
pub use movement::{Cause, Movement};
pub use postage::{LONE_BATCH_BYTES, lone_batch_cost, postage_max};
pub use refusal::Refusal;
pub use replay::{BadBlock, Provisional};
pub use rollup::{ANCHOR_BLOCKS, POSTING_FLOAT, Settled, Settlement};
pub use staged::{STAGED_AHEAD_BYTES, STAGED_BYTES_MAX, UPLOAD_BYTES_MIN};
pub use state::ChainState;
pub use tokens::standard_tokens;
pub use transaction::{Call, FLOOR_STEP, NewNote, Signed, Transaction};
pub use upload::Piece;
pub use upload::Place;
pub use verifier::{Check, Verifier};

/// The canonical encoding of `value`.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory fails only for NaN")
}

fn encoded_len(value: &impl borsh::BorshSerialize) -> u64 {
    borsh::object_length(value).expect("a length in memory fits a usize") as u64
}

fn ensure<E>(holds: bool, otherwise: E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise) }
}
