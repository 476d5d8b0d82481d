//! Crashes, gaps, breaks and lies.

use veil_desk::{Input, Outcome, Placement, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{AnswerTree, Cause, Decline, FromExchange, Moment, OrderId, Time};
use veil_order_sim::wishes::*;
use veil_order_sim::{Weather, World};
use veil_protocol::{ChainId, SigningKey};

use super::scene::*;

#[test]
fn a_crash_after_any_step_of_an_order_leaves_it_taking_effect_once() {
    for steps in 0..90 {
        let (mut world, _, bob) = scene();
        let carol = world.trader(&[(FEE, UNIT)]);
        (0..3).for_each(|_| world.deposit(carol, &[(ETH, 2 * UNIT)]));
        place(&mut world, bob, "bid", limit(Buy, 2, 2000));
        // It merges, splits, takes and rests.
        let wish = Wish::Place(limit(Sell, 5, 2000));
        world.call(carol, "sale", wish.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(carol);
        world.start(carol);
        let sale = done(&world.ask(carol, "sale", wish).outcome);
        world.run(ms(2000));
        assert_eq!(
            (world.trades(), world.open_orders(carol)[&sale.id]),
            (1, 3 * UNIT),
            "after {steps} steps"
        );
        assert_eq!(
            (world.fills(carol).len(), available(&world, carol, ETH)),
            (1, 1),
            "after {steps} steps"
        );
        world.check();
    }
}

#[test]
fn fills_of_a_gap_are_caught_up_in_pages_with_their_times_on_every_device() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let rich = [(FEE, 100 * UNIT), (ETH, 1000 * UNIT), (USDC, 9_000_000 * UNIT)];
    let (alice, bob) = (world.trader(&rich), world.trader(&rich));
    let other = world.restore_phrase(alice);
    let order = place(&mut world, alice, "ask", limit(Sell, 700, 2000));
    world.crash(alice);
    world.set_online(other, false);
    for call in 0..600 {
        place(&mut world, bob, &call.to_string(), immediate(Buy, 1, 2000));
    }
    world.run(ms(30_000));
    world.start(alice);
    world.set_online(other, true);
    // That is a few round trips, and not one for each fill.
    world.run(ms(40));
    for device in [alice, other] {
        assert!(world.desk(device).is_up_to_date());
        assert_eq!(world.fills(device).len(), 600);
        for (found, seen) in world.fills(device).iter().zip(world.fills(bob)).skip(1) {
            assert!(found.order == Some(order.id) && found.is_time_exact);
            assert!(found.time.millis().abs_diff(seen.time.millis()) < 5);
        }
    }
    world.settle();
}

#[test]
fn a_long_gap_takes_pages_that_grow_as_far_as_the_link_carries_them() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let rich = [(FEE, 100 * UNIT), (ETH, 9000 * UNIT), (USDC, 90_000_000 * UNIT)];
    let (alice, bob) = (world.trader(&rich), world.trader(&rich));
    let far_away = world.restore_phrase(alice);
    place(&mut world, alice, "ask", limit(Sell, 6000, 2000));
    world.crash(alice);
    world.crash(far_away);
    for call in 0..5000 {
        place(&mut world, bob, &call.to_string(), immediate(Buy, 1, 2000));
    }
    let before = world.fruitful_lookups();
    world.start(alice);
    world.run(ms(1000));
    assert_eq!(world.fills(alice).len(), 5000);
    let round_trips = world.fruitful_lookups() - before;
    assert!(round_trips <= 6, "it took {round_trips} look-ups");

    world.limit_lookups(256);
    world.start(far_away);
    world.run(ms(10_000));
    assert!(world.desk(far_away).is_up_to_date());
    assert_eq!(world.fills(far_away).len(), 5000);
}

#[test]
fn a_power_cut_suspends_orders_until_the_operator_or_their_owner_decides() {
    let (mut world, alice, bob) = scene();
    let [first, second] =
        [2000, 2010].map(|at| place(&mut world, alice, &at.to_string(), limit(Sell, 1, at)));
    world.cut_power();
    world.run(ms(500));
    assert_eq!(status(&world, alice, &first), Status::Suspended);
    assert_eq!(place(&mut world, bob, "early", immediate(Buy, 2, 2010)).traded.fills, 0);
    done(
        &world
            .ask(alice, "again", Wish::Replace { order: second.id, price: None, size: None })
            .outcome,
    );
    assert_eq!(
        place(&mut world, bob, "then", immediate(Buy, 2, 2010)).traded.gave.amount,
        2010 * UNIT
    );
    world.decide_break();
    world.run(ms(1500));
    assert_eq!(status(&world, alice, &first), Status::Open);
    world.settle();
}

