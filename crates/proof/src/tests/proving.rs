//! What an honest prover returns.

use std::cell::Cell;

use super::*;

#[test]
fn a_chain_of_batches_of_every_kind_verifies() {
    let mut sample = newest_sample(2, 0, 0);
    let only_deposits = Mix { deposits: 12, ..Mix::default() };
    let only_a_void_exit = Mix { void_exits: 1, ..Mix::default() };
    let mut state = RollupState::empty();
    for mix in [only_deposits, Mix::swaps(1), Mix::each(1), only_a_void_exit, Mix::swaps(70)] {
        let operator =
            Operator { witness: sample.batch(mix).unwrap(), key: sample.operator.clone() };
        assert_eq!(operator.statement().parent, state);
        let proof = operator.prove();
        state = operator.post(proof).unwrap().next;
    }
    assert_eq!(&state, sample.trees.state());
}

#[test]
fn proving_can_be_cancelled_before_either_stark() {
    let witness = Operator::new(Mix::swaps(1)).witness;
    for allowed in [0, 1] {
        let asked = Cell::new(0);
        let result = prove_batch(&witness, || asked.replace(asked.get() + 1) == allowed);
        assert!(matches!(result, Err(ProveError::Cancelled)));
    }
}

#[test]
fn a_witness_whose_statement_does_not_follow_from_its_batch_is_refused() {
    let edits: [fn(&mut Statement); 3] = [
        |statement| statement.inserted.clear(),
        |statement| statement.parent.nullifiers = u64::MAX,
        |statement| statement.next.nullifier_root = statement.parent.nullifier_root,
    ];
    for edit in edits {
        let mut witness = HONEST.0.witness.clone();
        edit(&mut witness.statement);
        assert!(matches!(prove_batch(&witness, || false), Err(ProveError::BadWitness(_))));
    }
}
