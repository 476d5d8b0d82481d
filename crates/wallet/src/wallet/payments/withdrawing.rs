//! Signing the actions of a withdrawal.

use veil_protocol::{AccountId, Asset, Height, Nullifier, Seed, Withdrawal};

use crate::planner::Shortfall;
use crate::recovery::payout_key;
use crate::wallet::{Amount, WithdrawRequest};
use crate::{Mark, Outgoing, Purse, PurseError, Rollup};

impl WithdrawRequest {
    /// The account that it pays out of `note`.
    pub(crate) fn payee_of(&self, seed: &Seed, note: &Nullifier) -> AccountId {
        if self.payee == Self::FRESH_ACCOUNT { payout_key(seed, note).public() } else { self.payee }
    }

    pub(crate) fn sign(
        &self,
        purse: &mut Purse,
        rollup: &Rollup,
        mark: Option<Mark>,
        expiry: Height,
    ) -> Result<Vec<Outgoing>, PurseError> {
        let Self { asset, payee, .. } = *self;
        let mut actions = Vec::new();
        let mut next = match self.amount {
            Amount::All => most(purse, asset, rollup.fee()),
            Amount::Units(units) => Some(units),
        };
        while let Some(amount) = next {
            let mut signed = purse.withdraw(rollup, Withdrawal { asset, amount, payee }, expiry)?;
            // A fresh account follows from the note that pays, which is known only now.
            let note = signed.then.spends[0];
            purse.take_back(signed.then.ticket).expect("nothing builds on it");
            let withdrawal =
                Withdrawal { asset, amount, payee: self.payee_of(purse.seed(), &note) };
            signed.then = purse.withdraw_from(rollup, &note, withdrawal, mark, expiry)?;
            actions.extend(signed.into_actions());
            next = most(purse, asset, rollup.fee()).filter(|_| self.amount == Amount::All);
        }
        if actions.is_empty() { Err(Shortfall::Funds.into()) } else { Ok(actions) }
    }
}

/// The most of `asset` that one withdrawal can pay. Notes are merged first, which costs as many
/// actions as withdrawing from each and does not show the ledger how the funds were spread.
pub(crate) fn most(purse: &Purse, asset: Asset, fee: u64) -> Option<u64> {
    // Each note that gives up its fee tokens takes one action, so dust below the fee stays.
    let cost = if asset == Asset::FEE { fee } else { 0 };
    let slots = purse.notes().iter().flat_map(|note| note.balances.held());
    let held =
        slots.filter(|slot| slot.asset == asset).map(|slot| slot.amount.saturating_sub(cost));
    Some(held.fold(0, u64::saturating_add).min(u64::MAX - cost)).filter(|&amount| amount > 0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{EXPIRY, Operator, seed};
    use crate::wallet::payments::flight::withdrawal_in;

    /// Withdraws all of `asset` from notes with these fee tokens and amounts of asset 1.
    fn withdraw_all(notes: &[(u64, u64)], asset: Asset) -> (u128, Purse) {
        let mut operator = Operator::new();
        let deposit = |&(fees, amount)| operator.deposit(&seed(1), fees, &[(1, amount)]);
        let mut purse = Purse::new(seed(1), notes.iter().map(deposit).collect::<Vec<_>>());
        let request =
            WithdrawRequest { asset, amount: Amount::All, payee: seed(1).account_key().public() };
        let actions = request.sign(&mut purse, &operator.rollup, None, EXPIRY).unwrap();
        let payments = actions.iter().filter_map(|action| withdrawal_in(&action.submission));
        let paid = payments.map(|payment| u128::from(payment.amount)).sum();
        operator.settle(&mut purse, actions);
        (paid, purse)
    }

    #[test]
    fn all_of_an_asset_leaves_however_many_notes_hold_it() {
        let mut notes = vec![(0, 3); 200];
        notes.extend([(100_000, 0), (0, u64::MAX), (5, u64::MAX)]);
        let (paid, purse) = withdraw_all(&notes, Asset(1));
        assert_eq!(paid, 600 + 2 * u128::from(u64::MAX));
        assert!(!purse.totals().contains_key(&Asset(1)));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 64,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn all_fee_tokens_leave_but_for_fees_and_dust(
            notes in prop::collection::vec((prop_oneof![0..100u64, 0..100_000_000u64], 1..3u64), 0..8),
        ) {
            let notes = [&notes[..], &[(25, 0)]].concat();
            let (paid, purse) = withdraw_all(&notes, Asset::FEE);
            let worth: u64 = notes.iter().map(|(fees, _)| fees.saturating_sub(24)).sum();
            prop_assert_eq!(paid, u128::from(worth));
            prop_assert!(purse.notes().iter().all(|note| note.balances.slots()[0].amount <= 24));
        }
    }
}
