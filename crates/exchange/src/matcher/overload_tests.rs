//! Leaders' windows and spacing against a model of the log and of traders, in steps of a millisecond.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_market::{Parcel, Spacer};

use super::flight::Flight;
use super::tests::parcel_of_one_order;
use crate::overload::{Overload, Sender};

const MS: Duration = Duration::from_millis(1);
/// The orders that the log judges in a step, on average.
const CAPACITY: f64 = 8.0;
const DECLINE_COST: f64 = 0.4;
const BURST: Range<u32> = 3_000..18_000;
const END: u32 = BURST.end + 4_000;

#[derive(Clone, Copy)]
struct Plan {
    exchanges: usize,
    round_trip: u32,
    /// Even with no queue, an order takes this many steps more than the round trip.
    work: u32,
    /// From the start of the burst on, it takes so many more again.
    slowed: u32,
    /// Those of each exchange.
    streams: usize,
    /// Each stream has a message at least this often.
    news_gap: u32,
    /// Picks the stream of an order, given the step and a random one.
    sender: fn(u32, usize) -> usize,
    obeys: fn(usize) -> bool,
    /// As multiples of the capacity, in each step.
    offered: fn(u32) -> f64,
    speed: fn(u32) -> f64,
    /// The steps from when a wallet lets an order pass until it arrives.
    lag: u32,
    /// Wallets have notes for only so many unanswered orders, and hold the others back.
    notes: usize,
    /// The step at which the terms are resumed at another leader of the sequencers.
    failover: Option<u32>,
    /// Orders come evenly, and the log keeps its speed.
    is_even: bool,
}

const USUAL: Plan = Plan {
    exchanges: 1,
    round_trip: 5,
    work: 0,
    slowed: 0,
    streams: 8,
    news_gap: 10,
    sender: |_, any| any,
    obeys: |_| true,
    offered: |step| if BURST.contains(&step) { 4.0 } else { 0.5 },
    speed: |_| 1.0,
    lag: 0,
    notes: usize::MAX,
    failover: None,
    is_even: false,
};

#[derive(Clone, Copy)]
struct Order {
    came: u32,
    stream: usize,
    fate: Fate,
    /// When it went on to the log.
    sent: u32,
    answered: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Served,
    Unsigned,
    Declined,
    Dropped,
}

#[derive(Default)]
struct Stream {
    spacer: Spacer,
    sender: Sender,
    line: VecDeque<Order>,
}

struct Leader {
    flight: Flight,
    overload: Overload,
    streams: Vec<Stream>,
    /// The streams whose lines hold orders, in the order of their turns.
    turns: VecDeque<usize>,
    sent: u64,
    judged: u64,
}

struct Run(Vec<Order>);

impl Leader {
    fn arrive(&mut self, mut order: Order, now: Instant) {
        let stream = &mut self.streams[order.stream];
        if !self.overload.admit(&mut stream.sender, now) {
            order.fate = Fate::Declined;
        }
        self.turns.extend(stream.line.is_empty().then_some(order.stream));
        stream.line.push_back(order);
    }

    /// The next order that leaves the lines.
    fn next(&mut self, has_room: bool, start: Instant, now: Instant) -> Option<Order> {
        let Stream { line, sender, .. } = &mut self.streams[*self.turns.front()?];
        let order = &mut line[0];
        if order.fate == Fate::Served {
            if self.overload.has_waited_too_long(start + order.came * MS, now) {
                order.fate = Fate::Declined;
                self.overload.forget(sender, 1);
            } else if has_room {
                self.overload.serve(sender, now);
            } else {
                return None;
            }
        }
        if order.fate == Fate::Declined && !self.overload.take_decline() {
            order.fate = Fate::Dropped;
        }
        let order = line.pop_front()?;
        if line.is_empty() {
            self.turns.pop_front();
        } else if order.fate == Fate::Served {
            self.turns.rotate_left(1);
        }
        Some(order)
    }
}

