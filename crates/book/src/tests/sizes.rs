//! What the sizes that orders show tell an onlooker.

use std::num::NonZeroU64;

use veil_market::Side::{Buy, Sell};
use veil_market::{Ask, Credit, LimitOrder, OrderId, RowId, Size, Ticket};

use super::scene::{MARKET, Scene, rate, trader};
use crate::queue::Stage;

fn showing(size: u64, ticket: Ticket) -> Ticket {
    Ticket { show: NonZeroU64::new(size), ..ticket }
}

/// Those at the bid and at the ask.
fn sizes(scene: &Scene) -> [u64; 2] {
    let sizes = scene.books[scene.leader].prices(MARKET.pair()).sizes;
    [sizes.bid.base, sizes.ask.base]
}

#[test]
fn only_what_confirmed_orders_show_at_the_best_price_is_added_up() {
    let mut scene = Scene::new();
    scene.place(showing(7, scene.maker(1, Sell, 100, 11)));
    scene.place(scene.maker(2, Sell, 100, 10));
    scene.place(showing(4, scene.limit(3, Buy, 100, 9)));
    assert_eq!(sizes(&scene), [4, 0]);
    scene.place(showing(5, scene.maker(4, Sell, 100, 10)));
    scene.open(showing(3, scene.maker(5, Sell, 100, 10)));
    assert_eq!(sizes(&scene), [4, 5]);
    scene.settle();
    assert_eq!(sizes(&scene), [4, 8]);
    scene.place(showing(6, Ticket { stop: Some(rate(5)), ..scene.limit(6, Sell, 100, 10) }));
    assert_eq!(sizes(&scene), [4, 8]);
    scene.place(scene.taker(7, Buy, 300, 10));
    assert_eq!(sizes(&scene), [4, 7]);
}

#[test]
fn orders_that_name_the_market_either_way_round_add_up_in_both_assets() {
    let mut scene = Scene::new();
    scene.place(showing(5, scene.maker(1, Sell, 100, 10)));
    let turned = scene.maker(2, Buy, 1000, 1);
    let order = LimitOrder { market: MARKET.inverse(), price: rate(10).inverse(), ..turned.order };
    scene.place(showing(37, Ticket { order, ..turned }));
    let prices = scene.books[0].prices(MARKET.pair());
    assert!(prices.sizes.ask == Size { base: 8, quote: 87 });
    assert!(prices.inverse().sizes.bid == Size { base: 87, quote: 8 });
}

#[test]
fn sums_too_great_to_state_are_capped_and_come_down_again() {
    let mut scene = Scene::new();
    for (id, size) in [(1, u64::MAX), (2, 5)] {
        scene.place(showing(size, scene.maker(id, Sell, 100, 10)));
    }
    assert_eq!(sizes(&scene), [0, u64::MAX]);
    scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
    assert_eq!(sizes(&scene), [0, 5]);
}

#[test]
fn an_onlooker_is_told_the_same_whether_an_order_is_traded_away_or_cancelled() {
    let told = |is_quote: bool, fills: &[u64]| {
        let mut scene = Scene::new();
        scene.place(showing(5, Ticket { is_quote, ..scene.maker(1, Sell, 20, 10) }));
        scene.set(1, 1, 10, 20);
        scene.place(showing(2, scene.maker(2, Sell, 20, 10)));
        for (id, size) in (3..).zip(fills) {
            scene.place(scene.taker(id, Buy, *size, 10));
        }
        scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
        scene.settle();
        assert_eq!(scene.shown.last().unwrap().sizes.ask.base, 2);
        scene.shown
    };
    for is_quote in [false, true] {
        let untraded = told(is_quote, &[]);
        assert_eq!(Vec::from_iter(untraded.iter().map(|it| it.sizes.ask.base)), [5, 7, 2]);
        for fills in [&[1][..], &[10, 9], &[20], &[3, 25]] {
            assert!(told(is_quote, fills) == untraded, "{fills:?}");
        }
    }
}

#[test]
fn an_order_that_is_signed_anew_after_a_fill_shows_the_same_throughout() {
    for (is_quote, has_line) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new();
        let sale = |scene: &Scene, id, size| {
            showing(5, Ticket { is_quote, trader: trader(1), ..scene.maker(id, Sell, size, 10) })
        };
        scene.place(sale(&scene, 1, 20));
        scene.set(1, 1, 10, 20);
        scene.place(scene.maker(3, Sell, 20, 10));
        scene.place(scene.taker(4, Buy, 18, 10));
        scene.place(scene.quote(5, Buy, 5, 8));
        scene.set(5, 1, 8, 5);
        let before = scene.shown.len();
        let credit = |fills| Credit { opens: 9, fills, refusal: None };
        if has_line {
            // A taker of the bid waits for credit, and the new row waits behind it.
            scene.books[0].set_credit(credit(0));
            scene.place(scene.taker(7, Sell, 1, 8));
        }
        scene.place(Ticket { replaces: Some(OrderId(1)), ..sale(&scene, 2, 2) });
        let stage = scene.books[0].orders[&RowId::of(&trader(1), OrderId(2))].stage;
        assert_eq!(matches!(stage, Stage::Waiting(_)), has_line && !is_quote);
        scene.books[0].set_credit(credit(9));
        scene.collect();
        scene.settle();
        assert!(scene.cause(1).is_some() && scene.cause(2).is_none());
        assert_eq!(sizes(&scene), [0, 5]);
        assert!(scene.shown[before..].iter().all(|prices| prices.sizes.ask.base == 5));
    }
}

#[test]
fn a_new_leader_shows_an_orders_size_at_once_and_a_quotes_when_it_is_stated() {
    let mut scene = Scene::new();
    scene.place(showing(5, scene.maker(1, Sell, 20, 10)));
    scene.place(showing(3, scene.quote(2, Buy, 20, 9)));
    scene.set(2, 1, 8, 20);
    scene.place(scene.taker(3, Buy, 18, 10));
    scene.elect(1);
    assert_eq!(sizes(&scene), [0, 5]);
    scene.set(2, 2, 7, 20);
    assert_eq!(sizes(&scene), [3, 5]);
}
