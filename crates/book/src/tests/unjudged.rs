//! Invariants 1, 6 and 9: what the log may yet refuse changes nothing for others.

use veil_market::Side::{Buy, Sell};
use veil_market::{Ask, Cause, Decline, LimitOrder, OrderId, Rate, Ticket, sale_room};
use veil_protocol::Fee;

use super::scene::{Scene, rate, trader};

/// Opens a taker that the book matches only once it is confirmed, and leaves that match in flight.
fn confirm_and_match(scene: &mut Scene, taker: Ticket) {
    let best = scene.prices()[usize::from(taker.order.side == Buy)].unwrap();
    let price = if taker.order.side == Buy { best - 1 } else { best + 1 };
    scene.open_false(scene.maker(99, taker.order.side.opposite(), 1, price));
    scene.open(taker);
    scene.judge(2);
    assert_eq!(scene.matches_in_flight(), 1);
}

fn replacing(old: u64, new: Ticket) -> Ticket {
    Ticket { trader: trader(old), replaces: Some(OrderId(old)), ..new }
}

#[test]
fn a_fill_that_is_refused_hides_no_price_from_takers_stops_or_onlookers() {
    for size in [5, 9] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Buy, 9, 20));
        scene.place(scene.maker(2, Buy, 50, 10));
        scene.place(Ticket { stop: Some(rate(15)), ..scene.taker(3, Sell, 1, 5) });
        scene.wait(5000);
        scene.shown.clear();
        for round in 0..100 {
            let unfillable = scene.taker(100 + round, Sell, size, 18);
            scene.log.unfillable.insert(unfillable.row_id());
            confirm_and_match(&mut scene, unfillable);
            scene.wait(40);
            if round == 99 {
                scene.open(scene.taker(4, Sell, 8, 5));
            }
            scene.settle();
        }
        assert_eq!((&scene.log.trades[..], scene.shown.len()), (&[(1, 4, 160, 8)][..], 0));
    }
}

#[test]
fn a_taker_that_is_filled_at_the_same_price_waits_for_no_verdict() {
    let mut scene = Scene::new();
    [1, 2].into_iter().for_each(|id| scene.place(scene.maker(id, Sell, 5, 10)));
    let first = scene.taker(3, Buy, 5, 10);
    confirm_and_match(&mut scene, first);
    scene.open(scene.taker(4, Buy, 5, 99));
    assert_eq!(scene.matches_in_flight(), 2);
}

#[test]
fn a_false_order_has_no_replacement_refused_and_a_real_one_leaves_the_old_order() {
    for is_false in [true, false] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, 5, 30));
        let bid = scene.maker(2, Buy, 5, 25);
        if is_false {
            scene.open_false(bid)
        } else {
            scene.open(bid)
        }
        scene.open(replacing(1, scene.maker(3, Sell, 5, 20)));
        // It waits for none that comes later.
        scene.open_false(Ticket { id: OrderId(4), ..bid });
        scene.settle();
        let declined = scene.log.declined.get(&OrderId(3)).cloned();
        let expected = match is_false {
            true => (None, [None, Some(20)]),
            false => (Some(Decline::TurnedAway(Cause::WouldTake)), [Some(25), Some(30)]),
        };
        assert_eq!((declined, scene.prices()), expected);
    }
}

#[test]
fn false_replacements_of_a_taker_hold_up_the_line_for_one_verdict() {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, 5, 10));
    scene.open_false(scene.maker(99, Sell, 1, 9));
    scene.open(scene.limit(2, Buy, 1, 10));
    scene.open(scene.taker(3, Buy, 1, 10));
    for id in 100..110 {
        let earlier = scene.in_flight.len();
        let new = replacing(2, scene.limit(id, Buy, 1, 8));
        scene.open_false(new);
        scene.judge(earlier);
    }
    assert_eq!(scene.log.trades, [(1, 2, 1, 10), (1, 3, 1, 10)]);
}

/// What a prober has been told after each round of the log.
fn told(hidden: u64, taker: fn(&Scene) -> Ticket, probe: fn(&mut Scene)) -> Vec<String> {
    let mut scene = Scene::new();
    scene.place(scene.maker(1, Sell, hidden, 10));
    for (id, side, price) in [(2, Sell, 11), (3, Buy, 5)] {
        scene.place(scene.quote(id, side, 50, price));
        scene.set(id, 1, price, 50);
    }
    scene.place(scene.maker(4, Buy, 1, 4));
    scene.notices.clear();
    scene.shown.clear();
    let taker = taker(&scene);
    scene.open_false(taker);
    probe(&mut scene);
    let round = |_| {
        let causes = Vec::from_iter(scene.log.ended.values());
        let counts = (scene.notices.len(), scene.shown.len(), scene.log.trades.len());
        let told = format!("{causes:?} {:?} {counts:?}", scene.log.declined);
        scene.judge(usize::MAX);
        told
    };
    (0..5).map(round).collect()
}

