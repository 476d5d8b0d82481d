//! A pushed fill is lost, and the gateways are slow.

use veil_desk::{Outcome, Status, Summary, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

const LOOKUP_MS: [u64; 3] = [400, 1000, 2500];

fn set_fifty(world: &mut World, maker: Device, request_id: &str) -> Outcome {
    parts(world.ask(maker, request_id, set([("ask", Some(quote(Sell, 50, 2000)))]))).remove(0)
}

fn buy(world: &mut World, taker: Device, tokens: u64) -> u64 {
    let request_id = format!("purchase-{}", world.trades());
    let placed = world.ask(taker, &request_id, Wish::Place(immediate(Buy, tokens, 2000)));
    done(&placed.outcome).traded.filled(Buy) / UNIT
}

/// The maker's quote has had two fills, and the push of the second was lost.
fn after_a_gap(lookup_ms: u64) -> (World, Device, Device, Summary) {
    let (mut world, alice, bob) = scene();
    let quote = done(&set_fifty(&mut world, alice, "first"));
    buy(&mut world, bob, 1);
    world.run(ms(1000));
    world.delay_lookups(ms(lookup_ms));
    world.lose_pushes(1);
    buy(&mut world, bob, 1);
    assert_eq!(world.fills(alice).len(), 1);
    (world, alice, bob, quote)
}

#[test]
fn a_missed_fill_hides_later_ones_for_one_look_up_and_the_order_is_unknown_meanwhile() {
    for lookup_ms in LOOKUP_MS {
        let (mut world, alice, bob, quote) = after_a_gap(lookup_ms);
        let began = world.now();
        buy(&mut world, bob, 1);
        world.run(ms(100));
        assert_eq!(status(&world, alice, &quote), Status::Unknown, "{lookup_ms} ms");
        while world.now() < began + ms(lookup_ms + 100) {
            buy(&mut world, bob, 1);
            world.run(ms(80));
        }
        assert_eq!(world.fills(alice).len(), world.trades(), "{lookup_ms} ms");
        assert_eq!(status(&world, alice, &quote), Status::Open);
        world.delay_lookups(ms(0));
        world.settle();
    }
}

#[test]
fn a_setting_is_done_only_with_its_whole_amount_open_however_late_the_fills_before_it_turn_up() {
    for (lookup_ms, later_fills) in LOOKUP_MS.into_iter().flat_map(|ms| [(ms, 0), (ms, 5)]) {
        let (mut world, alice, bob, _) = after_a_gap(lookup_ms);
        (0..later_fills).for_each(|_| _ = buy(&mut world, bob, 1));
        done(&set_fifty(&mut world, alice, "second"));
        world.run(ms(6000));
        assert_eq!(buy(&mut world, bob, 60), 50, "{lookup_ms} ms, {later_fills} later fills");
        world.delay_lookups(ms(0));
        world.settle();
    }
}
