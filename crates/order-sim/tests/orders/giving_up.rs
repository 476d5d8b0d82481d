//! A folder that gives a call up ends nothing that its owner has not cancelled.

use veil_desk::{Failure, Input, Limit, Outcome, Placement, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Decline, OperatorCommand, Rules};
use veil_order_sim::World;
use veil_order_sim::show_outcome;
use veil_order_sim::wishes::*;

use super::scene::*;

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

#[test]
fn a_refusal_that_passes_stays_one_whenever_its_program_is_killed() {
    let mut unsaved = 0;
    for steps in 0..60 {
        let (mut world, alice, _) = scene();
        world.refuse_trades(true);
        let ask = Wish::Place(limit(Sell, 1, 2000));
        world.call(alice, "ask", ask.clone());
        (0..steps).for_each(|_| world.step());
        let synced = world.copy_folder(alice);
        world.crash(synced);
        world.crash(alice);
        world.run(ms(100));
        world.start(synced);
        let reason = refusal(&world.ask(synced, "ask", ask).outcome);
        assert!(reason.retry_after_ms().is_some(), "after {steps} steps: {reason}");
        unsaved += usize::from(reason == Failure::Abandoned);
    }
    assert!(unsaved > 0, "no kill lost the reason");
}

#[test]
fn a_folder_with_no_record_tells_a_refusal_that_passes_from_a_cancel() {
    for pause in [0, 70_000] {
        let (mut world, alice, _) = scene();
        let copy = world.copy_folder(alice);
        let ask = Wish::Place(limit(Sell, 1, 2000));
        world.refuse_trades(true);
        refusal(&world.ask(alice, "refused", ask.clone()).outcome);
        world.refuse_trades(false);
        let order = world.order_id(alice, "cancelled");
        done(&world.ask(alice, "cancel", Wish::Cancel { order, is_hard: false }).outcome);
        world.run(ms(pause));

        let again = world.ask(copy, "refused", ask.clone());
        assert_eq!((refusal(&again.outcome), again.is_repeat), (Failure::Abandoned, true));
        assert_eq!(refusal(&world.ask(copy, "cancelled", ask).outcome), Decline::Cancelled.into());
        place(&mut world, copy, "new", limit(Sell, 1, 2000));
    }
}

#[test]
fn a_folder_with_no_record_tells_a_lasting_refusal_from_a_cancel() {
    let mut world = World::at_level(1, 1, 2);
    let alice = world.trader(&FUNDS);
    let copy = world.copy_folder(alice);
    let ask = Wish::Place(limit(Sell, 1000, 2000));
    assert_eq!(refusal(&world.ask(alice, "ask", ask.clone()).outcome), Failure::NoFunds);
    let reason = refusal(&world.ask(copy, "ask", ask).outcome);
    assert_ne!(reason, Decline::Cancelled.into(), "nobody has cancelled it");
    assert_eq!((&reason, reason.retry_after_ms()), (&Failure::unrecorded(), None));
}

#[test]
fn an_order_that_was_refused_is_not_shown_with_the_cause_of_a_cancel() {
    let (mut world, alice, _) = scene();
    let at_market = Placement { limit: Limit::Slippage(1000), ..immediate(Sell, 1, 1) };
    assert_eq!(refusal(&world.ask(alice, "ask", Wish::Place(at_market)).outcome), Failure::NoPrice);
    let shown = world.desk(alice).order(world.order_id(alice, "ask")).unwrap();
    assert_eq!(shown.status, Status::Ended(Some(Cause::Unfillable)));
}

/// The bid comes at each step before the replacement, so that its desk has seen it or has not.
#[test]
fn a_crash_during_a_replacement_that_crosses_leaves_the_old_order_or_trades_the_new_one() {
    for (lead, steps) in (0..8).flat_map(|lead| (0..40).map(move |steps| (3 * lead, 3 * steps))) {
        let (mut world, alice, bob) = scene();
        let old = place(&mut world, alice, "old", limit(Sell, 1, 2100));
        world.run(ms(100));
        world.call(bob, "bid", Wish::Place(limit(Buy, 1, 2000)));
        (0..lead).for_each(|_| world.step());
        let replace = Wish::Replace { order: old.id, price: Some(price(2000)), size: None };
        world.call(alice, "reprice", replace.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.run(ms(100));
        world.start(alice);
        let again = world.ask(alice, "reprice", replace);
        world.run(ms(1000));
        assert_eq!(world.trades(), 1, "at {lead} and {steps}: {}", show_outcome(&again.outcome));
    }
}

/// The bid meets an ask that it was not shown, so it needs a second row that pays fees.
#[test]
fn an_order_whose_program_is_killed_between_two_rows_does_not_count_as_cancelled() {
    let mut left = 0;
    for steps in 0..100 {
        let (mut world, alice, bob) = scene();
        let bid = Wish::Place(limit(Buy, 1, 2000));
        world.call(bob, "ask", Wish::Place(limit(Sell, 1, 2000)));
        world.run(ms(1));
        world.call(alice, "bid", bid.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(alice);
        world.run(ms(100));
        world.start(alice);
        let again = world.ask(alice, "bid", bid);
        let order = done(&again.outcome);
        let was_left = again.is_repeat && order.was_left_before_taking();
        let shown = show_outcome(&again.outcome);
        assert!(order.status == FILLED || was_left, "after {steps} steps: {shown}");
        assert_eq!(world.trades(), usize::from(!was_left));
        left += usize::from(was_left);
    }
    assert!(left > 0, "no kill fell between the rows");
}
