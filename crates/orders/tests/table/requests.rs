//! Cancels, sweeps, timers and reads.

use std::sync::Arc;

use veil_market::{
    Ask, Cause, Command, Decline, Era, Event, Moment, OrderId, REQUEST_IDS_MAX, Request,
    RequestFault, TIMER_SPAN_MAX, TIMERS_MAX, Time,
};
use veil_orders::{Input, Sender};
use veil_protocol::Asset;

use crate::scene::*;

fn timer(name: u64, deadline: Time) -> Ask {
    Ask::Timer { name, deadline: Some(deadline) }
}

#[test]
fn m23_a_sweep_or_a_timer_that_could_be_a_forgotten_replay_is_stale() {
    let mut scene = Scene::new();
    let (maker, then) = (scene.open_maker(|_| {}), scene.log.table.moment());
    scene.wait(61 * SECOND);
    let now = scene.log.table.moment();
    let moments = [then, Moment { era: Era(9), ..now }, Moment { time: now.time + SECOND, ..now }];
    for decided in moments {
        for ask in [Ask::Sweep(None), timer(1, now.time)] {
            let request = scene.traders[ANN].request(ask, decided);
            assert_eq!(scene.resend(&request), [Seen::Rejected(RequestFault::Stale)]);
        }
    }
    assert_eq!(scene.take_one(&maker), Seen::Traded);
    let cancel = scene.traders[ANN].request(Ask::Cancel(vec![maker.id()]), moments[1]);
    assert_eq!(scene.resend(&cancel), [maker.ended(Cause::Cancelled), Seen::Done]);
}

#[test]
fn m23_a_named_sweep_is_taken_however_late_unless_a_row_was_asked_for_since() {
    let mut scene = Scene::new();
    let chain = scene.log.chain();
    let named = |scene: &Scene, name: u64, Moment { era, time, .. }| {
        let nonce = Request::nonce_of_sweep(Request::id_of_sweep(OrderId(name << 16)), 0);
        let trader = &scene.traders[ANN];
        let request =
            Request { trader: trader.key, era, as_of: time, nonce, ask: Ask::Sweep(None) };
        Arc::new(request.sign(&chain, &trader.seed.account_key()))
    };
    let stale = [Seen::Rejected(RequestFault::Stale)];
    scene.log.commit([Input::Level(2)]);
    let too_late = named(&scene, 3, scene.log.table.moment());
    scene.wait(61 * SECOND);
    assert_eq!(scene.resend(&too_late), stale);

    scene.log.commit([Input::Level(3)]);
    let earlier = scene.open_maker(|_| {});
    let late = named(&scene, 1, Moment { era: Era(0), ..scene.log.table.moment() });
    scene.wait(61 * SECOND);
    // The refusal ends nothing, and bars no id.
    let later = scene.open_maker(|_| {});
    assert_eq!(scene.resend(&late), stale);
    let cancel = scene.signed(ANN, Ask::Cancel(vec![later.id()]));
    scene.resend(&cancel);
    assert_eq!(scene.resend(&late), [earlier.ended(Cause::Cancelled), Seen::Swept(1)]);

    let prompt = named(&scene, 2, scene.log.table.moment());
    scene.wait(2 * SECOND);
    let later = scene.open_maker(|_| {});
    assert_eq!(scene.resend(&prompt), [later.ended(Cause::Cancelled), Seen::Swept(1)]);
    scene.wait(61 * SECOND);
    scene.open_maker(|_| {});
    assert_eq!(scene.resend(&late), [Seen::SweptBefore]);

    // An exchange's date counts if it is the earlier one, and can only bring about a refusal.
    let read = scene.log.table.moment();
    let ahead = named(&scene, 4, Moment { time: read.time + 3600 * SECOND, ..read });
    let held =
        |signed: &Arc<_>, asked_by| [Command::HeldSweep { signed: Arc::clone(signed), asked_by }];
    let slow = named(&scene, 5, read);
    scene.wait(6 * SECOND);
    scene.open_maker(|_| {});
    assert_eq!(scene.send(held(&ahead, read.time)), stale);
    assert_eq!(scene.send(held(&slow, Time::NEVER)), stale);
    let mut forged = ahead.clone();
    Arc::make_mut(&mut forged).signature = slow.signature;
    assert_eq!(scene.send(held(&forged, Time::NEVER)), [Seen::Fault(veil_market::Fault::Forged)]);
    assert_eq!(scene.resend(&ahead).last(), Some(&Seen::Swept(2)));
}

