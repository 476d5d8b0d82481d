use std::sync::Arc;
use std::time::Duration;

use veil_market::Side::{Buy, Sell};
use veil_market::{Ask, Cause, Decline, GuardId, MemberId, OrderId, Request, Ticket, ToExchange};

use super::scene::{EXCHANGE, Scene, rate, trader};
use crate::Book;

#[test]
fn a_new_term_matches_afresh_and_no_fill_counts_twice() {
    for (next_leader, judged) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, 3, 10));
        scene.place(scene.maker(2, Sell, 9, 10));
        scene.open(scene.limit(3, Buy, 5, 10));
        scene.judge(judged);
        scene.elect(next_leader);
        scene.settle();
        assert_eq!(scene.log.trades, [(1, 3, 3, 30), (2, 3, 2, 20)]);
    }
}

#[test]
fn a_member_keeps_prices_only_if_the_term_before_was_its_own() {
    for (leaders, ask) in [(&[0][..], Some(10)), (&[1], None), (&[1, 0], None)] {
        let mut scene = Scene::new();
        scene.place(scene.quote(1, Sell, 20, 5));
        let old = scene.setting(1, 2, 6, 20);
        scene.set(1, 1, 10, 4);
        leaders.iter().for_each(|member| scene.elect(*member));
        scene.send(trader(1), ToExchange::Set(old));
        assert_eq!(scene.prices()[1], ask);
    }
}

#[test]
fn takers_and_stops_give_makers_time_to_state_their_quotes_to_a_new_leader() {
    let mut scene = Scene::new();
    scene.place(scene.quote(1, Sell, 20, 5));
    scene.set(1, 1, 10, 4);
    scene.place(scene.maker(2, Sell, 5, 50));
    scene.place(Ticket { stop: Some(rate(20)), ..scene.taker(3, Buy, 1, 99) });
    scene.elect(1);
    scene.place(scene.taker(4, Buy, 1, 99));
    scene.wait(50);
    scene.set(1, 1, 10, 4);
    scene.wait(2000);
    scene.settle();
    assert_eq!(scene.log.trades, [(1, 4, 1, 10)]);
}

#[test]
fn takers_wait_for_a_new_leaders_silent_maker_only_until_it_turns_out_to_be_gone() {
    let mut scene = Scene::new();
    scene.place(scene.quote(1, Sell, 20, 5));
    scene.set(1, 1, 10, 4);
    scene.place(scene.maker(2, Sell, 5, 50));
    scene.elect(1);
    scene.place(scene.taker(3, Buy, 1, 99));
    for (is_there, trades) in [(true, 0), (true, 0), (false, 1)] {
        scene.wait(300);
        scene.books[1].call_roll(|_| is_there);
        scene.wait(20);
        scene.settle();
        assert_eq!(scene.log.trades.len(), trades);
    }
}

#[test]
fn a_stop_stays_triggered_through_a_failover() {
    let mut scene = Scene::new();
    scene.place(Ticket { stop: Some(rate(20)), ..scene.limit(1, Buy, 1, 15) });
    scene.place(scene.maker(2, Sell, 5, 20));
    scene.ask(2, Ask::Sweep(None));
    scene.settle();
    scene.elect(1);
    assert_eq!(scene.prices(), [Some(15), None]);
}

#[test]
fn a_heard_cancel_outlasts_terms_and_images_and_holds_for_a_row_that_comes_later() {
    for ask in [Ask::Cancel(vec![OrderId(1)]), Ask::Sweep(None)] {
        for (is_early, is_reset) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut scene = Scene::new();
            scene.open(scene.maker(1, Sell, 5, 10));
            if !is_early {
                scene.settle();
            }
            let request = scene.request(1, ask.clone());
            scene.books[1].receive(trader(1), ToExchange::Request(request));
            scene.settle();
            scene.wait(1_000_000);
            scene.publish();
            if is_reset {
                scene.books[1].reset(&scene.log.image());
            }
            scene.elect(1);
            scene.place(scene.taker(2, Buy, 1, 10));
            assert_eq!((scene.log.trades.len(), scene.cause(1)), (0, Some(Cause::Cancelled)));
        }
    }
}

