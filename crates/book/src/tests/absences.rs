//! Invariant 7, and the bounds on what it costs others.

use std::time::Duration;

use veil_market::Side::{Buy, Sell};
use veil_market::{
    Ask, Cause, Credit, Decline, Event, GuardId, OrderId, Rules, Set, Ticket, Timer, ToExchange,
};
use veil_protocol::{Fee, Unavailable};

use super::log::FEE;
use super::scene::{MARKET, Scene, rate, trader};

const WORSE: u64 = 90;
const STOP: u64 = 91;
const TAKER: u64 = 92;

type Step = fn(&mut Scene);

/// Trader 1 asks 10 by the order that `best` places. Behind it rests an ask of 50, and a stop buys
/// once the best ask is 20.
fn market(best: Step) -> Scene {
    let mut scene = Scene::new();
    best(&mut scene);
    scene.place(scene.maker(WORSE, Sell, 500, 50));
    scene.place(Ticket { stop: Some(rate(20)), ..scene.taker(STOP, Buy, 1, 99) });
    scene
}

fn plain(scene: &mut Scene) {
    scene.place(scene.limit(1, Sell, 9, 10));
}

fn quote(scene: &mut Scene) {
    scene.place(scene.quote(1, Sell, 20, 5));
    scene.set(1, 1, 10, 9);
}

fn mandate(scene: &mut Scene) {
    scene.place(Ticket { may_self_trade: true, ..scene.quote(1, Sell, 20, 5) });
    scene.set(1, 1, 10, 9);
}

fn guarded(scene: &mut Scene) {
    be_present(scene);
    scene.place(Ticket { guard: Some(GuardId(7)), ..scene.maker(1, Sell, 9, 10) });
}

fn be_present(scene: &mut Scene) {
    let term = scene.books[scene.leader].term().unwrap();
    let until = scene.now + Duration::from_secs(4);
    scene.send(trader(1), ToExchange::Present { guard: GuardId(7), term, until });
}

fn restate(scene: &mut Scene) {
    scene.set(1, 9, 10, 9);
}

fn replacing(old: u64, new: Ticket) -> Ticket {
    Ticket { trader: trader(1), replaces: Some(OrderId(old)), ..new }
}

fn overtake(scene: &mut Scene, id: u64) {
    scene.log.false_orders.insert(OrderId(id), Decline::Overtaken);
    scene.place(replacing(1, scene.maker(id, Sell, 9, 10)));
}

fn go_on(scene: &mut Scene) {
    scene.place(Ticket { trader: trader(1), ..scene.limit(3, Sell, 8, 8) });
}

/// Two bids rest at 8, and the ask is to be lowered to meet them.
fn lowered(scene: &mut Scene) -> Ticket {
    [80, 81].into_iter().for_each(|id| scene.place(scene.maker(id, Buy, 1, 8)));
    replacing(1, scene.limit(2, Sell, 9, 8))
}

fn halt(scene: &mut Scene, halted: bool) {
    scene.log.push(Event::Rules(Rules { halted, ..Rules::usual(MARKET, [0, 0]) }));
    scene.publish();
}

/// Lets the time pass, with a log that keeps up.
fn pass(scene: &mut Scene, millis: u64) {
    for _ in 0..millis / 10 {
        scene.wait(10);
        scene.settle();
    }
}

fn has_fired(scene: &Scene) -> bool {
    !scene.log.rows.values().any(|row| row.ticket.id.0 == STOP && !row.is_triggered)
}

fn paid_by(scene: &Scene, taker: u64) -> Option<u64> {
    scene.log.trades.iter().find(|trade| trade.1 == taker).map(|trade| trade.3)
}

