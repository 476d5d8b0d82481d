use veil_api::exchange::Flaw;
use veil_protocol::Fill;

use super::*;

#[test]
fn the_best_price_goes_first_and_then_the_earliest_order() {
    for (side, worse, better, reach) in [(Side::Sell, 12, 11, 20), (Side::Buy, 11, 12, 5)] {
        let mut world = World::new();
        let [dear, early, late] =
            [worse, better, better].map(|at| world.trade(1, limit(side, 10, at)));
        let first = world.trade(2, limit(side.opposite(), 14, reach));
        let better = better as u64;
        assert_eq!(world.fills(first), [(10, 10 * better), (4, 4 * better)]);
        assert_eq!([early, late, dear].map(|key| world.report(key).filled), [10, 4, 0]);

        let second = world.trade(3, limit(side.opposite(), 20, reach));
        assert_eq!(world.fills(second), [(6, 6 * better), (10, 10 * worse as u64)]);
        assert_eq!((world.ending(dear), world.ending(second)), (Some(Ending::Filled), None));
    }
}

#[test]
fn orders_that_do_not_cross_rest_and_show_only_their_best_prices() {
    let mut world = World::new();
    for order in [buy(5, 8), buy(5, 9), sell(5, 11), sell(5, 10)] {
        world.trade(order.side as u8, order);
    }
    let prices = world.engine.prices(MARKET);
    assert!((prices.bid, prices.ask) == (Rate::new(9, 1), Rate::new(10, 1)));
    assert!(world.engine.prices(Market { base: Asset(3), quote: Asset(2) }).bid.is_none());
    assert_eq!(world.receipts, 0);
}

#[test]
fn one_order_fills_many_times_before_the_first_receipt() {
    let mut world = World::new();
    let maker = world.place(1, sell(80, 10));
    let takers: Vec<_> = (0..9).map(|_| world.place(2, buy(10, 10))).collect();
    assert_eq!(world.sent.len(), 8);
    world.settle();
    assert_eq!(world.fills(maker), [(10, 100); 8]);
    assert_eq!(world.ending(takers[8]), None);
}

#[test]
fn an_immediate_order_never_rests_and_a_post_only_order_never_takes() {
    let mut world = World::new();
    let maker = world.trade(1, sell(10, 10));
    let [taking, resting] =
        [10, 9].map(|price| world.trade(2, LimitOrder { kind: Kind::PostOnly, ..buy(5, price) }));
    assert_eq!((world.ending(taking), world.ending(resting)), (Some(Ending::WouldTake), None));
    assert_eq!(world.fills(maker), []);

    let immediate = world.trade(3, LimitOrder { kind: Kind::ImmediateOrCancel, ..buy(15, 10) });
    assert_eq!(world.fills(immediate), [(10, 100)]);
    assert_eq!(world.ending(immediate), Some(Ending::Unmatched));
}

#[test]
fn an_order_stops_at_its_traders_own() {
    let mut world = World::new();
    let [other, own, behind] =
        [(2, 9), (1, 10), (2, 10)].map(|(who, at)| world.trade(who, sell(5, at)));
    let taker = world.trade(1, buy(20, 10));
    assert_eq!(world.ending(taker), Some(Ending::SelfTrade));
    assert_eq!([taker, other, own, behind].map(|key| world.report(key).filled), [5, 5, 0, 0]);
}

#[test]
fn a_cancel_waits_for_the_fill_under_way_and_allows_no_other() {
    let mut world = World::new();
    let maker = world.place(1, sell(10, 10));
    world.place(2, buy(4, 10));
    world.apply(Command::Cancel(maker)).unwrap();
    assert!(world.engine.report(&maker).is_none());
    world.trade(2, buy(4, 10));
    assert_eq!((world.ending(maker), world.fills(maker)), (Some(Ending::Cancelled), vec![(4, 40)]));
}

