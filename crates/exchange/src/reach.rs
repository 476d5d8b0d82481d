//! Whether callers reach this member as well as they reach the others. It has no I/O.
//!
//! A leader's own calls to the sequencers would keep it in the lead for ever behind a firewall. But
//! traders and members call every member, so each should see the signs that the others see.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::trading::proto::MemberStatus;
use veil_rpc::Client;

/// One caller's signs reach all members within this time.
const SPREAD: Duration = Duration::from_secs(2);
/// A member is shut off once it has missed signs that lie this far apart, and seen none between.
const PATIENCE: Duration = Duration::from_secs(6);
/// This is longer than a caller takes to come back, and than the lead takes to pass every member.
const MEMORY: Duration = Duration::from_secs(60);
/// Anyone can open streams to the standbys alone. So it takes this many sites to move the lead away
/// from traders who are being served.
const CROWD: usize = 4;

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
pub struct Reach {
    signs: [Record; 3],
    /// The last clients that have opened streams here, the latest first.
    newcomers: VecDeque<(Arc<Client>, Instant)>,
    /// A whole crowd has opened streams at another member since then.
    crowd_elsewhere: Option<Instant>,
}

/// What is known of one kind of sign.
#[derive(Default)]
struct Record {
    seen: Option<Instant>,
    /// The first and the last that only others have seen since.
    missed: Option<(Instant, Instant)>,
}

impl Reach {
    pub fn see(&mut self, sign: Sign, now: Instant) {
        self.signs[sign as usize] = Record { seen: Some(now), missed: None };
    }

    /// The `client` has opened a stream.
    pub fn greet(&mut self, client: &Arc<Client>, now: Instant) {
        self.see(Sign::Arrival, now);
        self.newcomers.retain(|(other, _)| !other.shares_site_with(client));
        self.newcomers.truncate(CROWD - 1);
        self.newcomers.push_front((client.clone(), now));
    }

    pub fn crowd_age_ms(&self, now: Instant) -> Option<u64> {
        self.newcomers.get(CROWD - 1).map(|(_, came)| (now - *came).as_millis() as u64)
    }

    pub fn age_ms(&self, sign: Sign, now: Instant) -> Option<u64> {
        self.signs[sign as usize].seen.map(|seen| (now - seen).as_millis() as u64)
    }

    /// Takes the answer of a member that was `asked` at that time.
    pub fn compare(&mut self, other: &MemberStatus, asked: Instant) {
        let ages = [other.knock_age_ms, other.arrival_age_ms, other.presence_age_ms];
        let time_of = |age_ms: Option<u64>| asked.checked_sub(Duration::from_millis(age_ms?));
        for (record, age_ms) in self.signs.iter_mut().zip(ages) {
            if let Some(time) = time_of(age_ms) {
                record.compare(time);
            }
        }
        self.crowd_elsewhere = self.crowd_elsewhere.max(time_of(other.crowd_age_ms));
    }

    pub fn is_shut_off(&self, now: Instant) -> bool {
        let [_, arrival, presence] = &self.signs;
        self.misses_knocks(now) || arrival.missed_for(now).max(presence.missed_for(now)) > PATIENCE
    }

    /// A member that serves traders holds out for a minute, and against any one client for good.
    pub fn should_give_way(&self, now: Instant) -> bool {
        let [_, arrival, presence] = &self.signs;
        if !presence.is_recent(now) {
            return self.is_shut_off(now);
        }
        let is_missed = |time| arrival.missed.is_some_and(|(first, _)| time + SPREAD >= first);
        self.misses_knocks(now)
            || (arrival.missed_for(now) > MEMORY && self.crowd_elsewhere.is_some_and(is_missed))
    }

