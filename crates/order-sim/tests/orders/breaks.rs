//! Nothing that was cancelled comes back after a restore that nobody notices.

use veil_desk::{Effect, Outcome, Status, Wish};
use veil_market::Decline;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::{cancel, immediate, limit, quote, set};
use veil_order_sim::{Device, World};

use crate::scene::*;

const CANCEL_ALL: Wish = Wish::Sweep { market: None, is_hard: false };

/// Two devices of one trader, and another trader.
fn two_devices() -> (World, [Device; 2], Device) {
    let mut world = World::at_level(1, 1, 3);
    let (laptop, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    let phone = world.restore_phrase(laptop);
    world.run(ms(600));
    (world, [laptop, phone], bob)
}

#[test]
fn only_the_order_that_its_owner_names_trades_again() {
    let (mut world, [laptop, phone], bob) = two_devices();
    let [cheap, dear] =
        [2000, 2010].map(|at| place(&mut world, laptop, &at.to_string(), limit(Sell, 1, at)));
    world.cut_power();
    world.run(ms(1500));
    let resumed = world.ask(phone, "resume", Wish::Resume(vec![dear.id])).outcome;
    assert!(resumed == Outcome::Done(Effect::Nothing));
    world.run(ms(1500));
    let statuses = [&cheap, &dear].map(|order| status(&world, laptop, order));
    assert_eq!(statuses, [Status::Suspended, Status::Open]);

    // A repeat of the call is no new word.
    world.cut_power();
    world.run(ms(1500));
    assert!(world.ask(phone, "resume", Wish::Resume(vec![dear.id])).outcome == resumed);
    assert_eq!(place(&mut world, bob, "early", immediate(Buy, 2, 2010)).traded.fills, 0);
    world.ask(laptop, "again", Wish::Resume(vec![dear.id]));
    assert_eq!(place(&mut world, bob, "late", immediate(Buy, 2, 2010)).traded.fills, 1);
    assert_eq!(status(&world, laptop, &cheap), Status::Suspended);
    world.settle();
}

#[test]
fn a_resume_that_waited_through_a_restore_does_not_outlive_the_cancel_that_was_lost() {
    let (mut world, [laptop, phone], bob) = two_devices();
    let order = place(&mut world, laptop, "ask", limit(Sell, 1, 2000));
    world.cut_power();
    world.run(ms(1500));
    world.back_up();
    world.set_online(laptop, false);
    world.run(ms(6000));
    let waiting = world.call(laptop, "resume", Wish::Resume(vec![order.id]));
    world.run(ms(500));
    done(&world.ask(phone, "cancel", cancel(order.id)).outcome);
    world.crash(phone);
    world.restore();
    world.set_online(laptop, true);
    assert!(world.wait(waiting).outcome == Outcome::Unknown);
    world.run(ms(1500));
    assert_eq!(place(&mut world, bob, "take", immediate(Buy, 1, 2000)).traded.fills, 0);
    assert_eq!(status(&world, laptop, &order), Status::Suspended);
}

#[test]
fn a_call_to_a_desk_that_was_long_cut_off_does_not_outlive_the_sweep_that_was_lost() {
    let (mut world, [laptop, phone], _) = two_devices();
    world.back_up();
    world.set_online(laptop, false);
    world.run(ms(6000));
    let waiting = world.call(laptop, "ask", Wish::Place(limit(Sell, 1, 2000)));
    world.run(ms(500));
    swept(world.ask(phone, "all", CANCEL_ALL));
    world.restore();
    world.set_online(laptop, true);
    assert_eq!(failure(&world.wait(waiting).outcome), Decline::OtherEra.into());
    world.settle();
    assert!(world.open_orders(laptop).is_empty());
}

#[test]
fn a_setting_that_waited_through_a_restore_does_not_revive_the_quote_that_was_swept() {
    // The quote's row allows the first price, and not the second.
    for (at, is_restored) in [(2010, false), (2010, true), (1500, true)] {
        let (mut world, [laptop, phone], bob) = two_devices();
        done(&parts(world.ask(laptop, "first", set([("ask", Some(quote(Sell, 1, 2000)))])))[0]);
        world.back_up();
        world.set_online(laptop, false);
        world.run(ms(6000));
        let waiting = world.call(laptop, "second", set([("ask", Some(quote(Sell, 1, at)))]));
        world.run(ms(500));
        swept(world.ask(phone, "all", CANCEL_ALL));
        world.crash(phone);
        if is_restored {
            world.restore();
        }
        world.set_online(laptop, true);
        world.wait(waiting);
        world.run(ms(1500));
        let taken = place(&mut world, bob, "early", immediate(Buy, 1, 2010));
        assert_eq!(taken.traded.fills, 0, "{at}, {is_restored}");

        done(&parts(world.ask(laptop, "third", set([("ask", Some(quote(Sell, 1, at)))])))[0]);
        assert_eq!(place(&mut world, bob, "late", immediate(Buy, 1, 2010)).traded.fills, 1);
    }
}

#[test]
fn a_desk_follows_a_restore_that_takes_the_clock_back_whether_or_not_it_was_running() {
    for is_running in [true, false] {
        let (mut world, [laptop, phone], bob) = two_devices();
        world.crash(phone);
        let [kept, cancelled] =
            [2000, 2010].map(|at| place(&mut world, laptop, &at.to_string(), limit(Sell, 1, at)));
        world.back_up();
        world.step_clocks(300);
        world.run(ms(1500));
        let lost = place(&mut world, laptop, "lost", limit(Sell, 1, 2020));
        done(&world.ask(laptop, "cancel", cancel(cancelled.id)).outcome);
        swept(world.ask(bob, "all", CANCEL_ALL));
        world.run(ms(1500));
        if !is_running {
            world.crash(laptop);
        }
        world.step_clocks(-300);
        world.restore();
        if !is_running {
            world.start(laptop);
        }
        world.run(ms(2000));
        assert_eq!(status(&world, laptop, &kept), Status::Suspended);
        assert!(matches!(status(&world, laptop, &lost), Status::Ended(_)));
        assert_eq!(Vec::from_iter(world.open_orders(laptop).into_keys()), [kept.id]);
        let id = world.dated_id("new", 0);
        assert_eq!(place(&mut world, laptop, &id, limit(Sell, 1, 1990)).status, Status::Open);
        assert_eq!(place(&mut world, bob, "take", immediate(Buy, 2, 2020)).traded.fills, 1);
    }
}
