//! No folder takes silence for an order's outcome.

use veil_desk::{Placement, Quote, Status, Wish};
use veil_market::Cause;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

/// Alice's bid crosses Bob's ask on its way, so it needs a second row. She pauses before she hears so.
fn pause_between_rows(pause_ms: u64) -> (World, [Device; 2]) {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    world.run(ms(200));
    world.set_distance(alice, ms(50));
    world.call(alice, "bid", Wish::Place(limit(Buy, 1, 2000)));
    place(&mut world, bob, "ask", limit(Sell, 1, 2000));
    world.run(ms(60));
    world.pause(alice, ms(pause_ms));
    world.run(ms(100));
    (world, [alice, phone])
}

#[test]
fn a_repeat_that_gives_an_order_up_has_its_next_row_barred() {
    let (mut world, [_, phone]) = pause_between_rows(3000);
    let repeat = done(&world.ask(phone, "bid", Wish::Place(limit(Buy, 1, 2000))).outcome);
    assert!(repeat.was_left_before_taking());
    world.settle();
    assert_eq!(world.trades(), 0);
}

#[test]
fn another_device_shows_no_end_while_a_next_row_can_open() {
    for (pause_ms, end) in [(5000, FILLED), (9000, Status::Ended(Some(Cause::WouldTake)))] {
        let (mut world, [alice, phone]) = pause_between_rows(pause_ms);
        let id = world.order_id(alice, "bid");
        world.run(ms(4000));
        assert_eq!(world.desk(phone).order(id).unwrap().status, Status::Unknown);
        world.settle();
        assert_eq!([alice, phone].map(|it| world.desk(it).order(id).unwrap().status), [end; 2]);
    }
}

#[test]
fn an_order_that_no_exchange_has_matched_is_not_called_open_early() {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    place(&mut world, alice, "own bid", limit(Buy, 1, 2000));
    // Each new leader holds takers for Bob's quote, and nothing that he says arrives in time.
    world.ask(bob, "better bid", set([("bid", Some(quote(Buy, 1, 2010)))]));
    world.run(ms(1000));
    world.set_distance(bob, ms(20_000));
    let change_leader = |world: &mut World| {
        let leader = world.leader(world.home(ETH_USDC));
        world.stop_member(leader);
        world.start_member(leader);
    };
    change_leader(&mut world);
    world.run(ms(300));
    let sale = Wish::Place(limit(Sell, 1, 1900));
    let first = world.call(alice, "sale", sale.clone());
    world.run(ms(2000));
    change_leader(&mut world);
    let repeat = world.call(phone, "sale", sale);
    world.run(ms(3500));
    assert_eq!(world.open_orders(alice).len(), 2, "the order was not held up");
    for call in [first, repeat] {
        let sale = done(&world.wait(call).outcome);
        assert_eq!((sale.status, sale.has_stood), (Status::Ended(Some(Cause::SelfTrade)), false));
    }
}

#[test]
fn a_folder_that_has_missed_the_word_that_an_order_rests_asks_its_exchange() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    let phone = world.restore_phrase(alice);
    let repeat = world.ask(phone, "ask", Wish::Place(limit(Sell, 1, 2000)));
    assert!(done(&repeat.outcome).has_stood && repeat.after < ms(1500));
}

/// This bug is open: see `journal/bugs/ended_quote_goes_on.md`.
#[test]
#[should_panic(expected = "the quote is open again")]
fn a_quote_that_another_device_has_shown_as_ended_stays_so() {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    let asking = |at| set([("ask", Some(Quote { fills: Some(1), ..quote(Sell, 1, at) }))]);
    let ask = done(&parts(world.ask(alice, "first", asking(2000)))[0]);
    world.set_distance(alice, ms(100));
    world.call(alice, "second", asking(2010));
    place(&mut world, bob, "take", immediate(Buy, 1, 2000));
    world.run(ms(50));
    assert!(matches!(status(&world, phone, &ask), Status::Ended(_)));
    world.run(ms(3000));
    assert!(matches!(status(&world, phone, &ask), Status::Ended(_)), "the quote is open again");
}

#[test]
fn a_stop_that_has_had_its_fills_frees_its_funds_at_once_whoever_placed_it() {
    let (mut world, alice, bob) = scene();
    let bid = place(&mut world, bob, "bid", limit(Buy, 1, 1950));
    place(&mut world, bob, "small bid", limit(Buy, 1, 1860));
    place(&mut world, bob, "large bid", limit(Buy, 150, 1850));
    let stop = Placement { stop: Some(price(1900)), fills: Some(1), ..limit(Sell, 100, 1800) };
    place(&mut world, alice, "stop", stop);
    world.crash(alice);
    world.start(alice);
    world.run(ms(500));
    world.ask(bob, "fall", cancel(bid.id));
    world.run(ms(2000));
    assert_eq!(world.trades(), 1);
    let sale = world.ask(alice, "sale", Wish::Place(immediate(Sell, 99, 1800)));
    assert!(done(&sale.outcome).status == FILLED && sale.after < ms(500));
    world.settle();
}
