//! Cancels, sweeps, the dead man's timer and cancel on disconnect.

use veil_desk::{Failure, Input, Outcome, Placement, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Decline, ExchangeId};
use veil_order_sim::World;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_sweep_of_one_market_ends_what_came_before_it_and_nothing_else() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "resting", limit(Sell, 1, 2000));
    let other =
        place(&mut world, alice, "other", Placement { market: BTC_USDC, ..limit(Buy, 1, 100) });
    let on_its_way = world.call(alice, "on its way", Wish::Place(limit(Sell, 1, 2001)));
    let sweep =
        world.call(alice, "sweep", Wish::Sweep { market: Some(ETH_USDC.pair()), is_hard: false });
    let later = place(&mut world, alice, "later", limit(Sell, 1, 2002));
    assert_eq!(refusal(&world.wait(on_its_way).outcome), Decline::Cancelled.into());
    assert_eq!(swept(world.wait(sweep)).len(), 2);
    assert!(
        world.open_orders(alice).into_keys().eq([other.id.min(later.id), other.id.max(later.id)])
    );
    world.settle();
}

#[test]
fn a_cancel_needs_no_exchange_and_stays_unknown_without_sequencers() {
    let (mut world, alice, bob) = scene();
    let [first, second] =
        ["first", "second"].map(|id| place(&mut world, alice, id, limit(Sell, 1, 2000)));
    let exchange = world.home(ETH_USDC);
    world.set_exchange_up(exchange, false);
    assert_eq!(done(&world.ask(alice, "one", cancel(first.id)).outcome).status, CANCELLED);
    world.set_exchange_up(exchange, true);
    world.run(ms(300));

    world.set_sequencers_up(false);
    assert!(world.ask(alice, "two", cancel(second.id)).outcome == Outcome::Unknown);
    world.crash(alice);
    world.set_sequencers_up(true);
    world.run(ms(300));
    // Each member has heard the cancel, so the order does not trade though the log has it open.
    assert_eq!(place(&mut world, bob, "take", immediate(Buy, 1, 2000)).traded.fills, 0);
    world.settle();
    assert!(world.open_orders(alice).is_empty());
}

#[test]
fn the_timer_sweeps_unless_it_is_set_again() {
    let (mut world, alice, _) = scene();
    let order = place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    for call in 0..4 {
        world.ask(alice, &call.to_string(), Wish::Timer { after_ms: Some(1000) });
        world.run(ms(700));
    }
    assert_eq!(status(&world, alice, &order), Status::Open);
    world.crash(alice);
    world.run(ms(500));
    assert!(world.open_orders(alice).is_empty());
    world.settle();
    assert_eq!(status(&world, alice, &order), Status::Ended(Some(Cause::TimerFired)));
}

#[test]
fn a_timer_that_runs_out_while_its_call_waits_fires_and_then_covers_the_next_order() {
    let (mut world, alice, _) = scene();
    let earlier = place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
    world.set_sequencers_up(false);
    let timer = world.call(alice, "timer", Wish::Timer { after_ms: Some(4000) });
    world.run(ms(6000));
    world.set_sequencers_up(true);
    assert!(matches!(world.wait(timer).outcome, Outcome::Done(_)));
    world.run(ms(100));
    let later = place(&mut world, alice, "later", limit(Sell, 1, 2000));
    assert_eq!(later.status, Status::Open);
    assert!(!world.open_orders(alice).contains_key(&earlier.id));
    world.crash(alice);
    world.run(ms(4100));
    assert!(world.open_orders(alice).is_empty());
}

