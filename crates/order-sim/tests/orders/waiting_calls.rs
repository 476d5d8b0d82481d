//! A call's date, and its claim on the quotes that it names, hold however long it waits.

use veil_desk::{Failure, Outcome, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

fn sells(world: &mut World, buyer: Device) -> bool {
    place(world, buyer, "take", immediate(Buy, 1, 2000)).traded.fills > 0
}

#[test]
fn a_sweep_stops_a_call_whose_desk_has_yet_to_hear_the_log() {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    world.crash(alice);
    world.set_online(alice, false);
    world.start(alice);
    let sale = world.call(alice, "sale", Wish::Place(limit(Sell, 1, 2000)));
    world.run(ms(50));
    swept(world.ask(phone, "all", CANCEL_ALL));
    world.run(ms(1000));
    world.set_online(alice, true);
    refusal(&world.wait(sale).outcome);
    assert!(!sells(&mut world, bob));
    world.settle();
}

#[test]
fn a_sweep_stops_no_call_that_a_new_start_gets_after_it() {
    let (mut world, alice, _) = scene();
    swept(world.ask(alice, "all", CANCEL_ALL));
    world.crash(alice);
    world.set_distance(alice, ms(100));
    world.start(alice);
    assert_eq!(place(&mut world, alice, "sale", limit(Sell, 1, 2000)).status, Status::Open);
}

#[test]
fn a_sweep_stops_a_setting_that_waits_behind_its_own_desks_sweep() {
    for market in [Some(BTC_USDC.pair()), Some(ETH_USDC.pair()), None] {
        for is_cut_off in [false, true] {
            let (mut world, alice, bob) = scene();
            let phone = world.restore_phrase(alice);
            world.set_distance(alice, ms(400));
            world.run(ms(2000));
            world.set_online(alice, !is_cut_off);
            world.call(alice, "own", Wish::Sweep { market, is_hard: false });
            let setting = world.call(alice, "set", set([("ask", Some(quote(Sell, 1, 2000)))]));
            world.run(ms(100));
            swept(world.ask(phone, "all", CANCEL_ALL));
            world.run(ms(1000));
            world.set_online(alice, true);
            world.wait(setting);
            assert!(!sells(&mut world, bob), "{market:?} {is_cut_off}");
            world.settle();
        }
    }
}

#[test]
fn a_setting_that_is_never_decided_ends_its_quote() {
    let (mut world, alice, bob) = scene();
    world.ask(alice, "first", set([("ask", Some(quote(Sell, 1, 2000)))]));
    world.set_online(alice, false);
    world.run(ms(7000));
    let moved = set([("ask", Some(quote(Sell, 1, 2100)))]);
    // The old price may still stand, so the call must not say that it has failed.
    assert!(parts(world.ask(alice, "move", moved.clone())) == [Outcome::Unknown]);
    world.set_online(alice, true);
    assert!(parts(world.ask(alice, "move", moved)) == [Outcome::Failed(Failure::Deadline)]);
    world.run(ms(1000));
    assert!(!sells(&mut world, bob));
    world.settle();
}

#[test]
fn a_desk_that_reads_old_news_sets_no_timer_early() {
    let (mut world, alice, _) = scene();
    let order = place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    world.run(ms(200));
    // The first moment that it reads after the pause is five seconds old.
    world.set_distance(alice, ms(5000));
    world.run(ms(5300));
    world.set_distance(alice, ms(1));
    world.ask(alice, "timer", Wish::Timer { after_ms: Some(8000) });
    world.run(ms(7500));
    assert_eq!(status(&world, alice, &order), Status::Open);
    world.run(ms(600));
    assert_ne!(status(&world, alice, &order), Status::Open);
}

#[test]
fn a_ladder_of_quotes_and_a_sale_beside_it_need_no_gateway() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    place(&mut world, alice, "ask", limit(Sell, 1, 2500));
    world.set_gateways_up(false);
    let rungs = (0..20).map(|at| (format!("ask {at}"), Some(quote(Sell, 1, 3000 + at))));
    let ladder = world.call(alice, "ladder", Wish::Quotes(rungs.collect()));
    world.run(ms(100));
    assert_eq!(place(&mut world, alice, "sale", immediate(Sell, 1, 2000)).status, FILLED);
    assert!(parts(world.wait(ladder)).iter().all(|part| done(part).status == Status::Open));
}
