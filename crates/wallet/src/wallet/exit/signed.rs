//! What the wallet has signed that the operator could still settle.
//!
//! An exit names one note, and whoever holds a signature on it can move the funds one key along. So an
//! exit also revokes every key that they could move to. A refusal or a cancellation takes no signature
//! back: only its expiry does, or the settled spend of its note.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_desk::UnmadeLeg;
use veil_protocol::{Height, KeyKind, NoteKeys, Nullifier, Order, PublicKey, Salt, Seed};

use crate::{Mark, Rollup};

/// An exit from the phrase alone waits this long for unknown signatures to expire.
pub(super) const SHORT_LIFETIME: Duration = Duration::from_hours(1);

/// The most links that a chain of release 0.4.0 or earlier has.
pub(super) const LINKS_MAX: usize = 2048;

/// A single leg, or a *chain* of them, as which releases up to 0.4.0 signed an order.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Signed {
    key: PublicKey,
    /// Of its first link. The others follow from the seed.
    salt: Salt,
    links: u32,
    mark: Mark,
    expiry: Height,
    is_revoked: bool,
}

/// By the note that each spends first.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Signatures(BTreeMap<Nullifier, Vec<Signed>>);

impl Signed {
    /// The keys that its first link may lead to. Only a chain's very first link can change the kind
    /// of key, and only once the chain takes the new kind.
    fn first_successors(&self, seed: &Seed, rollup: &Rollup) -> impl Iterator<Item = NoteKeys> {
        let Self { key, salt, mark, .. } = self;
        let may_change = rollup.key_kind() == KeyKind::Schnorr
            && (*mark == Mark::Quote || *salt != mark.link_salt(seed, key));
        seed.possible_successors(rollup.chain(), key, salt).take(1 + usize::from(may_change))
    }
}

impl Signatures {
    pub fn add_order(&mut self, order: &Order) {
        self.add_leg(order.head.posted_key(), order.salt, order.terms.expiry);
    }

    pub fn add_leg(&mut self, key: PublicKey, salt: Salt, expiry: Height) {
        self.add_chain(key, salt, (1, Mark::Order), expiry);
    }

    /// Adds those of the desk's `legs` that it lacks. Returns their successors, on which orders may
    /// have been signed.
    pub fn adopt(&mut self, seed: &Seed, rollup: &Rollup, legs: &[UnmadeLeg]) -> Vec<NoteKeys> {
        let mut successors = Vec::new();
        let settled = rollup.settled().height;
        for &UnmadeLeg { key, salt, expiry } in legs.iter().filter(|leg| leg.expiry >= settled) {
            let mut known = self.0.get(&Nullifier::of_key(&key)).into_iter().flatten();
            if known.all(|signed| signed.salt != salt) {
                self.add_leg(key, salt, expiry);
                successors.push(seed.successor_keys(rollup.chain(), KeyKind::Schnorr, &key, &salt));
            }
        }
        successors
    }

    pub fn add_chain(
        &mut self,
        key: PublicKey,
        salt: Salt,
        (links, mark): (usize, Mark),
        expiry: Height,
    ) {
        let signed = Signed { key, salt, links: links as u32, mark, expiry, is_revoked: false };
        self.0.entry(Nullifier::of_key(&key)).or_default().push(signed);
    }

    /// `leg` has a receipt or has settled. If it filled a quote, the next may be signed a step higher.
    pub fn climb(&mut self, seed: &Seed, rollup: &Rollup, ScanLeg { key, salt, .. }: &ScanLeg) {
        if Mark::Quote.is_on(seed, key, salt)
            && let Some(ladder) = self.take_ladder(key)
        {
            self.add_leg(*key, *salt, Height::MAX);
            let key = seed.successor_keys(rollup.chain(), rollup.key_kind(), key, salt).key();
            let ladder = Signed { key, salt: Mark::Quote.link_salt(seed, &key), ..ladder };
            self.0.entry(Nullifier::of_key(&key)).or_default().push(ladder);
        }
    }

    fn take_ladder(&mut self, key: &PublicKey) -> Option<Signed> {
        let on_note = self.0.get_mut(&Nullifier::of_key(key))?;
        on_note.extract_if(.., |it| it.mark == Mark::Quote && it.expiry == Height::MAX).next()
    }

    /// `leg` has settled. All else on its note is void, and its own chain is one link shorter.
    pub fn follow(&mut self, seed: &Seed, rollup: &Rollup, leg: &ScanLeg) {
        self.climb(seed, rollup, leg);
        let on_note = self.0.remove(&Nullifier::of_key(&leg.key)).unwrap_or_default();
        for rest in on_note.iter().filter(|signed| signed.salt == leg.salt && signed.links > 1) {
            for key in rest.first_successors(seed, rollup).map(|keys| keys.key()) {
                let (salt, links) = (rest.mark.link_salt(seed, &key), rest.links - 1);
                let rest = Signed { key, salt, links, ..*rest };
                self.0.entry(Nullifier::of_key(&key)).or_default().push(rest);
            }
        }
    }

    /// Forgets what no batch after one of `height` can hold.
    pub fn expire(&mut self, height: Height) {
        self.0.retain(|_, on_note| {
            on_note.retain(|signed| signed.expiry >= height);
            !on_note.is_empty()
        });
    }