#[test]
fn guarded_orders_outlast_a_failover_and_end_with_their_program() {
    let (mut world, alice, _) = scene();
    let lasting = place(&mut world, alice, "lasting", limit(Sell, 1, 2000));
    world.crash(alice);
    world.start(alice);
    // The guard covers all that its start has placed, and nothing of an earlier start.
    place(&mut world, alice, "early", limit(Sell, 1, 2003));
    world.input(alice, Input::Guard(true));
    place(&mut world, alice, "guarded", limit(Sell, 1, 2001));
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(9000));
    assert_eq!(world.open_orders(alice).len(), 3);
    world.crash(alice);
    world.run(ms(5000));
    assert!(world.open_orders(alice).into_keys().eq([lasting.id]));

    world.start(alice);
    world.input(alice, Input::Guard(true));
    place(&mut world, alice, "closed", limit(Sell, 1, 2002));
    world.input(alice, Input::Guard(false));
    world.run(ms(20));
    assert!(world.open_orders(alice).into_keys().eq([lasting.id]));
    world.settle();
}

#[test]
fn a_cancel_from_another_device_stops_an_order_that_is_between_two_rows() {
    let (mut world, alice, bob) = scene();
    let other = world.restore_phrase(bob);
    world.run(ms(200));
    // The bid crosses only on arrival, so its first row ends for lack of fees.
    world.call(alice, "ask", Wish::Place(limit(Sell, 1, 2000)));
    let bid = world.call(bob, "bid", Wish::Place(limit(Buy, 1, 2000)));
    world.run(ms(2));
    world.set_online(bob, false);
    world.run(ms(50));
    let cancelled = done(&world.ask(other, "cancel", cancel(world.order_id(bob, "bid"))).outcome);
    assert_eq!(cancelled.status, Status::Ended(Some(Cause::WouldTake)));
    world.set_online(bob, true);
    assert_eq!(done(&world.wait(bid).outcome).status, cancelled.status);
    world.settle();
    assert_eq!(world.trades(), 0);
}

#[test]
fn a_sweep_from_another_device_refuses_an_order_that_was_still_waiting_for_its_note() {
    let (mut world, alice, _) = scene();
    world.deposit(alice, &[(ETH, 100 * UNIT)]);
    let other = world.restore_phrase(alice);
    world.run(ms(200));
    // Its funds need a merge, which waits for the gateways.
    world.set_gateways_up(false);
    let waiting = world.call(alice, "ask", Wish::Place(limit(Sell, 150, 2000)));
    world.run(ms(10));
    swept(world.ask(other, "all", CANCEL_ALL));
    world.run(ms(500));
    world.set_gateways_up(true);
    assert!(matches!(
        refusal(&world.wait(waiting).outcome),
        Failure::Declined(Decline::Swept) | Failure::Declined(Decline::Cancelled)
    ));
    world.settle();
}

#[test]
fn a_call_that_waited_through_a_restore_does_not_outlive_the_sweep_that_was_lost() {
    let (mut world, alice, _) = scene();
    let other = world.restore_phrase(alice);
    world.run(ms(600));
    world.back_up();
    // An order waits for the answer to its own device's sweep before it is signed.
    world.set_online(alice, false);
    let all = Wish::Sweep { market: None, is_hard: false };
    world.call(alice, "earlier", all.clone());
    world.run(ms(10));
    let waiting = world.call(alice, "ask", Wish::Place(limit(Sell, 1, 2000)));
    world.run(ms(10));
    swept(world.ask(other, "later", all));
    world.restore();
    world.set_online(alice, true);
    assert_eq!(failure(&world.wait(waiting).outcome), Decline::OtherEra.into());
    world.settle();
    assert!(world.open_orders(alice).is_empty());
}

#[test]
fn an_order_that_was_about_to_be_guarded_at_a_crash_is_left_in_peace() {
    let (mut world, alice, bob) = scene();
    let ask = place(&mut world, alice, "ask", limit(Sell, 2, 2000));
    // The fill has the order saved while the guard waits for the exchange.
    world.call(bob, "take", Wish::Place(immediate(Buy, 1, 2000)));
    while world.trades() == 0 {
        world.step();
    }
    world.set_sequencers_up(false);
    world.input(alice, Input::Guard(true));
    world.run(ms(50));
    assert_eq!(world.fills(alice).len(), 1);
    world.crash(alice);
    world.set_sequencers_up(true);
    world.run(ms(6000));
    world.start(alice);
    world.run(ms(500));
    assert!(world.desk(alice).is_guarded());
    assert_eq!(status(&world, alice, &ask), Status::Open);
    world.settle();
}

