use std::time::Duration;

use veil_market::Side::{Buy, Sell};
use veil_market::{Ask, Decline, FromExchange, OffBook, OrderId, Set, Ticket, ToExchange};

use super::scene::{Scene, rate, trader};

/// Quote 1 may sell 20 for 5 or more, and stands with 4 at 10.
fn quoted() -> Scene {
    let mut scene = Scene::new();
    scene.open(scene.quote(1, Sell, 20, 5));
    scene.set(1, 1, 10, 4);
    assert_eq!(scene.prices(), [None, None]);
    scene.settle();
    assert_eq!((scene.prices(), scene.stated(1)), ([None, Some(10)], Some((1, Ok(())))));
    scene
}

#[test]
fn a_quote_trades_at_its_latest_revision_and_a_late_one_changes_nothing() {
    let mut scene = quoted();
    scene.set(1, 3, 12, 6);
    scene.set(1, 2, 8, 20);
    scene.place(scene.taker(2, Buy, 20, 20));
    assert_eq!((&scene.log.trades[..], scene.stated(1)), (&[(1, 2, 6, 72)][..], Some((3, Ok(())))));
    assert_eq!((scene.prices(), scene.cause(1)), ([None, None], None));
}

#[test]
fn a_total_counts_the_fills_that_its_owner_has_not_heard_of() {
    let mut scene = quoted();
    scene.open(scene.taker(2, Buy, 3, 10));
    scene.set(1, 2, 11, 4);
    scene.place(scene.taker(3, Buy, 9, 11));
    assert_eq!(scene.log.trades, [(1, 2, 3, 30), (1, 3, 1, 11)]);
}

#[test]
fn the_answer_to_a_setting_counts_only_the_earlier_matches_that_the_log_has_taken() {
    let mut scene = quoted();
    scene.log.false_orders.insert(OrderId(3), Decline::NoSuchNote);
    scene.open(scene.taker(2, Buy, 1, 10));
    scene.open(scene.taker(3, Buy, 3, 10));
    scene.notices.clear();
    scene.set(1, 2, 11, 20);
    scene.open(scene.taker(4, Buy, 2, 11));
    assert_eq!(scene.stated(1), None);
    scene.settle();
    assert_eq!(scene.log.trades, [(1, 2, 1, 10), (1, 4, 2, 22)]);
    let counts = scene.notices.iter().filter_map(|notice| match notice {
        FromExchange::Stated { filled, .. } => Some(*filled),
        _ => None,
    });
    assert_eq!(Vec::from_iter(counts), [1]);
}

#[test]
fn a_refused_setting_takes_the_old_price_away_and_its_repeat_gets_the_same_result() {
    for (price, total, reason) in
        [(4, 4, OffBook::BeyondLimit), (10, 21, OffBook::BeyondLimit), (7, 4, OffBook::WouldTake)]
    {
        let mut scene = quoted();
        scene.place(scene.maker(2, Buy, 1, 7));
        for _ in 0..2 {
            scene.notices.clear();
            scene.set(1, 2, price, total);
            assert_eq!((scene.prices()[1], scene.stated(1)), (None, Some((2, Err(reason)))));
        }
    }
}

#[test]
fn only_its_own_trader_can_set_a_quote() {
    let mut scene = quoted();
    scene.send(trader(2), ToExchange::Set(scene.setting(1, 2, 5, 20)));
    assert_eq!(
        (scene.prices()[1], scene.stated(1)),
        (Some(10), Some((2, Err(OffBook::NoSuchQuote))))
    );
}

#[test]
fn a_false_order_cannot_have_a_setting_refused() {
    let mut scene = quoted();
    scene.log.false_orders.insert(OrderId(2), Decline::NoSuchNote);
    scene.open(scene.maker(2, Buy, 1, 9));
    scene.set(1, 2, 8, 4);
    scene.settle();
    assert_eq!((scene.prices(), scene.stated(1)), ([None, Some(8)], Some((2, Ok(())))));
}

#[test]
fn a_quote_leaves_the_book_when_its_time_is_up_and_its_owner_is_told() {
    let mut scene = quoted();
    let until = scene.now + Duration::from_millis(500);
    scene.send(trader(1), ToExchange::Set(Set { until, ..scene.setting(1, 2, 10, 4) }));
    scene.wait(499);
    assert_eq!(scene.prices()[1], Some(10));
    scene.wait(1);
    assert_eq!((scene.prices()[1], scene.stated(1)), (None, Some((2, Err(OffBook::Expired)))));
}

