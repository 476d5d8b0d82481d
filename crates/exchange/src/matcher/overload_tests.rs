//! Several leaders' flights and patience against a log of fixed speed, in steps of a millisecond.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use veil_market::Parcel;

use super::flight::Flight;
use super::tests::parcel_of_one_order;
use crate::patience::Patience;

const MS: Duration = Duration::from_millis(1);
/// The orders that the log judges in a step.
const CAPACITY: usize = 16;
const BURST: Range<u32> = 2_000..12_000;

#[derive(Default)]
struct Leader {
    flight: Flight,
    patience: Patience,
    /// When each order came that waits here, and each that is at the log.
    line: VecDeque<u32>,
    sent: VecDeque<u32>,
    judged: u64,
}

struct Outcome {
    came: u32,
    answered: u32,
    is_refused: bool,
}

/// Offers half of the capacity, and four times the capacity in the burst. Even with no queue, an order
/// takes `work` steps more than the round trip.
fn run(exchanges: usize, round_trip: u32, work: u32) -> Vec<Outcome> {
    let start = Instant::now();
    let pattern = parcel_of_one_order();
    let mut leaders = Vec::from_iter((0..exchanges).map(|_| Leader::default()));
    let mut queued = VecDeque::new();
    let mut committing: VecDeque<(u32, usize)> = VecDeque::new();
    let mut outcomes = Vec::new();
    for step in 0..BURST.end + 3_000 {
        let now = start + step * MS;
        while let Some((_, exchange)) = committing.pop_front_if(|(due, _)| *due <= step) {
            let leader = &mut leaders[exchange];
            leader.judged += 1;
            leader.flight.land(leader.judged, now);
            let came = leader.sent.pop_front().unwrap();
            outcomes.push(Outcome { came, answered: step, is_refused: false });
        }
        let offered = if BURST.contains(&step) { 4 * CAPACITY } else { CAPACITY / 2 };
        for (exchange, leader) in leaders.iter_mut().enumerate() {
            leader.line.extend(std::iter::repeat_n(step, offered / exchanges));
            while let Some(&came) = leader.line.front() {
                leader.patience.backlog = leader.line.len();
                if leader.patience.is_spent(start + came * MS, now) {
                    // A decline waits behind the orders that are at the log.
                    let answered = step + (queued.len() / CAPACITY) as u32 + round_trip;
                    outcomes.push(Outcome { came, answered, is_refused: true });
                } else if leader.flight.room_for_orders(round_trip * MS, now) > 0 {
                    let first = leader.judged + leader.sent.len() as u64;
                    leader.flight.send(&Parcel { first, ..pattern.clone() }, now);
                    leader.sent.push_back(came);
                    queued.push_back(exchange);
                } else {
                    break;
                }
                leader.line.pop_front();
            }
        }
        let checked = queued.drain(..queued.len().min(CAPACITY));
        committing.extend(checked.map(|exchange| (step + round_trip + work, exchange)));
    }
    outcomes
}

#[test]
fn four_times_the_capacity_keeps_the_log_busy_and_answers_quick_and_leaves_no_trace() {
    for (exchanges, round_trip) in [(1, 5), (4, 5), (1, 80), (4, 80)] {
        let outcomes = run(exchanges, round_trip, 0);
        let carried = outcomes.iter().filter(|order| !order.is_refused);
        let carried = carried.filter(|order| BURST.contains(&order.answered)).count();
        assert!(carried >= CAPACITY * BURST.len() * 95 / 100, "{carried} were carried");
        for Outcome { came, answered, is_refused } in outcomes {
            let queued = answered - came - round_trip;
            if (BURST.start + 1_000..BURST.end).contains(&came) {
                assert!(queued <= 95, "an order at {came} ms queued for {queued} ms");
            } else if came >= BURST.end + 1_000 {
                assert!(queued == 0 && !is_refused, "the burst still shows at {came} ms");
            } else if came < BURST.start {
                assert!(!is_refused, "an order was refused before the burst");
            }
        }
    }
}

#[test]
fn no_order_is_held_back_from_a_log_that_keeps_up_but_takes_time_over_its_checks() {
    let (round_trip, work) = (5, 25);
    let outcomes = run(1, round_trip, work);
    let steady = outcomes.iter().filter(|order| (1_000..BURST.start).contains(&order.came));
    assert_eq!(steady.map(|order| order.answered - order.came).max(), Some(round_trip + work));
}
