//! Getting funds into the ledger account, and from there into the rollup.

use std::collections::BTreeMap;

use veil_api::ledger::Settings;
use veil_chain::{Call, DEPOSIT_NOTES_MAX, Limits, NewNote, gas};
use veil_protocol::{Asset, Balances, Digest, Lock, SLOTS, Slot};

use super::state::Sending;
use super::transactions::{CALL_OVERHEAD_BYTES, cost_of, deposit_call, funds_of};
use crate::Totals;
use crate::note::add;
use crate::planner::deposit_layout_within;
use crate::wallet::requests::register::GIVEN_UP;
use crate::wallet::sync::awaiting::Goal;
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Wallet, WithdrawRequest};

/// `fund` brings the fee tokens for this many actions.
const FUNDED_ACTIONS: u64 = 5000;

type Wanted = BTreeMap<Asset, Amount>;

impl Wallet {
    /// Returns once the ledger has the call.
    pub(crate) async fn faucet(&mut self, funds: &[Slot]) -> Result<Totals, Error> {
        let view = self.glance_at_ledger().await?;
        if self.intent().calls.is_empty() {
            let call = Call::Faucet(funds.iter().map(|slot| (slot.asset, slot.amount)).collect());
            self.transact_once(&view, Ok(vec![(self.account(), call)])).await?;
        }
        if !self.ledger_has_transactions().await? {
            self.await_inclusion().await?;
        }
        Ok(self.intent().calls[0].clone()?)
    }

    /// Mints `funds`, with fee tokens unless they name some, and deposits them in the same block.
    pub(crate) async fn fund(&mut self, funds: &[Slot]) -> Result<Totals, Error> {
        if self.intent().calls.is_empty() {
            let view = self.sync_with_ledger().await?;
            let mut funds = Vec::from_iter(funds.iter().map(|slot| (slot.asset, slot.amount)));
            if funds.iter().all(|(asset, _)| *asset != Asset::FEE) {
                funds.push((Asset::FEE, FUNDED_ACTIONS * self.rollup().fee().max(1)));
            }
            let calls =
                [Call::Faucet(funds.clone()), layout(&funds, &view.ledger.settings.limits)?];
            let calls = calls.map(|call| (self.account(), call)).into();
            self.transact_once(&view, takes_deposits(&view).and(Ok(calls))).await?;
        }
        self.moved_once_included().await
    }

    /// Returns once the deposit is in a block. Each account's part is one transaction, which happens
    /// whole or not at all.
    pub(crate) async fn deposit(
        &mut self,
        funds: Option<&BTreeMap<Asset, Amount>>,
    ) -> Result<Totals, Error> {
        if self.intent().calls.is_empty() {
            let view = self.sync_with_ledger().await?;
            let settings = &view.ledger.settings;
            let deposit = |funds: &Wanted, held: &Totals| affordable_deposit(funds, held, settings);
            let calls =
                |held: &[Totals]| takes_deposits(&view).and(calls_drawing(funds, held, deposit));
            self.draw(&view, calls).await?;
        }
        self.moved_once_included().await
    }

    /// Pays another account from the wallet's, and returns once that is in a block.
    pub(crate) async fn transfer(&mut self, request: WithdrawRequest) -> Result<Totals, Error> {
        if self.intent().calls.is_empty() {
            let view = self.sync_with_ledger().await?;
            let WithdrawRequest { asset, amount, payee: to } = request;
            let transfer = |funds: &Wanted, held: &Totals| {
                let gas = if asset == Asset::FEE { gas::cost(gas::TRANSACTION).into() } else { 0 };
                let amount = match funds[&asset] {
                    Amount::Units(units) => units.into(),
                    Amount::All => units_of(held, asset).saturating_sub(gas),
                };
                let call = Some(Call::Transfer { to, asset, amount }).filter(|_| amount > 0);
                affordable(call.ok_or(Error::NothingToDeposit)?, held, &view.ledger.settings)
            };
            let funds = [(asset, amount)].into();
            self.draw(&view, |held| calls_drawing(Some(&funds), held, transfer)).await?;
        }
        self.moved_once_included().await
    }

    async fn moved_once_included(&mut self) -> Result<Totals, Error> {
        self.await_inclusion().await?;
        match self.intent().refusal() {
            None => Ok(self.intent().moved()),
            Some(GIVEN_UP) => Err(Error::GivenUp),
            Some(refusal) => Err(refusal.into()),
        }
    }

