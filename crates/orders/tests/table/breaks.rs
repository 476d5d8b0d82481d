//! Breaks, restores, and what becomes of suspended rows.

use veil_market::{
    Ask, Cause, Command, Decline, Era, Event, Fault, Moment, OperatorCommand, Rate, RequestFault,
};
use veil_orders::Input;

use crate::scene::*;

#[test]
fn m28_a_suspended_row_can_be_cancelled_or_replaced_and_new_orders_go_on() {
    let mut scene = Scene::new();
    let [cancelled, replaced] = [(); 2].map(|()| scene.open_maker(|_| {}));
    let stop = scene.open_taker(|ticket| ticket.stop = Rate::new(1, 1));
    scene.cut_power(2);
    assert_eq!(scene.send([Command::Trigger(stop.row_id())]), []);
    assert_eq!(scene.cancel(&cancelled), [cancelled.ended(Cause::Cancelled), Seen::Done]);
    let new = scene.replacement(&replaced, |_| {});
    let new = scene.open(new);
    assert_eq!(scene.take_one(&new), Seen::Traded);

    // A second leader may log the same break.
    assert_eq!(seen(&scene.log.commit([Input::Break { era: Era(2), has_lost: false }])), []);
    assert_eq!(scene.take_one(&new), Seen::Traded);
}

#[test]
fn m28_the_first_term_of_an_era_follows_none() {
    let mut scene = Scene::new();
    scene.log.cut_power(Era(2));
    let events = scene.claim(HOME).entry_for(HOME).events;
    assert!(
        matches!(events[..], [Event::Claimed { previous: None, term, .. }] if term.era == Era(2))
    );
}

#[test]
fn m28_a_noticed_loss_or_a_freeze_ends_every_row() {
    let inputs = [
        (Input::Break { era: Era(2), has_lost: true }, Cause::Restored),
        (Input::Freeze, Cause::Frozen),
    ];
    for (input, cause) in inputs {
        let mut scene = Scene::new();
        let maker = scene.open_maker(|_| {});
        assert_eq!(seen(&scene.log.commit([input])).last(), Some(&maker.ended(cause)));
        assert!(!scene.log.table.holds(&maker.held.note.head));
    }
}

#[test]
fn m29_the_operators_first_decision_stands_and_covers_every_undecided_break() {
    let mut scene = Scene::new();
    let first = scene.open_maker(|_| {});
    scene.cut_power(2);
    let second = scene.open_maker(|_| {});
    scene.cut_power(3);
    let third = scene.open_maker(|_| {});
    let ends = [&first, &second].map(|order| order.ended(Cause::Restored));
    assert_eq!(scene.operate(OperatorCommand::End(Era(3))), ends);
    assert_eq!(scene.operate(OperatorCommand::Resume(Era(3))), []);

    scene.cut_power(4);
    assert_eq!(scene.operate(OperatorCommand::Resume(Era(4))), [Seen::Resumed]);
    assert_eq!(scene.operate(OperatorCommand::End(Era(4))), []);
    assert_eq!(scene.take_one(&third), Seen::Traded);
}

#[test]
fn m7_an_order_that_was_decided_before_a_break_never_opens_after_it() {
    for (level, opens) in [(2, true), (3, false)] {
        let mut scene = Scene::new();
        scene.log.commit([Input::Level(level)]);
        let decided = scene.log.table.moment().time;
        scene.wait(SECOND);
        scene.cut_power(2);
        scene.log.table = borsh::from_slice(&borsh::to_vec(&scene.log.table).unwrap()).unwrap();
        let waited =
            scene.maker(|ticket| (ticket.as_of, ticket.open_by) = (decided, decided + 9 * SECOND));
        let verdict = if opens { waited.opened() } else { Seen::Declined(Decline::OtherEra) };
        assert_eq!(scene.send([waited.opening()]), [verdict]);
        scene.open_maker(|_| {});
    }
}

#[test]
fn m29_a_row_trades_again_only_once_its_owner_has_named_it_in_the_new_era() {
    let mut scene = Scene::new();
    scene.log.commit([Input::Level(3)]);
    let [named, other] = [(); 2].map(|()| scene.open_maker(|_| {}));
    let (resume, place) = (Ask::Resume(vec![named.id()]), scene.row(&named).place);
    let before = scene.log.table.moment();
    scene.wait(SECOND);
    scene.cut_power(2);
    let [early, held_up] = [before, Moment { era: Era(2), ..before }]
        .map(|asked| scene.traders[named.who].request(resume.clone(), asked));
    for request in [early, held_up] {
        assert_eq!(scene.resend(&request), [Seen::Rejected(RequestFault::Stale)]);
    }
    assert_eq!(scene.ask(1 - named.who, resume.clone()), [Seen::Absent, Seen::Done]);
    let carried = Command::Request(scene.signed(named.who, resume.clone()));
    assert_eq!(scene.send([carried]), [Seen::Fault(Fault::Forged)]);
    assert_eq!(scene.take_one(&named), named.not_open());

    for _ in 0..2 {
        assert_eq!(scene.ask(named.who, resume.clone()).last(), Some(&Seen::Done));
        assert_eq!((scene.log.table.suspended_rows(), scene.row(&named).place), (1, place));
    }
    assert_eq!([&named, &other].map(|it| scene.take_one(it)), [Seen::Traded, other.not_open()]);
    assert_eq!(scene.operate(OperatorCommand::End(Era(2))), [other.ended(Cause::Restored)]);
}
