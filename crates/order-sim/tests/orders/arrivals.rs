//! A call is judged as of its arrival, however late it reaches the desk.

use veil_desk::{Failure, Limit, Outcome, Placement, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;

use super::scene::*;

#[test]
fn an_older_change_of_a_quote_never_undoes_a_newer_one() {
    for (older, newer) in [(Some(2010), Some(2040)), (Some(2010), None), (None, Some(2040))] {
        let (mut world, alice, bob) = scene();
        let change = |at: Option<u64>| set([("ask", at.map(|at| quote(Sell, 1, at)))]);
        world.ask(alice, "first", change(Some(2000)));
        let arrived = world.now();
        world.run(ms(200));
        world.ask(alice, "newer", change(newer));
        let call = world.call_as_of(arrived, alice, "older", change(older));
        let outcome = &parts(world.wait(call))[0];
        match older {
            Some(_) => assert_eq!(failure(outcome), Failure::Cancelled),
            None => assert!(matches!(outcome, Outcome::Done(_))),
        }
        world.run(ms(50));
        assert!(ask(&world, bob) == newer.map(price));
    }
}

#[test]
fn an_older_call_does_not_stop_a_newer_timer() {
    let (mut world, alice, _) = scene();
    let arrived = world.now();
    place(&mut world, alice, "ask", limit(Sell, 1, 2000));
    world.ask(alice, "newer", Wish::Timer { after_ms: Some(1000) });
    world.call_as_of(arrived, alice, "older", Wish::Timer { after_ms: None });
    world.run(ms(1500));
    assert!(world.open_orders(alice).is_empty());
}

#[test]
fn slippage_counts_from_a_price_that_has_gone_since_the_call_arrived() {
    for (side, best, next) in [(Sell, 2000, 1500), (Buy, 1500, 2000)] {
        let (mut world, alice, bob) = scene();
        place(&mut world, bob, "next", limit(side.opposite(), 5, next));
        let best = place(&mut world, bob, "best", limit(side.opposite(), 1, best));
        world.run(ms(50));
        let arrived = world.now();
        world.run(ms(400));
        world.ask(bob, "cancel", cancel(best.id));
        world.run(ms(200));
        let order = Placement { limit: Limit::Slippage(5000), ..immediate(side, 1, 1) };
        let call = world.call_as_of(arrived, alice, "unread", Wish::Place(order));
        assert_eq!(done(&world.wait(call).outcome).traded.fills, 0);
        assert_eq!(place(&mut world, alice, "fresh", order).status, FILLED);
    }
}
