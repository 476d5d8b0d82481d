//! What the wallet has signed that the operator could still settle.
//!
//! An exit names one note, and whoever holds a signature on it can move the funds one key along. So an
//! exit also revokes every key that they could move to. A refusal or a cancellation takes no signature
//! back: only its expiry does, or the settled spend of its note.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Height, KeyKind, NoteKeys, Nullifier, PublicKey, Salt, Seed};

use super::Wallet;
use super::sync::View;
use crate::{Activity, Mark, Rollup};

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
        let may_change =
            rollup.key_kind() == KeyKind::Schnorr && *salt != mark.link_salt(seed, key);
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

    /// `leg` has settled. All else on its note is void, and its own chain is one link shorter.
    pub fn follow(&mut self, seed: &Seed, rollup: &Rollup, leg: &ScanLeg) {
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

    fn expiry_of(&self, leg: &ScanLeg) -> Option<Height> {
        let on_note = self.0.get(&Nullifier::of_key(&leg.key))?;
        on_note.iter().find(|signed| signed.salt == leg.salt).map(|signed| signed.expiry)
    }
}

impl Wallet {
    /// The notes on which an order that lasts until `expiry` must not be signed.
    ///
    /// The phrase cannot foresee an order's first successor, so each long order that hangs from the
    /// unsettled first fill of another would add an exit delay to an exit. A move in between ends
    /// that, as it expires soon.
    pub(super) fn unfit_until(&self, view: &View, expiry: Height) -> HashSet<Nullifier> {
        let soon = self.rollup().expiry(view.height(), SHORT_LIFETIME);
        let (seed, mut unfit) = (&self.seed, HashSet::new());
        let is_trade = |activity| expiry > soon && matches!(activity, Activity::Trade(_));
        for held in self.state.receipted.iter().filter(|held| is_trade(held.event.activity)) {
            let is_own = |leg: &&ScanLeg| Nullifier::of_key(&leg.key) == held.event.id;
            let Some(leg) = held.legs.iter().find(is_own) else { continue };
            let is_unforeseen = match leg.salt == Mark::Order.link_salt(seed, &leg.key) {
                true => unfit.contains(&held.event.id),
                false if Mark::Immediate.is_on(seed, &leg.key, &leg.salt) => false,
                false => self.state.signatures.expiry_of(leg).is_none_or(|until| until > soon),
            };
            if is_unforeseen {
                let successors =
                    seed.possible_successors(self.rollup().chain(), &leg.key, &leg.salt);
                unfit.extend(successors.map(|keys| Nullifier::of_key(&keys.key())));
            }
        }
        unfit
    }
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Kind, LimitOrder, Market, Rate, Side};
    use veil_protocol::Asset;

    use super::*;
    use crate::sign_chain;
    use crate::testing::{EXPIRY, Operator, seed};

    #[test]
    fn an_exit_revokes_every_key_of_a_chain_whichever_side_of_the_upgrade_it_was_signed_on() {
        const LINKS: usize = 3;
        let order = LimitOrder {
            market: Market { base: Asset(1), quote: Asset(2) },
            side: Side::Sell,
            size: 10,
            price: Rate::new(1, 1).unwrap(),
            kind: Kind::GoodTillTime,
            expiry: EXPIRY,
        };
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
            let chain = sign_chain(&seed(1), &operator.rollup, &note, order, LINKS).unwrap();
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