    /// Sends the calls that `plan` makes from what the wallet's accounts hold. With a request id, all
    /// folders keep to the calls that the first of them has chosen.
    async fn draw(
        &mut self,
        view: &View,
        plan: impl Fn(&[Totals]) -> Result<Vec<(usize, Call)>, Error>,
    ) -> Result<(), Error> {
        let accounts = self.accounts_ahead(view).await?.each;
        let held = Vec::from_iter(accounts.iter().map(|account| account.available()));
        let with_sender = |(index, call): (usize, _)| (accounts[index].id, call);
        let calls = plan(&held).map(|calls| calls.into_iter().map(with_sender).collect());
        match self.intent().id.clone() {
            Some(id) => self.pay_by_register(view, &id, calls).await,
            None => self.transact(view, calls?).await,
        }
    }

    /// Returns when every deposit so far can be traded, or has come to nothing.
    pub async fn await_usable_deposits(&mut self) -> Result<(), Error> {
        let mut view = self.sync_with_ledger().await?;
        if self.state.accounts.transactions.iter().any(Sending::is_deposit) {
            view = self.await_final_transactions().await?;
        }
        // Those of other devices.
        let last_deposit = self.accounts_ahead(&view).await?.last_deposit;
        while Some(view.height()) < last_deposit {
            self.wait_for(Goal::Finality(view.ledger.into())).await?;
            view = self.glance_at_ledger().await?;
        }
        let queued: Vec<_> = view.notes().filter(|note| view.is_queued(note)).cloned().collect();
        if queued.is_empty() {
            self.keep_desk_posted().await;
            return Ok(());
        }
        if self.connection.gateway().is_err() {
            self.running.iter_mut().for_each(|running| running.is_usable = false);
            return Ok(());
        }
        self.wait_for(Goal::TakenIn(queued.clone())).await?;
        self.state.desk.sight(queued.iter().map(crate::wallet::desk_link::conferring::deposited));
        self.keep_desk_posted().await;
        Ok(())
    }
}

fn takes_deposits(view: &View) -> Result<(), Error> {
    if view.ledger.head.frozen { Err(Error::Frozen) } else { Ok(()) }
}

/// The calls of the accounts that hold `held`, by their numbers. A fresh account gets its gas from the
/// faucet, as gas from another would show that they have one owner.
fn calls_drawing(
    funds: Option<&Wanted>,
    held: &[Totals],
    call: impl Fn(&Wanted, &Totals) -> Result<Call, Error>,
) -> Result<Vec<(usize, Call)>, Error> {
    let draw_on = |held: &[Totals]| {
        let mut calls = Vec::new();
        for (index, share) in shares(funds, held) {
            let mut held = held[index].clone();
            let mut made = call(&share, &held);
            if index > 0 && matches!(made, Err(Error::AccountShort { asset: Asset::FEE, .. })) {
                add(&mut held, [(Asset::FEE, gas::FAUCET_ALLOWANCE.into())]);
                calls.push((index, Call::Faucet(Vec::new())));
                made = call(&share, &held);
            }
            match made {
                Err(Error::NothingToDeposit) => {}
                made => calls.push((index, made?)),
            }
        }
        if calls.is_empty() { Err(Error::NothingToDeposit) } else { Ok(calls) }
    };
    let is_exact = funds.is_some_and(|funds| funds.values().all(|amount| *amount != Amount::All));
    draw_on(held).or_else(|error| match error {
        // The first account has no gas, and the others may do without it.
        Error::AccountShort { asset: Asset::FEE, .. } if is_exact => {
            draw_on(&[&[Totals::new()], &held[1..]].concat()).map_err(|_| error)
        }
        _ => Err(error),
    })
}

/// What to take from each of the accounts that hold `held`, by their numbers. It uses one alone if it
/// can, since payments that are made together suggest one owner. The first answers for any shortfall.
fn shares(funds: Option<&Wanted>, held: &[Totals]) -> BTreeMap<usize, Wanted> {
    let everything =
        || held.iter().flat_map(Totals::keys).map(|&asset| (asset, Amount::All)).collect();
    let funds: Wanted = funds.cloned().unwrap_or_else(everything);
    let has = |account: &Totals, (&asset, &amount): (&Asset, &Amount)| matches!(amount, Amount::Units(units) if units_of(account, asset) >= units.into());
    if let Some(index) = held.iter().position(|account| funds.iter().all(|it| has(account, it))) {
        return [(index, funds)].into();
    }
    let mut shares = BTreeMap::<_, Wanted>::new();
    for (&asset, &amount) in &funds {
        let mut take = |index, amount| shares.entry(index).or_default().insert(asset, amount);
        let holders = (0..held.len()).filter(|&index| units_of(&held[index], asset) > 0);
        let Amount::Units(mut left) = amount else {
            holders.for_each(|index| _ = take(index, Amount::All));
            continue;
        };
        if let Some(index) = held.iter().position(|account| has(account, (&asset, &amount))) {
            take(index, amount);
            continue;
        }
        for index in holders.filter(|&index| index > 0) {
            let part = units_of(&held[index], asset).min(left.into()) as u64;
            (part > 0).then(|| take(index, Amount::Units(part)));
            left -= part;
        }
        (left > 0).then(|| take(0, Amount::Units(left)));
    }
    shares
}

