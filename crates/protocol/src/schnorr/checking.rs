//! Checking signatures (rule V7), side by side in vector lanes. Everything here is public.

use std::array::from_fn;

use p3_field::PackedValue;

use super::scheme::{Claim, KEY_MARK, NONCE_MARK, OFFSET, Signature, TERMS, blocks, nibble};
use crate::coordinates::{Coordinates, Spread};
use crate::curve::Point;
use crate::field::compress_lanes;
use crate::jacobian::{Affine, Jacobian};
use crate::lanes::{Lanes, pack, unpack};
use crate::septic::Septic;

/// Signatures cost less spread over the lanes, while they take no more than this many turns.
const SPREAD_TURNS_MAX: usize = 3;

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
    let key = Jacobian::<C>::of(Affine::gather(|index| &in_lane(all, index).key));
    let twice = key.doubled(1);
    let odd = std::iter::successors(Some(key), |it| Some(it.plus_jacobian(&twice)));
    let odd = Jacobian::all_affine(&Vec::from_iter(odd.take(8)));
    // What four bits add: from -15 to 15 times the key.
    let multiples = Vec::from_iter((0..all.len()).map(|index| {
        from_fn::<_, 16, _>(|nibble| match nibble {
            8.. => odd[nibble - 8].get(index),
            _ => odd[7 - nibble].get(index).negated(),
        })
    }));
    let digits = Vec::from_iter(all.iter().map(|signature| signature.digits()));

    let (mut sum, mut points) = (Jacobian::<C>::of(Affine::gather(|_| &*OFFSET)), Vec::new());
    for (rung, terms) in TERMS.iter().enumerate() {
        points.clear();
        points.extend((0..all.len()).map(|i| {
            [&multiples[i][nibble(&all[i].challenge, rung)], &terms[usize::from(digits[i][rung])]]
        }));
        let [multiple, term] = from_fn(|i| Affine::gather(|index| in_lane(&points, index)[i]));
        sum = sum.doubled(4).plus(&multiple).plus(&term);
    }
    let nonces = sum.affine();
    (0..all.len()).map(|index| nonces.get(index)).collect()
}
