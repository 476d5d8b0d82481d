//! How well this member would lead. Pure.
//!
//! Its *delay* is about what it adds to a command's wait: for a core, for its disk and for its
//! machine. Every member measures the same things, whether it leads or not.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::needs::Lacks;
use crate::port::Port;
use crate::standstill::Standstill;

/// What is older than this counts for a third of an average, or less.
const AVERAGED_OVER: Duration = Duration::from_secs(1);
/// Timers are this late on an idle machine too.
const TIMER_GRAIN: Duration = Duration::from_millis(2);
/// A request needs a core about eight times, and each time meets half of a stall.
const STALLS_PER_REQUEST: u32 = 4;
/// A successor must be this many times quicker.
const ADVANTAGE: u32 = 4;
/// Leading is more work than following, so any follower looks quicker than a busy leader. A member
/// is therefore judged for this long by the delay at which it last gave way.
const REMEMBERED_FOR: Duration = Duration::from_mins(10);
/// A longer delay was a hang and not the load. Remembered whole, it would make the next hang last longer.
const REMEMBERED_MAX: Duration = Duration::from_millis(500);

/// How far something has come, and how far it should have.
#[derive(Clone, Copy, Default)]
pub(crate) struct Count {
    pub done: u64,
    pub due: u64,
}

/// What one tick of the monitor finds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    /// How late the tick came.
    pub lateness: Duration,
    pub synced: Count,
    pub committed: Count,
    pub applied: Count,
    /// Of what the group has committed, though this member may not have it yet.
    pub followed: Count,
}

#[derive(Default)]
pub(crate) struct Fitness {
    pub lacks: Lacks,
    /// When another member last called this one.
    pub called_at: Option<Instant>,
    pub port: Port,
    pub standstill: Standstill,
    sampled_at: Option<Instant>,
    /// For syncing, committing, applying, and following the group.
    queues: [Queue; 4],
    behind: Duration,
    delay: Duration,
    commit_wait: Duration,
    gave_way: Option<(Instant, Duration)>,
}

impl Fitness {
    pub fn note(&mut self, sample: Sample, now: Instant) {
        let [syncing, committing, applying, following] = &mut self.queues;
        let unsynced_for = syncing.wait(sample.synced, now);
        self.behind = unsynced_for.max(following.wait(sample.followed, now));
        let delay = sample.lateness.saturating_sub(TIMER_GRAIN) * STALLS_PER_REQUEST
            + unsynced_for
            + applying.wait(sample.applied, now);
        let elapsed = now - self.sampled_at.replace(now).unwrap_or(now);
        let weight = elapsed.div_duration_f64(elapsed + AVERAGED_OVER);
        let average =
            |old: Duration, new: Duration| old.mul_f64(1.0 - weight) + new.mul_f64(weight);
        self.delay = average(self.delay, delay);
        self.commit_wait = average(self.commit_wait, committing.wait(sample.committed, now));
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// For how long its oldest entry has waited to be received, synced or applied.
    pub fn behind(&self) -> Duration {
        self.behind
    }

    /// For how long the monitor has not run.
    pub fn stalled_for(&self, now: Instant) -> Duration {
        self.sampled_at.map_or(Duration::ZERO, |at| now - at)
    }

    /// On a leader: its delay, and the wait for a majority, which may be the others' fault.
    pub fn wait_of_commands(&self) -> Duration {
        self.delay + self.commit_wait
    }

    /// What a command would wait if this member led, with `link` as its round trip to a majority.
    pub fn forecast(&self, link: Duration, now: Instant) -> Duration {
        let lately = self.gave_way.filter(|(at, _)| now - *at < REMEMBERED_FOR);
        (self.delay + link).max(lately.map_or(Duration::ZERO, |(_, forecast)| forecast))
    }

    pub fn note_giving_way(&mut self, forecast: Duration, now: Instant) {
        self.gave_way = Some((now, forecast.min(REMEMBERED_MAX)));
    }
}

/// How a member would do as the leader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Prospect {
    pub lacks: Lacks,
    /// What a command would wait.
    pub wait_micros: u64,
}

impl Prospect {
    pub fn wait(&self) -> Duration {
        Duration::from_micros(self.wait_micros)
    }
}

/// Whether a leader with the first forecast should give way to a member with the second.
pub(crate) fn is_outdone(leader: Duration, other: Duration) -> bool {
    other.saturating_mul(ADVANTAGE) < leader
}

/// When each amount of work that is not done yet became due.
#[derive(Default)]
struct Queue(VecDeque<(u64, Instant)>);

impl Queue {
    /// Work that becomes due while it is full counts from when there is room again.
    const MARKS_MAX: usize = 4096;

    /// For how long the oldest work has waited.
    fn wait(&mut self, Count { done, due }: Count, now: Instant) -> Duration {
        // The log may have been cut back.
        while self.0.pop_back_if(|(mark, _)| *mark > due).is_some() {}
        if self.0.len() < Self::MARKS_MAX && self.0.back().is_none_or(|(mark, _)| *mark < due) {
            self.0.push_back((due, now));
        }
        while self.0.pop_front_if(|(mark, _)| *mark <= done).is_some() {}
        self.0.front().map_or(Duration::ZERO, |(_, since)| now - *since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// A member that applies each entry `lag` ticks after it is due, for 10 s.
    fn lagging(lag: u64, start: Instant) -> Fitness {
        let mut fitness = Fitness::default();
        for tick in 0..1000u64 {
            let applied = Count { done: tick.saturating_sub(lag), due: tick };
            fitness.note(Sample { applied, ..Sample::default() }, start + TICK * tick as u32);
        }
        fitness
    }

    #[test]
    fn the_delay_is_how_long_work_waits_however_much_gets_done() {
        for (lag, millis) in [(0, 0), (1, 0), (31, 299)] {
            assert_eq!(lagging(lag, Instant::now()).delay().as_millis(), millis);
        }
    }

    #[test]
    fn under_a_load_that_slows_any_leader_each_member_tries_once() {
        let (now, as_leader) = (Instant::now(), TICK * 30);
        let (mut members, mut leaders) = ([0; 3].map(|_| lagging(0, now)), vec![0]);
        let outdoes = |member: &Fitness| is_outdone(as_leader, member.forecast(TICK, now));
        for _ in 0..10 {
            let leader = leaders[leaders.len() - 1];
            if let Some(next) = (0..3).find(|it| *it != leader && outdoes(&members[*it])) {
                members[leader].note_giving_way(as_leader, now);
                leaders.push(next);
            }
        }
        assert_eq!(leaders, [0, 1, 2]);
        assert_eq!(members[0].forecast(TICK, now + REMEMBERED_FOR), TICK);
    }

    #[test]
    fn a_member_that_gave_way_in_a_hang_takes_over_from_the_next_that_hangs() {
        let (now, hang) = (Instant::now(), Duration::from_secs(3));
        let mut recovered = lagging(0, now);
        recovered.note_giving_way(hang, now);
        assert!(is_outdone(hang, recovered.forecast(TICK, now)));
    }
}
