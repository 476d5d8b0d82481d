//! A note together with the keys that spend it.

use std::collections::BTreeMap;
use std::iter::once_with;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{
    AccountId, Asset, Balances, ChainId, Change, Deposit, KeyKind, Note, NoteKeys, Nullifier,
    Origin, PublicKey, Seed,
};

use crate::Rollup;

/// Base units by asset. Several notes can hold more than 2^64 between them.
pub type Totals = BTreeMap<Asset, u128>;

/// A note that its holder can spend. The keys are kept expanded, which halves the cost of a leg.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OwnedNote {
    /// Signs for the note.
    pub keys: NoteKeys,
    /// The parent's nullifier, or the name of the deposit.
    pub origin: Origin,
    /// What it holds.
    pub balances: Balances,
}

impl OwnedNote {
    /// The `index`th note of the deposit that the owner's `account` makes with `nonce`.
    pub fn to_deposit(
        seed: &Seed,
        rollup: &Rollup,
        (account, nonce, index): (&AccountId, u64, u32),
        balances: Balances,
    ) -> Self {
        let origin = Nullifier::of_deposit(account, nonce, index);
        Self {
            keys: seed.deposit_keys(rollup.chain(), rollup.key_kind(), &origin),
            origin,
            balances,
        }
    }

    /// The note that `deposit` made, if its keys come from `seed`.
    pub fn deposited(seed: &Seed, chain: &ChainId, deposit: &Deposit) -> Option<Self> {
        let Deposit { origin, balances, lock, .. } = *deposit;
        let kinds = [KeyKind::Schnorr, KeyKind::Ed25519].into_iter();
        let mut keys = kinds.map(|kind| seed.deposit_keys(chain, kind, &origin));
        keys.find(|keys| keys.lock() == lock).map(|keys| Self { keys, origin, balances })
    }

    /// The note that `leg` made out of one that held `before`, if its keys come from `seed`.
    pub fn successor(
        seed: &Seed,
        chain: &ChainId,
        before: &Balances,
        leg: &ScanLeg,
    ) -> Option<(Self, Change)> {
        Self::expected_successor(seed, chain, before, leg, None)
    }

    /// Tries the `expected` keys first, as deriving them is most of the work.
    pub(crate) fn expected_successor(
        seed: &Seed,
        chain: &ChainId,
        before: &Balances,
        leg: &ScanLeg,
        expected: Option<NoteKeys>,
    ) -> Option<(Self, Change)> {
        let change = decrypt(seed, chain, leg)?;
        let (origin, balances) = (Nullifier::of_key(&leg.key), change.apply(before).ok()?);
        let mut keys = (expected.into_iter())
            .chain(seed.possible_successors(chain, &leg.key, &leg.salt))
            .chain(
                once_with(|| seed.successor_before_ladders(chain, &leg.key, &leg.salt)).flatten(),
            );
        let keys = keys.find(|keys| keys.lock().commit(&origin, &balances) == leg.commitment)?;
        Some((Self { keys, origin, balances }, change))
    }

    /// The one-time key, which is posted when the note is spent.
    pub fn key(&self) -> PublicKey {
        self.keys.key()
    }

    /// What marks the note as spent.
    pub fn nullifier(&self) -> Nullifier {
        Nullifier::of_key(&self.key())
    }

    /// The opening of its commitment.
    pub fn note(&self) -> Note {
        Note { head: self.keys.head(self.origin), balances: self.balances }
    }

    /// The base units of `asset` in it.
    pub fn held(&self, asset: Asset) -> u64 {
        self.balances.held().find(|slot| slot.asset == asset).map_or(0, |slot| slot.amount)
    }

    /// A wallet forgets an empty note: a split makes a new one at the same cost as reusing it.
    pub fn is_empty(&self) -> bool {
        self.balances == Balances::EMPTY
    }
}

/// Whether both `legs` of an action are `seed`'s, as in a split or a merge. A short leg decrypts to
/// some change under any pad, but two changes mirror each other only under the right ones.
pub(crate) fn are_both_own(seed: &Seed, chain: &ChainId, legs: &[ScanLeg]) -> bool {
    let [first, second] = legs else { return false };
    let changes = decrypt(seed, chain, first).zip(decrypt(seed, chain, second));
    changes.is_some_and(|(first, second)| (first.give, first.get) == (second.get, second.give))
}

fn decrypt(seed: &Seed, chain: &ChainId, leg: &ScanLeg) -> Option<Change> {
    Change::decrypt(leg.key.kind(), &leg.ciphertext, &seed.pad(chain, &leg.key, &leg.salt))
}

/// Adds up what `notes` hold.
pub fn totals<'a>(notes: impl IntoIterator<Item = &'a OwnedNote>) -> Totals {
    let mut totals = Totals::new();
    for slot in notes.into_iter().flat_map(|note| note.balances.held()) {
        *totals.entry(slot.asset).or_default() += u128::from(slot.amount);
    }
    totals
}

pub(super) fn add(totals: &mut Totals, more: impl IntoIterator<Item = (Asset, u128)>) {
    more.into_iter().for_each(|(asset, units)| *totals.entry(asset).or_default() += units);
}
