//! How long a new order may stand in a queue before it is rejected, so that the queue clears.

use std::time::{Duration, Instant};

/// Rides out a burst, or a pause of the disk.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A queue in which nothing has got through this quickly for [`STANDING`] is past its capacity.
const PROMPT: Duration = Duration::from_millis(20);
const STANDING: Duration = Duration::from_secs(2);
/// From then on a longer queue would serve nobody more.
const OVERLOADED_WAIT_MAX: Duration = Duration::from_millis(100);

/// That of one queue.
#[derive(Default)]
pub struct Patience {
    slow_since: Option<Instant>,
}

impl Patience {
    /// For what joined the queue at `since`, and leaves it `now`.
    pub fn is_spent(&mut self, since: Instant, now: Instant) -> bool {
        let waited = now.saturating_duration_since(since);
        self.slow_since = (waited > PROMPT).then(|| self.slow_since.unwrap_or(now));
        let is_overloaded = self.slow_since.is_some_and(|slow| now - slow > STANDING);
        waited > if is_overloaded { OVERLOADED_WAIT_MAX } else { WAIT_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_may_wait_but_a_queue_that_stands_is_cut_short_until_it_has_cleared() {
        let (start, mut patience) = (Instant::now(), Patience::default());
        let at = |ms| start + Duration::from_millis(ms);
        let mut is_spent = |now, waited| patience.is_spent(at(now - waited), at(now));
        assert!(!is_spent(1000, 900) && is_spent(2000, 1100) && !is_spent(2900, 900));
        assert!(is_spent(3100, 150) && !is_spent(3200, 90) && is_spent(3300, 110));
        assert!(!is_spent(3400, 5) && !is_spent(4400, 900));
    }
}
