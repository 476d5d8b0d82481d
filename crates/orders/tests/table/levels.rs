//! What the table decides otherwise from the second format level on.

use veil_market::{Answer, Ask, Cause, Command, Decline, Event, OrderId, Rate, RequestFault};
use veil_orders::testing::Trader;
use veil_orders::{Input, Limits, Sender, Table, VerifiedRequest};

use crate::scene::*;

/// Gateways get a third of these.
const MARKS: u64 = 3 * 1024;

fn raised() -> Scene {
    let mut scene = Scene::within(Limits { marks: MARKS, ..Limits::default() });
    scene.log.commit([Input::Level(2)]);
    scene
}

fn reload(scene: &mut Scene) {
    scene.log.table = borsh::from_slice(&borsh::to_vec(&scene.log.table).unwrap()).unwrap();
}

fn bar(from: u64, count: u64) -> Ask {
    Ask::Bar(Vec::from_iter((from..from + count).map(OrderId)))
}

fn timer(scene: &mut Scene, who: usize, name: u64, seconds: u32) -> Vec<Seen> {
    scene.ask(who, Ask::Timer { name, deadline: Some(scene.log.now + seconds * SECOND) })
}

#[test]
fn m36_a_level_comes_only_from_the_log_and_only_adds_to_the_end_of_a_snapshot() {
    let [mut first, mut second] = [(); 2].map(|()| Scene::new());
    first.log.commit([]);
    second.log.commit([Input::Level(2), Input::Level(1)]);
    let [first, second] = [first, second].map(|scene| borsh::to_vec(&scene.log.table).unwrap());
    assert_eq!(second.strip_prefix(&first[..]).unwrap()[0], 2);
    let level = |bytes: &[u8]| borsh::from_slice::<Table>(bytes).map(|table| table.level()).ok();
    assert_eq!([level(&first), level(&second)], [Some(1), Some(2)]);
    assert_eq!(level(&[&first[..], &[4]].concat()), None);
}

#[test]
fn m36_the_third_level_ends_the_rows_from_before_the_sixth_rules_once() {
    let mut scene = raised();
    let old = scene.open_maker(|_| {});
    scene.log.rollup.rules.version = veil_protocol::RulesVersion::Sixth;
    let (mut pinned, chain) = (scene.maker(|_| {}), scene.log.chain());
    pinned.open.signed.order.pin = Some(pinned.held.note.commitment());
    pinned.open.signed = pinned.held.keys.sign_standing(&chain, pinned.open.signed.order);
    scene.open(pinned);
    assert_eq!(seen(&scene.log.commit([Input::Level(3)])), [old.ended(Cause::Upgraded)]);
    assert_eq!(seen(&scene.log.commit([Input::Level(3)])), []);
}

#[test]
fn m6_a_quotes_id_is_stored_unless_it_was_replaced() {
    let mut scene = raised();
    let first = scene.open_maker(|ticket| ticket.is_quote = true);
    let last = scene.replacement(&first, |ticket| ticket.is_quote = true);
    let last = scene.open(last);
    reload(&mut scene);
    scene.cancel(&last);
    scene.wait(61 * SECOND);
    let again = scene.maker(|ticket| (ticket.id, ticket.is_quote) = (last.id(), true));
    assert_eq!(scene.send([again.opening()]), [last.ended(Cause::Cancelled)]);
    assert_eq!(scene.log.rollup.outcomes.len(), 1);
}

#[test]
fn m32_a_trader_rests_at_most_half_of_what_the_others_leave_of_a_share() {
    let mut scene = Scene::within(Limits { rows: 2 * 32, ..Limits::default() });
    scene.log.commit([Input::Level(2)]);
    let makers = Vec::from_iter((0..16).map(|_| scene.open_maker(|_| {})));
    reload(&mut scene);
    let more = scene.maker(|_| {}).opening();
    assert_eq!(scene.send([more]), [Seen::Declined(Decline::Full)]);
    let new = scene.replacement(&makers[0], |_| {});
    scene.open(new);
    scene.traders[ANN] = Trader::new(10, scene.log.chain());
    (0..8).for_each(|_| drop(scene.open_maker(|_| {})));
}

