//! Checking signatures (rule V7), one in each vector lane. Everything here is public.

use std::array::from_fn;

use p3_field::{Algebra, PackedValue};

use super::scheme::{
    Claim, KEY_MARK, NONCE_MARK, OFFSET, RUNGS, Signature, TERMS, blocks, challenge, key_hash,
    nibble,
};
use crate::Element;
use crate::curve::{Jacobian, Point};
use crate::field::compress_lanes;
use crate::lanes::{Lanes, pack, unpack};

impl Signature {
    /// `R`. `None` if the key is not on the curve, or if `R` is neutral, which no proof can show.
    pub fn nonce(&self) -> Option<Point> {
        let nonce = nonces::<Element>(&[self]);
        (self.key.is_on_curve() && nonce.is_on_curve()).then_some(nonce)
    }
}

impl Claim<'_> {
    pub fn holds(&self) -> bool {
        let Self { name, message, signature } = self;
        let hash = key_hash(&signature.key);
        let fits = |nonce| challenge(&nonce, &hash, message) == signature.challenge;
        hash.start() == *name && signature.nonce().is_some_and(fits)
    }
}

/// [`Claim::holds`] for each. A bad signature makes no other cost more.
pub fn verdicts(claims: &[Claim]) -> Vec<bool> {
    let of_pack = |claims: &[Claim]| match claims {
        [only] => vec![only.holds()],
        _ => verdicts_in_lanes(claims),
    };
    claims.chunks(Lanes::WIDTH).flat_map(of_pack).collect()
}

fn verdicts_in_lanes(claims: &[Claim]) -> Vec<bool> {
    let signatures = Vec::from_iter(claims.iter().map(|claim| claim.signature));
    let hash = |point: &Point<Lanes>, mark| {
        let [x, y] = blocks(point, mark);
        compress_lanes(&x, &y)
    };
    let keys = hash(&Point::from_lanes(|lane| &in_lane(&signatures, lane).key), KEY_MARK);
    let nonces = nonces::<Lanes>(&signatures);
    let [subjects, rests] = from_fn(|i| pack(claims.iter().map(|claim| claim.message[i])));
    let challenges = ([keys, subjects, rests].iter())
        .fold(hash(&nonces, NONCE_MARK), |state, block| compress_lanes(&state, block));
    let holds = |(lane, Claim { name, signature, .. }): (usize, &Claim)| {
        signature.key.is_on_curve()
            && nonces.lane(lane).is_on_curve()
            && unpack(&keys, lane).start() == *name
            && unpack(&challenges, lane).start() == signature.challenge
    };
    claims.iter().enumerate().map(holds).collect()
}

/// Lanes past the last item repeat it.
fn in_lane<T>(items: &[T], lane: usize) -> &T {
    &items[lane.min(items.len() - 1)]
}

/// Each lane's `R`, by the rungs of the proof's ladder. It is zero where that would divide by zero.
fn nonces<R: Algebra<Element> + PackedValue<Value = Element>>(all: &[&Signature]) -> Point<R> {
    let key = Point::<R>::from_lanes(|lane| &in_lane(all, lane).key);
    let twice = Jacobian::of(&key).doubled();
    let odd = std::iter::successors(Some(Jacobian::of(&key)), |it| Some(it.plus_jacobian(&twice)));
    let odd = Jacobian::all_affine(&Vec::from_iter(odd.take(8)));
    // What four bits add: from -15 to 15 times the key.
    let multiples = Vec::from_iter((0..all.len()).map(|lane| {
        from_fn::<_, 16, _>(|nibble| match nibble {
            8.. => odd[nibble - 8].lane(lane),
            _ => odd[7 - nibble].lane(lane).negated(),
        })
    }));
    let digits = Vec::from_iter(all.iter().map(|signature| signature.digits()));

    let (mut sum, mut points) = (Jacobian::of(&Point::from_lanes(|_| &*OFFSET)), Vec::new());
    for rung in 0..RUNGS {
        points.clear();
        points.extend((0..all.len()).map(|i| {
            let multiple = &multiples[i][nibble(&all[i].challenge, rung)];
            [multiple, &TERMS[rung][usize::from(digits[i][rung])]]
        }));
        let [multiple, term] = from_fn(|i| Point::from_lanes(|lane| in_lane(&points, lane)[i]));
        sum = sum.doubled().doubled().doubled().doubled().plus(&multiple).plus(&term);
    }
    sum.affine()
}
