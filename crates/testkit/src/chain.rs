//! A genesis with known keys, and a rollup that makes real proofs.

use std::path::Path;
use std::time::Duration;

use veil_protocol::{
    AbsenceProof, AccountId, Action, Aged, Asset, ChainId, Encoded, Exit, Fee, Genesis, Governor,
    Height, InboxEntry, LedgerParams, PostedBatch, RollupState, SigningKey, UnsealingKey, Witness,
    hash_of,
};
use veil_sample::{Held, Owner};
use veil_store::{Location, Trees};

use veil_chain::{Call, NewNote, Transaction, standard_tokens};

/// A key that anyone can derive. [`genesis`] uses `"operator"`, `"receipts"` and `"admin"`.
pub fn key(name: &str) -> SigningKey {
    SigningKey::from_bytes(&hash_of("veil/testing", &name))
}

/// The keys of [`genesis`]'s governor.
pub fn governor_keys() -> [SigningKey; 3] {
    ["governor 1", "governor 2", "governor 3"].map(key)
}

/// An empty chain with blocks of 100 ms.
pub fn genesis() -> Genesis {
    Genesis {
        fee: Fee::new(24).expect("a small fee"),
        operator: key("operator").public(),
        receipt_key: key("receipts").public(),
        sealing_key: UnsealingKey::from_bytes(&[7; 32]).public(),
        tokens: standard_tokens(),
        aged: Aged::default(),
        state: RollupState::empty(),
        ledger: LedgerParams {
            block_time_ms: 100,
            admin: key("admin").public(),
            bond: 1_000_000,
            operator_funds: 1_000_000_000,
            exit_delay: 100_000,
        },
        governor: Some(Governor(governor_keys().map(|key| key.public()))),
    }
}

/// The operator's trees, and one owner who trades with itself.
pub struct TestRollup {
    pub trees: Trees,
    pub owner: Owner,
    deposited: bool,
}

impl TestRollup {
    /// Keeps its nullifier file in `dir`.
    pub fn new(dir: &Path, genesis: &Genesis) -> Self {
        let assets = std::array::from_fn(|index| Asset(index as u16 + 1));
        Self {
            trees: Trees::at_genesis(&Location::new(dir), genesis).expect("the folder is writable"),
            owner: Owner::new(genesis.rules(), 1).with_assets(assets),
            deposited: false,
        }
    }

    /// `count` new notes, and the transactions that pay for them. Call it only once.
    pub fn deposit(&mut self, count: usize) -> (Vec<Held>, Vec<Transaction>) {
        assert!(!std::mem::replace(&mut self.deposited, true), "the faucet's nonce is used");
        let (deposits, held): (Vec<_>, Vec<_>) = (0..count).map(|_| self.owner.deposit()).unzip();
        let plenty = (0..8).flat_map(|asset| vec![(Asset(asset), u64::MAX); count.div_ceil(32)]);
        let notes =
            deposits.iter().map(|each| NewNote { lock: each.lock, balances: each.balances });
        let calls = [Call::Faucet(plenty.collect())]
            .into_iter()
            .chain(notes.map(|note| Call::Deposit(vec![note])));
        let (key, chain) = (self.owner.account_key(), self.chain());
        (
            held,
            calls
                .zip(0..)
                .map(|(call, nonce)| Transaction::sign(&key, &chain, nonce, call))
                .collect(),
        )
    }

    /// The next batch, ready for [`prove`].
    pub fn build(
        &mut self,
        height: Height,
        inbox: Vec<InboxEntry>,
        actions: Vec<Action>,
    ) -> Witness {
        let checked = Action::check_all(actions, self.trees.rules());
        let checked = checked.into_iter().map(|action| action.expect("the action is valid"));
        self.trees.build(height, inbox, &Vec::from_iter(checked)).expect("the batch is valid")
    }

    /// A forced exit of a live note, under the latest batch.
    pub fn exit(&self, held: &Held, payee: AccountId) -> Box<Exit> {
        let notes = self.trees.notes();
        let position = notes.position(&held.note.commitment()).expect("the note is live");
        Box::new(Exit {
            note: held.note,
            payee,
            signature: held.keys.sign_exit(&self.chain(), &held.note, &payee),
            anchor: self.trees.state().batches,
            position,
            path: notes.paths([position]).expect("the note is live"),
        })
    }

    /// Shows that a live note is unspent after the latest batch.
    pub fn absence(&self, held: &Held) -> AbsenceProof {
        self.trees.nullifiers().prove_absent(&held.note.head.nullifier()).expect("the note is live")
    }

    fn chain(&self) -> ChainId {
        self.trees.rules().chain
    }
}

/// Proves a batch with no top-up, and signs it as the operator.
pub fn prove(witness: &Witness) -> PostedBatch {
    let proven =
        veil_proof::prove(witness, Duration::ZERO, || false).expect("the witness is valid");
    let statement = &witness.statement;
    PostedBatch {
        batch: statement.batch.clone(),
        signature: statement.sign(&key("operator")),
        proof: proven.proof,
    }
}

/// The operator's transactions that post `posted`.
pub fn pieces(chain: &ChainId, posted: &PostedBatch, max_post_bytes: u32) -> Vec<Transaction> {
    Transaction::pieces(
        &key("operator"),
        chain,
        posted.batch.number,
        &posted.encode(),
        max_post_bytes,
    )
}
