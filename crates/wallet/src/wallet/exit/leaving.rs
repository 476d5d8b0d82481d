//! When an exit must send one more inbox entry, a *prod*.
//!
//! The operator can keep using expired signatures until it must take in a later entry. So a prod
//! follows each demand as soon as the short-lived signatures of that time have expired.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

/// An exit that has begun, and has not been seen to end. It holds the expiries that no prod has passed.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Leaving(BTreeSet<Height>);

impl Leaving {
    pub fn prod_after(&mut self, expiry: Height) {
        self.0.insert(expiry);
    }

    pub fn owes_prod(&self, height: Height) -> bool {
        self.0.first().is_some_and(|&expiry| expiry < height)
    }

    /// Whatever was owed at `height` has been sent.
    pub fn prodded(&mut self, height: Height) {
        self.0.retain(|&expiry| expiry >= height);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Height = 300;

    /// The heights of the prods, for a wallet that looks at every block.
    fn prods(demands: &[Height]) -> Vec<Height> {
        let mut leaving = Leaving::default();
        let round = |&height: &Height| {
            let is_owed = leaving.owes_prod(height);
            if demands.contains(&height) {
                leaving.prod_after(height + HOUR);
            }
            leaving.prodded(height);
            is_owed
        };
        (0..100 * HOUR).filter(round).collect()
    }

    #[test]
    fn one_prod_follows_in_the_first_block_that_no_short_signature_reaches() {
        assert_eq!(prods(&[10]), [311]);
    }

    #[test]
    fn a_later_demand_neither_delays_a_prod_nor_stands_in_for_it() {
        assert_eq!(prods(&[10, 200, 311]), [311, 501, 612]);
    }

    #[test]
    fn an_exit_that_was_never_seen_to_end_does_not_use_up_the_next_ones_prod() {
        assert_eq!(prods(&[10, 20_000]), [311, 20_301]);
    }
}