    pub fn forget(&mut self, note: &Nullifier) {
        self.0.remove(note);
    }

    /// The keys that they could move funds to, which from now on count as revoked. It starts no
    /// further chain once it has `enough`.
    pub fn take_successors(
        &mut self,
        seed: &Seed,
        rollup: &Rollup,
        enough: usize,
    ) -> Vec<NoteKeys> {
        let mut successors = Vec::new();
        for signed in self.0.values_mut().flatten().filter(|signed| !signed.is_revoked) {
            if successors.len() >= enough {
                break;
            }
            let next = |keys: &NoteKeys| {
                let (key, salt) = (keys.key(), signed.mark.link_salt(seed, &keys.key()));
                Some(seed.successor_keys(rollup.chain(), key.kind(), &key, &salt))
            };
            for first in signed.first_successors(seed, rollup) {
                successors
                    .extend(std::iter::successors(Some(first), next).take(signed.links as usize));
            }
            signed.is_revoked = true;
        }
        successors
    }

    /// A list of revocations has come to nothing.
    pub fn doubt_revocations(&mut self) {
        self.0.values_mut().flatten().for_each(|signed| signed.is_revoked = false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{EXPIRY, Operator, seed};

    const LINKS: usize = 3;

    /// The first salt of a chain on `key`, and its successors' keys, as release 0.4.0 chose them.
    fn chain_on(rollup: &Rollup, mut key: PublicKey, mark: Mark) -> (Salt, Vec<PublicKey>) {
        let first = mark.stamped(&seed(1), &key, Salt(rand::random()));
        let successors = (0..LINKS).map(|link| {
            let salt = if link == 0 { first } else { mark.link_salt(&seed(1), &key) };
            key = seed(1).successor_keys(rollup.chain(), rollup.key_kind(), &key, &salt).key();
            key
        });
        (first, successors.collect())
    }

    fn revoked(signatures: &mut Signatures, rollup: &Rollup) -> Vec<PublicKey> {
        signatures.take_successors(&seed(1), rollup, usize::MAX).iter().map(NoteKeys::key).collect()
    }

    #[test]
    fn an_exit_revokes_the_successor_of_a_move_off_a_line_whoever_signed_it() {
        let rollup = &Operator::new().rollup;
        let run = veil_protocol::RunSecrets::deserialize(&mut &[0; 256][..]).unwrap();
        let terms = veil_protocol::Terms::deserialize(&mut &[0; 256][..]).unwrap();
        let (head, salt) = (run.step(3).head, Salt([7; 8]));
        let (order, successor) = seed(1).order(rollup.chain(), KeyKind::Schnorr, head, terms, salt);
        let mut signatures = Signatures::default();
        signatures.add_order(&order);
        assert_eq!(revoked(&mut signatures, rollup), [successor.key()]);

        let mut signatures = Signatures::default();
        let unmade = [UnmadeLeg { key: head.posted_key(), salt, expiry: EXPIRY }];
        assert_eq!([(); 2].map(|()| signatures.adopt(&seed(1), rollup, &unmade).len()), [1, 0]);
        assert_eq!(revoked(&mut signatures, rollup), [successor.key()]);
    }

    #[test]
    fn the_ladder_of_an_earlier_releases_quotes_climbs_with_their_fills() {
        let mut operator = Operator::new();
        let note = operator.deposit(&seed(1), 1000, &[(1, 20)]);
        let (key, rollup) = (note.key(), &operator.rollup);
        let mut signatures = Signatures::default();
        let ladder_salt = Mark::Quote.link_salt(&seed(1), &key);
        signatures.add_chain(key, ladder_salt, (LINKS, Mark::Quote), Height::MAX);

        let (salt, successors) = chain_on(rollup, key, Mark::Quote);
        let blank = ScanLeg::deserialize(&mut &[0; 256][..]).unwrap();
        signatures.climb(&seed(1), rollup, &ScanLeg { key, salt, ..blank });
        let revoked = revoked(&mut signatures, rollup);
        assert_eq!(revoked.len(), 1 + LINKS);
        let (_, later) = chain_on(rollup, successors[0], Mark::Quote);
        assert!(successors.iter().chain(&later).all(|key| revoked.contains(key)));
    }

    #[test]
    fn an_exit_revokes_every_key_of_a_chain_whichever_side_of_the_upgrade_it_was_signed_on() {
        // The number of steps, of a deposit, a signing and an exit, that come before the upgrade.
        for (steps_before, count) in [(0, LINKS), (1, 2 * LINKS), (2, 2 * LINKS), (3, LINKS)] {
            let mut operator = Operator::before_upgrade();
            let reach = |step, operator: &mut Operator| {
                if step == steps_before {
                    operator.upgrade();
                }
            };
            reach(0, &mut operator);
            let key = operator.deposit(&seed(1), 1000, &[(1, 10)]).key();
            reach(1, &mut operator);
            let (salt, successors) = chain_on(&operator.rollup, key, Mark::Order);
            reach(2, &mut operator);
            let mut signatures = Signatures::default();
            signatures.add_chain(key, salt, (LINKS, Mark::Order), EXPIRY);
            let revoked = revoked(&mut signatures, &operator.rollup);
            assert_eq!(revoked.len(), count);
            assert!(successors.iter().all(|key| revoked.contains(key)));
        }
    }
}
