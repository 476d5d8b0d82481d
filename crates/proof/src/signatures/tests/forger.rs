//! A batch with one split, whose empty note has any key and signature, and a prover with no checks.
//!
//! An empty note is in no tree. So the proof of its leg passes under any name, and only the
//! signature keeps it from using up the nullifier of someone else's note.

use p3_field::PrimeCharacteristicRing;
use veil_protocol::curve::Point;
use veil_protocol::schnorr::{self, Message, RUNGS, Scalar, SecretKey, Signature, bits, key_hash};
use veil_protocol::{
    Action, Digest, Elements, NoteSignature, PublicKey, Rules, SignedOrder, Violation,
};

use crate::link::{Link, short_legs};
use crate::nullifiers::bus::Tree;
use crate::nullifiers::honest_draft;
use crate::nullifiers::tests::Model;
use crate::public::{Circuit, Part};
use crate::signatures::Assignment;
use crate::signatures::ladder::Rung;
use crate::signatures::signers::Signer;
use crate::signatures::terms::Term;
use crate::stark::audit::{self, Groups};
use crate::stark::columns::Columns;
use crate::stark::{F, Trace};
use crate::tests::{Operator, newest_sample};

/// The number of the empty note's signature. The one before it is honest.
pub const FORGED: usize = 1;

pub fn secret(seed: u8) -> SecretKey {
    SecretKey::new(Scalar::from_stream(&mut blake3::Hasher::new_keyed(&[seed; 32]).finalize_xof()))
}

/// What the holder of `key` answers to `challenge`, having committed to `nonce`.
pub fn answer(key: &SecretKey, nonce: Scalar, challenge: Elements<4>) -> Signature {
    let signs = (0..RUNGS).flat_map(|rung| bits(&challenge, rung));
    let step = |sum: Scalar, bit: u32| sum + sum + Scalar::from(u128::from(2 * bit)) - 1.into();
    let weight = signs.fold(Scalar::default(), step);
    Signature { key: *key.point(), challenge, s: nonce - weight * *key.scalar() }
}

/// The challenge for the order in `split`, under a key with this hash.
pub fn challenge(split: &Split, nonce: &Point, key_hash: &Digest) -> Elements<4> {
    schnorr::challenge(nonce, key_hash, &split.message())
}

#[derive(Clone)]
pub struct Split {
    operator: Operator,
    pub empty: SignedOrder,
}

impl Split {
    /// The empty note has the name of `key`, and a signature that is not yet by it.
    pub fn under(key: &Point) -> Self {
        let mut sample = newest_sample(1, 100, 2);
        let (rules, held) = (*sample.trees.rules(), sample.take_note());
        let action = sample.owner.split(&held).0.check(&rules).unwrap();
        let mut witness = sample.trees.build(1, Vec::new(), &[action]).unwrap();
        let Action::Swap { legs: [giver, empty], .. } = &mut witness.actions[0] else {
            panic!("a split is a swap")
        };
        giver.signed.order.terms.counterparty = None;
        giver.signed = held.keys.sign(&rules.chain, giver.signed.order.clone(), None);
        let mut empty = empty.signed.clone();
        empty.order.head.key = PublicKey::of_name(&key_hash(key).start());
        Self { operator: Operator { key: sample.operator, witness }, empty }
    }

    pub fn rules(&self) -> Rules {
        self.operator.statement().rules
    }

    pub fn message(&self) -> Message {
        self.empty.order.message(&self.rules().chain, None)
    }

    pub fn signed(mut self, signature: impl FnOnce(&Self) -> Signature) -> Self {
        self.empty.signature = NoteSignature::Schnorr(signature(&self));
        self
    }

    pub fn action(&self) -> Action {
        let mut action = self.operator.witness.actions[0].clone();
        let Action::Swap { legs, .. } = &mut action else { panic!("a split is a swap") };
        legs[FORGED].signed = self.empty.clone();
        action
    }

    /// An operator who has put it in a batch, unchecked.
    pub fn batch(&self) -> Operator {
        let (mut operator, set) = (self.operator.clone(), Model::of(&[]));
        operator.witness.actions[0] = self.action();
        operator.restate(&set);
        operator.claim_root(set.root_after(&operator.statement().inserted));
        operator
    }

