//! Notes to self in the salt of a leg, which the ledger keeps and only the seed can read.
//!
//! A salt starts with a moment or random bytes, which make it differ between the legs on one key.
//! The rest is a keyed hash of what the leg was for. To anyone else that looks just as random.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{PublicKey, Salt, Seed, hash_of};

use crate::moment::{Moment, MomentKey};

/// A maker may sign a million orders on one key, and no two should share a successor.
const RANDOM_BYTES: usize = 5;
/// A taker signs few, and needs the room to tell one offer from another.
const ACCEPTANCE_RANDOM_BYTES: usize = 3;
const ACCEPTANCE_KIND_BYTES: usize = 2;

/// What a leg was signed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// Its successor is to back an offer.
    Offer,
    /// Its successor is to back an order. Up to release 0.4.0, the links of chains had it too.
    Order,
    /// The same for orders that never rest, up to release 0.4.0.
    Immediate,
    /// It takes the offer whose sealed leg has this hash.
    Acceptance([u8; 32]),
    /// It is a link of a quote of those releases. All on one note lead to the same keys, its *ladder*.
    Quote,
    /// It pays the withdrawal whose request id has this tag.
    Request(RequestTag),
    /// An [`Self::Acceptance`] that also tells the maker its moment.
    DatedAcceptance([u8; 32], MomentKey),
}

/// Stands for a request id in a salt, all but the moment of which it fills.
pub type RequestTag = [u8; 5];

impl Mark {
    /// The salt of a chain's link, other than its first. As nothing in it is random, the seed and
    /// one note of a chain give all the notes that follow. For a quote it gives only their keys.
    pub fn link_salt(self, seed: &Seed, key: &PublicKey) -> Salt {
        let [a, b, c, d, e, ..] = hash_of("veil/link-salt", &(seed, key));
        self.stamped(seed, key, Salt([a, b, c, d, e, 0, 0, 0]))
    }

    /// Whether the leg that was posted under `key` and `salt` has this mark.
    pub fn is_on(self, seed: &Seed, key: &PublicKey, salt: &Salt) -> bool {
        self.stamped(seed, key, *salt) == *salt
    }

    /// Whether that leg, if it is of a trade, was a link of an earlier release's chain.
    pub fn is_of_chain(seed: &Seed, key: &PublicKey, salt: &Salt) -> bool {
        [Self::Quote, Self::Order, Self::Immediate].iter().any(|mark| mark.is_on(seed, key, salt))
    }

    /// Whether that leg took an offer, whichever it was.
    pub fn is_any_acceptance(seed: &Seed, key: &PublicKey, salt: &Salt) -> bool {
        let expected = Self::Acceptance([0; 32]).stamped(seed, key, *salt);
        salt.0.starts_with(&expected.0[..ACCEPTANCE_RANDOM_BYTES + ACCEPTANCE_KIND_BYTES])
    }

    /// The tag in the salt of a withdrawal. That of one with no request id is random.
    pub fn request_in(seed: &Seed, key: &PublicKey, salt: &Salt) -> RequestTag {
        let [a, b, c, masked @ ..] = salt.0;
        let mask = hash_of("veil/request-mask", &(seed, key, [a, b, c]));
        std::array::from_fn(|at| masked[at] ^ mask[at])
    }

    /// Keeps the random start of `salt`, and writes the mark after it.
    pub fn stamped(self, seed: &Seed, key: &PublicKey, Salt(mut salt): Salt) -> Salt {
        if self == Self::Quote {
            return seed.ladder_salt(key, Salt(salt));
        }
        if let Self::DatedAcceptance(hash, moment_key) = self {
            let salt = Self::Acceptance(hash).stamped(seed, key, Salt(salt));
            return moment_key.tell(Moment::of(seed, key, &salt), key, salt);
        }
        if let Self::Request(tag) = self {
            // Masking and unmasking are one operation.
            salt[3..].copy_from_slice(&tag);
            let masked = Self::request_in(seed, key, &Salt(salt));
            salt[3..].copy_from_slice(&masked);
            return Salt(salt);
        }
        let mut stamp_from = |start: usize, mark: Self| {
            let (head, rest) = salt.split_at_mut(start);
            rest.copy_from_slice(&hash_of("veil/mark", &(seed, key, &*head, mark))[..rest.len()]);
        };
        if matches!(self, Self::Acceptance(_)) {
            stamp_from(ACCEPTANCE_RANDOM_BYTES, Self::Acceptance([0; 32]));
        }
        stamp_from(RANDOM_BYTES, self);
        Salt(salt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seed(owner: u8) -> Seed {
        Seed::from_entropy(&[owner])
    }

    #[test]
    fn a_mark_is_read_only_under_its_own_seed_and_key() {
        let (key, other_key) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let salt = Mark::Offer.stamped(&seed(1), &key, Salt([7; 8]));
        assert!(Mark::Offer.is_on(&seed(1), &key, &salt));
        assert!(!Mark::Order.is_on(&seed(1), &key, &salt));
        assert!(!Mark::Offer.is_on(&seed(2), &key, &salt));
        assert!(!Mark::Offer.is_on(&seed(1), &other_key, &salt));
        assert!(Mark::Order.is_on(&seed(1), &key, &Mark::Order.link_salt(&seed(1), &key)));

        let salt = Mark::Request([9; 5]).stamped(&seed(1), &key, Salt([7; 8]));
        assert_eq!((&salt.0[..3], Mark::request_in(&seed(1), &key, &salt)), (&[7; 3][..], [9; 5]));
        assert_ne!(Mark::request_in(&seed(2), &key, &salt), [9; 5]);

        let [taken, other] = [[1; 32], [2; 32]].map(Mark::Acceptance);
        let salt = taken.stamped(&seed(1), &key, Salt([7; 8]));
        assert!(taken.is_on(&seed(1), &key, &salt) && !other.is_on(&seed(1), &key, &salt));
        assert!(Mark::is_any_acceptance(&seed(1), &key, &salt));
        assert!(!Mark::is_any_acceptance(&seed(1), &key, &Salt([7; 8])));
    }
}
