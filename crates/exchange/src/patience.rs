//! How long a new order may stand in a queue before it is turned away, so that the queue clears.

use std::time::{Duration, Instant};

/// It rides out a burst, or a pause of the sequencers' disks.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A queue in which nothing has got through this quickly for [`STANDING`] is past its capacity.
const PROMPT: Duration = Duration::from_millis(20);
const STANDING: Duration = Duration::from_secs(2);
/// From then on a longer queue would serve nobody more.
const OVERLOADED_WAIT_MAX: Duration = Duration::from_millis(40);
/// Nor would a queue of more orders than this. Four times the capacity fills it within a tenth of a second.
const BACKLOG_MAX: usize = 8192;
/// An overload is over once nothing has been turned away for this long. Its queue clears far more often.
const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);
/// For this long a new leader takes all that has piled up while there was none.
const CATCHING_UP: Duration = Duration::from_secs(2);

/// That of all streams together. Many small senders can overload a member, and none have a queue.
#[derive(Default)]
pub struct Patience {
    /// The first and the last time that it was found slow, since it last cleared.
    slow: Option<(Instant, Instant)>,
    overloaded_until: Option<Instant>,
    /// The orders that wait.
    pub backlog: usize,
    pub term_began: Option<Instant>,
}

impl Patience {
    /// For the first in a stream's line, which joined it at `since`.
    pub fn is_spent(&mut self, since: Instant, now: Instant) -> bool {
        // If it joined after the queue was last found slow, the queue has cleared meanwhile.
        let unbroken = self.slow.filter(|(_, last)| since <= *last);
        let first = unbroken.map_or(now, |(first, _)| first);
        if now - since > PROMPT {
            self.slow = Some((first, now));
        }
        let is_catching_up = self.term_began.is_some_and(|began| now < began + CATCHING_UP);
        let is_overloaded = now - first > STANDING || Some(now) < self.overloaded_until;
        let wait_max = match is_catching_up {
            false if self.backlog > BACKLOG_MAX => PROMPT,
            false if is_overloaded => OVERLOADED_WAIT_MAX,
            _ => WAIT_MAX,
        };
        let is_spent = now - since > wait_max;
        if is_spent && wait_max < WAIT_MAX {
            self.overloaded_until = Some(now + OVERLOAD_MEMORY);
        }
        is_spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_at_once_unless_a_new_leader_is_catching_up() {
        let start = Instant::now();
        let later = start + Duration::from_millis(60);
        let flooded =
            |term_began| Patience { backlog: BACKLOG_MAX + 1, term_began, ..Patience::default() };
        assert!(flooded(None).is_spent(start, later));
        assert!(!flooded(Some(start)).is_spent(start, later));
    }

    #[test]
    fn a_burst_may_wait_but_a_queue_that_stands_is_cut_short_until_it_has_cleared() {
        let start = Instant::now();
        let mut patience = Patience::default();
        let at = |ms| start + Duration::from_millis(ms);
        let mut is_spent = |now, waited| patience.is_spent(at(now - waited), at(now));
        assert!(!is_spent(1000, 900) && is_spent(2000, 1100) && !is_spent(2900, 900));
        assert!(is_spent(3100, 250) && !is_spent(3130, 40) && is_spent(3180, 60));
        assert!(!is_spent(3400, 5) && !is_spent(4400, 900));
    }
}
