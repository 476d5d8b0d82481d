use p3_field::PrimeCharacteristicRing;

use super::scheme::{generator, weight};
use super::*;
use crate::curve::Point;
use crate::septic::Septic;
use crate::{Element, Elements};

fn stream(seed: u8) -> blake3::OutputReader {
    blake3::Hasher::new_keyed(&[seed; 32]).finalize_xof()
}

fn signer(seed: u8) -> (SecretKey, Message) {
    let stream = &mut stream(seed);
    (SecretKey::new(Scalar::from_stream(stream)), [(); 2].map(|()| Elements::from_stream(stream)))
}

/// Double and add, with no table, no offset and no Jacobian coordinates.
fn times(point: &Point, scalar: Scalar) -> Point {
    let bits = scalar.digits::<217>(1).into_iter().rev().skip_while(|bit| *bit == 0).skip(1);
    bits.fold(*point, |sum, bit| if bit == 1 { sum.doubled(1).plus(point) } else { sum.doubled(1) })
}

/// The verdict on a claim, which must be the same alone and at every place among good ones.
fn verdict(claim: Claim) -> bool {
    let (key, message) = signer(255);
    let signature = key.sign(&message);
    let good = Claim { name: key.name(), message, signature: &signature };
    for (count, place) in
        [(1, 0), (2, 0), (2, 1), (3, 2), (7, 3), (9, 4), (17, 15), (17, 16), (35, 33)]
    {
        let mut claims = vec![good; count];
        claims[place] = claim;
        let expected = Vec::from_iter((0..count).map(|i| i != place || claim.holds()));
        assert_eq!(verdicts(&claims), expected);
    }
    claim.holds()
}

#[test]
fn v1_the_field_inverts_and_the_group_has_the_stated_order() {
    let value = Septic { cells: Elements::from_stream(&mut stream(0)).0 };
    assert_eq!(value.times(&value.inverse()), Septic::one());
    assert_eq!(value.squared().root().map(|root| root.squared()), Some(value.squared()));
    let minus_one = Scalar::default() - Scalar::from(1);
    assert_eq!(times(&generator(), minus_one), generator().negated());
}

#[test]
fn v1_a_square_is_the_product_of_a_value_with_itself() {
    let random = (0..50).map(|seed| Elements::from_stream(&mut stream(seed)).0);
    for value in random.chain([[Element::NEG_ONE; 7]]).map(|cells| Septic { cells }) {
        assert_eq!(value.squared_quickly(), value.times(&value));
    }
}

#[test]
fn v2_the_fixed_points_are_on_the_curve() {
    assert!(generator().is_on_curve() && OFFSET.is_on_curve());
    assert!(TERMS.iter().flatten().all(Point::is_on_curve));
}

#[test]
fn v3_a_key_is_its_scalar_times_the_generator() {
    let edges = [1, 2, 31, 32, u128::MAX].map(Scalar::from);
    let random = (0..20).map(|seed| *signer(seed).0.scalar());
    for scalar in edges.into_iter().chain([Scalar::default() - edges[0]]).chain(random) {
        assert_eq!(*SecretKey::new(scalar).point(), times(&generator(), scalar));
    }
}

#[test]
fn v5_the_challenge_covers_the_key_and_both_blocks_of_the_message() {
    let ((key, message), (other, _)) = (signer(1), signer(2));
    let signature = key.sign(&message);
    let claim = Claim { name: key.name(), message, signature: &signature };
    assert!(verdict(claim));
    for (block, cell) in (0..2).flat_map(|block| (0..8).map(move |cell| (block, cell))) {
        let mut claim = claim;
        claim.message[block].0[cell] += Element::ONE;
        assert!(!verdict(claim));
    }
    // With no key in the challenge, this would be good for any key at a known distance.
    let distance = *other.scalar() - *key.scalar();
    let s = signature.s - weight(&signature.challenge) * distance;
    let moved = Signature { key: *other.point(), s, ..signature };
    assert_eq!(moved.nonce(), signature.nonce());
    assert!(!verdict(Claim { name: other.name(), message, signature: &moved }));
}

