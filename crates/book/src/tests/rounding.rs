//! Amounts that do not come out even.

use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Command, LimitOrder, Market, Rate, Ticket};
use veil_protocol::Asset;

use super::log::FEE;
use super::scene::{MARKET, Scene, rate};

/// At its price only even amounts trade, so a purchase of 4,001 leaves one unit.
fn before_an_odd_purchase() -> (Scene, Ticket) {
    let mut scene = Scene::new();
    let price = Rate::new(21, 2).unwrap();
    let odd = |ticket: Ticket| Ticket { order: LimitOrder { price, ..ticket.order }, ..ticket };
    scene.place(scene.maker(1, Sell, 1, 10));
    scene.place(odd(scene.maker(2, Sell, 8000, 1)));
    let taker = odd(scene.taker(3, Buy, 4002, 1));
    (scene, taker)
}

#[test]
fn a_killed_order_does_not_end_as_dust() {
    for (is_fill_or_kill, fills, cause) in [(false, 2, Cause::Dust), (true, 0, Cause::Unmatched)] {
        let (mut scene, taker) = before_an_odd_purchase();
        scene.place(Ticket { is_fill_or_kill, ..taker });
        assert_eq!((scene.log.trades.len(), scene.cause(3)), (fills, Some(cause)));
    }
}

#[test]
fn an_order_ends_as_dust_only_once_the_log_has_taken_its_fills() {
    let (mut scene, taker) = before_an_odd_purchase();
    scene.open(taker);
    let (_, _, Command::Match { fills, .. }) = &mut scene.in_flight[1] else { panic!("no match") };
    // The log takes none of them, as when it refuses trades.
    fills.clear();
    scene.settle();
    assert_eq!((scene.log.trades.len(), scene.cause(3)), (2, Some(Cause::Dust)));
}

#[test]
fn a_maker_that_is_worth_less_than_the_takers_fee_gives_way() {
    let mut scene = Scene::new();
    let market = Market { base: Asset::FEE, quote: Asset(1) };
    let of_fees =
        |ticket: Ticket| Ticket { order: LimitOrder { market, ..ticket.order }, ..ticket };
    scene.place(of_fees(scene.maker(1, Sell, FEE - 1, 10)));
    scene.place(of_fees(scene.maker(2, Sell, 100, 10)));
    scene.place(of_fees(scene.taker(3, Buy, 50, 10)));
    assert_eq!(scene.log.trades, [(2, 3, 50, 500)]);
    assert_eq!(scene.cause(1), Some(Cause::Indivisible));
}

#[test]
fn rounding_never_moves_a_quotes_fill_towards_its_limit() {
    for limit in [70, 80, 100] {
        let mut scene = Scene::new();
        scene.place(scene.quote(1, Sell, 10, limit));
        scene.set(1, 1, 100, 10);
        scene.place(scene.maker(2, Sell, 1, 50));
        let taker = scene.taker(3, Sell, 200, 1);
        let (market, price) = (MARKET.inverse(), rate(100).inverse());
        scene.place(Ticket { order: LimitOrder { market, price, ..taker.order }, ..taker });
        assert_eq!(scene.log.trades, [(2, 3, 1, 50), (1, 3, 1, 100)]);
    }
}
