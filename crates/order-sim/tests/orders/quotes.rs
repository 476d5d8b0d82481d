//! Quotes.

use veil_desk::{Failure, Limit, Outcome, Placement, Quote, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Kind, OffBook};
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_quote_keeps_its_id_through_repricings_fills_refills_and_new_signatures() {
    let (mut world, alice, bob) = scene();
    let first = done(&parts(world.ask(alice, "0", set([("ask", Some(quote(Sell, 2, 2000)))])))[0]);
    for round in 1..=12 {
        // The price soon leaves the limit that was signed, and the fills use up the room.
        let at = 2000 - 50 * round;
        let stated = done(
            &parts(world.ask(alice, &round.to_string(), set([("ask", Some(quote(Sell, 2, at)))])))
                [0],
        );
        assert_eq!((stated.id, stated.status), (first.id, Status::Open));
        let taken = place(&mut world, bob, &round.to_string(), immediate(Buy, 1, 2000)).traded;
        assert_eq!((taken.got.amount, taken.gave.amount), (UNIT, at * UNIT));
        world.run(ms(5000));
    }
    assert!(world.fills(alice).iter().all(|fill| fill.order == Some(first.id)));
    assert!(world.moves() <= 6, "{} moves", world.moves());
    world.settle();
}

#[test]
fn a_bid_and_an_ask_move_past_each_other_in_one_call() {
    let (mut world, alice, bob) = scene();
    for (call, middle) in [2000, 2100, 1950, 3000, 1000].into_iter().enumerate() {
        let changes =
            [("bid", Some(quote(Buy, 1, middle - 5))), ("ask", Some(quote(Sell, 1, middle + 5)))];
        for outcome in parts(world.ask(alice, &call.to_string(), set(changes))) {
            assert_eq!(done(&outcome).status, Status::Open);
        }
        assert!(ask(&world, bob) == Some(price(middle + 5)));
    }
    world.settle();
}

#[test]
fn the_old_quote_is_gone_even_if_the_new_one_is_refused() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 1990));
    let crossing = (quote(Sell, 1, 1980), Failure::OffBook(OffBook::WouldTake));
    let unfunded = (quote(Sell, 101, 2000), Failure::NoFunds);
    let lasting =
        (Quote { lifetime_ms: 3_600_000, ..quote(Sell, 1, 2000) }, Failure::BadQuoteLifetime);
    for (call, (bad, expected)) in [crossing, unfunded, lasting].into_iter().enumerate() {
        done(
            &parts(world.ask(
                alice,
                &format!("good {call}"),
                set([("ask", Some(quote(Sell, 1, 2000)))]),
            ))[0],
        );
        let outcomes = parts(world.ask(alice, &format!("bad {call}"), set([("ask", Some(bad))])));
        assert_eq!(failure(&outcomes[0]), expected);
        assert!(world.open_orders(alice).is_empty());
    }
    assert_eq!(world.trades(), 0);
    world.settle();
}

#[test]
fn quotes_are_stated_again_after_a_failover_with_what_is_left() {
    let (mut world, alice, bob) = scene();
    let stated =
        done(&parts(world.ask(alice, "ask", set([("ask", Some(quote(Sell, 3, 2000)))])))[0]);
    place(&mut world, bob, "before", immediate(Buy, 1, 2000));
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(5));
    assert_eq!(status(&world, alice, &stated), Status::Unknown);
    world.run(ms(300));
    assert_eq!(status(&world, alice, &stated), Status::Open);
    assert_eq!(
        place(&mut world, bob, "after", immediate(Buy, 9, 2000)).traded.got.amount,
        2 * UNIT
    );
    world.settle();
}

#[test]
fn a_repeated_call_does_not_undo_a_later_one() {
    let (mut world, alice, bob) = scene();
    let early: Wish = set([("ask", Some(quote(Sell, 1, 2000)))]);
    world.ask(alice, "early", early.clone());
    world.ask(alice, "late", set([("ask", Some(quote(Sell, 1, 2050)))]));
    assert!(world.ask(alice, "early", early).is_repeat);
    assert_eq!(
        failure(&world.ask(alice, "early", set([("ask", None)])).outcome),
        Failure::OtherTerms
    );
    world.run(ms(50));
    assert!(ask(&world, bob) == Some(price(2050)));
    world.settle();
}

#[test]
fn a_setting_leaves_its_amount_open_even_if_a_fill_has_overtaken_it() {
    let mut overtaken = 0;
    for lead in 0..8 {
        let (mut world, alice, bob) = scene();
        let ask = |at| set([("ask", Some(Quote { limit: price(1000), ..quote(Sell, 3, at) }))]);
        place(&mut world, bob, "ready", immediate(Buy, 1, 2000));
        done(&parts(world.ask(alice, "first", ask(2000)))[0]);
        let taking = world.call(bob, "early", Wish::Place(immediate(Buy, 2, 2000)));
        world.run(ms(lead));
        let was_unheard = world.fills(alice).is_empty();
        done(&parts(world.ask(alice, "second", ask(2001)))[0]);
        overtaken += u32::from(was_unheard && done(&world.wait(taking).outcome).status == FILLED);
        let rest = place(&mut world, bob, "late", immediate(Buy, 9, 2001));
        assert_eq!(rest.traded.got.amount, 3 * UNIT);
        world.settle();
    }
    assert!(overtaken > 0);
}