#[test]
fn a_quote_keeps_its_place_only_at_the_same_price_and_no_larger_also_through_a_refill() {
    for (is_refilled, total, keeps) in
        [(false, 3, true), (false, 5, false), (true, 4, true), (true, 5, false)]
    {
        let mut scene = quoted();
        scene.place(scene.maker(2, Sell, 5, 10));
        let id = if is_refilled { 3 } else { 1 };
        if is_refilled {
            let new = scene.quote(3, Sell, 40, 5);
            scene.open(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
        }
        scene.send(trader(1), ToExchange::Set(scene.setting(id, 2, 10, total)));
        scene.place(scene.taker(4, Buy, 1, 10));
        assert_eq!(scene.log.trades, [(if keeps { id } else { 2 }, 4, 1, 10)]);
    }
}

#[test]
fn a_quote_that_moves_onto_an_unconfirmed_order_gives_way_if_that_opens() {
    let mut scene = quoted();
    scene.open(scene.maker(2, Buy, 1, 8));
    scene.set(1, 2, 7, 4);
    scene.settle();
    assert_eq!((scene.cause(2), scene.prices()), (None, [Some(8), None]));
    assert_eq!(scene.stated(1), Some((2, Err(OffBook::WouldTake))));
}

/// Behind the quote rests an ask of 50, and a stop buys once the best ask is 20.
fn quoted_before_a_stop() -> Scene {
    let mut scene = quoted();
    scene.place(scene.maker(2, Sell, 5, 50));
    scene.place(Ticket { stop: Some(rate(20)), ..scene.taker(3, Buy, 1, 99) });
    scene
}

fn has_stop_fired(scene: &mut Scene) -> bool {
    scene.settle();
    scene.log.trades.iter().any(|trade| trade.1 == 3)
}

#[test]
fn a_quote_that_is_signed_anew_fires_a_stop_only_by_its_new_price() {
    for (is_withdrawn_first, price) in [(false, 9), (true, 9), (false, 30), (true, 30)] {
        let mut scene = quoted_before_a_stop();
        if is_withdrawn_first {
            scene.set(1, 2, 5, 0);
        }
        let (trader, replaces) = (trader(1), Some(OrderId(1)));
        scene.place(Ticket { trader, replaces, ..scene.quote(4, Sell, 20, 4) });
        scene.wait(500);
        assert!(!has_stop_fired(&mut scene));
        scene.send(trader, ToExchange::Set(scene.setting(4, 1, price, 4)));
        assert_eq!(has_stop_fired(&mut scene), price >= 20);
        scene.wait(5000);
        assert_eq!(has_stop_fired(&mut scene), price >= 20);
    }
}

#[test]
fn a_quote_that_is_used_up_fires_a_stop_at_once_and_a_cancelled_one_after_a_second() {
    let mut scene = quoted_before_a_stop();
    scene.place(scene.taker(4, Buy, 4, 10));
    assert!(has_stop_fired(&mut scene));

    let mut scene = quoted_before_a_stop();
    scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
    scene.settle();
    scene.wait(900);
    assert!(!has_stop_fired(&mut scene));
    scene.wait(200);
    assert!(has_stop_fired(&mut scene));
}

#[test]
fn a_delegate_is_told_what_its_ended_quote_had_traded() {
    let mut scene = quoted();
    scene.set(1, 2, 10, 20);
    scene.place(scene.taker(2, Buy, 20, 10));
    let set = scene.setting(1, 3, 10, 20);
    scene.books[0].receive_delegated(trader(1), set);
    scene.collect();
    let told = scene.notices.last();
    assert!(matches!(told, Some(FromExchange::Stated { revision: 3, filled: 20, .. })));
}

#[test]
fn a_quote_whose_note_may_have_no_more_room_is_not_shown() {
    const COIN: u64 = 1 << 60;
    let mut scene = Scene::new();
    scene.open(scene.quote(1, Sell, 4, COIN));
    scene.set(1, 1, 3 * COIN, 4);
    scene.settle();
    scene.place(scene.taker(2, Buy, 1, 3 * COIN));
    assert_eq!(scene.prices(), [None, Some(3 * COIN)]);
    scene.place(scene.taker(3, Buy, 1, 3 * COIN));
    assert_eq!(scene.log.trades.len(), 2);
    assert_eq!((scene.prices(), scene.cause(1)), ([None, None], None));
}
