//! A stage becomes slow for good. No rule can recall the receipts from before it showed that.

use super::burst::LARGE;
use super::*;

fn assert_later_receipts_are_in_time(fault: Fault, slowness: u64) {
    for (seed, rate) in [(0, 400), (1, 2000), (2, 5000)] {
        let world = World { slowness, ..World::with(LARGE, seed, fault) };
        let until = world.outage.start + DEADLINE_S;
        let world = world.run_with(|second| if second < until { rate } else { 0 }, 8000);
        let wait = world.longest_warned_wait_s;
        assert!(
            wait <= DEADLINE_S,
            "a receipt was late: {wait} s, {slowness} times, {rate} a second"
        );
    }
}

#[test]
fn receipts_from_three_blocks_after_the_builder_has_slowed_are_in_time() {
    for slowness in [2, 5, 20, 50, 100, 200] {
        assert_later_receipts_are_in_time(Fault::BuilderSlows, slowness);
    }
}

#[test]
fn receipts_from_three_blocks_after_the_provers_have_slowed_are_in_time() {
    for slowness in [2, 5] {
        assert_later_receipts_are_in_time(Fault::PoolSlows, slowness);
    }
}

/// The provers' pace comes only from finished proofs. See journal/bugs/slowed_builder_makes_receipts_late.md.
#[test]
#[should_panic(expected = "a receipt was late")]
fn receipts_from_three_blocks_after_proofs_have_come_to_take_ten_minutes_are_in_time() {
    assert_later_receipts_are_in_time(Fault::PoolSlows, 20);
}
