//! Four slow provers and blocks of two seconds, so that even the smallest batch takes several blocks.

use super::*;

/// From a fault schedule's logs. Both kinds of proof are padded to a power of two.
const LOGGED: Times = Times {
    block: 2,
    is_coarse: true,
    claimed: 0,
    proving: |actions, rng| 2 + actions.next_power_of_two() * rng.random_range(15..18) / 1000,
    aggregating: |batches| 7 * (3 * batches).next_power_of_two() / 4,
};

fn trade(seed: u64, rate: usize, deposits_from: u64) -> World {
    let machines = Machines { workers: 4, slots: 1, ..SMALL };
    let world = World { times: LOGGED, deposits_from, ..World::with(machines, seed, Fault::None) };
    let tracker = Tracker::new(world.start, Duration::from_secs(LOGGED.block), 7200);
    World { tracker, ..world }.run_with(|second| if second < 120 { rate } else { 0 }, 120)
}

/// The schedule offered 79 trades a second, and its deposits began to arrive after nine seconds.
#[test]
fn a_stream_of_deposits_does_not_cut_batches_so_small_that_the_provers_fall_behind() {
    for seed in 0..10 {
        for (rate, deposits_from) in [(30, 0), (30, 9), (60, 9), (80, 0), (80, 9)] {
            let world = trade(seed, rate, deposits_from);
            assert_eq!(world.refused_at, [0; 0], "seed {seed}, {rate}/s from {deposits_from} s");
            assert!(world.longest_wait_s <= 25 * LOGGED.block, "{} s", world.longest_wait_s);
        }
    }
}

#[test]
fn without_deposits_a_load_that_the_provers_can_carry_is_not_refused_either() {
    for seed in 0..10 {
        for rate in [10, 30, 50, 60, 70] {
            assert_eq!(trade(seed, rate, u64::MAX).refused_at, [0; 0], "seed {seed}, {rate}/s");
        }
    }
}

#[test]
fn an_overload_is_refused_and_no_receipt_is_late() {
    for seed in 0..10 {
        for (rate, deposits_from) in [(110, 0), (110, u64::MAX), (160, 9), (160, u64::MAX)] {
            let world = trade(seed, rate, deposits_from);
            let wait_s = world.longest_wait_s;
            assert!(wait_s < 50 * LOGGED.block, "seed {seed}, {rate}/s: {wait_s} s");
            assert!(rate < 160 || !world.refused_at.is_empty(), "seed {seed}");
        }
    }
}