#[test]
fn a_replacement_keeps_its_place_only_if_it_asks_for_no_more() {
    for (size, keeps) in [(6, true), (11, false)] {
        let mut world = World::new();
        let (old, other) = (world.trade(1, sell(10, 10)), world.trade(2, sell(10, 10)));
        let chain =
            sign_chain(&seed(1), &world.rollup, &world.notes[0], sell(size, 10), 4).unwrap();
        let placement = Placement { id: OrderId(99), replaces: None, chain };
        assert_eq!(world.hand_in(1, placement.clone()).err(), Some(Rejection::NoteInUse));
        let placement = Placement { replaces: Some(old.id), ..placement };
        assert_eq!(world.hand_in(2, placement.clone()).err(), Some(Rejection::Overtaken));
        let new = world.hand_in(1, placement).unwrap();

        world.trade(3, buy(1, 10));
        assert_eq!(world.ending(old), Some(Ending::Replaced));
        assert_eq!([new, other].map(|key| world.report(key).fills == 1), [keeps, !keeps]);
    }
}

#[test]
fn a_placement_sent_twice_counts_once() {
    let mut world = World::new();
    let (maker, placement) = (world.trade(1, sell(10, 10)), world.sign(2, buy(4, 10), 2));
    for _ in 0..2 {
        world.hand_in(2, placement.clone()).unwrap();
        world.settle();
    }
    assert_eq!(world.fills(maker), [(4, 40)]);
}

#[test]
fn a_fraction_of_a_unit_never_stops_equal_orders_or_breaks_a_limit() {
    let price = Rate::new(234_567, 10_000).unwrap();
    let order = |side, size| LimitOrder { price, ..limit(side, size, 1) };
    for side in [Side::Buy, Side::Sell] {
        let mut world = World::new();
        let maker = world.trade(1, order(side, 765_432_101));
        world.trade(2, order(side.opposite(), 765_432_101));
        assert_eq!(world.fills(maker), [(765_432_101, price.value(765_432_101, side) as u64)]);

        let maker = world.trade(1, order(side, 100_000_007));
        for size in [33_333_333, 33_333_331, 50_000_001] {
            world.trade(2, order(side.opposite(), size));
        }
        assert!(matches!(world.ending(maker), Some(Ending::Filled | Ending::Dust)));
        for (size, value) in world.fills(maker) {
            assert!(price.value(size, Side::Buy).abs_diff(value.into()) <= 1);
        }
    }
    assert_eq!(order(Side::Buy, 3).total(), Err(Flaw::Fractional));
}

#[test]
fn the_fee_token_trades_like_any_other_although_it_pays_for_each_fill() {
    for (base, quote) in [(Asset::FEE, MARKET.quote), (MARKET.base, Asset::FEE)] {
        for side in [Side::Buy, Side::Sell] {
            let order =
                |side, size| LimitOrder { market: Market { base, quote }, ..limit(side, size, 3) };
            let mut world = World::new();
            let maker = world.trade(1, order(side, 1001));
            (0..9).for_each(|_| _ = world.trade(2, order(side.opposite(), 125)));
            assert_eq!(world.ending(maker), Some(Ending::Filled));
        }
    }
}

#[test]
fn the_signed_chain_holds_an_exchange_to_the_price_and_the_size() {
    let mut world = World::new();
    let fee = world.rollup.genesis().fee;
    let chain = world.sign(1, sell(100, 10), 4).chain;
    let try_link = |link, balances: &Balances, give, get| {
        let fill = Fill { give, get, fee: world.rollup.maker_fee() };
        chain.signed(link, fee).unwrap().order.terms.fill(balances, fill).map(|(_, after)| after)
    };
    assert_eq!(try_link(0, &chain.balances, 60, 599), Err(Breach::WorsePrice));
    let after = try_link(0, &chain.balances, 60, 600).unwrap();
    assert_eq!(try_link(1, &after, 41, 410), Err(Breach::Overfilled));
    let after = try_link(1, &after, 40, 400).unwrap();
    assert_eq!(try_link(2, &after, 0, 0), Err(Breach::Underfilled));
}
