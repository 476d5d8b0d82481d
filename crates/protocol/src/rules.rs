//! What actions and batches are checked against.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Fee, KeyKind, PublicKey, hex_display};

/// The hash of a chain's genesis. Every signature covers it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChainId(pub [u8; 32]);

hex_display!(ChainId);

/// Which of the protocol's rules a batch must keep.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RulesVersion {
    /// Those of 0.1.0 and 0.2.0, for batches that opened before their chain was upgraded.
    First,
    /// Those of 0.3.0.
    Second,
    /// Notes may also have Schnorr keys, whose signatures the proof checks.
    Third,
}

/// What actions and batches are checked against. [`Charter::rules_at`](crate::Charter::rules_at)
/// gives those of any batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub chain: ChainId,
    pub fee: Fee,
    /// The operator's key at genesis. It stays when the key is replaced, so that proofs stay good.
    pub operator: PublicKey,
    pub version: RulesVersion,
}

impl Rules {
    /// The kind of key to give a new note.
    pub fn key_kind(&self) -> KeyKind {
        if self.version == RulesVersion::Third { KeyKind::Schnorr } else { KeyKind::Ed25519 }
    }

    /// Releases before 0.3.0 stored rules with no version. Returns `stored` with one added to the
    /// rules that start at byte `start`.
    pub fn add_version(stored: &[u8], start: usize) -> Vec<u8> {
        const UNVERSIONED_BYTES: usize = 68;
        let (before, after) = stored.split_at(stored.len().min(start + UNVERSIONED_BYTES));
        [before, &[RulesVersion::First as u8], after].concat()
    }
}

pub(crate) fn ensure<E>(holds: bool, otherwise: E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise) }
}
