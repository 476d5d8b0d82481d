use std::time::Duration;

use veil_market::Side::{Buy, Sell};
use veil_market::{
    Ask, Cause, Credit, Decline, Event, LimitOrder, MATCH_FILLS_MAX, Market, Misfit, OrderId, Rate,
    Rules, Ticket, Timer,
};
use veil_protocol::{Asset, Fee, Unavailable};

use super::log::FEE;
use super::scene::{MARKET, Scene, rate, trader};

#[test]
fn the_best_price_goes_first_and_then_the_earliest_order_at_the_resting_price() {
    let mut scene = Scene::new();
    for (id, price) in [(1, 11), (2, 10), (3, 10)] {
        scene.place(scene.maker(id, Sell, 5, price));
    }
    scene.place(scene.limit(4, Buy, 20, 12));
    assert_eq!(scene.log.trades, [(2, 4, 5, 50), (3, 4, 5, 50), (1, 4, 5, 55)]);
    assert_eq!(scene.prices(), [Some(12), None]);
    assert_eq!(scene.rested().last(), Some(&(4, 3)));
}

#[test]
fn a_market_that_is_named_the_other_way_round_is_the_same_book() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    let taker = scene.taker(2, Sell, 30, 1);
    let order = LimitOrder { market: MARKET.inverse(), price: rate(10).inverse(), ..taker.order };
    scene.place(Ticket { order, ..taker });
    assert_eq!(scene.log.trades, [(1, 2, 3, 30)]);
}

#[test]
fn uncontended_fills_share_the_parcel_of_their_opens() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 10, 10));
    scene.open(scene.taker(2, Buy, 4, 10));
    scene.open(scene.taker(3, Buy, 4, 10));
    assert_eq!(scene.matches_in_flight(), 2);
    scene.open(scene.taker(4, Buy, 4, 10));
    assert_eq!(scene.matches_in_flight(), 2, "its size depends on the others' verdicts");
}

#[test]
fn a_false_order_moves_no_price_and_takes_nothing_from_the_next() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.place(scene.maker(2, Sell, 5, 20));
    scene.log.false_orders.extend([3, 4].map(|id| (OrderId(id), Decline::NoSuchNote)));
    scene.open(scene.limit(3, Buy, 9, 15));
    scene.open(scene.maker(4, Sell, 5, 16));
    assert_eq!(scene.prices(), [None, Some(10)]);
    scene.place(scene.taker(5, Buy, 5, 20));
    assert_eq!(scene.log.trades, [(1, 5, 5, 50)]);
    assert_eq!(scene.books[0].order_count(), 1);
}

#[test]
fn an_order_that_cannot_take_ends_with_the_cause() {
    let mut scene = Scene::new();
    for id in 1..=3 {
        scene.place(scene.maker(id, Sell, 1, 10));
    }
    let limit = scene.limit(0, Buy, 5, 10);
    let cases = [
        (scene.maker(0, Buy, 5, 10), Cause::WouldTake),
        (Ticket { max_fee: Fee::ZERO, fee_budget: 0, ..limit }, Cause::WouldTake),
        (Ticket { max_fee: Fee::new(1).unwrap(), ..limit }, Cause::FeeRaised),
        (Ticket { trader: trader(1), ..limit }, Cause::SelfTrade),
        (Ticket { is_fill_or_kill: true, ..scene.taker(0, Buy, 5, 10) }, Cause::Unmatched),
        (Ticket { fee_budget: 2 * FEE, ..limit }, Cause::OutOfFees),
    ];
    for (id, (ticket, cause)) in (10..).zip(cases) {
        assert_eq!(scene.log.trades, []);
        scene.place(Ticket { id: OrderId(id), ..ticket });
        assert_eq!(scene.cause(id), Some(cause));
    }
    assert_eq!(scene.log.trades, [(1, 15, 1, 10), (2, 15, 1, 10)]);
}

#[test]
fn an_order_that_pays_from_its_proceeds_takes_no_fill_below_its_fee() {
    let mut scene = Scene::new();
    let market = Market { base: Asset::FEE, quote: Asset(1) };
    let of_fees =
        |ticket: Ticket| Ticket { order: LimitOrder { market, ..ticket.order }, ..ticket };
    scene.place(of_fees(scene.maker(1, Sell, 100, 10)));
    scene.place(of_fees(scene.taker(2, Buy, FEE - 1, 10)));
    scene.place(of_fees(scene.taker(3, Buy, FEE, 10)));
    assert_eq!(scene.log.trades, [(1, 3, FEE, 10 * FEE)]);
}

#[test]
fn an_order_sweeps_more_makers_than_one_command_holds() {
    let mut scene = Scene::new();
    let count = MATCH_FILLS_MAX as u64 + 9;
    (1..=count).for_each(|id| scene.open(scene.maker(id, Sell, 1, 10)));
    scene.place(scene.taker(999, Buy, count, 10));
    assert_eq!(scene.cause(999), Some(Cause::Filled));
}

