//! Secret keys (rule V8). No branch and no address here depends on a secret.

use std::array::from_fn;
use std::sync::LazyLock;

use p3_field::PackedValue;
use zeroize::{Zeroize, Zeroizing};

use super::scalar::Scalar;
use super::scheme::{
    Message, NAME_CELLS, OFFSET, Signature, challenge, generator, key_hash, weight,
};
use crate::curve::{Jacobian, Point};
use crate::encoding::keyed_stream;
use crate::lanes::Lanes;
use crate::{Digest, Element, Elements, hidden_debug};

const DIGIT_BITS: usize = 5;
/// 44 would do, and 48 fill the lanes.
const PLACES: usize = 48;

/// The words of a point in each lane, by cell.
type Words = [[u32; Lanes::WIDTH]; 14];

/// For each run of places and each digit, what that digit adds at each of those places. Every term
/// has an offset of its own, and the last place's takes away the others.
static MULTIPLES: LazyLock<Vec<[Words; 1 << DIGIT_BITS]>> = LazyLock::new(|| {
    let doublings = |first, each| {
        std::iter::successors(Some(first), move |point: &Point| Some(point.doubled(each)))
    };
    let mut offsets = Vec::from_iter(doublings(*OFFSET, 1).take(PLACES - 1));
    offsets.push(offsets[1..].iter().fold(offsets[0], |sum, it| sum.plus(it)).negated());
    let steps = offsets.iter().zip(doublings(generator(), DIGIT_BITS));
    let terms = Vec::from_iter(steps.map(|(offset, step)| offset.run(&step, 1 << DIGIT_BITS)));
    let words = |terms: &[Vec<Point>]| {
        from_fn(|digit| {
            let points = Vec::from_iter(terms.iter().map(|place| place[digit].cells().words()));
            from_fn(|cell| from_fn(|lane| points[lane][cell]))
        })
    };
    terms.chunks(Lanes::WIDTH).map(words).collect()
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
    let first = Jacobian::of(&terms.next().expect("there are places"));
    let sums = terms.fold(first, |sums, terms| sums.plus(&terms));
    let sum = (0..Lanes::WIDTH.ilog2()).fold(sums, |sums, level| {
        let swap = |cell: Lanes| Lanes::from_fn(|lane| cell.as_slice()[lane ^ (1 << level)]);
        sums.plus_jacobian(&sums.map(swap))
    });
    sum.affine().lane(0)
}

/// Reads every entry, and keeps in each lane the one for that lane's digit.
fn select((entries, digits): (&[Words; 1 << DIGIT_BITS], &[u8; Lanes::WIDTH])) -> Point<Lanes> {
    let mut words = Zeroizing::new([[0; Lanes::WIDTH]; 14]);
    for (entry, digit) in entries.iter().zip(0..) {
        // Hidden from the optimizer, which could otherwise turn the masks into branches.
        let masks = std::hint::black_box(digits.map(|it| u32::from(it == digit).wrapping_neg()));
        for (kept, cell) in words.iter_mut().zip(entry) {
            *kept = from_fn(|lane| kept[lane] | cell[lane] & masks[lane]);
        }
    }
    Point::from_cells(|cell| Lanes::from_fn(|lane| Element::new(words[cell][lane])))
}
