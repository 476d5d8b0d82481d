//! What a leg does to its note's balances: rules L3 and L4.
//!
//! The old slots are not range-checked. They are zero, or they come from a deposit, which the ledger
//! checked, or from an earlier leg, which these constraints checked.

use std::array::from_fn;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Asset, Balances, Fee, Fill, SLOTS, SlotIndex, Terms};

use super::numbers::{
    Amount, Nonzero, Short, Sum, TOP_BITS, Word, check_top, shifted, with_extra, words_of,
};
use crate::stark::columns::{Expression, columns};
use crate::stark::{Builder, F};

/// Whether a side's amount leaves its slot or enters it.
#[derive(Clone, Copy)]
enum Direction {
    Give = -1,
    Get = 1,
}

columns! {
    /// The giving or the receiving slot.
    Side {
        /// 1 for the slot, and 0 for the others.
        picked: [T; SLOTS],
        /// The asset that the order names.
        asset: Short<T>,
        /// The slot is empty, and so free to hold any asset.
        vacant: T,
        moved: Amount<T>,
        moved_nonzero: Nonzero<T>,
        /// The asset, or zero if none of it moves.
        moved_asset: T,
        sum: Sum<T>,
        /// The slot's amount after the trade.
        after: Amount<T>,
        after_nonzero: Nonzero<T>,
        /// The slot's last element after the trade, which names no asset if the slot is empty.
        after_top: T,
    }
}

columns! {
    /// A note's balances, and a fill applied to them.
    Trade {
        before: [T; 3 * SLOTS],
        giving: Side<T>,
        getting: Side<T>,
        /// The leg's fee, plus [`Fee::OFFSET`].
        fee: Word<T>,
        fee_sum: Sum<T>,
        /// Slot 0 after the trade and the fee.
        fee_tokens: Amount<T>,
    }
}

/// The amounts in the giving and the receiving slot after the trade, wrapping if it breaks L4.
pub fn amounts_after(terms: &Terms, balances: &Balances, fill: Fill) -> (u64, u64) {
    (
        balances.slot(terms.give_slot).amount.wrapping_sub(fill.give),
        balances.slot(terms.get_slot).amount.wrapping_add(fill.get),
    )
}

impl Side<F> {
    fn of(direction: Direction, slot: SlotIndex, asset: Asset, amounts: [u64; 3]) -> Self {
        let [before, moved, after] = amounts;
        let asset_unless_zero = |amount| F::from_u16(if amount == 0 { 0 } else { asset.0 });
        let nonzero = |amount| Nonzero::of(Amount::of(amount).limb_sum());
        Self {
            picked: from_fn(|i| F::from_bool(i == slot.get())),
            asset: Short::of(asset.0.into()),
            vacant: F::from_bool(before == 0 && slot != SlotIndex::FEE),
            moved: Amount::of(moved),
            moved_nonzero: nonzero(moved),
            moved_asset: asset_unless_zero(moved),
            sum: Sum::of(before, words_of(moved).map(|word| word * direction as i64)),
            after: Amount::of(after),
            after_nonzero: nonzero(after),
            after_top: Amount::of(after).limbs[4] + shifted(asset_unless_zero(after), TOP_BITS),
        }
    }
}

impl<V: Copy> Side<V> {
    /// The slot's index.
    fn index<E: Expression<V>>(&self) -> E {
        (0..SLOTS).map(|i| E::from(self.picked[i]) * F::from_usize(i)).sum()
    }

    /// 1 if a positive amount moves, and 0 if not. Degree 2.
    pub fn moves<E: Expression<V>>(&self) -> E {
        self.moved.limb_sum::<E>() * self.moved_nonzero.inverse
    }

    /// The slot's three elements after the trade.
    fn slot_after<E: Expression<V>>(&self) -> [E; 3] {
        let [low, middle, _] = self.after.words();
        [low, middle, E::from(self.after_top)]
    }

