//! The ids, tags and salts that follow from the seed, so that every folder of a phrase agrees on them.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{OrderId, Time};
use veil_protocol::{ChainId, NoteHead, OrderTag, PublicKey, Salt, Seed, SigningKey, hash_of};

use crate::mark::Mark;
use crate::moment::Moment;

/// The rest of a salt's 64 bits is a tag.
const NONCE_BITS: u32 = 16;

/// Who else may know a note's name, and so would recognize the action that spends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Exposure {
    /// Nobody does, so it may pay a withdrawal.
    Hidden,
    /// An exchange may.
    Shown,
    /// It was made for an offer, which may be open.
    Offered,
}

/// The first 48 bits of an order's id, whose others are zero. Each of its first fills posts them, masked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Tag(u64);

/// The id of the order that `request_id` places.
pub fn order_id(seed: &Seed, chain: &ChainId, request_id: &str) -> OrderId {
    Tag::of(OrderId(number("veil/desk/order-id", &(seed, chain, request_id)))).id()
}

/// The request id that signs the `old` order of an earlier release anew, after so many `refusals`.
pub fn place_again_id(old: OrderId, refusals: u32) -> String {
    format!("veil/place-again/{old}/{refusals}")
}

/// The id of a note that the desk keeps about a request, beside that request's outcome.
pub(crate) fn memo_id(request: OrderId, topic: &str) -> OrderId {
    Tag::of(OrderId(number("veil/desk/memo", &(request, topic)))).id()
}

/// The id of the note that the log has taken a request's sweep.
pub(crate) fn swept_memo(request: OrderId) -> OrderId {
    memo_id(request, "swept")
}

/// The key under which the log and every exchange know the phrase's owner.
pub fn trader_key(seed: &Seed, chain: &ChainId) -> SigningKey {
    SigningKey::from_bytes(&hash_of("veil/desk/trader", &(seed, chain)))
}

/// Tells one call's terms from another's, and shows nothing of them. It also tells two request ids
/// apart that happen to give one order's id.
pub(crate) fn request_tag(seed: &Seed, request_id: &str, terms: &impl BorshSerialize) -> u32 {
    number("veil/desk/request-tag", &(seed, request_id, terms)) as u32
}

/// A quote's request tag, by which the `folder` knows it even if it has lost all record of it.
pub(crate) fn quote_tag(folder: u64, id: OrderId) -> u32 {
    number("veil/desk/quote-tag", &(folder, id)) as u32
}

impl Tag {
    pub fn of(id: OrderId) -> Self {
        Self(id.0 >> NONCE_BITS)
    }

    pub(crate) fn id(self) -> OrderId {
        OrderId(self.0 << NONCE_BITS)
    }

    /// The salt of an order that starts on `head`. Each `nonce` gives another.
    pub(crate) fn salt(self, seed: &Seed, chain: &ChainId, head: &NoteHead, nonce: u16) -> Salt {
        let [variant, posted @ ..] = (self.0 << NONCE_BITS | u64::from(nonce)).to_le_bytes();
        // The variant is posted as it is, and an order's nonces follow each other.
        let mask = number("veil/desk/variant", &(seed, head.posted_key())) as u8;
        seed.standing_salt(chain, head, variant ^ mask, OrderTag(posted))
    }

    /// Reads the tag back. Any salt that this seed did not make gives a random one.
    pub(crate) fn in_salt(seed: &Seed, chain: &ChainId, name: &PublicKey, salt: &Salt) -> Self {
        let mut bytes = [0; 8];
        bytes[1..].copy_from_slice(&seed.order_tag(chain, name, salt).0);
        Self(u64::from_le_bytes(bytes) >> NONCE_BITS)
    }
}

/// The salt of one leg of a move. If its successor `is_shown` to exchanges, the salt says so.
pub(crate) fn move_salt(
    seed: &Seed,
    dating_seed: &Seed,
    name: &PublicKey,
    time: Time,
    random: u64,
    is_shown: bool,
) -> Salt {
    let salt = Moment::salt(
        dating_seed,
        name,
        SystemTime::UNIX_EPOCH + Duration::from_micros(time.date().0),
        random,
    );
    if is_shown { Mark::Order.stamped(seed, name, salt) } else { salt }
}

/// What a plain leg's salt says of its successor.
pub(crate) fn exposure_in(seed: &Seed, name: &PublicKey, salt: &Salt) -> Exposure {
    let has = |mark: Mark| mark.is_on(seed, name, salt);
    if has(Mark::Offer) {
        Exposure::Offered
    } else if has(Mark::Order) || has(Mark::Immediate) {
        Exposure::Shown
    } else {
        Exposure::Hidden
    }
}

fn number(domain: &str, value: &impl BorshSerialize) -> u64 {
    u64::from_le_bytes(hash_of(domain, value).as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use veil_protocol::{KeyKind, NoteKeys, Nullifier};

    use super::*;

    #[test]
    fn every_nonce_gives_its_own_salt_and_only_the_seed_reads_the_tag() {
        let seed = Seed::from_entropy(&[1]);
        let other = Seed::from_entropy(&[2]);
        let chain = ChainId([3; 32]);
        let tag = Tag::of(OrderId(u64::MAX / 7));
        let head = NoteKeys::new(KeyKind::Schnorr, [4; 32]).head(Nullifier::MIN);
        let salts = (0..=u16::MAX).map(|nonce| tag.salt(&seed, &chain, &head, nonce));
        let salts = HashSet::<Salt>::from_iter(salts);
        assert_eq!(salts.len(), 1 << 16);
        for salt in salts.iter().take(100) {
            assert_eq!(Tag::in_salt(&seed, &chain, &head.key, salt), tag);
            assert_ne!(Tag::in_salt(&other, &chain, &head.key, salt), tag);
            assert_ne!(Tag::in_salt(&seed, &chain, &PublicKey([4; 32]), salt), tag);
        }
    }

    #[test]
    fn a_folder_knows_its_own_quotes_and_a_move_says_whether_its_note_is_shown() {
        let id = OrderId(u64::MAX / 3);
        assert_ne!(quote_tag(1, id), quote_tag(2, id));

        let seed = Seed::from_entropy(&[1]);
        let name = PublicKey([3; 32]);
        for is_shown in [false, true] {
            let salt = move_salt(&seed, &seed, &name, Time(5), 6, is_shown);
            assert_eq!(exposure_in(&seed, &name, &salt) == Exposure::Shown, is_shown);
        }
    }
}
