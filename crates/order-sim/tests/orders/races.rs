//! Calls that race a fill, a cancel or another device, at each step in turn.

use veil_desk::{Failure, Outcome, Placement, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Decline};
use veil_order_sim::show_outcome;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_replacement_that_loses_to_the_last_fill_says_that_the_order_has_ended() {
    let mut lost = 0;
    // The second fill leaves only dust.
    for (taken, steps) in [UNIT, UNIT - 10].into_iter().flat_map(|it| (0..40).map(move |n| (it, n)))
    {
        let (mut world, alice, bob) = scene();
        let order = place(&mut world, alice, "ask", limit(Sell, 1, 2000)).id;
        world.call(bob, "take", Wish::Place(Placement { size: taken, ..immediate(Buy, 1, 2000) }));
        (0..steps).for_each(|_| world.step());
        let wish = Wish::Replace { order, price: Some(price(2100)), size: None };
        if let Outcome::Refused(why) | Outcome::Failed(why) = world.ask(alice, "up", wish).outcome {
            let ended = [Failure::NothingToReplace, Decline::NothingToReplace.into()];
            assert!(ended.contains(&why), "after {steps} steps: {why:?}");
            lost += 1;
        }
    }
    assert!(lost > 0);
}

#[test]
fn a_replacement_that_races_a_cancel_of_the_old_order_is_open_if_it_is_done() {
    for (is_own, gap) in [false, true].into_iter().flat_map(|it| (-20..20).map(move |n| (it, n))) {
        let (mut world, alice, _) = scene();
        let phone = if is_own { alice } else { world.restore_phrase(alice) };
        let order = place(&mut world, alice, "ask", limit(Sell, 1, 2000)).id;
        world.run(ms(500));
        let mut calls = [
            (alice, "up", Wish::Replace { order, price: Some(price(2100)), size: None }),
            (phone, "cancel", cancel(order)),
        ];
        calls.rotate_left(usize::from(gap < 0));
        let mut calls = calls.map(|(device, id, wish)| {
            let call = world.call(device, id, wish);
            (0..i32::abs(gap)).for_each(|_| world.step());
            call
        });
        calls.rotate_left(usize::from(gap < 0));
        let [replaced, cancelled] = calls.map(|call| world.wait(call).outcome);
        world.run(ms(500));
        let is_done = matches!(replaced, Outcome::Done(_));
        assert_eq!(
            world.open_orders(alice).len(),
            usize::from(is_done),
            "{gap}: {}",
            show_outcome(&replaced)
        );
        let cause = if is_done { Cause::Replaced } else { Cause::Cancelled };
        assert_eq!(done(&cancelled).status, Status::Ended(Some(cause)), "{gap}");
    }
}

/// The wallet refuses an order that has ended with no fill, unless it knows that the order stood.
#[test]
fn another_folder_knows_that_a_stop_stood_before_it_met_its_owners_order() {
    for (pause, is_fresh) in [(0, false), (0, true), (200_000, false), (200_000, true)] {
        let (mut world, alice, bob) = scene();
        let running = world.restore_phrase(alice);
        let best = place(&mut world, bob, "best", limit(Buy, 1, 2000));
        place(&mut world, alice, "own bid", limit(Buy, 1, 1890));
        let stop = Placement { stop: Some(price(1900)), ..limit(Sell, 1, 1800) };
        let first = place(&mut world, alice, "stop", stop);
        world.ask(bob, "dip", cancel(best.id));
        world.run(ms(1000 + pause));
        assert_eq!(status(&world, alice, &first), Status::Ended(Some(Cause::SelfTrade)));
        let phone = if is_fresh { world.restore_phrase(alice) } else { running };
        assert!(place(&mut world, phone, "stop", stop).has_stood, "{pause} ms, fresh: {is_fresh}");
    }
}

/// A new leader holds the order up for a silent maker, and then restarts. Two folders race, and two repeat later.
#[test]
fn all_folders_agree_that_an_order_never_stood_if_it_met_its_owners_as_it_entered() {
    let (mut world, alice, bob) = scene();
    let [racing, watching] = [(); 2].map(|()| world.restore_phrase(alice));
    place(&mut world, alice, "own bid", limit(Buy, 1, 2000));
    world.ask(bob, "better bid", set([("bid", Some(quote(Buy, 1, 2010)))]));
    world.run(ms(1000));
    world.set_online(bob, false);
    let leader = world.leader(world.home(ETH_USDC));
    world.stop_member(leader);
    world.start_member(leader);
    let sale = Wish::Place(limit(Sell, 1, 1900));
    let calls = [alice, racing].map(|device| world.call(device, "sale", sale.clone()));
    world.run(ms(200));
    world.set_exchange_up(leader.exchange, false);
    world.run(ms(3000));
    assert_eq!(world.open_orders(alice).len(), 2, "the order was not held up");
    world.set_exchange_up(leader.exchange, true);
    let raced = calls.map(|call| world.wait(call));
    let fresh = world.restore_phrase(alice);
    world.run(ms(1000));
    let repeats = [watching, fresh].map(|device| world.ask(device, "sale", sale.clone()));
    let told = raced.iter().chain(&repeats).map(|answered| done(&answered.outcome));
    assert_eq!(
        Vec::from_iter(told.map(|order| (order.status, order.has_stood))),
        [(Status::Ended(Some(Cause::SelfTrade)), false); 4]
    );
    world.set_online(bob, true);
    world.settle();
}

/// The maker is signed in, but nothing that it says arrives in time.
#[test]
fn an_order_is_not_called_open_while_a_new_leader_holds_it_for_a_hung_maker() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "own bid", limit(Buy, 1, 2000));
    world.ask(bob, "better bid", set([("bid", Some(quote(Buy, 1, 2010)))]));
    world.run(ms(1000));
    world.set_distance(bob, ms(10_000));
    let leader = world.leader(world.home(ETH_USDC));
    world.stop_member(leader);
    world.start_member(leader);
    world.run(ms(300));
    let sale = world.call(alice, "sale", Wish::Place(limit(Sell, 1, 1900)));
    world.run(ms(2000));
    assert_eq!(world.open_orders(alice).len(), 2, "the order was not held up");
    let sale = done(&world.wait(sale).outcome);
    assert_eq!((sale.status, sale.has_stood), (Status::Ended(Some(Cause::SelfTrade)), false));
}

#[test]
fn a_second_device_that_starts_during_a_fill_agrees_on_what_is_available() {
    for steps in 0..30 {
        let (mut world, alice, bob) = scene();
        place(&mut world, alice, "bid", limit(Buy, 10, 2000));
        place(&mut world, bob, "first", immediate(Sell, 1, 2000));
        world.run(ms(1500));
        // It frees the proceeds, so that the order goes on as a second row.
        place(&mut world, alice, "all", limit(Sell, 101, 3000));
        let fill = world.call(bob, "second", Wish::Place(immediate(Sell, 1, 2000)));
        (0..steps).for_each(|_| world.step());
        let phone = world.restore_phrase(alice);
        world.wait(fill);
        world.run(ms(2000));
        let [own, other] = [alice, phone].map(|device| world.desk(device).balance(USDC));
        assert_eq!(own.available, other.available, "after {steps} steps");
        assert_eq!(available(&world, phone, ETH), 1, "after {steps} steps");
    }
}
