//! The clock, the stateless checks, terms and parcels.

use std::sync::Arc;

use veil_market::{
    Ask, BadTicket, Cause, Claim, Command, Decline, Event, ExchangeId, Kind, MATCH_FILLS_MAX,
    MemberId, Open, OrderId, PARCEL_COMMANDS_MAX, Parcel, REQUEST_IDS_MAX, RequestFault, Side,
    SignedRequest, Time,
};
use veil_orders::{Fault, Input, Limits, Sender};
use veil_protocol::{
    Action, Breach, Elements, Fee, Fill, NoteSignature, Refusal, STEP_LIMIT, Withdrawal,
};

use crate::scene::*;

#[test]
fn m1_the_clock_rises_with_each_entry_whatever_the_leader_says() {
    let mut scene = Scene::new();
    let before = scene.log.table.moment().time;
    scene.log.now = Time(5);
    assert_eq!(scene.log.commit([]).stamp.moment.time, Time(before.0 + 1));
}

#[test]
fn m2_an_oversized_parcel_is_refused_whole_and_packing_avoids_that() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.maker(|_| {}), scene.taker(|_| {}));
    let longest = matching(&taker, &[(&maker, 1); MATCH_FILLS_MAX]);
    let reason = Decline::Unavailable(Refusal::Malformed("x".repeat(300)));
    let many = vec![Command::Trigger(maker.row_id()); PARCEL_COMMANDS_MAX + 1];
    let heavy = vec![longest; 17];
    for commands in [
        many.clone(),
        heavy.clone(),
        vec![matching(&taker, &[(&maker, 1); MATCH_FILLS_MAX + 1])],
        vec![Command::Decline { ticket: Box::new(maker.open.ticket), reason }],
    ] {
        assert_eq!(scene.log.send(scene.parcel(HOME, commands)).err(), Some(Fault::Oversized));
    }
    let Parcel { term, commands, .. } = scene.parcel(HOME, [many, heavy].concat());
    let parcels = Parcel::pack(HOME, term, 0, commands);
    assert_eq!(Vec::from_iter(parcels.iter().map(|parcel| parcel.first)), [0, 1024, 1040]);
    for parcel in parcels {
        assert_eq!(scene.log.send(parcel).unwrap().faults, []);
    }
}

#[test]
fn m2_an_oversized_request_changes_nothing_and_spoils_no_parcel() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.taker(|_| {}));
    let request = scene.signed(ANN, Ask::Cancel(vec![maker.id(); REQUEST_IDS_MAX + 1]));
    assert_eq!(scene.log.request(scene.for_gateway(&request)).err(), Some(Fault::Oversized));
    let seen = scene.send([Command::Request(request), taker.opening()]);
    assert_eq!(seen, [Seen::Rejected(RequestFault::Oversized), taker.opened()]);
    assert_eq!(scene.take_one(&maker), Seen::Traded);
}

#[test]
fn m3_a_forged_request_gets_no_signed_answer() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    let mut forged = SignedRequest::clone(&scene.signed(BOB, Ask::Cancel(vec![maker.id()])));
    forged.request.trader = scene.traders[ANN].key;
    assert_eq!(
        scene.log.request(scene.for_gateway(&Arc::new(forged.clone()))).err(),
        Some(Fault::Forged)
    );
    assert_eq!(scene.send([Command::Request(Arc::new(forged))]), [Seen::Fault(Fault::Forged)]);
    assert_eq!(scene.take_one(&maker), Seen::Traded);
}

#[test]
fn m3_an_order_opens_only_as_its_owner_signed_it() {
    type Spoil = fn(&mut Open);
    let unsigned = BadTicket::Invalid(Breach::Unsigned);
    let spoils: [(Spoil, BadTicket); 6] = [
        (|open| open.ticket.deadline = Time(u64::MAX - 1), BadTicket::Mismatched),
        (|open| open.signed.order.terms.floor = 0, BadTicket::Mismatched),
        (|open| open.signed.order.pad.0 = Elements::ZERO, unsigned),
        (|open| open.signed.order.last_step = STEP_LIMIT, Breach::PastLastStep.into()),
        (|open| open.ticket.is_fill_or_kill = true, BadTicket::Contradictory),
        (|open| open.ticket.open_by = Time::NEVER, BadTicket::OpensTooLate),
    ];
    let mut scene = Scene::new();
    for (spoil, reason) in spoils {
        let (mut bad, good) = (scene.maker(|_| {}), scene.maker(|_| {}));
        spoil(&mut bad.open);
        let seen = scene.send([bad.opening(), good.opening()]);
        assert_eq!(seen, [Seen::Declined(reason.into()), good.opened()]);
    }
}

