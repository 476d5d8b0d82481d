//! The one line in which actions wait for a core and for credit, before any cryptography.
//!
//! Trades come in chains, so refusing one dooms most of those behind it. The waiting line therefore
//! refuses all its first copies at once, which are always the newest work. Chains cross gateways, so
//! all of them do it on the same beat. A line that will drain by itself is not refused, as after a
//! stall, an election or one large message.
//!
//! A resend cannot be refused, and turning it away would only bring it back behind its descendants. So
//! it keeps its place. So do the actions of clients that have had little part in the overload.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use veil_api::limits::{ANSWER_TIME_MAX, BEAT, LINE_MAX, OUTAGE, OVERLOAD_MEMORY, PERIOD};

/// A stall makes a line grow in the period that it falls in, and while credit is earned back.
const GROWING_PERIODS: u32 = 4;

/// A client is spared if another has this many times as much in line.
const SPARED_BELOW: usize = 16;

pub trait FromClient {
    /// The same for all that one address sends.
    fn client(&self) -> usize;
}

pub struct WaitingLine<T> {
    line: VecDeque<Waiting<T>>,
    growth: Growth,
    beat: u128,
    overloaded_until: Instant,
}

struct Waiting<T> {
    since: Instant,
    is_resend: bool,
    action: T,
}

/// Notices a line that grows although it moves. A period goes on until the line has moved.
struct Growth {
    /// The periods in a row in which it grew.
    periods: u32,
    start: Instant,
    length_at_start: usize,
    has_moved: bool,
}

impl<T: FromClient> WaitingLine<T> {
    pub fn new(now: Instant) -> Self {
        let growth = Growth { periods: 0, start: now, length_at_start: 0, has_moved: false };
        Self { line: VecDeque::new(), growth, beat: 0, overloaded_until: now }
    }

    pub fn len(&self) -> usize {
        self.line.len()
    }

    /// Gives `action` back if the line is full.
    pub fn join(&mut self, is_resend: bool, action: T, now: Instant) -> Option<T> {
        if self.line.len() >= LINE_MAX {
            // A full line cannot get longer, so a period in which it overflows counts as growth.
            self.growth.length_at_start = 0;
            return Some(action);
        }
        self.line.push_back(Waiting { since: now, is_resend, action });
        None
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Lets in the first `count`.
    pub fn admit(&mut self, count: usize) -> Vec<T> {
        self.growth.has_moved = true;
        self.line.drain(..count).map(|waiting| waiting.action).collect()
    }

    /// The actions to turn away now. `beat` changes once in each [`BEAT`].
    pub fn turn_away(&mut self, beat: u128, now: Instant) -> Vec<T> {
        let on_beat = std::mem::replace(&mut self.beat, beat) != beat;
        let waited = self.line.front().map_or(Duration::ZERO, |first| now - first.since);
        let is_outgrown = self.growth.judge(self.line.len(), now) && waited >= BEAT;
        let is_due = match self.is_overloaded(now) {
            true => on_beat && waited >= PERIOD,
            false => is_outgrown || waited >= OUTAGE,
        };
        if !is_due {
            return Vec::new();
        }
        self.overloaded_until = now + OVERLOAD_MEMORY;
        let spared = self.light_clients();
        let stays = |it: &Waiting<T>| match it.is_resend {
            true => now + BEAT < it.since + ANSWER_TIME_MAX,
            false => now + BEAT < it.since + OUTAGE && spared.contains(&it.action.client()),
        };
        let (staying, leaving): (_, VecDeque<_>) = self.line.drain(..).partition(stays);
        self.line = staying;
        leaving.into_iter().map(|waiting| waiting.action).collect()
    }

    /// None, if together they are much of the overload themselves.
    fn light_clients(&self) -> BTreeSet<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.line.iter().for_each(|it| *counts.entry(it.action.client()).or_default() += 1);
        let most = counts.values().copied().max().unwrap_or(0);
        counts.retain(|_, count| *count * SPARED_BELOW <= most);
        let are_few = counts.values().sum::<usize>() <= self.line.len() / 4;
        counts.into_keys().filter(|_| are_few).collect()
    }
}

