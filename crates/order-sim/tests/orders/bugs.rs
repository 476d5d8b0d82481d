//! Faults of the order path in release 0.4.0, each of which the desk must not have.

use std::num::NonZeroU64;

use veil_desk::{Exposure, Failure, Input, Limit, Outcome, Placement, Quote, Status, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{
    Decline, ExchangeId, FromExchange, Market, Misfit, OperatorCommand, Prices, Rules,
};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, FLAT_FEE, World};
use veil_protocol::{Asset, HeldNote};

use super::scene::*;

fn market_sale() -> Wish {
    Wish::Place(Placement { limit: Limit::Slippage(5000), ..immediate(Sell, 1, 1) })
}

/// Places `count` asks at once, each of which must rest.
fn grid(world: &mut World, device: Device, count: u64, order: impl Fn(u64) -> Placement) {
    let calls = Vec::from_iter(
        (0..count).map(|at| world.call(device, &format!("grid {at}"), Wish::Place(order(at)))),
    );
    calls
        .into_iter()
        .for_each(|call| assert_eq!(done(&world.wait(call).outcome).status, Status::Open));
}

#[test]
fn a_market_order_that_waits_keeps_the_price_and_the_deadline_of_its_arrival() {
    for (wait, is_sent) in [(500, true), (16_000, false)] {
        let (mut world, _, bob) = scene();
        // Its funds need two merges, which wait for the gateways.
        let carol = world.trader(&[(FEE, UNIT), (ETH, UNIT / 2)]);
        (0..2).for_each(|_| world.deposit(carol, &[(ETH, UNIT / 4)]));
        let high = place(&mut world, bob, "high", limit(Buy, 1, 2000));
        place(&mut world, bob, "low", limit(Buy, 1, 1660));
        world.set_gateways_up(false);
        let sale = world.call(carol, "sale", market_sale());
        world.ask(bob, "pull", cancel(high.id));
        world.run(ms(wait));
        world.set_gateways_up(true);
        let sale = world.wait(sale);
        assert!(sale.after <= ms(2000));
        match is_sent {
            true => assert!(done(&sale.outcome).terms.unwrap().1.price == price(1990)),
            false => assert_eq!(failure(&sale.outcome), Failure::Deadline),
        }
        world.settle();
        assert_eq!(world.trades(), 0);
    }
}

#[test]
fn a_hard_cancel_ends_no_order_but_its_own() {
    let (mut world, alice, bob) = scene();
    let filled = place(&mut world, alice, "filled", limit(Sell, 1, 2000));
    place(&mut world, bob, "take", immediate(Buy, 1, 2000));
    let cancelled = place(&mut world, alice, "cancelled", limit(Sell, 3, 2000));
    world.ask(alice, "cancel", cancel(cancelled.id));
    // These two stand on the notes of the first two, with no move.
    let moves = world.moves();
    place(&mut world, alice, "on the proceeds", limit(Buy, 2, 1000));
    place(&mut world, alice, "on the same note", limit(Sell, 3, 2100));
    assert_eq!(world.moves(), moves);
    let open = world.open_orders(alice);
    for (order, spends) in [(filled, 0), (cancelled, 1)] {
        let wish = Wish::Cancel { order: order.id, is_hard: true };
        done(&world.ask(alice, &format!("hard {spends}"), wish).outcome);
        assert_eq!((world.open_orders(alice), world.moves()), (open.clone(), moves + spends));
    }
    world.settle();
}

#[test]
fn two_daemons_on_two_exchanges_cannot_both_quote_the_same_funds() {
    let mut world = World::at_level(1, 2, super::LEVEL);
    let first = world.trader(&FUNDS);
    let second = world.restore_phrase(first);
    world.run(ms(200));
    let calls = [(first, 0), (second, 1)].map(|(device, at)| {
        let all = Quote { exchange: Some(ExchangeId(at)), ..quote(Sell, 100, 2000) };
        world.call(device, &at.to_string(), set([("ask", Some(all))]))
    });
    let [one, other] = calls.map(|call| parts(world.wait(call)).remove(0));
    assert_eq!(done(&one).status, Status::Open);
    assert_eq!(failure(&other), Failure::FundsHeld);
    world.settle();
}

