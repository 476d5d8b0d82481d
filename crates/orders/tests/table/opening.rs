//! Ids, tickets, holds and replacements.

use veil_market::{
    Answer, Ask, BadTicket, Cause, Command, Decline, Kind, Misfit, OperatorCommand, Rate, Rules,
    Side, Ticket,
};
use veil_orders::testing::Rejection;
use veil_orders::{Input, Sender, VerifiedParcel};
use veil_protocol::{Balances, Breach, Fee, HeldNote, Note, Refusal, RulesVersion, Unavailable};

use crate::scene::*;

fn declined(reason: Decline) -> [Seen; 1] {
    [Seen::Declined(reason)]
}

/// Ann's order to sell 10, on a note that its move splits off `held`. Also returns the rest.
fn funded(scene: &mut Scene, held: &HeldNote, edit: impl FnOnce(&mut Ticket)) -> (Order, HeldNote) {
    let (action, [rest, part]) = scene.traders[ANN].split(held, (BASE, 10), &scene.log.rules());
    let mut order = scene.sign_on(ANN, &part, limit(Side::Sell, 10, Kind::PostOnly), edit);
    order.open.funding_move = Some(action.into());
    (order, rest)
}

#[test]
fn m6_an_id_keeps_its_row_and_then_its_first_outcome() {
    let mut scene = Scene::new();
    let first = scene.open_maker(|ticket| ticket.request_tag = 77);
    let again = |scene: &mut Scene| scene.maker(|ticket| ticket.id = first.id()).opening();
    let second = again(&mut scene);
    assert_eq!(scene.send([second.clone(), first.declining()]), [first.opened(), first.opened()]);
    assert!(scene.row(&first).ticket == first.open.ticket);

    scene.send([Command::Close { row: first.row_id(), cause: Cause::Dust }]);
    assert_eq!(scene.send([second]), [first.ended(Cause::Dust)]);
    scene.wait(61 * SECOND);
    assert_eq!(scene.log.table.usage().orders, 0);
    let third = again(&mut scene);
    let committed = scene.log.send(scene.parcel(HOME, [third])).unwrap();
    let Answer::Ended(ended) = &committed.answers_for(Sender::Exchange(HOME))[0].answer else {
        panic!("the id is remembered");
    };
    assert!(ended.cause == Cause::Dust && ended.request_tag == Some(77) && ended.row.is_none());
}

#[test]
fn m6_a_quotes_id_is_not_stored_and_its_ticket_still_never_opens_again() {
    let mut scene = Scene::new();
    let quote = scene.open_maker(|ticket| ticket.is_quote = true);
    scene.cancel(&quote);
    scene.wait(59 * SECOND);
    assert_eq!(scene.send([quote.opening()]), [quote.ended(Cause::Cancelled)]);
    scene.wait(2 * SECOND);
    assert!(scene.log.rollup.outcomes.is_empty());
    assert_eq!(scene.send([quote.opening()]), declined(Decline::Late));
}

#[test]
fn m6_two_traders_may_use_one_id() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    scene.ask(BOB, Ask::Cancel(vec![maker.id()]));
    assert_eq!(scene.take_one(&maker), Seen::Traded);
}

#[test]
fn m7_a_ticket_opens_until_its_last_time_and_no_later() {
    let mut scene = Scene::new();
    let last = scene.log.now + SECOND;
    let [timely, late] = [(); 2].map(|()| scene.maker(|ticket| ticket.open_by = last));
    scene.log.now = last;
    assert_eq!(scene.send([timely.opening()]), [timely.opened()]);
    assert_eq!(scene.send([late.opening()]), declined(Decline::Late));
    assert_eq!(scene.send([late.declining()]), declined(Decline::Late));
    assert_eq!(scene.log.table.usage().marks, 0);
}

