//! What each held note has taken of the last room for orders and for marks (rules M32 and M33).
//!
//! Keys cost nothing, and one note can open a row under each of them in turn. A new note costs a fee.
//! So the count goes by note, and not by trader.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use veil_market::{TICKET_LIFETIME, Time};

use crate::items::{read_items, write_items};
use crate::row::NoteKey;

/// What one note may take in the lifetime of a mark.
const ALLOWANCE: u8 = 32;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Allowances {
    renewed: Time,
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    spent: OrdMap<NoteKey, u8>,
}

impl Allowances {
    /// Returns whether `note` had that much left.
    pub fn spend(&mut self, note: NoteKey, cost: u8, now: Time) -> bool {
        if self.renewed + TICKET_LIFETIME < now {
            *self = Self { renewed: now, spent: OrdMap::new() };
        }
        let spent = self.spent.entry(note).or_default();
        let fits = *spent + cost <= ALLOWANCE;
        *spent += if fits { cost } else { 0 };
        fits
    }
}
