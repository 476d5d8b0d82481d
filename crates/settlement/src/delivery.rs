//! Whether this builder's posts get through to the ledger. Pure.

use std::time::{Duration, Instant};

use veil_protocol::{DEADLINE_BLOCKS, Height};

/// The most blocks that one round of posts may take. A round sends at most a block and a half of
/// data. The limit is in blocks, so that a builder is not blamed while the ledger is down.
const ROUND_BLOCKS_MAX: Height = 3;
/// A round always gets this long. With quick blocks, the limit above would not leave time to move
/// away from a replica that hangs.
const ROUND_TIME_MIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Delivery {
    /// The start of the first round since the last that got through.
    trying_since: Option<(Instant, Height)>,
    stuck_at: Option<Height>,
    /// The settled batches when the ledger last refused the next under rule C5.
    pub lacked_bond_at: Option<u64>,
}

impl Delivery {
    pub fn begin_round(&mut self, now: Instant, height: Height) {
        self.trying_since.get_or_insert((now, height));
    }

    /// Call this when a round has got through, or when the builder stops posting.
    pub fn end_round(&mut self) {
        self.trying_since = None;
    }

    /// A builder counts as stuck for a whole deadline. Once it has stopped posting, it cannot tell
    /// when its posts would get through again.
    pub fn is_stuck(&mut self, now: Instant, height: Height) -> bool {
        let is_long = |(time, began): (Instant, Height)| {
            height > began + ROUND_BLOCKS_MAX && now - time >= ROUND_TIME_MIN
        };
        if self.trying_since.is_some_and(is_long) {
            self.stuck_at = Some(height);
        }
        self.stuck_at.is_some_and(|at| height < at + DEADLINE_BLOCKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_builder_is_stuck_only_if_the_ledger_goes_on_without_its_posts() {
        let (mut delivery, start) = (Delivery::default(), Instant::now());
        let later = start + Duration::from_secs(60);
        delivery.begin_round(start, 10);
        delivery.begin_round(later, 13);
        assert_eq!([10, 13, 14].map(|at| delivery.is_stuck(later, at)), [false, false, true]);
        delivery.end_round();
        assert_eq!([63, 64].map(|at| delivery.is_stuck(later, at)), [true, false]);
    }
}
