//! Each move is filed once, and is listed by the request that it was made for.

use veil_desk::{Outcome, Placement, Wish};
use veil_market::Side::{Buy, Sell};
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

/// The first sale merges notes through a gateway, and the second carries its split.
#[test]
fn a_rerun_lists_every_move_wherever_a_crash_came() {
    for (size, steps) in [3, 1].into_iter().flat_map(|size| (0..40).map(move |it| (size, it))) {
        let (mut world, alice, _) = scattered(3);
        let sale = Wish::Place(limit(Sell, size, 2000));
        // A crash can lose whatever is not synced.
        world.set_sync_time(alice, ms(20));
        world.call(alice, "sale", sale.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.run(ms(100));
        world.start(alice);
        let again = world.ask(alice, "sale", sale);
        done(&again.outcome);
        assert!(again.moves > 0 && !again.may_lack_moves, "{size} ETH, after {steps} steps");
        assert_eq!(again.moves, world.moves(), "{size} ETH, after {steps} steps");
    }
}

#[test]
fn an_answer_that_comes_before_its_split_says_so() {
    let mut short = 0;
    for steps in (0..300).step_by(20) {
        let (mut world, maker, bot) = scene();
        place(&mut world, maker, "ask", limit(Sell, 100, 2000));
        (0..2).for_each(|_| world.deposit(bot, &[(FEE, UNIT), (USDC, 15 * UNIT)]));
        world.run(ms(500));
        let wish = Wish::Place(Placement { size: UNIT / 200, ..limit(Buy, 1, 2000) });
        let before = world.moves();
        let calls = (0..32).map(|number| world.call(bot, &number.to_string(), wish.clone()));
        let calls = Vec::from_iter(calls);
        (0..steps).for_each(|_| world.step());
        // Only the splits for a crowd go through a gateway.
        world.set_gateways_up(false);
        world.run(ms(200));
        world.set_gateways_up(true);
        let answers = Vec::from_iter(calls.into_iter().map(|call| world.wait(call)));
        world.run(ms(1000));
        let mut listed = 0;
        for (number, first) in answers.iter().enumerate() {
            let again = world.ask(bot, &number.to_string(), wish.clone());
            assert_eq!(first.may_lack_moves, first.moves < again.moves, "after {steps} steps");
            assert!(!again.may_lack_moves);
            listed += again.moves;
            short += usize::from(first.may_lack_moves);
        }
        assert_eq!(listed, world.moves() - before);
    }
    assert!(short > 0, "no split came late");
}
