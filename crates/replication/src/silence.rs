//! How long a leader may be silent before a follower gives it up. Pure.
//!
//! A large process takes a while to die, and keeps its ports open meanwhile. So a follower goes by
//! the gaps that it has lately seen: a steady leader is given up well within its lease, and one on a
//! slow link or a stalling machine is not.

use std::time::{Duration, Instant};

/// A gap is remembered for between one and two of these.
const PERIOD: Duration = Duration::from_secs(10);
const MARGIN: f64 = 2.5;

#[derive(Default)]
pub(crate) struct Silence {
    last_contact: Option<Instant>,
    period_start: Option<Instant>,
    /// In the period before, and in this one.
    longest_gaps: [Duration; 2],
    /// When this member last gave a leader up.
    pub given_up_at: Option<Instant>,
    /// The term in which a candidate last asked for this member's vote, and when.
    pub asked_to_vote: Option<(u64, Instant)>,
}

impl Silence {
    /// The gap between two leaders counts too, so one quick change makes the next slower.
    pub fn note_contact(&mut self, at: Instant) {
        if at.duration_since(*self.period_start.get_or_insert(at)) > PERIOD {
            (self.period_start, self.longest_gaps) =
                (Some(at), [self.longest_gaps[1], Duration::ZERO]);
        }
        let gap = at.duration_since(self.last_contact.replace(at).unwrap_or(at));
        self.longest_gaps[1] = self.longest_gaps[1].max(gap);
    }

    /// Whether standing in `term` would overtake an election that is under way, and depose its winner.
    pub fn would_overtake(&self, term: u64, lease: Duration, now: Instant) -> bool {
        self.asked_to_vote.is_some_and(|(asked, at)| asked < term && now - at < lease / 4)
    }

    pub fn patience(&self, lease: Duration) -> Duration {
        let [before, now] = self.longest_gaps;
        before.max(now).mul_f64(MARGIN).max(lease / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_has_just_voted_gives_that_election_time_to_end() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let silence = Silence { asked_to_vote: Some((2, start)), ..Silence::default() };
        let overtakes = |(term, after)| silence.would_overtake(term, ms(400), start + ms(after));
        assert_eq!([(2, 0), (3, 99), (3, 100)].map(overtakes), [false, true, false]);
    }

    #[test]
    fn patience_grows_with_one_long_gap_and_shrinks_once_that_is_long_past() {
        let (mut silence, mut now) = (Silence::default(), Instant::now());
        let mut hear = |gap_ms, times| {
            for _ in 0..times {
                now += Duration::from_millis(gap_ms);
                silence.note_contact(now);
            }
            silence.patience(Duration::from_millis(400)).as_millis()
        };
        assert_eq!(
            [hear(10, 100), hear(200, 1), hear(10, 1000), hear(10, 1100)],
            [100, 500, 500, 100]
        );
    }
}
