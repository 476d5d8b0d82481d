//! Secret keys (rule V8). No branch and no address here depends on a secret.

use std::array::from_fn;
use std::sync::LazyLock;

use p3_field::{PackedValue, PrimeCharacteristicRing};
use zeroize::{Zeroize, Zeroizing};

use super::scalar::Scalar;
use super::scheme::{
    Message, NAME_CELLS, OFFSET, Signature, challenge, generator, key_hash, weight,
};
use crate::curve::Point;
use crate::encoding::keyed_stream;
use crate::jacobian::{Affine, Jacobian};
use crate::lanes::Lanes;
use crate::septic::Septic;
use crate::{Digest, Element, Elements, hidden_debug};

const DIGIT_BITS: usize = 5;
/// 44 would do, and 48 fill the lanes.
const PLACES: usize = 48;
const DIGITS: usize = 1 << DIGIT_BITS;

/// For each cell of a point and each digit, an element in each lane.
type Entries = [[Lanes; DIGITS]; 14];

/// For each run of places and each digit, what that digit adds at each of those places. Every term
/// has an offset of its own, and the last place's takes away the others.
static MULTIPLES: LazyLock<Vec<Entries>> = LazyLock::new(|| {
    let doublings = |first, each| {
        std::iter::successors(Some(first), move |point: &Point| Some(point.doubled(each)))
    };
    let mut offsets = Vec::from_iter(doublings(*OFFSET, 1).take(PLACES - 1));
    offsets.push(offsets[1..].iter().fold(offsets[0], |sum, it| sum.plus(it)).negated());
    let steps = offsets.iter().zip(doublings(generator(), DIGIT_BITS));
    let terms = Vec::from_iter(steps.map(|(offset, step)| offset.run(&step, DIGITS)));
    let entries = |terms: &[Vec<Point>]| {
        from_fn(|cell| from_fn(|digit| Lanes::from_fn(|lane| terms[lane][digit].cells().0[cell])))
    };
    terms.chunks(Lanes::WIDTH).map(entries).collect()
});

#[derive(Clone)]
pub struct SecretKey {
    scalar: Scalar,
    point: Point,
    hash: Digest,
}

hidden_debug!(SecretKey);

impl SecretKey {
    pub fn new(scalar: Scalar) -> Self {
        let point = times_generator(&scalar);
        Self { scalar, point, hash: key_hash(&point) }
    }

    pub fn scalar(&self) -> &Scalar {
        &self.scalar
    }

    pub fn point(&self) -> &Point {
        &self.point
    }

    pub fn name(&self) -> Elements<NAME_CELLS> {
        self.hash.start()
    }

    pub fn sign(&self, message: &Message) -> Signature {
        let bytes = Zeroizing::new(self.scalar.to_bytes());
        let nonce = Scalar::from_stream(&mut keyed_stream(&bytes, "veil/nonce", message));
        let nonce = Zeroizing::new(nonce);
        let challenge = challenge(&times_generator(&nonce), &self.hash, message);
        Signature { key: self.point, challenge, s: *nonce - weight(&challenge) * self.scalar }
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.scalar.zeroize();
    }
}

/// Each lane adds up its share of the digits' terms, and then the lanes are added in pairs. Zero
/// gives a point that is not on the curve, and so a key that signs nothing.
fn times_generator(scalar: &Scalar) -> Point {
    let digits = Zeroizing::new(scalar.digits::<PLACES>(DIGIT_BITS));
    let mut terms = MULTIPLES.iter().zip(digits.as_chunks().0).map(select);
    let first = Jacobian::of(terms.next().expect("there are places"));
    let sums = terms.fold(first, |sums, terms| sums.plus(&terms));
    let sum = (0..Lanes::WIDTH.ilog2()).fold(sums, |sums, level| {
        let swap = |cell: Lanes| Lanes::from_fn(|lane| cell.as_slice()[lane ^ (1 << level)]);
        sums.plus_jacobian(&sums.map(|it| Septic { cells: it.cells.map(swap) }))
    });
    sum.affine().get(0)
}

/// Multiplies every entry by zero or one, to keep in each lane the one for that lane's digit.
fn select((entries, digits): (&Entries, &[u8; Lanes::WIDTH])) -> Affine<Septic<Lanes>> {
    let is_zero = |difference: u8| Element::new(u32::from(difference).wrapping_sub(1) >> 31);
    let chosen: [Lanes; DIGITS] =
        from_fn(|digit| Lanes::from_fn(|lane| is_zero(digits[lane] ^ digit as u8)));
    // Hidden from the optimizer, which could otherwise branch on them.
    let chosen = std::hint::black_box(&chosen);
    let cell = |cell: usize| Lanes::dot_product(&entries[cell], chosen);
    Affine { x: Septic::new(cell), y: Septic::new(|i| cell(7 + i)) }
}
