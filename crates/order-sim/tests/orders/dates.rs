//! A request id with a date is never taken for a new one once the log has lost it.

use veil_desk::{Failure, Outcome, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::World;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_lost_id_places_nothing_and_a_new_one_works_right_after_the_break() {
    // The last clock is so far ahead that the break comes before its id's date, unless the call waits.
    for ahead_ms in [-3000, 0, 200, 4000] {
        let (mut world, alice, _) = scene();
        let phone = world.restore_phrase(alice);
        world.run(ms(5000));
        let earlier = world.dated_id("earlier", 0);
        place(&mut world, phone, &earlier, immediate(Buy, 1, 1));
        world.back_up();
        let (id, ask) = (world.dated_id("ask", ahead_ms), limit(Sell, 1, 2000));
        let order = place(&mut world, alice, &id, ask);
        world.set_online(phone, false);
        world.ask(alice, "cancel", cancel(order.id));
        world.crash(phone);
        world.set_sequencers_up(false);
        world.run(ms(250));
        world.restore();

        let tablet = world.restore_phrase(alice);
        let new = world.dated_id("new", 1);
        let again = world.ask(tablet, &id, Wish::Place(ask));
        assert_eq!(failure(&again.outcome), Failure::TooOld, "{ahead_ms} ms ahead");
        assert!(world.open_orders(alice).is_empty());
        // The backup has this one.
        let known = world.ask(tablet, &earlier, Wish::Place(immediate(Buy, 1, 1)));
        assert!(known.is_repeat && done(&known.outcome).traded.fills == 0);
        assert_eq!(place(&mut world, tablet, &new, ask).status, Status::Open);
    }
}

#[test]
fn at_the_second_level_a_lost_id_places_nothing_and_a_change_of_leader_loses_none() {
    let mut world = World::at_level(1, 1, 2);
    let alice = world.trader(&FUNDS);
    world.run(ms(5000));
    world.back_up();
    let (id, ask) = (world.dated_id("ask", 0), limit(Sell, 1, 2000));
    let order = place(&mut world, alice, &id, ask);
    world.ask(alice, "cancel", cancel(order.id));
    world.set_sequencers_up(false);
    world.run(ms(250));
    world.restore();
    let tablet = world.restore_phrase(alice);
    assert_eq!(failure(&world.ask(tablet, &id, Wish::Place(ask)).outcome), Failure::TooOld);
    assert!(world.open_orders(alice).is_empty());

    world.run(ms(500));
    let new = world.dated_id("new", 0);
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(1000));
    assert_eq!(place(&mut world, tablet, &new, ask).status, Status::Open);
}

#[test]
fn a_desk_that_runs_through_a_break_asks_for_the_horizon_again() {
    let (mut world, alice, _) = scene();
    let first = world.dated_id("first", 0);
    place(&mut world, alice, &first, limit(Sell, 1, 2000));
    let unsent = world.dated_id("unsent", 0);
    world.run(ms(500));
    world.cut_power();
    world.run(ms(500));
    let again = world.ask(alice, &unsent, Wish::Place(limit(Sell, 1, 2000)));
    assert_eq!(failure(&again.outcome), Failure::TooOld);
}

#[test]
fn an_id_that_has_traded_is_known_by_its_fills_however_old() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    let id = world.dated_id("sale", 0);
    place(&mut world, alice, &id, immediate(Sell, 1, 2000));
    world.forget_ids();
    world.cut_power();
    let phone = world.restore_phrase(alice);
    world.run(ms(500));
    assert_eq!(place(&mut world, phone, &id, immediate(Sell, 1, 2000)).traded.fills, 1);
}

#[test]
fn a_wrong_clock_places_nothing_and_leaves_the_id_unused() {
    let (mut world, alice, _) = scene();
    let ask = Wish::Place(limit(Sell, 1, 2000));
    let late = world.dated_id("late", -3_600_000);
    assert_eq!(failure(&world.ask(alice, &late, ask.clone()).outcome), Failure::TooOld);
    for ahead_ms in [3_600_000, 8000] {
        let early = world.dated_id("early", ahead_ms);
        assert_eq!(failure(&world.ask(alice, &early, ask.clone()).outcome), Failure::ClockAhead);
    }
    assert_eq!(world.moves(), 0);
    let early = world.dated_id("early", 8000);
    failure(&world.ask(alice, &early, ask.clone()).outcome);
    done(&world.ask(alice, &early, ask).outcome);
}

#[test]
fn an_old_id_is_unknown_while_the_log_cannot_say_whether_it_has_it() {
    let (mut world, alice, _) = scene();
    let first = world.dated_id("first", 0);
    place(&mut world, alice, &first, limit(Sell, 1, 2000));
    world.set_sequencers_up(false);
    let old = world.dated_id("old", -3_600_000);
    assert!(world.ask(alice, &old, Wish::Place(limit(Sell, 1, 2000))).outcome == Outcome::Unknown);
}
