//! A busy trader keeps up while its funds cover its orders in flight. The example `busy` plays more shapes.

use std::time::Duration;

use veil_desk::{Outcome, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::traffic::{ROUND_TRIP, Role, Shape, Sides, Sizes};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

const SHORT: Shape =
    Shape { trades: 1500, rate: 1500.0, stock: 12, shared_stock: 12, ..Shape::HOT };

#[track_caller]
fn keeps_up(shape: Shape, late_moves: f64) {
    let figures = shape.play();
    assert!(figures.trades > shape.trades * 9 / 10, "{figures}");
    assert!(figures.unfilled == 0 && figures.p99_wait < 5.0, "{figures}");
    assert!(figures.late_moves < late_moves, "{figures}");
}

#[test]
fn a_taker_keeps_up_in_one_hot_market() {
    keeps_up(SHORT, 0.05);
}

/// One note cannot carry their orders, though few of those come in any one round trip.
#[test]
fn traders_with_about_one_order_in_flight_seldom_wait_for_a_note() {
    let middling = Shape { trades: 400, rate: 60.0, ..Shape::HOT };
    let dealer = Shape { role: Role::Dealer, rate: 30.0, ..middling };
    for shape in [middling, Shape { markets: 3, ..middling }, dealer] {
        let figures = shape.play();
        assert!(figures.failed == 0 && figures.p99_wait < 2.5, "{figures}");
        assert!(figures.moves < 0.1 && figures.late_moves < 0.05, "{figures}");
    }
}

#[test]
fn a_rare_large_order_does_not_hold_up_the_small_ones() {
    keeps_up(Shape { sizes: Sizes::RareGiants, stock: 6, shared_stock: 6, ..SHORT }, 0.15);
}

#[test]
fn a_taker_keeps_up_with_long_runs_on_one_side() {
    keeps_up(Shape { sides: Sides::Runs(300), stock: 60, shared_stock: 60, ..SHORT }, 0.05);
}

#[test]
fn a_taker_keeps_up_in_many_markets() {
    keeps_up(Shape { markets: 30, shared_stock: 40, ..SHORT }, 0.1);
}

/// Its quotes keep their notes for twice as long as a taker's orders do.
#[test]
fn a_dealer_keeps_up_in_one_market_or_many() {
    let dealer = Shape { role: Role::Dealer, trades: 2000, rate: 1000.0, ..Shape::HOT };
    keeps_up(dealer, 0.05);
    keeps_up(Shape { markets: 100, stock: 30, shared_stock: 300, ..dealer }, 0.05);
}

/// Its backlog commits nearly all of the shared asset, where each large order once merged the notes
/// that the small ones then halved.
#[test]
fn a_trader_who_has_fallen_behind_catches_up_with_few_moves() {
    let planned =
        Shape { is_planned: true, markets: 20, stock: 30, shared_stock: 30, ..Shape::HOT };
    for role in [Role::Taker, Role::Dealer] {
        let figures = Shape { role, trades: 6000, ..planned }.play();
        assert!(figures.unfilled == 0 && figures.failed == 0, "{figures}");
        assert!(figures.median_wait < 2.0 && figures.late_moves < 0.15, "{figures}");
    }
}

#[test]
fn a_maker_who_turns_its_funds_over_keeps_its_quotes_full() {
    let maker = Shape { role: Role::Maker(3), rate: 200.0, stock: 30, shared_stock: 30, ..SHORT };
    let figures = maker.play();
    assert!(figures.unfilled < figures.trades / 40 && figures.p99_wait < 8.0, "{figures}");
    assert!(figures.failed == 0 && figures.late_moves < 0.06, "{figures}");
}

/// A distant taker who has one note, and a bid to sell to.
fn new_taker() -> (World, Device) {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let rich = [(FEE, 1000 * UNIT), (ETH, 100_000 * UNIT), (USDC, 100_000_000 * UNIT)];
    let (maker, taker) = (world.trader(&rich), world.trader(&rich));
    place(&mut world, maker, "bid", limit(Buy, 10_000, 2000));
    world.set_distance(taker, ms(8));
    world.run(ms(500));
    (world, taker)
}

/// The longest wait of 200 orders that come at once, if all are done.
fn sell_batch(world: &mut World, taker: Device, name: &str) -> Option<Duration> {
    let sell = || Wish::Place(immediate(Sell, 1, 2000));
    let calls = Vec::from_iter((0..200).map(|n| world.call(taker, &format!("{name} {n}"), sell())));
    let answers = Vec::from_iter(calls.into_iter().map(|call| world.wait(call)));
    let are_done = answers.iter().all(|answered| matches!(answered.outcome, Outcome::Done(_)));
    answers.iter().map(|answered| answered.after).max().filter(|_| are_done)
}

#[test]
fn a_backlog_gets_its_notes_in_fewer_round_trips_than_halving_takes() {
    let (mut world, taker) = new_taker();
    let wait = sell_batch(&mut world, taker, "first").unwrap();
    assert!(wait < 6 * ROUND_TRIP, "{wait:?}");
    world.settle();
}

#[test]
fn a_backlog_halves_its_notes_once_the_gateways_have_failed_to_cut_them() {
    let (mut world, taker) = new_taker();
    world.set_gateways_up(false);
    let wait = sell_batch(&mut world, taker, "first").expect("every order was done");
    assert!(wait < ms(1000), "{wait:?}");
    world.run(ms(5000));
    assert!(sell_batch(&mut world, taker, "second").is_some());
    world.set_gateways_up(true);
    world.settle();
}
