//! Two ways to hold coordinates in vector lanes, so that sums of points are written once for both.

use std::array::from_fn;

use p3_field::{Algebra, PackedValue, PrimeCharacteristicRing};

use crate::Element;
use crate::lanes::Lanes;
use crate::septic::Septic;

/// The lanes that a [`Spread`] gives to each value. The last is not used.
const SPREAD_LANES: usize = 8;

/// [`Self::COUNT`] values of the septic field, which are worked on together.
pub(crate) trait Coordinates: Copy {
    const COUNT: usize;

    fn gather<'a>(value: impl Fn(usize) -> &'a Septic) -> Self;
    fn get(&self, index: usize) -> Septic;
    fn plus(&self, other: &Self) -> Self;
    fn minus(&self, other: &Self) -> Self;
    fn scaled(&self, by: Element) -> Self;
    fn times(&self, other: &Self) -> Self;
    /// Zero for zero.
    fn inverse(&self) -> Self;

    #[inline(always)]
    fn twice(&self) -> Self {
        self.plus(self)
    }

    #[inline(always)]
    fn squared(&self) -> Self {
        self.times(self)
    }
}

/// A value in each lane: the least work for each, but no less for one than for all.
impl<R: Algebra<Element> + PackedValue<Value = Element>> Coordinates for Septic<R> {
    const COUNT: usize = R::WIDTH;

    fn gather<'a>(value: impl Fn(usize) -> &'a Septic) -> Self {
        let mut gathered = Self::new(|_| R::ZERO);
        for lane in 0..R::WIDTH {
            for (lanes, cell) in gathered.cells.iter_mut().zip(value(lane).cells) {
                lanes.as_slice_mut()[lane] = cell;
            }
        }
        gathered
    }

    fn get(&self, index: usize) -> Septic {
        Septic::new(|i| self.cells[i].as_slice()[index])
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        Septic::plus(self, other)
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        Septic::minus(self, other)
    }

    #[inline(always)]
    fn scaled(&self, by: Element) -> Self {
        Septic::scaled(self, &by.into())
    }

    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        Septic::times(self, other)
    }

    #[inline(always)]
    fn squared(&self) -> Self {
        self.squared_quickly()
    }

    fn inverse(&self) -> Self {
        Septic::inverse(self)
    }
}

/// A cell in each lane, so that one or two values fill a vector. Narrower vectors hold none.
#[derive(Clone, Copy)]
pub(crate) struct Spread(Lanes);

/// Builds each value's cell `$k` from the cells of that value, which begin at `$start`. The indexes
/// are all constants, so this compiles to a shuffle.
macro_rules! shuffled {
    (|$k:ident, $start:ident| $cell:expr) => {{
        let mut result = Lanes::ZERO;
        for $start in (0..Spread::COUNT).map(|value| value * SPREAD_LANES) {
            for $k in 0..SPREAD_LANES {
                result.as_slice_mut()[$start + $k] = $cell;
            }
        }
        result
    }};
}

impl Coordinates for Spread {
    const COUNT: usize = Lanes::WIDTH / SPREAD_LANES;

    fn gather<'a>(value: impl Fn(usize) -> &'a Septic) -> Self {
        let mut lanes = Lanes::ZERO;
        for (index, cells) in lanes.as_slice_mut().chunks_exact_mut(SPREAD_LANES).enumerate() {
            cells[..7].copy_from_slice(&value(index).cells);
        }
        Self(lanes)
    }

    fn get(&self, index: usize) -> Septic {
        Septic::new(|i| self.0.as_slice()[index * SPREAD_LANES + i])
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        Self(self.0 + other.0)
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        Self(self.0 - other.0)
    }

    #[inline(always)]
    fn scaled(&self, by: Element) -> Self {
        Self(self.0 * by)
    }

    /// [`Septic::times`], with its seven dot products side by side.
    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        let three = other.0.double() + other.0;
        let five = three + other.0.double();
        let [a, b, three, five] = [&self.0, &other.0, &three, &five].map(Lanes::as_slice);
        let wrapped = shuffled!(|m, at| if m == 0 { b[at] } else { five[at + 7 - m] })
            + shuffled!(|m, at| three[at + 6 - m.min(6)]);
        let w = wrapped.as_slice();
        macro_rules! dot_product {
            ($($i:literal)+) => { Lanes::dot_product(
                &[shuffled!(|_k, at| a[at]), $(shuffled!(|_k, at| a[at + $i])),+],
                &[other.0, $(shuffled!(|k, at| match k {
                    0 => five[at + 7 - $i],
                    ..=$i => w[at + $i - k],
                    _ => b[at + k - $i],
                })),+],
            ) };
        }
        Self(dot_product!(1 2 3 4 5 6))
    }

    fn inverse(&self) -> Self {
        let inverses: [_; Self::COUNT] = from_fn(|index| self.get(index).inverse());
        Self::gather(|index| &inverses[index])
    }
}
