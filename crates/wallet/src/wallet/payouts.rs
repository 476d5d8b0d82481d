//! The fresh ledger accounts that withdrawals pay.
//!
//! Asking a replica about one would show it whose the withdrawal was. So the wallet works out what each
//! holds, and reads everyone's fingerprints to learn when that stops being enough.

use std::collections::HashMap;

use futures::future::try_join_all;
use veil_api::ledger::{Excerpt, Fingerprint, Item, ScanAction};
use veil_protocol::{AccountId, Height, Nullifier, SigningKey};

use super::state::Payout;
use super::{Error, Wallet};
use crate::recovery::{exit_key, payout_key};

/// The first look at fingerprints starts at a multiple of this, which hides the withdrawal's block.
const HIDING_BLOCKS: Height = 7200;

impl Payout {
    pub fn account(&self) -> AccountId {
        self.withdrawal.payee
    }

    /// Whether the account holds just what the withdrawal paid.
    pub fn is_untouched(&self) -> bool {
        self.untouched_to.is_some()
    }
}

impl Wallet {
    pub(super) fn exit_account(&self) -> AccountId {
        exit_key(&self.seed).public()
    }

    /// The wallet's own account, its exit account, and the fresh ones that have been used since.
    pub(super) fn named_accounts(&self) -> Vec<AccountId> {
        let used = self.state.payouts.iter().filter(|payout| !payout.is_untouched());
        [self.account(), self.exit_account()].into_iter().chain(used.map(Payout::account)).collect()
    }

    /// The key of one of the wallet's accounts, which from now on is named to the ledger.
    pub(super) fn use_account(&mut self, account: AccountId) -> SigningKey {
        let Some(payout) = self.state.payouts.iter_mut().find(|it| it.account() == account) else {
            return if account == self.account() {
                self.seed.account_key()
            } else {
                exit_key(&self.seed)
            };
        };
        payout.untouched_to = None;
        payout_key(&self.seed, &payout.note)
    }

    pub(super) fn payouts_in<'a>(&'a self, excerpt: &'a Excerpt) -> impl Iterator<Item = Payout> {
        let block = excerpt.head.included;
        excerpt.items.iter().filter_map(move |(_, item)| {
            let Item::Action { action: ScanAction::Withdrawal(leg, withdrawal), .. } = *item else {
                return None;
            };
            let (note, untouched_to) =
                (Nullifier::of_key(&leg.key), Some(block - 1 - (block - 1) % HIDING_BLOCKS));
            let is_own = payout_key(&self.seed, &note).public() == withdrawal.payee;
            is_own.then_some(Payout { note, withdrawal, block, untouched_to, watched_from: 0 })
        })
    }

    /// Finds out which accounts have been used by the final block at `height`.
    pub(super) async fn review_payouts(&mut self, height: Height) -> Result<(), Error> {
        self.state.payouts = self.reviewed(self.state.payouts.clone(), height).await?;
        Ok(())
    }

    /// The final deposits from `inbox` on, in the first `batches`, by the accounts that withdrawals
    /// in `excerpts` made.
    pub(super) async fn deposits_after(
        &self,
        excerpts: Vec<Excerpt>,
        (inbox, batches): (u64, u64),
        height: Height,
    ) -> Result<Vec<Excerpt>, Error> {
        let made = Vec::from_iter(excerpts.iter().flat_map(|excerpt| self.payouts_in(excerpt)));
        let used = self.reviewed(made, height).await?.into_iter().filter(|it| !it.is_untouched());
        self.deposits_by(Vec::from_iter(used.map(|it| it.account())), (inbox, batches)).await
    }

    pub(super) async fn deposits_by(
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
        let mut by_fingerprint = HashMap::<_, Vec<_>>::new();
        for (index, payout) in payouts.iter().enumerate() {
            by_fingerprint.entry(Fingerprint::from(&payout.account())).or_default().push(index);
        }
        while let Some(after) =
            payouts.iter().filter_map(|it| it.untouched_to).min().filter(|it| *it < height)
        {
            let page = self.connection.ledger.movers(after, height).await?;
            for (block, movers) in &page {
                let mut counts = HashMap::<usize, usize>::new();
                let own = movers.iter().filter_map(|mover| by_fingerprint.get(mover)).flatten();
                own.for_each(|&index| *counts.entry(index).or_default() += 1);
                for (index, count) in counts {
                    if count > usize::from(*block == payouts[index].block) {
                        payouts[index].untouched_to = None;
                    }
                }
            }
            let reached = page.last().map_or(height, |(block, _)| *block);
            payouts
                .iter_mut()
                .flat_map(|it| &mut it.untouched_to)
                .for_each(|to| *to = reached.max(*to));
        }
        Ok(payouts)
    }
}
