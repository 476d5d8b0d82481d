//! What an exchange may not learn.

use veil_market::{
    Ask, Cause, Command, Decline, FundingMove, GatewayRequest, Kind, MoveKey, OrderId,
    RequestFault, Side,
};
use veil_orders::{Fault, Sender};
use veil_protocol::{Breach, SigningKey};

use crate::scene::*;

#[test]
fn m3_a_move_opens_only_if_it_is_sealed_to_the_sequencers() {
    let mut scene = Scene::new();
    let held = scene.note(ANN);
    let (action, [_, part]) = scene.traders[ANN].split(&held, (BASE, 10), &scene.log.rules());
    let keys = [MoveKey::of(&SigningKey::from_bytes(&[1; 32])), scene.log.move_key.clone()];
    let [astray, good] = keys.map(|key| {
        let mut order = scene.sign_on(ANN, &part, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
        order.open.funding_move = key.public().seal_action(&action).map(FundingMove::Sealed);
        order
    });
    let bad_seal = Seen::Declined(Decline::Move(Breach::BadSeal.into()));
    assert_eq!(scene.send([astray.opening()]), [bad_seal]);
    assert_eq!(scene.send([good.opening()]), [Seen::Moved, good.opened()]);
}

#[test]
fn m35_no_command_shows_an_exchange_the_row_of_another() {
    let mut scene = Scene::new();
    let [first, second] = [(); 2].map(|()| scene.open_maker(|_| {}));
    let carry = |scene: &mut Scene, ask| {
        let request = Command::Request(scene.signed(ANN, ask));
        let parcel = scene.parcel(OTHER, [request]);
        let committed = scene.log.send(parcel).unwrap();
        [OTHER, HOME].map(|exchange| seen_by(&committed, Sender::Exchange(exchange)))
    };
    let read = || Ask::Read(vec![first.id()]);
    assert_eq!(carry(&mut scene, read())[0], [Seen::Undecided, Seen::Done]);
    let listed = carry(&mut scene, Ask::List { from: OrderId(0) });
    assert_eq!(listed[0], [Seen::Rejected(RequestFault::NeedsGateway)]);
    let probes = [first.opening(), first.declining()];
    assert_eq!(scene.send_from(OTHER, probes), [Seen::Undecided, Seen::Undecided]);

    let cancelled = carry(&mut scene, Ask::Cancel(vec![first.id()]));
    assert_eq!(cancelled, [[Seen::Done], [first.ended(Cause::Cancelled)]]);
    assert_eq!(carry(&mut scene, read())[0], [Seen::Undecided, Seen::Done]);
    let swept = carry(&mut scene, Ask::Sweep(None));
    assert_eq!(swept, [[Seen::Swept(1)], [second.ended(Cause::Cancelled)]]);
}

#[test]
fn m35_an_exchange_cannot_send_what_it_has_carried_through_a_gateway() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    let signed = scene.signed(ANN, Ask::Read(vec![maker.id()]));
    let replay = GatewayRequest { pass: signed.signature, signed };
    assert_eq!(scene.log.request(replay).err(), Some(Fault::Forged));
}
