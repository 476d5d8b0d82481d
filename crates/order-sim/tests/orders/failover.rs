//! The loss of an exchange's leader.

use veil_desk::{Limit, Outcome, Placement, Status, Wish};
use veil_market::Kind;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

fn quote_at_2000(world: &mut World, maker: Device) {
    done(&parts(world.ask(maker, "ask", set([("ask", Some(quote(Sell, 3, 2000)))])))[0]);
}

fn kill_leader(world: &mut World) {
    world.stop_member(world.leader(world.home(ETH_USDC)));
}

#[test]
fn an_immediate_order_trades_once_whenever_its_leader_dies() {
    for steps in 0..60 {
        let (mut world, alice, bob) = scene();
        quote_at_2000(&mut world, alice);
        let call = world.call(bob, "purchase", Wish::Place(immediate(Buy, 1, 2000)));
        (0..steps).for_each(|_| world.step());
        kill_leader(&mut world);
        let purchase = done(&world.wait(call).outcome);
        assert_eq!((purchase.status, world.trades()), (FILLED, 1), "after {steps} steps");
        world.settle();
    }
}

#[test]
fn takers_pass_a_maker_that_has_gone_and_stops_do_not() {
    let dead_maker: fn(&mut World, Device) = |world, maker| {
        quote_at_2000(world, maker);
        world.crash(maker);
    };
    let unused_mandate = |world: &mut World, owner| {
        let (limit, kind) = (Limit::Delegated(price(1900)), Kind::PostOnly);
        place(world, owner, "mandate", Placement { limit, kind, ..immediate(Sell, 3, 1900) });
    };
    for leave in [dead_maker, unused_mandate] {
        let (mut world, alice, bob) = scene();
        let carol = world.trader(&FUNDS);
        let best = place(&mut world, carol, "best", limit(Sell, 1, 2010));
        place(&mut world, carol, "worse", limit(Sell, 5, 2500));
        let stop = Placement { stop: Some(price(2200)), ..immediate(Buy, 1, 3000) };
        let stop = place(&mut world, bob, "stop", stop);
        leave(&mut world, alice);
        kill_leader(&mut world);

        let purchase = world.ask(bob, "purchase", Wish::Place(immediate(Buy, 1, 2010)));
        assert!(matches!(purchase.outcome, Outcome::Done(_)) && purchase.after <= ms(500));
        world.run(ms(3000));
        assert_eq!(status(&world, carol, &best), FILLED);
        assert_eq!((status(&world, bob, &stop), world.trades()), (Status::Open, 1));
        world.run(ms(2000));
        assert_eq!(status(&world, bob, &stop), FILLED);
    }
}

#[test]
fn takers_wait_for_a_maker_that_is_only_far_away() {
    let (mut world, alice, bob) = scene();
    let carol = world.trader(&FUNDS);
    quote_at_2000(&mut world, alice);
    place(&mut world, carol, "worse", limit(Sell, 5, 2500));
    world.set_distance(alice, ms(400));
    kill_leader(&mut world);
    let purchase = place(&mut world, bob, "purchase", immediate(Buy, 1, 3000));
    assert_eq!(purchase.traded.gave.amount, 2000 * UNIT);
    world.settle();
}

/// It has no FEE to halve its note with, so that carries about 16 of its 100 orders a second.
#[test]
fn a_backlog_leaves_its_note_to_the_orders_that_can_still_arrive_in_time() {
    let mut world = World::at_level(1, 1, 3);
    let taker = world.trader(&[(USDC, 500_000 * UNIT)]);
    world.set_distance(taker, ms(28));
    world.run(ms(500));
    let purchase = Wish::Place(Placement { market: FEE_USDC, ..immediate(Buy, 1, 1) });
    let calls = Vec::from_iter((0..800).map(|number| {
        world.run(ms(10));
        world.call(taker, &number.to_string(), purchase.clone())
    }));
    let is_done = |call: &&_| matches!(world.wait(**call).outcome, Outcome::Done(_));
    let done = calls[200..700].iter().filter(is_done).count();
    assert!((70..100).contains(&done), "{done} were done in five seconds");
    world.settle();
}

#[test]
fn a_taker_with_one_note_for_several_markets_catches_up_after_a_silent_second() {
    let mut world = World::at_level(1, 1, 3);
    let funds = [(FEE, 1000 * UNIT), (ETH, 1000 * UNIT), (BTC, 1000 * UNIT), (USDC, 1000 * UNIT)];
    let taker = world.trader(&funds);
    let orders = [(ETH_USDC, Sell), (BTC_USDC, Sell), (ETH_USDC, Buy)];
    let calls = Vec::from_iter((0..250).map(|number| {
        match number {
            25 => world.set_distance(taker, ms(500)),
            // The next leader is further away than the first.
            40 => world.set_distance(taker, ms(28)),
            _ => {}
        }
        world.run(ms(40));
        let (market, side) = orders[number % orders.len()];
        let order = Placement { market, ..immediate(side, 1, 1) };
        world.call(taker, &number.to_string(), Wish::Place(order))
    }));
    for (number, call) in calls.into_iter().enumerate().skip(50) {
        let answered = world.wait(call);
        done(&answered.outcome);
        assert!(number < 100 || answered.after < ms(200), "{number} took {:?}", answered.after);
    }
    world.settle();
}
