//! A quote's setting trades at most its amount, and its outcome says what has happened.

use veil_desk::{Failure, Outcome, Quote, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

fn asking(tokens: u64, at: u64) -> Wish {
    set([("ask", Some(Quote { limit: price(1000), ..quote(Sell, tokens, at) }))])
}

fn bought(world: &mut World, taker: Device, request_id: &str, tokens: u64) -> u64 {
    place(world, taker, request_id, immediate(Buy, tokens, 2100)).traded.got.amount / UNIT
}

/// Two devices of the taker send orders on one note, so the log declines the larger once.
#[test]
fn a_match_that_the_log_declines_adds_nothing_to_the_next_setting() {
    for steps in 0..40 {
        let (mut world, alice, bob) = scene();
        world.set_sync_time(alice, ms(0));
        bought(&mut world, bob, "ready", 1);
        let phone = world.restore_phrase(bob);
        world.ask(alice, "first", asking(10, 2000));
        world.run(ms(500));
        world.call(bob, "small", Wish::Place(immediate(Buy, 1, 2100)));
        world.call(phone, "large", Wish::Place(immediate(Buy, 9, 2100)));
        (0..steps).for_each(|_| world.step());
        world.call(alice, "second", asking(2, 2001));
        for call in 0..12 {
            world.run(ms(30));
            bought(&mut world, bob, &call.to_string(), 1);
        }
        let fills = world.fills(alice).iter().filter(|it| it.got.amount == 2001 * it.gave.amount);
        assert_eq!(
            fills.map(|fill| fill.gave.amount).sum::<u64>(),
            2 * UNIT,
            "after {steps} steps"
        );
    }
}

/// The larger ask needs a merge, which waits for the gateways.
fn enlarging() -> (World, Device, Device, veil_desk::CallId) {
    let (mut world, alice, bob) = scene();
    world.deposit(alice, &[(ETH, 100 * UNIT)]);
    bought(&mut world, bob, "ready", 1);
    world.ask(alice, "small", asking(1, 2050));
    world.set_gateways_up(false);
    let setting = world.call(alice, "large", asking(150, 2000));
    world.run(ms(50));
    (world, alice, bob, setting)
}

#[test]
fn a_setting_that_is_given_up_is_done_just_if_it_has_traded() {
    for trades in [false, true] {
        let (mut world, alice, bob, setting) = enlarging();
        if trades {
            assert_eq!(bought(&mut world, bob, "take", 1), 1);
        }
        let outcome = &parts(world.wait(setting))[0];
        match trades {
            true => assert_eq!(done(outcome).status, CANCELLED),
            false => assert_eq!(failure(outcome), Failure::Deadline),
        }
        assert!(world.open_orders(alice).is_empty());
    }
}

#[test]
fn a_setting_whose_old_row_is_bought_up_gets_a_new_one_for_the_rest() {
    let (mut world, _, bob, setting) = enlarging();
    let early = bought(&mut world, bob, "early", 20);
    assert!((1..20).contains(&early));
    world.set_gateways_up(true);
    assert_eq!(done(&parts(world.wait(setting))[0]).status, Status::Open);
    assert_eq!(early + bought(&mut world, bob, "late", 200), 150);
    world.settle();
}

#[test]
fn a_setting_that_has_traded_does_not_fail_with_the_one_after_it() {
    let (mut world, alice, bob, setting) = enlarging();
    assert_eq!(bought(&mut world, bob, "take", 1), 1);
    assert_eq!(failure(&parts(world.ask(alice, "huge", asking(900, 2000)))[0]), Failure::NoFunds);
    done(&parts(world.wait(setting))[0]);
}

#[test]
fn a_setting_never_reaches_the_book_after_its_deadline() {
    let (mut world, alice, bob) = scene();
    world.ask(alice, "first", asking(1, 2050));
    let exchange = world.home(ETH_USDC);
    world.set_exchange_up(exchange, false);
    assert!(parts(world.ask(alice, "late", asking(1, 2000))) == [Outcome::Unknown]);
    world.set_exchange_up(exchange, true);
    assert_eq!(failure(&parts(world.ask(alice, "late", asking(1, 2000)))[0]), Failure::Deadline);
    world.run(ms(2000));
    assert_eq!(bought(&mut world, bob, "take", 1), 0);
    world.settle();
}

#[test]
fn no_change_of_a_name_has_an_outcome_while_an_order_that_had_it_can_trade() {
    let (mut world, alice, _) = scene();
    let first = done(&parts(world.ask(alice, "ask", asking(1, 2000)))[0]);
    world.set_online(alice, false);
    world.run(ms(10));
    assert_eq!(status(&world, alice, &first), Status::Unknown);
    let changes = [Some(quote(Buy, 1, 1900)), Some(quote(Sell, 1, 2010)), None];
    let wishes = changes.map(|change| set([("ask", change)]));
    let calls = [0, 1, 2].map(|at| world.call(alice, &at.to_string(), wishes[at].clone()));
    for call in calls {
        assert!(parts(world.wait(call)) == [Outcome::Unknown]);
    }
    assert!(world.desk(alice).quotes().any(|(_, quote)| quote.id == first.id));
    world.set_online(alice, true);
    assert!(matches!(parts(world.ask(alice, "2", wishes[2].clone()))[0], Outcome::Done(_)));
    assert!(world.open_orders(alice).is_empty());
    world.settle();
}

#[test]
fn a_setting_that_a_crash_left_unanswered_is_done_just_if_it_has_traded() {
    for (trades, pause) in [(false, 0), (false, 1000), (true, 0), (true, 1000)] {
        let (mut world, alice, bob) = scene();
        world.deposit(alice, &[(ETH, 100 * UNIT)]);
        world.ask(alice, "small", asking(1, 2050));
        assert_eq!(bought(&mut world, bob, "earlier", 1), 1);
        world.run(ms(50));
        world.set_gateways_up(false);
        world.call(alice, "large", asking(150, 2000));
        world.run(ms(50));
        if trades {
            assert_eq!(bought(&mut world, bob, "take", 1), 1);
        }
        world.crash(alice);
        world.set_gateways_up(true);
        world.start(alice);
        world.run(ms(pause));
        let outcome = &parts(world.ask(alice, "large", asking(150, 2000)))[0];
        assert_eq!(matches!(outcome, Outcome::Done(_)), trades, "after {pause} ms");
    }
}

#[test]
fn a_tighter_limit_is_signed() {
    let (mut world, alice, _) = scene();
    world.ask(alice, "wide", asking(1, 2000));
    let tight = Quote { limit: price(2000), ..quote(Sell, 1, 2000) };
    let id = done(&parts(world.ask(alice, "tight", set([("ask", Some(tight))])))[0]).id;
    let other = world.restore_phrase(alice);
    world.run(ms(500));
    assert!(world.desk(other).order(id).unwrap().quote_limit == Some(price(2000)));
}

#[test]
fn a_smaller_amount_leaves_at_most_four_times_as_much_signed() {
    let (mut world, alice, _) = scene();
    world.ask(alice, "large", asking(10, 2000));
    let id = done(&parts(world.ask(alice, "small", asking(1, 2000)))[0]).id;
    world.set_exchange_up(world.home(ETH_USDC), false);
    let other = world.restore_phrase(alice);
    world.run(ms(500));
    let (_, signed) = world.desk(other).order(id).unwrap().terms.unwrap();
    assert!(signed.size <= 4 * UNIT, "the first setting's size is still signed");
}

#[test]
fn a_quote_that_shrinks_step_by_step_is_signed_anew_only_when_it_has_halved() {
    let (mut world, alice, bob) = scene();
    let mut sizes = std::collections::BTreeSet::new();
    world.ask(alice, "first", asking(16, 2000));
    let moves = world.moves();
    for amount in (1..16).rev() {
        let order = done(&parts(world.ask(alice, &amount.to_string(), asking(amount, 2000)))[0]);
        let signed = world.open_orders(alice)[&order.id];
        assert!(signed <= 4 * amount * UNIT);
        sizes.insert(signed);
    }
    assert!(sizes.len() <= 4 && world.moves() == moves);
    assert_eq!(bought(&mut world, bob, "take", 3), 1);
    world.settle();
}

#[test]
fn a_smaller_amount_that_is_taken_while_it_is_signed_anew_is_done_and_leaves_no_larger_row() {
    for steps in 0..40 {
        let (mut world, alice, bob) = scene();
        bought(&mut world, bob, "ready", 1);
        world.ask(alice, "large", asking(10, 2200));
        let setting = world.call(alice, "small", asking(1, 2000));
        (0..steps).for_each(|_| world.step());
        let mut taken = bought(&mut world, bob, "early", 1);
        done(&parts(world.wait(setting))[0]);
        taken += bought(&mut world, bob, "late", 2);
        assert_eq!(taken, 1, "after {steps} steps");
        assert!(world.open_orders(alice).values().all(|signed| *signed <= 4 * UNIT));
        world.settle();
    }
}

#[test]
fn a_setting_stands_in_full_though_the_one_before_it_was_being_signed() {
    let tighter = set([("ask", Some(Quote { limit: price(2150), ..quote(Sell, 10, 2200) }))]);
    for (first, steps) in
        [asking(1, 2000), tighter].iter().flat_map(|it| [it; 30].into_iter().zip(0..))
    {
        let (mut world, alice, bob) = scene();
        world.ask(alice, "usual", asking(10, 2000));
        world.run(ms(50));
        world.call(alice, "first", first.clone());
        (0..steps).for_each(|_| world.step());
        done(&parts(world.ask(alice, "second", asking(10, 2000)))[0]);
        world.run(ms(500));
        assert_eq!(bought(&mut world, bob, "take", 10), 10, "after {steps} steps");
    }
}

#[test]
fn the_fee_tokens_that_a_shrinking_quote_frees_serve_another_of_the_same_call() {
    let (mut world, alice, _) = scene();
    let level = |tokens| Some(Quote { market: FEE_USDC, ..quote(Sell, tokens, 20) });
    done(&parts(world.ask(alice, "first", set([("near", level(90))])))[0]);
    world.run(ms(500));
    let both = parts(world.ask(alice, "second", set([("near", level(2)), ("far", level(50))])));
    assert!(both.iter().all(|part| done(part).status == Status::Open));
}

#[test]
fn a_setting_outlasts_its_calls_deadline_only_if_its_desk_has_heard_that_it_stands() {
    let mut unheard = 0;
    for steps in 0..30 {
        let (mut world, alice, bob) = scene();
        world.ask(alice, "first", asking(1, 2200));
        world.run(ms(50));
        let setting = world.call(alice, "second", asking(1, 2000));
        (0..steps).for_each(|_| world.step());
        let is_done = world.answer(setting).is_some();
        world.crash(alice);
        world.run(ms(100));
        let has_stood = ask(&world, bob) == Some(price(2000));
        world.run(ms(10_000));
        let stands = ask(&world, bob) == Some(price(2000));
        assert!(stands || !is_done, "after {steps} steps");
        unheard += usize::from(has_stood && !stands);
    }
    assert!(unheard > 0);
}

#[test]
fn a_cancel_does_not_wait_with_the_settings_of_its_call() {
    let (mut world, alice, bob) = scene();
    world.ask(alice, "first", asking(1, 2000));
    world.set_sequencers_up(false);
    world.run(ms(6000));
    let mixed = set([("ask", None), ("bid", Some(quote(Buy, 1, 1900)))]);
    let outcomes = parts(world.ask(alice, "mixed", mixed));
    assert!(outcomes == [Outcome::Unknown, Outcome::Failed(Failure::Deadline)]);
    world.set_sequencers_up(true);
    world.run(ms(1000));
    assert_eq!(bought(&mut world, bob, "take", 1), 0);
    world.settle();
}

#[test]
fn a_setting_has_just_its_own_fills_whatever_the_one_before_it_has_had() {
    for (earlier, lead) in
        [None, Some(1), Some(3)].into_iter().flat_map(|it| (0..8).map(move |lead| (it, lead)))
    {
        let (mut world, alice, bob) = scene();
        let ask = |at, fills| {
            set([("ask", Some(Quote { limit: price(1000), fills, ..quote(Sell, 9, at) }))])
        };
        bought(&mut world, bob, "ready", 1);
        world.ask(alice, "first", ask(2000, earlier));
        world.run(ms(50));
        world.call(bob, "early", Wish::Place(immediate(Buy, 1, 2000)));
        world.run(ms(lead));
        done(&parts(world.ask(alice, "second", ask(2001, Some(2))))[0]);
        let later: u64 = (0..4).map(|call| bought(&mut world, bob, &call.to_string(), 1)).sum();
        assert_eq!(later, 2, "after {earlier:?} with a lead of {lead} ms");
        world.settle();
    }
}

#[test]
fn a_setting_keeps_to_its_fills_while_it_waits_for_a_new_row() {
    let (mut world, alice, bob) = scene();
    world.deposit(alice, &[(ETH, 100 * UNIT)]);
    bought(&mut world, bob, "ready", 1);
    world.ask(alice, "small", asking(1, 2200));
    world.set_gateways_up(false);
    let once = Quote { limit: price(1000), fills: Some(1), ..quote(Sell, 150, 2000) };
    world.call(alice, "large", set([("ask", Some(once))]));
    world.run(ms(50));
    let fills: u64 = (0..3).map(|call| bought(&mut world, bob, &call.to_string(), 1)).sum();
    assert!(fills <= 1, "{fills} fills");
}