#[test]
fn freeing_proceeds_never_revives_a_suspended_order() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 10 * UNIT)]);
    let order = place(&mut world, carol, "ask", limit(Sell, 10, 2000));
    place(&mut world, bob, "take", immediate(Buy, 4, 2000));
    // The desk hears of the new era, and cannot read that its row is suspended.
    world.set_gateways_up(false);
    world.call(carol, "bid", Wish::Place(Placement { market: BTC_USDC, ..limit(Buy, 1, 8000) }));
    world.cut_power();
    world.run(ms(12_000));
    assert_eq!(status(&world, carol, &order), Status::Suspended);
    assert_eq!(available(&world, carol, USDC), 0);
    world.settle();
}

#[test]
fn an_order_that_a_backup_brings_back_is_cancelled_again() {
    let (mut world, alice, _) = scene();
    let [kept, cancelled] =
        [2000, 2010].map(|at| place(&mut world, alice, &at.to_string(), limit(Sell, 1, at)));
    world.back_up();
    world.ask(alice, "cancel", cancel(cancelled.id));
    let lost = place(&mut world, alice, "lost", limit(Sell, 2, 2020));
    world.restore();
    world.run(ms(2000));
    assert!(world.open_orders(alice).into_keys().eq([kept.id]));
    assert_eq!(status(&world, alice, &lost), Status::Ended(None));
    world.settle();
    assert_eq!(status(&world, alice, &kept), Status::Ended(Some(Cause::Restored)));
    assert_eq!(available(&world, alice, ETH), 100);
}

#[test]
fn an_order_that_its_exchange_sits_on_is_barred_through_a_gateway_in_time() {
    let (mut world, alice, _) = scene();
    world.weather = Weather { loss: 1.0, ..Weather::default() };
    let call = world.call(alice, "sale", Wish::Place(immediate(Sell, 1, 2000)));
    world.run(ms(1400));
    world.weather = Weather::default();
    assert_eq!(refusal(&world.wait(call).outcome), Decline::Late.into());
    assert_eq!(available(&world, alice, ETH), 100);
    world.settle();
}

#[test]
fn a_lying_exchange_and_bad_weather_delay_orders_and_falsify_nothing() {
    let (mut world, alice, bob) = scene();
    world.set_lying(world.home(ETH_USDC), true);
    world.weather = Weather { loss: 0.1, repeat: 0.2, delay: 0.2 };
    let mut traded = 0;
    for call in 0..40 {
        world.ask(alice, &call.to_string(), Wish::Place(limit(Sell, 1, 2000)));
        let taken = world.ask(bob, &call.to_string(), Wish::Place(immediate(Buy, 1, 2000)));
        if matches!(taken.outcome, Outcome::Done(_)) {
            traded += done(&taken.outcome).traded.fills;
        }
    }
    assert!(traded > 10, "only {traded} fills");
    world.settle();
}

#[test]
fn a_cancel_after_a_restore_waits_for_the_fills_of_the_row_that_was_lost() {
    let (mut world, alice, bob) = scene();
    let away = world.restore_phrase(alice);
    world.run(ms(200));
    world.set_online(away, false);
    world.back_up();
    let order = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    place(&mut world, bob, "take", immediate(Buy, 1, 2000));
    world.restore();
    world.set_online(away, true);
    assert_eq!(done(&world.ask(away, "cancel", cancel(order.id)).outcome).traded.fills, 1);
    world.settle();
}

