//! The limits that an order sets on its fill: rules L5 to L9 and L15.
//!
//! A word that is hashed into the order by itself needs no range check: the signature fixes it, and
//! an owner who signs one out of range only garbles their own limit.

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Balances, Fill, Height, Order, Standing, Terms, amount_elements};

use super::numbers::{AtLeast, Word, check_top, shifted, with_extra};
use super::price::PriceCheck;
use super::trade::{Side, Trade, amounts_after};
use crate::stark::columns::{Expression, columns};
use crate::stark::{Builder, F};

columns! {
    /// A floor or a ceiling on a slot.
    Bound {
        words: [T; 3],
        kept: AtLeast<T>,
        /// The fill moves something, and stops exactly here.
        reached: T,
    }
}

columns! {
    /// An order's limits, and what shows that a fill keeps to them.
    Limits {
        price: PriceCheck<T>,
        floor: Bound<T>,
        ceiling: Bound<T>,
        least_get: [T; 3],
        enough: AtLeast<T>,
        /// The order's greatest fee, less the fee paid.
        fee_room: Word<T>,
        expiry: Word<T>,
        /// The expiry, less the batch's height.
        blocks_left: Word<T>,
    }
}

impl Limits<F> {
    pub fn of(terms: &Terms, balances: &Balances, fill: Fill, height: Height) -> Self {
        let (left, total) = amounts_after(terms, balances, fill);
        let at_floor = fill.give > 0 && left == terms.floor;
        let at_ceiling = fill.get > 0 && total == terms.ceiling;
        let bound = |limit, kept, reached| Bound {
            words: amount_elements(limit, 0),
            kept,
            reached: F::from_bool(reached),
        };
        let least = if at_floor || at_ceiling { 0 } else { terms.least_get };
        Self {
            price: PriceCheck::of(terms.price, fill.give, fill.get),
            floor: bound(terms.floor, AtLeast::of(left, terms.floor), at_floor),
            ceiling: bound(terms.ceiling, AtLeast::of(terms.ceiling, total), at_ceiling),
            least_get: amount_elements(terms.least_get, 0),
            enough: AtLeast::of(fill.get, least),
            fee_room: Word::of(terms.max_fee.units() - fill.fee.units()),
            expiry: Word::of(terms.expiry.into()),
            blocks_left: Word::of(i64::from(terms.expiry) - i64::from(height)),
        }
    }
}

impl<V: Copy> Bound<V> {
    /// Returns 0 if `side` has reached this bound, and 1 if it does not claim to.
    fn unreached<B: Builder<Var = V>>(&self, builder: &mut B, side: &Side<V>) -> B::Expr {
        let reached = B::Expr::from(self.reached);
        builder.assert_bool(reached.clone());
        builder.assert_zero(reached.clone() * (B::Expr::ONE - side.moves::<B::Expr>()));
        for (word, limit) in side.after.words::<B::Expr>().into_iter().zip(self.words) {
            builder.assert_zero(reached.clone() * (word - limit));
        }
        B::Expr::ONE - reached
    }
}

impl<V: Copy> Limits<V> {
    /// The 17 elements of the order's terms. A flag is `None` where no order can have it.
    pub fn terms<E: Expression<V>>(
        &self,
        trade: &Trade<V>,
        from_empty: V,
        stands: Option<V>,
        pinned: Option<V>,
    ) -> Vec<E> {
        let mut flags = trade.slot_bits::<E>() + shifted(E::from(from_empty), 6);
        if let Some(stands) = stands {
            flags += E::from(stands) * F::from_u32(Standing::FLAG);
        }
        if let Some(pinned) = pinned {
            flags += E::from(pinned) * F::from_u32(Order::PIN_FLAG);
        }
        let amounts = [
            with_extra(self.price.give.words(), trade.giving.asset.value()),
            with_extra(self.price.get.words(), trade.getting.asset.value()),
            with_extra(self.least_get.map(E::from), flags),
            self.floor.words.map(E::from),
            self.ceiling.words.map(E::from),
        ];
        let max_fee = trade.fee.value::<E>() + self.fee_room.value::<E>();
        amounts.into_iter().flatten().chain([max_fee, self.expiry.value()]).collect()
    }

    pub fn eval<B: Builder<Var = V>>(&self, builder: &mut B, trade: &Trade<V>, height: B::Expr) {
        let Trade { giving, getting, .. } = trade;

        // Each of these shares an element with something else, which it must not bleed into.
        builder.group("L13 one reading");
        self.price.give.checked(builder);
        self.price.get.checked(builder);
        check_top(builder, B::Expr::from(self.least_get[2]));

        builder.group("L5 price");
        self.price.eval(builder, &giving.moved, &getting.moved);

        builder.group("L6 waiver");
        let binds =
            self.floor.unreached(builder, giving) * self.ceiling.unreached(builder, getting);
        builder.group("L6 least fill");
        let least = self.least_get.map(|word| binds.clone() * word);
        self.enough.eval(builder, getting.moved.words(), least);

        builder.group("L7 floor");
        self.floor.kept.eval(builder, giving.after.words(), self.floor.words.map(B::Expr::from));
        builder.group("L7 ceiling");
        let ceiling = self.ceiling.words.map(B::Expr::from);
        self.ceiling.kept.eval(builder, ceiling, getting.after.words());

        builder.group("L8 fee");
        self.fee_room.checked(builder);

        builder.group("L9 expiry");
        let (expiry, blocks_left) =
            (self.expiry.checked(builder), self.blocks_left.checked(builder));
        builder.assert_eq(expiry, height + blocks_left);
    }

    /// Zero exactly if a part of the price is. Its limbs are in range, so their sums cannot wrap.
    pub fn priced<E: Expression<V>>(&self) -> E {
        self.price.give.limb_sum::<E>() * self.price.get.limb_sum::<E>()
    }

    pub fn eval_gives<B: Builder<Var = V>>(&self, builder: &mut B, trade: &Trade<V>) {
        builder.group("L15 gives");
        let priced = self.priced::<B::Expr>();
        builder.assert_zero(priced * (B::Expr::ONE - trade.giving.moves::<B::Expr>()));
    }
}