#[test]
fn takers_and_stops_wait_for_an_order_that_is_briefly_away() {
    let cases: [(&str, Step, Step, u64, Step); 10] = [
        (
            "overtaken",
            plain,
            |scene| overtake(scene, 2),
            900,
            |scene| scene.place(replacing(1, scene.maker(3, Sell, 9, 10))),
        ),
        (
            "out of fees",
            plain,
            |scene| {
                let new = lowered(scene);
                scene.place(Ticket { fee_budget: FEE, ..new })
            },
            900,
            go_on,
        ),
        (
            "without fees",
            plain,
            |scene| {
                let new = lowered(scene);
                scene.place(Ticket { fee_budget: 0, max_fee: Fee::ZERO, ..new })
            },
            900,
            go_on,
        ),
        (
            "out of steps",
            plain,
            |scene| {
                let new = lowered(scene);
                scene.open_for(new, 1)
            },
            900,
            go_on,
        ),
        (
            "signed anew",
            quote,
            |scene| {
                scene.set(1, 2, 5, 0);
                scene.place(replacing(1, scene.quote(2, Sell, 20, 4)))
            },
            900,
            |scene| scene.send(trader(1), ToExchange::Set(scene.setting(2, 1, 10, 9))),
        ),
        ("withdrawn", quote, |scene| scene.set(1, 2, 5, 0), 50, restate),
        ("a quote at a new leader", quote, |scene| scene.elect(1), 3900, restate),
        ("a guard at a new leader", guarded, |scene| scene.elect(1), 3900, be_present),
        (
            "resumed",
            quote,
            |scene| {
                scene.log.break_era();
                scene.elect(1);
                pass(scene, 10_000);
                scene.log.resume();
                scene.publish();
            },
            3900,
            restate,
        ),
        (
            "a new leader in a halt",
            quote,
            |scene| {
                halt(scene, true);
                scene.elect(1);
                scene.set(1, 2, 10, 9);
                pass(scene, 10_000);
                halt(scene, false);
            },
            3900,
            restate,
        ),
    ];
    for (name, best, leave, millis, come_back) in cases {
        let mut scene = market(best);
        pass(&mut scene, 100);
        leave(&mut scene);
        scene.place(scene.taker(TAKER, Buy, 1, 99));
        pass(&mut scene, millis);
        come_back(&mut scene);
        scene.settle();
        assert!(matches!(paid_by(&scene, TAKER), Some(..=10)), "{name}");
        pass(&mut scene, 2000);
        assert!(!has_fired(&scene), "{name}");
    }
}

#[test]
fn they_wait_for_a_verdict_however_long_the_log_is_silent() {
    let late_requests: [Step; 3] = [
        |scene| scene.open(replacing(1, scene.maker(2, Sell, 9, 10))),
        |scene| late_copy(scene, Ask::Sweep(None)),
        |scene| late_copy(scene, Ask::Timer { name: 0, deadline: Some(scene.now) }),
    ];
    for send in late_requests {
        let mut scene = market(plain);
        // The taker reaches an order that is not confirmed, so it waits for its own verdict.
        scene.log.false_orders.insert(OrderId(80), Decline::NoSuchNote);
        scene.open(scene.maker(80, Sell, 1, 9));
        scene.open(scene.taker(TAKER, Buy, 1, 99));
        send(&mut scene);
        scene.judge(2);
        (0..100).for_each(|_| scene.wait(100));
        scene.settle();
        assert_eq!((paid_by(&scene, TAKER), has_fired(&scene)), (Some(10), false));
    }
}

/// Sends a request of trader 1 that is older than its orders, and that the log has taken before.
fn late_copy(scene: &mut Scene, ask: Ask) {
    let mut signed = (*scene.request(1, ask)).clone();
    signed.request.as_of = Default::default();
    scene.log.replays.push(signed.request.clone());
    scene.send(trader(1), ToExchange::Request(signed.into()));
}

#[test]
fn a_quotes_next_row_stands_by_the_old_rows_latest_setting_until_it_is_stated() {
    let mut scene = market(quote);
    scene.place(scene.taker(80, Buy, 2, 10));
    scene.place(replacing(1, scene.quote(2, Sell, 20, 4)));
    assert_eq!(scene.prices()[1], Some(10));
    // Its owner has not heard of the new row, and the second setting has been held up.
    scene.set(1, 3, 12, 6);
    scene.set(1, 2, 11, 9);
    scene.place(scene.taker(TAKER, Buy, 9, 12));
    assert_eq!(paid_by(&scene, TAKER), Some(4 * 12));
}

#[test]
fn a_quotes_next_row_has_no_price_that_its_owner_would_not_expect() {
    let cases: [(&str, Step); 4] = [
        ("beyond its limit", |scene| scene.place(replacing(1, scene.quote(2, Sell, 20, 11)))),
        ("another order", |scene| scene.place(replacing(1, scene.quote(7, Sell, 20, 4)))),
        ("withdrawn since", |scene| {
            scene.place(replacing(1, scene.quote(2, Sell, 20, 4)));
            scene.set(1, 2, 5, 0);
        }),
        ("cancelled meanwhile", |scene| {
            scene.open(replacing(1, scene.quote(2, Sell, 20, 4)));
            cancel(scene);
        }),
    ];
    for (name, replace) in cases {
        let mut scene = market(quote);
        replace(&mut scene);
        scene.place(scene.taker(TAKER, Buy, 1, 99));
        pass(&mut scene, 1300);
        assert_eq!((paid_by(&scene, TAKER), scene.prices()[1]), (Some(50), Some(50)), "{name}");
    }
}

