use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{AccountId, Asset, Charter, Genesis, Nullifier, PublicKey, Rules};

use crate::accounts::{Accounts, Payment};
use crate::rollup::Rollup;
use crate::tokens::Symbols;
use crate::{Account, Hash, Header, Holdings, Limits, Refusal, Transaction, ensure};

/// The whole ledger after some block. Clones share structure, and cost almost nothing.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    pub(crate) header: Header,
    pub(crate) accounts: Accounts,
    pub(crate) rollup: Rollup,
    pub(crate) symbols: Symbols,
    pub(crate) admin: PublicKey,
}

impl ChainState {
    pub fn genesis(genesis: &Genesis) -> Self {
        let rollup = Rollup::new(genesis);
        let mut accounts = Accounts::default();
        let amount = genesis.ledger.operator_funds.into();
        accounts.credit([Payment { to: genesis.operator, asset: Asset::FEE, amount }]);
        let header = Header {
            height: 0,
            parent: Hash(rollup.charter.chain().0),
            fork: 0,
            limits: Limits::default(),
            transactions: 0,
            transactions_hash: Hash::default(),
            bytes: 0,
            gas: 0,
            rollup: rollup.state.clone(),
            inbox_entries: rollup.inbox.end(),
            bond: rollup.bond.left(),
            frozen: false,
            posted_bytes: 0,
            posting_gas: 0,
        };
        Self {
            header,
            accounts,
            rollup,
            symbols: Symbols::of(&genesis.tokens),
            admin: genesis.ledger.admin,
        }
    }

    /// The header of the block that led to this state.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The rules of the chain's first batches.
    pub fn rules(&self) -> &Rules {
        &self.charter().genesis_rules
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.rollup.charter
    }

    /// The fee tokens in the operator's account, which pay for its posts.
    pub fn operator_funds(&self) -> u128 {
        self.account(&self.charter().operator).map_or(0, |account| account.holdings.get(Asset::FEE))
    }

    /// The fees that the governor can collect.
    pub fn fees_earned(&self) -> u128 {
        self.rollup.fees_earned
    }

    /// All that the bond has lost, whether burned or set aside for owners.
    pub fn bond_burned(&self) -> u64 {
        self.rollup.bond.forfeited
    }

    /// The batches with actions that have settled after their deadline, under the second rules.
    pub fn late_batches(&self) -> u64 {
        self.rollup.bond.late_batches
    }

    /// Whether an inbox entry has waited for over half of the delay that freezes the rollup.
    pub fn is_freeze_near(&self) -> bool {
        let waited = self.rollup.inbox.waiting_since().map(|since| self.header.height - since);
        !self.header.frozen && waited > Some(self.rollup.exit_delay / 2)
    }

    /// What challenges have set aside for the owner of the key with this nullifier.
    pub fn compensation(&self, nullifier: &Nullifier) -> u64 {
        self.rollup.disputes.owed(nullifier)
    }

    /// `None` for an account that was never used.
    pub fn account(&self, id: &AccountId) -> Option<&Account> {
        self.accounts.get(id)
    }

    /// The greatest batch of which a piece has been posted, among those that have not settled.
    pub fn last_staged_batch(&self) -> Option<u64> {
        self.rollup.staged.last_batch()
    }

    /// The funds that back the rollup's notes.
    pub fn escrow(&self) -> &Holdings {
        &self.rollup.escrow
    }

    /// Whether the note with this nullifier has been claimed, whether parked or frozen.
    pub fn is_claimed(&self, nullifier: &Nullifier) -> bool {
        self.rollup.claimed.contains_key(nullifier)
    }

    /// Whether this key was revoked before it could be spent, and its note has not been claimed.
    pub fn is_parked(&self, nullifier: &Nullifier) -> bool {
        self.rollup.parked.contains_key(nullifier)
    }

    /// Refuses a transaction that no later state could take under `limits`: one that is too large,
    /// or whose nonce or batch is past, or a piece from anyone but the operator.
    pub fn screen(&self, transaction: &Transaction, limits: &Limits) -> Result<(), Refusal> {
        let (bytes, limit) = (transaction.size(), limits.max_post_bytes);
        ensure(bytes <= limit.into(), Refusal::TooLarge { bytes, limit })?;
        ensure(transaction.call().is_known(self.charter()), Refusal::OtherRules)?;
        let Some(piece) = transaction.piece() else {
            let expected = self.nonce(&transaction.sender());
            return ensure(transaction.nonce() >= expected, Refusal::NonceUsed { expected });
        };
        let from_operator =
            transaction.sender() == self.charter().operator && transaction.nonce() == 0;
        ensure(from_operator, Refusal::NotOperator)?;
        ensure(!self.rollup.frozen, Refusal::Frozen)?;
        ensure(piece.batch >= self.rollup.state.batches, Refusal::AlreadyPosted)
    }

    /// The greatest [`Self::nonce`] of any account. It reads them all.
    pub fn highest_nonce(&self) -> u64 {
        self.accounts.highest_nonce()
    }

    /// The nonce of the account's next transaction, unless a floor is higher.
    pub fn nonce(&self, id: &AccountId) -> u64 {
        self.account(id).map_or(0, |account| account.nonce)
    }
}
