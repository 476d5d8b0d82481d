//! The one line in which actions wait for a core and for credit, before any cryptography.
//!
//! Trades come in chains, so refusing one dooms most of those behind it. The waiting line therefore refuses
//! the whole line at once, which is always the newest work. Chains cross gateways, so all of them
//! do it on the same beat from the leader. A line that will drain by itself is not refused, as
//! after a stall, an election or one large message.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// About 130 MB, and [`PATIENCE`] at 65,000 actions a second.
const LINE_MAX: usize = 1 << 17;
/// Longer than an election. Nothing waits for longer.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// In an overload, a line that has waited this long is refused at the next beat.
const OVERLOAD_WAIT: Duration = Duration::from_millis(25);
/// A burst finds cold threads and little credit. Until the line has waited this long, it may grow.
const ONSET_WAIT: Duration = Duration::from_millis(200);
/// The beat comes with the leader's answers, and those may be rare.
const OFF_BEAT_WAIT: Duration = Duration::from_millis(100);
/// The period over which the line's growth is judged.
const PERIOD: Duration = Duration::from_millis(20);
/// On a slow link the line moves more rarely, and is never long. It is judged over these periods too.
const SLOW_PERIOD: Duration = Duration::from_millis(200);
/// A stall makes a line grow while it moves only in its first period and its last.
const GROWING_PERIODS: u32 = 3;
/// A shorter line may be the work of a busy machine's scheduler.
const LONG_LINE: usize = 512;
/// How long an overload is remembered, and how long a new leader has to get up to speed.
const MEMORY: Duration = Duration::from_secs(1);

pub struct WaitingLine<T> {
    line: VecDeque<(Instant, T)>,
    growth: Growth,
    slow_growth: Growth,
    beat: u32,
    overloaded_until: Instant,
    excused_until: Instant,
}

/// Notices a line that grows although it moves.
struct Growth {
    period: Duration,
    /// The periods in a row in which it did.
    growing: u32,
    start: Instant,
    length_at_start: usize,
    has_moved: bool,
}

impl<T> WaitingLine<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            line: VecDeque::new(),
            growth: Growth::new(PERIOD, now),
            slow_growth: Growth::new(SLOW_PERIOD, now),
            beat: 0,
            overloaded_until: now,
            excused_until: now,
        }
    }

    pub fn len(&self) -> usize {
        self.line.len()
    }

    /// Gives `action` back if the line is full.
    pub fn join(&mut self, action: T, now: Instant) -> Option<T> {
        if self.line.len() >= LINE_MAX {
            return Some(action);
        }
        self.line.push_back((now, action));
        None
    }

    /// Lets in the first `count`.
    pub fn admit(&mut self, count: usize) -> Vec<T> {
        (self.growth.has_moved, self.slow_growth.has_moved) = (true, true);
        self.line.drain(..count).map(|(_, action)| action).collect()
    }

    /// Takes note of a new leader, which starts cold and behind.
    pub fn excuse(&mut self, now: Instant) {
        (self.overloaded_until, self.excused_until) = (now, now + MEMORY);
    }

    /// The actions to refuse now. `beat` is the latest from the leader.
    pub fn turn_away(&mut self, beat: u32, now: Instant) -> Vec<T> {
        let on_beat = std::mem::replace(&mut self.beat, beat) != beat;
        let waited = self.line.front().map_or(Duration::ZERO, |(since, _)| now - *since);
        let length = self.line.len();
        let is_past_onset = waited >= ONSET_WAIT || length > LINE_MAX / 2;
        let quickly = self.growth.judge(length, now) && length > LONG_LINE && is_past_onset;
        let slowly = self.slow_growth.judge(length, now) && waited >= 2 * SLOW_PERIOD;
        let outgrown = quickly || slowly;
        let is_overloaded = now < self.overloaded_until || (outgrown && now >= self.excused_until);
        let allowed = match (is_overloaded, on_beat) {
            (true, true) => OVERLOAD_WAIT,
            (true, false) => OFF_BEAT_WAIT,
            (false, _) => PATIENCE,
        };
        if waited < allowed {
            return Vec::new();
        }
        self.overloaded_until = now + MEMORY;
        self.line.drain(..).map(|(_, action)| action).collect()
    }
}

impl Growth {
    fn new(period: Duration, now: Instant) -> Self {
        Self { period, growing: 0, start: now, length_at_start: 0, has_moved: false }
    }

    /// Whether it has for several periods.
    fn judge(&mut self, length: usize, now: Instant) -> bool {
        if now >= self.start + self.period {
            let has_grown = length > self.length_at_start;
            self.growing = if self.has_moved && has_grown { self.growing + 1 } else { 0 };
            (self.start, self.length_at_start, self.has_moved) = (now, length, false);
        }
        self.growing >= GROWING_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            (0..offered(milli)).for_each(|_| assert!(waiting_line.join(milli, now).is_none()));
            let count = served(milli).min(waiting_line.len());
            if count > 0 {
                run.admitted_after
                    .extend(waiting_line.admit(count).iter().map(|since| milli - since));
            }
            run.refused_after.extend(
                waiting_line.turn_away((milli / 50) as u32, now).iter().map(|since| milli - since),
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
                assert!(*at_onset <= 220 && later <= 75, "{at_onset}, then {later} at {offered}");
            }
        }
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
        assert!(run.refused_after.iter().all(|wait| *wait <= PATIENCE.as_millis() as u64));
        assert!(run.admitted_after.iter().rev().take(100).all(|wait| *wait <= 70));
    }

    #[test]
    fn a_second_after_an_overload_a_stall_is_borne_again() {
        let offered = |milli| if milli < 1000 { 300 } else { 30 };
        let served = |milli| if (2100..2600).contains(&milli) { 0 } else { 100 };
        let refused = |millis| run(millis, offered, served).refused_after.len();
        assert_eq!(refused(4000), refused(1100));
    }
}