fn refuse_trades(scene: &mut Scene, refuses: bool) {
    let refusal = refuses.then(|| Unavailable::NoProvers.retry_after(Duration::ZERO));
    scene.books[0].set_credit(Credit { opens: 9, fills: 9, refusal });
}

fn cancel(scene: &mut Scene) {
    scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
    scene.settle();
}

#[test]
fn a_stop_waits_four_seconds_for_makers_that_were_kept_out() {
    let cases: [(&str, Step); 6] = [
        ("a halt", |scene| {
            halt(scene, true);
            cancel(scene);
            pass(scene, 10_000);
            halt(scene, false);
        }),
        ("new rules", |scene| {
            halt(scene, false);
            cancel(scene);
        }),
        ("a refusal", |scene| {
            refuse_trades(scene, true);
            cancel(scene);
            pass(scene, 10_000);
            refuse_trades(scene, false);
        }),
        ("a new leader", |scene| {
            cancel(scene);
            scene.elect(1);
        }),
        ("a pause", |scene| {
            scene.send(
                trader(1),
                ToExchange::Set(Set {
                    until: scene.now + Duration::from_secs(4),
                    ..scene.setting(1, 2, 10, 9)
                }),
            );
            scene.now = scene.now + Duration::from_secs(9);
            scene.books[0].skip_to(scene.now);
        }),
        ("an overload", |scene| {
            cancel(scene);
            let turned_away = scene.maker(2, Sell, 9, 10);
            scene.books[0].decline(&turned_away, Decline::Overloaded { retry_after_ms: 100 });
        }),
    ];
    for (name, keep_out) in cases {
        for comes_back in [true, false] {
            let mut scene = market(quote);
            keep_out(&mut scene);
            pass(&mut scene, 3900);
            assert!(!has_fired(&scene), "{name}");
            if comes_back {
                scene.place(scene.maker(3, Sell, 9, 10));
            }
            pass(&mut scene, 200);
            assert_eq!(has_fired(&scene), !comes_back, "{name}");
        }
    }
}

#[test]
fn refusals_that_come_and_go_hold_a_stop_for_four_seconds_of_trading() {
    let mut scene = market(plain);
    refuse_trades(&mut scene, true);
    cancel(&mut scene);
    for round in 0..45 {
        for (refuses, millis) in [(true, 300), (false, 100)] {
            refuse_trades(&mut scene, refuses);
            pass(&mut scene, millis);
        }
        assert!(round > 35 || !has_fired(&scene));
    }
    assert!(has_fired(&scene));
}

#[test]
fn a_suspended_price_holds_a_stop_until_it_ends_or_the_market_shows_where_it_is() {
    let cases: [(&str, Step, bool); 5] = [
        ("nothing", |_| {}, false),
        ("a bid below the stop", |scene| scene.place(scene.maker(2, Buy, 1, 19)), false),
        ("a bid at the stop", |scene| scene.place(scene.maker(2, Buy, 1, 20)), true),
        ("a cancel", cancel, true),
        (
            "an ask that comes and is bought",
            |scene| {
                scene.place(scene.maker(2, Sell, 1, 15));
                scene.place(scene.taker(TAKER, Buy, 1, 15));
            },
            true,
        ),
    ];
    for (name, step, fires) in cases {
        let mut scene = Scene::new();
        plain(&mut scene);
        scene.log.break_era();
        scene.elect(1);
        scene.place(scene.maker(WORSE, Sell, 500, 50));
        scene.place(Ticket { stop: Some(rate(20)), ..scene.taker(STOP, Buy, 1, 99) });
        pass(&mut scene, 60_000);
        assert!(!has_fired(&scene), "{name}");
        step(&mut scene);
        pass(&mut scene, 4100);
        assert_eq!(has_fired(&scene), fires, "{name}");
    }
}

#[test]
fn no_taker_waits_for_a_price_that_only_flashed_up() {
    let mut scene = market(quote);
    scene.set(1, 2, 5, 0);
    scene.wait(1);
    scene.open(scene.taker(TAKER, Buy, 1, 99));
    assert_eq!(scene.matches_in_flight(), 1);
}