/// Orders come at random, and the log's speed varies by a quarter each way.
fn run(plan: Plan) -> Run {
    let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
    let pattern = parcel_of_one_order();
    let mut leaders = Vec::from_iter((0..plan.exchanges).map(|_| Leader {
        flight: Flight::default(),
        overload: Overload::new(start),
        streams: (0..plan.streams).map(|_| Stream::default()).collect(),
        turns: VecDeque::new(),
        sent: 0,
        judged: 0,
    }));
    let mut queued: VecDeque<(usize, Order)> = VecDeque::new();
    let mut committing: VecDeque<(usize, Order)> = VecDeque::new();
    let mut signing: VecDeque<(usize, Order)> = VecDeque::new();
    let (mut held, mut unanswered) = (VecDeque::new(), 0);
    let (mut done, mut budget, mut luck) = (Vec::new(), 0.0, 1.0);
    for step in 0..END {
        let now = start + step * MS;
        while let Some((exchange, order)) = committing.pop_front_if(|(_, it)| it.answered <= step) {
            let leader = &mut leaders[exchange];
            leader.judged += u64::from(order.fate == Fate::Served);
            leader.flight.land(leader.judged, &mut leader.overload, now);
            unanswered -= 1;
            let stream = &mut leader.streams[order.stream];
            stream.spacer.spacing = leader.overload.tell(&mut stream.sender, now);
            done.push(order);
        }
        let spread = if plan.is_even { 1.0 } else { rng.random_range(0.0..2.0) };
        let offered = CAPACITY * (plan.offered)(step) * spread;
        for number in 0..(offered + rng.random::<f64>()) as usize {
            let exchange = (step as usize + number) % plan.exchanges;
            let stream = (plan.sender)(step, rng.random_range(0..plan.streams));
            let order = Order { came: step, stream, fate: Fate::Served, sent: 0, answered: step };
            held.push_back((exchange, order));
        }
        while let Some((exchange, order)) = held.pop_front_if(|_| unanswered < plan.notes) {
            let stream = order.stream;
            let spacer = &mut leaders[exchange].streams[stream].spacer;
            match !(plan.obeys)(stream) || spacer.take(step * MS, || rng.random()) {
                true => {
                    signing.push_back((exchange, order));
                    unanswered += 1;
                }
                false => done.push(Order { fate: Fate::Unsigned, answered: step, ..order }),
            }
        }
        while let Some((exchange, order)) =
            signing.pop_front_if(|(_, it)| it.came + plan.lag <= step)
        {
            leaders[exchange].arrive(Order { came: step, ..order }, now);
        }
        for (exchange, leader) in leaders.iter_mut().enumerate() {
            if plan.failover == Some(step) {
                leader.overload.note_failover(now);
            }
            let due = leader.streams.iter_mut().skip((step % plan.news_gap) as usize);
            for stream in due.step_by(plan.news_gap as usize) {
                stream.spacer.spacing = leader.overload.tell(&mut stream.sender, now);
            }
            let round_trip = plan.round_trip * MS + leader.overload.slack();
            while let room = leader.flight.room_for_orders(round_trip, now)
                && let Some(order) = leader.next(room > 0, start, now)
            {
                if order.fate == Fate::Served {
                    leader.flight.send(&Parcel { first: leader.sent, ..pattern.clone() }, now);
                    leader.sent += 1;
                }
                match order.fate {
                    Fate::Dropped => {
                        done.push(Order { answered: step, ..order });
                        unanswered -= 1;
                    }
                    _ => queued.push_back((exchange, Order { sent: step, ..order })),
                }
            }
        }
        if step % 20 == 0 && !plan.is_even {
            luck = rng.random_range(0.75..1.25);
        }
        budget = f64::min(budget, 0.0) + CAPACITY * luck * (plan.speed)(step);
        while let Some((exchange, order)) = queued.pop_front_if(|_| budget > 0.0) {
            budget -= if order.fate == Fate::Served { 1.0 } else { DECLINE_COST };
            let slowed = if step < BURST.start { 0 } else { plan.slowed };
            let answered = step + plan.round_trip + plan.work + slowed;
            committing.push_back((exchange, Order { answered, ..order }));
        }
    }
    Run(done)
}

impl Run {
    fn served(&self) -> impl Iterator<Item = &Order> {
        self.0.iter().filter(|order| order.fate == Fate::Served)
    }

    fn refused(&self) -> impl Iterator<Item = &Order> {
        self.0.iter().filter(|order| order.fate != Fate::Served)
    }

    /// The share of the capacity.
    fn carried(&self) -> f64 {
        let served = self.served().filter(|order| BURST.contains(&order.answered)).count();
        served as f64 / CAPACITY / BURST.len() as f64
    }