    /// While thousands of traders connect, a knock can wait behind them until it is given up. But
    /// their streams show just as well that the port is open.
    fn misses_knocks(&self, now: Instant) -> bool {
        let [knock, arrival, _] = &self.signs;
        knock.missed_for(now) > PATIENCE && !arrival.is_recent(now)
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

    fn is_recent(&self, now: Instant) -> bool {
        self.seen.is_some_and(|seen| now - seen < PATIENCE)
    }

    fn missed_for(&self, now: Instant) -> Duration {
        let recent = self.missed.filter(|(_, last)| now - *last < MEMORY);
        recent.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

#[cfg(test)]
mod tests {
    use veil_rpc::{ClientLimits, Clients};

    use super::*;

    /// The first and last seconds in which a member would give way, given those in which one of so
    /// many `clients` arrives at another member, and those in which one arrives at this one.
    fn gives_way(
        clients: u64,
        elsewhere: fn(u64) -> bool,
        here: fn(u64) -> bool,
        is_serving: bool,
    ) -> Option<(u64, u64)> {
        let start = Instant::now();
        let (mut reach, mut other) = (Reach::default(), Reach::default());
        let known = Clients::new(ClientLimits::default());
        let seconds = Vec::from_iter((0..200).filter(|second| {
            let now = start + Duration::from_secs(*second);
            let client = known.get([10, 0, 0, (second % clients) as u8].into(), now).unwrap();
            elsewhere(*second).then(|| other.greet(&client, now));
            let arrival_age_ms = other.age_ms(Sign::Arrival, now);
            let crowd_age_ms = other.crowd_age_ms(now);
            reach.compare(
                &MemberStatus { arrival_age_ms, crowd_age_ms, ..MemberStatus::default() },
                now,
            );
            here(*second).then(|| reach.see(Sign::Arrival, now));
            is_serving.then(|| reach.see(Sign::Presence, now));
            reach.should_give_way(now)
        }));
        seconds.first().copied().zip(seconds.last().copied())
    }

    #[test]
    fn traders_who_reach_only_others_count_against_a_member_while_none_reaches_it() {
        let twice = |second| [10, 30].contains(&second);
        assert_eq!(gives_way(1, |second| [10, 12, 100].contains(&second), |_| false, false), None);
        assert_eq!(gives_way(1, twice, |_| false, false), Some((30, 89)));
        assert_eq!(gives_way(1, twice, |second| second == 40, false), Some((30, 39)));
        assert_eq!(gives_way(1, |_| true, |second| second % 5 == 0, false), None);
    }

    #[test]
    fn a_member_that_serves_traders_holds_out_for_a_minute() {
        assert_eq!(gives_way(4, |_| true, |_| false, true), Some((61, 199)));
    }

    #[test]
    fn a_few_clients_that_call_only_others_never_depose_a_member_that_serves_traders() {
        assert_eq!(gives_way(1, |_| true, |_| false, true), None);
        assert_eq!(gives_way(3, |_| true, |_| false, true), None);
    }

    #[test]
    fn the_networks_of_one_ipv6_site_are_no_crowd() {
        let (known, now) = (Clients::new(ClientLimits::default()), Instant::now());
        let mut reach = Reach::default();
        for network in 0..100 {
            let address = [0x2001, 0xdb8, 0, network, 0, 0, 0, 1];
            reach.greet(&known.get(address.into(), now).unwrap(), now);
        }
        assert_eq!(reach.crowd_age_ms(now), None);
    }

    #[test]
    fn knocks_that_are_lost_behind_connecting_traders_count_only_once_those_have_stopped() {
        let (start, mut reach) = (Instant::now(), Reach::default());
        let first = (0..60).find(|second| {
            let now = start + Duration::from_secs(*second);
            reach.compare(&MemberStatus { knock_age_ms: Some(0), ..MemberStatus::default() }, now);
            reach.see(Sign::Presence, now);
            (*second <= 30).then(|| reach.see(Sign::Arrival, now));
            reach.is_shut_off(now) || reach.should_give_way(now)
        });
        assert_eq!(first, Some(36));
    }
}
