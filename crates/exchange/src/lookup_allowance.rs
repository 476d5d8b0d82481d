//! What a stream has earned by trading: the right to place orders that are not checked first.
//!
//! An order with a false note or signature can hold up its market until the operator refuses it. So
//! both are checked first, unless the trader has paid for that risk with the fees of its fills.

use std::sync::atomic::{AtomicU32, Ordering};

/// Enough for a maker's next quote, and for its other side.
const ORDERS_A_FILL: u32 = 2;
/// Never spent, so that a wallet's few orders are all checked, and a bad one is told so at once.
const RESERVE: u32 = 64;
const MOST: u32 = 4096;

#[derive(Default)]
pub struct LookupAllowance(AtomicU32);

impl LookupAllowance {
    pub fn earn(&self) {
        self.change(|left| Some(MOST.min(left + ORDERS_A_FILL)));
    }

    /// Whether there was enough for one order.
    pub fn spend(&self) -> bool {
        self.change(|left| (left > RESERVE).then(|| left - 1))
    }

    fn change(&self, change: impl Fn(u32) -> Option<u32>) -> bool {
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, change).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fills_beyond_the_first_few_pay_for_unchecked_orders_and_only_so_many() {
        let orders_after = |fills| {
            let allowance = LookupAllowance::default();
            (0..fills).for_each(|_| allowance.earn());
            std::iter::repeat_with(|| allowance.spend()).take_while(|spent| *spent).count()
        };
        assert_eq!([0, 32, 35, 100_000].map(orders_after), [0, 0, 6, 4032]);
    }
}
