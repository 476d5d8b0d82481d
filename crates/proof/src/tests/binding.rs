//! Rule B6: a proof is good for one statement, in one encoding.

use p3_field::PrimeCharacteristicRing;

use super::*;
use crate::batch::{Cut, starks};
use crate::parts::Heads;
use crate::stark::F;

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
    let link = proofs.link(operator.statement()).unwrap().expect("its legs are short");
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
        for (part, stark) in starks(&statement, Link::new(&statement, link.root)).iter().enumerate()
        {
            let stark = stark.as_ref().unwrap();
            assert!(stark.read(&proofs.starks[part]).unwrap().verdict.is_err(), "byte {at}");
            assert!(stark.check_head(&heads.starks[part]).is_err(), "byte {at}");
        }
        reached_the_proof += 1;
    }
    assert!(reached_the_proof > honest.len() * 9 / 10);
}

#[test]
fn b6_rejects_either_half_of_another_batchs_proof() {
    let other = Operator::new(Mix::swaps(2)).prove();
    let both = [&HONEST.1, &other].map(|proof| Proof::decode(proof).unwrap().0);
    let [ours, theirs] = both.each_ref().map(|parts| &parts.starks);
    for parts in
        [[&ours[0], &theirs[1]], [&theirs[0], &ours[1]], [&ours[1], &ours[0]], [&ours[1], &ours[1]]]
    {
        for Parts { link, .. } in both.clone() {
            assert_bad_proof(Proof(Parts { starks: parts.map(Vec::clone), link }).encode());
        }
    }
}

#[test]
fn w7_rejects_either_stark_under_any_other_link() {
    let (statement, proof) = (HONEST.0.statement(), &HONEST.1);
    let Heads(heads) = Heads::decode(&Cut::of(statement, proof).unwrap().head).unwrap();
    for cell in 0..8 {
        let mut link = heads.link(statement).unwrap().unwrap();
        link.root.0[cell] += F::ONE;
        for (stark, head) in starks(statement, Some(link)).iter().zip(&heads.starks) {
            assert!(stark.as_ref().unwrap().check_head(head).is_err(), "cell {cell}");
        }
    }
}

/// Without its link, a batch would get the circuits that check no signature.
#[test]
fn w7_a_proof_has_a_link_exactly_if_its_batch_has_a_short_leg() {
    let deposits = Operator::new(Mix { deposits: 1, ..Mix::default() });
    for (operator, link) in [(&HONEST.0, None), (&deposits, Some(Default::default()))] {
        let Proof(honest) = Proof::decode(&operator.prove()).unwrap();
        let Heads(heads) = Heads::decode(
            &Cut::of(operator.statement(), &Proof(honest.clone()).encode()).unwrap().head,
        )
        .unwrap();
        let whole = verify_batch(operator.statement(), &Proof(Parts { link, ..honest }).encode());
        let cut = check_head(operator.statement(), &Heads(Parts { link, ..heads }).encode());
        for error in [whole.unwrap_err(), cut.map(drop).unwrap_err()] {
            assert!(error.to_string().contains("must have a link"), "{error}");
        }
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
        let mut damaged = HONEST.1.clone();
        damage(&mut damaged);
        assert_bad_proof(damaged);
        for part in 0..2 {
            let mut proof = Proof::decode(&HONEST.1).unwrap();
            damage(&mut proof.0.starks[part]);
            assert_bad_proof(proof.encode());
        }
    }
}

#[test]
fn a_proof_of_an_unknown_version_is_named_as_such() {
    let mut proof = HONEST.1.clone();
    proof[0] += 1;
    let error = verify_batch(HONEST.0.statement(), &proof).unwrap_err().to_string();
    assert!(error.contains("format version 3, and this release reads version 2"), "{error}");
}