#[test]
fn v6_the_rungs_add_up_to_the_textbook_equation() {
    let (key, message) = signer(3);
    let largest = Scalar::default() - Scalar::from(1);
    let challenges = [Elements::ZERO, Elements([Element::NEG_ONE; 4]), message[0].start()];
    for challenge in challenges {
        for s in [Scalar::from(1), largest, key.sign(&message).s] {
            let expected = times(key.point(), weight(&challenge)).plus(&times(&generator(), s));
            assert_eq!(Signature { key: *key.point(), challenge, s }.nonce(), Some(expected));
        }
    }
}

#[test]
fn v7_a_signature_with_any_part_changed_is_refused() {
    let (key, message) = signer(4);
    let good = key.sign(&message);
    let mut spoiled = vec![Signature { s: good.s + Scalar::from(1), ..good }];
    spoiled.extend([signer(5).0.sign(&message), Signature { key: good.key.negated(), ..good }]);
    for cell in 0..4 {
        spoiled.push_mut(good).challenge.0[cell] += Element::ONE;
    }
    for signature in &spoiled {
        assert!(!verdict(Claim { name: key.name(), message, signature }));
    }
    for cell in 0..NAME_CELLS {
        let mut name = key.name();
        name.0[cell] += Element::ONE;
        assert!(!verdict(Claim { name, message, signature: &good }));
    }
}

#[test]
fn v7_a_neutral_nonce_is_refused_whatever_it_is_hashed_as() {
    let (key, message) = signer(6);
    // The last are what an addition would give if it did not notice that it divided by zero.
    let last_terms = TERMS[RUNGS - 1].iter().map(|it| Point { x: it.x.twice().negated(), ..*it });
    for passing_as in [Point::default(), *OFFSET].into_iter().chain(last_terms) {
        let challenge = challenge(&passing_as, &key_hash(key.point()), &message);
        let s = Scalar::default() - weight(&challenge) * *key.scalar();
        let signature = Signature { key: *key.point(), challenge, s };
        assert_eq!(signature.nonce(), None);
        assert!(!verdict(Claim { name: key.name(), message, signature: &signature }));
    }
}

#[test]
fn v7_a_key_that_meets_a_term_is_refused_and_spoils_no_other() {
    // The first rung of this challenge adds the key once, beside the term of this digit.
    let (mut challenge, s) = (Elements::ZERO, Scalar::from(5));
    challenge.0[0] = Element::from_u32(1 << 30);
    for key in [TERMS[0][5], TERMS[0][5].negated()] {
        let signature = Signature { key, challenge, s };
        assert_eq!(signature.nonce(), None);
        let (name, message) = (key_hash(&key).start(), signer(0).1);
        assert!(!verdict(Claim { name, message, signature: &signature }));
    }
}

#[test]
fn v7_a_key_off_the_curve_is_refused() {
    let (key, message) = signer(7);
    let bent = Point { y: key.point().y.twice(), ..*key.point() };
    for point in [bent, Point::default()] {
        let hash = key_hash(&point);
        let challenge = challenge(&Point::default(), &hash, &message);
        let signature = Signature { key: point, challenge, s: Scalar::from(1) };
        assert_eq!(signature.nonce(), None);
        assert!(!verdict(Claim { name: hash.start(), message, signature: &signature }));
    }
    let zero = SecretKey::new(Scalar::default());
    assert!(!verdict(Claim { name: zero.name(), message, signature: &zero.sign(&message) }));
}

#[test]
fn v8_a_nonce_follows_from_the_key_and_the_whole_message() {
    let ((key, message), (other, [subject, rest])) = (signer(8), signer(9));
    assert_eq!(key.sign(&message), key.sign(&message));
    let others = [key.sign(&[subject, message[1]]), key.sign(&[message[0], rest])];
    for signature in others.into_iter().chain([other.sign(&message)]) {
        assert_ne!(signature.nonce(), key.sign(&message).nonce());
    }
}
