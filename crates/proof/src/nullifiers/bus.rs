//! The messages that the tables exchange: tree nodes and leaves, each with its place.
//!
//! Counts need no bound. The soundness argument is linear, so it holds modulo the field's order,
//! and the counts that it ends with are public and far too small to wrap.

use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;

use crate::stark::{Builder, F};

/// The constraint group of every bus message.
pub(crate) const BALANCE: &str = "buses";

const NODES: &str = "nullifier nodes";
const LEAVES: &str = "nullifier leaves";

/// Each proof follows two copies of the parent tree. The signature statement opens trees of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tree {
    /// Takes the inserts and becomes the new tree.
    Real = 0,
    /// Has the leaf of each void exit changed, to show that it was there, and is then thrown away.
    Scratch = 1,
    Link = 2,
    /// Has the hash of each signer's key side by side.
    Key = 3,
    /// Has each signer's challenge side by side.
    Challenge = 4,
}

/// Where a node is. Leaves are at level 0.
///
/// An index can outgrow a field element, so `path` holds its even bits and its odd bits apart.
/// Going down a level then swaps the two and appends a bit, which needs no selector.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place<T> {
    pub tree: T,
    pub level: T,
    pub path: [T; 2],
}

impl Place<F> {
    pub(crate) fn new(tree: Tree, level: u32, index: u64) -> Self {
        Self { tree: F::from_u8(tree as u8), level: F::from_u32(level), path: path(index) }
    }
}

impl<T> Place<T> {
    pub(crate) fn from_cells([tree, level, even, odd]: [T; 4]) -> Self {
        Self { tree, level, path: [even, odd] }
    }

    pub(crate) fn cells(self) -> [T; 4] {
        let [even, odd] = self.path;
        [self.tree, self.level, even, odd]
    }

    pub(crate) fn lift<E>(self) -> Place<E>
    where
        T: Into<E>,
    {
        Place::from_cells(self.cells().map(Into::into))
    }
}

impl<E: PrimeCharacteristicRing> Place<E> {
    pub(crate) fn child(&self, is_right: bool) -> Self {
        let [even, odd] = &self.path;
        Self {
            tree: self.tree.clone(),
            level: self.level.clone() - E::ONE,
            path: [odd.double() + E::from_bool(is_right), even.clone()],
        }
    }
}

/// The even bits and the odd bits of an index.
pub(crate) fn path(index: u64) -> [F; 2] {
    let every_other_bit = |bits: u64| (0..32).map(|i| (bits >> (2 * i) & 1) << i).sum();
    [index, index >> 1].map(|bits| F::from_u64(every_other_bit(bits)))
}

/// Puts a node on its bus `count` times, or takes it off if `count` is negative.
pub(crate) fn node<B: Builder>(
    builder: &mut B,
    place: Place<B::Expr>,
    digest: [impl Into<B::Expr>; 8],
    count: B::Expr,
) {
    let fields = place.cells().into_iter().chain(digest.map(Into::into));
    builder.push_interaction(NODES, fields, Count::provided(count));
}

/// As [`node`], for what a leaf holds. Its two keys travel together, so neither can be swapped.
pub(crate) fn leaf<B: Builder>(
    builder: &mut B,
    tree: B::Var,
    path: [B::Var; 2],
    [key, next]: [[impl Into<B::Expr>; 8]; 2],
    count: B::Expr,
) {
    let place = [tree, path[0], path[1]].map(Into::into);
    let fields = place.into_iter().chain(key.map(Into::into)).chain(next.map(Into::into));
    builder.push_interaction(LEAVES, fields, Count::provided(count));
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeField64;

    use super::*;

    #[test]
    fn walking_down_from_the_root_reaches_the_place_of_the_index() {
        for index in [0, 1, 0b1011, F::ORDER_U64, (1 << 40) - 1] {
            let root = Place::new(Tree::Real, 40, 0);
            let leaf = (0..40).rev().fold(root, |place, bit| place.child(index >> bit & 1 == 1));
            assert_eq!(leaf.cells(), Place::new(Tree::Real, 0, index).cells());
        }
    }

    #[test]
    fn indexes_that_are_one_field_element_have_different_places() {
        assert_ne!(path(5), path(5 + F::ORDER_U64));
    }
}
