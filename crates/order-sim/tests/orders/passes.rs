//! A call takes one round trip and few messages, and its outcome is as true for that.

use veil_desk::{Failure, Limit, Outcome, Placement, Quote, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{OffBook, OperatorCommand, Rate, Rules};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

fn asking(tokens: u64, at: u64) -> Wish {
    set([("ask", Some(Quote { limit: price(at), ..quote(Sell, tokens, at) }))])
}

fn bought(world: &mut World, taker: Device, request_id: &str, at: u64) -> u64 {
    place(world, taker, request_id, immediate(Buy, 9, at)).traded.got.amount / UNIT
}

#[test]
fn a_new_quote_stands_after_one_round_trip() {
    let (mut world, alice, bob) = scene();
    world.set_distance(alice, ms(50));
    let answered = world.ask(alice, "ask", asking(1, 2000));
    assert!(answered.after < ms(150), "it took {:?}", answered.after);
    assert_eq!(done(&parts(answered)[0]).status, Status::Open);
    assert_eq!(bought(&mut world, bob, "take", 2000), 1);
}

#[test]
fn the_settings_of_a_call_share_the_message_that_extends_them() {
    let (mut world, alice, bob) = scene();
    let names = Vec::from_iter((0..8).map(|level| level.to_string()));
    let ladder = |at| set(names.iter().map(|name| (name.as_str(), Some(quote(Sell, 1, at)))));
    world.ask(alice, "first", ladder(2010));
    world.run(ms(100));
    let before = world.messages(alice);
    world.ask(alice, "second", ladder(2000));
    world.run(ms(20_000));
    assert_eq!(world.messages(alice) - before, 9);
    assert_eq!(bought(&mut world, bob, "take", 2000), 8);
}

#[test]
fn a_new_quote_that_crosses_another_of_its_call_is_refused() {
    let (mut world, alice, _) = scene();
    world.deposit(alice, &[(FEE, UNIT), (ETH, 200 * UNIT)]);
    let both = set([("ask", Some(quote(Sell, 1, 2000))), ("bid", Some(quote(Buy, 1, 2010)))]);
    let parts = parts(world.ask(alice, "both", both));
    let refused = Outcome::Failed(OffBook::WouldTake.into());
    assert_eq!(parts.iter().filter(|part| **part == refused).count(), 1);
}

#[test]
fn a_new_quote_that_is_set_again_as_it_opens_leaves_no_old_price_and_a_true_outcome() {
    for (tokens, steps) in [2, 900].into_iter().flat_map(|it| (0..30).map(move |steps| (it, steps)))
    {
        let (mut world, alice, bob) = scene();
        bought(&mut world, bob, "ready", 2000);
        let first = world.call(alice, "first", asking(1, 2000));
        (0..steps).for_each(|_| world.step());
        let early = world.call(bob, "early", Wish::Place(immediate(Buy, 9, 2000)));
        world.ask(alice, "second", asking(tokens, 2050));
        assert_eq!(bought(&mut world, bob, "late", 2000), 0, "after {steps} steps");
        let has_traded = done(&world.wait(early).outcome).traded.fills > 0;
        let is_done = matches!(parts(world.wait(first))[0], Outcome::Done(_));
        assert!(is_done || !has_traded, "after {steps} steps");
        let open = if tokens == 2 { 2 } else { 0 };
        assert_eq!(bought(&mut world, bob, "new", 2050), open, "after {steps} steps");
        world.settle();
    }
}

#[test]
fn no_setting_of_a_quote_that_never_opens_is_done() {
    let (mut world, alice, _) = scene();
    world.set_sequencers_up(false);
    let first = world.call(alice, "first", asking(1, 2000));
    world.run(ms(50));
    let second = world.call(alice, "second", asking(1, 2050));
    world.run(ms(8000));
    world.set_sequencers_up(true);
    for call in [first, second] {
        let outcome = &parts(world.wait(call))[0];
        let cause: Failure = refusal(outcome);
        assert!(cause.retry_after_ms().is_some(), "{cause}");
    }
}

/// It is 50 ms away, and has just started.
fn restart(world: &mut World, device: Device) {
    world.run(ms(100));
    world.crash(device);
    world.set_distance(device, ms(50));
    world.start(device);
    while world.desk(device).log_time().is_none() {
        world.step();
    }
    assert!(!world.desk(device).has_searched());
}

#[test]
fn a_starting_desk_places_a_new_order_or_quote_in_one_round_trip() {
    let (mut world, alice, bob) = scene();
    for (device, wish) in [(alice, asking(1, 2000)), (bob, Wish::Place(immediate(Buy, 1, 2000)))] {
        restart(&mut world, device);
        let answered = world.ask(device, "first", wish);
        assert!(answered.after < ms(150), "it took {:?}", answered.after);
    }
    assert_eq!(world.trades(), 1);
    world.settle();
}

#[test]
fn a_starting_desk_spends_what_another_device_has_left_and_no_more() {
    for (tokens, is_left) in [(40, true), (70, false)] {
        let (mut world, alice, _) = scene();
        world.run(ms(100));
        let phone = world.restore_phrase(alice);
        world.crash(alice);
        place(&mut world, phone, "other", limit(Sell, 50, 3000));
        restart(&mut world, alice);
        let outcome = world.ask(alice, "own", Wish::Place(limit(Sell, tokens, 3000))).outcome;
        match is_left {
            true => assert_eq!(done(&outcome).status, Status::Open),
            false => assert_eq!(refusal(&outcome), Failure::FundsHeld),
        }
        world.settle();
    }
}

#[test]
fn a_starting_desk_refuses_nothing_that_unseen_proceeds_cover() {
    for quotes in [false, true] {
        let (mut world, alice, bob) = scene();
        world.run(ms(100));
        let phone = world.restore_phrase(alice);
        world.crash(alice);
        place(&mut world, bob, "ask", limit(Sell, 50, 2000));
        place(&mut world, phone, "buy", immediate(Buy, 50, 2000));
        restart(&mut world, alice);
        let outcome = match quotes {
            true => parts(world.ask(alice, "all", asking(150, 3000))).remove(0),
            false => world.ask(alice, "all", Wish::Place(limit(Sell, 150, 3000))).outcome,
        };
        assert_eq!(done(&outcome).status, Status::Open);
    }
}

#[test]
fn a_brief_quote_needs_no_move_and_holds_the_rest_of_its_note_for_a_second_at_most() {
    let (mut world, alice, bob) = scene();
    let brief = Quote { fills: Some(1), lifetime_ms: 10_000, ..quote(Sell, 1, 2000) };
    world.ask(alice, "first", set([("first", Some(brief))]));
    assert_eq!(bought(&mut world, bob, "take", 2000), 1);
    world.ask(alice, "end", set([("first", None)]));
    let moves = world.moves_of(alice);
    done(&parts(world.ask(alice, "second", set([("second", Some(brief))])))[0]);
    assert_eq!(world.moves_of(alice), moves);
    let rest = world.ask(alice, "rest", Wish::Place(limit(Sell, 98, 3000)));
    assert!(done(&rest.outcome).status == Status::Open && rest.after < ms(1100));
    assert_eq!(bought(&mut world, bob, "again", 2000), 1);
    world.settle();
}

#[test]
fn the_proceeds_of_an_order_are_freed_though_its_remainder_has_no_whole_value() {
    // Three base units are worth one, and what is left is no multiple of three.
    let rate = Rate::new(1, 3).unwrap();
    let size = 6 * UNIT;
    for (quotes, left) in [(true, 1000), (true, 2), (false, 1000)] {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = world.trader(&[(FEE, UNIT), (ETH, size)]);
        let bob = world.trader(&FUNDS);
        let rules = Rules { tick: Some(rate), least: Some(1), ..Rules::usual(ETH_USDC, [6, 6]) };
        world.operate(OperatorCommand::Rules(rules));
        world.run(ms(200));
        let at = Limit::Price(rate);
        let order = Placement { size, limit: at, ..limit(Sell, 1, 1) };
        let ask = Quote { size, price: price(1), limit: rate, ..quote(Sell, 1, 1) };
        world.ask(
            alice,
            "ask",
            if quotes { set([("ask", Some(ask))]) } else { Wish::Place(order) },
        );
        let most = Placement { size: size - left, ..immediate(Buy, 1, 1) };
        assert_eq!(place(&mut world, bob, "take", most).status, FILLED);
        world.run(ms(2000));
        let proceeds = u64::try_from(world.desk(alice).balance(USDC).available).unwrap();
        let spend = Placement { market: BTC_USDC, size: proceeds, ..immediate(Buy, 1, 1) };
        place(&mut world, alice, "spend", spend);
    }
}
