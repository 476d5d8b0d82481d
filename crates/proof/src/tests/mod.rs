//! Tests of the whole prover and verifier, and the dishonest operator that they share.

mod binding;
mod forced;
mod groups;
mod judges;
mod old_proofs;
mod proving;
mod rules;
mod samples;

use std::sync::LazyLock;

use veil_protocol::{
    Action, Batch, Encoded, InboxEntry, PostedAction, RollupState, Rules, SignatureSum, SigningKey,
    Statement, Violation, Witness,
};
use veil_sample::Mix;

pub(crate) use self::judges::Judges;
pub(crate) use self::samples::{newest_sample, sample_under};
use super::*;
use crate::link::Link;
use crate::nullifiers::tests::Model;
use crate::parts::{Parts, Proof};

/// An operator who signs and posts whatever its witness has been edited to say.
#[derive(Clone)]
pub(crate) struct Operator {
    pub key: SigningKey,
    pub witness: Witness,
}

/// A valid batch with every kind of entry and action, and its proof.
static HONEST: LazyLock<(Operator, Vec<u8>)> = LazyLock::new(|| {
    let operator = Operator::new(Mix::each(1));
    let proof = operator.prove();
    (operator, proof)
});

impl Operator {
    pub(crate) fn new(mix: Mix) -> Self {
        let mut sample = newest_sample(1, 100, 12);
        Self { witness: sample.batch(mix).unwrap(), key: sample.operator }
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.witness.statement
    }

    /// Rebuilds the batch from the witness's actions, on a parent whose nullifier set is `set`.
    /// The new nullifier root is left for [`Self::claim_root`].
    pub(crate) fn restate(&mut self, set: &Model) {
        let Statement { rules, mut parent, inbox, batch, .. } = self.statement().clone();
        (parent.nullifiers, parent.nullifier_root) = (set.leaves - 1, set.root());
        let posted = |action: &Action| match (action, &action.execute(rules.fee).unwrap()[..]) {
            (Action::Withdrawal { withdrawal, .. }, [leg]) => {
                PostedAction::Withdrawal(leg.posted, *withdrawal)
            }
            (_, legs) => PostedAction::Swap([legs[0].posted, legs[1].posted]),
        };
        let actions = Vec::from_iter(self.witness.actions.iter().map(posted));
        let items =
            Vec::from_iter(actions.iter().flat_map(|action| action.signed_items(&rules.chain)));
        let legs = self.witness.actions.iter().flat_map(Action::legs);
        let signature_sum = SignatureSum::of(
            &items,
            legs.filter_map(|leg| Some(leg.signed.signature.ed25519()?.scalar)),
        );
        let batch = Batch { parent: parent.root(), actions, signature_sum, ..batch };
        self.witness.statement = parent.advance(&rules, inbox, batch).unwrap();
        self.witness.nullifiers = set.witness();
    }

    pub(crate) fn claim_root(&mut self, root: veil_protocol::Digest) {
        let statement = &mut self.witness.statement;
        (statement.batch.nullifier_root, statement.next.nullifier_root) = (root, root);
    }

    /// Joins a proof of the public STARK to a proof of the legs that verifies.
    pub(crate) fn with_legs_proven(&self, public: Vec<u8>) -> Vec<u8> {
        let link = Link::of(&self.witness);
        let legs = private::prove(&self.witness, link).unwrap();
        if let Some(stark) = private::stark(self.statement(), link) {
            assert_eq!(stark.read(&legs).unwrap().verdict, Ok(()));
        }
        Proof(Parts::new([legs, public], link)).encode()
    }

    pub(crate) fn prove(&self) -> Vec<u8> {
        prove_batch(&self.witness, || false).unwrap()
    }

    fn judges(&self) -> Judges<'_> {
        Judges::of(self.statement(), &self.key)
    }

    /// What the ledger and the auditor make of the batch, once its whole `proof` is aggregated.
    pub(crate) fn post(&self, proof: Vec<u8>) -> Result<Statement, Violation> {
        self.judges().verdict(&self.statement().batch, &proof)
    }
}
