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

    /// The sum of each pair, for one inversion. Also returns a value that is zero at each index
    /// where any two share their `x`, and the sums there mean nothing.
    pub fn sums(pairs: &[[Self; 2]]) -> (Vec<Self>, C) {
        let mut runs = Vec::from_iter(pairs.iter().map(|[a, b]| b.x.minus(&a.x)));
        let product = invert_all(&mut runs);
        let sum = |([a, b], inverse): (&[Self; 2], &C)| {
            let slope = b.y.minus(&a.y).times(inverse);
            let x = slope.squared().minus(&a.x).minus(&b.x);
            Self { x, y: a.x.minus(&x).times(&slope).minus(&a.y) }
        };
        (pairs.iter().zip(&runs).map(sum).collect(), product)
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
        self.plus_alike(&scaled(&other.x, &other.y, &self.z)).0
    }

    pub fn plus_jacobian(&self, other: &Self) -> Self {
        let Affine { x, y } = scaled(&self.x, &self.y, &other.z);
        Self { x, y, z: self.z.times(&other.z) }.plus_alike(&scaled(&other.x, &other.y, &self.z)).0
    }

    /// Adds points with the same `z`. Also returns these points with the `z` of the sums.
    fn plus_alike(&self, other: &Affine<C>) -> (Self, Self) {
        let (run, rise) = (other.x.minus(&self.x), other.y.minus(&self.y));
        let square = run.squared();
        let (cube, old_x) = (square.times(&run), self.x.times(&square));
        let x = rise.squared().minus(&cube).minus(&old_x.twice());
        let (old_y, z) = (cube.times(&self.y), self.z.times(&run));
        let y = old_x.minus(&x).times(&rise).minus(&old_y);
        (Self { x, y, z }, Self { x: old_x, y: old_y, z })
    }

    /// Zero where `z` is, and that is not on the curve.
    pub fn affine(&self) -> Affine<C> {
        scaled(&self.x, &self.y, &self.z.inverse())
    }

    /// [`Self::affine`] for each, for one inversion. At an index where any is zero, all are.
    pub fn all_affine(points: &[Self]) -> Vec<Affine<C>> {
        let mut inverses = Vec::from_iter(points.iter().map(|point| point.z));
        invert_all(&mut inverses);
        points.iter().zip(&inverses).map(|(Self { x, y, .. }, by)| scaled(x, y, by)).collect()
    }

    /// These points times 1, 3, 5 and so on. At an index where any is undefined, all are zero.
    pub fn odd_multiples(points: Affine<C>, count: usize) -> Vec<Affine<C>> {
        // Each sum leaves the step with the sum's own `z`, which makes the next sum cheaper.
        let mut step = Self::of(points).doubled(1);
        let Affine { x, y } = scaled(&points.x, &points.y, &step.z);
        let mut multiples = vec![Self { x, y, z: step.z }];
        for last in 0..count - 1 {
            let Self { x, y, .. } = multiples[last];
            let sum;
            (sum, step) = step.plus_alike(&Affine { x, y });
            multiples.push(sum);
        }
        Self::all_affine(&multiples)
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

/// Inverts all of `values`, which are not none, for one inversion. Returns their product: at an
/// index where that is zero, so is every result.
fn invert_all<C: Coordinates>(values: &mut [C]) -> C {
    let mut products = values.to_vec();
    (1..products.len()).for_each(|i| products[i] = products[i].times(&products[i - 1]));
    let product = products.pop().expect("there are values");
    let mut rest = product.inverse();
    for (value, before) in values[1..].iter_mut().zip(&products).rev() {
        (*value, rest) = (before.times(&rest), value.times(&rest));
    }
    values[0] = rest;
    product
}
