//! Whether a member's port takes new connections, from members and from clients. Its old ones would keep
//! it in the lead for ever, though no new client could reach it. Pure.

use std::time::{Duration, Instant};

/// Between two knocks.
pub(crate) const INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const PATIENCE: Duration = Duration::from_secs(7);
/// Longer than a client takes to come back, and than the lead takes to pass every member.
const CLIENTS_AWAITED_FOR: Duration = Duration::from_secs(60);

/// What a member has heard of its own port.
#[derive(Default)]
pub(crate) struct Port {
    /// Of calls on old connections, with no knock. A member that nobody calls can tell nothing.
    unknocked: Spell,
    /// Of word that followers send clients on to it, with no client. Anyone can bring about such word,
    /// but it moves the lead only if no client at all is there to be disturbed.
    unvisited: Spell,
    /// When this member last sent a client on to its leader.
    sent_on_at: Option<Instant>,
}

/// The first and the last of some events that have followed each other closely.
#[derive(Default)]
struct Spell(Option<(Instant, Instant)>);

impl Spell {
    fn extend(&mut self, now: Instant, gap_max: Duration) {
        let unbroken = self.0.filter(|(_, last)| now - *last < gap_max);
        self.0 = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    fn is_long(&self) -> bool {
        self.0.is_some_and(|(first, last)| last - first > PATIENCE)
    }
}

impl Port {
    pub fn note_call(&mut self, now: Instant) {
        self.unknocked.extend(now, INTERVAL);
    }

    pub fn note_knock(&mut self, was_sent_clients: bool, now: Instant) {
        self.unknocked.0 = None;
        if was_sent_clients {
            self.unvisited.extend(now, CLIENTS_AWAITED_FOR);
        }
    }

    pub fn note_client(&mut self, is_sent_on: bool, now: Instant) {
        (self.unvisited.0, self.sent_on_at) = (None, is_sent_on.then_some(now));
    }

    pub fn sends_clients_on(&self, now: Instant) -> bool {
        self.sent_on_at.is_some_and(|at| now - at < INTERVAL)
    }

    pub fn is_shut(&self, now: Instant) -> bool {
        let is_recent = self.unvisited.0.is_some_and(|(_, last)| now - last < CLIENTS_AWAITED_FOR);
        self.unknocked.is_long() || (self.unvisited.is_long() && is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_spell_of_calls_with_no_knock_counts_against_a_port() {
        let (mut port, start) = (Port::default(), Instant::now());
        let long_after = Vec::from_iter((0..5).chain(60..70).filter(|&second| {
            port.note_call(start + Duration::from_secs(second));
            port.is_shut(start)
        }));
        assert_eq!(long_after, [68, 69]);
        port.note_knock(false, start);
        assert!(!port.is_shut(start));
    }

    #[test]
    fn clients_that_are_sent_to_a_port_count_against_it_only_while_none_arrives() {
        let shut_seconds = |sent_at: &[u64], arrives: fn(u64) -> bool| {
            let (mut port, start) = (Port::default(), Instant::now());
            let shut = Vec::from_iter((0..200).filter(|second| {
                let now = start + Duration::from_secs(*second);
                port.note_knock(sent_at.contains(second), now);
                arrives(*second).then(|| port.note_client(false, now));
                port.is_shut(now)
            }));
            shut.first().copied().zip(shut.last().copied())
        };
        assert_eq!(shut_seconds(&[10, 12, 100], |_| false), None);
        assert_eq!(shut_seconds(&[10, 30], |_| false), Some((30, 89)));
        assert_eq!(shut_seconds(&[10, 30], |second| second == 40), Some((30, 39)));
        assert_eq!(shut_seconds(&Vec::from_iter(0..200), |second| second % 2 == 0), None);
    }
}