#[test]
fn m8_a_ticket_must_be_current_and_for_this_exchange() {
    let mut scene = Scene::new();
    let now = scene.log.now;
    let over = scene.maker(|ticket| ticket.deadline = now);
    assert_eq!(scene.send([over.opening()]), declined(Decline::Late));
    let expired = scene.maker(|ticket| ticket.order.expiry = 99);
    assert_eq!(scene.send([expired.opening()]), declined(Decline::Expired));
    let elsewhere = scene.maker(|ticket| ticket.exchange = OTHER);
    assert_eq!(scene.send([elsewhere.opening()]), declined(Decline::OtherExchange));
    scene.open_maker(|ticket| ticket.order.expiry = 100);
}

#[test]
fn m8_m30_nothing_opens_in_a_halted_market_without_admission_or_under_earlier_rules() {
    let mut scene = Scene::new();
    let refusal = Unavailable::NoProvers.retry_after(SECOND);
    let opening = scene.maker(|_| {}).opening();
    let parcel =
        VerifiedParcel::new(scene.parcel(HOME, [opening]), scene.log.rules(), &scene.log.move_key)
            .unwrap();
    let committed = scene.log.commit([Input::Parcel(parcel.refusing_trades(refusal.clone()))]);
    assert_eq!(seen(&committed), declined(Decline::Unavailable(refusal)));

    let opening = scene.maker(|_| {}).opening();
    scene.log.rollup.rules.version = RulesVersion::Third;
    assert_eq!(scene.send([opening]), declined(BadTicket::from(Breach::LineTooNew).into()));
    scene.log.rollup.rules.version = RulesVersion::Fifth;

    let halted = Rules { halted: true, ..Rules::usual(MARKET.inverse(), [6, 6]) };
    scene.operate(OperatorCommand::Rules(halted));
    let opening = scene.maker(|_| {}).opening();
    assert_eq!(scene.send([opening]), declined(Misfit::Halted.into()));
    assert!(scene.log.table.freeze().image(HOME).rules == [halted]);
}

#[test]
fn m9_a_note_must_be_live_unspent_and_free() {
    let mut scene = Scene::new();
    let first = scene.open_maker(|_| {});
    let sell = first.open.ticket.order;
    let balances = Balances::of(0, &[(BASE, 50)]).unwrap();
    let unknown = scene.traders[ANN].note(balances);
    let mut open_on = |held: &HeldNote, deposit: bool, revoke: bool| {
        if deposit {
            scene.log.deposit(&held.note);
        }
        if revoke {
            scene.log.rollup.revoke(held.nullifier());
        }
        let order = scene.sign_on(ANN, held, sell, |ticket| ticket.exchange = OTHER);
        scene.send_from(OTHER, [order.opening()])
    };
    assert_eq!(open_on(&first.held, false, false), declined(Decline::NoteHeld));
    // A twin has the same key and nullifier, and other balances.
    let twin = HeldNote { note: Note { balances, ..first.held.note }, ..first.held.clone() };
    assert_eq!(open_on(&twin, true, false), declined(Decline::NoteHeld));
    assert_eq!(open_on(&unknown, false, false), declined(Decline::NoSuchNote));
    assert_eq!(open_on(&unknown, true, true), declined(Decline::NoSuchNote));
}

#[test]
fn m9_moves_may_follow_each_other_in_one_parcel() {
    let mut scene = Scene::new();
    let held = scene.note(ANN);
    let (first, rest) = funded(&mut scene, &held, |_| {});
    let (second, _) = funded(&mut scene, &rest, |_| {});
    let (rival, _) = funded(&mut scene, &rest, |_| {});
    let seen = scene.send([&first, &second, &rival, &first].map(Order::opening));
    let spent = Seen::Declined(Decline::Move(Refusal::Spent { leg: 0 }));
    assert_eq!(
        seen,
        [Seen::Moved, first.opened(), Seen::Moved, second.opened(), spent, first.opened()]
    );
    assert_eq!(scene.take_one(&second), Seen::Traded);
}

