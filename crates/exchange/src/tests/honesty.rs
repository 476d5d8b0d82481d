//! A price that is shown can be traded, and no order rests through the other side.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::Fee;

use super::*;

fn immediate(order: LimitOrder) -> LimitOrder {
    LimitOrder { kind: Kind::ImmediateOrCancel, ..order }
}

#[test]
fn a_shown_price_takes_the_smallest_order_however_many_fills_came_before() {
    for (side, links) in [(Side::Sell, 52), (Side::Buy, 52), (Side::Sell, 1), (Side::Buy, 3)] {
        let mut world = World::new();
        let maker = world.trade_with(1, limit(side, 500_000, 20), links);
        for _ in 0..links {
            assert!(world.shown().contains(&Some(20)));
            let taker = world.trade(2, immediate(limit(side.opposite(), 1, 20)));
            assert_eq!(world.fills(taker), [(1, 20)]);
        }
        assert_eq!((world.ending(maker), world.shown()), (Some(Ending::OutOfLinks), [None; 2]));
    }
}

#[test]
fn a_taker_uses_every_link_and_then_ends_instead_of_resting_through_the_other_side() {
    for kind in [Kind::GoodTillTime, Kind::ImmediateOrCancel] {
        let mut world = World::new();
        (0..150).for_each(|_| _ = world.trade_with(1, sell(10, 1000), 1));
        let taker = world.trade_with(2, LimitOrder { kind, ..buy(1500, 2000) }, 128);
        assert_eq!(
            (world.report(taker).filled, world.ending(taker)),
            (1280, Some(Ending::OutOfLinks))
        );
        assert_eq!(world.shown(), [None, Some(1000)]);

        let renewal = world.renewal(taker, 128);
        world.renew(taker, renewal).unwrap();
        let report = world.report(taker);
        assert_eq!((report.fills, report.filled, report.value), (150, 1500, 1_500_000));
        assert_eq!((report.order.size, report.ending), (1500, Some(Ending::Filled)));
    }
}

#[test]
fn an_order_with_one_link_meets_one_order_however_many_it_crosses() {
    let mut world = World::new();
    let asks: Vec<_> = (0..200).map(|_| world.trade_with(1, sell(1, 10), 1)).collect();
    for first in &asks[..20] {
        let taker = world.trade_with(2, immediate(buy(100_000, 99)), 1);
        assert_eq!(
            (world.fills(taker), world.ending(*first)),
            (vec![(1, 10)], Some(Ending::Filled))
        );
    }
}

#[test]
fn a_sold_out_order_is_not_filled_again_although_it_has_links_left() {
    let mut world = World::new();
    let maker = world.place(1, sell(5, 10));
    let takers = [2, 3].map(|trader| world.place(trader, buy(5, 10)));
    world.settle();
    world.trade(4, buy(1, 1000));
    assert_eq!((world.fills(maker), world.receipts), (vec![(5, 50)], 1));
    assert_eq!(takers.map(|key| world.ending(key)), [Some(Ending::Filled), None]);
}

#[test]
fn a_remainder_that_is_worth_less_than_a_unit_ends_and_is_not_given_away() {
    let priced =
        |side, size, per| LimitOrder { price: Rate::new(1, per).unwrap(), ..limit(side, size, 1) };
    let mut world = World::new();
    let maker = world.trade(1, priced(Side::Sell, 2000, 1000));
    world.trade(2, priced(Side::Buy, 1500, 500));
    assert_eq!(world.fills(maker), [(1500, 2)]);
    assert_eq!((world.ending(maker), world.shown()), (Some(Ending::Indivisible), [None; 2]));
}

#[test]
fn of_two_orders_at_one_price_that_cannot_trade_in_whole_units_the_smaller_ends() {
    let price = Rate::new(200_001, 100).unwrap();
    let order = |side, size| LimitOrder { price, ..limit(side, size, 1) };
    let mut world = World::new();
    let maker = world.trade(1, order(Side::Sell, 1000));
    world.trade(2, order(Side::Buy, 50));
    let taker = world.trade(2, order(Side::Buy, 1000));
    assert_eq!((world.report(maker).filled, world.ending(maker)), (950, Some(Ending::Indivisible)));
    assert_eq!((world.report(taker).filled, world.ending(taker)), (900, None));
    assert!(world.engine.prices(MARKET).ask.is_none());
}