    fn eval<B: Builder<Var = V>>(&self, builder: &mut B, direction: Direction, slots: &[V]) {
        builder.group("L3 one slot");
        let picked = self.picked.map(B::Expr::from);
        builder.assert_bools(picked.clone());
        builder.assert_one(picked.iter().cloned().sum::<B::Expr>());
        let slot: [B::Expr; 3] =
            from_fn(|i| (0..SLOTS).map(|j| picked[j].clone() * slots[3 * j + i]).sum());

        builder.group("L3 vacancy");
        let vacant = B::Expr::from(self.vacant);
        builder.assert_bool(vacant.clone());
        builder.assert_zero(vacant.clone() * self.picked[0]);
        builder.assert_zeros(slot.clone().map(|element| element * vacant.clone()));

        builder.group("L4 ranges");
        let asset = self.asset.checked(builder);
        let step = self.moved.checked(builder).map(|word| word * F::from_i8(direction as i8));
        let after = self.after.checked(builder);

        builder.group("L3 L4 slot");
        let before = self.sum.undo(builder, step, after.clone());
        let held = asset.clone() * (B::Expr::ONE - vacant);
        builder.assert_eq_arrays(with_extra(before.clone(), held), slot);

        // Otherwise a slot could pass for 2^64 more of the asset before its own.
        builder.group("L3 amount and asset apart");
        check_top(builder, before[2].clone());

        builder.group("L4 empty slots");
        let holds = self.after_nonzero.eval(builder, self.after.limb_sum());
        let [.., top] = with_extra(after, asset.clone() * holds);
        builder.assert_eq(B::Expr::from(self.after_top), top);

        builder.group("A1 asset moved");
        let moves = self.moved_nonzero.eval(builder, self.moved.limb_sum());
        builder.assert_eq(B::Expr::from(self.moved_asset), asset * moves);
    }
}

impl Trade<F> {
    pub fn of(terms: &Terms, balances: &Balances, fill: Fill) -> Self {
        let (left, total) = amounts_after(terms, balances, fill);
        let amount = |slot| balances.slot(slot).amount;
        let fee_tokens = match SlotIndex::FEE {
            slot if slot == terms.give_slot => left,
            slot if slot == terms.get_slot => total,
            slot => amount(slot),
        };
        let giving = [amount(terms.give_slot), fill.give, left];
        let getting = [amount(terms.get_slot), fill.get, total];
        let fee = fill.fee.units();
        Self {
            before: from_fn(|i| balances.slots()[i / 3].elements()[i % 3]),
            giving: Side::of(Direction::Give, terms.give_slot, terms.give_asset, giving),
            getting: Side::of(Direction::Get, terms.get_slot, terms.get_asset, getting),
            fee: Word::of(fee + i64::from(Fee::OFFSET)),
            fee_sum: Sum::of(fee_tokens, [-fee, 0, 0]),
            fee_tokens: Amount::of(fee_tokens.wrapping_add_signed(-fee)),
        }
    }
}

impl<V: Copy> Trade<V> {
    /// Both slot indexes in six bits.
    pub fn slot_bits<E: Expression<V>>(&self) -> E {
        self.giving.index::<E>() + shifted(self.getting.index::<E>(), 3)
    }

    /// The seven elements that the ciphertext hides.
    pub fn change<E: Expression<V>>(&self) -> [E; 7] {
        let [a, b, c] = with_extra(self.giving.moved.words(), self.slot_bits());
        let [d, e, f] = with_extra(self.getting.moved.words(), self.getting.asset.value());
        [a, b, c, d, e, f, self.fee.value()]
    }

    /// The successor's slots, at degree 2.
    pub fn successor<E: Expression<V>>(&self) -> [E; 3 * SLOTS] {
        let fee_tokens: [E; 3] = self.fee_tokens.words();
        from_fn(|i| if i < 3 { fee_tokens[i].clone() } else { self.traded(i) })
    }

    /// Element `i` of the slots after the trade, and before the fee.
    fn traded<E: Expression<V>>(&self, i: usize) -> E {
        let change = |side: &Side<V>| {
            (side.slot_after::<E>()[i % 3].clone() - self.before[i]) * side.picked[i / 3]
        };
        change(&self.giving) + change(&self.getting) + self.before[i]
    }

    pub fn eval<B: Builder<Var = V>>(&self, builder: &mut B) {
        self.giving.eval(builder, Direction::Give, &self.before);
        self.getting.eval(builder, Direction::Get, &self.before);

        builder.group("L3 two slots");
        for (gives, gets) in self.giving.picked.into_iter().zip(self.getting.picked) {
            builder.assert_zero(B::Expr::from(gives) * gets);
        }

        builder.group("L4 fee ranges");
        let paid = self.fee.checked(builder) - F::from_i32(Fee::OFFSET);
        let after = self.fee_tokens.checked(builder);

        builder.group("L4 fee sum");
        let before = self.fee_sum.undo(builder, [-paid, B::Expr::ZERO, B::Expr::ZERO], after);
        builder.assert_eq_arrays(before, from_fn(|i| self.traded::<B::Expr>(i)));
    }
}
