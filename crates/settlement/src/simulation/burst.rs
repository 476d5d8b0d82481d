//! Bursts and overloads on a large pool, where the builder is a limit too.

use super::*;

/// They prove 7,467 trades a second.
pub(super) const LARGE: Machines = Machines { workers: 14, slots: 8, builds: 12_000 };
const BURST: Range<u64> = 240..270;
const BURST_RATE: usize = 50_000;

/// A fault strikes between the start of the burst and the end of its proofs.
fn burst(machines: Machines, seed: u64, fault: Fault, background: usize) -> World {
    let mut world = World::with(machines, seed, fault);
    let begins = BURST.start + world.rng.random_range(0..200);
    world.outage = begins..begins + OUTAGE_S;
    let rate = |second| match second {
        _ if BURST.contains(&second) => BURST_RATE,
        ..500 => background,
        _ => 0,
    };
    world.run_with(rate, 500)
}

fn admitted_in_burst(world: &World) -> usize {
    let opened_in_burst = world.batches.iter().filter(|(_, opened)| BURST.contains(opened));
    opened_in_burst.map(|(actions, _)| actions).sum()
}

#[test]
fn a_burst_gets_a_million_receipts_from_a_timed_pool_and_two_rounds_from_an_idle_one_and_none_is_late()
 {
    for seed in 0..3 {
        for (background, least) in
            [(0, 448_000), (1, 448_000), (1000, 1_200_000), (5000, 1_200_000)]
        {
            let world = burst(LARGE, seed, Fault::None, background);
            let (admitted, wait) = (admitted_in_burst(&world), world.longest_wait_s);
            assert!(admitted >= least, "seed {seed}, {background}/s: {admitted}");
            assert!(wait <= DEADLINE_S / 2, "seed {seed}, {background}/s: {wait} s");
        }
    }
}

#[test]
fn no_receipt_of_a_burst_is_late_through_any_fault_whether_provers_or_the_builder_set_the_pace() {
    use Fault::*;
    for fault in [HalfThePoolLost, PoolStops, LedgerStalls, WorkerFreezes, BuilderSlows] {
        for seed in 0..6 {
            let builds = [3000, 7500, 12_000][seed as usize % 3];
            let wait = burst(Machines { builds, ..LARGE }, seed, fault, 5000).longest_wait_s;
            assert!(wait <= DEADLINE_S - BLOCK_S, "{fault:?}, seed {seed}: {wait} s");
        }
    }
}

#[test]
fn no_receipt_is_late_when_a_burst_meets_provers_or_a_link_that_are_far_slower_than_anyone_knew() {
    for fault in [Fault::PoolIsSlow, Fault::LinkIsShaped] {
        for (seed, background) in [(0, 0), (1, 0), (2, 1)] {
            let world = burst(LARGE, seed, fault, background);
            let (admitted, wait) = (admitted_in_burst(&world), world.longest_wait_s);
            assert!(
                admitted > 50_000 && wait <= DEADLINE_S - BLOCK_S,
                "{fault:?}: {admitted}, {wait} s"
            );
        }
    }
}

#[test]
fn a_pool_that_nobody_has_timed_refuses_nothing_of_a_load_that_it_can_carry() {
    for seed in 0..3 {
        let world = World::with(LARGE, seed, Fault::None)
            .run_with(|it| if it < 300 { 6500 } else { 0 }, 300);
        assert_eq!(world.refused_at, [0; 0]);
    }
}

#[test]
fn a_builder_that_is_slower_than_the_pool_limits_what_is_admitted() {
    let world = burst(Machines { builds: 2000, ..LARGE }, 1, Fault::None, 0);
    assert!(admitted_in_burst(&world) > 300_000, "{}", admitted_in_burst(&world));
    assert!(world.longest_wait_s <= DEADLINE_S / 2, "{} s", world.longest_wait_s);
}

#[test]
fn at_its_limit_admission_stays_shut_for_seconds_at_a_time() {
    for builds in [6000, 12_000] {
        let world = World::with(Machines { builds, ..LARGE }, 1, Fault::None).run(10_000);
        // Until its first round of proofs is in, a new pool is trusted with less.
        let warm = world.refused_at.partition_point(|second| *second < 60);
        let stretches: Vec<_> = world.refused_at[warm..].chunk_by(|a, b| a + 1 == *b).collect();
        let (_cut_short_by_the_end, whole) = stretches.split_last().unwrap();
        assert!(whole.len() >= 3 && whole.iter().all(|shut| shut.len() >= 4), "{stretches:?}");
    }
}