#[test]
fn a_limit_on_fills_binds_a_quote_and_outlasts_a_replacement_from_another_folder() {
    let (mut world, alice, bob) = scene();
    let twice = Quote { fills: Some(2), ..quote(Sell, 9, 2000) };
    done(&parts(world.ask(alice, "quote", set([("ask", Some(twice))])))[0]);
    let thrice = veil_desk::Placement { fills: Some(3), ..limit(Sell, 9, 2001) };
    let order = place(&mut world, alice, "order", thrice).id;
    let other = world.restore_phrase(alice);
    let paid = (0..6).map(|call| {
        if call == 3 {
            let replace = Wish::Replace { order, price: Some(price(2002)), size: None };
            done(&world.ask(other, "replace", replace).outcome);
        }
        place(&mut world, bob, &call.to_string(), immediate(Buy, 1, 2100)).traded.gave.amount / UNIT
    });
    assert_eq!(Vec::from_iter(paid), [2000, 2000, 2001, 2002, 2002, 0]);
    world.settle();
}

#[test]
fn the_quote_that_backs_away_goes_first_whatever_the_desk_was_about_to_look_at() {
    let (mut world, alice, _) = scene();
    let bid = |at| ("bid", Some(Quote { limit: price(3000), ..quote(Buy, 1, at) }));
    let ask = |at| ("ask", Some(Quote { limit: price(1000), ..quote(Sell, 1, at) }));
    world.ask(alice, "first", set([bid(1999), ask(2001)]));
    world.call(alice, "bid", set([bid(1998)]));
    for outcome in parts(world.ask(alice, "shift", set([bid(2004), ask(2006)]))) {
        assert_eq!(done(&outcome).status, Status::Open);
    }
    world.settle();
}

#[test]
fn a_setting_trades_only_once_no_loss_of_power_can_take_its_request_id() {
    let (mut world, alice, bob) = scene();
    world.set_sync_time(alice, ms(500));
    for (call, at) in [("new", 2000), ("moved", 1990)] {
        let setting = world.call(alice, call, set([("ask", Some(quote(Sell, 1, at)))]));
        world.run(ms(300));
        assert_eq!(place(&mut world, bob, call, immediate(Buy, 1, at)).traded.fills, 0);
        assert_eq!(done(&parts(world.wait(setting))[0]).status, Status::Open);
    }
    world.settle();
}

#[test]
fn a_mandate_that_is_repeated_after_a_crash_is_open_if_it_is_done() {
    for steps in 0..120 {
        let (mut world, alice, _) = scene();
        let ask = limit(Sell, 3, 2000);
        let Limit::Price(price) = ask.limit else { unreachable!() };
        let wish =
            Wish::Place(Placement { limit: Limit::Delegated(price), kind: Kind::PostOnly, ..ask });
        world.call(alice, "mandate", wish.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.start(alice);
        let is_done = matches!(world.ask(alice, "mandate", wish).outcome, Outcome::Done(_));
        world.run(ms(500));
        assert_eq!(world.open_orders(alice).len(), usize::from(is_done), "after {steps} steps");
        world.check();
    }
}

/// Each setting has its price as its limit, so each needs a new signature.
fn bidding(at: u64) -> Wish {
    set([("bid", Some(Quote { limit: price(at), ..quote(Buy, 20, at) }))])
}

#[test]
fn a_quote_stays_on_the_book_while_it_is_signed_anew_however_far_its_maker_is() {
    for (distance, is_taken) in [1, 250, 500].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, alice, bob) = scene();
        let carol = world.trader(&FUNDS);
        place(&mut world, carol, "low", limit(Buy, 20, 1800));
        done(&parts(world.ask(alice, "first", bidding(2000)))[0]);
        let stop = Placement { stop: Some(price(1900)), ..limit(Sell, 1, 1700) };
        let stop = place(&mut world, carol, "stop", stop);
        world.set_distance(alice, ms(distance));
        let sale = Wish::Place(Placement { size: UNIT / 100, ..immediate(Sell, 1, 1700) });
        let (mut taking, mut sales) = (None, 0..);
        for at in [2004, 2008, 1995, 2002, 1990] {
            let setting = world.call(alice, &at.to_string(), bidding(at));
            while world.answer(setting).is_none() {
                if is_taken && taking.is_none_or(|call| world.answer(call).is_some()) {
                    let request_id = sales.next().unwrap().to_string();
                    taking = Some(world.call(bob, &request_id, sale.clone()));
                }
                for _ in 0..50 {
                    world.run(ms(1));
                    let bid = world.desk(bob).prices(ETH_USDC, None).unwrap().bid;
                    assert!(bid >= Some(price(1990)), "{distance} ms away, on the way to {at}");
                }
            }
            assert_eq!(done(&parts(world.wait(setting))[0]).status, Status::Open);
        }
        assert!(world.fills(bob).iter().all(|fill| fill.got.amount >= 1990 * fill.gave.amount));
        assert!(world.desk(carol).order(stop.id).unwrap().stop.is_some());
    }
}

#[test]
fn a_quote_that_waits_for_a_new_limit_offers_no_more_than_its_new_amount() {
    let (mut world, alice, bob) = scene();
    done(&parts(world.ask(alice, "first", bidding(2000)))[0]);
    // The higher price needs a merge, which waits for the gateways.
    world.deposit(alice, &[(USDC, 500_000 * UNIT)]);
    world.set_gateways_up(false);
    let higher = Quote { limit: price(300_000), ..quote(Buy, 3, 2100) };
    let setting = world.call(alice, "higher", set([("bid", Some(higher))]));
    world.run(ms(50));
    let early = place(&mut world, bob, "early", immediate(Sell, 9, 1700)).traded;
    assert_eq!((early.gave.amount, early.got.amount), (3 * UNIT, 6000 * UNIT));
    world.set_gateways_up(true);
    done(&parts(world.wait(setting))[0]);
    let late = place(&mut world, bob, "late", immediate(Sell, 9, 1700)).traded;
    assert_eq!((late.gave.amount, late.got.amount), (3 * UNIT, 6300 * UNIT));
}