#[test]
fn m3_a_ticket_names_the_note_of_its_order() {
    let mut scene = Scene::new();
    let (mut order, chain) = (scene.maker(|_| {}), scene.log.chain());
    order.open.ticket.note = scene.note(ANN).note.head.key;
    order.open.signed.order.ticket = order.open.ticket.hash(&chain);
    order.open.signed = order.held.keys.sign_standing(&chain, order.open.signed.order);
    assert_eq!(scene.send([order.opening()]), [Seen::Declined(BadTicket::Mismatched.into())]);
}

#[test]
fn m3_a_pin_needs_the_sixth_rules_and_must_be_of_the_orders_note() {
    use veil_protocol::RulesVersion::{Fifth, Sixth};
    for (version, is_true, breach) in [
        (Fifth, true, Some(Breach::LineTooNew)),
        (Sixth, false, Some(Breach::Unsigned)),
        (Sixth, true, None),
    ] {
        let mut scene = Scene::new();
        scene.log.rollup.rules.version = version;
        let (mut order, chain) = (scene.maker(|_| {}), scene.log.chain());
        let pinned = if is_true { order.held.note } else { scene.note(ANN).note };
        order.open.signed.order.pin = Some(pinned.commitment());
        order.open.signed = order.held.keys.sign_standing(&chain, order.open.signed.order);
        let declined = breach.map(|breach| Seen::Declined(BadTicket::from(breach).into()));
        assert_eq!(scene.send([order.opening()]), [declined.unwrap_or(order.opened())]);
    }
}

#[test]
fn m3_a_move_must_be_signed_and_make_the_orders_note() {
    let mut scene = Scene::new();
    let (held, rules) = (scene.note(ANN), scene.log.rules());
    let (action, [_, part]) = scene.traders[ANN].split(&held, (BASE, 10), &rules);
    let sell = limit(Side::Sell, 10, Kind::PostOnly);

    let mut unrelated = scene.maker(|_| {});
    unrelated.open.funding_move = Some(action.clone().into());
    assert_eq!(scene.send([unrelated.opening()]), [Seen::Declined(BadTicket::Mismatched.into())]);

    let Action::Swap { mut legs, first } = action else { unreachable!() };
    legs[0].signed.signature = legs[1].signed.signature;
    let mut forged = scene.sign_on(ANN, &part, sell, |_| {});
    forged.open.funding_move = Some(Action::Swap { legs, first }.into());
    let unsigned = Decline::Move(Breach::Unsigned.into());
    assert_eq!(scene.send([forged.opening()]), [Seen::Declined(unsigned)]);
    assert!(scene.log.rollup.placed().is_empty());
}

#[test]
fn m4_each_claim_starts_a_later_term_and_names_the_one_before() {
    let mut scene = Scene::within(Limits { exchanges: 2, ..Limits::default() });
    let first = scene.log.table.lead(HOME).unwrap().term;
    let claim = |member| Input::Claim(Claim { exchange: HOME, member: MemberId(member) });
    let committed = scene.log.commit([claim(7), claim(8)]);
    assert_eq!(committed.faults, [(1, Fault::ClaimedAlready)]);
    let [Event::Claimed { term, member, previous }] = committed.entry_for(HOME).events[..] else {
        panic!("one claim is granted");
    };
    assert!(term > first && member == MemberId(7) && previous == Some(first));
    assert_eq!(scene.claim(ExchangeId(3)).faults, [(0, Fault::TooManyExchanges)]);
}

#[test]
fn m5_parcels_are_taken_in_order() {
    let mut scene = Scene::new();
    let maker = scene.maker(|_| {});
    let first = scene.parcel(HOME, [maker.opening()]);
    let commands = vec![Command::Close { row: maker.row_id(), cause: Cause::Dust }];
    let second = Parcel { first: 1, commands, ..first.clone() };
    let early = scene.log.send(second.clone()).unwrap();
    assert_eq!(seen(&early), [Seen::Fault(Fault::OutOfOrder { next: 0 })]);
    assert_eq!(seen(&scene.log.send(first).unwrap()), [maker.opened()]);
    let committed = scene.log.send(second).unwrap();
    assert_eq!(seen(&committed), [maker.ended(Cause::Dust)]);
    assert!(matches!(committed.entry_for(HOME).events.last(), Some(Event::Judged { next: 2, .. })));
}

#[test]
fn an_answer_is_signed_and_reaches_only_those_whom_it_concerns() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    let request = scene.signed(ANN, Ask::Cancel(vec![OrderId(99), maker.id()]));
    let committed = scene.log.request(scene.for_gateway(&request)).unwrap();
    assert!(committed.stamp.is_signed(&scene.log.chain(), &scene.log.receipt_key()));
    let heard = [Sender::Gateway, Sender::Exchange(HOME), Sender::Exchange(OTHER)];
    let answers = heard.map(|sender| committed.answers_for(sender));
    assert_eq!(answers.each_ref().map(Vec::len), [3, 1, 0]);
    assert!(answers.iter().flatten().all(|answer| answer.is_under_stamp()));
}

