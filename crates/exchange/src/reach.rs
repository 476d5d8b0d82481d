//! Whether callers reach this member as well as they reach the others. It has no I/O.
//!
//! A leader's own calls to the sequencers would keep it in the lead for ever behind a firewall. But
//! traders and members call every member, so each should see the signs that the others see.

use std::time::{Duration, Instant};

use veil_api::trading::proto::MemberStatus;

/// One caller's signs reach all members within this time.
const SPREAD: Duration = Duration::from_secs(2);
/// A member is shut off once it has missed signs that lie this far apart, and seen none between.
const PATIENCE: Duration = Duration::from_secs(6);
/// This is longer than a caller takes to come back, and than the lead takes to pass every member.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum Sign {
    /// Another member has called on a new connection.
    Knock,
    /// A trader has opened a stream.
    Arrival,
    /// A trader's stream is alive.
    Presence,
}

#[derive(Default)]
pub struct Reach([Record; 3]);

/// What is known of one kind of sign.
#[derive(Default)]
struct Record {
    seen: Option<Instant>,
    /// The first and the last that only others have seen since.
    missed: Option<(Instant, Instant)>,
}

impl Reach {
    pub fn see(&mut self, sign: Sign, now: Instant) {
        self.0[sign as usize] = Record { seen: Some(now), missed: None };
    }

    pub fn age_ms(&self, sign: Sign, now: Instant) -> Option<u64> {
        self.0[sign as usize].seen.map(|seen| (now - seen).as_millis() as u64)
    }

    /// Takes the answer of a member that was `asked` at that time.
    pub fn compare(&mut self, other: &MemberStatus, asked: Instant) {
        let ages = [other.knock_age_ms, other.arrival_age_ms, other.presence_age_ms];
        for (record, age_ms) in self.0.iter_mut().zip(ages) {
            if let Some(time) = age_ms.and_then(|ms| asked.checked_sub(Duration::from_millis(ms))) {
                record.compare(time);
            }
        }
    }

    pub fn is_shut_off(&self, now: Instant) -> bool {
        self.0.iter().any(|record| record.missed_for(now) > PATIENCE)
    }

    /// Anyone can open streams to the standbys alone. So that moves the lead away from traders who
    /// are being served at most once a minute.
    pub fn should_give_way(&self, now: Instant) -> bool {
        let [knock, arrival, presence] = &self.0;
        let is_serving = presence.seen.is_some_and(|seen| now - seen < PATIENCE);
        let patience = if is_serving { MEMORY } else { PATIENCE };
        knock.missed_for(now).max(presence.missed_for(now)) > PATIENCE
            || arrival.missed_for(now) > patience
    }
}

impl Record {
    /// Another member saw such a sign at that `time`.
    fn compare(&mut self, time: Instant) {
        if self.seen.is_none_or(|seen| time > seen + SPREAD) {
            let unbroken = self.missed.filter(|(_, last)| time - *last < MEMORY);
            self.missed =
                Some(unbroken.map_or((time, time), |(first, last)| (first, last.max(time))));
        }
    }

    fn missed_for(&self, now: Instant) -> Duration {
        let recent = self.missed.filter(|(_, last)| now - *last < MEMORY);
        recent.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first and last seconds in which a member would give way, given those in which traders
    /// arrive at another member and at this one.
    fn gives_way(
        elsewhere: fn(u64) -> bool,
        here: fn(u64) -> bool,
        is_serving: bool,
    ) -> Option<(u64, u64)> {
        let start = Instant::now();
        let mut reach = Reach::default();
        let seconds = Vec::from_iter((0..200).filter(|second| {
            let now = start + Duration::from_secs(*second);
            let last = (0..=*second).rev().find(|earlier| elsewhere(*earlier));
            let arrival_age_ms = last.map(|last| 1000 * (second - last));
            reach.compare(&MemberStatus { arrival_age_ms, ..MemberStatus::default() }, now);
            here(*second).then(|| reach.see(Sign::Arrival, now));
            is_serving.then(|| reach.see(Sign::Presence, now));
            reach.should_give_way(now)
        }));
        seconds.first().copied().zip(seconds.last().copied())
    }

    #[test]
    fn traders_who_reach_only_others_count_against_a_member_while_none_reaches_it() {
        let twice = |second| [10, 30].contains(&second);
        assert_eq!(gives_way(|second| [10, 12, 100].contains(&second), |_| false, false), None);
        assert_eq!(gives_way(twice, |_| false, false), Some((30, 89)));
        assert_eq!(gives_way(twice, |second| second == 40, false), Some((30, 39)));
        assert_eq!(gives_way(|_| true, |second| second % 5 == 0, false), None);
    }

    #[test]
    fn a_member_that_serves_traders_holds_out_for_a_minute() {
        assert_eq!(gives_way(|_| true, |_| false, true), Some((61, 199)));
    }
}
