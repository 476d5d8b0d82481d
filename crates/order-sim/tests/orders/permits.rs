//! Calls under a permit.

use veil_desk::{Forbidden, Limit, MarketPermit, Meter, Permit, Placement, Quote, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Answered, Device, World};

use super::scene::*;

/// Calls as a program that may sell 10 ETH, at 1,900 or more.
fn as_bot(world: &mut World, device: Device, request_id: &str, wish: Wish) -> Answered {
    let allowed = MarketPermit {
        market: ETH_USDC,
        max_buy: None,
        min_sell: Some(price(1900)),
        volume: Some(10 * UNIT),
    };
    let permit = Permit { id: 1, markets: vec![allowed] };
    let call = world.call_under(Some(permit), device, request_id, wish);
    world.wait(call)
}

fn ask_of(tokens: u64) -> Wish {
    set([("ask", Some(Quote { limit: price(1900), ..quote(Sell, tokens, 2000) }))])
}

#[test]
fn no_kind_of_order_gets_round_a_permits_markets_or_prices() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 1950));
    let owners = place(&mut world, alice, "owner's", limit(Sell, 1, 2000)).id;
    let at_market = Placement { limit: Limit::Slippage(100_000), ..immediate(Sell, 1, 1) };
    let tries = [
        (Wish::Place(limit(Sell, 1, 1899)), Forbidden::Price),
        (Wish::Place(at_market), Forbidden::Price),
        (Wish::Place(Placement { stop: Some(price(1920)), ..limit(Sell, 1, 1) }), Forbidden::Price),
        (Wish::Place(limit(Buy, 1, 1)), Forbidden::Market),
        (
            Wish::Place(Placement { market: ETH_USDC.inverse(), ..limit(Buy, 1, 1) }),
            Forbidden::Market,
        ),
        (Wish::Place(Placement { sells_all: true, ..limit(Sell, 1, 2000) }), Forbidden::Volume),
        (Wish::Replace { order: owners, price: Some(price(1)), size: None }, Forbidden::Price),
        (Wish::Replace { order: owners, price: None, size: Some(11 * UNIT) }, Forbidden::Volume),
        (Wish::Cancel { order: owners, is_hard: true }, Forbidden::Call),
    ];
    for (number, (wish, cause)) in tries.into_iter().enumerate() {
        let id = format!("try {number}");
        assert_eq!(failure(&as_bot(&mut world, alice, &id, wish).outcome), cause.into());
        // A first attempt leaves its id usable.
        place(&mut world, alice, &id, immediate(Buy, 1, 1));
    }
    let loose = as_bot(&mut world, alice, "try", set([("ask", Some(quote(Sell, 1, 2000)))]));
    assert_eq!(failure(&parts(loose)[0]), Forbidden::Price.into());
    world.settle();
    assert_eq!(world.trades(), 0);
}

/// The laptop has no such limits, and its run of the request is on its way or has just arrived.
#[test]
fn a_limit_that_another_folder_may_not_meet_is_answered_for_all_runs() {
    let at_market = Placement { limit: Limit::Slippage(100_000), ..immediate(Sell, 1, 1) };
    for (wanted, cause) in
        [(limit(Sell, 11, 2000), Forbidden::Volume), (at_market, Forbidden::Price)]
    {
        for (distance, is_placed) in [(100, false), (0, true)] {
            let (mut world, alice, bob) = scene();
            place(&mut world, bob, "bid", limit(Buy, 1, 1950));
            let laptop = world.restore_phrase(alice);
            world.run(ms(1000));
            world.set_distance(laptop, ms(distance));
            let first = world.call(laptop, "sale", Wish::Place(wanted));
            world.run(ms(u64::from(is_placed) * 2));
            let second = as_bot(&mut world, alice, "sale", Wish::Place(wanted)).outcome;
            let first = world.wait(first).outcome;
            if is_placed {
                assert_eq!(done(&first).id, done(&second).id);
            } else {
                assert_eq!(refusal(&second), cause.into());
                refusal(&first);
                assert!(world.open_orders(alice).is_empty() && world.trades() == 0);
            }
            world.settle();
        }
    }
}

#[test]
fn a_volume_counts_fills_and_open_orders_through_replacements_and_crashes() {
    let (mut world, alice, bob) = scene();
    let sell = |tokens| Wish::Place(limit(Sell, tokens, 2000));
    let first = done(&as_bot(&mut world, alice, "first", sell(10)).outcome);
    place(&mut world, bob, "some", immediate(Buy, 3, 2000));
    let reprice = Wish::Replace { order: first.id, price: Some(price(2001)), size: None };
    let second = done(&as_bot(&mut world, alice, "second", reprice).outcome);
    world.crash(alice);
    world.start(alice);
    assert_eq!(
        failure(&as_bot(&mut world, alice, "more", sell(1)).outcome),
        Forbidden::Volume.into()
    );
    done(&as_bot(&mut world, alice, "cancel", cancel(second.id)).outcome);

    // Setting a quote again uses up only what it has traded.
    let mut sold = 3 * UNIT;
    for round in 0..20 {
        as_bot(&mut world, alice, &round.to_string(), ask_of(1));
        if round % 2 == 1 {
            let taken = place(&mut world, bob, &round.to_string(), immediate(Buy, 5, 2000));
            sold += taken.traded.got.amount;
        }
    }
    assert_eq!(sold, 10 * UNIT);
    world.settle();
}

#[test]
fn an_order_trades_only_once_its_charge_is_on_the_disk() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    world.set_sync_time(alice, ms(2000));
    as_bot(&mut world, alice, "late", Wish::Place(immediate(Sell, 1, 2000)));
    assert_eq!(world.trades(), 0);
}

#[test]
fn a_quote_that_has_shrunk_gives_its_volume_back() {
    let (mut world, alice, _) = scene();
    done(&parts(as_bot(&mut world, alice, "large", ask_of(9)))[0]);
    done(&parts(as_bot(&mut world, alice, "small", ask_of(1)))[0]);
    let more = as_bot(&mut world, alice, "more", Wish::Place(limit(Sell, 10, 2000)));
    assert_eq!(failure(&more.outcome), Forbidden::Volume.into());
    done(&as_bot(&mut world, alice, "rest", Wish::Place(limit(Sell, 9, 2000))).outcome);
    world.settle();
}

#[test]
fn a_crash_at_any_moment_leaves_just_the_fills_counted() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 50, 2000));
    let allowed = MarketPermit {
        market: ETH_USDC,
        max_buy: None,
        min_sell: Some(price(1)),
        volume: Some(50 * UNIT),
    };
    for moment in 0..30 {
        let permit = Permit { id: 1, markets: vec![allowed] };
        let sale = Wish::Place(immediate(Sell, 1, 2000));
        world.call_under(Some(permit), alice, &moment.to_string(), sale);
        world.run(ms(moment) / 2);
        world.crash(alice);
        world.start(alice);
        world.run(ms(3000));
        let used = world.desk(alice).volume_used(Meter { permit: 1, market: ETH_USDC });
        assert_eq!(used, world.trades() as u128 * u128::from(UNIT));
    }
    assert!((1..30).contains(&world.trades()));
    world.settle();
}