    fn assert_no_trace(&self, round_trip: u32) {
        for order in self.0.iter().filter(|it| !(BURST.start..BURST.end + 2_000).contains(&it.came))
        {
            assert!(order.fate == Fate::Served, "an order at {} ms was refused", order.came);
            let is_usual = order.came < 1_000 || order.answered - order.came <= round_trip + 20;
            assert!(is_usual, "the burst shows at {} ms", order.came);
        }
    }
}

/// Of the orders that came in the burst.
fn p99<'a>(orders: impl Iterator<Item = &'a Order>) -> u32 {
    let orders = orders.filter(|order| BURST.contains(&order.came));
    let mut waits = Vec::from_iter(orders.map(|order| match order.fate {
        Fate::Dropped => u32::MAX,
        _ => order.answered - order.came,
    }));
    waits.sort_unstable();
    waits.get(waits.len() * 99 / 100).copied().unwrap_or(0)
}

const CROWD: Plan = Plan { streams: 40_000, news_gap: 1_000, ..USUAL };

#[test]
fn four_times_the_capacity_keeps_the_log_busy_and_answers_quick_and_leaves_no_trace() {
    for (exchanges, round_trip, streams) in
        [(1, 5, 1), (1, 5, 8), (1, 5, 1_000), (4, 5, 8), (1, 80, 8), (4, 80, 8)]
    {
        let run = run(Plan { exchanges, round_trip, streams, ..USUAL });
        assert!(run.carried() >= 0.95, "{} was carried", run.carried());
        let waits = [p99(run.served()), p99(run.refused())];
        assert!(waits[0] <= 245 + round_trip && waits[1] <= 100, "{waits:?}");
        let signed = run.refused().filter(|order| order.fate != Fate::Unsigned).count();
        assert!(signed * 50 < run.refused().count(), "{signed} were signed in vain");
        run.assert_no_trace(round_trip);
    }
}

#[test]
fn an_even_overload_keeps_every_queue_short_after_its_first_second_and_is_over_in_another() {
    for (exchanges, round_trip) in [(1, 5), (4, 5), (1, 80), (4, 80)] {
        let plan = Plan { exchanges, round_trip, is_even: true, ..USUAL };
        let run = run(Plan { speed: |_| 2.0, offered: |step| 2.0 * (USUAL.offered)(step), ..plan });
        assert!(run.carried() >= 0.95 * 2.0, "{} was carried", run.carried());
        for Order { came, answered, fate, .. } in run.0 {
            let queued = (answered - came).saturating_sub(round_trip);
            if (BURST.start + 1_000..BURST.end).contains(&came) {
                assert!(queued <= 95, "an order at {came} ms queued for {queued} ms");
            } else if came < BURST.start {
                assert!(fate == Fate::Served, "an order at {came} ms was refused");
            } else if came >= BURST.end + 1_000 {
                assert!(queued == 0 && fate == Fate::Served, "the burst still shows at {came} ms");
            }
        }
    }
}

#[test]
fn a_surge_that_hardly_exceeds_what_a_slowed_log_has_taken_is_seen_within_a_second() {
    let offered = |step| if BURST.contains(&step) { 1.3 } else { 0.5 };
    let speed = |step| if (BURST.start + 200..BURST.end).contains(&step) { 0.4 } else { 1.0 };
    let first = run(Plan { offered, speed, ..USUAL }).refused().map(|order| order.answered).min();
    assert!(first.is_some_and(|first| first < BURST.start + 1_000), "{first:?}");
}

const A_FIFTH_TOO_MUCH: Plan =
    Plan { offered: |step| if BURST.contains(&step) { 1.2 } else { 0.5 }, ..USUAL };

#[test]
fn no_queue_stands_at_a_full_log_although_wallets_hold_the_excess_back() {
    for exchanges in [1, 2, 6] {
        let run = run(Plan { exchanges, notes: 150 * CAPACITY as usize, ..A_FIFTH_TOO_MUCH });
        assert!(run.carried() >= 0.95, "{} was carried", run.carried());
        let later = run.served().filter(|order| order.sent >= BURST.start + 3_000);
        let longest = later.map(|order| order.answered - order.sent).max();
        assert!(longest < Some(110), "the log took {longest:?} ms, at {exchanges} exchanges");
    }
}