#[test]
fn the_rerun_of_a_killed_sweep_lists_the_order_that_has_ended_meanwhile() {
    for was_sent in [false, true] {
        let (mut world, alice, bob) = scene();
        place(&mut world, alice, "ask", limit(Sell, 1, 2000));
        world.set_online(alice, was_sent);
        world.call(alice, "all", CANCEL_ALL);
        world.run(ms(0));
        world.set_online(alice, false);
        world.run(ms(50));
        world.crash(alice);
        let taken = place(&mut world, bob, "take", immediate(Buy, 1, 2000));
        assert_eq!(taken.status == FILLED, !was_sent);
        world.set_online(alice, true);
        world.start(alice);
        world.run(ms(1000));
        assert!(world.open_orders(alice).is_empty() && world.desk(alice).order_count() == 0);
        assert_eq!(swept(world.ask(alice, "all", CANCEL_ALL)).len(), 1);
        world.settle();
    }
}

#[test]
fn a_guard_does_not_count_while_an_order_that_lacks_it_is_on_its_way() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "ready", immediate(Buy, 1, 1));
    world.call(alice, "ask", Wish::Place(limit(Sell, 1, 2000)));
    world.run(ms(0));
    world.input(alice, Input::Guard(true));
    assert!(world.open_orders(alice).is_empty() && !world.desk(alice).is_guarded());
    world.run(ms(500));
    assert!(world.open_orders(alice).len() == 1 && world.desk(alice).is_guarded());
}

#[test]
fn a_quote_that_has_sold_out_keeps_no_guard_from_starting() {
    let (mut world, alice, bob) = scene();
    world.ask(alice, "ask", set([("ask", Some(quote(Sell, 1, 2000)))]));
    assert_eq!(place(&mut world, bob, "take", immediate(Buy, 1, 2000)).status, FILLED);
    world.input(alice, Input::Guard(true));
    world.run(ms(500));
    assert!(world.desk(alice).is_guarded());
}

#[test]
fn the_repeat_of_a_sweep_that_timed_out_and_took_effect_ends_no_later_order() {
    let (mut world, alice, _) = scene();
    let earlier = place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
    world.set_online(alice, false);
    assert!(world.ask(alice, "all", CANCEL_ALL).outcome == Outcome::Unknown);
    world.set_online(alice, true);
    world.run(ms(2000));
    let later = place(&mut world, alice, "later", limit(Sell, 1, 2000));
    world.crash(alice);
    world.start(alice);
    assert!(swept(world.ask(alice, "all", CANCEL_ALL)).iter().map(|it| it.id).eq([earlier.id]));
    assert!(world.open_orders(alice).into_keys().eq([later.id]));
}

#[test]
fn a_stop_that_runs_out_of_fees_goes_on_unless_a_sweep_has_come_between_its_rows() {
    for sweeps in [false, true] {
        let (mut world, maker, _) = scene();
        let holder = world.trader(&[(FEE, UNIT), (ETH, 200 * UNIT)]);
        let other = world.restore_phrase(holder);
        let best = place(&mut world, maker, "best", limit(Buy, 1, 2000));
        for call in 0..140 {
            place(&mut world, maker, &call.to_string(), limit(Buy, 1, 1890));
        }
        let stop = Placement { stop: Some(price(1900)), ..limit(Sell, 140, 1800) };
        let stop = place(&mut world, holder, "stop", stop);
        world.run(ms(70_000));
        world.set_online(holder, false);
        world.ask(maker, "dip", cancel(best.id));
        world.run(ms(500));
        if sweeps {
            world.ask(other, "all", CANCEL_ALL);
        }
        world.set_online(holder, true);
        world.run(ms(3000));
        assert_eq!(status(&world, holder, &stop) == FILLED, !sweeps);
        world.settle();
    }
}

