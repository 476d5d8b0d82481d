//! The curve `y^2 = x^3 + 45x + 41z^3` over the [septic field](crate::septic) (rules V1 and V2).

use std::array::from_fn;

use p3_field::{PackedValue, PrimeCharacteristicRing};

use crate::encoding::tagged;
use crate::septic::Septic;
use crate::{Element, Elements};

/// The coefficient of `x`.
pub(crate) const LINEAR: u8 = 45;
/// The coefficient of `z^3`.
const CONSTANT: u8 = 41;

/// Any point but the neutral one. Nothing in the type says that it is on the curve.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Point<R = Element> {
    pub x: Septic<R>,
    pub y: Septic<R>,
}

impl<R: PrimeCharacteristicRing> Septic<R> {
    /// What `y^2` is at this `x`.
    pub fn curve_at(&self) -> Self {
        let mut square = self.squared();
        square.cells[0] += R::from_u8(LINEAR);
        let mut value = square.times(self);
        value.cells[3] += R::from_u8(CONSTANT);
        value
    }
}

impl<R: PrimeCharacteristicRing> Point<R> {
    /// The sum of this point and one at `other_x`, if the line through both has `slope`.
    #[inline]
    pub fn along(&self, slope: &Septic<R>, other_x: &Septic<R>) -> Self {
        let x = slope.squared().minus(&self.x).minus(other_x);
        Self { y: slope.times(&self.x.minus(&x)).minus(&self.y), x }
    }

    pub fn negated(&self) -> Self {
        Self { x: self.x.clone(), y: self.y.negated() }
    }
}

impl<R: PackedValue<Value = Element>> Point<R> {
    /// Puts a point in each lane.
    pub fn from_lanes<'a>(point: impl Fn(usize) -> &'a Point) -> Self {
        Self {
            x: Septic::new(|i| R::from_fn(|lane| point(lane).x.cells[i])),
            y: Septic::new(|i| R::from_fn(|lane| point(lane).y.cells[i])),
        }
    }

    pub fn lane(&self, lane: usize) -> Point {
        let [x, y] = [&self.x, &self.y].map(|it| Septic::new(|i| it.cells[i].as_slice()[lane]));
        Point { x, y }
    }
}

impl Point {
    /// Rule V2: a point whose logarithm nobody knows.
    pub fn named(name: &str) -> Self {
        let mut stream = blake3::Hasher::new().update(&tagged("veil/point", &name)).finalize_xof();
        loop {
            let x = Septic { cells: Elements::from_stream(&mut stream).0 };
            if let Some(y) = x.curve_at().root() {
                return Self { x, y };
            }
        }
    }

    pub fn is_on_curve(&self) -> bool {
        self.y.squared() == self.x.curve_at()
    }

    /// For building tables.
    ///
    /// # Panics
    /// If the two share their `x`.
    pub fn plus(&self, other: &Self) -> Self {
        let run = other.x.minus(&self.x);
        assert!(!run.is_zero(), "unrelated points differ in x");
        self.along(&other.y.minus(&self.y).times(&run.inverse()), &other.x)
    }

    /// This point times `2^count`. For building tables.
    pub fn doubled(&self, count: usize) -> Self {
        (0..count).fold(*self, |point, _| {
            let mut rise = point.x.squared().scaled(&Element::from_u8(3));
            rise.cells[0] += Element::from_u8(LINEAR);
            point.along(&rise.times(&point.y.twice().inverse()), &point.x)
        })
    }

    pub(crate) fn from_cells(Elements(cells): Elements<14>) -> Self {
        Self { x: Septic::new(|i| cells[i]), y: Septic::new(|i| cells[7 + i]) }
    }

    /// The coefficients of `x`, and then those of `y`.
    pub(crate) fn cells(&self) -> Elements<14> {
        Elements(from_fn(|i| if i < 7 { self.x.cells[i] } else { self.y.cells[i - 7] }))
    }
}
