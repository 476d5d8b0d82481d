//! Broken receipts. The operator is away here, so that the desk cannot find the actions again.

use veil_desk::{Briefing, Input, Sighting, Status};
use veil_market::Cause;
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};
use veil_protocol::PostedAction;

use super::scene::*;

fn break_receipt(world: &mut World, device: Device, action: &PostedAction) {
    world.set_sequencers_up(false);
    let sightings = vec![Sighting::Broken(action.legs().to_vec())];
    world.input(device, Input::Brief(Box::new(Briefing { sightings, ..Briefing::default() })));
    world.run(ms(100));
}

fn totals(world: &World, device: Device) -> [u128; 3] {
    [FEE, ETH, USDC].map(|asset| world.desk(device).balance(asset).total)
}

#[test]
fn a_broken_fill_is_voided_once_with_the_later_ones_of_its_line() {
    let (mut world, alice, bob) = scene();
    let sale = place(&mut world, alice, "ask", limit(Sell, 3, 2000));
    place(&mut world, bob, "first", limit(Buy, 1, 2000));
    world.run(ms(100));
    let after_one = totals(&world, alice);
    place(&mut world, bob, "second", limit(Buy, 1, 2000));
    let second = world.actions().pop().unwrap();
    place(&mut world, bob, "third", limit(Buy, 1, 2000));
    world.run(ms(100));
    assert!(status(&world, alice, &sale) == FILLED);
    world.crash(alice);
    world.start(alice);

    for _ in 0..2 {
        break_receipt(&mut world, alice, &second);
        let voids = Vec::from_iter(world.fills(alice).iter().map(|fill| fill.voids));
        assert_eq!(voids, [None, None, None, Some(2), Some(3)]);
        assert_eq!(totals(&world, alice), after_one);
        let order = world.desk(alice).order(sale.id).unwrap();
        assert!(order.traded.fills == 1 && order.status == Status::Ended(Some(Cause::Restored)));
    }
}

#[test]
fn a_broken_move_takes_back_all_that_stood_on_it() {
    let (mut world, alice, bob) = scene();
    place(&mut world, alice, "first", limit(Sell, 3, 2000));
    place(&mut world, alice, "second", limit(Sell, 2, 1999));
    place(&mut world, bob, "bid", limit(Buy, 4, 2000));
    world.run(ms(100));

    let first_move = world.actions()[0];
    break_receipt(&mut world, alice, &first_move);
    assert_eq!(totals(&world, alice), FUNDS.map(|(_, amount)| amount.into()));
    assert_eq!(world.desk(alice).holdings().notes.len(), 1);
    assert_eq!(world.fills(alice).iter().filter(|fill| fill.voids.is_some()).count(), 2);
}
