use std::num::NonZeroU64;

use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Decline, Event, Misfit, OrderId, Rules, Ticket};

use super::scene::{MARKET, Scene, rate, trader};

fn set_rules(scene: &mut Scene, change: impl FnOnce(&mut Rules)) {
    let mut rules = Rules::usual(MARKET, [0, 0]);
    change(&mut rules);
    scene.log.push(Event::Rules(rules));
    scene.publish();
}

#[test]
fn a_new_least_value_ends_an_order_only_at_its_next_fill() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.place(scene.taker(2, Buy, 1, 10));
    set_rules(&mut scene, |rules| rules.least = Some(100));
    scene.settle();
    assert_eq!((scene.cause(1), scene.prices()[1]), (None, Some(10)));
    scene.place(scene.taker(3, Buy, 1, 100));
    assert_eq!(scene.cause(1), Some(Cause::BelowLeast));
}

#[test]
fn a_new_tick_spares_a_quote_until_it_moves() {
    let mut scene = Scene::new();
    scene.place(scene.quote(1, Sell, 20, 5));
    scene.set(1, 1, 11, 4);
    set_rules(&mut scene, |rules| rules.tick = Some(rate(10)));
    scene.set(1, 2, 11, 4);
    assert_eq!(scene.stated(1), Some((2, Ok(()))));
    scene.elect(1);
    scene.set(1, 3, 11, 4);
    assert_eq!(scene.stated(1), Some((3, Ok(()))));
    scene.set(1, 4, 12, 4);
    assert_eq!(scene.stated(1), Some((4, Err(Misfit::Tick.into()))));
}

#[test]
fn the_lot_binds_a_new_amount_and_spares_what_fills_have_left() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 100, 10));
    scene.place(scene.taker(2, Buy, 3, 10));
    set_rules(&mut scene, |rules| rules.lot = NonZeroU64::new(10).unwrap());
    for (id, size) in [(10, 55), (20, 97)] {
        let new = scene.maker(id, Sell, size, 12);
        scene.place(Ticket { trader: trader(1), replaces: Some(OrderId(1)), ..new });
    }
    assert_eq!(scene.log.declined[&OrderId(10)], Decline::Misfit(Misfit::Lot));
    assert_eq!(scene.prices()[1], Some(12));
    scene.place(scene.quote(3, Sell, 20, 5));
    scene.set(3, 1, 11, 5);
    assert_eq!(scene.stated(3), Some((1, Err(Misfit::Lot.into()))));
}

#[test]
fn a_quote_that_has_traded_takes_only_whole_lots_on_top_of_its_fills() {
    let mut scene = Scene::new();
    scene.place(scene.quote(1, Sell, 200, 5));
    scene.set(1, 1, 11, 100);
    scene.place(scene.taker(2, Buy, 20, 11));
    scene.place(scene.quote(3, Sell, 200, 5));
    scene.set(3, 1, 10, 100);
    scene.place(scene.taker(4, Buy, 5, 10));
    set_rules(&mut scene, |rules| rules.lot = NonZeroU64::new(10).unwrap());
    let off_lot = Err(Misfit::Lot.into());
    let settings =
        [(1, 2, 55, off_lot), (1, 3, 50, Ok(())), (3, 2, 55, Ok(())), (3, 3, 57, off_lot)];
    for (id, revision, total, result) in settings {
        scene.set(id, revision, 12, total);
        assert_eq!(scene.stated(id), Some((revision, result)), "{total} for quote {id}");
    }
}
