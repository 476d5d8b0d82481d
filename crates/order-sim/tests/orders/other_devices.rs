//! What a folder shows of orders that another has placed.

use veil_desk::{Input, Limit, Outcome, Placement, Pricing, Quote, Status, Summary, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{ExchangeId, Kind};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};
use veil_protocol::PostedAction;

use super::scene::*;

/// Has `device` catch up, and gives what it then shows of the `order`.
fn look(world: &mut World, device: Device, order: &Summary) -> Summary {
    world.crash(device);
    world.start(device);
    world.run(ms(1500));
    world.desk(device).order(order.id).unwrap()
}

#[test]
fn a_restored_folder_shows_the_amount_of_an_order_that_has_filled_in_several_rows() {
    for (asks, amount) in [(150, 150), (130, 140), (70, 200)] {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = world.trader(&[(FEE, 5 * UNIT), (ETH, 2000 * UNIT)]);
        let bob = world.trader(&[(FEE, 5 * UNIT), (USDC, 100_000 * UNIT)]);
        // Each row of the purchase can then stand on another note.
        (0..3).for_each(|_| world.deposit(bob, &[(FEE, UNIT), (USDC, 1000 * UNIT)]));
        for at in 0..asks {
            place(&mut world, alice, &at.to_string(), limit(Sell, 1, 5));
        }
        let first = place(&mut world, bob, "deep", limit(Buy, amount, 5));
        let restored = world.restore_phrase(bob);
        let repeat = place(&mut world, restored, "deep", limit(Buy, amount, 5));
        let placed = repeat.times.placed;
        let shown =
            |order: Summary| (order.terms.unwrap().1.size, order.traded.fills, order.status);
        assert_eq!(shown(repeat), (amount * UNIT, asks, first.status));
        assert_eq!(placed, first.times.placed);
        world.settle();
    }
}

#[test]
fn a_folder_names_the_orders_of_fills_that_it_never_saw_open() {
    let (mut world, alice, bob) = scene();
    let order = place(&mut world, alice, "order", limit(Sell, 1, 2000));
    let stated = world.ask(alice, "quote", set([("ask", Some(quote(Sell, 1, 2001)))]));
    let stated = done(&parts(stated)[0]);
    place(&mut world, bob, "take", immediate(Buy, 2, 2001));
    world.ask(alice, "all", CANCEL_ALL);
    world.run(ms(70_000));
    world.forget_ids();
    let restored = world.restore_phrase(alice);
    world.run(ms(1000));
    let named = Vec::from_iter(world.fills(restored).iter().map(|fill| fill.order));
    assert!(
        named.len() == 2 && named.contains(&Some(order.id)) && named.contains(&Some(stated.id))
    );
    world.settle();
}

#[test]
fn another_device_shows_a_quote_as_its_exchange_has_it_or_says_that_it_cannot_know() {
    let (mut world, alice, bob) = scene();
    let phone = world.restore_phrase(alice);
    let ask = Quote { limit: price(1900), ..quote(Sell, 2, 2000) };
    let stated = done(&parts(world.ask(alice, "set", set([("ask", Some(ask))])))[0]);
    for filled in 0..=2 {
        let seen = look(&mut world, phone, &stated);
        let (_, terms) = seen.terms.unwrap();
        assert!(terms.price == price(2000));
        assert_eq!((terms.size, seen.traded.filled(Sell)), (2 * UNIT, filled * UNIT));
        place(&mut world, bob, &filled.to_string(), immediate(Buy, 1, 2000));
    }
    world.set_exchange_up(ExchangeId(0), false);
    assert_eq!(look(&mut world, phone, &stated).status, Status::Unknown);
    world.settle();
}