#[test]
fn an_order_with_no_fees_enters_soon_even_behind_a_taker_that_waits() {
    for (is_behind, price) in [(false, 10), (true, 10), (true, 50)] {
        let mut scene = market(quote);
        scene.elect(1);
        if is_behind {
            scene.place(scene.taker(TAKER, Buy, 1, 99));
        }
        let bid = scene.limit(80, Buy, 1, price);
        scene.place(Ticket { fee_budget: 0, max_fee: Fee::ZERO, ..bid });
        pass(&mut scene, 250);
        assert_eq!(scene.rested().contains(&(80, 0)), price == 10);
        assert_eq!(scene.cause(80), (price == 50).then_some(Cause::WouldTake));
        assert_eq!(paid_by(&scene, TAKER), None);
    }
}

#[test]
fn a_quote_that_was_signed_anew_in_this_term_may_be_stated_late() {
    let mut scene = market(quote);
    scene.place(replacing(1, scene.quote(2, Sell, 20, 4)));
    pass(&mut scene, 6000);
    scene.send(trader(1), ToExchange::Set(scene.setting(2, 1, 10, 9)));
    assert_eq!(scene.prices()[1], Some(10));
}

#[test]
fn a_leaders_own_pause_uses_up_nobodys_time() {
    let mut scene = market(quote);
    scene.elect(1);
    scene.now = scene.now + Duration::from_secs(9);
    scene.books[1].skip_to(scene.now);
    pass(&mut scene, 100);
    restate(&mut scene);
    assert_eq!((scene.prices()[1], has_fired(&scene)), (Some(10), false));
}

#[test]
fn a_stop_goes_by_an_order_that_only_the_exchange_keeps_off_the_book() {
    let cases: [Step; 3] = [
        |scene| {
            let new = lowered(scene);
            let refusal = Some(Unavailable::NoProvers.retry_after(Duration::ZERO));
            scene.books[0].set_credit(Credit { opens: 9, fills: 0, refusal });
            scene.place(new);
        },
        |scene| {
            let taker = scene.taker(TAKER, Buy, 9, 10);
            scene.log.spoiled.insert(taker.row_id());
            scene.open(taker);
            scene.judge(1);
        },
        |scene| {
            for deadline in [Some(scene.now + Duration::from_millis(50)), None] {
                scene.log.push(Event::Timer(Timer { trader: trader(1), name: 0, deadline }));
                scene.publish();
            }
        },
    ];
    for (number, case) in cases.into_iter().enumerate() {
        let mut scene = market(plain);
        case(&mut scene);
        pass(&mut scene, 10_000);
        assert!(!has_fired(&scene), "case {number}");
    }
}

#[test]
fn a_quote_that_is_stated_too_late_ends_unless_it_is_a_mandate() {
    for is_mandate in [false, true] {
        let mut scene = market(if is_mandate { mandate } else { quote });
        scene.elect(1);
        scene.place(scene.taker(TAKER, Buy, 1, 99));
        pass(&mut scene, 4100);
        assert_eq!((paid_by(&scene, TAKER), has_fired(&scene)), (Some(50), is_mandate));
        let set = scene.setting(1, 2, 10, 9);
        match is_mandate {
            true => scene.books[1].receive_delegated(trader(1), set),
            false => scene.send(trader(1), ToExchange::Set(set)),
        }
        scene.settle();
        assert_eq!(scene.prices()[1], Some(if is_mandate { 10 } else { 50 }));
        assert_eq!(scene.cause(1), (!is_mandate).then_some(Cause::Disconnected));
    }
}

#[test]
fn a_quote_that_is_never_stated_holds_a_stop_until_it_ends_or_the_market_shows_where_it_is() {
    let cases: [(&str, Step, bool); 5] = [
        ("nothing", |_| {}, false),
        ("another leader", |scene| scene.elect(0), false),
        ("a bid at the stop", |scene| scene.place(scene.maker(2, Buy, 1, 20)), true),
        ("a cancel", cancel, true),
        (
            "an ask that comes and is bought",
            |scene| {
                scene.place(scene.maker(2, Sell, 1, 15));
                scene.place(scene.taker(TAKER, Buy, 1, 15));
            },
            true,
        ),
    ];
    for (name, step, fires) in cases {
        let mut scene = market(quote);
        scene.elect(1);
        pass(&mut scene, 60_000);
        assert!(!has_fired(&scene), "{name}");
        step(&mut scene);
        pass(&mut scene, 9000);
        assert_eq!(has_fired(&scene), fires, "{name}");
    }
}

