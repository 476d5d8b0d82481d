//! Checking signatures (rule V7), side by side in vector lanes. Everything here is public.

use std::array::from_fn;

use p3_field::PackedValue;

use super::scheme::{Claim, KEY_MARK, NONCE_MARK, OFFSET, Signature, TERMS, blocks, nibbles};
use crate::coordinates::{Coordinates, Spread};
use crate::curve::Point;
use crate::field::compress_lanes;
use crate::jacobian::{Affine, Jacobian};
use crate::lanes::{Lanes, pack, unpack};
use crate::septic::Septic;

/// Signatures cost less spread over the lanes, while they take no more than this many turns.
const SPREAD_TURNS_MAX: usize = 2;

impl Signature {
    /// `R`. `None` if the key is not on the curve, or if `R` is neutral, which no proof can show.
    pub fn nonce(&self) -> Option<Point> {
        Some(nonces(&[self])[0]).filter(|nonce| self.key.is_on_curve() && nonce.is_on_curve())
    }
}

impl Claim<'_> {
    pub fn holds(&self) -> bool {
        verdicts_of_pack(std::slice::from_ref(self))[0]
    }
}

/// [`Claim::holds`] for each. A bad signature makes no other cost more.
pub fn verdicts(claims: &[Claim]) -> Vec<bool> {
    claims.chunks(Lanes::WIDTH).flat_map(verdicts_of_pack).collect()
}

fn verdicts_of_pack(claims: &[Claim]) -> Vec<bool> {
    let signatures = Vec::from_iter(claims.iter().map(|claim| claim.signature));
    let hash = |point: Point<Lanes>, mark| {
        let [x, y] = blocks(&point, mark);
        compress_lanes(&x, &y)
    };
    let keys = hash(Point::from_lanes(|lane| &in_lane(&signatures, lane).key), KEY_MARK);
    let nonces = nonces(&signatures);
    let first = hash(Point::from_lanes(|lane| in_lane(&nonces, lane)), NONCE_MARK);
    let [subjects, rests] = from_fn(|i| pack(claims.iter().map(|claim| claim.message[i])));
    let challenges =
        [keys, subjects, rests].iter().fold(first, |state, block| compress_lanes(&state, block));
    let holds = |(lane, Claim { name, signature, .. }): (usize, &Claim)| {
        signature.key.is_on_curve()
            && nonces[lane].is_on_curve()
            && unpack(&keys, lane).start() == *name
            && unpack(&challenges, lane).start() == signature.challenge
    };
    claims.iter().enumerate().map(holds).collect()
}

/// Lanes past the last item repeat it.
fn in_lane<T>(items: &[T], lane: usize) -> &T {
    &items[lane.min(items.len() - 1)]
}

/// The `R` of as many signatures as there are lanes, or zero where an addition is undefined.
fn nonces(signatures: &[&Signature]) -> Vec<Point> {
    match signatures.len() <= SPREAD_TURNS_MAX * Spread::COUNT {
        true => signatures.chunks(Spread::COUNT).flat_map(climb::<Spread>).collect(),
        false => climb::<Septic<Lanes>>(signatures),
    }
}

/// Takes the same rungs as the proof's ladder, and so adds the same offsets.
fn climb<C: Coordinates>(all: &[&Signature]) -> Vec<Point> {
    let odd = Jacobian::<C>::odd_multiples(Affine::gather(|index| &in_lane(all, index).key), 8);
    // What four bits add: from -15 to 15 times the key.
    let multiples = Vec::from_iter((0..all.len()).map(|index| {
        from_fn::<_, 16, _>(|nibble| match nibble {
            8.. => odd[nibble - 8].get(index),
            _ => odd[7 - nibble].get(index).negated(),
        })
    }));
    let picks = Vec::from_iter(all.iter().map(|it| (nibbles(&it.challenge), it.digits())));
    let pair = |(rung, terms): (usize, &Vec<Point>)| {
        let multiple = |i| &in_lane(&multiples, i)[usize::from(in_lane(&picks, i).0[rung])];
        let term = |i| &terms[usize::from(in_lane(&picks, i).1[rung])];
        [Affine::<C>::gather(multiple), Affine::gather(term)]
    };
    // What a rung adds does not depend on the rungs before it, so all share one inversion.
    let (added, runs) = Affine::sums(&Vec::from_iter(TERMS.iter().enumerate().map(pair)));

    let start = Jacobian::of(Affine::gather(|_| &*OFFSET));
    let nonces = added.iter().fold(start, |sum, added| sum.doubled(4).plus(added)).affine();
    let nonce = |i| if runs.get(i).is_zero() { Point::default() } else { nonces.get(i) };
    (0..all.len()).map(nonce).collect()
}
