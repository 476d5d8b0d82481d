//! Each kind of order, and request ids.

use veil_desk::{Failure, Limit, Placement, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Cause, Decline, Kind, Misfit, Rate};
use veil_order_sim::FLAT_FEE;
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn a_limit_order_takes_at_the_resting_price_pays_the_whole_fee_and_rests() {
    let (mut world, alice, bob) = scene();
    let resting = place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    assert_eq!(resting.status, Status::Open);
    let taking = place(&mut world, bob, "bid", limit(Buy, 3, 2100));
    assert_eq!(taking.status, Status::Open);
    let traded = taking.traded;
    assert_eq!((traded.got.amount, traded.gave.amount, traded.fees), (UNIT, 2000 * UNIT, FLAT_FEE));
    world.run(ms(10));
    assert_eq!(status(&world, alice, &resting), FILLED);
    assert_eq!(world.fills(alice)[0].fee, 0);
    assert_eq!(world.fills(alice)[0].order, Some(resting.id));
    world.settle();
}

#[test]
fn a_limit_order_that_crosses_only_on_arrival_is_signed_again_with_fees() {
    let (mut world, alice, bob) = scene();
    let ask = world.call(alice, "ask", Wish::Place(limit(Sell, 1, 2000)));
    let bid = place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    assert_eq!((bid.status, bid.traded.fees), (FILLED, FLAT_FEE));
    done(&world.wait(ask).outcome);
    world.settle();
}

#[test]
fn post_only_immediate_and_fill_or_kill_orders_keep_to_their_kinds() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "ask", limit(Sell, 2, 2000));
    let post =
        place(&mut world, bob, "post", Placement { kind: Kind::PostOnly, ..limit(Buy, 1, 2000) });
    assert_eq!(post.status, Status::Ended(Some(Cause::WouldTake)));
    let whole = place(
        &mut world,
        bob,
        "whole",
        Placement { is_fill_or_kill: true, ..immediate(Buy, 3, 2000) },
    );
    assert_eq!((whole.status, whole.traded.fills), (Status::Ended(Some(Cause::Unmatched)), 0));
    let part = place(&mut world, bob, "part", immediate(Buy, 3, 2000));
    assert_eq!(
        (part.status, part.traded.got.amount),
        (Status::Ended(Some(Cause::Unmatched)), 2 * UNIT)
    );
    let market = Placement { limit: Limit::Slippage(5000), ..immediate(Buy, 1, 1) };
    assert_eq!(refusal(&world.ask(bob, "market", Wish::Place(market)).outcome), Failure::NoPrice);
    world.settle();
}

#[test]
fn an_order_that_runs_out_of_fees_while_it_crosses_goes_on() {
    let (mut world, alice, bob) = scene();
    let asks =
        (0..70).map(|at| world.call(alice, &at.to_string(), Wish::Place(limit(Sell, 1, 2000))));
    for call in Vec::from_iter(asks) {
        done(&world.wait(call).outcome);
    }
    let bid = place(&mut world, bob, "bid", immediate(Buy, 70, 2000));
    assert_eq!((bid.status, bid.traded.fills), (FILLED, 70));
    world.settle();
}

#[test]
fn a_stop_fires_with_its_owner_offline_and_after_a_failover() {
    let (mut world, alice, bob) = scene();
    let stop = place(
        &mut world,
        alice,
        "stop",
        Placement { stop: Some(price(1900)), ..immediate(Sell, 1, 1800) },
    );
    assert_eq!(stop.status, Status::Open);
    world.crash(alice);
    place(&mut world, bob, "high", limit(Buy, 1, 1950));
    place(&mut world, bob, "low", limit(Buy, 1, 1890));
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(500));
    assert_eq!(world.trades(), 0);
    world.ask(bob, "pull", cancel(world.order_id(bob, "high")));
    world.settle();
    let stop = world.desk(alice).order(stop.id).unwrap();
    assert_eq!((stop.status, stop.traded.got.amount), (FILLED, 1890 * UNIT));
}

#[test]
fn a_replacement_takes_what_is_left_or_leaves_the_old_order() {
    let (mut world, alice, bob) = scene();
    let first = place(&mut world, alice, "first", limit(Sell, 5, 2000));
    // The fill overtakes the replacement, which is then signed again.
    world.set_sync_time(bob, ms(0));
    world.call(bob, "take", Wish::Place(immediate(Buy, 2, 2000)));
    world.run(ms(1));
    let second = world.ask(
        alice,
        "second",
        Wish::Replace { order: first.id, price: Some(price(2010)), size: None },
    );
    let second = done(&second.outcome);
    assert_eq!(second.terms.unwrap().1.size, 3 * UNIT);
    assert_eq!(status(&world, alice, &first), Status::Ended(Some(Cause::Replaced)));

    let off_tick =
        Wish::Replace { order: second.id, price: Rate::new(2_010_001, 1000), size: None };
    assert_eq!(
        refusal(&world.ask(alice, "third", off_tick).outcome),
        Failure::Declined(Decline::Misfit(Misfit::Tick))
    );
    assert_eq!(status(&world, alice, &second), Status::Open);
    let larger = Wish::Replace { order: second.id, price: None, size: Some(98 * UNIT) };
    assert_eq!(done(&world.ask(alice, "fourth", larger).outcome).status, Status::Open);
    assert_eq!(available(&world, alice, ETH), 0);
    world.settle();
}

#[test]
fn a_request_id_takes_effect_once_on_any_folder_and_only_with_its_own_terms() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 100, 2000));
    let (copy, wish) = (world.copy_folder(alice), Wish::Place(immediate(Sell, 60, 2000)));
    world.set_online(copy, false);
    assert!(!world.ask(alice, "sale", wish.clone()).is_repeat);
    world.set_online(copy, true);
    let restored = world.restore_phrase(alice);
    for device in [alice, copy, restored] {
        let other = world.ask(device, "sale", Wish::Place(immediate(Sell, 61, 2000)));
        assert_eq!(failure(&other.outcome), Failure::OtherTerms);
        // What is left would not pay for it again, and yet it does not fail.
        let again = world.ask(device, "sale", wish.clone());
        assert!(again.is_repeat && done(&again.outcome).traded.gave.amount == 60 * UNIT);
    }
    world.forget_ids();
    let late = world.restore_phrase(alice);
    let again = world.ask(late, "sale", wish);
    assert!(again.is_repeat && done(&again.outcome).traded.gave.amount == 60 * UNIT);
    assert_eq!(world.trades(), 1);
    world.settle();
}

#[test]
fn a_refusal_binds_other_folders_and_a_failure_does_not() {
    let (mut world, alice, _) = scene();
    let other = world.restore_phrase(alice);
    let dust = Placement { size: 10, ..limit(Sell, 1, 2000) };
    assert_eq!(
        refusal(&world.ask(alice, "dust", Wish::Place(dust)).outcome),
        Decline::Misfit(Misfit::Least).into()
    );
    refusal(&world.ask(other, "dust", Wish::Place(limit(Sell, 1, 2000))).outcome);

    let large = limit(Sell, 101, 2000);
    assert_eq!(refusal(&world.ask(alice, "large", Wish::Place(large)).outcome), Failure::NoFunds);
    world.deposit(alice, &[(ETH, UNIT)]);
    refusal(&world.ask(other, "large", Wish::Place(large)).outcome);

    let astray = Wish::Place(Placement { exchange: Some(veil_market::ExchangeId(99)), ..large });
    assert_eq!(failure(&world.ask(alice, "astray", astray).outcome), Failure::NoExchange);
    assert_eq!(place(&mut world, other, "astray", large).status, Status::Open);
    world.settle();
}
