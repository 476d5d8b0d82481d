//! What a row of the leg table gains under the fifth rules: the columns of a hidden signature, a note
//! of a line and a standing order, and the hashes over them. [`super::standing`] has the constraints.

use std::array::from_fn;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::schnorr::NAME_CELLS;
use veil_protocol::{LINE_LOCK_TAG, LINE_MARK};

use super::chain::Chain;
use super::fill_pad::FillPad;
use super::forest::{FILL_PAD_LEVEL, FILL_SECRET_LEVEL, Node};
use super::numbers::Word;
use crate::stark::F;
use crate::stark::columns::{Columns, Expression, columns};

pub const WIDTH: usize = <Line<F> as Columns<F>>::WIDTH;
/// The further hashes of a standing fill: its successor's lock and secret, and its pad.
pub const HASHES: usize = 3;

/// What follows the order's pad in the two hashes of rule O4.
const PAD_TAG: u8 = 0;
const SECRET_TAG: u8 = 1;

columns! {
    Line {
        /// A copy of the public column: the row is a short leg, or sends a made-up signature's message.
        is_signed: T,
        /// The name of the key that signs.
        signer: [T; NAME_CELLS],
        /// `m1`. The order's digest is `m0`.
        rest_of_message: [T; 8],
        /// The spent note is a note of a line.
        on_line: T,
        step: T,
        /// The spent note's.
        lock: [T; 8],
        stands: T,
        continues: T,
        /// The steps between this one and the order's last.
        steps_left: Word<T>,
        /// How far the order's last step is below the greatest.
        last_step_room: Word<T>,
        /// In a standing order, the inverse of a value that is zero if a part of the price is.
        price_inverse: T,
        successor_lock: [T; 8],
        /// All eight elements, of which five are a standing fill's successor's secret.
        successor_secret: [T; 8],
        pad: FillPad<T>,
    }
}

/// An order's `next`, as a standing order reads it.
pub struct Next<V> {
    pub trail: [V; 5],
    pub run: [V; 2],
    pub last_step: V,
}

impl<V: Copy> Next<V> {
    pub fn of(next: [V; 8]) -> Self {
        Self { trail: from_fn(|i| next[i]), run: [next[5], next[6]], last_step: next[7] }
    }
}

/// `when_set` if `flag` is 1, and `otherwise` if it is 0.
pub fn select<V: Copy, E: Expression<V>, const N: usize>(
    flag: V,
    when_set: [E; N],
    otherwise: [E; N],
) -> [E; N] {
    from_fn(|i| (when_set[i].clone() - otherwise[i].clone()) * flag + otherwise[i].clone())
}

impl<V: Copy> Line<V> {
    /// The two blocks whose hash is the lock of this line's note at `step`.
    pub fn lock_blocks<E: Expression<V>>(&self, trail: [V; 5], step: E) -> [[E; 8]; 2] {
        let signer = self.signer.map(E::from).into_iter();
        [block(trail.map(E::from)), block(signer.chain([E::from_u32(LINE_LOCK_TAG), step]))]
    }

    /// The origin of a standing fill's successor.
    pub fn successor_origin<E: Expression<V>>(&self, next: [V; 8]) -> [E; 8] {
        let cells = self.successor_secret[..5].iter().copied().chain(Next::of(next).run);
        block(cells.map(E::from).chain([E::from_u32(LINE_MARK)]))
    }

    /// Opens a standing fill's `successor_lock`, which is `node` of the successor's commitment.
    pub fn successor_lock_chain<E: Expression<V>>(&self, node: Node<E>, next: [V; 8]) -> Chain<E> {
        let [first, second] = self.lock_blocks(Next::of(next).trail, E::from(self.step) + F::ONE);
        Chain { root: node, first, blocks: vec![second] }
    }

    /// The hash of `source` that a standing fill's pad is cut from, if its order has `pad`.
    pub fn pad_chain<E: Expression<V>>(&self, row: V, pad: [V; 7], source: [E; 8]) -> Chain<E> {
        keyed(Node::root(FILL_PAD_LEVEL, E::from(row), self.pad.hash()), pad, PAD_TAG, source)
    }

    /// The hash that starts with its successor's secret.
    pub fn secret_chain<E: Expression<V>>(&self, row: V, pad: [V; 7]) -> Chain<E> {
        let root = Node::root(FILL_SECRET_LEVEL, E::from(row), self.successor_secret.map(E::from));
        keyed(root, pad, SECRET_TAG, self.successor_lock.map(E::from))
    }
}

fn keyed<V: Copy, E: Expression<V>>(
    root: Node<E>,
    pad: [V; 7],
    tag: u8,
    source: [E; 8],
) -> Chain<E> {
    let first = block(pad.map(E::from).into_iter().chain([E::from_u8(tag)]));
    Chain { root, first, blocks: vec![source] }
}

/// `elements`, and then zeros.
fn block<E: PrimeCharacteristicRing>(elements: impl IntoIterator<Item = E>) -> [E; 8] {
    let mut elements = elements.into_iter();
    from_fn(|_| elements.next().unwrap_or(E::ZERO))
}