#[test]
fn m9_a_move_happens_only_if_its_row_opens() {
    let mut scene = Scene::new();
    let holder = scene.open_maker(|_| {});
    let (on_held, _) = funded(&mut scene, &holder.held, |_| {});
    assert_eq!(scene.send([on_held.opening()]), declined(Decline::NoteHeld));

    let held = scene.note(ANN);
    let (expired, _) = funded(&mut scene, &held, |ticket| ticket.order.expiry = 99);
    assert_eq!(scene.send([expired.opening()]), declined(Decline::Expired));

    let (overtaken_by_fee, _) = funded(&mut scene, &held, |_| {});
    let parcel = scene.parcel(HOME, [overtaken_by_fee.opening()]);
    let parcel = VerifiedParcel::new(parcel, scene.log.rules(), &scene.log.move_key).unwrap();
    scene.log.rollup.rules.fee = Fee::new(900).unwrap();
    let committed = scene.log.commit([Input::Parcel(parcel)]);
    assert_eq!(seen(&committed), declined(Decline::Move(Breach::FeeChanged.into())));
    assert!(scene.log.rollup.placed().is_empty());
}

#[test]
fn m9_m21_a_note_that_a_fill_spent_or_made_is_of_no_use_in_that_entry() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    let again = scene.sign_on(ANN, &maker.held, maker.open.ticket.order, |_| {});
    let (moving, _) = funded(&mut scene, &maker.held, |_| {});
    let seen = scene.send([matching(&taker, &[(&maker, 10)]), again.opening(), moving.opening()]);
    let spent = Decline::Move(Refusal::Spent { leg: 0 });
    assert_eq!(seen[3..], [Decline::NoSuchNote, spent].map(Seen::Declined));

    let released = scene.latest_note(&maker);
    let next = scene.sign_on(ANN, &released, maker.open.ticket.order, |_| {});
    let next = scene.open(next);
    assert_eq!(scene.take_one(&next), Seen::Traded);
}

#[test]
fn m10_a_replacement_ends_the_old_row_moves_and_opens_or_does_nothing() {
    let mut scene = Scene::new();
    let old = scene.open_maker(|_| {});
    scene.take_one(&old);
    let held = scene.latest_note(&old);
    let (expired, _) = funded(&mut scene, &held, |ticket| {
        ticket.replaces = Some(old.id());
        ticket.order.expiry = 99;
    });
    assert_eq!(scene.send([expired.opening()]), declined(Decline::Expired));
    assert_eq!(scene.row(&old).progress.note, held.note.commitment());

    let (new, _) = funded(&mut scene, &held, |ticket| ticket.replaces = Some(old.id()));
    assert_eq!(
        scene.send([new.opening()]),
        [old.ended(Cause::Replaced), Seen::Moved, new.opened()]
    );
    assert_eq!([&old, &new].map(|order| scene.take_one(order)), [old.not_open(), Seen::Traded]);
}

#[test]
fn m10_a_replacement_needs_the_old_row_open_at_its_exchange_and_must_stand_on_its_note() {
    let mut scene = Scene::new();
    let old = scene.open_maker(|_| {});
    let elsewhere = scene.replacement(&old, |ticket| ticket.exchange = OTHER);
    assert_eq!(scene.send_from(OTHER, [elsewhere.opening()]), declined(Decline::NothingToReplace));
    let on_another_note = scene.maker(|ticket| ticket.replaces = Some(old.id()));
    assert_eq!(scene.send([on_another_note.opening()]), declined(Decline::Overtaken));
    let held = scene.note(ANN);
    let (moving_another, _) = funded(&mut scene, &held, |ticket| ticket.replaces = Some(old.id()));
    assert_eq!(scene.send([moving_another.opening()]), declined(Decline::Overtaken));

    let (new, taker) = (scene.replacement(&old, |_| {}), scene.open_taker(|_| {}));
    let seen = scene.send([matching(&taker, &[(&old, 1)]), new.opening()]);
    assert_eq!(seen, [Seen::Traded, Seen::Declined(Decline::Overtaken)]);

    let new = scene.replacement(&old, |_| {});
    scene.cancel(&old);
    assert_eq!(scene.send([new.opening()]), declined(Decline::NothingToReplace));
}

