//! What signers, checkers and the circuit share: the fixed points, the hashes and the signature.

use std::array::from_fn;
use std::sync::LazyLock;

use p3_field::{Algebra, PrimeField32};

use super::scalar::Scalar;
use crate::curve::Point;
use crate::field::{compress, compress_chain};
use crate::{Digest, Element, Elements};

/// The steps of a check, one for each bit of an element.
pub const RUNGS: usize = 31;
/// The bits of `s` that each rung adds. All rungs together add 217.
pub const DIGIT_BITS: usize = 7;
/// The elements of a key's hash that name it.
pub const NAME_CELLS: usize = 5;

pub const KEY_MARK: u8 = 2;
pub const NONCE_MARK: u8 = 3;

/// Every sum starts here, so that no addition meets two equal points unless a logarithm is known.
pub static OFFSET: LazyLock<Point> = LazyLock::new(|| Point::named("offset"));

/// What each rung adds for each digit of `s`. Later rungs double it into its place, and the last
/// takes away all the offsets.
pub static TERMS: LazyLock<Vec<Vec<Point>>> = LazyLock::new(|| {
    let offsets = (1..RUNGS).fold(*OFFSET, |sum, _| sum.doubled(4).plus(&OFFSET)).doubled(4);
    let steps = std::iter::successors(Some(base()), |step| Some(step.doubled(DIGIT_BITS + 4)));
    let terms = |(rung, step)| {
        let first = if rung + 1 < RUNGS { *OFFSET } else { offsets.negated() };
        first.run(&step, 1 << DIGIT_BITS)
    };
    (0..RUNGS).zip(steps).map(terms).collect()
});

/// An order's whole digest or zero, and then a hash of the domain and of all else that is signed.
pub type Message = [Digest; 2];

/// A signature, with the whole key, of which a note holds only the name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Signature {
    pub key: Point,
    pub challenge: Elements<4>,
    pub s: Scalar,
}

/// That the key with this name signed this message.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub name: Elements<NAME_CELLS>,
    pub message: Message,
    pub signature: &'a Signature,
}

impl Signature {
    /// The digit of `s` that each rung adds.
    pub fn digits(&self) -> [u8; RUNGS] {
        self.s.digits(DIGIT_BITS)
    }
}

fn base() -> Point {
    Point::named("generator")
}

/// Rule V2. It is what the first rung's doublings make of its step.
pub(super) fn generator() -> Point {
    base().doubled(4 * (RUNGS - 1))
}

/// A point as the two blocks that are hashed. `mark` tells a key from a nonce.
pub fn blocks<E: Algebra<Element>>(point: &Point<E>, mark: u8) -> [[E; 8]; 2] {
    [(&point.x, mark), (&point.y, 0)].map(|(coordinate, last)| {
        from_fn(|i| coordinate.cells.get(i).cloned().unwrap_or_else(|| E::from_u8(last)))
    })
}

fn hash(point: &Point, mark: u8) -> Digest {
    let [x, y] = blocks(point, mark).map(Elements);
    compress(&x, &y)
}

/// Rule V3. It starts with the key's name.
pub fn key_hash(key: &Point) -> Digest {
    hash(key, KEY_MARK)
}

/// Rule V5.
pub fn challenge(nonce: &Point, key_hash: &Digest, [subject, rest]: &Message) -> Elements<4> {
    compress_chain(hash(nonce, NONCE_MARK), &[*key_hash, *subject, *rest]).start()
}

/// The four bits of the challenge that a rung uses. Each adds the key if set, or else subtracts it.
pub fn bits(challenge: &Elements<4>, rung: usize) -> [u32; 4] {
    challenge.0.map(|element| element.as_canonical_u32() >> (RUNGS - 1 - rung) & 1)
}

/// Each rung's bits as a number, with the first as the most significant.
pub(super) fn nibbles(challenge: &Elements<4>) -> [u8; RUNGS] {
    from_fn(|rung| bits(challenge, rung).into_iter().fold(0, |value, bit| value << 1 | bit as u8))
}

/// Rule V6: the multiple of the key that all the rungs add up to.
pub(super) fn weight(challenge: &Elements<4>) -> Scalar {
    let woven = nibbles(challenge).into_iter().fold(0, |sum, nibble| 16 * sum + u128::from(nibble));
    Scalar::from(2 * woven + 1) - Scalar::from(1 << (4 * RUNGS))
}