#[test]
fn a_queue_that_neither_grows_nor_drains_is_an_overload() {
    for exchanges in [1, 2, 6] {
        let run = run(Plan { exchanges, notes: 400 * CAPACITY as usize, ..A_FIFTH_TOO_MUCH });
        assert!(run.carried() >= 0.95, "{} was carried", run.carried());
        let later = Run(Vec::from_iter(run.0.into_iter().filter(|it| it.came >= 10_000)));
        let waits = [p99(later.served()), p99(later.refused())];
        let refused = later.refused().count();
        assert!(refused > 0 && waits[0] <= 250 && waits[1] <= 100, "{refused}: {waits:?}");
    }
}

#[test]
fn a_log_that_has_become_slow_for_good_is_not_taken_for_a_full_one() {
    let run = run(Plan { slowed: 100, offered: |_| 0.7, speed: |_| 1.5, ..USUAL });
    let later = run.0.iter().filter(|order| order.came >= BURST.start + 5_000);
    assert_eq!(run.refused().count(), 0);
    assert!(later.map(|order| order.answered - order.came).max() < Some(150));
}

#[test]
fn an_overload_outlasts_a_spell_in_which_the_log_was_slow() {
    let speed = |step| if (6_000..9_000).contains(&step) { 0.1 } else { 1.0 };
    let run = run(Plan { speed, ..USUAL });
    let mut signed = run.refused().filter(|order| order.fate != Fate::Unsigned);
    assert!(signed.all(|order| order.came < 9_000), "the overload has begun anew");
    let later = 11_500..BURST.end;
    let served = run.served().filter(|order| later.contains(&order.came)).count();
    assert!(served as f64 > 0.95 * CAPACITY * later.len() as f64, "{served} were served");
}

#[test]
fn many_senders_with_an_order_now_and_then_are_an_overload_too() {
    let run = run(CROWD);
    assert!(run.carried() >= 0.9, "{} was carried", run.carried());
    run.assert_no_trace(CROWD.round_trip);
}

#[test]
fn senders_that_ignore_the_spacing_leave_the_log_to_orders() {
    for plan in [USUAL, CROWD] {
        let run = run(Plan { obeys: |_| false, ..plan });
        assert!(run.carried() >= 0.9, "{} was carried", run.carried());
        run.assert_no_trace(plan.round_trip);
    }
}

#[test]
fn one_streams_flood_is_refused_in_place_of_others_whether_or_not_it_keeps_the_spacing() {
    let sender = |step, any| if BURST.contains(&step) && any >= 100 { 0 } else { any % 100 };
    for obeys in [|_| true, |stream| stream != 0] {
        let run = run(Plan { streams: 1_000, sender, obeys, ..USUAL });
        // A few wait too long behind the flood's first declines.
        let others = Vec::from_iter(run.refused().filter(|order| order.stream != 0));
        assert!(others.len() < 10 && others.iter().all(|order| order.came < BURST.start + 500));
        assert!(run.carried() >= 0.9, "{} was carried", run.carried());
    }
}

#[test]
fn a_queue_that_will_drain_by_itself_refuses_nothing() {
    const PAUSE: Range<u32> = 3_000..5_000;
    let steady = Plan { offered: |_| 0.9, ..USUAL };
    let busy_second = Plan { offered: |step| if step / 1_000 == 4 { 0.99 } else { 0.33 }, ..USUAL };
    let plans = [
        ("a busy second", busy_second),
        ("a busy second far away", Plan { round_trip: 80, ..busy_second }),
        (
            "a hiccup in it",
            Plan { speed: |step| f64::from(!(3_990..4_200).contains(&step)), ..busy_second },
        ),
        (
            "a second of too much",
            Plan { offered: |step| if step / 1_000 == 4 { 1.7 } else { 0.5 }, ..USUAL },
        ),
        ("a lump", Plan { offered: |step| if step / 50 == 81 { 10.0 } else { 0.5 }, ..USUAL }),
        (
            "a cold start",
            Plan { speed: |step| (0.1 + f64::from(step) / 2_000.0).min(1.0), ..steady },
        ),
        ("a stall of the log", Plan { speed: |step| f64::from(!PAUSE.contains(&step)), ..steady }),
        (
            "no leader",
            Plan {
                offered: |step| match step {
                    3_000..5_000 => 0.0,
                    5_000..5_400 => 0.9 * 6.0,
                    _ => 0.9,
                },
                ..USUAL
            },
        ),
    ];
    for (cause, plan) in plans {
        assert_eq!(run(plan).refused().count(), 0, "{cause}");
    }
}