#[test]
fn a_grid_of_small_orders_locks_no_fees_and_each_fills_to_its_end() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 100 * UNIT)]);
    grid(&mut world, carol, 100, |at| limit(Sell, 1, 2000 - at));
    let fees = world.desk(carol).balance(FEE);
    assert!(fees.in_orders == 0 && fees.available >= u128::from(UNIT - 125 * FLAT_FEE));
    for call in 0..10 {
        place(
            &mut world,
            bob,
            &call.to_string(),
            Placement { size: UNIT / 10, ..immediate(Buy, 1, 1901) },
        );
    }
    let last = world.desk(carol).order(world.order_id(carol, "grid 99")).unwrap();
    assert_eq!((last.status, last.traded.fills), (FILLED, 10));
    world.settle();
}

#[test]
fn a_cancel_of_all_lists_every_order_of_every_device() {
    let (mut world, _, bob) = scene();
    let carol = world.trader(&[(FEE, UNIT), (ETH, 800 * UNIT)]);
    let away = world.restore_phrase(carol);
    world.set_online(away, false);
    grid(&mut world, carol, 400, |at| limit(Sell, 2, 2000 + at));
    place(&mut world, bob, "take", immediate(Buy, 1, 2000));
    world.set_online(away, true);
    let orders = swept(world.ask(away, "all", CANCEL_ALL));
    assert_eq!(orders.iter().filter(|order| order.status == CANCELLED).count(), 400);
    assert_eq!(orders.iter().map(|order| order.traded.fills).sum::<u32>(), 1);
    world.settle();
}

#[test]
fn a_market_order_goes_to_the_home_of_its_market_where_all_orders_rest() {
    let mut world = World::at_level(1, 3, super::LEVEL);
    let (alice, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    let markets = Vec::from_iter((3..12).map(|quote| Market { base: ETH, quote: Asset(quote) }));
    assert!(markets.iter().any(|market| world.home(*market) != world.home(markets[0])));
    for (call, market) in markets.into_iter().enumerate() {
        world.deposit(bob, &[(market.quote, 3000 * UNIT)]);
        place(&mut world, alice, &call.to_string(), Placement { market, ..limit(Sell, 1, 2000) });
        let purchase = Placement { market, limit: Limit::Slippage(50_000), ..immediate(Buy, 1, 1) };
        let bought = place(&mut world, bob, &call.to_string(), purchase);
        assert_eq!(
            (bought.terms.unwrap().0, bought.traded.gave.amount),
            (world.home(market), 2000 * UNIT)
        );
    }
    world.settle();
}

#[test]
fn quotes_on_all_of_the_funds_are_taken_since_spare_room_is_taken_back() {
    let (mut world, alice, _) = scene();
    for at in 0..50 {
        let name = at.to_string();
        let outcomes =
            parts(world.ask(alice, &name, set([(name.as_str(), Some(quote(Sell, 2, 2000 + at)))])));
        assert_eq!(done(&outcomes[0]).status, Status::Open);
        assert!(world.open_orders(alice).values().all(|size| *size <= 8 * UNIT));
        assert_eq!(available(&world, alice, ETH), 98 - 2 * at);
    }
    world.run(ms(50));
    assert!(world.desk(alice).quotes().all(|(_, quote)| quote.status == Status::Open));
    assert_eq!(world.desk(alice).quotes().count(), 50);
    world.settle();
}

#[test]
fn a_change_of_rules_ends_no_quote_early_and_a_refused_refill_says_why() {
    let (mut world, alice, bob) = scene();
    let stated =
        done(&parts(world.ask(alice, "first", set([("ask", Some(quote(Sell, 6, 2000)))])))[0]);
    let lot = NonZeroU64::new(7 * UNIT).unwrap();
    world.operate(OperatorCommand::Rules(Rules { lot, ..Rules::usual(ETH_USDC, [6, 6]) }));
    for call in 0..5 {
        let turned = Placement {
            market: ETH_USDC.inverse(),
            limit: Limit::Price(price(2000).inverse()),
            ..immediate(Sell, 2000, 1)
        };
        assert_eq!(place(&mut world, bob, &call.to_string(), turned).status, FILLED);
    }
    assert_eq!(status(&world, alice, &stated), Status::Open);
    let refill = parts(world.ask(alice, "refill", set([("ask", Some(quote(Sell, 30, 2000)))])));
    assert_eq!(failure(&refill[0]), Failure::Declined(Decline::Misfit(Misfit::Lot)));
    world.settle();
}

#[test]
fn a_hard_cancel_that_was_killed_on_another_device_reruns_as_done() {
    for steps in (0..40).step_by(2) {
        let (mut world, alice, _) = scene();
        let order = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
        let other = world.restore_phrase(alice);
        world.run(ms(50));
        let is_its_note =
            |(held, _): &(&HeldNote, Exposure)| held.note.balances.held().count() == 1;
        let note = world.desk(alice).notes().find(is_its_note).unwrap().0.note.head.key;
        let wish = Wish::Cancel { order: order.id, is_hard: true };
        world.call(other, "hard", wish.clone());
        (0..steps).for_each(|_| world.step());
        world.crash(other);
        world.start(other);
        assert_eq!(done(&world.ask(other, "hard", wish).outcome).status, CANCELLED);
        assert!(world.desk(other).note(&note).is_none(), "after {steps} steps");
        world.check();
    }
}

#[test]
fn a_start_cancels_the_quotes_of_a_crash_at_once_even_those_that_it_never_saved() {
    let (mut world, alice, _) = scene();
    let other = world.restore_phrase(alice);
    world.ask(other, "theirs", set([("ask", Some(quote(Sell, 1, 2020)))]));
    world.ask(alice, "saved", set([("saved", Some(quote(Sell, 1, 2000)))]));
    // No crash takes the record of a quote that has been sent, so the folder goes back to a copy.
    let copy = world.copy_folder(alice);
    world.crash(copy);
    world.ask(alice, "unsaved", set([("unsaved", Some(quote(Buy, 1, 1900)))]));
    world.crash(alice);
    world.run(ms(100));
    assert_eq!(world.open_orders(alice).len(), 3);
    world.start(copy);
    world.run(ms(20));
    assert_eq!(world.open_orders(alice).len(), 1);
    world.settle();
}

#[test]
fn setting_and_hard_cancelling_4096_quotes_each_fit_one_deadline() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = world.trader(&[(FEE, 100 * UNIT), (ETH, 100_000 * UNIT)]);
    let calls = Vec::from_iter((0..64).map(|call| {
        let changes = (0..64).map(|at| (format!("{call} {at}"), Some(quote(Sell, 1, 2000 + at))));
        world.call(alice, &call.to_string(), Wish::Quotes(changes.collect()))
    }));
    for call in calls {
        parts(world.wait(call))
            .iter()
            .for_each(|outcome| assert_eq!(done(outcome).status, Status::Open));
    }
    assert!(world.moves() < 4096 + 256, "{} moves", world.moves());
    let hard = world.ask(alice, "hard", Wish::Sweep { market: None, is_hard: true });
    assert!(hard.outcome != Outcome::Unknown);
    assert_eq!(swept(hard).len(), 4096);
    assert!(world.desk(alice).notes().all(|(_, exposure)| exposure == Exposure::Hidden));
    world.check();
}

