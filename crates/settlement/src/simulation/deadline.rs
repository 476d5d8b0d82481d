//! The promise of ten minutes, on a small pool, through each fault and a reorg.

use super::*;

fn holds_the_deadline(fault: Fault) {
    for seed in 0..400 {
        let rate = [1, CAPACITY / 3, CAPACITY * 9 / 10, CAPACITY * 10][seed as usize % 4];
        let world = World::new(seed, fault).run(rate);
        let wait = world.longest_wait_s;
        assert!(wait <= DEADLINE_S - BLOCK_S, "seed {seed}: a receipt waited {wait} s");
        let reopened = world.refused_at.last().is_none_or(|last| *last < world.outage.end + 120);
        assert!(reopened || rate > CAPACITY / 3, "seed {seed}: admission stayed shut");
    }
}

#[test]
fn load_within_capacity_is_never_refused() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::None).run([1, CAPACITY * 9 / 10][seed as usize % 2]);
        assert_eq!(world.refused_at, [] as [u64; 0], "seed {seed}");
        assert!(world.longest_full_wait_s <= 120 && world.longest_wait_s <= 200, "seed {seed}");
        // Under load, only the last batch may take the longer time.
        let partial = world.batches.iter().filter(|(actions, _)| *actions < BATCH_ACTIONS_MAX);
        assert!(seed % 2 == 0 || partial.count() <= 1, "seed {seed}");
    }
}

#[test]
fn overload_is_refused_and_what_is_admitted_is_final_in_half_the_deadline() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::None).run(CAPACITY * 10);
        let admitted: usize = world.batches.iter().map(|(actions, _)| actions).sum();
        assert!(
            admitted > CAPACITY * TRAFFIC_S as usize * 9 / 10,
            "seed {seed}: the pool sat idle"
        );
        assert!(world.longest_wait_s <= DEADLINE_S / 2, "seed {seed}: {} s", world.longest_wait_s);
    }
}

#[test]
fn no_receipt_is_late_when_half_the_pool_is_lost() {
    holds_the_deadline(Fault::HalfThePoolLost);
}

#[test]
fn no_receipt_is_late_when_the_pool_stops_for_three_minutes() {
    holds_the_deadline(Fault::PoolStops);
}

#[test]
fn no_receipt_is_late_when_the_ledger_stalls_for_three_minutes() {
    holds_the_deadline(Fault::LedgerStalls);
}

#[test]
fn no_receipt_is_late_when_a_worker_freezes_but_keeps_its_lease() {
    holds_the_deadline(Fault::WorkerFreezes);
}

#[test]
fn no_receipt_is_late_when_a_worker_claims_slots_that_it_does_not_have() {
    holds_the_deadline(Fault::WorkerBoasts);
}

#[test]
fn no_receipt_is_late_when_a_worker_returns_wrong_proofs() {
    holds_the_deadline(Fault::WorkerLies);
}

#[test]
fn a_pool_that_is_slow_as_a_whole_is_not_given_its_jobs_twice() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::PoolSlows).run(CAPACITY * 10);
        let (twice, wait) = (world.jobs_started - world.batches.len(), world.longest_wait_s);
        assert!(twice * 10 <= world.batches.len(), "seed {seed}: {twice} second workers");
        assert!(wait <= DEADLINE_S - BLOCK_S, "seed {seed}: a receipt waited {wait} s");
    }
}

#[test]
fn no_receipt_is_late_when_half_the_aggregators_stall() {
    holds_the_deadline(Fault::AggregatorsStall);
}

#[test]
fn no_receipt_is_late_when_half_the_aggregators_lie() {
    holds_the_deadline(Fault::AggregatorsLie);
}

#[test]
fn no_receipt_is_late_when_the_leader_keeps_changing() {
    holds_the_deadline(Fault::LeaderChanges);
}

/// An inbox entry is final after three blocks, and then waits as a trade does. So it is in a batch on
/// the ledger after as long as a trade takes to be final, and one block to seal the batch before.
#[test]
fn an_overload_keeps_no_inbox_entry_waiting_for_a_short_exit_delay() {
    let cases = [10, 12, 20, 39].map(|delay| (delay, Fault::None));
    for (delay, fault) in cases.into_iter().chain([(39, Fault::HalfThePoolLost)]) {
        let mut world = World::new(1, fault);
        world.tracker = Tracker::new(world.start, Duration::from_secs(BLOCK_S), delay);
        let world = world.run(3 * CAPACITY);
        let admitted: usize = world.batches.iter().map(|(actions, _)| actions).sum();
        assert!(admitted > CAPACITY * TRAFFIC_S as usize / 4, "{delay} blocks: {admitted} trades");
        let (wait_s, delay_s) = (world.longest_wait_s + BLOCK_S, u64::from(delay) * BLOCK_S);
        assert!(wait_s <= delay_s, "{delay} blocks, {fault:?}: {wait_s} s");
    }
}

/// Of an overloaded pool. It goes on for long enough that every batch settles.
fn assert_in_time(fault: Fault, outage_s: u64) {
    let mut world = World::new(1, fault);
    world.outage.end = world.outage.start + outage_s;
    let rate = |second| if second < TRAFFIC_S { CAPACITY * 10 } else { 0 };
    let wait = world.run_with(rate, 2 * TRAFFIC_S).longest_wait_s;
    assert!(wait <= DEADLINE_S, "a receipt was late, after {wait} s");
}

/// A builder with an empty disk takes 2 s for each million trades.
#[test]
fn no_receipt_is_late_when_every_builder_loses_its_disk_after_90_million_trades() {
    assert_in_time(Fault::NoBuilder, 2 * 90);
}

#[test]
#[should_panic(expected = "a receipt was late")]
fn no_receipt_is_late_when_every_builder_loses_its_disk_after_300_million_trades() {
    assert_in_time(Fault::NoBuilder, 2 * 300);
}

#[test]
#[should_panic(expected = "a receipt was late")]
fn no_receipt_is_late_when_the_pool_stops_for_eight_minutes() {
    assert_in_time(Fault::PoolStops, 480);
}

#[test]
#[should_panic(expected = "a receipt was late")]
fn no_receipt_is_late_when_the_pool_slows_to_a_fifth() {
    assert_in_time(Fault::PoolCrawls, 0);
}

/// The model does not time the link, so no trade is offered once it is slow.
#[test]
#[should_panic(expected = "a receipt was late")]
fn no_receipt_is_late_when_the_link_to_the_ledger_slows_to_a_third() {
    let world = World::new(1, Fault::LinkCrawls);
    let slow_from = world.outage.start;
    let rate = |second| if second < slow_from { CAPACITY * 10 } else { 0 };
    let wait = world.run_with(rate, 2 * TRAFFIC_S).longest_wait_s;
    assert!(wait <= DEADLINE_S, "a receipt was late, after {wait} s");
}

#[test]
#[should_panic(expected = "an inbox entry was late")]
fn a_starved_pool_keeps_no_inbox_entry_waiting_for_a_short_exit_delay() {
    let mut world = World::new(1, Fault::PoolCrawls);
    world.tracker = Tracker::new(world.start, Duration::from_secs(BLOCK_S), 39);
    let rate = |second| if second < TRAFFIC_S { CAPACITY * 3 } else { 0 };
    let wait_s = world.run_with(rate, 2 * TRAFFIC_S).longest_wait_s + BLOCK_S;
    assert!(wait_s <= 39 * BLOCK_S, "an inbox entry was late, after {wait_s} s");
}
