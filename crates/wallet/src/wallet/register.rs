//! A ledger account by which the folders of a phrase agree on one transfer or deposit.
//!
//! Transactions conflict only if they have one sender. So before a request is paid, the first nonce of its
//! *register* settles which accounts pay it. A later entry, or the first, can bar it. Each entry is a faucet
//! call, which needs no funds and so is tied to no other account. Its signature says what it means.

use borsh::BorshSerialize;
use veil_api::ledger::{LedgerClient, SentPage};
use veil_chain::{Call, Transaction};
use veil_protocol::{AccountId, Asset, ChainId, SigningKey, hash_of};

use super::{Error, RequestId, Wallet};
use crate::Totals;

/// What an entry says.
#[derive(BorshSerialize)]
pub(super) enum Decision {
    /// With `takes_gas`, a faucet call comes first. Without that call the payment would get another nonce.
    PayFrom {
        account: AccountId,
        takes_gas: bool,
    },
    /// The shares are fixed too, since parts of two different divisions could add up to more than either.
    PayInShares(Vec<(AccountId, Totals)>),
    Bar,
}

/// A request's register, as it was last read.
pub(super) struct Register {
    ledger: LedgerClient,
    chain: ChainId,
    key: SigningKey,
    /// Those that a reorg has undone come first, as a folder may have acted on them.
    entries: Vec<Transaction>,
}

impl Wallet {
    pub(super) async fn register_of(&self, id: &RequestId) -> Result<Register, Error> {
        let (ledger, chain) = (self.connection.ledger.clone(), *self.rollup().chain());
        let key =
            SigningKey::from_bytes(&hash_of("veil/request-account", &(&self.seed, chain, id)));
        let mut register = Register { ledger, chain, key, entries: Vec::new() };
        register.read().await?;
        Ok(register)
    }
}

impl Register {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn begins_with(&self, decision: &Decision) -> bool {
        self.entries.first().is_some_and(|entry| self.says(entry, decision))
    }

    pub fn is_barred(&self) -> bool {
        self.entries.iter().any(|entry| self.says(entry, &Decision::Bar))
    }

    /// Bars the request, unless another folder has made an entry since the register was read.
    pub async fn bar(&mut self) -> Result<(), Error> {
        if !self.is_barred() {
            self.propose(&Decision::Bar).await?;
        }
        self.is_barred().then_some(()).ok_or(Error::BegunElsewhere)
    }

    /// Sends `decision` with the first nonce that was free at the last reading, and reads what has got that.
    pub async fn propose(&mut self, decision: &Decision) -> Result<(), Error> {
        let nonce = self.entries.iter().map(|entry| entry.nonce() + 1).max().unwrap_or(0);
        // The earlier ones go too, in case a reorg has undone them.
        let mut entries = self.entries.clone();
        entries.push(self.entry(nonce, decision));
        self.ledger.submit(&entries).await?;
        self.read().await?;
        let is_taken = self.entries.iter().any(|entry| entry.nonce() == nonce);
        is_taken.then_some(()).ok_or(Error::Undecided(Box::new(veil_chain::Refusal::Busy.into())))
    }

    async fn read(&mut self) -> Result<(), Error> {
        let SentPage { dropped, settled, open, .. } =
            self.ledger.sent_by(self.key.public(), 0).await?;
        let settled = settled.into_iter().map(|(_, entry)| entry);
        self.entries = dropped.into_iter().chain(settled).chain(open).collect();
        self.entries.sort_by_key(Transaction::nonce);
        Ok(())
    }

    fn says(&self, entry: &Transaction, decision: &Decision) -> bool {
        entry.is_variant((&self.key, variant_of(decision)), &self.chain)
    }

    fn entry(&self, nonce: u64, decision: &Decision) -> Transaction {
        // The ledger would not list an undone entry beside a rival with the very same call.
        let call = Call::Faucet(vec![(Asset::FEE, u64::from(rand::random::<u16>()) + 1)]);
        Transaction::sign_variant((&self.key, variant_of(decision)), &self.chain, nonce, call)
    }
}

fn variant_of(decision: &Decision) -> [u8; 32] {
    hash_of("veil/request-decision", decision)
}
