//! A desk keeps to the spacing that an overloaded exchange asks for, and gets round a share of the
//! table that others have filled.

use std::time::Duration;

use veil_desk::{Failure, Input, Outcome, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{OVERLOADED, RequestFault};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};
use veil_orders::Limits;

use super::scene::*;

/// A desk that is asked for this gets no new order through.
const NEVER: Duration = Duration::from_hours(1_000_000);

fn ask_for_spacing(world: &mut World, device: Device, spacing: Duration) {
    let leader = world.leader(world.home(ETH_USDC));
    world.input(device, Input::Spacing(leader, spacing));
}

#[test]
fn orders_beyond_the_spacing_fail_at_once_and_the_rest_trade() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "ask", limit(Sell, 100, 2000));
    ask_for_spacing(&mut world, bob, ms(100));
    let calls = Vec::from_iter((0..200).map(|call| {
        world.run(ms(10));
        world.call(bob, &call.to_string(), Wish::Place(immediate(Buy, 1, 2000)))
    }));
    for call in calls {
        let answered = world.wait(call);
        if let Outcome::Failed(failure) = answered.outcome {
            assert!(failure == OVERLOADED.into() && answered.after < ms(2) && answered.moves == 0);
        }
    }
    assert!((20..=25).contains(&world.trades()), "{} traded", world.trades());
    world.settle();
}

#[test]
fn an_order_that_fails_for_the_spacing_needs_no_sequencer_and_keeps_its_request_id() {
    let (mut world, alice, _) = scene();
    world.run(ms(200));
    ask_for_spacing(&mut world, alice, NEVER);
    world.set_sequencers_up(false);
    let order = limit(Sell, 1, 2000);
    assert!(failure(&world.ask(alice, "ask", Wish::Place(order)).outcome) == OVERLOADED.into());
    let quoted = parts(world.ask(alice, "quote", set([("ask", Some(quote(Sell, 1, 2000)))])));
    assert!(failure(&quoted[0]) == OVERLOADED.into());
    world.set_sequencers_up(true);
    assert_eq!((world.moves(), available(&world, alice, ETH)), (0, 100));

    ask_for_spacing(&mut world, alice, Duration::ZERO);
    assert_eq!(place(&mut world, alice, "ask", order).status, Status::Open);
    world.settle();
}

#[test]
fn orders_that_wait_for_a_note_as_the_overload_begins_fail_unsigned_too() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "ask", limit(Sell, 100, 2000));
    let buy = Wish::Place(immediate(Buy, 1, 2000));
    let calls = ["first", "second", "third"].map(|id| world.call(bob, id, buy.clone()));
    world.run(ms(1));
    ask_for_spacing(&mut world, bob, NEVER);
    let [first, later @ ..] = calls.map(|call| world.wait(call).outcome);
    assert_eq!(done(&first).status, FILLED);
    assert!(later.iter().all(|outcome| failure(outcome) == OVERLOADED.into()));
    world.settle();
}

#[test]
fn no_spacing_holds_up_a_cancel_a_repeat_or_a_quote_that_is_signed_anew() {
    let (mut world, alice, bob) = scene();
    let order = place(&mut world, alice, "order", limit(Sell, 1, 3000));
    world.ask(alice, "first", set([("ask", Some(quote(Sell, 1, 2000)))]));
    ask_for_spacing(&mut world, alice, NEVER);
    done(&parts(world.ask(alice, "far", set([("ask", Some(quote(Sell, 1, 1000)))])))[0]);
    assert!(ask(&world, bob) == Some(price(1000)));
    assert_eq!(place(&mut world, alice, "order", limit(Sell, 1, 3000)).id, order.id);
    assert_eq!(done(&world.ask(alice, "cancel", cancel(order.id)).outcome).status, CANCELLED);
    world.settle();
}

/// A desk whose every answer takes 160 ms, as behind a queue.
fn slowed_scene() -> (World, Device) {
    let (mut world, alice, _) = scene();
    world.run(ms(500));
    world.set_distance(alice, ms(80));
    (world, alice)
}

#[test]
fn a_cancel_is_not_repeated_while_its_exchange_is_only_as_slow_as_it_has_just_been() {
    let (mut world, alice) = slowed_scene();
    let order = place(&mut world, alice, "order", limit(Sell, 1, 3000));
    let before = world.gateway_requests(alice);
    assert_eq!(done(&world.ask(alice, "cancel", cancel(order.id)).outcome).status, CANCELLED);
    assert_eq!(world.gateway_requests(alice), before);
    world.settle();
}

#[test]
fn an_exchange_that_has_been_slow_holds_a_cancel_up_for_half_a_second_at_most() {
    let (mut world, alice) = slowed_scene();
    world.set_distance(alice, ms(400));
    let order = place(&mut world, alice, "order", limit(Sell, 1, 3000));
    let before = world.gateway_requests(alice);
    world.call(alice, "cancel", cancel(order.id));
    world.run(ms(510));
    assert_eq!(world.gateway_requests(alice), before + 1);
    world.settle();
}

#[test]
fn quotes_that_wait_for_a_note_ask_the_log_nothing() {
    let (mut world, alice) = slowed_scene();
    world.set_distance(alice, ms(300));
    let before = world.gateway_requests(alice);
    let calls = ["a", "b", "c", "d"]
        .map(|name| world.call(alice, name, set([(name, Some(quote(Sell, 1, 3000)))])));
    let waits = calls.map(|call| {
        let answered = world.wait(call);
        let wait = answered.after;
        done(&parts(answered)[0]);
        wait
    });
    assert!(waits[3] > ms(1700), "none has waited a second for its note: {waits:?}");
    assert_eq!(world.gateway_requests(alice), before);
    world.settle();
}

#[test]
fn a_spacing_ends_with_the_leader_that_asked_for_it() {
    let (mut world, alice, _) = scene();
    world.run(ms(200));
    ask_for_spacing(&mut world, alice, NEVER);
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(20));
    assert_eq!(place(&mut world, alice, "ask", limit(Sell, 1, 2000)).status, Status::Open);
    world.settle();
}

#[test]
fn a_timer_that_finds_no_room_at_its_exchange_takes_the_gateways() {
    // Traders with no row get half of each share, which is two marks.
    let mut world = World::within(Limits { marks: 8, ..Limits::default() }, 1, 1, super::LEVEL);
    let [set @ .., last] = [(); 5].map(|()| {
        let trader = world.trader(&FUNDS);
        world.run(ms(200));
        world.ask(trader, "timer", Wish::Timer { after_ms: Some(30_000) }).outcome
    });
    assert!(set.iter().all(|outcome| matches!(outcome, Outcome::Done(_))));
    assert!(failure(&last) == Failure::Rejected(RequestFault::NoRoom));
}
