//! Paying funds out to the ledger.

use veil_protocol::{Asset, Height, Nullifier, Withdrawal};

use super::awaiting::Goal;
use super::flight::{explain_own, withdrawal_in};
use super::notes::Notes;
use super::sync::View;
use super::{Amount, Error, Wallet, WithdrawRequest, Withdrawn};
use crate::planner::Shortfall;
use crate::{Outgoing, Purse, PurseError, Rollup, totals};

impl Wallet {
    /// Pays out of as many notes as it takes, and returns with the receipts.
    ///
    /// A withdrawal posts its note's key beside the payee. So a note whose key a counterparty has seen
    /// is first spent in a move, and the withdrawal follows in a later batch.
    pub(super) async fn withdraw(&mut self, request: WithdrawRequest) -> Result<Withdrawn, Error> {
        let mut view = self.sync_to_act().await?;
        let mut kept_distance = None;
        while self.intent().payments.is_empty() {
            self.require_operator(&mut view)?;
            let notes = self.spendable(&view).await?;
            let (actions, is_last) = self.plan_withdrawal(&view, notes, request)?;
            let recent = self.state.exposures.last_spent_in;
            let recent = recent.filter(|batch| *batch >= view.ledger.finalized.rollup.batches);
            if let Some(batch) = recent.filter(|_| is_last && kept_distance != recent) {
                kept_distance = recent;
                self.wait_for(Goal::Distance(batch)).await?;
                self.state.exposures.last_spent_in.take_if(|latest| *latest == batch);
                view = self.sync_to_act().await?;
                continue;
            }
            let sent = self.send(&mut view, actions).await.map_err(explain_own);
            // "All" may take several payments, and those that were made stand.
            if self.intent().payments.is_empty() || self.state.flight.is_some() {
                sent?;
            }
        }
        let paid = self.intent().payments.iter();
        let (receipts, amounts): (Vec<_>, Vec<_>) = paid
            .filter_map(|(receipt, payment)| {
                Some((receipt.clone(), u128::from(payment.as_ref()?.amount)))
            })
            .unzip();
        let left_behind = match request.amount {
            Amount::All => self.left_behind(&view, request.asset),
            Amount::Units(_) => 0,
        };
        Ok(Withdrawn { units: amounts.into_iter().sum(), receipts, left_behind })
    }

    /// The actions to send next, and whether they include the payment.
    fn plan_withdrawal(
        &self,
        view: &View,
        mut notes: Notes,
        request: WithdrawRequest,
    ) -> Result<(Vec<Outgoing>, bool), Error> {
        let (rollup, soon) = (self.rollup(), self.action_expiry(view));
        let is_shown = |note: &Nullifier| self.state.exposures.is_shown(note);
        let sign = |purse: &mut Purse| request.sign(purse, rollup, soon);
        if request.amount == Amount::All {
            notes.use_last_resort();
        } else {
            let unseen = notes.free.iter().filter(|note| !is_shown(&note.nullifier())).cloned();
            if let Ok(actions) = sign(&mut Purse::new(self.seed.clone(), unseen)) {
                return Ok((actions, true));
            }
        }
        let mut actions = self.plan(&notes, sign)?;
        let spends = actions.iter().flat_map(|action| &action.spends);
        let shown: Vec<_> = spends.copied().filter(is_shown).collect();
        let payment = actions.iter().position(|it| withdrawal_in(&it.submission).is_some());
        if shown.is_empty() {
            return Ok((actions, true));
        }
        actions.truncate(payment.unwrap_or(0));
        if actions.is_empty() {
            // Tried with the payment, so that no fee is paid for a withdrawal that cannot follow.
            actions = self.plan(&notes, |purse| {
                let moves = purse.hard_cancel_all(rollup, &shown, soon)?;
                sign(purse).map(|_| moves)
            })?;
        }
        Ok((actions, false))
    }

    /// What stays of `asset`, other than dust that would not pay for its own withdrawal.
    fn left_behind(&self, view: &View, asset: Asset) -> u128 {
        let (notes, fee) = (self.sort(view), u128::from(self.rollup().fee()));
        let dust = if asset == Asset::FEE { fee } else { 0 };
        let free = notes.free.iter().filter(|&note| totals([note]).get(&asset) > Some(&dust));
        let busy = notes.set_aside.iter().chain(&notes.maybe_ordered).chain(&notes.arriving);
        totals(busy.chain(free)).get(&asset).map_or(0, |units| *units)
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
        let mut next = match self.amount {
            Amount::All => most(purse, asset, rollup.fee()),
            Amount::Units(units) => Some(units),
        };
        while let Some(amount) = next {
            let signed = purse.withdraw(rollup, Withdrawal { asset, amount, payee }, expiry)?;
            actions.extend(signed.into_actions());
            next = most(purse, asset, rollup.fee()).filter(|_| self.amount == Amount::All);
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
            WithdrawRequest { asset, amount: Amount::All, payee: seed(1).account_key().public() };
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
