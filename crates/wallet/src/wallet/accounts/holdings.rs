//! What the wallet's ledger accounts hold, counted so that no funds are also in its notes, or nowhere.
//!
//! Notes are known as of the final block of a view, and accounts at the head. So what the rollup has
//! paid since that block is left out of the accounts, and what they have deposited since is arriving.

use veil_api::ledger::Present;
use veil_chain::{Call, Cause, Limits, Movement, gas};
use veil_protocol::{AccountId, Asset, Height, Nullifier};

use super::transactions::{cost_of, funds_of};
use crate::Totals;
use crate::note::add;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};

/// All of the wallet's ledger accounts.
pub(crate) struct Accounts {
    /// Its own first.
    pub each: Vec<AccountAhead>,
    /// Any device's deposits that the view lacks.
    pub arriving: Totals,
    /// The last block that has one of those.
    pub last_deposit: Option<Height>,
    /// Otherwise some funds may be counted twice, or not at all.
    pub is_exact: bool,
}

/// A ledger account, and what this wallet's transactions that are in no block will do to it.
pub(crate) struct AccountAhead {
    pub id: AccountId,
    held: Totals,
    coming: Totals,
    going: Totals,
}

impl Wallet {
    pub(crate) async fn accounts_ahead(&mut self, view: &View) -> Result<Accounts, Error> {
        let (named, present, included) = self.read_present().await?;
        let Present { finalized, accounts, crossings: mut later, dealings, .. } = present;
        if finalized > view.height() {
            let since = self.connection.ledger.statement(&named, (view.height(), finalized));
            later.extend(since.await?.into_iter().filter(|it| it.height <= finalized));
        }
        let held = accounts.into_iter().map(|status| Totals::from_iter(status.balances));
        let mut each = Vec::from_iter(named.into_iter().zip(held).map(AccountAhead::holding));
        let mut is_exact = true;
        for payout in self.state.accounts.payouts.iter().filter(|it| it.is_unused()) {
            let unfinal = dealings.iter().flat_map(|dealings| &dealings.payments);
            let unfinal = unfinal.filter(|payment| payment.account == payout.account()).cloned();
            let mut held = Totals::new();
            for payment in payout.movements().chain(unfinal) {
                add(&mut held, payment.funds.clone());
                later.extend((payment.height > view.height()).then_some(payment));
            }
            is_exact &= dealings.is_some();
            each.push(AccountAhead::holding((payout.account(), held)));
        }
        let mut accounts = Accounts { each, arriving: Totals::new(), last_deposit: None, is_exact };
        later.iter().for_each(|movement| accounts.bring_into_step(movement, view));
        let waiting = self.state.accounts.transactions.iter().zip(included);
        for (sending, _) in waiting.filter(|(it, included)| !included && it.refusal.is_none()) {
            let call = sending.transaction.call();
            if sending.is_deposit() {
                add(&mut accounts.arriving, funds_of(call));
            }
            let sender = accounts.each.iter_mut().filter(|it| it.id == sending.sender());
            sender.for_each(|account| account.expect(call, &self.connection.limits));
        }
        Ok(accounts)
    }

    /// The accounts that are in use, how they stand, and which own transactions that includes.
    async fn read_present(&mut self) -> Result<(Vec<AccountId>, Present, Vec<bool>), Error> {
        let mut included = self.inclusions().await?;
        loop {
            let named = self.named_accounts();
            // It asks for dealings even with no fresh account, as the first such call would date a withdrawal.
            let present = self.connection.ledger.present(&named, true).await?;
            let before = std::mem::replace(&mut included, self.inclusions().await?);
            self.review_payouts(present.finalized).await?;
            if let Some(dealings) = &present.dealings {
                self.state
                    .accounts
                    .payouts
                    .iter_mut()
                    .for_each(|payout| payout.watch_senders(dealings));
            }
            // If a block came in between, the accounts may or may not show it.
            if before == included && named == self.named_accounts() {
                return Ok((named, present, included));
            }
        }
    }
}

impl Accounts {
    /// What is in them all, and will stay.
    pub fn staying(&self) -> Totals {
        let mut totals = Totals::new();
        self.each.iter().for_each(|account| add(&mut totals, account.staying()));
        totals
    }

    /// Allows for a `movement` that the accounts show, in a block after the view's final one.
    fn bring_into_step(&mut self, movement: &Movement, view: &View) {
        let Movement { account, height, cause, ref funds, .. } = *movement;
        match cause {
            Cause::Deposit { nonce }
                if !view.has_queued(&Nullifier::of_deposit(&account, nonce, 0)) =>
            {
                add(&mut self.arriving, funds.clone());
                self.last_deposit = self.last_deposit.max(Some(height));
            }
            Cause::Payout | Cause::Refund => {
                let payee = self.each.iter_mut().filter(|it| it.id == account);
                payee.for_each(|payee| add(&mut payee.going, funds.clone()));
            }
            // The view has left out the notes that were claimed up to its head.
            Cause::Claim => self.is_exact &= height <= view.ledger.head.height,
            _ => {}
        }
    }
}

impl AccountAhead {
    fn holding((id, held): (AccountId, Totals)) -> Self {
        Self { id, held, coming: Totals::new(), going: Totals::new() }
    }

    fn expect(&mut self, call: &Call, limits: &Limits) {
        add(&mut self.going, [(Asset::FEE, cost_of(call, limits).into())]);
        match call {
            Call::Faucet(_) => {
                add(&mut self.coming, funds_of(call));
                add(&mut self.coming, [(Asset::FEE, gas::FAUCET_ALLOWANCE.into())]);
            }
            Call::Deposit(_) | Call::Transfer { .. } => add(&mut self.going, funds_of(call)),
            _ => {}
        }
    }

    /// What is in the account and will stay.
    pub fn staying(&self) -> Totals {
        less(self.held.clone(), &self.going)
    }

    /// What a transaction that is signed now will find there.
    pub fn available(&self) -> Totals {
        let mut all = self.held.clone();
        add(&mut all, self.coming.clone());
        less(all, &self.going)
    }
}

/// Nothing is left of an asset of which more is `taken` than there is.
pub(crate) fn less(mut totals: Totals, taken: &Totals) -> Totals {
    totals.retain(|asset, units| {
        *units = units.saturating_sub(taken.get(asset).map_or(0, |taken| *taken));
        *units > 0
    });
    totals
}
