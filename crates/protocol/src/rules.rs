//! What actions and batches are checked against.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Fee, KeyKind, PublicKey, hex_display};

/// The hash of a chain's genesis. Every signature covers it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChainId(pub [u8; 32]);

hex_display!(ChainId);

/// A version of the rules. Each keeps all that the one before it added.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RulesVersion {
    /// The rules of releases 0.1.0 and 0.2.0.
    First,
    /// The rules of release 0.3.0, which brought the governor and groups of batches.
    Second,
    /// Notes may also have Schnorr keys, whose signatures the proof checks.
    Third,
    /// They bind the ledger from their block on, whatever a batch's height, and leave actions and
    /// proofs as the third rules have them.
    Fourth,
    /// One signature may fill an order many times, and the proof hides every signature.
    Fifth,
    /// A signature may cover its note's balances.
    Sixth,
    /// Like the fourth, they bind only the ledger. Actions and proofs stay as the sixth rules have them.
    Seventh,
}

impl RulesVersion {
    pub const ALL: [Self; 7] = [
        Self::First,
        Self::Second,
        Self::Third,
        Self::Fourth,
        Self::Fifth,
        Self::Sixth,
        Self::Seventh,
    ];

    /// The version that a batch states under these rules. No batch states the fourth or the seventh,
    /// so that its proof and its place in a log are the same on both sides of those upgrades.
    pub fn of_batches(self) -> Self {
        match self {
            Self::Fourth => Self::Third,
            Self::Seventh => Self::Sixth,
            other => other,
        }
    }

    /// Rule U1.
    pub fn has_governor(self) -> bool {
        self >= Self::Second
    }

    /// Rule V9.
    pub fn has_schnorr_keys(self) -> bool {
        self >= Self::Third
    }

    /// Rule D9: the bond answers for each receipt key only up to a limit.
    pub fn limits_liability(self) -> bool {
        self >= Self::Third
    }

    /// Rule D9: the charter lists every receipt key that has reached its limit.
    pub fn lists_spent_keys(self) -> bool {
        self >= Self::Fourth
    }

    /// Rule B4.
    pub fn allows_empty_batch(self) -> bool {
        self >= Self::Fourth
    }

    /// Rules O1 to O7, and R4 to R6.
    pub fn has_standing_orders(self) -> bool {
        self >= Self::Fifth
    }

    /// Rule L16.
    pub fn has_pins(self) -> bool {
        self >= Self::Sixth
    }

    /// Rule T7.
    pub fn has_nonce_floors(self) -> bool {
        self >= Self::Seventh
    }
}

/// What actions and batches are checked against. [`Charter::rules_at`](crate::Charter::rules_at)
/// gives those of any batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub chain: ChainId,
    pub fee: Fee,
    /// The operator's key at genesis. It stays when the key is replaced, so that proofs stay good.
    pub operator: PublicKey,
    /// As [`RulesVersion::of_batches`] gives it.
    pub version: RulesVersion,
}

impl Rules {
    /// The kind of key to give a new note.
    pub fn key_kind(&self) -> KeyKind {
        if self.version.has_schnorr_keys() { KeyKind::Schnorr } else { KeyKind::Ed25519 }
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