#[test]
fn a_heard_sweep_bars_no_new_order_once_the_logs_clock_has_gone_back() {
    let mut scene = Scene::new();
    let mut sweep = scene.request(1, Ask::Sweep(None));
    Arc::make_mut(&mut sweep).request.as_of.0 += 3_600_000_000;
    scene.books[1].receive(trader(1), ToExchange::Request(sweep));
    let mut rebuilt = scene.log.image();
    rebuilt.moment.era.0 += 1;
    scene.books[1].reset(&rebuilt);
    scene.wait(1000);
    scene.elect(1);
    scene.place(scene.maker(1, Sell, 5, 10));
    assert_eq!(scene.prices()[1], Some(10));
}

#[test]
fn a_standby_keeps_a_named_sweep_through_an_outage_but_not_while_the_log_runs_without_it() {
    for step_ms in [1000, 150_000] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, 5, 10));
        let mut sweep = scene.request(1, Ask::Sweep(None));
        Arc::make_mut(&mut sweep).request.nonce = Request::id_of_sweep(OrderId(0)).0;
        scene.books[1].receive(trader(1), ToExchange::Request(sweep));
        for _ in 0..300_000 / step_ms {
            scene.wait(step_ms);
            scene.publish();
        }
        scene.elect(1);
        scene.settle();
        assert_eq!(scene.cause(1), (step_ms > 1000).then_some(Cause::Cancelled));
    }
}

#[test]
fn a_late_copy_of_a_sweep_spares_the_orders_that_were_decided_after_it() {
    let mut scene = Scene::new();
    let sweep = scene.request(1, Ask::Sweep(None));
    scene.send(trader(1), ToExchange::Request(sweep.clone()));
    scene.settle();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.books[1].receive(trader(1), ToExchange::Request(sweep));
    scene.elect(1);
    assert_eq!(scene.prices()[1], Some(10));
}

#[test]
fn a_member_that_started_without_the_log_waits_a_second_for_cancels() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.place(scene.maker(2, Sell, 5, 11));
    scene.books[1] = Book::new(EXCHANGE, MemberId(1), &scene.log.image(), true);
    scene.elect(1);
    scene.place(scene.limit(3, Buy, 1, 11));
    scene.wait(900);
    scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
    scene.wait(100);
    scene.settle();
    assert_eq!(scene.log.trades, [(2, 3, 1, 11)]);
}

#[test]
fn suspended_rows_are_off_the_book_until_the_operator_resumes_them() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.log.break_era();
    scene.publish();
    assert_eq!(scene.books[0].term(), None);
    scene.elect(0);
    scene.place(scene.limit(2, Buy, 1, 12));
    assert_eq!((scene.prices(), scene.log.refused_fills), ([Some(12), None], 0));
    scene.log.resume();
    scene.publish();
    scene.settle();
    assert_eq!(scene.log.trades, [(1, 2, 1, 10)]);
}

fn be_present(scene: &mut Scene, millis: u64) {
    let term = scene.books[scene.leader].term().unwrap();
    let until = scene.now + Duration::from_millis(millis);
    scene.send(trader(1), ToExchange::Present { guard: GuardId(7), term, until });
}

fn guarded() -> Scene {
    let mut scene = Scene::new();
    be_present(&mut scene, 60_000);
    scene.place(Ticket { guard: Some(GuardId(7)), ..scene.maker(1, Sell, 5, 10) });
    scene
}

#[test]
fn guarded_orders_end_four_seconds_after_their_owners_last_word() {
    let mut scene = guarded();
    scene.wait(3900);
    assert_eq!(scene.prices()[1], Some(10));
    scene.wait(100);
    assert_eq!(scene.prices()[1], None);
    let late = scene.maker(2, Sell, 5, 10);
    scene.place(Ticket { trader: trader(1), guard: Some(GuardId(7)), ..late });
    assert_eq!(scene.cause(1), Some(Cause::Disconnected));
    assert_eq!(scene.log.declined[&OrderId(2)], Decline::Disconnected);
}

