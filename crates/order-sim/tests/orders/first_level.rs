//! A table that release 0.5.0 began is at the first format level until its log raises it.

use veil_market::Side::{Buy, Sell};
use veil_order_sim::World;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn rows_of_the_first_level_keep_their_priority_and_can_be_cancelled_after_a_raise() {
    let mut world = World::at_level(1, 1, 1);
    let [alice, bob, carol] = [(); 3].map(|()| world.trader(&FUNDS));
    let early = place(&mut world, alice, "early", limit(Sell, 1, 2000));
    let far = place(&mut world, alice, "far", limit(Sell, 1, 2100));
    world.raise_level(super::LEVEL);
    let late = place(&mut world, bob, "late", limit(Sell, 1, 2000));
    assert_eq!(place(&mut world, carol, "buy", immediate(Buy, 1, 2000)).status, FILLED);
    world.ask(alice, "cancel", cancel(far.id));
    world.run(ms(1000));
    assert_eq!([&early, &far].map(|order| status(&world, alice, order)), [FILLED, CANCELLED]);
    assert_eq!(status(&world, bob, &late), veil_desk::Status::Open);
    world.settle();
}