#[test]
fn a_device_that_missed_an_order_s_later_generations_catches_up_with_all_of_them() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 10 * UNIT)]);
    let away = world.restore_phrase(carol);
    let order = place(&mut world, carol, "ask", limit(Sell, 10, 2000));
    world.run(ms(200));
    world.set_online(away, false);
    for call in ["one", "two", "three"] {
        place(&mut world, bob, call, immediate(Buy, 1, 2000));
        place(&mut world, carol, call, Placement { market: BTC_USDC, ..limit(Buy, 1, 2000) });
    }
    place(&mut world, bob, "four", immediate(Buy, 1, 2000));
    world.ask(carol, "cancel", cancel(order.id));
    world.settle();
    let seen = world.desk(away).order(order.id).unwrap();
    assert_eq!((seen.status, seen.traded.fills), (CANCELLED, 4));
}

#[test]
fn a_stranger_s_row_is_not_taken_up_and_its_end_does_not_end_the_order_whose_next_id_it_has() {
    let (mut world, alice, _) = scene();
    let order = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    let squatter = world.squat(world.home(ETH_USDC), alice, OrderId(order.id.0 + 1));
    world.run(ms(500));
    assert_eq!((world.open_orders(alice).len(), world.desk(alice).orders().count()), (2, 1));
    assert_eq!(available(&world, alice, ETH), 97);
    world.close_and_recall(alice, squatter);
    for _ in 0..100 {
        assert_eq!(status(&world, alice, &order), Status::Open);
        world.run(ms(10));
    }
    assert_eq!(done(&world.ask(alice, "cancel", cancel(order.id)).outcome).status, CANCELLED);
    world.settle();
}

#[test]
fn a_cancel_after_a_restore_counts_the_fills_that_the_backup_lacks() {
    let (mut world, alice, bob) = scene();
    let order = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    world.back_up();
    world.set_online(alice, false);
    place(&mut world, bob, "take", immediate(Buy, 1, 2000));
    world.restore();
    world.set_online(alice, true);
    assert_eq!(done(&world.ask(alice, "cancel", cancel(order.id)).outcome).traded.fills, 1);
    world.settle();
}

#[test]
fn a_clock_that_the_log_did_not_sign_moves_no_deadline() {
    let (mut world, alice, _) = scene();
    let stream = world.leader(world.home(ETH_USDC));
    let moment = Moment { era: world.era(), time: Time(u64::MAX / 2), height: 100 };
    let forged = AnswerTree::new([], moment, &SigningKey::from_bytes(&[1; 32])).sign(
        moment,
        &ChainId([0; 32]),
        &SigningKey::from_bytes(&[1; 32]),
    );
    world.input(alice, Input::Exchange(stream, FromExchange::Clock(forged)));
    assert_eq!(place(&mut world, alice, "ask", limit(Sell, 1, 2000)).status, Status::Open);
    world.settle();
}

/// This bug is open: see `journal/bugs/order_id_taken_by_exchange.md`.
#[test]
#[should_panic(expected = "invariant 8: the log has not barred a refused id")]
fn a_stranger_s_row_at_one_exchange_does_not_keep_its_id_from_opening_at_another() {
    let mut world = World::at_level(1, 2, super::LEVEL);
    let alice = world.trader(&FUNDS);
    let liar = veil_market::ExchangeId(1 - world.home(ETH_USDC).0);
    world.squat(liar, alice, world.order_id(alice, "ask"));
    world.run(ms(500));
    assert_eq!(place(&mut world, alice, "ask", limit(Sell, 3, 2000)).status, Status::Open);
}

/// Its desk has not yet seen the ask, so it signs the bid without fees.
#[test]
fn an_order_that_crosses_as_its_exchange_is_lost_is_not_called_open_and_then_ended() {
    for (outage, steps) in [0, 1500, 4000].into_iter().flat_map(|it| [it; 40].into_iter().zip(0..))
    {
        let (mut world, alice, bob) = scene();
        world.call(alice, "ask", Wish::Place(limit(Sell, 1, 2000)));
        let bid = world.call(bob, "bid", Wish::Place(limit(Buy, 1, 2000)));
        (0..steps).for_each(|_| world.step());
        let exchange = world.home(ETH_USDC);
        world.set_exchange_up(exchange, false);
        world.run(ms(outage));
        world.set_exchange_up(exchange, true);
        let bid = done(&world.wait(bid).outcome);
        world.run(ms(3000));
        assert_eq!(status(&world, bob, &bid), FILLED, "for {outage} ms, after {steps} steps");
    }
}