#[test]
fn a_stop_waits_four_seconds_for_a_maker_that_gave_up_a_replacement_which_fills_overtook() {
    let mut scene = market(quote);
    overtake(&mut scene, 2);
    pass(&mut scene, 3000);
    cancel(&mut scene);
    scene.place(scene.taker(TAKER, Buy, 1, 99));
    assert_eq!(paid_by(&scene, TAKER), Some(50));
    for (millis, fires) in [(3900, false), (200, true)] {
        pass(&mut scene, millis);
        assert_eq!(has_fired(&scene), fires);
    }
}

#[test]
fn a_price_holds_a_stop_for_long_only_if_it_is_there_more_than_it_is_away() {
    for (there, away, rounds, fires) in
        [(0, 300, 5, true), (10, 60, 90, true), (60, 40, 200, false)]
    {
        let mut scene = market(quote);
        for round in 1..=rounds {
            scene.set(1, 2 * round, 5, 0);
            pass(&mut scene, away);
            scene.set(1, 2 * round + 1, 10, 9);
            pass(&mut scene, there);
            // A newer stop that is ahead of it does not shield it.
            scene.place(Ticket { stop: Some(rate(19)), ..scene.taker(100 + round, Buy, 1, 5) });
        }
        assert_eq!(has_fired(&scene), fires, "{there} ms there, and {away} ms away");
    }
}

#[test]
fn a_quote_that_signs_each_move_holds_a_stop_only_while_takers_can_count_on_it() {
    for (away, rounds, fires) in [(60, 200, false), (900, 10, true)] {
        let mut scene = market(quote);
        for row in 1..=rounds {
            let [old, new] = [row - 1, row].map(|row| if row == 0 { 1 } else { 1000 + row });
            scene.send(trader(1), ToExchange::Set(scene.setting(old, 2, 5, 0)));
            scene.place(replacing(old, scene.quote(new, Sell, 20, 5)));
            pass(&mut scene, away);
            scene.send(trader(1), ToExchange::Set(scene.setting(new, 1, 10, 9)));
            pass(&mut scene, 10);
        }
        assert_eq!(has_fired(&scene), fires, "{away} ms away");
    }
}

#[test]
fn a_maker_that_is_always_away_delays_few_takers_for_long_and_dodges_none() {
    let mut scene = market(|scene| scene.place(scene.maker(1, Sell, 900, 10)));
    let mut slow = 0;
    for round in 0..200 {
        overtake(&mut scene, 1000 + round);
        scene.place(scene.taker(100 + round, Buy, 1, 99));
        pass(&mut scene, 100);
        slow += u64::from(round >= 2 && paid_by(&scene, 98 + round).is_none());
    }
    pass(&mut scene, 1200);
    assert!((100..300).all(|taker| paid_by(&scene, taker) == Some(10)));
    assert!((1..=40).contains(&slow), "{slow} takers waited for over 300 ms");
}

#[test]
fn a_maker_that_always_has_a_replacement_in_flight_is_filled() {
    let mut scene = market(plain);
    scene.open(replacing(1, scene.maker(100, Sell, 9, 10)));
    scene.open(scene.taker(TAKER, Buy, 1, 99));
    for id in 101..230 {
        let earlier = scene.in_flight.len();
        scene.open(replacing(id - 1, scene.maker(id, Sell, 9, 10)));
        scene.judge(earlier);
        scene.wait(10);
    }
    assert_eq!((paid_by(&scene, TAKER), has_fired(&scene)), (Some(10), false));
}

#[test]
fn a_new_leader_matches_a_quote_as_soon_as_it_is_stated_and_lets_no_order_rest_across_it_before() {
    let mut scene = market(quote);
    scene.elect(1);
    scene.place(scene.maker(80, Buy, 1, 10));
    scene.place(scene.taker(TAKER, Buy, 1, 99));
    pass(&mut scene, 20);
    restate(&mut scene);
    scene.settle();
    assert_eq!((paid_by(&scene, TAKER), scene.cause(80)), (Some(10), Some(Cause::WouldTake)));
}

#[test]
fn a_standby_has_the_absences_of_its_next_term_ready_and_keeps_none_of_an_ended_order() {
    for best in [quote, guarded] {
        let mut scene = market(best);
        let is_ready = |scene: &Scene| {
            Vec::from_iter(scene.books[1].absences.values().map(|absence| absence.is_inherited))
        };
        pass(&mut scene, 3000);
        assert_eq!(is_ready(&scene), [true]);
        scene.elect(1);
        assert_eq!(is_ready(&scene), [true]);
        scene.elect(0);
        cancel(&mut scene);
        assert!(is_ready(&scene).is_empty());
    }
}
