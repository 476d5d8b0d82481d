//! A wallet's only order rests on its whole note, if it ends within a minute.

use veil_desk::{Outcome, Placement, Quote, Status, Summary, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

/// Alice has traded once, so her only note is marked for trading. It has 101 ETH.
fn traded() -> (World, Device, Device) {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "first", limit(Sell, 1, 2000));
    assert_eq!(place(&mut world, alice, "first", immediate(Buy, 1, 2000)).status, FILLED);
    world.run(ms(50));
    (world, alice, bob)
}

fn brief(tokens: u64) -> Placement {
    Placement { lifetime_ms: 60_000, ..limit(Sell, tokens, 2100) }
}

fn quoted(world: &mut World, device: Device, request_id: &str, quote: Quote) -> Summary {
    done(&parts(world.ask(device, request_id, set([("ask", Some(quote))])))[0])
}

#[test]
fn brief_orders_and_quotes_that_follow_each_other_need_no_move() {
    let (mut world, alice, bob) = traded();
    for size in 1..=6 {
        let name = size.to_string();
        match size % 2 {
            0 => place(&mut world, alice, &name, brief(size)),
            _ => quoted(&mut world, alice, &name, quote(Sell, size, 2100)),
        };
        let bought = place(&mut world, bob, &name, immediate(Buy, 50, 2100)).traded.got.amount;
        assert_eq!(bought, size * UNIT);
        world.run(ms(50));
    }
    assert_eq!((world.moves_of(alice), available(&world, alice, ETH)), (0, 80));
    world.settle();
}

#[test]
fn an_order_that_may_last_longer_is_split_off_at_once() {
    let (mut world, alice, _) = traded();
    place(&mut world, alice, "ask", Placement { lifetime_ms: 61_000, ..brief(1) });
    assert_eq!(world.moves_of(alice), 1);
    world.settle();
}

#[test]
fn one_move_frees_all_other_funds_once_any_are_needed() {
    let (mut world, alice, bob) = traded();
    let ask = place(&mut world, alice, "ask", brief(3));
    assert_eq!((world.moves_of(alice), available(&world, alice, ETH)), (0, 98));
    place(&mut world, bob, "bid", limit(Buy, 98, 1900));
    assert_eq!(place(&mut world, alice, "sale", immediate(Sell, 98, 1900)).status, FILLED);
    let held = |(note, _): (&veil_protocol::HeldNote, _)| note.note.balances.held().count();
    assert_eq!(world.desk(alice).notes().map(held).min(), Some(1));
    assert_eq!((world.moves_of(alice), status(&world, alice, &ask)), (1, Status::Open));
    world.settle();
}

#[test]
fn a_quote_that_is_kept_up_leaves_the_other_funds_to_other_devices() {
    let (mut world, alice, _) = traded();
    let phone = world.restore_phrase(alice);
    quoted(&mut world, alice, "set", quote(Sell, 1, 2100));
    assert_eq!(world.moves_of(alice), 0);
    world.run(ms(31_000));
    quoted(&mut world, alice, "again", quote(Sell, 1, 2100));
    world.crash(phone);
    world.start(phone);
    world.run(ms(1500));
    assert_eq!((world.moves_of(alice), available(&world, phone, ETH)), (1, 97));
    world.settle();
}

#[test]
fn a_quote_for_one_fill_that_is_kept_up_leaves_the_other_funds_too() {
    let (mut world, alice, _) = traded();
    let once = Quote { fills: Some(1), lifetime_ms: 10_000, ..quote(Sell, 1, 2100) };
    quoted(&mut world, alice, "set", once);
    assert_eq!(world.moves_of(alice), 0);
    for number in 0..30 {
        world.run(ms(5000));
        quoted(&mut world, alice, &number.to_string(), once);
    }
    assert_eq!(world.moves_of(alice), 1);
    world.settle();
}

#[test]
fn with_its_exchange_down_any_devices_cancel_frees_the_note_and_so_does_a_minute() {
    for is_cancelled in [true, false] {
        let mut world = World::at_level(1, 2, super::LEVEL);
        let [alice, bob] = [(); 2].map(|()| world.trader(&FUNDS));
        place(&mut world, bob, "first", limit(Sell, 1, 2000));
        place(&mut world, alice, "first", immediate(Buy, 1, 2000));
        let lost = veil_market::ExchangeId(1 - world.home(ETH_USDC).0);
        let ask = Quote { exchange: Some(lost), ..quote(Sell, 1, 2100) };
        let ask = quoted(&mut world, alice, "ask", ask);
        assert_eq!(world.moves_of(alice), 0);
        world.set_exchange_up(lost, false);
        world.crash(alice);
        let phone = world.restore_phrase(alice);
        if is_cancelled {
            assert_eq!(done(&world.ask(phone, "cancel", cancel(ask.id)).outcome).status, CANCELLED);
        } else {
            world.run(ms(61_000));
        }
        let sale = world.ask(phone, "sale", Wish::Place(limit(Sell, 101, 2100)));
        assert!(matches!(sale.outcome, Outcome::Done(_)), "cancelled: {is_cancelled}");
        world.set_exchange_up(lost, true);
        world.start(alice);
        world.settle();
    }
}
