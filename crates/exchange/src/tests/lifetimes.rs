//! The ways in which an order ends without trading.

use super::*;

const NOON: u64 = 1_800_000_000_000;

fn trader(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

impl World {
    fn place_for(&mut self, lifetime_ms: u64) -> OrderKey {
        let placement = self.sign(1, sell(5, 10), 4);
        let conditions = Conditions { lifetime_ms: Some(lifetime_ms), ..Default::default() };
        self.hand_in_with(1, placement, conditions).unwrap()
    }
}

#[test]
fn an_order_is_good_until_its_expiry() {
    let mut world = World::new();
    let order = world.trade(1, sell(5, 10));
    for (height, ending) in [(EXPIRY, None), (EXPIRY + 1, Some(Ending::Expired))] {
        world.observe(height);
        assert_eq!(world.ending(order), ending);
    }
    let late = world.sign(2, buy(5, 10), 1);
    assert_eq!(world.hand_in(2, late).err(), Some(Rejection::Expired));
}

#[test]
fn an_order_ends_by_the_clock_while_the_ledger_stands_still() {
    let mut world = World::new();
    world.engine.pass_time(NOON);
    world.observe(EXPIRY - 4);
    let (timed, plain) = (world.place_for(100), world.trade(1, sell(5, 11)));
    let five_blocks = 5 * u64::from(world.rollup.genesis().ledger.block_time_ms);
    for (order, lifetime) in [(timed, 100), (plain, five_blocks)] {
        world.engine.pass_time(NOON + lifetime - 1);
        assert!(world.ending(order).is_none() && world.engine.is_due(lifetime));
        world.engine.pass_time(NOON + lifetime);
        assert_eq!(world.ending(order), Some(Ending::Expired));
    }
    let late = world.trade(2, buy(5, 20));
    assert_eq!(world.fills(late), []);
}

#[test]
fn a_clock_that_is_set_back_makes_no_order_live_longer() {
    let mut world = World::new();
    world.engine.pass_time(NOON);
    let order = world.place_for(1000);
    world.engine.pass_time(NOON + 600);
    world.engine.pass_time(5);
    assert_eq!(world.ending(order), None);
    world.engine.pass_time(405);
    assert_eq!(world.ending(order), Some(Ending::Expired));
}

#[test]
fn a_leaders_time_of_day_ends_no_order_while_it_measures_the_time() {
    let mut world = World::new();
    world.engine.set_time(0, NOON);
    let order = world.place_for(1000);
    world.engine.set_time(999, NOON + 7_200_000);
    assert_eq!(world.ending(order), None);
    world.engine.set_time(1000, NOON);
    assert_eq!(world.ending(order), Some(Ending::Expired));
}

#[test]
fn a_replacement_ends_when_the_old_order_would_have() {
    let mut world = World::new();
    let old = world.place_for(1000);
    world.engine.set_time(900, NOON);
    let placement = Placement { replaces: Some(old.id), ..world.sign(1, sell(5, 11), 4) };
    let conditions = Conditions { replaced_after: Some(0), ..Default::default() };
    let new = world.hand_in_with(1, placement, conditions).unwrap();
    assert_eq!([999, 1000].map(|now| world.engine.is_due(now)), [false, true]);
    world.engine.set_time(1000, NOON);
    assert_eq!(world.ending(new), Some(Ending::Expired));
}

#[test]
fn cancelling_all_ends_one_traders_orders_in_one_market_or_in_all() {
    let mut world = World::new();
    let market = Market { base: Asset(3), ..MARKET };
    let orders = [(1, sell(5, 10)), (1, LimitOrder { market, ..sell(5, 10) }), (2, sell(5, 10))];
    let [here, there, others] = orders.map(|(trader, order)| world.trade(trader, order));
    world.place(3, buy(2, 10));
    let mut cancel =
        |market| world.apply(Command::CancelAll { trader: trader(1), market }).unwrap();
    let cancelled = [cancel(Some(MARKET)), cancel(None), cancel(None)];
    assert_eq!(cancelled, [vec![here.id], vec![there.id], vec![]]);
    world.settle();
    assert_eq!((world.ending(here), world.fills(here)), (Some(Ending::Cancelled), vec![(2, 20)]));
    assert_eq!(world.ending(others), None);
}

#[test]
fn a_silent_traders_orders_are_cancelled_unless_its_timer_is_pushed_back_or_stopped() {
    let mut world = World::new();
    world.engine.pass_time(NOON);
    let orders = [1, 2, 3].map(|number| world.trade(number, sell(5, 10)));
    let set = |world: &mut World, number, ms| {
        world.apply(Command::CancelAfter { trader: trader(number), ms }).unwrap()
    };
    (1..=3).for_each(|number| _ = set(&mut world, number, Some(100)));
    world.engine.pass_time(NOON + 60);
    set(&mut world, 2, Some(100));
    set(&mut world, 3, None);
    for (ms, open) in [(99, [true; 3]), (100, [false, true, true]), (160, [false, false, true])] {
        world.engine.pass_time(NOON + ms);
        assert_eq!(orders.map(|key| world.ending(key).is_none()), open);
    }
}

#[test]
fn an_order_that_arrives_after_its_cancel_or_its_resolution_is_barred() {
    for command in [Command::Cancel, Command::Resolve] {
        let mut world = World::new();
        let late = world.sign(1, sell(5, 10), 1);
        world.apply(command(OrderKey { trader: trader(1), id: late.id })).unwrap();
        assert_eq!(world.hand_in(1, late).err(), Some(Rejection::Barred));
    }
    let mut world = World::new();
    let open = world.trade(1, sell(5, 10));
    world.apply(Command::Resolve(open)).unwrap();
    assert_eq!(world.ending(open), None);
}

#[test]
fn a_former_keys_orders_pass_to_the_present_one_with_their_places_and_fills_and_only_once() {
    let mut world = World::new();
    let [filled, open, behind] = [1, 1, 2].map(|number| world.trade(number, sell(5, 10)));
    world.trade(3, buy(5, 10));
    world.place(3, buy(2, 10));
    world.apply(Command::Adopt { former: trader(1), trader: trader(7) }).unwrap();
    world.apply(Command::Adopt { former: trader(7), trader: trader(8) }).unwrap();
    world.trade(3, buy(1, 10));

    let [filled, moved] = [filled, open].map(|key| OrderKey { trader: trader(7), ..key });
    assert_eq!((world.fills(filled), world.fills(moved)), (vec![(5, 50)], vec![(2, 20), (1, 10)]));
    assert!(!world.engine.knows(&open) && world.fills(behind).is_empty());
    let cancelled = world.apply(Command::CancelAll { trader: trader(7), market: None });
    assert_eq!(cancelled, Ok(vec![open.id]));
}
