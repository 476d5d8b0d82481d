//! Moving an order within its signed limit.

use veil_api::exchange::Repricing;
use veil_protocol::Unavailable;

use super::*;

fn rate(price: u128) -> Rate {
    Rate::new(price, 1).unwrap()
}

impl World {
    pub(super) fn reprice(
        &mut self,
        key: OrderKey,
        revision: u64,
        price: Rate,
    ) -> Result<(), Rejection> {
        let repricing = Repricing { id: key.id, revision, price };
        self.take_step(key.trader, None, Step::Reprice(repricing))
    }

    fn show(&mut self, trader: u8, order: LimitOrder, price: u128) -> Result<OrderKey, Rejection> {
        let (placement, shown) = (self.sign(trader, order, 4), Some(rate(price)));
        self.hand_in_with(trader, placement, Conditions { shown, ..Conditions::default() })
    }
}

#[test]
fn an_order_trades_at_the_price_that_it_shows_and_never_beyond_the_one_that_it_signed() {
    let mut world = World::new();
    assert_eq!(world.show(1, sell(10, 100), 99).err(), Some(Rejection::BeyondLimit));
    let (ask, bid) = (world.show(1, sell(10, 90), 110).unwrap(), world.show(1, buy(10, 105), 95));
    let bid = bid.unwrap();
    assert_eq!(world.shown(), [Some(95), Some(110)]);
    world.trade(2, buy(1, 200));
    world.reprice(ask, 1, rate(120)).unwrap();
    world.reprice(bid, 1, rate(105)).unwrap();
    world.trade(2, buy(2, 200));
    world.trade(2, sell(3, 1));
    assert_eq!([world.fills(ask), world.fills(bid)], [vec![(1, 110), (2, 240)], vec![(3, 315)]]);

    assert_eq!(world.reprice(ask, 2, rate(89)), Err(Rejection::BeyondLimit));
    assert_eq!(world.reprice(bid, 2, rate(106)), Err(Rejection::BeyondLimit));
    assert_eq!(world.reprice(ask, 2, rate(105)), Err(Rejection::WouldTake));
    assert_eq!(world.shown(), [Some(105), Some(120)]);
    assert!(world.report(ask).order.price == rate(120));
}

#[test]
fn a_repricing_goes_to_the_back_and_a_late_or_repeated_one_changes_nothing() {
    let mut world = World::new();
    let (first, second) = (world.trade(1, sell(10, 100)), world.trade(2, sell(10, 101)));
    for (revision, price) in [(2, 101), (1, 100), (2, 100)] {
        world.reprice(first, revision, rate(price)).unwrap();
    }
    world.reprice(second, 1, rate(101)).unwrap();
    world.trade(3, buy(4, 101));
    assert_eq!([world.fills(first), world.fills(second)], [vec![], vec![(4, 404)]]);

    let stranger = OrderKey { trader: second.trader, ..first };
    assert_eq!(world.reprice(stranger, 9, rate(200)), Err(Rejection::Overtaken));
    world.apply(Command::Cancel(first)).unwrap();
    assert_eq!(world.reprice(first, 9, rate(200)), Err(Rejection::Overtaken));
    assert_eq!(world.reprice(first, 2, rate(101)), Ok(()), "it was made before the end");
}

#[test]
fn a_match_under_way_keeps_its_price_and_a_refused_one_meets_the_new_price() {
    let mut world = World::new();
    let maker = world.trade(1, sell(10, 100));
    world.place(2, buy(1, 100));
    world.reprice(maker, 1, rate(110)).unwrap();
    world.settle();
    let taker = world.place(2, buy(1, 110));
    world.refuse_one(Unavailable::Overloaded.retry_after(Default::default()));
    world.reprice(maker, 2, rate(120)).unwrap();
    world.observe(1);
    world.settle();
    assert_eq!([world.fills(maker), world.fills(taker)], [vec![(1, 100)], vec![]]);
    assert_eq!(world.shown(), [Some(110), Some(120)]);
}

#[test]
fn a_renewal_keeps_the_shown_price_and_the_revision() {
    let mut world = World::new();
    let maker = world.trade_with(1, sell(10, 100), 1);
    world.reprice(maker, 5, rate(110)).unwrap();
    world.trade(2, buy(1, 110));
    let mut renewal = |price| {
        let chain = world.sign(1, sell(9, price), 4).chain;
        world.renew(maker, Renewal { id: maker.id, after_fills: 1, chain })
    };
    assert_eq!([renewal(111), renewal(100)], [Err(Rejection::OtherTerms), Ok(())]);
    world.reprice(maker, 4, rate(100)).unwrap();
    assert_eq!(world.shown(), [None, Some(110)]);
}

#[test]
fn a_brokers_order_may_take_from_its_own() {
    let mut world = World::new();
    let (maker, placement) = (world.trade(1, sell(10, 100)), world.sign(1, buy(4, 100), 1));
    let conditions = Conditions { self_trade: true, ..Conditions::default() };
    world.hand_in_with(1, placement, conditions).unwrap();
    world.settle();
    assert_eq!(world.fills(maker), [(4, 400)]);
}

#[test]
fn a_repricing_of_the_whole_order_is_rejected_from_its_first_match_on() {
    let mut world = World::new();
    let ask = world.trade(1, sell(10, 100));
    let reprice = |world: &mut World, revision, price| {
        let repricing = Repricing { id: ask.id, revision, price: rate(price) };
        world.take_step(ask.trader, None, Step::RepriceWhole(repricing))
    };
    assert_eq!(reprice(&mut world, 1, 110), Ok(()));
    world.place(2, buy(9, 110));
    for _ in ["under way", "made"] {
        assert_eq!(reprice(&mut world, 1, 110), Ok(()));
        assert_eq!(reprice(&mut world, 2, 110), Err(Rejection::Overtaken));
        assert_eq!(reprice(&mut world, 3, 120), Err(Rejection::Overtaken));
        world.settle();
    }
    assert_eq!(world.shown(), [None, Some(110)]);
}
