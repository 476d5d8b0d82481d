//! Admission accepts a signature exactly when the circuit does. A receipt for one that cannot be
//! proven would stop settlement.

use p3_field::PrimeCharacteristicRing;
use veil_protocol::curve::Point;
use veil_protocol::schnorr::{OFFSET, RUNGS, Scalar, SecretKey, Signature, TERMS, key_hash};
use veil_protocol::{
    Action, Breach, CIPHERTEXT_BITS, NoteKeys, NoteSignature, Rules, RulesVersion,
};

use super::cheats::by_a_key_with_no_y;
use super::forger::*;
use crate::stark::F;
use crate::{ProveError, prove_batch, verify_batch};

/// The verdict of admission, which the tables and an honest prover must share.
#[track_caller]
fn is_admitted(split: &Split) -> bool {
    let (action, rules) = (split.action(), split.rules());
    let admitted = action.clone().check(&rules).is_ok();
    let in_lanes = Action::check_all(vec![action; 3], &rules);
    assert!(in_lanes.iter().all(|verdict| verdict.is_ok() == admitted));

    let operator = split.batch();
    let holds = Forgery::of(operator.clone()).is_some_and(|it| it.objections().is_empty());
    assert_eq!(holds, admitted);
    match prove_batch(&operator.witness, || false) {
        Ok(proof) => assert!(admitted && verify_batch(operator.statement(), &proof).is_ok()),
        Err(error) => assert!(!admitted && matches!(error, ProveError::BadWitness(_))),
    }
    admitted
}

fn minus(number: u128) -> Scalar {
    Scalar::default() - number.into()
}

fn with_nonce(key: &SecretKey, nonce: Scalar, hashed_as: &Point) -> Split {
    let hash = key_hash(key.point());
    Split::under(key.point()).signed(|split| answer(key, nonce, challenge(split, hashed_as, &hash)))
}

/// Without the offsets, a ladder would add these keys and nonces to themselves or to a term.
#[test]
fn keys_and_nonces_at_the_edges_are_admitted_and_proven() {
    let own = *secret(1).scalar();
    let cases = [(1.into(), 1.into()), (minus(1), 2.into()), (2.into(), minus(1)), (own, own)];
    for (key, nonce) in cases {
        assert!(is_admitted(&with_nonce(
            &SecretKey::new(key),
            nonce,
            SecretKey::new(nonce).point()
        )));
    }
}

/// Its owner can make such a signature, and the textbook equation holds for it.
#[test]
fn a_neutral_nonce_is_neither_admitted_nor_proven() {
    let last = TERMS[RUNGS - 1][0];
    for hashed_as in
        [Point::default(), *OFFSET, last, Point { x: last.x.twice().negated(), ..last }]
    {
        assert!(!is_admitted(&with_nonce(&secret(1), Scalar::default(), &hashed_as)));
    }
}

#[test]
fn a_signature_with_any_part_spoiled_is_neither_admitted_nor_proven() {
    let honest = signed_by(&secret(1));
    assert!(is_admitted(&honest));
    let good = *honest.empty.signature.schnorr().unwrap();
    let mut spoiled = vec![secret(2).sign(&honest.message())];
    spoiled
        .extend([good.s + 1.into(), Scalar::default(), minus(1)].map(|s| Signature { s, ..good }));
    spoiled.push(Signature { key: good.key.negated(), ..good });
    for cell in 0..4 {
        spoiled.push_mut(good).challenge.0[cell] += F::ONE;
    }
    for signature in spoiled {
        assert!(!is_admitted(&honest.clone().signed(|_| signature)));
    }
}

/// The first two are off the curve, and the others meet the ladder's own points.
#[test]
fn a_key_that_has_no_owner_is_neither_admitted_nor_proven() {
    assert!(!is_admitted(&by_a_key_with_no_y()));
    for key in [Point::default(), *OFFSET, OFFSET.negated(), OFFSET.doubled(1), TERMS[0][1]] {
        let signature = |split: &Split| Signature { key, ..secret(1).sign(&split.message()) };
        assert!(!is_admitted(&Split::under(&key).signed(signature)));
    }
}

/// No batch can even be stated with these.
#[test]
fn admission_refuses_a_wide_pad_the_wrong_kind_of_signature_and_the_old_rules() {
    let (key, honest) = (secret(1), signed_by(&secret(1)));
    let refusal = |split: &Split, rules: &Rules| split.action().check(rules).err();
    for (word, bits) in CIPHERTEXT_BITS.into_iter().enumerate() {
        let mut split = honest.clone();
        split.empty.order.pad.0.0[word] = F::new(1 << bits);
        let split = split.signed(|split| key.sign(&split.message()));
        assert_eq!(refusal(&split, &split.rules()), Some(Breach::WidePad));
    }

    let (mut split, rules) = (honest.clone(), honest.rules());
    split.empty = NoteKeys::from_material([1; 32]).sign(&rules.chain, split.empty.order, None);
    assert!(matches!(split.empty.signature, NoteSignature::Ed25519(_)));
    assert_eq!(refusal(&split, &rules), Some(Breach::Unsigned));

    let earlier = Rules { version: RulesVersion::Second, ..rules };
    assert_eq!(refusal(&honest, &earlier), Some(Breach::KeyTooNew));
}