#[test]
fn m11_a_refused_ticket_stays_declined_when_the_cause_has_passed() {
    let mut scene = Scene::new();
    let holder = scene.open_maker(|_| {});
    let second = scene.sign_on(ANN, &holder.held, holder.open.ticket.order, |_| {});
    assert_eq!(scene.send([second.opening()]), declined(Decline::NoteHeld));
    scene.cancel(&holder);
    scene.wait(59 * SECOND);
    assert_eq!(scene.send([second.opening()]), declined(Decline::NoteHeld));

    let retry = scene.sign_on(ANN, &holder.held, holder.open.ticket.order, |ticket| {
        ticket.id = second.id();
        ticket.attempt = 1;
    });
    scene.open(retry);
}

#[test]
fn m11_an_exchange_that_spoils_an_order_cannot_open_it_after_the_refusal() {
    let mut scene = Scene::new();
    let good = scene.maker(|_| {});
    let mut spoiled = good.clone();
    spoiled.open.signed.order.terms.floor = 0;
    let refusal = Seen::Declined(BadTicket::Mismatched.into());
    assert_eq!(scene.send([spoiled.opening(), good.opening()]), [refusal.clone(), refusal]);
}

#[test]
fn m11_a_ticket_from_the_future_neither_opens_nor_takes_room() {
    let mut scene = Scene::new();
    let early = scene.maker(|ticket| ticket.as_of = ticket.as_of + SECOND);
    assert_eq!(
        scene.send([early.opening(), early.declining()]),
        [Seen::Undecided, Seen::Undecided]
    );
    assert_eq!(scene.log.table.usage().marks, 0);
}

#[test]
fn m12_a_replacement_keeps_its_place_only_at_the_same_price_and_no_larger() {
    type Edit = fn(&mut Ticket);
    let edits: [(Edit, bool); 6] = [
        (|_| {}, true),
        (|ticket| ticket.order.size = 10, false),
        (|ticket| ticket.order.price = Rate::new(4, 1).unwrap(), false),
        (|ticket| ticket.order.side = Side::Buy, false),
        (|ticket| ticket.is_quote = true, false),
        (|ticket| (ticket.order.kind, ticket.stop) = (Kind::GoodTillTime, Rate::new(1, 1)), false),
    ];
    let mut scene = Scene::new();
    for (edit, keeps) in edits {
        let (old, rival) = (scene.open_maker(|_| {}), scene.open_maker(|_| {}));
        scene.take_one(&old);
        let new = scene.replacement(&old, |ticket| {
            ticket.order.size = 9;
            edit(ticket);
        });
        let new = scene.open(new);
        assert_eq!(scene.row(&new).place < scene.row(&rival).place, keeps);
    }
}

#[test]
fn m13_a_note_is_held_through_its_fills_and_no_longer() {
    let mut scene = Scene::new();
    let (maker, rules) = (scene.open_maker(|_| {}), scene.log.rules());
    scene.take_one(&maker);
    let held = scene.latest_note(&maker);
    let (action, _) = scene.traders[ANN].split(&held, (BASE, 5), &rules);
    assert_eq!(scene.log.submit(action.clone()), Err(Rejection::Held { leg: 0 }));
    scene.cancel(&maker);
    scene.log.submit(action).unwrap();
}

#[test]
fn m14_an_exit_ends_the_row_whose_note_it_spent() {
    let mut scene = Scene::new();
    let maker = scene.open_maker(|_| {});
    scene.take_one(&maker);
    // The exit of a note that a fill has spent is void.
    assert_eq!(seen(&scene.log.exit(&maker.held.note.head)), []);
    let head = scene.latest_note(&maker).note.head;
    assert_eq!(seen(&scene.log.exit(&head)), [maker.ended(Cause::NoteSpent)]);
}

#[test]
fn m14_a_fill_finds_a_spent_step_that_nobody_told_the_table_of() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    scene.log.rollup.revoke(maker.open.signed.order.step(1).nullifier);
    let seen = scene.send([matching(&taker, &[(&maker, 1), (&maker, 1)])]);
    assert_eq!(seen, [Seen::Traded, maker.not_open(), maker.ended(Cause::NoteSpent)]);
}