#[test]
fn a_market_order_asks_for_the_price_if_its_exchange_rations_those() {
    let (mut world, alice, bob) = scene();
    place(&mut world, bob, "bid", limit(Buy, 1, 2000));
    world.run(ms(50));
    let leader = world.leader(ExchangeId(0));
    let pair = ETH_USDC.pair();
    let bid = |tokens| {
        let prices = Prices { bid: Some(price(tokens)), ..Prices::default() };
        let prices = if pair.market() == ETH_USDC { prices } else { prices.inverse() };
        Input::Exchange(leader, FromExchange::Prices(pair, prices))
    };
    world.input(alice, bid(1000));
    world.input(alice, Input::Exchange(leader, FromExchange::Rationed(true)));
    let sale = world.call(alice, "sale", market_sale());
    world.step();
    // A stream sends the latest price just ahead of the answer.
    world.input(alice, bid(2000));
    assert!(done(&world.wait(sale).outcome).terms.unwrap().1.price == price(1990));
    world.settle();
}

#[test]
fn a_market_order_fails_if_the_price_of_its_arrival_may_have_been_left_out() {
    for is_still_rationed in [true, false] {
        let (mut world, alice, bob) = scene();
        place(&mut world, bob, "bid", limit(Buy, 1, 1700));
        world.run(ms(50));
        let leader = world.leader(ExchangeId(0));
        let arrived = world.now();
        world.run(ms(400));
        // The daemon wakes, and reads what the exchange has said meanwhile.
        world.input(alice, Input::Exchange(leader, FromExchange::Rationed(true)));
        world.input(alice, Input::Exchange(leader, FromExchange::Rationed(is_still_rationed)));
        let sale = world.call_as_of(arrived, alice, "sale", market_sale());
        assert_eq!(failure(&world.wait(sale).outcome), Failure::Deadline);
        assert_eq!(world.trades(), 0);
    }
}
