//! Orders whose notes no exchange sees. The world checks that each is sealed and masked.

use veil_desk::Wish;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::World;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_deposit_is_moved_before_its_first_trade_only_if_orders_are_plain() {
    for (level, moves) in [(2, 1), (3, 0)] {
        let mut world = World::at_level(1, 1, level);
        let [alice, bob] = [(); 2].map(|()| world.trader(&FUNDS));
        place(&mut world, alice, "ask", limit(Sell, 1, 2000));
        assert_eq!(place(&mut world, bob, "first", immediate(Buy, 1, 2000)).status, FILLED);
        assert_eq!(world.moves_of(bob), moves);
        world.settle();
    }
}

#[test]
fn a_hard_cancel_of_all_spends_a_deposit_on_which_another_folder_has_signed() {
    let (mut world, alice, _) = scene();
    let other = world.restore_phrase(alice);
    let name = world.desk(alice).notes().next().unwrap().0.note.head.posted_key();
    assert_eq!(place(&mut world, alice, "missed", immediate(Buy, 1, 1000)).traded.fills, 0);
    assert_eq!(world.moves(), 0);
    swept(world.ask(other, "hard", Wish::Sweep { market: None, is_hard: true }));
    assert!(world.desk(other).note(&name).is_none());
    assert_eq!(world.moves(), 1);
    world.settle();
}
