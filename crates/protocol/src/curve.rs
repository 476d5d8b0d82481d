//! The curve `y^2 = x^3 + 45x + 41z^3` over the [septic field](crate::septic) (rules V1 and V2).

use std::array::from_fn;

use p3_field::{Algebra, PackedValue, PrimeCharacteristicRing};

use crate::encoding::tagged;
use crate::septic::Septic;
use crate::{Element, Elements};

/// The coefficient of `x`.
const LINEAR: u8 = 45;
/// The coefficient of `z^3`.
const CONSTANT: u8 = 41;

/// Any point but the neutral one. Nothing in the type says that it is on the curve.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Point<R = Element> {
    pub x: Septic<R>,
    pub y: Septic<R>,
}

/// A point as `(x z^2, y z^3, z)`. Adding two points that share their `x` makes `z` zero for good,
/// so a sum that meets such a case gives no point at all, and never a wrong one.
#[derive(Clone, Copy)]
pub(crate) struct Jacobian<R = Element> {
    x: Septic<R>,
    y: Septic<R>,
    z: Septic<R>,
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

    /// This point times `2^count`.
    pub fn doubled(&self, count: usize) -> Self {
        (0..count).fold(Jacobian::of(self), |point, _| point.doubled()).affine()
    }

    /// `count` points that start at this one, and go up by `step`.
    pub(crate) fn run(&self, step: &Self, count: usize) -> Vec<Self> {
        let points = std::iter::successors(Some(Jacobian::of(self)), |it| Some(it.plus(step)));
        Jacobian::all_affine(&Vec::from_iter(points.take(count)))
    }

    pub(crate) fn cells(&self) -> Elements<14> {
        Elements(from_fn(|i| if i < 7 { self.x.cells[i] } else { self.y.cells[i - 7] }))
    }
}

impl<R> Point<R> {
    /// `x` is cells 0 to 6, and `y` the rest.
    pub(crate) fn from_cells(cell: impl Fn(usize) -> R) -> Self {
        Self { x: Septic::new(&cell), y: Septic::new(|i| cell(7 + i)) }
    }
}

impl<R: Algebra<Element> + Copy> Jacobian<R> {
    pub fn of(point: &Point<R>) -> Self {
        Self { x: point.x, y: point.y, z: Septic::one() }
    }

    pub fn map(&self, cell: impl Fn(R) -> R) -> Self {
        let [x, y, z] = [self.x, self.y, self.z].map(|it| Septic { cells: it.cells.map(&cell) });
        Self { x, y, z }
    }

    pub fn doubled(&self) -> Self {
        let (xx, yy) = (self.x.squared(), self.y.squared().twice());
        let linear = self.z.squared().squared().scaled(&R::from_u8(LINEAR));
        let rise = xx.twice().plus(&xx).plus(&linear);
        let old_x = self.x.times(&yy).twice();
        let x = rise.squared().minus(&old_x.twice());
        let y = rise.times(&old_x.minus(&x)).minus(&yy.squared().twice());
        Self { x, y, z: self.y.times(&self.z).twice() }
    }

    pub fn plus(&self, other: &Point<R>) -> Self {
        let zz = self.z.squared();
        self.plus_alike(other.x.times(&zz), other.y.times(&zz.times(&self.z)))
    }

    pub fn plus_jacobian(&self, other: &Self) -> Self {
        let (Point { x, y }, theirs) = (self.scaled(&other.z), other.scaled(&self.z));
        Self { x, y, z: self.z.times(&other.z) }.plus_alike(theirs.x, theirs.y)
    }

    /// Adds a point with the same `z`.
    fn plus_alike(&self, x: Septic<R>, y: Septic<R>) -> Self {
        let (run, rise) = (x.minus(&self.x), y.minus(&self.y));
        let square = run.squared();
        let (cube, old_x) = (square.times(&run), square.times(&self.x));
        let x = rise.squared().minus(&cube).minus(&old_x.twice());
        let y = rise.times(&old_x.minus(&x)).minus(&self.y.times(&cube));
        Self { x, y, z: self.z.times(&run) }
    }

    /// All zero if `z` is, and that is not on the curve.
    pub fn affine(&self) -> Point<R> {
        self.scaled(&self.z.inverse())
    }

    /// [`Self::affine`] for each. In a lane where any is zero, all are.
    pub fn all_affine(points: &[Self]) -> Vec<Point<R>> {
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z));
        Septic::invert_all(&mut inverses, &mut Vec::new());
        points.iter().zip(&inverses).map(|(point, inverse)| point.scaled(inverse)).collect()
    }

    fn scaled(&self, by: &Septic<R>) -> Point<R> {
        let square = by.squared();
        Point { x: self.x.times(&square), y: self.y.times(&square.times(by)) }
    }
}
