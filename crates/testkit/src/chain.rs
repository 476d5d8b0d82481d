//! A genesis with known keys, and a rollup that makes real proofs.

use std::path::Path;

use rayon::prelude::*;
use veil_proof::GroupProof;
use veil_protocol::{
    AbsenceProof, AccountId, Action, Aged, Asset, Batch, ChainId, Encoded, Exit, Fee, Genesis,
    Governor, Height, InboxEntry, LedgerParams, PostedGroup, RollupState, SigningKey, UnsealingKey,
    Witness, hash_of,
};
use veil_sample::LiveTrees;
use veil_sample::{Held, Owner};
use veil_store::Location;

use veil_chain::{
    Block, Call, ChainState, Hash, Limits, NewNote, OpenBlock, Transaction, Verifier,
    standard_tokens,
};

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
        starts_under: veil_protocol::RulesVersion::Seventh,
    }
}

/// A ledger with no replicas, whose every transaction must take effect.
pub struct TestChain {
    pub state: ChainState,
    verifier: Verifier,
    pub blocks: Vec<Block>,
}

impl TestChain {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            state: ChainState::genesis(genesis),
            verifier: Verifier::new(veil_proof::verify_posted).unwrap(),
            blocks: Vec::new(),
        }
    }

    /// Makes a block, and returns its inbox entries.
    pub fn add(&mut self, transactions: Vec<Transaction>) -> Vec<InboxEntry> {
        let mut open = OpenBlock::new(&self.state, Limits::default(), 0);
        for transaction in &transactions {
            let signed = transaction.check_signature(&self.state.rules().chain).unwrap();
            open.push(&signed, &self.verifier).unwrap();
        }
        let (state, effects) = open.seal();
        self.blocks.push(Block { header: state.header().clone(), transactions });
        self.state = state;
        effects.arrivals.into_iter().map(|arrival| arrival.entry).collect()
    }
}

/// The operator's trees, and one owner who trades with itself.
pub struct TestRollup {
    pub trees: LiveTrees,
    pub owner: Owner,
    deposited: bool,
}

impl TestRollup {
    /// Keeps its nullifier file in `dir`.
    pub fn new(dir: &Path, genesis: &Genesis) -> Self {
        let assets = std::array::from_fn(|index| Asset(index as u16 + 1));
        Self {
            trees: LiveTrees::at_genesis(&Location::new(dir), genesis)
                .expect("the folder is writable"),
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
        let position = self.trees.position(&held.note.commitment()).expect("the note is live");
        Box::new(Exit {
            note: held.note,
            payee,
            signature: held.keys.sign_exit(&self.chain(), &held.note, &payee),
            anchor: self.trees.state().batches,
            position,
            path: self.trees.notes().open_leaves(&[position]).expect("the note is live").1,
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

/// Consecutive batches, and their group's proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub batches: Vec<Batch>,
    pub proof: GroupProof,
}

impl Group {
    /// With real proofs, made side by side.
    pub fn prove(witnesses: &[Witness]) -> Self {
        let prove =
            |witness| veil_proof::prove_batch(witness, || false).expect("the witness is valid");
        let proofs: Vec<_> = witnesses.par_iter().map(prove).collect();
        let members = witnesses.iter().zip(&proofs).map(|(it, proof)| (&it.statement, &proof[..]));
        let proof = veil_proof::aggregate(&Vec::from_iter(members), || false).expect("they fit");
        Self { batches: witnesses.iter().map(|it| it.statement.batch.clone()).collect(), proof }
    }

    /// For a verifier that accepts anything.
    pub fn unproven(batches: Vec<Batch>) -> Self {
        let proof = GroupProof { heads: vec![Vec::new(); batches.len()], queries: Vec::new() };
        Self { batches, proof }
    }

    pub fn posted(&self, chain: &ChainId) -> PostedGroup {
        let data = self.batches.iter().map(|batch| Hash::of_upload(&batch.encode()).0).collect();
        let GroupProof { heads, queries } = self.proof.clone();
        let endorsements = self.batches.iter().map(|batch| endorse(chain, batch)).collect();
        PostedGroup { data, heads, queries, endorsements }
    }

    /// The operator's transactions that post the batches.
    pub fn data_pieces(&self, chain: &ChainId, limit: u32) -> Vec<Transaction> {
        let cut = |batch| Transaction::data_pieces(&key("operator"), chain, batch, limit);
        self.batches.iter().flat_map(cut).collect()
    }

    /// The operator's transactions that post the proof.
    pub fn proof_pieces(&self, chain: &ChainId, limit: u32) -> Vec<Transaction> {
        let first = self.batches[0].number;
        Transaction::group_pieces(&key("operator"), chain, first, &self.posted(chain), limit)
    }
}

/// By the receipt key of [`genesis`].
pub fn endorse(chain: &ChainId, batch: &Batch) -> veil_protocol::Signature {
    batch.outline().endorse(chain, &key("receipts"))
}

/// A group of one batch.
pub fn prove(witness: &Witness) -> Group {
    Group::prove(std::slice::from_ref(witness))
}

/// The operator's transactions that settle `group`: its data, and then its proof.
pub fn pieces(chain: &ChainId, group: &Group, max_post_bytes: u32) -> Vec<Transaction> {
    [group.data_pieces(chain, max_post_bytes), group.proof_pieces(chain, max_post_bytes)].concat()
}
