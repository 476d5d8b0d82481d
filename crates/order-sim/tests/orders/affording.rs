//! A call that cannot be finished costs nothing.

use veil_desk::{Failure, Outcome, Placement, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Decline, Misfit, Rate};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, FLAT_FEE, World};

use super::scene::*;

const PARTS: u64 = 70;

/// Makes a call with each amount of FEE that could matter. It must be done or else make no move, and
/// is returned the least number of fees with which it was done.
fn least_fees(prepare: impl Fn(&mut World) -> (Device, Wish)) -> u64 {
    let is_done = |fees: &u64| {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let (alice, wish) = prepare(&mut world);
        world.deposit(alice, &[(FEE, fees * FLAT_FEE)]);
        world.run(ms(1500));
        let before = world.moves();
        let answered = world.ask(alice, "all", wish.clone());
        let outcome = match wish {
            Wish::Quotes(_) => parts(answered).remove(0),
            _ => answered.outcome,
        };
        world.run(ms(500));
        let (Outcome::Refused(why) | Outcome::Failed(why)) = outcome else {
            done(&outcome);
            return true;
        };
        assert_eq!((why, world.moves() - before), (Failure::NoFees, 0), "with {fees} fees");
        false
    };
    let least = (1..).find(is_done).expect("the range has no end");
    assert!((least..least + 12).all(|fees| is_done(&fees)), "more than {least} fees are too few");
    least
}

/// A trader with an ETH in each of so many notes.
fn scattered(world: &mut World, parts: u64) -> Device {
    let alice = world.trader(&[(ETH, UNIT)]);
    (1..parts).for_each(|_| world.deposit(alice, &[(ETH, UNIT)]));
    alice
}

#[test]
fn an_order_whose_merges_cannot_all_be_paid_makes_none() {
    for sale in [limit(Sell, PARTS, 2000), immediate(Sell, PARTS, 2000)] {
        let least = least_fees(|world| (scattered(world, PARTS), Wish::Place(sale)));
        assert!((PARTS..PARTS + 10).contains(&least), "{least}");
    }
}

#[test]
fn a_quote_or_a_replacement_whose_merges_cannot_all_be_paid_makes_none() {
    least_fees(|world| (scattered(world, 12), set([("ask", Some(quote(Sell, 12, 2000)))])));
    least_fees(|world| {
        let alice = scattered(world, 12);
        let order = place(world, alice, "ask", limit(Sell, 1, 2000)).id;
        (alice, Wish::Replace { order, price: None, size: Some(12 * UNIT) })
    });
}

#[test]
fn an_order_frees_no_proceeds_unless_it_can_free_and_merge_all_that_it_needs() {
    let least = least_fees(|world| {
        let (alice, bob) = (world.trader(&[(ETH, 2 * UNIT)]), world.trader(&FUNDS));
        (1..8).for_each(|_| world.deposit(alice, &[(ETH, 2 * UNIT)]));
        for at in (1000..1008).rev() {
            place(world, alice, &format!("ask {at}"), limit(Sell, 2, at));
            place(world, bob, &format!("take {at}"), immediate(Buy, 1, at));
        }
        (alice, Wish::Place(limit(Buy, 8000, 1)))
    });
    assert!(least <= 16, "{least}");
}

#[test]
fn an_order_frees_nothing_while_the_rest_of_its_funds_is_at_a_lost_exchange() {
    let mut world = World::at_level(1, 2, super::LEVEL);
    let alice = world.trader(&FUNDS);
    let lost = veil_market::ExchangeId(1 - world.home(ETH_USDC).0);
    let elsewhere = veil_desk::Quote { exchange: Some(lost), ..quote(Sell, 2, 2000) };
    world.ask(
        alice,
        "quotes",
        set([("far", Some(elsewhere)), ("near", Some(quote(Sell, 2, 2000)))]),
    );
    world.run(ms(1500));
    world.set_exchange_up(lost, false);
    world.run(ms(50));
    let (all, before) = (available(&world, alice, ETH), world.moves());
    let outcome = world.ask(alice, "all", Wish::Place(limit(Sell, all, 2100))).outcome;
    assert_eq!((failure(&outcome), world.moves() - before), (Failure::Deadline, 0));
}