#[test]
fn m32_one_note_that_opens_and_cancels_without_end_leaves_room_for_other_notes() {
    let mut scene = Scene::within(Limits { orders: 2 * 1024, ..Limits::default() });
    scene.log.commit([Input::Level(2)]);
    let (order, held) = (scene.maker(|_| {}).open.ticket.order, scene.note(ANN));
    let mut open_and_cancel = || {
        let order = scene.sign_on(ANN, &held, order, |_| {});
        let has_opened = scene.send([order.opening()]) != [Seen::Declined(Decline::Full)];
        scene.cancel(&order);
        has_opened
    };
    assert_eq!((0..1024).take_while(|_| open_and_cancel()).count(), 1024 / 8 * 7 + 32);
    scene.open_maker(|_| {});
}

/// See journal/bugs/new_keys_fill_the_marks.md.
#[test]
#[should_panic(expected = "strangers have left no room for a first timer")]
fn m33_a_flood_under_new_keys_leaves_a_timer_for_a_trader_with_no_row() {
    let mut scene = raised();
    for key in 10..13 {
        scene.traders[BOB] = Trader::new(key, scene.log.chain());
        (0..200).for_each(|name| drop(timer(&mut scene, BOB, name, 60)));
    }
    let is_set = timer(&mut scene, ANN, 0, 60) == [Seen::Done];
    assert!(is_set, "strangers have left no room for a first timer");
}

#[test]
fn m33_bars_in_bulk_leave_room_even_for_a_trader_with_no_row() {
    let mut scene = raised();
    scene.open_taker(|_| {});
    (1..9).for_each(|round| drop(scene.ask(BOB, bar(round << 20, 256))));
    // Bob gets an eighth of the share, his allowance, and the first id of each later request.
    assert_eq!(scene.log.table.usage().marks, 1024 / 8 + 32 + 7);
    assert_eq!(timer(&mut scene, ANN, 0, 3600), [Seen::Done]);
    assert_eq!(scene.ask(ANN, bar(7, 1))[0], Seen::Ended(OrderId(7), Cause::Unfillable));
    assert_eq!(scene.ask(ANN, Ask::Sweep(Some(MARKET.pair()))), [Seen::Swept(0)]);
}

#[test]
fn m33_one_note_gets_one_allowance_however_many_keys_use_it() {
    let mut scene = raised();
    let maker = scene.open_maker(|_| {});
    let held = scene.note(ANN);
    for key in 10..30 {
        scene.traders[BOB] = Trader::new(key, scene.log.chain());
        let trader = scene.traders[BOB].key;
        let order = scene.sign_on(ANN, &held, maker.open.ticket.order, |it| it.trader = trader);
        let order = scene.open(order);
        (1..64).for_each(|id| drop(scene.ask(BOB, bar(id << 20, 1))));
        scene.ask(BOB, Ask::Cancel(vec![order.id()]));
        reload(&mut scene);
    }
    assert_eq!(scene.log.table.usage().marks, 1024 / 2 + 32);

    assert_eq!(timer(&mut scene, ANN, 0, 3600), [Seen::Done]);
    let declined = scene.maker(|_| {}).declining();
    assert_eq!(scene.send([declined]), [Seen::Declined(Decline::Disconnected)]);
    assert!(scene.ask(ANN, bar(1 << 20, 64)).contains(&Seen::Undecided));
    let swept = scene.ask(ANN, Ask::Sweep(Some(MARKET.pair())));
    assert_eq!(swept, [maker.ended(Cause::Cancelled), Seen::Swept(1)]);
}

#[test]
fn m33_keys_with_no_rows_keep_few_timers_for_long() {
    let mut scene = raised();
    for key in 10..13 {
        scene.traders[BOB] = Trader::new(key, scene.log.chain());
        for name in 0..200 {
            timer(&mut scene, BOB, name, 10);
            timer(&mut scene, BOB, name, 3600);
        }
    }
    (0..3).for_each(|_| drop(scene.wait(61 * SECOND)));
    assert_eq!(scene.log.table.usage().marks, MARKS / 32 - 1);
    assert_eq!(timer(&mut scene, ANN, 0, 60), [Seen::Done]);
    assert_eq!(timer(&mut scene, ANN, 0, 3600), [Seen::Rejected(RequestFault::NoRoom)]);
    scene.open_maker(|_| {});
    (0..99).for_each(|_| assert_eq!(timer(&mut scene, ANN, 0, 3600), [Seen::Done]));
}

#[test]
fn m12_a_place_does_not_count_the_orders_of_earlier_entries() {
    let mut scene = raised();
    for others in [0, 5, 20] {
        (0..others).for_each(|_| drop(scene.open_taker(|_| {})));
        let order = scene.open_maker(|_| {});
        let row = scene.row(&order);
        assert_eq!(row.place, row.dated.0);
    }
}

