use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{AccountId, Asset, Balances};

use crate::Refusal;
use crate::persistent::Map;

/// Amounts by asset, sorted, with no zeros.
///
/// Tokens are minted less than 2^64 at a time, so no sum can reach 2^128.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings(Vec<(Asset, u128)>);

impl Holdings {
    pub fn get(&self, asset: Asset) -> u128 {
        self.find(asset).map_or(0, |at| self.0[at].1)
    }

    pub fn as_slice(&self) -> &[(Asset, u128)] {
        &self.0
    }

    pub(crate) fn add(&mut self, asset: Asset, amount: u128) {
        match self.find(asset) {
            Ok(at) => self.0[at].1 += amount,
            Err(at) if amount > 0 => self.0.insert(at, (asset, amount)),
            Err(_) => {}
        }
    }

    /// `None`, and no change, if there is too little.
    #[must_use]
    pub(crate) fn take(&mut self, asset: Asset, amount: u128) -> Option<()> {
        let left = self.get(asset).checked_sub(amount)?;
        match self.find(asset) {
            Ok(at) if left == 0 => drop(self.0.remove(at)),
            Ok(at) => self.0[at].1 = left,
            Err(_) => {}
        }
        Some(())
    }

    fn find(&self, asset: Asset) -> Result<usize, usize> {
        self.0.binary_search_by_key(&asset, |&(held, _)| held)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// That of its next transaction, unless a floor is higher.
    pub nonce: u64,
    pub holdings: Holdings,
}

impl Account {
    /// Rule G1. What is paid is burned.
    pub(crate) fn pay(&mut self, cost: u64) -> Result<(), Refusal> {
        self.holdings.take(Asset::FEE, cost.into()).ok_or(Refusal::CannotPayGas { cost })
    }

    /// Rule T5.
    pub(crate) fn spend(&mut self, asset: Asset, amount: u128) -> Result<(), Refusal> {
        self.holdings.take(asset, amount).ok_or(Refusal::InsufficientFunds)
    }
}

/// Tokens on their way to an account.
#[derive(Clone, Copy)]
pub(crate) struct Payment {
    pub to: AccountId,
    pub asset: Asset,
    pub amount: u128,
}

impl Payment {
    /// One payment for each slot of a note.
    pub fn of_note(to: AccountId, balances: &Balances) -> impl Iterator<Item = Self> {
        balances.held().map(move |slot| Self { to, asset: slot.asset, amount: slot.amount.into() })
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts(Map<AccountId, Arc<Account>>);

impl Accounts {
    pub fn get(&self, id: &AccountId) -> Option<&Account> {
        self.0.get(id).map(Arc::as_ref)
    }

    pub fn highest_nonce(&self) -> u64 {
        self.0.values().map(|account| account.nonce).max().unwrap_or(0)
    }

    pub fn put(&mut self, id: AccountId, account: Account) {
        self.0.insert(id, Arc::new(account));
    }

    /// Moves all of one account's fee tokens to another.
    pub fn hand_over(&mut self, from: &AccountId, to: AccountId) {
        let Some(account) = self.0.get_mut(from).map(Arc::make_mut) else { return };
        let amount = account.holdings.get(Asset::FEE);
        account.spend(Asset::FEE, amount).expect("it holds that much");
        self.credit([Payment { to, asset: Asset::FEE, amount }]);
    }

    pub fn credit(&mut self, payments: impl IntoIterator<Item = Payment>) {
        for Payment { to, asset, amount } in payments {
            Arc::make_mut(self.0.entry(to).or_default()).holdings.add(asset, amount);
        }
    }
}