#[test]
fn no_order_is_matched_past_its_last_step() {
    let mut scene = Scene::new();
    scene.open_for(scene.maker(1, Sell, 10, 10), 2);
    scene.settle();
    (2..5).for_each(|id| scene.open(scene.taker(id, Buy, 1, 10)));
    scene.settle();
    assert_eq!((scene.log.trades.len(), scene.log.refused_fills), (2, 0));
}

#[test]
fn a_refused_fill_leaves_the_other_side_its_place_and_its_amount() {
    let mut scene = Scene::new();
    let makers = [1, 2, 3].map(|id| scene.maker(id, Sell, 5, 10));
    makers.into_iter().for_each(|maker| scene.place(maker));
    let spoiled = scene.taker(4, Buy, 5, 10);
    scene.log.spoiled.insert(spoiled.row_id());
    scene.place(spoiled);
    assert_eq!(scene.cause(4), Some(Cause::Unfillable));
    scene.place(scene.taker(5, Buy, 5, 10));
    scene.log.spoiled.insert(makers[1].row_id());
    scene.place(scene.taker(6, Buy, 5, 10));
    assert_eq!(scene.log.trades, [(1, 5, 5, 50), (3, 6, 5, 50)]);
}

#[test]
fn a_second_ticket_of_an_id_never_gets_the_fills_of_the_first() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.log.false_orders.extend([2, 3].map(|id| (OrderId(id), Decline::NoSuchNote)));
    scene.open(scene.taker(2, Buy, 5, 10));
    scene.open(scene.taker(3, Buy, 1, 10));
    scene.open(Ticket { attempt: 1, ..scene.taker(3, Buy, 4, 10) });
    scene.judge(1);
    scene.settle();
    assert_eq!(
        (scene.log.trades.len(), &scene.log.declined[&OrderId(3)]),
        (0, &Decline::Contested)
    );
}

#[test]
fn a_remainder_below_the_least_value_ends() {
    let mut scene = Scene::new();
    scene.log.push(Event::Rules(Rules { least: Some(30), ..Rules::usual(MARKET, [0, 0]) }));
    scene.publish();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.place(scene.taker(2, Buy, 2, 10));
    assert_eq!(scene.log.declined[&OrderId(2)], Decline::Misfit(Misfit::Least));
    scene.place(scene.taker(3, Buy, 3, 10));
    assert_eq!((scene.cause(1), scene.prices()), (Some(Cause::BelowLeast), [None, None]));
}

#[test]
fn a_replacement_keeps_its_place_only_at_the_same_price_and_no_larger() {
    for (size, first) in [(5, 3), (6, 2)] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, 5, 10));
        scene.place(scene.maker(2, Sell, 5, 10));
        let new = scene.maker(3, Sell, size, 10);
        scene.open(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
        scene.place(scene.taker(4, Buy, 1, 10));
        assert_eq!((&scene.log.trades[..], scene.log.refused_fills), (&[(first, 4, 1, 10)][..], 0));
    }
}

#[test]
fn an_order_whose_replacement_was_overtaken_stays_shown_while_takers_wait_for_two_seconds() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.log.false_orders.insert(OrderId(2), Decline::Overtaken);
    let new = scene.maker(2, Sell, 5, 11);
    scene.place(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
    scene.wait(1990);
    assert_eq!(scene.prices()[1], Some(10));
    scene.place(scene.limit(3, Buy, 1, 10));
    assert_eq!(scene.log.trades, []);
    scene.wait(20);
    scene.settle();
    assert_eq!(scene.log.trades, [(1, 3, 1, 10)]);
}

#[test]
fn a_maker_cannot_doom_a_fill_by_a_cancel_a_sweep_a_timer_or_a_deadline() {
    let soon = |scene: &Scene| scene.now + Duration::from_millis(150);
    let withdrawals: [&dyn Fn(&mut Scene); 5] = [
        &|scene| scene.ask(1, Ask::Cancel(vec![OrderId(1)])),
        &|scene| scene.ask(1, Ask::Sweep(Some(MARKET.pair()))),
        &|scene| scene.ask(1, Ask::Timer { name: 0, deadline: Some(scene.now) }),
        &|scene| {
            let deadline = Some(soon(scene));
            scene.log.push(Event::Timer(Timer { trader: trader(1), name: 0, deadline }));
            scene.publish();
            scene.wait(60);
        },
        &|scene| scene.wait(910),
    ];
    for withdraw in withdrawals {
        let mut scene = Scene::new();
        let deadline = scene.now + Duration::from_secs(1);
        scene.place(Ticket { deadline, ..scene.maker(1, Sell, 5, 10) });
        scene.place(scene.maker(2, Sell, 5, 11));
        withdraw(&mut scene);
        scene.place(scene.taker(3, Buy, 5, 11));
        assert_eq!((&scene.log.trades[..], scene.log.refused_fills), (&[(2, 3, 5, 55)][..], 0));
    }
}

#[test]
fn a_timer_that_is_put_off_in_time_lets_its_orders_stand_again() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    for (millis, ask) in [(50, None), (5000, Some(10))] {
        let deadline = Some(scene.now + Duration::from_millis(millis));
        scene.log.push(Event::Timer(Timer { trader: trader(1), name: 0, deadline }));
        scene.publish();
        assert_eq!(scene.prices(), [None, ask]);
    }
}

