//! Sums of points that need no inversion until the end.
//!
//! A product prepares its second factor, so a value that is used again goes second.

use p3_field::PrimeCharacteristicRing;

use crate::Element;
use crate::coordinates::Coordinates;
use crate::curve::{LINEAR, Point};
use crate::septic::Septic;

/// As many points as `C` has values.
#[derive(Clone, Copy)]
pub(crate) struct Affine<C> {
    pub x: C,
    pub y: C,
}

/// Points as `(x z^2, y z^3, z)`. Adding two points that share their `x` makes `z` zero for good,
/// so a sum that meets such a case gives no point at all, and never a wrong one.
#[derive(Clone, Copy)]
pub(crate) struct Jacobian<C> {
    x: C,
    y: C,
    z: C,
}

impl<C: Coordinates> Affine<C> {
    pub fn gather<'a>(point: impl Fn(usize) -> &'a Point) -> Self {
        Self { x: C::gather(|index| &point(index).x), y: C::gather(|index| &point(index).y) }
    }

    pub fn get(&self, index: usize) -> Point {
        Point { x: self.x.get(index), y: self.y.get(index) }
    }
}

impl<C: Coordinates> Jacobian<C> {
    pub fn of(Affine { x, y }: Affine<C>) -> Self {
        let one = Septic::one();
        Self { x, y, z: C::gather(|_| &one) }
    }

    pub fn map<D>(&self, coordinate: impl Fn(&C) -> D) -> Jacobian<D> {
        Jacobian { x: coordinate(&self.x), y: coordinate(&self.y), z: coordinate(&self.z) }
    }

    /// These points times `2^count`.
    pub fn doubled(&self, count: usize) -> Self {
        let Self { mut x, mut y, mut z } = *self;
        // The curve's linear coefficient times z^4, which is cheaper to keep up than to work out.
        let mut linear = z.squared().squared().scaled(Element::from_u8(LINEAR));
        for left in (0..count).rev() {
            let (xx, yy) = (x.squared(), y.squared().twice());
            let rise = xx.twice().plus(&xx).plus(&linear);
            let (old_x, old_y) = (yy.times(&x).twice(), yy.squared().twice());
            z = z.times(&y).twice();
            x = rise.squared().minus(&old_x.twice());
            y = old_x.minus(&x).times(&rise).minus(&old_y);
            if left > 0 {
                linear = old_y.times(&linear).twice();
            }
        }
        Self { x, y, z }
    }

    pub fn plus(&self, other: &Affine<C>) -> Self {
        self.plus_alike(&scaled(&other.x, &other.y, &self.z))
    }

    pub fn plus_jacobian(&self, other: &Self) -> Self {
        let Affine { x, y } = scaled(&self.x, &self.y, &other.z);
        Self { x, y, z: self.z.times(&other.z) }.plus_alike(&scaled(&other.x, &other.y, &self.z))
    }

    /// Adds points with the same `z`.
    fn plus_alike(&self, other: &Affine<C>) -> Self {
        let (run, rise) = (other.x.minus(&self.x), other.y.minus(&self.y));
        let square = run.squared();
        let (cube, old_x) = (square.times(&run), self.x.times(&square));
        let x = rise.squared().minus(&cube).minus(&old_x.twice());
        let y = old_x.minus(&x).times(&rise).minus(&cube.times(&self.y));
        Self { x, y, z: self.z.times(&run) }
    }

    /// Zero where `z` is, and that is not on the curve.
    pub fn affine(&self) -> Affine<C> {
        scaled(&self.x, &self.y, &self.z.inverse())
    }

    /// [`Self::affine`] for each, for one inversion. At an index where any is zero, all are.
    pub fn all_affine(points: &[Self]) -> Vec<Affine<C>> {
        let mut products = Vec::from_iter(points.iter().map(|point| point.z));
        (1..products.len()).for_each(|i| products[i] = products[i].times(&products[i - 1]));
        let Some(mut rest) = products.pop().map(|all| all.inverse()) else { return Vec::new() };
        let mut affine = Vec::from_iter(points.iter().rev().map(|Self { x, y, z }| {
            let inverse = products.pop().map_or(rest, |before| rest.times(&before));
            rest = rest.times(z);
            scaled(x, y, &inverse)
        }));
        affine.reverse();
        affine
    }
}

impl Point {
    /// `count` points that start at this one, and go up by `step`.
    pub(crate) fn run(&self, step: &Self, count: usize) -> Vec<Self> {
        let [first, step] = [self, step].map(|point| Affine::<Septic>::gather(|_| point));
        let points = std::iter::successors(Some(Jacobian::of(first)), |it| Some(it.plus(&step)));
        let points = Jacobian::all_affine(&Vec::from_iter(points.take(count)));
        points.iter().map(|point| point.get(0)).collect()
    }
}

#[inline]
fn scaled<C: Coordinates>(x: &C, y: &C, by: &C) -> Affine<C> {
    let square = by.squared();
    Affine { x: square.times(x), y: square.times(by).times(y) }
}