    pub fn forge(&self) -> Forgery {
        Forgery::of(self.batch()).unwrap()
    }
}

/// A split whose empty note is properly signed by `key`.
pub fn signed_by(key: &SecretKey) -> Split {
    Split::under(key.point()).signed(|split| key.sign(&split.message()))
}

/// A batch and its signature tables in the hands of a dishonest operator.
#[derive(Clone)]
pub struct Forgery {
    pub operator: Operator,
    pub link: Link,
    pub assignment: Assignment,
}

impl Forgery {
    /// `None` if no ladder can be filled in.
    pub fn of(operator: Operator) -> Option<Self> {
        let link = Link::of(&operator.witness).unwrap();
        let (signatures, orders): (Vec<_>, Vec<_>) = short_legs(&operator.witness)
            .map(|leg| (*leg.signed.signature.schnorr().unwrap(), leg.signed.order.whole_digest()))
            .unzip();
        let assignment = Assignment::new(operator.statement(), link, &signatures, &orders)?;
        Some(Self { operator, link, assignment })
    }

    pub fn signer(&mut self) -> &mut Signer<F> {
        &mut self.assignment.signers[FORGED]
    }

    /// Edits the forged signature's row, and recomputes every hash.
    pub fn edit(mut self, change: impl FnOnce(&mut Signer<F>)) -> Self {
        change(self.signer());
        self.assignment.hash(self.link);
        self
    }

    pub fn rung(&mut self, rung: usize) -> Rung<F> {
        Columns::<F>::from_row(self.assignment.ladder.row_mut(FORGED * RUNGS + rung))
    }

    /// The term table then offers what the ladder takes of it, and nothing else.
    pub fn set_rung(&mut self, rung: usize, row: Rung<F>) {
        let old = self.rung(rung);
        let cells = self.assignment.ladder.row_mut(FORGED * RUNGS + rung);
        cells.copy_from_slice(&Columns::<F>::into_row(row));
        for (term, change) in [(old.term, -old.active), (row.term, row.active)] {
            let term = Columns::<F>::into_row(Term { rung: F::from_usize(rung), point: term });
            let offer = self.assignment.terms.rows_mut().find(|cells| cells.starts_with(&term));
            offer.into_iter().for_each(|cells| cells[cells.len() - 1] += change);
        }
    }

    /// Takes out the rows of the hash table that open `tree` for the forged signature.
    pub fn unhashed(mut self, tree: Tree) -> Self {
        let own = super::signers::HASHES * FORGED;
        let mut rows = 0..;
        self.assignment
            .hashes
            .retain(|hash| rows.next() < Some(own) || hash.place.tree != F::new(tree as u32));
        self
    }

    /// Those of the public STARK, with an honest account of the nullifiers.
    pub fn tables_and_traces(&self) -> (Circuit, Vec<Trace>) {
        let circuit = Circuit::new(self.operator.statement(), Some(self.link)).unwrap();
        let draft = honest_draft(&circuit.claim, &self.operator.witness.nullifiers).unwrap();
        let traces = circuit.traces(draft, Some(self.assignment.clone()));
        (circuit, traces)
    }

    pub fn objections(&self) -> Groups {
        let (circuit, traces) = self.tables_and_traces();
        audit::violations(&circuit.tables, &traces)
    }

    /// Every group of the signature tables.
    pub fn groups(&self) -> Groups {
        let (Circuit { tables, .. }, traces) = self.tables_and_traces();
        let first = tables.iter().position(|it| matches!(it, Part::Signatures(_))).unwrap();
        audit::evaluate(&tables[first..], &traces[first..]).groups
    }

    /// What the verifier, the ledger and the auditor say of a real proof, with the legs proven.
    pub fn verdict(&self) -> Result<(), Violation> {
        let (circuit, traces) = self.tables_and_traces();
        let public = circuit.prove(self.operator.statement(), &traces).unwrap();
        self.operator.post(self.operator.with_legs_proven(public)).map(drop)
    }
}