#[test]
fn another_device_tells_a_short_mandate_from_a_named_quote() {
    let (mut world, alice, _) = scene();
    let phone = world.restore_phrase(alice);
    let terms = Placement {
        limit: Limit::Delegated(price(1900)),
        kind: Kind::PostOnly,
        lifetime_ms: 60_000,
        ..limit(Sell, 10, 1900)
    };
    let mandate = place(&mut world, alice, "mandate", terms);
    let named = world.ask(alice, "set", set([("ask", Some(quote(Sell, 1, 2000)))]));
    assert!(look(&mut world, phone, &mandate).pricing == Pricing::Delegated);
    assert!(look(&mut world, phone, &done(&parts(named)[0])).pricing == Pricing::Named);
}

/// A laptop has made several moves and then a sale, whose id a restore has lost. Returns a phone that
/// was offline meanwhile, and the first actions that it has missed.
fn phone_that_missed_a_sale() -> (World, Device, Vec<PostedAction>) {
    let mut world = World::at_level(0, 1, super::LEVEL);
    let laptop = world.trader(&[(FEE, 10 * UNIT), (ETH, 60 * UNIT)]);
    let buyer = world.trader(&[(FEE, 10 * UNIT), (USDC, 10_000 * UNIT)]);
    let phone = world.restore_phrase(laptop);
    place(&mut world, buyer, "bid", limit(Buy, 5, 100));
    world.run(ms(1000));
    world.back_up();
    world.set_online(phone, false);
    let mut first_actions = Vec::new();
    for level in 0..6 {
        place(&mut world, laptop, &format!("ask {level}"), limit(Sell, 1, 200 + level));
        if level == 1 {
            first_actions = world.actions();
        }
    }
    assert_eq!(place(&mut world, laptop, "sale", limit(Sell, 1, 100)).traded.fills, 1);
    // With these funds the phone could sell again before it has caught up.
    world.deposit(phone, &[(FEE, 100 * UNIT), (ETH, 600 * UNIT)]);
    world.restore();
    world.decide_break();
    // The phone no longer takes the old era for the current one.
    world.run(ms(6000));
    place(&mut world, buyer, "second bid", limit(Buy, 5, 100));
    world.set_online(phone, true);
    (world, phone, first_actions)
}

/// The phone's scan tells of a move at each moment of its search in turn.
#[test]
fn no_other_device_opens_a_traded_id_again_after_a_restore() {
    for steps in 0..40 {
        for is_restarted in [false, true] {
            let (mut world, phone, first_actions) = phone_that_missed_a_sale();
            if is_restarted {
                world.crash(phone);
                world.start(phone);
            }
            let again = world.call(phone, "sale", Wish::Place(limit(Sell, 1, 100)));
            (0..steps).for_each(|_| world.step());
            for action in first_actions {
                world.input(phone, Input::Settled(action.into()));
            }
            assert_eq!(done(&world.wait(again).outcome).traded.fills, 1);
            assert_eq!(world.trades(), 1, "after {steps} steps");
        }
    }
}

#[test]
fn an_order_waits_after_a_restore_while_a_spend_is_shown_with_a_receipt_that_does_not_hold() {
    for is_restarted in [false, true] {
        let (mut world, phone, _) = phone_that_missed_a_sale();
        world.spoil_receipts(true);
        if is_restarted {
            world.crash(phone);
            world.start(phone);
        }
        let sale = limit(Sell, 1, 100);
        assert!(world.ask(phone, "sale", Wish::Place(sale)).outcome == Outcome::Unknown);
        world.spoil_receipts(false);
        assert_eq!(place(&mut world, phone, "sale", sale).traded.fills, 1);
        assert_eq!(world.trades(), 1);
    }
}

#[test]
fn no_other_device_opens_a_traded_id_again_even_if_its_gateway_hides_the_fill() {
    let (mut world, phone, _) = phone_that_missed_a_sale();
    world.hide_spends();
    assert!(world.ask(phone, "sale", Wish::Place(limit(Sell, 1, 100))).outcome == Outcome::Unknown);
    assert_eq!(world.trades(), 1);
}

