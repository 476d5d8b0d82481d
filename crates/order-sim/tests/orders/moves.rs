//! Each move is filed once, and is listed by the request that it was made for.

use veil_desk::{Outcome, Wish};
use veil_market::Side::Sell;
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

/// A trader who must merge so many notes to sell all of its ETH.
fn scattered(parts: u64) -> (World, Device, Wish) {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = world.trader(&[(FEE, UNIT)]);
    (0..parts).for_each(|_| world.deposit(alice, &[(ETH, UNIT)]));
    world.run(ms(500));
    (world, alice, Wish::Place(limit(Sell, parts, 2000)))
}

/// The notes take several look-ups, so no order of their answers is that of the merges.
#[test]
fn a_device_that_finds_a_chain_of_merges_files_each_once() {
    let (mut world, alice, sale) = scattered(300);
    done(&world.ask(alice, "all", sale).outcome);
    let phone = world.restore_phrase(alice);
    world.run(ms(3000));
    assert!(world.desk(phone).has_searched());
    assert_eq!(world.filed_spends(phone), world.moves());
}

#[test]
fn the_rerun_of_a_call_that_timed_out_lists_the_moves_that_were_on_their_way() {
    let mut cut_short = 0;
    for steps in 0..40 {
        let (mut world, alice, sale) = scattered(5);
        let call = world.call(alice, "all", sale.clone());
        (0..steps).for_each(|_| world.step());
        world.set_online(alice, false);
        let first = world.wait(call);
        cut_short += usize::from(first.moves < world.moves());
        world.set_online(alice, true);
        world.run(ms(3000));
        let again = world.ask(alice, "all", sale);
        assert!(again.outcome != Outcome::Unknown);
        assert_eq!(again.moves, world.moves(), "after {steps} steps");
    }
    assert!(cut_short > 0);
}

#[test]
fn the_rerun_of_a_killed_call_lists_its_moves() {
    let (mut world, alice, sale) = scattered(100);
    world.call(alice, "all", sale.clone());
    while world.moves() < 50 {
        world.step();
    }
    // A kill loses nothing that has been written.
    world.set_online(alice, false);
    world.run(ms(100));
    world.crash(alice);
    world.start(alice);
    world.set_online(alice, true);
    let again = world.ask(alice, "all", sale);
    done(&again.outcome);
    assert_eq!(again.moves, world.moves());
}