#[test]
fn a_busy_second_that_meets_a_new_leader_of_the_sequencers_is_served_although_that_starts_slowly() {
    let plan = Plan {
        offered: |step| if step / 1_000 == 4 { 0.99 } else { 0.33 },
        speed: |step| match step {
            4_000..4_150 => 0.0,
            4_150..5_200 => 0.3,
            _ => 1.0,
        },
        ..USUAL
    };
    let refused = |failover| run(Plan { failover, ..plan }).refused().count();
    assert!(refused(None) > 0, "it would not pass for an overload anyway");
    assert_eq!(refused(Some(4_120)), 0);
}

/// A standby takes over at step 4,000, after half a second with no leader. The log is then slow, as
/// every wallet searches it for what it has missed.
fn takeover<const BUSY_FROM: u32>() -> Plan {
    fn due(step: u32, busy_from: u32) -> f64 {
        if (busy_from..busy_from + 1_000).contains(&step) { 1.2 } else { 0.4 }
    }
    Plan {
        offered: |step| match step {
            ..4_000 => 0.0,
            4_000..4_500 => due(step, BUSY_FROM) + due(step - 500, BUSY_FROM),
            _ => due(step, BUSY_FROM),
        },
        speed: |step| match step {
            4_000..5_000 => 0.3,
            5_000..6_500 => 0.7,
            _ => 1.0,
        },
        failover: Some(4_000),
        ..USUAL
    }
}

#[test]
fn an_overload_that_begins_with_a_term_is_seen_soon_after_its_first_three_seconds() {
    let run = run(Plan { failover: Some(BURST.start), ..USUAL });
    let first = run.refused().map(|order| order.answered - BURST.start).min();
    assert!(first.is_some_and(|first| (3_000..4_000).contains(&first)), "{first:?}");
    run.assert_no_trace(USUAL.round_trip);
}

#[test]
fn a_busy_second_is_served_however_it_falls_around_a_takeover() {
    let plans = [
        takeover::<3_000>,
        takeover::<3_500>,
        takeover::<4_000>,
        takeover::<4_500>,
        takeover::<5_000>,
    ];
    for notes in [usize::MAX, 4_000] {
        let refused = plans.map(|plan| run(Plan { notes, ..plan() }).refused().count());
        assert_eq!(refused, [0; 5], "with notes for {notes} orders");
    }
}

/// A machine whose host takes its cores for `stalled` steps of every 130, and that can still carry 1.5.
fn stalling(step: u32, stalled: u32) -> f64 {
    if step % 130 < stalled { 0.0 } else { 1.5 * 130.0 / f64::from(130 - stalled) }
}

#[test]
fn a_log_that_is_slow_for_stalls_or_long_checks_refuses_nothing_that_it_could_carry() {
    let speeds: [fn(u32) -> f64; 3] =
        [|_| 1.5, |step| stalling(step, 70), |step| stalling(step, 100)];
    for (exchanges, round_trip, work) in [(1, 5, 25), (1, 40, 25), (4, 5, 25), (1, 5, 80)] {
        for speed in speeds {
            let plan = Plan { exchanges, round_trip, work, speed, ..USUAL };
            let steady = run(Plan { offered: |_| 0.7, ..plan });
            let (refused, wait) = (steady.refused().count(), p99(steady.served()));
            assert!(refused == 0 && wait < 200, "{refused} were refused, at {wait} ms");
            let burst = run(Plan { offered: |step| 1.5 * (USUAL.offered)(step), ..plan });
            assert!(burst.carried() >= 0.9 * 1.5, "{} was carried", burst.carried());
        }
    }
}

#[test]
fn the_spacing_settles_although_orders_come_a_while_after_their_wallets_let_them_pass() {
    let offered = |step| if BURST.contains(&step) { 4.0 } else { 0.33 };
    let run = run(Plan { lag: 100, work: 10, offered, ..USUAL });
    let (carried, wait) = (run.carried(), p99(run.served()));
    assert!(carried >= 0.95 && wait <= 250, "{carried} was carried, at {wait} ms");
}

#[test]
fn no_order_is_held_back_from_a_log_that_keeps_up_but_takes_time_over_its_checks() {
    let run = run(Plan { work: 25, offered: |_| 0.5, speed: |_| 2.0, ..USUAL });
    let steady = run.0.iter().filter(|order| order.came >= 1_000);
    assert_eq!(steady.map(|order| order.answered - order.came).max(), Some(USUAL.round_trip + 25));
}