#[test]
fn a_late_repeat_of_a_market_order_makes_up_no_limit_and_no_time() {
    for forgets_ids in [false, true] {
        let (mut world, alice, bob) = scene();
        place(&mut world, bob, "dear", limit(Sell, 1, 2000));
        let purchase = Placement { limit: Limit::Slippage(5000), ..immediate(Buy, 1, 1) };
        let first = place(&mut world, alice, "lunch", purchase);
        assert!(first.pricing == Pricing::AtMarket);
        place(&mut world, bob, "cheap", limit(Sell, 1, 1500));
        world.run(ms(70_000));
        if forgets_ids {
            world.forget_ids();
        }
        let phone = world.restore_phrase(alice);
        let again = place(&mut world, phone, "lunch", purchase);
        assert_eq!(again.traded.fills, 1);
        if forgets_ids {
            assert!(again.pricing == Pricing::AtUnknownBound && again.times.placed.is_none());
        } else {
            assert!(again.pricing == Pricing::AtMarket);
            assert!((again.terms, again.times) == (first.terms, first.times));
        }
    }
}

#[test]
fn a_folder_that_never_saw_them_learns_the_terms_of_orders_that_ended_long_ago() {
    let mut world = World::at_level(1, 1, 2);
    let (alice, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    let old = place(&mut world, alice, "old", limit(Sell, 1, 2100));
    let lower = Wish::Replace { order: old.id, price: Some(price(2000)), size: None };
    let new = done(&world.ask(alice, "lower", lower.clone()).outcome);
    let unsold = place(&mut world, alice, "unsold", immediate(Sell, 1, 2500));
    world.run(ms(200_000));

    let phone = world.restore_phrase(alice);
    let shown = |order: Summary| (order.terms, order.times, order.status, order.traded);
    let again = world.ask(phone, "lower", lower);
    assert!(again.is_repeat && shown(done(&again.outcome)) == shown(new));
    assert!(shown(place(&mut world, phone, "unsold", immediate(Sell, 1, 2500))) == shown(unsold));
    let ended = done(&world.ask(phone, "late", cancel(old.id)).outcome);
    assert!(shown(ended) == shown(world.desk(alice).order(old.id).unwrap()));
    world.settle();
}

/// A quote's row fills while it is being set again, so it goes on on another note, where it is then
/// renewed. The phone has seen that note's moves but not the fill, and has no gateway at first.
#[test]
fn a_cancel_on_another_device_counts_the_fills_of_a_row_before_the_last_two() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let (alice, bob) = (world.trader(&[(FEE, UNIT), (ETH, UNIT)]), world.trader(&FUNDS));
    let ask = |size| set([("ask", Some(quote(Sell, size, 2000)))]);
    let first = done(&parts(world.ask(alice, "first", ask(1)))[0]);
    world.deposit(alice, &[(FEE, UNIT), (ETH, 2 * UNIT)]);
    let phone = world.restore_phrase(alice);
    world.run(ms(1000));
    world.set_online(phone, false);
    world.call(bob, "take", Wish::Place(immediate(Buy, 1, 2000)));
    let second = world.call(alice, "second", ask(2));
    while world.trades() == 0 {
        world.step();
    }
    let with_fill = world.actions().len();
    world.wait(second);
    world.run(ms(40_000));
    world.ask(alice, "renewal", ask(2));
    assert_eq!(status(&world, alice, &first), Status::Open);

    world.set_gateways_up(false);
    world.set_online(phone, true);
    for action in world.actions().split_off(with_fill) {
        world.input(phone, Input::Settled(action.into()));
    }
    let all = world.call(phone, "all", CANCEL_ALL);
    world.run(ms(3000));
    world.set_gateways_up(true);
    assert!(swept(world.wait(all)).iter().map(|it| (it.id, it.traded.fills)).eq([(first.id, 1)]));
}