#[test]
fn m24_a_cancel_works_through_any_exchange_and_changes_no_outcome() {
    let mut scene = Scene::new();
    let (open, filled, taker) =
        (scene.open_maker(|_| {}), scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    scene.send([matching(&taker, &[(&filled, 10)])]);
    let cancel = Command::Request(scene.signed(ANN, Ask::Cancel(vec![open.id(), filled.id()])));
    let answers = [open.ended(Cause::Cancelled), filled.ended(Cause::Filled), Seen::Done];
    let committed = scene.log.send(scene.parcel(OTHER, [cancel.clone()])).unwrap();
    assert_eq!(seen_by(&committed, Sender::Exchange(OTHER)), [Seen::Undecided, Seen::Done]);
    assert_eq!(seen(&committed), [open.ended(Cause::Cancelled)]);
    assert_eq!(scene.send([cancel]), answers);
}

#[test]
fn m24_a_bar_ends_no_row_and_keeps_an_unknown_id_from_opening() {
    let mut scene = Scene::new();
    let open = scene.open_maker(|_| {});
    let ids = vec![open.id(), OrderId(99)];
    let before = scene.ask(ANN, Ask::Read(ids.clone()));
    let barred = scene.ask(ANN, Ask::Bar(ids.clone()));
    assert_eq!(barred[0], before[0]);
    assert_eq!(scene.ask(ANN, Ask::Read(ids)), barred);
    assert_eq!(scene.ask(ANN, Ask::Cancel(vec![OrderId(99)])), barred[1..]);
}

#[test]
fn m24_an_abandoned_id_stays_unavailable_and_a_cancelled_one_stays_cancelled() {
    let mut scene = Scene::new();
    let open = scene.open_maker(|_| {});
    scene.ask(ANN, Ask::Cancel(vec![OrderId(98)]));
    let ids = vec![open.id(), OrderId(98), OrderId(99)];
    let before = scene.ask(ANN, Ask::Read(ids.clone()));
    let abandoned = scene.ask(ANN, Ask::Abandon(ids.clone()));
    assert_eq!(abandoned[..2], before[..2]);
    assert_eq!(abandoned[2], Seen::Ended(OrderId(99), Cause::Unavailable));
    assert_eq!(scene.ask(ANN, Ask::Bar(ids)), abandoned);
}

#[test]
fn m25_a_sweep_covers_its_trader_and_market_at_every_exchange_and_a_replay_does_nothing() {
    let mut scene = Scene::new();
    let here = scene.open_maker(|_| {});
    let there = scene.open_maker(|ticket| ticket.exchange = OTHER);
    let apart = scene.open_maker(|ticket| ticket.order.market.quote = Asset(3));
    let bobs = scene.open_taker(|_| {});
    let (in_flight, apart_in_flight) =
        (scene.maker(|_| {}), scene.maker(|ticket| ticket.order.market.quote = Asset(3)));
    let sweep = scene.signed(ANN, Ask::Sweep(Some(MARKET.pair())));
    let swept = [here.ended(Cause::Cancelled), there.ended(Cause::Cancelled), Seen::Swept(2)];
    assert_eq!(scene.resend(&sweep), swept);

    let later = scene.maker(|_| {});
    let seen = scene.send([&later, &in_flight, &apart_in_flight].map(Order::opening));
    assert_eq!(seen, [later.opened(), Seen::Declined(Decline::Swept), apart_in_flight.opened()]);
    scene.wait(59 * SECOND);
    assert_eq!(scene.resend(&sweep), [Seen::Swept(2)]);
    assert!(
        [&later, &apart, &bobs].iter().all(|order| scene.log.table.row(&order.row_id()).is_some())
    );
    assert_eq!(scene.ask(ANN, Ask::Sweep(None)).last(), Some(&Seen::Swept(3)));
}

#[test]
fn m25_a_fill_behind_a_sweep_in_one_parcel_is_refused() {
    let mut scene = Scene::new();
    let (maker, taker) = (scene.open_maker(|_| {}), scene.open_taker(|_| {}));
    let replacement = scene.replacement(&maker, |ticket| ticket.order.market.quote = Asset(3));
    let sweep = Command::Request(scene.signed(ANN, Ask::Sweep(Some(MARKET.pair()))));
    let seen = scene.send([sweep, matching(&taker, &[(&maker, 1)]), replacement.opening()]);
    let too_late = Seen::Declined(Decline::NothingToReplace);
    assert_eq!(seen, [maker.not_open(), too_late, maker.ended(Cause::Cancelled), Seen::Swept(1)]);
}

#[test]
fn m25_forgetting_one_sweep_leaves_a_later_one_in_force() {
    let mut scene = Scene::new();
    scene.ask(ANN, Ask::Sweep(None));
    scene.wait(50 * SECOND);
    let in_flight = scene.maker(|_| {});
    scene.ask(ANN, Ask::Sweep(None));
    scene.wait(20 * SECOND);
    assert_eq!(scene.send([in_flight.opening()]), [Seen::Declined(Decline::Swept)]);
}

#[test]
fn m26_a_timer_sweeps_at_its_latest_deadline_and_no_replay_moves_that() {
    let mut scene = Scene::new();
    let (maker, start) = (scene.open_maker(|_| {}), scene.log.now);
    let first = scene.signed(ANN, timer(1, start + 30 * SECOND));
    assert_eq!(scene.resend(&first), [Seen::Done]);
    scene.ask(ANN, timer(1, start + 5 * SECOND));
    scene.ask(ANN, timer(2, start + SECOND));
    scene.ask(ANN, Ask::Timer { name: 2, deadline: None });
    scene.resend(&first);
    assert_eq!(scene.wait(4 * SECOND), []);
    assert_eq!(scene.log.table.freeze().image(OTHER).timers.len(), 1);

    let in_flight = scene.maker(|_| {});
    let committed = scene.log.wait(SECOND);
    assert_eq!(seen(&committed), [maker.ended(Cause::TimerFired)]);
    assert!(
        matches!(committed.entry_for(OTHER).events[..], [Event::Timer(timer)] if timer.deadline.is_none())
    );
    assert_eq!(scene.send([in_flight.opening()]), [Seen::Declined(Decline::Swept)]);
    scene.resend(&first);
    assert_eq!(scene.log.table.next_due(), None);
}

#[test]
fn m26_timers_are_limited_in_length_and_number() {
    let mut scene = Scene::new();
    let far = scene.log.now + TIMER_SPAN_MAX;
    assert_eq!(
        scene.ask(ANN, timer(0, far + SECOND)),
        [Seen::Rejected(RequestFault::TimerTooLong)]
    );
    for name in 0..TIMERS_MAX as u64 {
        assert_eq!(scene.ask(ANN, timer(name, far)), [Seen::Done]);
    }
    assert_eq!(scene.ask(ANN, timer(999, far)), [Seen::Rejected(RequestFault::TooManyTimers)]);
    assert_eq!(scene.ask(ANN, timer(0, far)), [Seen::Done]);
}

#[test]
fn m27_a_read_bars_nothing_and_a_list_gives_every_row_in_pages() {
    let mut scene = Scene::new();
    scene.open_taker(|_| {});
    let makers = Vec::from_iter((0..REQUEST_IDS_MAX + 2).map(|_| scene.maker(|_| {})));
    assert_eq!(scene.ask(ANN, Ask::Read(vec![makers[0].id()])), [Seen::Absent, Seen::Done]);
    scene.send(makers.iter().rev().map(Order::opening));

    let (rows, next) =
        (Vec::from_iter(makers.iter().map(Order::opened)), makers[REQUEST_IDS_MAX].id());
    let (first, rest) = rows.split_at(REQUEST_IDS_MAX);
    let page = scene.ask(ANN, Ask::List { from: OrderId(0) });
    assert_eq!(page, [first, &[Seen::Page(REQUEST_IDS_MAX, Some(next))]].concat());
    assert_eq!(scene.ask(ANN, Ask::List { from: next }), [rest, &[Seen::Page(2, None)]].concat());
}
