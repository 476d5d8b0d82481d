//! Each move costs as much as a trade, so the desk makes few.

use veil_desk::Wish;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::World;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_split_leaves_its_sender_ready_for_the_next_order() {
    // A plain order's deposit is moved first.
    for (level, moves) in [(2, 2), (3, 1)] {
        let mut world = World::at_level(1, 1, level);
        let alice = world.trader(&FUNDS);
        place(&mut world, alice, "first", immediate(Buy, 1, 1000));
        place(&mut world, alice, "ask", limit(Sell, 3, 2000));
        place(&mut world, alice, "second", immediate(Buy, 1, 1000));
        assert_eq!(world.moves(), moves);
        world.settle();
    }
}

#[test]
fn a_few_orders_that_wait_for_one_note_pay_for_no_more() {
    let mut world = World::at_level(1, 1, 3);
    let (alice, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    place(&mut world, bob, "ask", limit(Sell, 9, 2000));
    let buy = Wish::Place(immediate(Buy, 1, 2000));
    for call in ["a", "b", "c"].map(|id| world.call(alice, id, buy.clone())) {
        assert_eq!(done(&world.wait(call).outcome).status, FILLED);
    }
    assert_eq!(world.moves_of(alice), 0);
}

#[test]
fn a_stream_of_new_quotes_does_not_queue_for_one_note_to_split() {
    let (mut world, alice, _) = scene();
    world.set_distance(alice, ms(50));
    let mut calls = Vec::new();
    for name in (0..40).map(|number| number.to_string()) {
        calls.push(world.call(alice, &name, set([(name.as_str(), Some(quote(Sell, 1, 2000)))])));
        world.run(ms(70));
    }
    let mut waits = Vec::new();
    for answered in calls.into_iter().map(|call| world.wait(call)) {
        waits.push(answered.after);
        done(&parts(answered)[0]);
    }
    assert!(waits[20..].iter().all(|wait| *wait < ms(150)), "{waits:?}");
    assert!(world.moves_of(alice) <= 44, "{} moves", world.moves_of(alice));
    world.settle();
}

#[test]
fn an_order_rests_on_a_small_note_as_it_is_and_the_rest_stays_available() {
    let (mut world, alice, bob) = scene();
    let first = place(&mut world, alice, "first", limit(Sell, 10, 2000));
    place(&mut world, bob, "take", immediate(Buy, 4, 2000));
    world.ask(alice, "cancel", cancel(first.id));
    let moves = world.moves();
    place(&mut world, alice, "second", limit(Sell, 1, 2000));
    assert_eq!((world.moves(), available(&world, alice, ETH)), (moves, 95));

    place(&mut world, alice, "the rest", limit(Sell, 95, 2100));
    let taken = place(&mut world, bob, "more", immediate(Buy, 6, 2000));
    assert_eq!(taken.traded.got.amount, UNIT);
    world.settle();
}

#[test]
fn a_quote_that_keeps_trading_needs_ever_fewer_moves() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let rich = [(FEE, 1000 * UNIT), (ETH, 100_000 * UNIT), (USDC, 100_000_000 * UNIT)];
    let (maker, taker) = (world.trader(&rich), world.trader(&rich));
    for round in (0..200).map(|round| round.to_string()) {
        done(&parts(world.ask(maker, &round, set([("ask", Some(quote(Sell, 2, 2000)))])))[0]);
        assert_eq!(place(&mut world, taker, &round, immediate(Buy, 1, 2000)).status, FILLED);
        world.run(ms(10));
    }
    assert!(world.moves() <= 8, "{} moves", world.moves());
    world.settle();
}

#[test]
fn an_order_that_waits_for_funds_at_a_lost_exchange_holds_up_no_other() {
    let mut world = veil_order_sim::World::at_level(1, 2, super::LEVEL);
    let alice = world.trader(&FUNDS);
    let lost = veil_market::ExchangeId(1 - world.home(ETH_USDC).0);
    let roomy = veil_desk::Quote { exchange: Some(lost), ..quote(Sell, 2, 2000) };
    world.ask(alice, "quote", set([("ask", Some(roomy))]));
    world.run(ms(50));
    world.set_exchange_up(lost, false);
    world.run(ms(50));
    let large = world.call(alice, "large", veil_desk::Wish::Place(limit(Sell, 97, 2100)));
    place(&mut world, alice, "small", limit(Sell, 1, 2100));
    assert!(world.answer(large).is_none());
    world.set_exchange_up(lost, true);
    done(&world.wait(large).outcome);
    world.settle();
}

#[test]
fn crowds_of_takers_share_a_wallets_fees() {
    let (mut world, maker, probe) = scene();
    place(&mut world, maker, "ask", limit(Sell, 100, 2000));
    let fee = place(&mut world, probe, "probe", immediate(Buy, 1, 2000)).traded.fees;
    let bot = world.trader(&[(FEE, 6000 * fee), (USDC, 90_000 * UNIT)]);
    world.run(ms(500));
    for (batch, order) in [limit(Buy, 1, 2000), immediate(Buy, 1, 2000)].into_iter().enumerate() {
        let wish = veil_desk::Wish::Place(veil_desk::Placement { size: UNIT / 200, ..order });
        let before = world.moves();
        let calls = (0..256).map(|call| world.call(bot, &format!("{batch}/{call}"), wish.clone()));
        for call in Vec::from_iter(calls) {
            assert_eq!(done(&world.wait(call).outcome).status, FILLED);
        }
        assert!(world.moves() - before < 384, "{} moves", world.moves() - before);
    }
}

/// This bug is open: see `journal/bugs/spare_funds_at_silent_exchange.md`.
#[test]
#[should_panic(expected = "the order could not be placed before its deadline")]
fn all_that_is_available_can_be_sold_while_another_orders_exchange_is_down() {
    let mut world = World::at_level(1, 2, super::LEVEL);
    let alice = world.trader(&FUNDS);
    let lost = veil_market::ExchangeId(1 - world.home(ETH_USDC).0);
    let roomy = veil_desk::Quote { exchange: Some(lost), ..quote(Sell, 2, 2000) };
    world.ask(alice, "quote", set([("ask", Some(roomy))]));
    world.set_exchange_up(lost, false);
    world.run(ms(50));
    let all = available(&world, alice, ETH);
    place(&mut world, alice, "all", limit(Sell, all, 2100));
}
