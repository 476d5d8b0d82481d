//! Balances by plain arithmetic on deposits and receipts.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use crate::record::{Asset, FEE_ASSET, Intent, Owner, Parties, Record, Settled, Side};

fn settled(record: &Record) -> impl Iterator<Item = &Settled> {
    record.chain.batches.iter().flat_map(|batch| &batch.actions)
}

/// What each owner should hold. A taker pays the fee, less the half that the maker of a swap pays.
fn expected(record: &Record) -> BTreeMap<(Owner, Asset), i128> {
    let (mut balances, fee) = (BTreeMap::new(), i128::from(record.fee));
    let mut add =
        |owner, asset, amount: i128| *balances.entry((owner, asset)).or_default() += amount;
    for &(owner, asset, amount) in &record.chain.deposits {
        owner.into_iter().for_each(|owner| add(owner, asset, amount.into()));
    }
    let mut counted = HashSet::new();
    for (request, _) in record.receipts().filter(|(request, _)| counted.insert(request.action)) {
        let payments: &[(Side, Option<Owner>, i128)] = match request.intent {
            Intent::Swap([maker, taker]) => {
                &[(maker, Some(taker.owner), fee / 2), (taker, Some(maker.owner), fee - fee / 2)]
            }
            Intent::Fill([maker, taker]) => {
                &[(maker, Some(taker.owner), 0), (taker, Some(maker.owner), fee)]
            }
            Intent::Withdrawal(side) => &[(side, None, fee)],
        };
        for &(Side { owner, asset, amount }, payee, fee) in payments {
            add(owner, FEE_ASSET, -fee);
            add(owner, asset, -i128::from(amount));
            payee.into_iter().for_each(|payee| add(payee, asset, amount.into()));
        }
    }
    for action in settled(record) {
        if let Parties::Alone(owner) = action.parties {
            add(owner, FEE_ASSET, -fee);
        }
    }
    let leavers = super::commands::leavers(record);
    balances.retain(|(owner, _), _| !leavers.contains(owner));
    balances
}

pub(super) fn wrong_balances(record: &Record) -> Vec<String> {
    let (expected, recovered) = (expected(record), &record.chain.recovered);
    let holdings: BTreeSet<_> = expected.keys().chain(recovered.keys()).collect();
    let breach = |holding @ (owner, asset): &(Owner, Asset)| {
        let [due, held] = [&expected, recovered].map(|of| of.get(holding).copied().unwrap_or(0));
        (due != held).then(|| format!("trader {owner} recovers {held} of asset {asset}, not {due}"))
    };
    holdings.into_iter().filter_map(breach).collect()
}

/// For each asset, notes and payouts together may not exceed deposits. It takes no client's word.
pub(super) fn unbacked(record: &Record) -> Vec<String> {
    let deposited =
        record.chain.deposits.iter().map(|&(_, asset, amount)| (asset, -i128::from(amount)));
    let held = record.chain.recovered.iter().map(|(&(_, asset), &amount)| (asset, amount));
    let paid_out = settled(record)
        .flat_map(|action| action.withdrawn.into_iter().chain([(FEE_ASSET, record.fee)]));
    let mut excess: BTreeMap<Asset, i128> = BTreeMap::new();
    for (asset, amount) in
        deposited.chain(held).chain(paid_out.map(|(asset, amount)| (asset, amount.into())))
    {
        *excess.entry(asset).or_default() += amount;
    }
    excess.retain(|_, amount| *amount > 0);
    excess
        .iter()
        .map(|(asset, amount)| format!("no deposit backs {amount} of asset {asset}"))
        .collect()
}
