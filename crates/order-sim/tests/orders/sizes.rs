//! The sizes that orders show, as another trader's desk hears of them.

use std::num::NonZeroU64;

use veil_desk::{Failure, Placement, Quote, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

fn tokens(count: u64) -> Option<NonZeroU64> {
    NonZeroU64::new(count * UNIT)
}

/// At the ask, in whole tokens.
fn shown(world: &World, onlooker: Device) -> u64 {
    world.desk(onlooker).prices(ETH_USDC, None).map_or(0, |prices| prices.sizes.ask.base / UNIT)
}

fn showing(show: u64, amount: u64, at: u64) -> Wish {
    set([("ask", Some(Quote { show: tokens(show), ..quote(Sell, amount, at) }))])
}

#[test]
fn a_size_never_wavers_while_its_order_trades_and_its_proceeds_are_spent() {
    for is_quote in [false, true] {
        let mut world = World::at_level(1, 1, super::LEVEL);
        let alice = world.trader(&[(FEE, 100 * UNIT), (ETH, 100 * UNIT)]);
        let [bob, carol] = [(); 2].map(|()| world.trader(&FUNDS));
        let sale = Wish::Place(Placement { show: tokens(5), ..limit(Sell, 20, 2000) });
        world.ask(alice, "sale", if is_quote { showing(5, 20, 2000) } else { sale });
        place(&mut world, carol, "hidden", limit(Sell, 20, 2000));
        world.run(ms(500));
        for round in 0..6 {
            // She has no other USDC, so each bid signs the sale anew to take that from its note.
            let bid = Placement { market: BTC_USDC, ..limit(Buy, 3, 2000) };
            for (device, wish) in [(bob, immediate(Buy, 3, 2000)), (alice, bid)] {
                let call = world.call(device, &format!("{round}"), Wish::Place(wish));
                let until = world.now() + ms(500);
                while world.answer(call).is_none() || world.now() < until {
                    world.step();
                    assert_eq!(shown(&world, carol), 5, "in round {round}");
                }
                done(&world.wait(call).outcome);
            }
        }
        place(&mut world, bob, "rest", immediate(Buy, 3, 2000));
        world.run(ms(500));
        assert!(ask(&world, carol) == Some(price(2000)) && shown(&world, carol) == 0);
        world.settle();
    }
}

#[test]
fn sizes_outlast_a_leader_and_a_replacement_and_other_devices_list_them() {
    let (mut world, alice, bob) = scene();
    let sale = Placement { show: tokens(5), ..limit(Sell, 20, 2000) };
    let sale = place(&mut world, alice, "sale", sale);
    world.ask(alice, "quote", showing(2, 9, 2000));
    world.stop_member(world.leader(world.home(ETH_USDC)));
    world.run(ms(3000));
    assert_eq!(shown(&world, bob), 7);

    let other = world.restore_phrase(alice);
    world.run(ms(3000));
    let less = Wish::Replace { order: sale.id, price: Some(price(1990)), size: Some(UNIT) };
    assert_eq!(done(&world.ask(other, "less", less).outcome).show, tokens(5));
    world.run(ms(500));
    assert_eq!(shown(&world, bob), 5);
    world.settle();
}

#[test]
fn a_quote_keeps_its_size_as_it_shrinks_and_is_a_new_order_if_that_changes() {
    let (mut world, alice, bob) = scene();
    let mut set = |name, show, amount| {
        let outcome = parts(world.ask(alice, name, showing(show, amount, 2000))).remove(0);
        world.run(ms(500));
        (outcome, shown(&world, bob))
    };
    let steps = [("a", 5, 9), ("b", 5, 1), ("c", 2, 9), ("d", 0, 9)];
    let steps = steps.map(|(name, show, amount)| set(name, show, amount));
    assert_eq!(steps.each_ref().map(|(_, shown)| *shown), [5, 5, 2, 0]);
    let ids = steps.map(|(outcome, _)| done(&outcome).id);
    assert!(ids[0] == ids[1] && ids[1] != ids[2] && ids[2] != ids[3]);
    assert_eq!(failure(&set("e", 5, 4).0), Failure::ShowsTooMuch);
    world.settle();
}

#[test]
fn an_order_cannot_show_more_than_it_has_nor_be_immediate_nor_change_its_size_in_a_repeat() {
    let (mut world, alice, _) = scene();
    let mut ask = |name, show, order| {
        world.ask(alice, name, Wish::Place(Placement { show: tokens(show), ..order })).outcome
    };
    assert_eq!(refusal(&ask("more", 3, limit(Sell, 2, 2000))), Failure::ShowsTooMuch);
    assert_eq!(failure(&ask("now", 1, immediate(Sell, 2, 2000))), Failure::Contradictory);
    done(&ask("once", 2, limit(Sell, 2, 2000)));
    assert_eq!(failure(&ask("once", 1, limit(Sell, 2, 2000))), Failure::OtherTerms);
    world.settle();
}

#[test]
fn before_the_upgrade_a_size_fails_and_uses_no_request_id_up() {
    let mut world = World::at_level(1, 1, 2);
    let alice = world.trader(&FUNDS);
    let sale = Wish::Place(Placement { show: tokens(1), ..limit(Sell, 2, 2000) });
    assert_eq!(failure(&world.ask(alice, "sale", sale).outcome), Failure::CannotShow);
    let quoted = parts(world.ask(alice, "quote", showing(1, 2, 2000)));
    assert_eq!(failure(&quoted[0]), Failure::CannotShow);
    place(&mut world, alice, "sale", limit(Sell, 2, 2000));
    world.settle();
}
