//! The ledger accounts that follow from a seed, and how a view key knows them.

use veil_api::ledger::ScanLeg;
use veil_protocol::{AccountId, ChainId, Nullifier, SLOTS, Seed, SigningKey, SlotIndex, hash_of};

use crate::note::decrypt;

/// The key of the fresh ledger account that a withdrawal from `note` pays by default. It follows from
/// what the withdrawal posts, so there is nothing to count, and no two devices pick the same.
pub fn payout_key(seed: &Seed, note: &Nullifier) -> SigningKey {
    SigningKey::from_bytes(&hash_of("veil/payout-account", &(seed, note)))
}

/// The key of the ledger account that sends the owner's forced exits, and is paid by them. Nothing
/// on the ledger ties it to the account that deposited.
pub fn exit_key(seed: &Seed) -> SigningKey {
    SigningKey::from_bytes(&hash_of("veil/exit-account", seed))
}

/// The owner's first account, and that of its exits.
pub(crate) fn main_accounts(seed: &Seed) -> [AccountId; 2] {
    match seed.watched() {
        Some(view_key) => view_key.accounts,
        None => [seed.account_key(), exit_key(seed)].map(|key| key.public()),
    }
}

/// A withdrawal gets nothing, and still names a slot for that in its ciphertext. It names this one
/// if it pays a fresh account, because a view key cannot derive those.
pub(crate) fn payout_slot(give_slot: SlotIndex) -> SlotIndex {
    let mut last_two = SlotIndex::all().skip(SLOTS - 2);
    last_two.find(|slot| *slot != give_slot).expect("one of two slots is another")
}

/// Whether the owner's withdrawal `leg` pays a fresh account of the owner's.
pub(crate) fn is_payout(seed: &Seed, chain: &ChainId, leg: &ScanLeg, payee: &AccountId) -> bool {
    let Some(view_key) = seed.watched() else {
        return payout_key(seed, &Nullifier::of_key(&leg.key)).public() == *payee;
    };
    view_key.unmarked_accounts.contains(payee)
        || decrypt(seed, chain, leg)
            .is_some_and(|change| change.get_slot == payout_slot(change.give_slot))
}