#[test]
fn the_repeat_of_a_sweep_on_another_device_ends_no_later_order() {
    for (is_hard, pause) in [(false, 0), (false, 200_000), (true, 0)] {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = world.trader(&FUNDS);
        let phone = world.restore_phrase(alice);
        let all = Wish::Sweep { market: None, is_hard };
        place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
        swept(world.ask(alice, "all", all.clone()));
        place(&mut world, alice, "later", limit(Sell, 1, 2000));
        world.run(ms(pause));
        let again = world.ask(phone, "all", all.clone());
        assert_eq!(again.moves, 0, "the repeat has paid for moves");
        assert!(again.is_repeat && swept(again).is_empty(), "{is_hard}");
        assert_eq!(world.open_orders(alice).len(), 1, "the repeat has ended a later order");
        assert_eq!(swept(world.ask(phone, "other", all)).len(), 1);
        world.settle();
    }
}

/// The desk crashes at each step of its sweep in turn.
#[test]
fn the_repeat_of_a_sweep_after_a_crash_ends_later_orders_only_if_the_first_run_ended_none() {
    let mut spared = 0;
    for steps in 0..30 {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = world.trader(&FUNDS);
        let phone = world.restore_phrase(alice);
        place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
        world.call(alice, "all", CANCEL_ALL);
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.run(ms(1000));
        let has_swept = world.open_orders(alice).is_empty();
        place(&mut world, phone, "later", limit(Buy, 1, 1000));
        world.start(alice);
        swept(world.ask(alice, "all", CANCEL_ALL));
        assert_eq!(world.open_orders(alice).len(), usize::from(has_swept), "after {steps} steps");
        spared += usize::from(has_swept);
    }
    assert!(spared > 0);
}

#[test]
fn the_repeat_of_a_sweep_by_a_program_with_open_orders_ends_none_of_them() {
    let (mut world, alice, _) = scene();
    let phone = world.restore_phrase(alice);
    swept(world.ask(alice, "all", CANCEL_ALL));
    place(&mut world, phone, "later", limit(Sell, 1, 2000));
    world.ask(phone, "all", CANCEL_ALL);
    assert_eq!(world.open_orders(alice).len(), 1, "the repeat has ended a later order");
}

/// The desk dies before the sequencers are back, so the exchange is left with the sweep.
#[test]
fn a_sweep_in_an_outage_takes_orders_off_the_book_and_ends_them_unless_it_is_a_repeat() {
    for (is_repeat, is_new_start, outage) in
        (0..8).map(|n| (n & 1 > 0, n & 2 > 0, [2000, 200_000][n / 4]))
    {
        let (mut world, alice, bob) = scene();
        let phone = world.restore_phrase(alice);
        if is_repeat {
            swept(world.ask(alice, "all", CANCEL_ALL));
        }
        place(&mut world, phone, "later", limit(Sell, 1, 2000));
        world.set_sequencers_up(false);
        if is_new_start {
            world.crash(phone);
            world.start(phone);
        }
        world.call(phone, "all", CANCEL_ALL);
        world.run(ms(500));
        assert!(ask(&world, bob).is_none(), "the order is still on the book");
        world.crash(phone);
        world.run(ms(outage));
        world.set_sequencers_up(true);
        world.run(ms(3000));
        let case = format!("repeat: {is_repeat}, new start: {is_new_start}, {outage} ms");
        assert_eq!(world.open_orders(alice).len(), usize::from(is_repeat), "{case}");
        let taken = place(&mut world, bob, "take", immediate(Buy, 1, 2000));
        assert_eq!(taken.status == FILLED, is_repeat, "{case}");
    }
}