#[test]
fn a_new_leader_shows_guarded_orders_only_once_their_owner_is_back() {
    for is_back in [false, true] {
        let mut scene = guarded();
        scene.elect(1);
        scene.wait(3000);
        assert_eq!(scene.prices()[1], None);
        if is_back {
            be_present(&mut scene, 4000);
        }
        scene.wait(1000);
        scene.settle();
        assert_eq!(scene.prices()[1], is_back.then_some(10));
        assert_eq!(scene.cause(1), (!is_back).then_some(Cause::Disconnected));
    }
}

#[test]
fn a_cancel_that_overtakes_its_order_holds_through_an_image() {
    let mut scene = Scene::new();
    let cancel = scene.request(1, Ask::Cancel(vec![OrderId(1)]));
    scene.books[1].receive(trader(1), ToExchange::Request(cancel));
    scene.books[1].reset(&scene.log.image());
    scene.elect(1);
    scene.place(scene.maker(1, Sell, 5, 10));
    assert_eq!(scene.log.declined[&OrderId(1)], Decline::Cancelled);
}

#[test]
fn a_leader_that_was_paused_forgets_what_it_decided_as_it_woke() {
    let mut scene = guarded();
    scene.wait(6000);
    for member in [1, 0] {
        scene.elect(member);
        be_present(&mut scene, 4000);
        scene.settle();
        assert_eq!((scene.prices()[1], scene.cause(1)), (Some(10), None));
    }
}

#[test]
fn a_triggered_stop_is_the_taker_at_a_new_leader_too() {
    for (is_reset, has_timed_places) in [(false, false), (true, false), (true, true)] {
        let mut scene = Scene::new();
        scene.log.has_timed_places = has_timed_places;
        scene.place(Ticket { stop: Some(rate(20)), ..scene.limit(1, Buy, 1, 30) });
        scene.open(scene.maker(2, Sell, 5, 20));
        (0..2).for_each(|_| scene.judge(1));
        if is_reset {
            scene.books[1].reset(&scene.log.image());
        }
        scene.elect(1);
        scene.settle();
        assert_eq!(scene.log.trades, [(2, 1, 1, 20)]);
    }
}

#[test]
fn a_triggered_stop_that_has_rested_is_the_maker_of_a_later_order_after_an_image_too() {
    for is_reset in [false, true] {
        let mut scene = Scene::new();
        scene.log.has_timed_places = true;
        scene.place(Ticket { stop: Some(rate(20)), ..scene.limit(1, Buy, 1, 15) });
        scene.place(scene.maker(2, Sell, 5, 25));
        scene.open(scene.limit(3, Sell, 1, 12));
        scene.judge(1);
        scene.in_flight.clear();
        if is_reset {
            scene.books[1].reset(&scene.log.image());
        }
        scene.elect(1);
        scene.settle();
        assert_eq!(scene.log.trades, [(1, 3, 15, 1)]);
    }
}

#[test]
fn the_replacement_of_a_triggered_stop_enters_under_either_leader() {
    for fails_over in [false, true] {
        let mut scene = Scene::new();
        scene.place(Ticket { stop: Some(rate(20)), ..scene.limit(1, Buy, 1, 15) });
        scene.place(scene.maker(2, Sell, 5, 25));
        scene.place(scene.maker(3, Sell, 5, 18));
        let new = Ticket { stop: Some(rate(20)), ..scene.limit(9, Buy, 1, 18) };
        scene.open(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
        scene.judge(1);
        if fails_over {
            scene.in_flight.clear();
            scene.elect(1);
        }
        scene.settle();
        assert_eq!(scene.log.trades, [(3, 9, 1, 18)]);
    }
}