#[test]
fn m19_a_trigger_stands_among_the_places_unless_its_row_is_from_the_first_level() {
    let stop = |ticket: &mut veil_market::Ticket| ticket.stop = Rate::new(1, 1);
    let mut scene = Scene::new();
    let old = scene.open_taker(stop);
    scene.log.commit([Input::Level(2)]);
    let new = scene.open_taker(stop);
    let [before, after] = [(); 2].map(|()| scene.maker(|_| {}));
    let [first, second] = [&old, &new].map(|stop| Command::Trigger(stop.row_id()));
    scene.send([first, before.opening(), second, after.opening()]);
    reload(&mut scene);
    assert_eq!(scene.row(&old).place_of_trigger(), None);
    let trigger = scene.row(&new).place_of_trigger().unwrap();
    assert!(scene.row(&before).place < trigger && trigger < scene.row(&after).place);
}

#[test]
fn m24_a_bar_has_an_outcome_of_its_own_only_from_the_second_level() {
    for (mut scene, cause) in [(Scene::new(), Cause::Cancelled), (raised(), Cause::Unfillable)] {
        assert_eq!(scene.ask(ANN, bar(7, 1))[0], Seen::Ended(OrderId(7), cause));
        let cancelled = scene.ask(ANN, Ask::Cancel(vec![OrderId(8)]));
        assert_eq!(cancelled[0], Seen::Ended(OrderId(8), Cause::Cancelled));
    }
}

#[test]
fn m6_a_final_row_is_kept_only_from_the_second_level_and_no_other_exchange_sees_it() {
    for (mut scene, is_kept) in [(Scene::new(), false), (raised(), true)] {
        let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
        // The row ends in the entry that makes its last note.
        let cancel = scene.signed(ANN, Ask::Cancel(vec![maker.id()]));
        scene.send([matching(&taker, &[(&maker, 1)]), Command::Request(cancel)]);
        let rows_shown = |scene: &mut Scene| {
            let read = scene.signed(ANN, Ask::Read(vec![maker.id()]));
            [HOME, OTHER].map(|exchange| {
                let parcel = scene.parcel(exchange, [Command::Request(read.clone())]);
                let committed = scene.log.send(parcel).unwrap();
                committed.events_for(Sender::Exchange(exchange)).find_map(|event| match event {
                    Event::Answer(Answer::Ended(ended)) => ended.row.clone(),
                    _ => None,
                })
            })
        };
        let [row, _] = rows_shown(&mut scene);
        assert_eq!(row.as_ref().unwrap().progress.fills, 1);
        scene.wait(61 * SECOND);
        assert!(rows_shown(&mut scene) == [row.filter(|_| is_kept), None]);
    }
}

/// This bug is open: see `journal/bugs/gateway_replays_reads.md`.
#[test]
#[should_panic(expected = "an old read has shown a new row")]
fn a_read_that_a_gateway_sends_again_much_later_shows_nothing() {
    let mut scene = raised();
    let list = scene.signed(ANN, Ask::List { from: OrderId(0) });
    scene.wait(61 * SECOND);
    let order = scene.open_maker(|_| {});
    assert!(!scene.resend(&list).contains(&order.opened()), "an old read has shown a new row");
}

#[test]
fn m24_of_two_claims_in_one_entry_only_the_first_bars_its_own_id_from_the_third_level() {
    let [claimed, first, second] = [1, 2, 3].map(OrderId);
    let barred = |id| Seen::Ended(id, Cause::Unfillable);
    for (level, second_is) in [(2, barred(second)), (3, Seen::Absent)] {
        let mut scene = raised();
        scene.log.commit([Input::Level(level)]);
        let claim = |own| Ask::Bar(vec![OrderId::CLAIM, claimed, own]);
        let claims = [first, second].map(|own| {
            let signed = scene.signed(0, claim(own));
            let request = VerifiedRequest::new(scene.for_gateway(&signed), &scene.log.chain());
            Input::Request(request.unwrap())
        });
        scene.log.commit(claims);
        // The winner's request may be logged twice.
        assert_eq!(scene.ask(0, claim(first))[1..], [barred(claimed), barred(first), Seen::Done]);
        assert_eq!(scene.ask(0, Ask::Read(vec![second])), [second_is, Seen::Done], "level {level}");
    }
}
