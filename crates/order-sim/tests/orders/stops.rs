//! A stop keeps its terms, and sells all of its amount.

use veil_desk::{Placement, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{OperatorCommand, OrderId, Rate, Rules};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

const BIDS: u64 = 150;

/// Bob has many small bids at 1,850, and one at 2,000 that keeps Alice's stop waiting.
fn stop_above_bids(fills: Option<u16>) -> (World, [Device; 2], OrderId) {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "top", limit(Buy, 1, 2000));
    for number in 0..BIDS {
        let bid = Placement { size: UNIT / 10, ..limit(Buy, 1, 1850) };
        place(&mut world, bob, &number.to_string(), bid);
    }
    let stop = Placement { stop: Some(price(1900)), fills, ..limit(Sell, BIDS / 10, 1799) };
    let stop = place(&mut world, alice, "stop", stop).id;
    (world, [alice, bob], stop)
}

fn trigger(world: &mut World, bob: Device) {
    let top = world.order_id(bob, "top");
    world.call(bob, "dip", cancel(top));
}

fn replace(order: OrderId, price: Rate) -> Wish {
    Wish::Replace { order, price: Some(price), size: None }
}

#[track_caller]
fn assert_sells_all(mut world: World) {
    world.run(ms(9000));
    assert_eq!(world.trades(), BIDS as usize);
    world.settle();
}

#[test]
fn a_replacement_holds_the_fees_for_the_fills_that_it_inherits() {
    let (mut world, [alice, bob], stop) = stop_above_bids(Some(200));
    done(&world.ask(alice, "replace", replace(stop, price(1790))).outcome);
    world.crash(alice);
    trigger(&mut world, bob);
    assert_sells_all(world);
}

#[test]
fn any_running_desk_of_the_phrase_signs_for_the_rest() {
    for is_same_folder in [true, false] {
        let (mut world, [alice, bob], _) = stop_above_bids(None);
        world.crash(alice);
        match is_same_folder {
            true => world.start(alice),
            false => _ = world.restore_phrase(alice),
        }
        world.run(ms(500));
        trigger(&mut world, bob);
        assert_sells_all(world);
    }
}

#[test]
fn a_crash_at_any_time_leaves_the_rest_to_the_next_start() {
    for delay_ms in 0..24 {
        let (mut world, [alice, bob], _) = stop_above_bids(None);
        trigger(&mut world, bob);
        world.run(ms(delay_ms));
        world.crash(alice);
        world.run(ms(2000));
        world.start(alice);
        assert_sells_all(world);
    }
}

#[test]
fn a_new_tick_spares_the_rest() {
    let (mut world, [_, bob], _) = stop_above_bids(None);
    let rules = Rules { tick: Some(price(50)), ..Rules::usual(ETH_USDC, [6, 6]) };
    world.operate(OperatorCommand::Rules(rules));
    world.run(ms(200));
    trigger(&mut world, bob);
    assert_sells_all(world);
}

#[test]
fn the_replacement_of_a_triggered_stop_enters_after_its_whole_exchange_has_crashed() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "top", limit(Buy, 1, 2000));
    place(&mut world, bob, "low", limit(Buy, 1, 1890));
    let stop = Placement { stop: Some(price(1900)), ..limit(Sell, 1, 1950) };
    let stop = place(&mut world, alice, "stop", stop).id;
    trigger(&mut world, bob);
    world.run(ms(2000));
    place(&mut world, bob, "back", limit(Buy, 1, 1920));
    world.call(alice, "replace", replace(stop, price(1910)));
    while world.open_orders(alice).contains_key(&stop) {
        world.step();
    }
    let home = world.home(ETH_USDC);
    world.set_exchange_up(home, false);
    world.run(ms(300));
    world.set_exchange_up(home, true);
    world.run(ms(9000));
    assert_eq!(world.trades(), 1);
    world.settle();
}
