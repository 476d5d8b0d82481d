//! The fresh ledger accounts that withdrawals pay.
//!
//! Asking a replica about one would show it whose the withdrawal was. So the wallet works out what each
//! holds, from everyone's dealings, until the account itself sends a transaction. A payment to it
//! changes nothing in what the wallet asks.

use std::collections::HashMap;
use std::iter::once;

use futures::future::try_join_all;
use veil_api::ledger::{Dealings, Excerpt, Item, ScanAction};
use veil_chain::{Cause, Movement};
use veil_protocol::{AccountId, Height, Nullifier, SigningKey, Withdrawal};

use super::dealings::HIDING_BLOCKS;
use super::state::Payout;
use crate::recovery::{exit_key, is_payout, main_accounts, payout_key};
use crate::wallet::{Error, Wallet};

impl Payout {
    pub fn account(&self) -> AccountId {
        self.withdrawal.payee
    }

    /// Whether the account has only been paid.
    pub fn is_unused(&self) -> bool {
        self.unused_to.is_some()
    }

    /// The statement of an unused account.
    pub fn movements(&self) -> impl Iterator<Item = Movement> {
        once(self.payment()).chain(self.received.iter().cloned())
    }

    pub fn watch_senders(&mut self, dealings: &Dealings) {
        if dealings.senders.contains(&self.account()) {
            self.put_to_use();
        }
    }

    fn put_to_use(&mut self) {
        (self.unused_to, self.received) = (None, Vec::new());
    }

    fn payment(&self) -> Movement {
        let Withdrawal { payee: account, asset, amount } = self.withdrawal;
        let funds = vec![(asset, amount.into())];
        Movement { account, height: self.block, cause: Cause::Payout, funds, fee: 0 }
    }

    /// Takes in its `payments` up to the block at `height`, some of which it may have had.
    fn advance(&mut self, height: Height, mut payments: Vec<Movement>) {
        let Some(reviewed) = self.unused_to else { return };
        let own = payments.iter().position(|payment| *payment == self.payment());
        own.map(|at| payments.remove(at));
        self.received.extend(payments.into_iter().filter(|payment| payment.height > reviewed));
        self.unused_to = Some(height.max(reviewed));
    }
}

impl Wallet {
    pub(crate) fn exit_account(&self) -> AccountId {
        main_accounts(&self.seed)[1]
    }

    /// The wallet's own account, its exit account, and the fresh ones that have been used since.
    pub(crate) fn named_accounts(&self) -> Vec<AccountId> {
        let used = self.state.accounts.payouts.iter().filter(|payout| !payout.is_unused());
        [self.account(), self.exit_account()].into_iter().chain(used.map(Payout::account)).collect()
    }

    /// Also the unused ones, and those that withdrawals with receipts are about to pay.
    pub(crate) fn all_accounts(&self) -> impl Iterator<Item = AccountId> {
        let coming = self.state.sync.receipted().iter().filter_map(|held| {
            let payee = held.withdrawal?.payee;
            is_payout(&self.seed, self.rollup().chain(), held.own_leg()?, &payee).then_some(payee)
        });
        let paid = self.state.accounts.payouts.iter().map(Payout::account);
        [self.account(), self.exit_account()].into_iter().chain(paid).chain(coming)
    }

    pub(crate) fn has_key_of(&self, account: AccountId) -> bool {
        [self.account(), self.exit_account()].contains(&account)
            || self.state.accounts.payouts.iter().any(|payout| payout.account() == account)
    }

    /// The key of one of the wallet's accounts, which from now on is named to the ledger.
    pub(crate) fn use_account(&mut self, account: AccountId) -> SigningKey {
        let Some(payout) =
            self.state.accounts.payouts.iter_mut().find(|it| it.account() == account)
        else {
            return if account == self.account() {
                self.seed.account_key()
            } else {
                exit_key(&self.seed)
            };
        };
        payout.put_to_use();
        payout_key(&self.seed, &payout.note)
    }