fn units_of(account: &Totals, asset: Asset) -> u128 {
    account.get(&asset).map_or(0, |units| *units)
}

/// The call that deposits `funds`, without its locks, if `account` can pay for it.
fn affordable_deposit(
    funds: &BTreeMap<Asset, Amount>,
    account: &Totals,
    settings: &Settings,
) -> Result<Call, Error> {
    let held = |asset| units_of(account, asset);
    let call_leaving = |gas: u64| {
        let units = |(&asset, &amount): (&Asset, &Amount)| match amount {
            Amount::Units(units) => Ok((asset, units)),
            Amount::All => {
                let kept = if asset == Asset::FEE { gas } else { 0 };
                let all = u64::try_from(held(asset).saturating_sub(kept.into()));
                all.map(|units| (asset, units)).map_err(|_| Error::TooMuchForOneDeposit)
            }
        };
        layout(&funds.iter().map(units).collect::<Result<Vec<_>, _>>()?, &settings.limits)
    };
    // Twice, because the inbox's price rises as it fills.
    affordable(call_leaving(2 * cost_of(&call_leaving(0)?, &settings.limits))?, account, settings)
}

fn affordable(call: Call, account: &Totals, settings: &Settings) -> Result<Call, Error> {
    let held = |asset| units_of(account, asset);
    let mut cost = funds_of(&call);
    *cost.entry(Asset::FEE).or_default() += u128::from(cost_of(&call, &settings.limits));
    // The fee token last, because any call to the faucet brings some.
    match cost.into_iter().rfind(|&(asset, units)| units > held(asset)) {
        Some((asset, units)) => Err(Error::AccountShort { asset, missing: units - held(asset) }),
        None => Ok(call),
    }
}

/// Spreads `funds` over as many notes as the planner likes, and one transaction can hold.
pub(crate) fn layout(funds: &[(Asset, u64)], limits: &Limits) -> Result<Call, Error> {
    let new = |balances| NewNote { lock: Lock(Digest::ZERO), balances };
    let room = (limits.max_post_bytes as usize).saturating_sub(CALL_OVERHEAD_BYTES);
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
    fn funds_come_from_one_account_if_they_can_and_the_first_answers_for_a_shortfall() {
        let held = [5, 10, 20].map(|units| Totals::from([(Asset(1), units)]));
        let drawn = |amount| {
            let units = |(index, share): (usize, Wanted)| match share[&Asset(1)] {
                Amount::Units(units) => (index, Some(units)),
                Amount::All => (index, None),
            };
            Vec::from_iter(shares(Some(&[(Asset(1), amount)].into()), &held).into_iter().map(units))
        };
        assert_eq!(drawn(Amount::Units(5)), [(0, Some(5))]);
        assert_eq!(drawn(Amount::Units(11)), [(2, Some(11))]);
        assert_eq!(drawn(Amount::Units(25)), [(1, Some(10)), (2, Some(15))]);
        assert_eq!(drawn(Amount::Units(40)), [(0, Some(10)), (1, Some(10)), (2, Some(20))]);
        assert_eq!(drawn(Amount::All), [(0, None), (1, None), (2, None)]);
    }

    #[test]
    fn a_fresh_account_pays_if_the_first_has_the_funds_and_no_gas() {
        let (held, settings) =
            ([10, 8].map(|it| Totals::from([(Asset(1), it)])), Settings::default());
        let senders = |units| {
            let deposit =
                |funds: &Wanted, held: &Totals| affordable_deposit(funds, held, &settings);
            let calls =
                calls_drawing(Some(&[(Asset(1), Amount::Units(units))].into()), &held, deposit);
            calls.map(|calls| Vec::from_iter(calls.into_iter().map(|(index, _)| index)))
        };
        assert_eq!(senders(8).unwrap(), [1, 1]);
        assert!(matches!(senders(9), Err(Error::AccountShort { asset: Asset::FEE, .. })));
    }

    #[test]
    fn all_of_more_than_a_deposit_can_hold_is_refused_and_not_cut_short() {
        let account = Totals::from([(Asset::FEE, 1_000_000), (Asset(1), 1 << 64)]);
        let all = [(Asset(1), Amount::All)].into();
        let deposit = affordable_deposit(&all, &account, &Settings::default());
        assert!(matches!(deposit, Err(Error::TooMuchForOneDeposit)));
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
