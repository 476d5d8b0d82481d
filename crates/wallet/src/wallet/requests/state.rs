//! What the wallet saves of its requests, and of what other folders have paid.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_chain::Transaction;
use veil_desk::RequestTag;
use veil_protocol::{AccountId, Height, Nullifier, Withdrawal};

use super::intent::Intent;

#[derive(Default)]
pub(crate) struct RequestsState {
    pub(super) intents: Vec<Intent>,
    pub(super) elsewhere: Elsewhere,
}

impl RequestsState {
    pub fn new(intents: Vec<Intent>, elsewhere: Elsewhere) -> Self {
        Self { intents, elsewhere }
    }

    /// The arguments of [`Self::new`], for saving.
    pub fn parts(&self) -> (&[Intent], &Elsewhere) {
        let Self { intents, elsewhere } = self;
        (intents, elsewhere)
    }

    pub fn intent(&self, name: Option<&String>) -> Option<&Intent> {
        self.intents.iter().find(|intent| Some(&intent.name) == name)
    }

    pub fn intent_mut(&mut self, name: Option<&String>) -> Option<&mut Intent> {
        self.intents.iter_mut().find(|intent| Some(&intent.name) == name)
    }

    /// Takes note of a final transaction that this folder has sent.
    pub fn note_own(&mut self, transaction: &Transaction, height: Height) {
        self.elsewhere.pass_over(transaction, height);
    }
}

/// What other folders of the phrase have paid, perhaps under request ids.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Elsewhere {
    /// For each account, the first nonce that is neither this folder's nor listed, and a block before it.
    pub(super) reviewed: BTreeMap<AccountId, (u64, Height)>,
    /// The final ones, with their blocks.
    pub(super) transactions: Vec<(Height, Transaction)>,
    pub(super) withdrawals: BTreeMap<Nullifier, WithdrawnElsewhere>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WithdrawnElsewhere {
    pub(super) tag: RequestTag,
    pub(super) leg: ScanLeg,
    pub(super) withdrawal: Withdrawal,
    /// That of its batch.
    pub(super) height: Height,
    pub(super) is_final: bool,
}
