//! The field of `p^7` elements, with `z^7 = 3z + 5` (rule V1).
//!
//! The arithmetic is generic, so one formula serves single cells, vector lanes and constraints. No
//! step of it depends on a value.

use std::array::from_fn;
use std::sync::LazyLock;

use p3_field::{Algebra, Field, PrimeCharacteristicRing, PrimeField32};

use crate::Element;

/// Row `k` gives cell `k` of an element's `p`th power.
static FROBENIUS: LazyLock<[[Element; 7]; 7]> = LazyLock::new(|| {
    let image = |i| Septic::new(|k| Element::from_bool(k == i)).power(Element::ORDER_U32).cells;
    let images: [_; 7] = from_fn(image);
    from_fn(|k| from_fn(|i| images[i][k]))
});

/// The coefficients of `1, z, ..., z^6`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Septic<R = Element> {
    pub cells: [R; 7],
}

impl<R> Septic<R> {
    #[inline(always)]
    pub fn new(cell: impl FnMut(usize) -> R) -> Self {
        Self { cells: from_fn(cell) }
    }
}

impl<R: PrimeCharacteristicRing> Septic<R> {
    pub fn one() -> Self {
        Self::new(|i| R::from_bool(i == 0))
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Self {
        Self::new(|i| self.cells[i].clone() + other.cells[i].clone())
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Self {
        Self::new(|i| self.cells[i].clone() - other.cells[i].clone())
    }

    #[inline(always)]
    pub fn negated(&self) -> Self {
        Self::new(|i| -self.cells[i].clone())
    }

    #[inline(always)]
    pub fn twice(&self) -> Self {
        Self::new(|i| self.cells[i].double())
    }

    #[inline(always)]
    pub fn scaled(&self, by: &R) -> Self {
        Self::new(|i| self.cells[i].clone() * by.clone())
    }

    /// Seven dot products, with the reduction folded into `other`'s side.
    #[inline]
    pub fn times(&self, other: &Self) -> Self {
        let b = &other.cells;
        let three: [R; 7] = from_fn(|i| b[i].double() + b[i].clone());
        let five: [R; 7] = from_fn(|i| three[i].clone() + b[i].double());
        let w: [R; 6] = from_fn(|m| match m {
            0 => b[0].clone() + three[6].clone(),
            _ => five[7 - m].clone() + three[6 - m].clone(),
        });
        macro_rules! cell {
            ($($factor:expr),+) => { R::dot_product(&self.cells, &[$($factor.clone()),+]) };
        }
        let cells = [
            cell!(b[0], five[6], five[5], five[4], five[3], five[2], five[1]),
            cell!(b[1], w[0], w[1], w[2], w[3], w[4], w[5]),
            cell!(b[2], b[1], w[0], w[1], w[2], w[3], w[4]),
            cell!(b[3], b[2], b[1], w[0], w[1], w[2], w[3]),
            cell!(b[4], b[3], b[2], b[1], w[0], w[1], w[2]),
            cell!(b[5], b[4], b[3], b[2], b[1], w[0], w[1]),
            cell!(b[6], b[5], b[4], b[3], b[2], b[1], w[0]),
        ];
        Self { cells }
    }

    #[inline(always)]
    pub fn squared(&self) -> Self {
        self.times(self)
    }

    fn power(&self, exponent: u32) -> Self {
        (0..u32::BITS).rev().fold(Self::one(), |result, bit| {
            if exponent >> bit & 1 == 1 { result.squared().times(self) } else { result.squared() }
        })
    }
}

impl<R: Algebra<Element> + Copy> Septic<R> {
    /// [`Self::squared`] in 30 products and not 49. The circuits' constraints keep to the other.
    #[inline]
    pub(crate) fn squared_quickly(&self) -> Self {
        let a = &self.cells;
        let two: [R; 7] = from_fn(|i| a[i].double());
        let three: [R; 7] = from_fn(|i| two[i] + a[i]);
        let five = |i: usize| three[i] + two[i];
        // What a product with `a[i]` and one with `a[i - 1]` leave in one cell once they wrap.
        let w = |i: usize| five(i) + three[i - 1];
        macro_rules! cell {
            ($($left:expr, $right:expr);+) => { R::dot_product(&[$($left),+], &[$($right),+]) };
        }
        let cells = [
            cell!(a[0], a[0]; two[4], five(3); two[5], five(2); two[6], five(1)),
            cell!(two[0], a[1]; a[4], w(4) + three[3]; two[5], w(3); two[6], w(2)),
            cell!(two[0], a[2]; a[1], a[1]; a[4], three[4]; two[5], w(4); two[6], w(3)),
            cell!(two[0], a[3]; two[1], a[2]; a[5], w(5) + three[4]; two[6], w(4)),
            cell!(two[0], a[4]; two[1], a[3]; a[2], a[2]; a[5], three[5]; two[6], w(5)),
            cell!(two[0], a[5]; two[1], a[4]; two[2], a[3]; a[6], w(6) + three[5]),
            cell!(two[1], a[5]; two[2], a[4]; a[3], a[3]; a[6], three[6] + two[0]),
        ];
        Self { cells }
    }

    fn frobenius(&self) -> Self {
        Self::new(|k| R::dot_product(&self.cells, &FROBENIUS[k].map(R::from)))
    }

    /// This element to the power of `p + p^3 + p^5`.
    fn odd_conjugates(&self) -> Self {
        let first = self.frobenius();
        let third = first.frobenius().frobenius();
        first.times(&third).times(&third.frobenius().frobenius())
    }

    /// The product of the six other conjugates, and its product with this one.
    fn conjugates_and_norm(&self) -> (Self, R) {
        let conjugates = self.times(&self.frobenius()).odd_conjugates();
        (conjugates, self.times(&conjugates).cells[0])
    }

    /// Zero for zero.
    pub fn inverse(&self) -> Self {
        let (conjugates, norm) = self.conjugates_and_norm();
        conjugates.scaled(&norm.exp_u64(u64::from(Element::ORDER_U32) - 2))
    }

    /// Inverts all of `values` for one inversion. Returns their product: if that is zero, so is
    /// every result.
    pub fn invert_all(values: &mut [Self], scratch: &mut Vec<Self>) -> Self {
        scratch.clear();
        let product = values.iter().fold(Self::one(), |product, value| {
            scratch.push(product);
            product.times(value)
        });
        let mut rest = product.inverse();
        for (value, before) in values.iter_mut().zip(scratch).rev() {
            (*value, rest) = (rest.times(before), rest.times(value));
        }
        product
    }
}

impl Septic {
    pub fn is_zero(&self) -> bool {
        self.cells == [Element::ZERO; 7]
    }

    /// The square root whose first cell is even. Only for public values.
    pub(crate) fn root(&self) -> Option<Self> {
        let of_norm = self.conjugates_and_norm().1.try_sqrt()?.try_inverse()?;
        // The square of this product is the element times its norm.
        let product = self.times(&self.power(Element::ORDER_U32.div_ceil(2)).odd_conjugates());
        let root = product.scaled(&of_norm);
        Some(if root.cells[0].as_canonical_u32().is_multiple_of(2) { root } else { root.negated() })
    }
}
