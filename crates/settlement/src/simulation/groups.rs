//! How large groups are, how long batches stay open, and what both do to finality.

use veil_chain::{Limits, gas, lone_batch_cost};
use veil_protocol::RulesVersion::{Second, Third};

use super::*;
use crate::posting_cost::ACTION_BYTES;

/// For `rate` trades a second, with a fifth to spare.
fn pool_for(rate: usize) -> Machines {
    let workers = (rate * 30 * 6 / 5).div_ceil(2000 * 8) as u64;
    Machines { workers, slots: 8, builds: rate.max(50_000) }
}

fn steady(rules: RulesVersion, rate: usize, seed: u64, fault: Fault) -> World {
    let world = World { rules, ..World::with(pool_for(rate), seed, fault) };
    world.run_with(|second| if second < 900 { rate } else { 0 }, 900)
}

#[test]
fn under_load_groups_are_nearly_full_and_trades_are_final_within_100_seconds() {
    let cases = [(Second, 10), (Third, 5)].map(|it| [(it, 5_000, 7), (it, 30_000, 9)]);
    for ((rules, room), rate, least_tenths) in cases.concat() {
        let world = steady(rules, rate, 1, Fault::None);
        assert_eq!(world.refused_at, [] as [u64; 0], "{rate}/s");
        assert!(world.longest_wait_s <= 100, "{rate}/s: {} s", world.longest_wait_s);
        let (batches, groups) = (world.batches.len(), world.groups.len());
        assert!(
            10 * batches >= least_tenths * room * groups,
            "{rate}/s: {batches} batches in {groups} groups"
        );
    }
}

#[test]
fn on_a_quiet_network_a_batch_gathers_enough_fees_and_is_final_within_200_seconds() {
    for rate in [1, 5, 15, 18, 30, 100] {
        let world = World::new(1, Fault::None).run(rate);
        assert!(world.longest_wait_s <= 200, "{rate}/s: {} s", world.longest_wait_s);
        let (_cut_short_by_the_end, whole) = world.batches.split_last().unwrap();
        let least = (105 * rate).min(BATCH_ACTIONS_MAX * 9 / 10);
        assert!(whole.iter().all(|(actions, _)| *actions >= least), "{rate}/s: {whole:?}");
    }
}

#[test]
fn a_stuck_batch_holds_up_neither_the_batches_before_it_nor_the_data_after_it() {
    for seed in 0..10 {
        let world = steady(Third, 5_000, seed, Fault::BatchSticks);
        let stuck = world.stuck_batch.unwrap();
        // Three blocks to prove its neighbours, one to aggregate, and the four that genesis stands for.
        let block = (world.outage.start / BLOCK_S) as usize + 9;
        assert_eq!(world.chain[block..block + 6].iter().max(), Some(&stuck), "seed {seed}");
        assert!(world.data[..block + 6].iter().flatten().any(|number| *number > stuck + 30));
        assert!(world.longest_wait_s <= DEADLINE_S - BLOCK_S, "seed {seed}");
    }
}

#[test]
fn a_full_ledger_carries_its_limit_and_no_receipt_is_late() {
    for (rules, offered, carried) in [(Second, 45_000, 34_000), (Third, 75_000, 57_000)] {
        let world = steady(rules, offered, 1, Fault::None);
        let admitted: usize = world.batches.iter().map(|(actions, _)| actions).sum();
        assert!(admitted >= carried * 900, "{admitted}");
        assert!(world.longest_wait_s <= DEADLINE_S / 2, "{} s", world.longest_wait_s);
    }
}

/// Each batch is priced with a proof of its own.
#[test]
fn the_operator_breaks_even_at_15_trades_a_second_on_4_000_gas_from_each_trader() {
    let (world, mut profit) = (World::new(1, Fault::None).run(15), 0);
    let (_cut_short_by_the_end, whole) = world.batches.split_last().unwrap();
    for &(actions, _) in whole {
        let cost = gas::PER_FEE_UNIT * lone_batch_cost(Third, &Limits::default())
            + gas::SIGNATURE
            + gas::BYTE * ACTION_BYTES * actions as u64;
        profit += 2 * 4_000 * actions as i64 - cost as i64;
    }
    assert!(profit > 0, "{profit} gas from {whole:?}");
}
