//! Paying funds out to the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{AccountId, Asset, Height, Receipt, Withdrawal};

use super::awaiting::Goal;
use super::flight::{Landed, withdrawal_in};
use super::trading::explain_own;
use super::{Awaiting, Error, Unreported, Wallet};
use crate::planner::Shortfall;
use crate::{Outgoing, Purse, PurseError, Rollup, totals};

/// What to withdraw, and where to.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WithdrawRequest {
    /// The asset.
    pub asset: Asset,
    /// Its base units, or `None` for all that are free to spend.
    pub amount: Option<u64>,
    /// The ledger account to pay.
    pub payee: AccountId,
}

/// A withdrawal that has its receipts.
pub struct Withdrawn {
    /// The base units that the payee gets.
    pub units: u128,
    /// One, unless the amount did not fit a note.
    pub receipts: Vec<Receipt>,
    /// An interrupted command had asked for just this, so nothing more was paid.
    pub repeated: bool,
    /// Base units of the asset that open offers and unfinished deposits kept out of "all".
    pub left_behind: u128,
    /// Waits until the payment is final.
    pub payment: Awaiting,
    /// Guards against paying twice until the result has reached whoever asked for it.
    pub unreported: Unreported,
}

impl Wallet {
    /// Pays out of as many notes as it takes, and returns with the receipts.
    ///
    /// If an earlier call for the same request was cut off before [`Unreported::reported`], this
    /// returns that withdrawal and pays nothing. If the operator has since broken its receipt, this
    /// fails once with [`Error::BrokenReceipt`].
    pub async fn withdraw(&mut self, request: WithdrawRequest) -> Result<Withdrawn, Error> {
        let mut view = self.sync_to_act().await?;
        if let Some((unreported, landed)) = self.claim_abandoned(request)? {
            let final_batches = view.ledger.finalized.rollup.batches;
            return self.repeat(self.withdrawn(unreported, landed), final_batches).await;
        }
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
        let notes = self.spendable(&view).await?;
        let actions = self.plan(&notes, |purse| request.sign(purse, &rollup, soon))?;
        let landed = self.send(&mut view, actions, Some(request)).await.map_err(explain_own)?;

        let busy = totals(notes.set_aside.iter().chain(&notes.arriving));
        let left_behind = busy.get(&request.asset).filter(|_| request.amount.is_none());
        Ok(Withdrawn {
            left_behind: left_behind.map_or(0, |units| *units),
            ..self.withdrawn(self.claim_own(&landed)?, landed)
        })
    }

    /// An interrupted withdrawal may be old, and must not be shown as on its way if it never settled.
    async fn repeat(&self, earlier: Withdrawn, final_batches: u64) -> Result<Withdrawn, Error> {
        for receipt in earlier.receipts.iter().filter(|it| it.promise.batch < final_batches) {
            if !self.connection.has_kept(receipt).await? {
                earlier.unreported.reported()?;
                return Err(Error::BrokenReceipt);
            }
        }
        Ok(Withdrawn { repeated: true, ..earlier })
    }

    fn withdrawn(&self, unreported: Unreported, Landed { flight, receipts }: Landed) -> Withdrawn {
        let actions = flight.actions.iter().zip(receipts);
        let paying =
            actions.filter_map(|(action, receipt)| Some((withdrawal_in(action)?, receipt)));
        let (payments, receipts): (Vec<_>, Vec<_>) = paying.unzip();
        Withdrawn {
            units: payments.iter().map(|payment| u128::from(payment.amount)).sum(),
            payment: self.awaiting(Goal::Settled(receipts.clone())),
            receipts,
            repeated: false,
            left_behind: 0,
            unreported,
        }
    }
}

impl WithdrawRequest {
    fn sign(
        &self,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Vec<Outgoing>, PurseError> {
        let Self { asset, payee, .. } = *self;
        let mut actions = Vec::new();
        let mut next = self.amount.or_else(|| most(purse, asset, rollup.fee()));
        while let Some(amount) = next {
            let signed = purse.withdraw(rollup, Withdrawal { asset, amount, payee }, expiry)?;
            actions.extend(signed.into_actions());
            next = most(purse, asset, rollup.fee()).filter(|_| self.amount.is_none());
        }
        if actions.is_empty() { Err(Shortfall::Funds.into()) } else { Ok(actions) }
    }
}

/// The most of `asset` that one withdrawal can pay. Notes are merged first, which costs as many
/// actions as withdrawing from each and does not show the ledger how the funds were spread.
fn most(purse: &Purse, asset: Asset, fee: u64) -> Option<u64> {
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

    /// Withdraws all of `asset` from notes with these fee tokens and amounts of asset 1.
    fn withdraw_all(notes: &[(u64, u64)], asset: Asset) -> (u128, Purse) {
        let mut operator = Operator::new();
        let deposit = |&(fees, amount)| operator.deposit(&seed(1), fees, &[(1, amount)]);
        let mut purse = Purse::new(seed(1), notes.iter().map(deposit).collect::<Vec<_>>());
        let request =
            WithdrawRequest { asset, amount: None, payee: seed(1).account_key().public() };
        let actions = request.sign(&mut purse, &operator.rollup, EXPIRY).unwrap();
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
