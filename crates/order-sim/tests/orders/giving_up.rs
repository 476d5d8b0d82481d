//! A folder that gives a call up ends nothing that its owner has not cancelled.

use veil_desk::{Input, Outcome, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{OperatorCommand, Rules};
use veil_order_sim::wishes::*;

use crate::scene::*;

#[test]
fn an_order_that_stayed_unknown_leaves_the_one_that_a_standby_has_placed_under_its_id() {
    for restarts in [false, true] {
        let (mut world, alice, _) = scene();
        let standby = world.restore_phrase(alice);
        world.run(ms(200));
        world.set_online(alice, false);
        let ask = limit(Sell, 1, 2000);
        assert!(world.ask(alice, "ask", Wish::Place(ask)).outcome == Outcome::Unknown);
        let placed = place(&mut world, standby, "ask", ask);
        if restarts {
            world.crash(alice);
            world.start(alice);
        }
        world.set_online(alice, true);
        world.run(ms(3000));
        assert!(world.open_orders(alice).into_keys().eq([placed.id]));
        assert_eq!(place(&mut world, alice, "ask", ask).id, placed.id);
        world.settle();
    }
}

#[test]
fn a_folder_that_sees_too_few_funds_ends_no_order_that_another_has_just_opened() {
    let mut opened = 0;
    for head_start in 0..60 {
        let (mut world, alice, _) = scene();
        let poor = world.restore_phrase(alice);
        world.run(ms(200));
        let names = world.desk(poor).notes().map(|(held, _)| held.note.head.posted_key());
        for name in Vec::from_iter(names) {
            world.input(poor, Input::Exited(name));
        }
        let ask = Wish::Place(limit(Sell, 1, 2000));
        let first = world.call(poor, "ask", ask.clone());
        world.run(ms(head_start) / 5);
        let second = world.call(alice, "ask", ask);
        let outcomes = [first, second].map(|call| world.wait(call).outcome);
        world.run(ms(500));
        let is_open = !world.open_orders(alice).is_empty();
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Refused(_)) != is_open));
        opened += usize::from(is_open);
    }
    assert!((1..60).contains(&opened), "one folder won all the races");
}

#[test]
fn a_guard_that_a_halt_refuses_ends_no_order_even_when_its_program_dies_later() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "halted", limit(Sell, 1, 2000));
    let elsewhere = veil_desk::Placement { market: BTC_USDC, ..limit(Buy, 1, 100) };
    place(&mut world, alice, "elsewhere", elsewhere);
    world.operate(OperatorCommand::Rules(Rules { halted: true, ..Rules::usual(ETH_USDC, [6, 6]) }));
    world.run(ms(200));
    world.input(alice, Input::Guard(true));
    world.run(ms(3000));
    assert!(!world.desk(alice).is_guarded());
    world.input(alice, Input::WithdrawGuard);
    world.run(ms(200));
    place(&mut world, alice, "later", elsewhere);
    world.crash(alice);
    world.run(ms(9000));
    assert_eq!(world.open_orders(alice).len(), 3);
    world.settle();
}