    /// A view key also takes some strangers' withdrawals for these, so the caller must know the notes.
    pub(crate) fn payouts_in<'a>(&'a self, excerpt: &'a Excerpt) -> impl Iterator<Item = Payout> {
        // Nobody can have known the account before its batch opened.
        let (block, opened) = (excerpt.head.included, excerpt.head.height);
        excerpt.items.iter().filter_map(move |(_, item)| {
            let Item::Action { action: ScanAction::Withdrawal(leg, withdrawal), .. } = *item else {
                return None;
            };
            let (note, unused_to) = (Nullifier::of_key(&leg.key), Some(opened));
            let is_own = is_payout(&self.seed, self.rollup().chain(), &leg, &withdrawal.payee);
            let received = Vec::new();
            is_own.then_some(Payout {
                note,
                withdrawal,
                block,
                unused_to,
                watched_from: 0,
                received,
            })
        })
    }

    /// Takes `truth` for the fresh accounts. One that this wallet has begun to use stays in use.
    pub(crate) fn correct_payouts(&mut self, mut truth: Vec<Payout>) {
        let named = self.named_accounts();
        truth
            .iter_mut()
            .filter(|payout| named.contains(&payout.account()))
            .for_each(Payout::put_to_use);
        self.state.accounts.payouts = truth;
    }

    /// Finds out which accounts have been used by the final block at `height`.
    pub(crate) async fn review_payouts(&mut self, height: Height) -> Result<(), Error> {
        let connection = &self.connection;
        connection.dealings.lock().await.follow(&connection.ledger, self.synced_to, height).await;
        self.state.accounts.payouts =
            self.reviewed(self.state.accounts.payouts.clone(), height).await?;
        Ok(())
    }

    /// The final deposits from `inbox` on, in the first `batches`, by the accounts that withdrawals
    /// in `excerpts` made.
    pub(crate) async fn deposits_after(
        &self,
        excerpts: Vec<Excerpt>,
        (inbox, batches): (u64, u64),
        height: Height,
    ) -> Result<Vec<Excerpt>, Error> {
        let made = Vec::from_iter(excerpts.iter().flat_map(|excerpt| self.payouts_in(excerpt)));
        let used = self.reviewed(made, height).await?.into_iter().filter(|it| !it.is_unused());
        self.deposits_by(Vec::from_iter(used.map(|it| it.account())), (inbox, batches)).await
    }

    pub(crate) async fn deposits_by(
        &self,
        accounts: Vec<AccountId>,
        (inbox, batches): (u64, u64),
    ) -> Result<Vec<Excerpt>, Error> {
        let ask = |account| self.connection.ledger.deposits(account, inbox, batches);
        Ok(try_join_all(Vec::from_iter(accounts.iter().map(ask))).await?.concat())
    }

    async fn reviewed(
        &self,
        mut payouts: Vec<Payout>,
        height: Height,
    ) -> Result<Vec<Payout>, Error> {
        let earliest = payouts.iter().filter_map(|it| it.unused_to).min();
        let Some(after) = earliest.filter(|after| *after < height) else { return Ok(payouts) };
        let mut paid = HashMap::<_, _>::from_iter(payouts.iter().map(|it| (it.account(), vec![])));
        let mut take = |dealings: &Dealings| {
            payouts.iter_mut().for_each(|payout| payout.watch_senders(dealings));
            for payment in dealings.payments.iter().filter(|payment| payment.height <= height) {
                paid.entry(payment.account).and_modify(|own| own.push(payment.clone()));
            }
        };
        let latest = self.connection.dealings.lock().await;
        let was_read =
            latest.covering(after, height).map(|pages| pages.for_each(&mut take)).is_some();
        drop(latest);
        if !was_read {
            // A round start hides the withdrawal's block.
            let blocks = (after - after % HIDING_BLOCKS, height);
            self.connection.ledger.dealings(blocks, |page| take(&page)).await?;
        }
        for payout in &mut payouts {
            payout.advance(height, paid.remove(&payout.account()).unwrap_or_default());
        }
        Ok(payouts)
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Asset, PublicKey};

    use super::*;

    #[test]
    fn an_account_stays_unused_and_counts_each_payment_once_until_it_sends_itself() {
        let withdrawal = Withdrawal { payee: PublicKey([1; 32]), asset: Asset(1), amount: 37 };
        let (note, unused_to, received) = (Nullifier::MIN, Some(0), Vec::new());
        let mut payout =
            Payout { note, withdrawal, block: 5, unused_to, watched_from: 0, received };
        let own = payout.payment();
        let gift = |height| Movement { height, cause: Cause::Payment, ..own.clone() };
        payout.advance(6, vec![own.clone(), gift(6)]);
        payout.advance(9, vec![own.clone(), gift(6), gift(8)]);
        payout.watch_senders(&Dealings { payments: vec![gift(10)], ..Dealings::default() });
        assert!(payout.is_unused());
        assert_eq!(Vec::from_iter(payout.movements()), [own.clone(), gift(6), gift(8)]);

        payout.watch_senders(&Dealings { senders: [own.account].into(), ..Dealings::default() });
        assert!(!payout.is_unused());
    }
}