#[test]
fn an_order_that_breaks_its_markets_rules_merges_nothing() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = scattered(&mut world, 10);
    world.deposit(alice, &[(FEE, UNIT)]);
    let limit_off_tick = veil_desk::Limit::Price(Rate::new(2_000_001, 1000).unwrap());
    let off_tick = Placement { limit: limit_off_tick, ..limit(Sell, 10, 2000) };
    let outcome = world.ask(alice, "all", Wish::Place(off_tick)).outcome;
    assert_eq!((refusal(&outcome), world.moves()), (Decline::Misfit(Misfit::Tick).into(), 0));
}

#[test]
fn an_order_on_funds_that_another_holds_says_so() {
    let (mut world, alice, _) = scene();
    place(&mut world, alice, "first", limit(Sell, 60, 2000));
    for (size, expected) in
        [(41, Failure::FundsHeld), (100, Failure::FundsHeld), (101, Failure::NoFunds)]
    {
        let wish = Wish::Place(limit(Sell, size, 2000));
        assert_eq!(refusal(&world.ask(alice, &size.to_string(), wish).outcome), expected);
    }
}

#[test]
fn of_two_orders_that_cannot_both_be_paid_for_one_is_placed_and_the_other_costs_nothing() {
    for fees in (100..140).step_by(8) {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = scattered(&mut world, PARTS);
        (0..PARTS).for_each(|_| world.deposit(alice, &[(BTC, UNIT)]));
        (0..4).for_each(|_| world.deposit(alice, &[(FEE, fees / 4 * FLAT_FEE)]));
        world.run(ms(500));
        let sales = [("eth", ETH_USDC), ("btc", BTC_USDC)].map(|(id, market)| {
            world.call(alice, id, Wish::Place(Placement { market, ..limit(Sell, PARTS, 2000) }))
        });
        let answers = sales.map(|call| world.wait(call));
        let (done, refused): (Vec<_>, Vec<_>) =
            answers.iter().partition(|it| matches!(it.outcome, Outcome::Done(_)));
        assert_eq!((done.len(), refused[0].moves), (1, 0), "with {fees} fees");
    }
}

#[test]
fn an_immediate_order_merges_nothing_with_the_fee_that_an_earlier_order_counts_on() {
    for fees in PARTS + 8..PARTS + 12 {
        let [alone, with_rival] = [false, true].map(|has_rival| {
            let mut world = World::at_level(1, 1, super::LEVEL);
            let alice = scattered(&mut world, PARTS);
            world.deposit(alice, &[(BTC, UNIT)]);
            world.deposit(alice, &[(BTC, UNIT), (FEE, 12 * FLAT_FEE)]);
            world.deposit(alice, &[(FEE, (fees - 12) * FLAT_FEE)]);
            world.run(ms(500));
            let first = world.call(alice, "eth", Wish::Place(limit(Sell, PARTS, 2000)));
            if has_rival {
                let sale = Placement { market: BTC_USDC, ..immediate(Sell, 2, 2000) };
                world.call(alice, "btc", Wish::Place(sale));
            }
            let answered = world.wait(first);
            (matches!(answered.outcome, Outcome::Done(_)), answered.moves > 0)
        });
        assert_eq!(with_rival, alone, "whether it is done and has made moves, with {fees} fees");
    }
}

/// A move that tops the note up with FEE would also give it a key that can hold an order.
#[test]
#[should_panic(expected = "too little FEE")]
fn an_order_is_placed_if_the_first_moves_of_its_plan_would_do() {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let alice = world.trader(&[(FEE, 3 * FLAT_FEE / 2)]);
    world.deposit_ed25519(alice, &[(ETH, 2 * UNIT)]);
    world.deposit(alice, &[(FEE, FLAT_FEE)]);
    world.run(ms(300));
    place(&mut world, alice, "all", limit(Sell, 2, 2000));
}
