//! Keeps the name of an order's note from its exchange.
//!
//! The action that spends a note posts its name. An exchange that knew the name of an unfilled order's
//! note would recognize a later withdrawal from it, or its use at another exchange.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{PublicKey, hash_of};

/// A secret of one ticket, which only its owner and the sequencers know.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blind(pub [u8; 32]);

impl Blind {
    /// Masks a name, or unmasks it. The mask is a hash, so nobody can choose a blind that turns a
    /// note of its own into the one in another's ticket.
    pub fn applied_to(&self, name: &PublicKey) -> PublicKey {
        let mask = hash_of("veil/note-mask", self);
        PublicKey(std::array::from_fn(|at| name.0[at] ^ mask[at]))
    }
}
