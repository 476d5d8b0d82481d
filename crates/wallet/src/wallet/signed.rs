//! What the wallet has signed that the operator could still settle.
//!
//! An exit names one note, and whoever holds a signature on it can move the funds one key along. So an
//! exit also revokes every key that they could move to. A refusal or a cancellation takes no signature
//! back: only its expiry does, or the settled spend of its note.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Height, KeyKind, NoteKeys, Nullifier, PublicKey, Salt, Seed};

use crate::{Mark, Rollup};

/// An exit from the phrase alone waits this long for unknown signatures to expire.
pub(super) const SHORT_LIFETIME: Duration = Duration::from_hours(1);

/// A chain of orders, or a single leg.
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
pub(super) struct Signatures(BTreeMap<Nullifier, Vec<Signed>>);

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
    pub fn add_leg(&mut self, key: PublicKey, salt: Salt, expiry: Height) {
        self.add_chain(key, salt, (1, Mark::Order), expiry);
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

    /// Covers any number of quotes of up to `links` fills on the note under `key`, and on each note
    /// that they lead to.
    pub fn add_ladder(&mut self, seed: &Seed, key: PublicKey, links: usize) {
        let known = self.take_ladder(&key).map_or(0, |ladder| ladder.links as usize);
        let salt = Mark::Quote.link_salt(seed, &key);
        self.add_chain(key, salt, (links.max(known), Mark::Quote), Height::MAX);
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

    pub(super) fn expiry_of(&self, leg: &ScanLeg) -> Option<Height> {
        let on_note = self.0.get(&Nullifier::of_key(&leg.key))?;
        on_note.iter().find(|signed| signed.salt == leg.salt).map(|signed| signed.expiry)
    }
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Kind, LimitOrder, Market, Rate, Side};
    use veil_protocol::Asset;

    use super::*;
    use crate::chain::sign_links;
    use crate::testing::{EXPIRY, Operator, seed};
    use crate::{OwnedNote, sign_chain};

    fn sale() -> LimitOrder {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(1, 1).unwrap());
        LimitOrder {
            market,
            side: Side::Sell,
            size: 10,
            price,
            kind: Kind::GoodTillTime,
            expiry: EXPIRY,
        }
    }

    #[test]
    fn quotes_on_one_note_share_their_keys_and_no_note_and_the_ladder_climbs_with_their_fills() {
        let (mut operator, seed) = (Operator::new(), seed(1));
        let (note, rollup) = (operator.deposit(&seed, 1000, &[(1, 20)]), &operator.rollup);
        let sign = |note| sign_links(&seed, rollup, note, sale(), (3, Mark::Quote)).unwrap().0;
        let [old, new] = [sign(&note), sign(&note)];
        for (old, new) in old.links.iter().zip(&new.links).skip(1) {
            assert!(old.key == new.key && old.secret != new.secret);
        }

        let mut signatures = Signatures::default();
        signatures.add_ladder(&seed, note.key(), 3);
        let signed = new.signed(0, rollup.flat_fee()).unwrap();
        let leg = veil_protocol::Leg { signed, balances: note.balances };
        let fill = veil_protocol::Fill { give: 1, get: 1, fee: veil_protocol::Fee::ZERO };
        let leg = ScanLeg::from(&leg.fill(fill).unwrap().posted);
        signatures.climb(&seed, rollup, &leg);
        let (next, _) = OwnedNote::successor(&seed, rollup.chain(), &note.balances, &leg).unwrap();
        let revoked = signatures.take_successors(&seed, rollup, usize::MAX);
        let is_revoked = |key| revoked.iter().any(|keys| keys.key() == key);
        assert_eq!(revoked.len(), 4);
        assert!(sign(&next).links.iter().all(|link| is_revoked(link.key)));
    }

    /// `later_quotes_can_be_spotted.md`
    #[test]
    #[should_panic(expected = "an earlier quote names the note")]
    fn an_exchange_that_saw_one_quote_cannot_spot_the_second_fill_of_the_next() {
        let (mut operator, seed) = (Operator::new(), seed(1));
        let (note, rollup) = (operator.deposit(&seed, 1000, &[(1, 20)]), &operator.rollup);
        let is_spotted = |mark| {
            let sign = || sign_links(&seed, rollup, &note, sale(), (3, mark)).unwrap().0;
            sign().nullifier(1).unwrap() == sign().nullifier(1).unwrap()
        };
        assert!(!is_spotted(Mark::Order));
        assert!(!is_spotted(Mark::Quote), "an earlier quote names the note");
    }

    #[test]
    fn an_exit_revokes_every_key_of_a_chain_whichever_side_of_the_upgrade_it_was_signed_on() {
        const LINKS: usize = 3;
        // The number of steps, of a deposit, a signing and an exit, that come before the upgrade.
        for (steps_before, revoked) in [(0, LINKS), (1, 2 * LINKS), (2, 2 * LINKS), (3, LINKS)] {
            let mut operator = Operator::before_upgrade();
            let reach = |step, operator: &mut Operator| {
                if step == steps_before {
                    operator.upgrade();
                }
            };
            reach(0, &mut operator);
            let note = operator.deposit(&seed(1), 1000, &[(1, 10)]);
            reach(1, &mut operator);
            let chain = sign_chain(&seed(1), &operator.rollup, &note, sale(), LINKS).unwrap();
            reach(2, &mut operator);
            let mut signatures = Signatures::default();
            signatures.add_chain(note.key(), chain.links[0].salt, (LINKS, Mark::Order), EXPIRY);
            let keys = signatures.take_successors(&seed(1), &operator.rollup, usize::MAX);

            assert_eq!(keys.len(), revoked);
            let locks = (1..LINKS).map(|link| chain.head(link).unwrap().lock());
            assert!(locks.chain([chain.last]).all(|lock| keys.iter().any(|it| it.lock() == lock)));
        }
    }
}