/// The desk that swept has never seen `unseen`, and dies before the sequencers are back.
#[test]
fn a_sweep_that_an_exchange_has_kept_through_an_outage_ends_all_earlier_orders_and_only_once() {
    for (is_new_start, has_break, outage) in
        (0..8).map(|n| (n & 1 > 0, n & 2 > 0, [2000, 200_000][n / 4]))
    {
        let case = format!("new start: {is_new_start}, break: {has_break}, {outage} ms");
        let (mut world, alice, bob) = scene();
        let phone = world.restore_phrase(alice);
        world.run(ms(500));
        world.set_online(phone, false);
        place(&mut world, alice, "unseen", limit(Sell, 1, 2000));
        world.set_sequencers_up(false);
        if is_new_start {
            world.crash(phone);
            world.start(phone);
        }
        world.set_online(phone, true);
        world.call(phone, "all", CANCEL_ALL);
        world.run(ms(500));
        world.crash(phone);
        world.run(ms(outage));
        if has_break {
            world.cut_power()
        } else {
            world.set_sequencers_up(true)
        }
        let taken = world.call(bob, "take", Wish::Place(immediate(Buy, 1, 2000)));
        world.wait(taken);
        world.run(ms(3000));
        assert!(world.open_orders(alice).is_empty() && world.trades() == 0, "{case}");

        let later = place(&mut world, alice, "later", limit(Sell, 1, 2100));
        world.start(phone);
        assert!(world.ask(phone, "all", CANCEL_ALL).is_repeat, "{case}");
        assert!(world.open_orders(alice).into_keys().eq([later.id]), "{case}");
        world.settle();
    }
}

/// A standby alone has kept the sweep, or its program was cut off and lives on.
#[test]
fn a_sweep_that_comes_after_its_call_has_ended_spares_later_orders() {
    for is_cut_off in [false, true] {
        let (mut world, alice, _) = scene();
        let phone = world.restore_phrase(alice);
        let leader = world.leader(ExchangeId(0));
        place(&mut world, phone, "earlier", limit(Sell, 1, 2000));
        world.set_sequencers_up(false);
        world.set_online(phone, !is_cut_off);
        assert!(world.ask(phone, "all", CANCEL_ALL).outcome == Outcome::Unknown);
        if !is_cut_off {
            world.crash(phone);
        }
        world.stop_member(leader);
        world.start_member(leader);
        world.set_sequencers_up(true);
        world.run(ms(3000));
        let later = place(&mut world, alice, "later", limit(Sell, 1, 2100));
        assert_eq!(world.open_orders(alice).len(), 2);

        world.stop_member(leader);
        world.set_online(phone, true);
        world.run(ms(5000));
        assert!(world.open_orders(alice).into_keys().eq([later.id]), "cut off: {is_cut_off}");
        world.start(phone);
        place(&mut world, phone, "last", limit(Sell, 1, 2200));
        world.settle();
    }
}

/// A standby alone has kept the sweep. If no order has come since, it must still end the earlier one.
#[test]
fn a_sweep_from_a_fast_clock_spares_the_orders_that_came_after_an_exchange_had_read_it() {
    for places_later in [false, true] {
        let (mut world, alice, _) = scene();
        let phone = world.restore_phrase(alice);
        let leader = world.leader(ExchangeId(0));
        world.crash(phone);
        place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
        world.set_sequencers_up(false);
        world.start_with_clock(phone, 3_600_000);
        assert!(world.ask(phone, "all", CANCEL_ALL).outcome == Outcome::Unknown);
        world.crash(phone);
        world.stop_member(leader);
        world.start_member(leader);
        world.set_sequencers_up(true);
        world.run(ms(3000));
        let later =
            places_later.then(|| place(&mut world, alice, "later", limit(Sell, 1, 2100)).id);

        world.stop_member(leader);
        world.run(ms(5000));
        assert!(world.open_orders(alice).into_keys().eq(later), "later order: {places_later}");
        world.start(phone);
        world.settle();
    }
}

#[test]
fn a_sweep_from_a_wrong_clock_ends_all_orders_and_bars_no_later_one() {
    for ahead_ms in [-3_600_000, 3_600_000] {
        let (mut world, alice, _) = scene();
        let phone = world.restore_phrase(alice);
        world.crash(phone);
        place(&mut world, alice, "unseen", limit(Sell, 1, 2000));
        world.set_sequencers_up(false);
        world.start_with_clock(phone, ahead_ms);
        let call = world.call(phone, "all", CANCEL_ALL);
        world.run(ms(1000));
        world.set_sequencers_up(true);
        assert!(matches!(world.wait(call).outcome, Outcome::Done(_)));
        assert!(world.open_orders(alice).is_empty());
        let later = place(&mut world, phone, "later", limit(Sell, 1, 2100));
        world.run(ms(1000));
        assert!(world.open_orders(alice).into_keys().eq([later.id]));
        world.settle();
    }
}

