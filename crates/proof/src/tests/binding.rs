//! Rule B6: a proof is good for one statement, in one encoding.

use super::*;
use crate::batch::{Cut, starks};
use crate::parts::Heads;

/// Everything that a statement is derived from.
type Inputs = (Rules, RollupState, Vec<InboxEntry>, Batch);

#[track_caller]
fn assert_bad_proof(proof: Vec<u8>) {
    assert!(matches!(HONEST.0.post(proof), Err(Violation::BadProof(_))));
}

/// Covers the chain id, the fee, both parent roots, all counts, each deposit and exit, and each leg.
#[test]
fn b6_rejects_either_stark_once_any_byte_of_the_statement_changes() {
    let (operator, proof) = &*HONEST;
    let Statement { rules, parent, inbox, batch, .. } = operator.statement();
    let honest = borsh::to_vec(&(rules, parent, inbox, batch)).unwrap();
    let Proof(proofs) = Proof::decode(proof).unwrap();
    let Heads(heads) = Heads::decode(&Cut::of(operator.statement(), proof).unwrap().head).unwrap();
    let mut reached_the_proof = 0;
    for at in 0..honest.len() {
        let mut bytes = honest.clone();
        bytes[at] ^= 1;
        let Ok((rules, parent, inbox, mut batch)) = borsh::from_slice::<Inputs>(&bytes) else {
            continue;
        };
        if parent != operator.statement().parent {
            batch.parent = parent.root();
        }
        let Ok(statement) = parent.advance(&rules, inbox, batch) else { continue };
        for (part, stark) in starks(&statement).iter().enumerate() {
            let stark = stark.as_ref().unwrap();
            assert!(stark.read(&proofs[part]).unwrap().verdict.is_err(), "byte {at}");
            assert!(stark.check_head(&heads[part]).is_err(), "byte {at}");
        }
        reached_the_proof += 1;
    }
    assert!(reached_the_proof > honest.len() * 9 / 10);
}

#[test]
fn b6_rejects_either_half_of_another_batchs_proof() {
    let other = Operator::new(Mix::swaps(2)).prove();
    let [ours, theirs] = [&HONEST.1, &other].map(|proof| Proof::decode(proof).unwrap().0);
    for parts in
        [[&ours[0], &theirs[1]], [&theirs[0], &ours[1]], [&ours[1], &ours[0]], [&ours[1], &ours[1]]]
    {
        assert_bad_proof(Proof(parts.map(Vec::clone)).encode());
    }
}

#[test]
fn b6_rejects_empty_zeroed_cut_and_extended_proofs() {
    let damages: [fn(&mut Vec<u8>); 6] = [
        Vec::clear,
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.truncate(bytes.len() - 1),
        |bytes| bytes.push(0),
        |bytes| bytes.resize(BATCH_PROOF_BYTES_MAX + 1, 0),
    ];
    assert!(HONEST.0.post(HONEST.1.clone()).is_ok());
    for damage in damages {
        let damaged = |bytes: &Vec<u8>| {
            let mut bytes = bytes.clone();
            damage(&mut bytes);
            bytes
        };
        let Proof([legs, nullifiers]) = Proof::decode(&HONEST.1).unwrap();
        assert_bad_proof(damaged(&HONEST.1));
        assert_bad_proof(Proof([damaged(&legs), nullifiers.clone()]).encode());
        assert_bad_proof(Proof([legs, damaged(&nullifiers)]).encode());
    }
}

#[test]
fn a_proof_of_an_unknown_version_is_named_as_such() {
    let mut proof = HONEST.1.clone();
    proof[0] += 1;
    let error = verify_batch(HONEST.0.statement(), &proof).unwrap_err().to_string();
    assert!(error.contains("format version 3, and this release reads version 2"), "{error}");
}