#[test]
fn no_free_answer_or_its_time_shows_what_a_false_taker_has_left() {
    let takers: [fn(&Scene) -> Ticket; 4] = [
        |scene| scene.taker(9, Buy, 20, 10),
        |scene| scene.taker(9, Buy, 20, 11),
        |scene| scene.limit(9, Buy, 20, 10),
        |scene| Ticket { is_fill_or_kill: true, ..scene.taker(9, Buy, 20, 10) },
    ];
    let probes: [fn(&mut Scene); 8] = [
        |scene| scene.open(replacing(4, scene.maker(10, Buy, 1, 10))),
        |scene| scene.open(replacing(2, scene.maker(10, Sell, 1, 9))),
        |scene| scene.open(scene.maker(10, Buy, 1, 10)),
        |scene| {
            scene.open(Ticket { max_fee: Fee::ZERO, fee_budget: 0, ..scene.limit(10, Buy, 1, 10) })
        },
        |scene| scene.open(Ticket { is_fill_or_kill: true, ..scene.taker(10, Buy, 999, 10) }),
        |scene| (2..4).for_each(|revision| scene.set(2, revision, 11 + revision, 50)),
        |scene| {
            scene.open_false(scene.taker(10, Buy, 1, 10));
            scene.open(scene.taker(11, Buy, 1, 6));
        },
        |scene| {
            scene.open_false(scene.taker(10, Buy, 1, 10));
            scene.open_false(scene.taker(11, Sell, 1, 5));
            scene.set(3, 2, 5, 50);
        },
    ];
    for (first, taker) in takers.into_iter().enumerate() {
        for (second, probe) in probes.into_iter().enumerate() {
            let [less, same, more] = [15, 20, 25].map(|hidden| told(hidden, taker, probe));
            assert_eq!([&less, &same], [&more; 2], "taker {first}, probe {second}");
        }
    }
}

#[test]
fn the_time_of_a_killed_stop_shows_nothing_of_what_a_false_taker_has_met() {
    let is_killed_at_once = |hidden| {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Sell, hidden, 10));
        scene.wait(5000);
        let killed = |id, size| Ticket { is_fill_or_kill: true, ..scene.taker(id, Buy, size, 10) };
        let [stop, false_taker] = [killed(2, 999), killed(3, 20)];
        scene.open(Ticket { stop: Some(rate(10)), ..stop });
        scene.open_false(false_taker);
        scene.judge(1);
        scene.judge(usize::MAX);
        scene.cause(2).is_some()
    };
    assert_eq!(is_killed_at_once(15), is_killed_at_once(25));
}

#[test]
fn a_sale_gets_no_more_than_its_note_is_sure_to_have_room_for() {
    const COIN: u64 = 1 << 60;
    for (limit, sold, cause) in [(1, 2, Cause::Unfillable), (2, 3, Cause::Filled)] {
        let mut scene = Scene::new();
        scene.place(scene.maker(1, Buy, 3, 4 * COIN));
        scene.place(scene.taker(2, Sell, 3, limit * COIN));
        assert!(sold * 4 * COIN <= sale_room(3 * limit * COIN));
        assert_eq!(scene.log.trades, [(1, 2, sold * 4 * COIN, sold)]);
        assert_eq!(scene.cause(2), Some(cause));
    }
}

#[test]
fn a_taker_that_cannot_be_filled_ends_no_maker() {
    let mut scene = Scene::new();
    let price = Rate::new(20_001, 4).unwrap();
    let odd = |ticket: Ticket| Ticket { order: LimitOrder { price, ..ticket.order }, ..ticket };
    scene.place(odd(scene.maker(1, Sell, 8, 1)));
    scene.place(scene.taker(2, Buy, 1, 6000));
    let unfillable = odd(scene.taker(3, Buy, 8, 1));
    scene.log.unfillable.insert(unfillable.row_id());
    scene.place(unfillable);
    assert_eq!((scene.log.refused_fills, scene.cause(1)), (1, None));
}

#[test]
fn a_new_leader_shows_no_price_behind_a_quote_that_takers_wait_for() {
    let mut scene = Scene::new();
    scene.place(scene.quote(1, Buy, 5, 21));
    scene.set(1, 1, 20, 5);
    scene.place(scene.maker(2, Buy, 5, 10));
    scene.place(scene.maker(3, Sell, 5, 30));
    scene.elect(1);
    scene.wait(100);
    assert_eq!(scene.prices(), [None, Some(30)]);
    scene.set(1, 2, 20, 5);
    assert!(scene.shown.iter().all(|prices| prices.bid != Some(rate(10))));
    assert_eq!(scene.prices(), [Some(20), Some(30)]);
}

/// The stop's owner replaces it just as the market reaches it, and a taker follows.
#[test]
fn a_stop_that_is_being_replaced_reserves_nothing() {
    let mut scene = Scene::new();
    for (id, price) in [(1, 10), (2, 12), (3, 20)] {
        scene.place(scene.maker(id, Sell, 1, price));
    }
    let stop = Ticket { stop: Some(rate(11)), ..scene.taker(4, Buy, 1, 12) };
    scene.place(stop);
    scene.wait(5000);
    let mut new = Ticket { id: OrderId(5), replaces: Some(stop.id), ..stop };
    new.order.price = rate(5);
    scene.open(new);
    scene.ask(1, Ask::Cancel(vec![OrderId(1)]));
    scene.place(scene.taker(6, Buy, 1, 20));
    assert_eq!((&scene.log.trades[..], scene.log.refused_fills), (&[(2, 6, 1, 12)][..], 0));
}
