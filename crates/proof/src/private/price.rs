//! Rule L5: `get * price.give - give * price.get >= 0`, by long multiplication in 13-bit limbs.

use std::iter::Sum;
use std::ops::{Mul, Sub};

use p3_field::PrimeCharacteristicRing;
use veil_protocol::Price;

use super::numbers::{Amount, LIMB_BITS, Short, Word, check_limb, limbs_of, shifted, split};
use crate::stark::columns::{array_of, columns};
use crate::stark::{Builder, F};

/// A place of either product is below 4 * 2^26, so a carry lies within 2^15 of zero, and both
/// sides of a place's equation stay below 2^30.
const CARRY_OFFSET: i32 = 1 << 15;

columns! {
    /// One place of the difference.
    Place {
        digit: T,
        /// What goes to the next place, plus [`CARRY_OFFSET`].
        carry: Short<T>,
    }
}

array_of!(Place<T>);

columns! {
    /// An order's limit price, and by how much a fill beats it.
    PriceCheck {
        give: Amount<T>,
        get: Amount<T>,
        places: [Place<T>; 8],
        /// The rest of the difference. It would be negative at a worse price.
        top: Word<T>,
    }
}

/// Place `k` of `a * b - c * d`, before carrying.
fn place<E>(k: usize, [a, b, c, d]: &[[E; 5]; 4]) -> E
where
    E: Clone + Mul<Output = E> + Sub<Output = E> + Sum,
{
    let term = |i: usize| a[i].clone() * b[k - i].clone() - c[i].clone() * d[k - i].clone();
    (k.saturating_sub(4)..=k.min(4)).map(term).sum()
}

impl PriceCheck<F> {
    pub fn of(price: Price, give: u64, get: u64) -> Self {
        let factors = [get, price.give, give, price.get].map(limbs_of);
        let mut carry = 0;
        let places = std::array::from_fn(|k| {
            let digit;
            (digit, carry) = split(place(k, &factors) + carry);
            Place { digit, carry: Short::of(carry + i64::from(CARRY_OFFSET)) }
        });
        let top = Word::of(place(8, &factors) + carry);
        Self { give: Amount::of(price.give), get: Amount::of(price.get), places, top }
    }
}

impl<V: Copy> PriceCheck<V> {
    /// All four amounts are range-checked elsewhere.
    pub fn eval<B: Builder<Var = V>>(&self, builder: &mut B, give: &Amount<V>, get: &Amount<V>) {
        let factors = [get, &self.give, give, &self.get].map(|x| x.limbs.map(B::Expr::from));
        let mut carry = B::Expr::ZERO;
        for (k, this) in self.places.iter().enumerate() {
            check_limb(builder, B::Expr::from(this.digit));
            let next = this.carry.checked(builder) - F::from_i32(CARRY_OFFSET);
            builder.assert_eq(
                place(k, &factors) + carry,
                shifted(next.clone(), LIMB_BITS) + this.digit,
            );
            carry = next;
        }
        let top = self.top.checked(builder);
        builder.assert_eq(place(8, &factors) + carry, top);
    }
}