#[test]
fn the_repeat_of_a_sweep_ends_no_later_order_at_the_second_level_either() {
    for (is_hard, is_own) in [(false, false), (false, true), (true, false)] {
        let mut world = World::at_level(1, 1, 2);
        let alice = world.trader(&FUNDS);
        let phone = world.restore_phrase(alice);
        let all = Wish::Sweep { market: None, is_hard };
        place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
        assert_eq!(swept(world.ask(alice, "all", all.clone())).len(), 1);
        world.run(ms(3000));
        place(&mut world, if is_own { phone } else { alice }, "later", limit(Sell, 1, 2000));
        let again = world.ask(phone, "all", all);
        assert_eq!(world.open_orders(alice).len(), 1, "the repeat has ended a later order");
        assert!(again.is_repeat && again.moves == 0 && swept(again).is_empty());
        world.settle();
    }
}

#[test]
fn a_sweep_reaches_the_exchange_in_an_outage_at_the_second_level() {
    let mut world = World::at_level(1, 1, 2);
    let (alice, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    world.set_sequencers_up(false);
    world.call(alice, "all", CANCEL_ALL);
    world.run(ms(1500));
    assert!(ask(&world, bob).is_none(), "the order is still on the book");
}

#[test]
fn the_repeat_of_a_sweep_stops_no_call_and_no_quote_of_its_program() {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    swept(world.ask(alice, "all", CANCEL_ALL));
    world.ask(phone, "quote", set([("ask", Some(quote(Sell, 1, 2000)))]));
    let orders =
        [1, 2, 3].map(|n| world.call(phone, &n.to_string(), Wish::Place(limit(Buy, 1, n))));
    let again = world.ask(phone, "all", CANCEL_ALL);
    assert!(again.is_repeat && swept(again).is_empty());
    for call in orders {
        assert_eq!(done(&world.wait(call).outcome).status, Status::Open);
    }
    assert_eq!(place(&mut world, bob, "take", immediate(Buy, 1, 2000)).status, FILLED);
    world.settle();
}

/// The desk crashes at each step of its sweep in turn.
#[test]
fn the_rerun_of_a_sweep_lists_the_orders_that_the_first_run_ended() {
    for steps in 0..30 {
        let (mut world, alice, _) = scene();
        let order = place(&mut world, alice, "earlier", limit(Sell, 1, 2000));
        world.call(alice, "all", CANCEL_ALL);
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.run(ms(1000));
        world.start(alice);
        let listed = swept(world.ask(alice, "all", CANCEL_ALL));
        assert!(listed.iter().map(|it| it.id).eq([order.id]), "after {steps} steps");
    }
}

/// Whether a stop that meets 140 bids sells to them all, once its program has stopped.
fn fills_with_no_program(fills: Option<u16>) -> bool {
    let (mut world, maker, _) = scene();
    let holder = world.trader(&[(FEE, UNIT), (ETH, 200 * UNIT)]);
    let best = place(&mut world, maker, "best", limit(Buy, 1, 2000));
    for call in 0..140 {
        place(&mut world, maker, &call.to_string(), limit(Buy, 1, 1890));
    }
    let stop = Placement { stop: Some(price(1900)), fills, ..limit(Sell, 140, 1800) };
    place(&mut world, holder, "stop", stop);
    world.crash(holder);
    world.ask(maker, "dip", cancel(best.id));
    world.run(ms(3000));
    world.trades() == 140
}

#[test]
fn a_stop_holds_the_fees_for_all_the_fills_that_it_names() {
    assert!(fills_with_no_program(Some(140)));
}

/// This bug is open: see `journal/bugs/stop_runs_out_of_fees.md`.
#[test]
#[should_panic(expected = "it has ended with fees to spare")]
fn a_stop_whose_program_has_stopped_fills_while_its_wallet_has_fees() {
    assert!(fills_with_no_program(None), "it has ended with fees to spare");
}
