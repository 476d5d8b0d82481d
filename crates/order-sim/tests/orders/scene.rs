//! What the scenarios share.

use std::time::Duration;

use veil_desk::{Effect, Failure, Outcome, Placement, Status, Summary, Wish};
use veil_market::{Cause, Rate};
use veil_order_sim::wishes::{ETH, ETH_USDC, FEE, UNIT, USDC};
use veil_order_sim::{Answered, Device, World, show_outcome};
use veil_protocol::Asset;

pub const FUNDS: [(Asset, u64); 3] = [(FEE, 100 * UNIT), (ETH, 100 * UNIT), (USDC, 500_000 * UNIT)];
pub const FILLED: Status = Status::Ended(Some(Cause::Filled));
pub const CANCELLED: Status = Status::Ended(Some(Cause::Cancelled));

/// One exchange, and two traders who each have [`FUNDS`].
pub fn scene() -> (World, Device, Device) {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let (alice, bob) = (world.trader(&FUNDS), world.trader(&FUNDS));
    (world, alice, bob)
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Places an order, which must be done.
#[track_caller]
pub fn place(world: &mut World, device: Device, request_id: &str, place: Placement) -> Summary {
    done(&world.ask(device, request_id, Wish::Place(place)).outcome)
}

#[track_caller]
pub fn done(outcome: &Outcome) -> Summary {
    match outcome {
        Outcome::Done(Effect::Order(order)) => Summary::clone(order),
        other => panic!("no order is done: {}", show_outcome(other)),
    }
}

#[track_caller]
pub fn failure(outcome: &Outcome) -> Failure {
    match outcome {
        Outcome::Failed(failure) => failure.clone(),
        other => panic!("the call has not failed: {}", show_outcome(other)),
    }
}

#[track_caller]
pub fn refusal(outcome: &Outcome) -> Failure {
    match outcome {
        Outcome::Refused(reason) => reason.clone(),
        other => panic!("the call was not refused: {}", show_outcome(other)),
    }
}

/// The outcomes of a call's quotes.
#[track_caller]
pub fn parts(answered: Answered) -> Vec<Outcome> {
    match answered.outcome {
        Outcome::Done(Effect::Quotes(parts)) => parts,
        other => panic!("the call changed no quotes: {}", show_outcome(&other)),
    }
}

/// The orders that a sweep lists, which must be all that it ended.
#[track_caller]
pub fn swept(answered: Answered) -> Vec<Summary> {
    match answered.outcome {
        Outcome::Done(Effect::Swept { orders, unlisted: 0 }) => orders,
        other => panic!("the call is no whole sweep: {}", show_outcome(&other)),
    }
}

#[track_caller]
pub fn status(world: &World, device: Device, order: &Summary) -> Status {
    world.desk(device).order(order.id).expect("the desk knows the order").status
}

/// In whole tokens, which it must be.
#[track_caller]
pub fn available(world: &World, device: Device, asset: Asset) -> u64 {
    let units = u64::try_from(world.desk(device).balance(asset).available).unwrap();
    assert_eq!(units % UNIT, 0);
    units / UNIT
}

/// The best ask of ETH/USDC.
pub fn ask(world: &World, device: Device) -> Option<Rate> {
    world.desk(device).prices(ETH_USDC, None)?.ask
}