impl Growth {
    /// Whether it has for several periods.
    fn judge(&mut self, length: usize, now: Instant) -> bool {
        if now >= self.start + PERIOD && (self.has_moved || length == 0) {
            self.periods = if length > self.length_at_start { self.periods + 1 } else { 0 };
            (self.start, self.length_at_start, self.has_moved) = (now, length, false);
        }
        self.periods >= GROWING_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl FromClient for u64 {
        fn client(&self) -> usize {
            0
        }
    }

    impl FromClient for (usize, u64) {
        fn client(&self) -> usize {
            self.0
        }
    }

    #[derive(Default)]
    struct Run {
        /// Each in milliseconds, in the order of the answers.
        admitted_after: Vec<u64>,
        refused_after: Vec<u64>,
    }

    /// Each millisecond, `offered` actions arrive and up to `served` are let in.
    fn run(millis: u64, offered: impl Fn(u64) -> usize, served: impl Fn(u64) -> usize) -> Run {
        let start = Instant::now();
        let (mut waiting_line, mut run) = (WaitingLine::new(start), Run::default());
        for milli in 0..millis {
            let now = start + Duration::from_millis(milli);
            let no_room = (0..offered(milli)).filter_map(|_| waiting_line.join(false, milli, now));
            run.refused_after.extend(no_room.map(|_| 0));
            let count = served(milli).min(waiting_line.len());
            if count > 0 {
                run.admitted_after
                    .extend(waiting_line.admit(count).iter().map(|since| milli - since));
            }
            run.refused_after.extend(
                waiting_line.turn_away((milli / 400).into(), now).iter().map(|since| milli - since),
            );
        }
        run
    }

    fn p99(waits: &[u64]) -> u64 {
        let mut waits = waits.to_vec();
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    }

    #[test]
    fn one_large_message_that_drains_by_itself_is_not_refused() {
        let run = run(6000, |milli| if milli % 2000 == 0 { 8000 } else { 1 }, |_| 10);
        assert_eq!((run.refused_after.len(), run.admitted_after.len()), (0, 3 * 8000 + 5997));
    }

    #[test]
    fn no_stall_up_to_the_length_of_an_election_is_taken_for_an_overload() {
        for stall in (1..1500).step_by(7) {
            let served = |milli| if (505..505 + stall).contains(&milli) { 0 } else { 100 };
            assert_eq!(run(4000, |_| 30, served).refused_after.len(), 0, "{stall} ms");
        }
    }

    #[test]
    fn past_capacity_waits_and_refusals_are_short_and_the_capacity_is_used() {
        for offered in [110, 130, 300, 1000] {
            let run = run(10_000, |_| offered, |_| 100);
            assert_eq!(run.admitted_after.len(), 10_000 * 100, "{offered}");
            for waits in [&run.admitted_after, &run.refused_after] {
                let (at_onset, later) =
                    (waits.iter().max().unwrap(), p99(&waits[waits.len() / 2..]));
                assert!(*at_onset <= 450 && later <= 400, "{at_onset}, then {later} at {offered}");
            }
        }
    }

    #[test]
    fn one_clients_flood_gets_no_other_client_refused() {
        let start = Instant::now();
        let (mut line, mut waits) = (WaitingLine::new(start), Vec::new());
        for milli in 0..10_000 {
            let now = start + Duration::from_millis(milli);
            for client in [0; 200].into_iter().chain([1, 1, 2 + milli as usize]) {
                assert!(line.join(false, (client, milli), now).is_none());
            }
            let honest = line.admit(15).into_iter().filter(|(client, _)| *client > 0);
            waits.extend(honest.map(|(_, since)| milli - since));
            assert!(line.turn_away((milli / 400).into(), now).iter().all(|it| it.0 == 0));
        }
        assert!(waits.len() > 3 * 9500 && waits.iter().all(|wait| *wait <= 500));
    }

    #[test]
    fn a_slow_link_is_found_to_be_overloaded_well_within_the_patience() {
        let run = run(
            3000,
            |milli| usize::from(milli % 4 == 0),
            |milli| 2 * usize::from(milli % 80 == 0),
        );
        assert!(run.refused_after.iter().max().is_some_and(|wait| *wait < 800));
    }

    #[test]
    fn a_line_that_moves_in_rare_lumps_is_found_out_within_the_patience() {
        let run = run(10_000, |_| 1, |milli| usize::from(milli % 400 < 32));
        assert!(run.refused_after.iter().all(|wait| *wait <= OUTAGE.as_millis() as u64));
        assert!(run.admitted_after.iter().rev().take(100).all(|wait| *wait <= 400));
    }

    #[test]
    fn in_an_overload_resends_keep_their_place_until_they_must_be_answered() {
        let start = Instant::now();
        let mut line = WaitingLine::new(start);
        (0..6).for_each(|number| assert!(line.join(number % 2 == 0, number, start).is_none()));
        assert_eq!(line.turn_away(1, start + OUTAGE), [1, 3, 5]);
        assert_eq!(line.admit(1), [0]);
        assert_eq!(line.turn_away(2, start + ANSWER_TIME_MAX), [2, 4]);
    }

    #[test]
    fn a_second_after_an_overload_a_stall_is_borne_again() {
        let offered = |milli| if milli < 1000 { 300 } else { 30 };
        let served = |milli| if (2700..3200).contains(&milli) { 0 } else { 100 };
        let refused = |millis| run(millis, offered, served).refused_after.len();
        assert_eq!(refused(4000), refused(1700));
    }
}