#[test]
fn m3_a_move_cannot_make_a_note_that_it_has_spent_the_key_of() {
    let mut scene = Scene::new();
    let (held, rules) = (scene.note(ANN), scene.log.rules());
    let (Action::Swap { mut legs, first }, [mut rest, _]) =
        scene.traders[ANN].split(&held, (BASE, 10), &rules)
    else {
        unreachable!()
    };
    let order = veil_protocol::Order { next: held.keys.lock(), ..legs[0].signed.order };
    legs[0].signed = held.keys.sign(&rules.chain, order, None);
    rest.note.head = held.keys.head(held.nullifier());
    rest.keys = held.keys.clone();
    let mut order = scene.sign_on(ANN, &rest, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
    order.open.funding_move = Some(Action::Swap { legs, first }.into());
    assert_eq!(scene.send([order.opening()]), [Seen::Declined(BadTicket::Mismatched.into())]);
}

#[test]
fn m3_a_move_cannot_fill_a_standing_order() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.maker(|_| {}), scene.taker(|_| {}));
    let legs = [&maker, &taker].map(|order| order.open.signed.leg(0, order.open.balances, 0));
    let swap = Action::Swap { legs, first: Fill { give: 1, get: PRICE, fee: Fee::ZERO } };
    let posted = swap.execute_under(&scene.log.rules()).unwrap()[1].posted;
    let made = scene.traders[BOB].seed.follow(&scene.log.chain(), &taker.held, &posted).unwrap();
    let mut order = scene.sign_on(BOB, &made.successor, taker.open.ticket.order, |_| {});
    order.open.funding_move = Some(swap.into());
    let refusal = Decline::Move(Breach::StandingSubmitted.into());
    assert_eq!(scene.send([order.opening()]), [Seen::Declined(refusal)]);
}

#[test]
fn m3_a_move_is_no_withdrawal() {
    let mut scene = Scene::new();
    let (held, rules) = (scene.note(ANN), scene.log.rules());
    let (split, [rest, _]) = scene.traders[ANN].split(&held, (BASE, 10), &rules);
    let mut leg = split.legs()[0].clone();
    leg.signed.order.terms.counterparty = None;
    let withdrawal = Withdrawal { asset: BASE, amount: 10, payee: scene.traders[ANN].key };
    leg.signed = held.keys.sign(&rules.chain, leg.signed.order, Some(&withdrawal));
    let mut order = scene.sign_on(ANN, &rest, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
    order.open.funding_move = Some(Action::Withdrawal { leg, withdrawal }.into());
    assert_eq!(scene.send([order.opening()]), [Seen::Declined(BadTicket::Mismatched.into())]);
}

/// A fill with such a signature could not be proven, even if the signature were good.
#[test]
fn m3_an_order_with_the_other_kind_of_signature_fails_before_that_is_checked() {
    let mut scene = Scene::new();
    let mut open = scene.maker(|_| {}).open;
    open.signed.signature = NoteSignature::Ed25519(scene.signed(ANN, Ask::Sweep(None)).signature);
    let unsigned = BadTicket::from(Breach::Unsigned);
    assert_eq!(open.check_unsigned(&scene.log.rules()).err(), Some(unsigned.into()));
}

/// The faults recur at odd distances, so each falls in many vector lanes and in every place of a parcel.
#[test]
fn m3_parcels_that_are_checked_together_keep_each_verdict_with_its_order() {
    let mut scene = Scene::new();
    let (mut commands, mut expected) = (Vec::new(), Vec::new());
    let mut last_signature = scene.maker(|_| {}).open.signed.signature;
    for number in 0..60 {
        let (held, rules) = (scene.note(ANN), scene.log.rules());
        let (mut split, [rest, _]) = scene.traders[ANN].split(&held, (BASE, 10), &rules);
        let note = if number % 5 < 2 { &held } else { &rest };
        let mut order = scene.sign_on(ANN, note, limit(Side::Sell, 10, Kind::PostOnly), |_| {});
        let Action::Swap { legs, .. } = &mut split else { unreachable!() };
        expected.push(match number % 5 {
            1 => Seen::Declined(BadTicket::Mismatched.into()),
            2 => {
                std::mem::swap(&mut order.open.signed.signature, &mut last_signature);
                Seen::Declined(BadTicket::from(Breach::Unsigned).into())
            }
            3 => {
                legs[1].signed.signature = last_signature;
                Seen::Declined(Decline::Move(Breach::Unsigned.into()))
            }
            _ => order.opened(),
        });
        order.open.funding_move = (number % 5 > 0).then(|| split.into());
        commands.push(order.opening());
    }
    let empty = scene.parcel(HOME, []);
    let parcel = |(commands, first): (&[Command], u64)| Parcel {
        first,
        commands: commands.to_vec(),
        ..empty
    };
    let parcels = commands.chunks(7).zip((empty.first..).step_by(7)).map(parcel);
    let mut answers = seen(&scene.log.send_together(parcels).unwrap());
    answers.retain(|answer| *answer != Seen::Moved);
    assert_eq!(answers, expected);
}