#[test]
fn at_awkward_prices_a_small_order_at_the_shown_price_always_trades() {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut world, mut traded) = (World::new(), 0);
    for round in 0..600 {
        let side = if rng.random() { Side::Buy } else { Side::Sell };
        let price = Rate::new(2_000_000_001 + 7 * rng.random_range(0..3), 100_000_000).unwrap();
        let size = rng.random_range(1_000_000..100_000_000);
        world.trade(1 + side as u8, LimitOrder { price, ..limit(side, size, 1) });

        let prices = world.engine.prices(MARKET);
        assert!(prices.bid.zip(prices.ask).is_none_or(|(bid, ask)| bid < ask), "round {round}");
        for (side, shown) in [(Side::Buy, prices.ask), (Side::Sell, prices.bid)] {
            let Some(price) = shown else { continue };
            let small = LimitOrder { price, ..limit(side, rng.random_range(501..900), 1) };
            let taker = world.trade(9, immediate(small));
            assert!(world.report(taker).filled > 0, "round {round}");
            traded += 1;
        }
    }
    assert!(traded > 600);
}

#[test]
fn a_market_named_the_other_way_round_is_the_same_book() {
    let mut world = World::new();
    let ask = world.trade(1, sell(100, 20));
    let turned = Market { base: MARKET.quote, quote: MARKET.base };
    let prices = world.engine.prices(turned);
    assert!((prices.bid, prices.ask) == (Rate::new(1, 20), None));

    // It spends 500 of the quote asset, at the resting price and not at its own limit.
    let taker = world.trade(2, turned_round(buy(0, 25), 500));
    assert_eq!((world.fills(ask), world.fills(taker)), (vec![(25, 500)], vec![(500, 25)]));
    assert_eq!(world.ending(taker), Some(Ending::Filled));

    let rests = world.trade(2, turned_round(buy(0, 25), 4000));
    assert_eq!((world.fills(rests), world.shown()), (vec![(1500, 75)], [Some(25), None]));
    let seller = world.trade(3, sell(40, 21));
    assert_eq!(world.fills(seller), [(40, 1000)]);
    assert_eq!(world.engine.markets(None).len(), 1);
}

#[test]
fn the_markets_are_listed_with_their_best_prices() {
    let mut world = World::new();
    let other = Market { base: Asset(3), quote: Asset(1) };
    world.trade(1, LimitOrder { market: other, ..buy(1, 7) });
    [sell(1, 10), buy(1, 9)].into_iter().for_each(|order| _ = world.trade(1, order));
    let listed = |after| -> Vec<_> {
        world
            .engine
            .markets(after)
            .iter()
            .map(|(market, it)| (*market, it.bid.unwrap().lot_value()))
            .collect()
    };
    assert_eq!(listed(None), [(MARKET, 9), (other, 7)]);
    assert_eq!(listed(Some(MARKET)), [(other, 7)]);
}

#[test]
fn a_higher_fee_ends_the_orders_that_cannot_pay_it_and_a_lower_one_is_charged() {
    let mut world = World::new();
    let market = Market { base: Asset::FEE, ..MARKET };
    let maker = world.trade(1, LimitOrder { market, ..buy(100_000, 3) });
    let set_fee = |world: &mut World, units| {
        world.rules.fee = Fee::new(units).unwrap();
        let status = OperatorStatus { height: 1, accepting: true, fee: world.rules.fee };
        world.apply(Command::Status(status)).unwrap();
    };
    set_fee(&mut world, 4);
    (0..2).for_each(|_| _ = world.trade(2, immediate(LimitOrder { market, ..sell(50_000, 3) })));
    let fills = world.engine.fills(&maker, 0).unwrap();
    assert_eq!(fills.iter().map(|fill| fill.fee.units()).collect::<Vec<_>>(), [2, 2]);

    let short = world.trade(1, sell(5, 10));
    set_fee(&mut world, 1000);
    assert_eq!((world.ending(short), world.shown()), (Some(Ending::FeeRaised), [None; 2]));
    let stale = world.sign(1, sell(5, 10), 1);
    assert_eq!(world.hand_in(1, stale).err(), Some(Rejection::FeeRaised));
}
