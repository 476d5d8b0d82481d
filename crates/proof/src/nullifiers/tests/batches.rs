//! Forged nullifier proofs in batches that are otherwise valid: signed, and with their legs proven.

use veil_protocol::{IndexedLeaf, Statement, Violation};
use veil_sample::Mix;

use super::cheats::forge_in;
use super::*;
use crate::link::Link;
use crate::nullifiers::steps::Gap;
use crate::public::Circuit;
use crate::signatures::Assignment;
use crate::tests::Operator;

/// Posts the operator's batch on `set` with these gaps, claiming `root` or else what they lead to.
fn post(
    mut operator: Operator,
    set: &Model,
    gap: Gap,
    root: Option<Digest>,
) -> Result<(), Violation> {
    operator.restate(set);
    let Statement { inserted, void, .. } = operator.statement();
    let (_, draft) = forge_in(set, inserted, void, &[gap]);
    operator.claim_root(root.unwrap_or(draft.root));
    let link = Link::of(&operator.witness);
    let signed = link.map(|link| Assignment::checked(&operator.witness, link).unwrap());
    let circuit = Circuit::new(operator.statement(), link).unwrap();
    let proof = circuit.prove(operator.statement(), &circuit.traces(draft, signed));
    operator.post(operator.with_legs_proven(proof.unwrap())).map(drop)
}

#[track_caller]
fn assert_nullifiers_rejected(result: Result<(), Violation>) {
    assert!(
        matches!(&result, Err(Violation::BadProof(why)) if why.starts_with("nullifiers")),
        "{result:?}"
    );
}

fn withdrawal() -> Operator {
    Operator::new(Mix { withdrawals: 1, ..Mix::default() })
}

fn exit() -> Operator {
    Operator::new(Mix { exits: 1, ..Mix::default() })
}

fn whole_range() -> Gap {
    Gap::new(0, &IndexedLeaf::SENTINEL)
}

#[test]
fn n1_rejects_a_batch_that_spends_or_pays_out_a_spent_note() {
    for operator in [withdrawal(), exit()] {
        let spent = Model::of(&operator.statement().inserted);
        assert_eq!(post(operator.clone(), &Model::of(&[]), whole_range(), None), Ok(()));
        assert_nullifiers_rejected(post(operator, &spent, whole_range(), None));
    }
}

#[test]
fn n1_rejects_a_batch_that_holds_one_action_twice() {
    let mut operator = withdrawal();
    operator.witness.statement.batch.actions.extend_from_within(..);
    assert_eq!(operator.post(Vec::new()), Err(Violation::RepeatedNullifier));
}

#[test]
fn n2_rejects_a_batch_that_leaves_its_nullifier_out_of_the_root() {
    let set = Model::of(&[]);
    assert_nullifiers_rejected(post(withdrawal(), &set, whole_range(), Some(set.root())));
}

#[test]
fn n2_rejects_a_batch_of_deposits_that_changes_the_root_or_pads_its_proof() {
    let mut operator = Operator::new(Mix { deposits: 1, ..Mix::default() });
    assert!(operator.post(operator.with_legs_proven(Vec::new())).is_ok());
    assert_nullifiers_rejected(operator.post(operator.with_legs_proven(vec![0])).map(drop));
    operator.claim_root(Model::of(&[]).root());
    assert_nullifiers_rejected(operator.post(operator.with_legs_proven(Vec::new())).map(drop));
}

#[test]
fn n3_rejects_a_batch_that_voids_an_exit_of_an_unspent_note() {
    let mut operator = exit();
    let spent = Model::of(&operator.statement().inserted);
    operator.witness.statement.batch.exits_paid = vec![false];
    assert_eq!(post(operator.clone(), &spent, Gap::new(1, &spent.known[&1]), None), Ok(()));
    assert_nullifiers_rejected(post(operator, &Model::of(&[]), whole_range(), None));
}
