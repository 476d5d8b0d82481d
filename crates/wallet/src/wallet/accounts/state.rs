//! What the wallet saves of its ledger accounts.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Movement, Refusal, Transaction};
use veil_protocol::{Height, Nullifier, Withdrawal};

use crate::Scanner;

#[derive(Default)]
pub(crate) struct AccountsState {
    /// Ledger transactions whose nonces are not final, each account's in order. A reorg may drop them.
    pub(super) transactions: Vec<Sending>,
    /// Oldest first.
    pub(super) payouts: Vec<Payout>,
    /// Final deposits and exits that wait in the inbox.
    pub(super) queued: Vec<Sending>,
}

impl AccountsState {
    pub fn new(transactions: Vec<Sending>, payouts: Vec<Payout>, queued: Vec<Sending>) -> Self {
        Self { transactions, payouts, queued }
    }

    /// The arguments of [`Self::new`], for saving.
    pub fn parts(&self) -> (&[Sending], &[Payout], &[Sending]) {
        let Self { transactions, payouts, queued } = self;
        (transactions, payouts, queued)
    }

    pub fn transactions(&self) -> &[Sending] {
        &self.transactions
    }

    pub fn payouts(&self) -> &[Payout] {
        &self.payouts
    }

    /// Whether a transaction of the intent with this name has no final nonce yet.
    pub fn is_sending_for(&self, intent: &str) -> bool {
        self.transactions.iter().any(|it| it.intent.as_deref() == Some(intent))
    }

    /// Whether a final one waits in the inbox.
    pub fn has_queued_for(&self, intent: &str) -> bool {
        self.queued.iter().any(|it| it.intent.as_deref() == Some(intent))
    }

    /// Follows a transaction that another folder has sent, as if this one had.
    pub fn adopt(&mut self, sending: Sending) {
        self.transactions.push(sending);
        self.transactions.sort_by_key(Sending::nonce);
    }

    /// Makes sure that `own` is never sent again.
    pub fn give_up(&mut self, own: &Transaction, cause: Refusal) {
        let its = self.transactions.iter_mut().filter(|it| it.transaction == *own);
        its.for_each(|sending| sending.refusal = Some(cause.clone()));
    }

    pub fn add_payouts(&mut self, payouts: Vec<Payout>) {
        self.payouts.extend(payouts);
    }

    /// Forgets the payouts that came from none of these `notes`.
    pub fn keep_payouts_of(&mut self, notes: &HashSet<Nullifier>) {
        self.payouts.retain(|payout| notes.contains(&payout.note));
    }

    /// Records how far `scan` has got with each fresh account's deposits.
    pub fn note_progress(&mut self, scan: &Scanner) {
        for payout in &mut self.payouts {
            payout.watched_from = scan.watched_from(&payout.account());
        }
    }
}

/// A transaction whose nonce is not final.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Sending {
    pub transaction: Transaction,
    pub intent: Option<String>,
    /// Its place among the intent's calls.
    pub part: usize,
    pub signed_at: Height,
    /// Once it has one, it is never sent again.
    pub refusal: Option<Refusal>,
    /// Whether it was in a block when the ledger was last asked.
    #[borsh(skip)]
    pub included: bool,
}

/// A final withdrawal to a fresh account.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payout {
    pub note: Nullifier,
    pub withdrawal: Withdrawal,
    /// The block that paid it.
    pub block: Height,
    /// The account has sent nothing up to this block. `None` once it may have.
    pub unused_to: Option<Height>,
    /// Where the scan has got to with the account's deposits.
    pub watched_from: u64,
    /// What else an unused account has been paid up to that block.
    pub received: Vec<Movement>,
}
