//! Orders of which an exchange sees only the ticket.

use std::sync::Arc;

use veil_market::{
    BadTicket, Blind, Cause, Command, Decline, Kind, MoveKey, Open, SealedOpen, SentOpen, Side,
};
use veil_protocol::{Breach, Commitment, SigningKey};

use crate::scene::*;

const BAD_SEAL: Seen = Seen::Declined(Decline::Bad(BadTicket::Invalid(Breach::BadSeal)));
const MISMATCHED: Seen = Seen::Declined(Decline::Bad(BadTicket::Mismatched));

fn masked(scene: &Scene, order: Order) -> Order {
    Order { open: scene.traders[order.who].mask(&order.open, &order.held, Blind([7; 32])), ..order }
}

fn masked_maker(scene: &mut Scene) -> Order {
    let order = scene.maker(|_| {});
    masked(scene, order)
}

fn sealed(open: &Open, key: &MoveKey) -> SentOpen {
    SentOpen::sealed(open, &key.public().agree(&[1; 32]).unwrap(), [2; 16])
}

/// As it comes off the wire.
fn opening(open: &SentOpen) -> Command {
    borsh::from_slice(&borsh::to_vec(&Command::Open(open.clone())).unwrap()).unwrap()
}

#[test]
fn m37_nothing_that_passes_an_exchange_shows_a_sealed_orders_note_before_it_fills() {
    let mut scene = Scene::new();
    let maker = masked_maker(&mut scene);
    let command = opening(&sealed(&maker.open, &scene.log.move_key));
    let mut passed = borsh::to_vec(&command).unwrap();
    let parcel = scene.parcel(HOME, [command]);
    let committed = scene.log.send(parcel).unwrap();
    for answer in committed.answers_for(veil_orders::Sender::Exchange(HOME)) {
        passed.extend(borsh::to_vec(&answer).unwrap());
    }
    let note = maker.held.note;
    let secrets = [
        borsh::to_vec(&note.commitment()),
        borsh::to_vec(&note.head.posted_key()),
        borsh::to_vec(&note.head.plain_origin().unwrap()),
        borsh::to_vec(&maker.open.signed.order.trail),
        borsh::to_vec(&FUNDS),
    ];
    for secret in secrets.map(Result::unwrap) {
        assert!(!passed.windows(secret.len()).any(|part| part == secret));
    }
    assert_eq!(scene.row(&maker).progress.note, Commitment::ZERO);

    let taker = scene.open_taker(|_| {});
    scene.send([matching(&taker, &[(&maker, 4)])]);
    assert_eq!(scene.row(&maker).progress.filled, 4);
    assert_eq!(scene.row(&maker).progress.note, scene.latest_note(&maker).note.commitment());
}

#[test]
fn m10_a_sealed_order_holds_its_note_and_can_be_replaced_before_it_fills() {
    let mut scene = Scene::new();
    let old = masked_maker(&mut scene);
    let key = scene.log.move_key.clone();
    assert_eq!(scene.send([opening(&sealed(&old.open, &key))]), [old.opened()]);
    let rival = scene.sign_on(ANN, &old.held, old.open.ticket.order, |_| {});
    assert_eq!(scene.send([rival.opening()]), [Seen::Declined(Decline::NoteHeld)]);
    let new = scene.replacement(&old, |_| {});
    let new = masked(&scene, new);
    let seen = scene.send([opening(&sealed(&new.open, &key))]);
    assert_eq!(seen, [old.ended(Cause::Replaced), new.opened()]);
}

#[test]
fn m3_a_sealed_order_carries_its_move() {
    let mut scene = Scene::new();
    let held = scene.note(ANN);
    let (action, [_, part]) = scene.traders[ANN].split(&held, (BASE, 10), &scene.log.rules());
    let order = scene.sign_on(ANN, &part, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
    let mut order = masked(&scene, order);
    order.open.funding_move = Some(action.into());
    let command = opening(&sealed(&order.open, &scene.log.move_key));
    assert_eq!(scene.send([command]), [Seen::Moved, order.opened()]);
}

#[test]
fn m3_a_sealed_order_is_declined_if_anything_beside_its_seal_has_changed() {
    let mut scene = Scene::new();
    type Change = fn(&mut SealedOpen);
    // The first two differ only in whether the note could fund them.
    let changes: [(Change, Seen); 6] = [
        (|sealed| sealed.ticket.order.size = FUNDS, BAD_SEAL),
        (|sealed| sealed.ticket.order.size = FUNDS + 1, BAD_SEAL),
        (|sealed| sealed.rest.ciphertext.truncate(9), BAD_SEAL),
        (|sealed| sealed.rest.encapsulated = [0; 32], BAD_SEAL),
        (|sealed| sealed.fills_max -= 1, MISMATCHED),
        (|sealed| sealed.ticket_hash.0 = Default::default(), MISMATCHED),
    ];
    for (change, verdict) in changes {
        let order = masked_maker(&mut scene);
        let mut open = sealed(&order.open, &scene.log.move_key);
        let SentOpen::Sealed(inner) = &mut open else { unreachable!() };
        change(Arc::make_mut(inner));
        assert_eq!(scene.send([opening(&open)]), [verdict]);
    }
    let astray = MoveKey::of(&SigningKey::from_bytes(&[1; 32]));
    let order = masked_maker(&mut scene);
    assert_eq!(scene.send([opening(&sealed(&order.open, &astray))]), [BAD_SEAL]);
}

#[test]
fn m3_a_blind_must_unmask_the_name_of_the_orders_own_note() {
    let mut scene = Scene::new();
    for blind in [None, Some(Blind([8; 32]))] {
        let mut order = masked_maker(&mut scene);
        order.open.blind = blind;
        assert_eq!(scene.send([opening(&sealed(&order.open, &scene.log.move_key))]), [MISMATCHED]);
    }
}

#[test]
fn m3_one_sender_may_seal_to_the_last_move_key_and_then_to_the_next() {
    let mut scene = Scene::new();
    let [old, new] = [1, 2].map(|byte| MoveKey::of(&SigningKey::from_bytes(&[byte; 32])));
    scene.log.move_key = new.clone().or(old.clone());
    for key in [&old, &old, &new, &old] {
        let order = masked_maker(&mut scene);
        assert_eq!(scene.send([opening(&sealed(&order.open, key))]), [order.opened()]);
    }
}
