//! Getting funds into the ledger account, and from there into the rollup.

use std::collections::BTreeMap;

use veil_api::ledger::Settings;
use veil_chain::{Call, DEPOSIT_NOTES_MAX, NewNote};
use veil_protocol::{Asset, Balances, Digest, Lock, SLOTS, Slot};

use super::awaiting::Goal;
use super::transactions::{CALL_OVERHEAD_BYTES, Sending, cost_of, deposit_call, funds_of};
use super::{Amount, Error, Wallet};
use crate::Totals;
use crate::planner::deposit_layout_within;

impl Wallet {
    /// Returns once the ledger has the call.
    pub(super) async fn faucet(&mut self, funds: &[Slot]) -> Result<Totals, Error> {
        let view = self.glance_at_ledger().await?;
        if self.intent().calls.is_empty() {
            let call = Call::Faucet(funds.iter().map(|slot| (slot.asset, slot.amount)).collect());
            self.transact(&view, vec![call]).await?;
        }
        if self.state.transactions.iter().any(|sending| sending.refusal.is_some()) {
            self.await_inclusion().await?;
        }
        Ok(self.intent().calls[0].clone()?)
    }

    /// Returns once the deposit is in a block. It is one transaction, so it happens whole or not at all.
    pub(super) async fn deposit(
        &mut self,
        funds: Option<&BTreeMap<Asset, Amount>>,
    ) -> Result<Totals, Error> {
        if self.intent().calls.is_empty() {
            let view = self.sync_with_ledger().await?;
            if view.ledger.head.frozen {
                return Err(Error::Frozen);
            }
            let account = self.account_ahead().await?.available();
            let everything = || account.keys().map(|&asset| (asset, Amount::All)).collect();
            let funds = funds.cloned().unwrap_or_else(everything);
            let call = affordable_deposit(&funds, &account, &view.ledger.settings)?;
            self.transact(&view, vec![call]).await?;
        }
        self.await_inclusion().await?;
        Ok(self.intent().calls[0].clone()?)
    }

    /// Returns when every deposit so far can be traded, or has come to nothing.
    pub async fn await_usable_deposits(&mut self) -> Result<(), Error> {
        let mut view = self.sync_with_ledger().await?;
        // Deposits that other commands make from now on must not keep this one waiting.
        let awaited: Vec<_> = self.state.transactions.iter().map(|it| it.intent.clone()).collect();
        let has_deposits = self.state.transactions.iter().any(Sending::is_deposit);
        while has_deposits && self.state.transactions.iter().any(|it| awaited.contains(&it.intent))
        {
            self.wait_for(Goal::Finality(view.ledger.into())).await?;
            view = self.glance_at_ledger().await?;
        }
        let queued: Vec<_> = view.notes().filter(|note| view.is_queued(note)).cloned().collect();
        if queued.is_empty() || self.connection.gateway().is_err() {
            return Ok(());
        }
        self.wait_for(Goal::TakenIn(queued)).await
    }
}

/// The call that deposits `funds`, without its locks, if `account` can pay for it.
fn affordable_deposit(
    funds: &BTreeMap<Asset, Amount>,
    account: &Totals,
    settings: &Settings,
) -> Result<Call, Error> {
    let held = |asset| account.get(&asset).map_or(0, |units| *units);
    let call_leaving = |gas: u64| {
        let units = |(&asset, &amount): (&Asset, &Amount)| match amount {
            Amount::Units(units) => (asset, units),
            Amount::All => {
                let kept = if asset == Asset::FEE { gas } else { 0 };
                (asset, u64::try_from(held(asset).saturating_sub(kept.into())).unwrap_or(u64::MAX))
            }
        };
        layout(&funds.iter().map(units).collect::<Vec<_>>(), settings)
    };
    // Twice, because the inbox's price rises as it fills.
    let call = call_leaving(2 * cost_of(&call_leaving(0)?, &settings.limits))?;
    let mut cost = funds_of(&call);
    *cost.entry(Asset::FEE).or_default() += u128::from(cost_of(&call, &settings.limits));
    // The fee token last, because any call to the faucet brings some.
    match cost.into_iter().rfind(|&(asset, units)| units > held(asset)) {
        Some((asset, units)) => Err(Error::AccountShort { asset, missing: units - held(asset) }),
        None => Ok(call),
    }
}

/// Spreads `funds` over as many notes as the planner likes, and one transaction can hold.
fn layout(funds: &[(Asset, u64)], settings: &Settings) -> Result<Call, Error> {
    let new = |balances| NewNote { lock: Lock(Digest::ZERO), balances };
    let room = (settings.limits.max_post_bytes as usize).saturating_sub(CALL_OVERHEAD_BYTES);
    let note_bytes = borsh::object_length(&new(Balances::EMPTY)).expect("a note is small");
    let notes_max = DEPOSIT_NOTES_MAX.min(room / note_bytes);
    let notes = deposit_layout_within(funds, SLOTS, notes_max);
    if notes.is_empty() {
        return Err(Error::NothingToDeposit);
    }
    if notes.len() > notes_max {
        return Err(Error::TooManyAssets(notes_max * (SLOTS - 1)));
    }
    let balances = |note: Vec<(Asset, u64)>| {
        let (fees, others): (Vec<_>, Vec<_>) = note.iter().partition(|held| held.0 == Asset::FEE);
        let fee_tokens = fees.first().map_or(0, |&(_, amount)| amount);
        Balances::of(fee_tokens, &others).expect("the planner fills no more than the slots")
    };
    Ok(deposit_call(notes.into_iter().map(balances).map(new).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deposit_all(assets: u16) -> Result<Call, Error> {
        let account: Totals = (0..=assets).map(|asset| (Asset(asset), 1_000_000)).collect();
        let funds = account.keys().map(|&asset| (asset, Amount::All)).collect();
        affordable_deposit(&funds, &account, &Settings::default())
    }

    #[test]
    fn one_transaction_deposits_up_to_1792_assets_and_more_are_refused_by_name() {
        for assets in [1, 512, 513, 1792] {
            let call = deposit_all(assets).unwrap();
            let funds = funds_of(&call);
            assert_eq!(
                funds[&Asset::FEE],
                1_000_000 - 2 * u128::from(cost_of(&call, &Default::default()))
            );
            assert!((1..=assets).all(|asset| funds[&Asset(asset)] == 1_000_000));
        }
        assert!(matches!(deposit_all(1793), Err(Error::TooManyAssets(1792))));
    }
}