#[test]
fn crossing_orders_wait_off_the_book_while_trades_are_refused() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    let refusal = Unavailable::NoProvers.retry_after(Duration::from_secs(1));
    let credit = Credit { opens: 9, fills: 9, refusal: Some(refusal.clone()) };
    scene.books[0].set_credit(credit.clone());
    scene.place(scene.taker(2, Buy, 1, 10));
    scene.place(scene.limit(3, Buy, 2, 10));
    scene.place(scene.maker(4, Buy, 2, 9));
    assert_eq!(scene.log.declined[&OrderId(2)], Decline::Unavailable(refusal));
    assert_eq!((scene.prices(), scene.log.trades.len()), ([Some(9), Some(10)], 0));
    scene.books[0].set_credit(Credit { refusal: None, ..credit });
    scene.collect();
    scene.settle();
    assert_eq!(scene.log.trades, [(1, 3, 2, 20)]);
}

#[test]
fn the_book_keeps_within_its_credit_and_cancels_need_none() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 50, 10));
    scene.place(scene.maker(9, Sell, 50, 20));
    scene.books[0].set_credit(Credit { opens: 3, fills: 2, refusal: None });
    (2..6).for_each(|id| scene.open(scene.taker(id, Buy, 1, 10)));
    scene.ask(9, Ask::Cancel(vec![OrderId(9)]));
    assert_eq!(scene.matches_in_flight(), 2);
    scene.settle();
    assert_eq!((scene.log.trades.len(), scene.cause(9)), (3, Some(Cause::Cancelled)));
    assert!(matches!(scene.log.declined[&OrderId(5)], Decline::Overloaded { .. }));
}

#[test]
fn a_stop_enters_once_the_other_side_reaches_its_price() {
    for (side, other, [near, far, stop, limit]) in
        [(Buy, Sell, [10, 12, 11, 13]), (Sell, Buy, [12, 10, 11, 9])]
    {
        let mut scene = Scene::new();
        scene.place(Ticket { stop: Some(rate(stop)), ..scene.taker(1, side, 2, limit) });
        scene.place(scene.maker(2, other, 1, near));
        scene.place(scene.maker(3, other, 5, far));
        assert_eq!(scene.log.trades, [], "neither an empty side nor a better price triggers it");
        scene.place(scene.taker(4, side, 1, near));
        let met = Vec::from_iter(scene.log.trades.iter().map(|trade| (trade.0, trade.1)));
        assert_eq!(met, [(2, 4), (3, 1)]);
    }
}

#[test]
fn only_a_confirmed_taker_ends_a_maker_that_no_whole_amounts_fit() {
    for is_false in [true, false] {
        let mut scene = Scene::new();
        let price = Rate::new(20_001, 4).unwrap();
        let odd = |ticket: Ticket| Ticket { order: LimitOrder { price, ..ticket.order }, ..ticket };
        scene.place(odd(scene.maker(1, Sell, 8, 1)));
        scene.place(scene.taker(2, Buy, 5, 6000));
        scene.log.false_orders.extend(is_false.then_some((OrderId(3), Decline::NoSuchNote)));
        scene.place(odd(scene.taker(3, Buy, 4, 1)));
        assert_eq!(scene.log.trades, [(1, 2, 5, 25_002)]);
        assert_eq!(scene.cause(1), (!is_false).then_some(Cause::Indivisible));
    }
}

#[test]
fn a_replacement_that_would_end_on_arrival_leaves_the_old_order() {
    for (seller, replacement) in [(2, Scene::maker as fn(&_, _, _, _, _) -> _), (1, Scene::limit)] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Buy, 5, 8));
        scene.place(Ticket { trader: trader(seller), ..scene.maker(2, Sell, 5, 10) });
        let new = replacement(&scene, 3, Buy, 5, 10);
        scene.place(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
        assert_eq!((scene.cause(1), scene.prices()), (None, [Some(8), Some(10)]));
    }
}

#[test]
fn a_post_only_replacement_that_crosses_an_order_in_line_leaves_the_old_order() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 1, 30));
    scene.place(scene.maker(2, Sell, 1, 10));
    scene.open(scene.maker(3, Sell, 1, 11));
    scene.open(scene.limit(4, Buy, 3, 20));
    let new = scene.maker(9, Sell, 1, 15);
    scene.place(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
    assert_eq!((scene.cause(1), scene.prices()), (None, [Some(20), Some(30)]));
}

#[test]
fn a_killed_order_shows_nothing_of_the_orders_behind_the_best() {
    for has_second_ask in [false, true] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, 5, 10));
        if has_second_ask {
            scene.place(scene.maker(2, Sell, 5, 11));
        }
        // It is too large ever to fill, and has the fee of only one fill.
        let probe = scene.taker(3, Buy, 1_000_000, 11);
        scene.place(Ticket { is_fill_or_kill: true, fee_budget: FEE, ..probe });
        assert_eq!((scene.log.trades.len(), scene.cause(3)), (0, Some(Cause::Unmatched)));
    }
}
