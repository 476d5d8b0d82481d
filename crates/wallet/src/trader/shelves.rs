//! Where the archive keeps each thing. A place is a keyed hash, so the file shows no id or name.

use borsh::BorshSerialize;
use veil_desk::{Subject, Tag};
use veil_market::OrderId;
use veil_protocol::hash_of;
use zeroize::Zeroizing;

use crate::Vault;

#[derive(BorshSerialize)]
pub(super) enum Shelf {
    Fact(Subject),
    Fills,
    Spends,
    /// The numbers of the fills with this tag.
    Tagged(Tag),
    /// All fills of an order from release 0.4.0 or earlier.
    OldFills(OrderId),
}

pub(super) struct Shelves {
    secret: Zeroizing<[u8; 32]>,
}

impl Shelves {
    pub fn new(vault: &Vault) -> Self {
        Self { secret: hash_of("veil/archive-secret", &vault.phrase()).into() }
    }

    /// The shelves about one order are neighbours, so that it costs one page to look up and to file.
    pub fn place_of(&self, shelf: &Shelf) -> u128 {
        let (tag, kind) = match *shelf {
            Shelf::Tagged(tag) => (tag, 0),
            Shelf::Fact(Subject::Tag(tag)) => (tag, 1),
            // A tag has all but the last 16 bits of an id.
            Shelf::Fact(Subject::Order(id)) => (Tag::of(id), 2 << 16 | u32::from(id.0 as u16)),
            Shelf::Fact(Subject::Call(id)) => (Tag::of(id), 3 << 16 | u32::from(id.0 as u16)),
            _ => return self.hash_of(shelf),
        };
        self.hash_of(&Shelf::Tagged(tag)) << u32::BITS | u128::from(kind)
    }

    fn hash_of(&self, shelf: &Shelf) -> u128 {
        u128::from_le_bytes(hash_of("veil/archive", &(*self.secret, shelf)).as_chunks().0[0])
    }
}
