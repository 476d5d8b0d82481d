//! How long a gateway's parcels wait on their way here. Credit must count that queue too.

use std::time::{Duration, Instant};

/// More than two working clocks differ in speed.
const DRIFT: f64 = 200e-6;

/// The two clocks need not agree: the quickest parcel so far is taken to have met no queue.
#[derive(Default)]
pub struct Transit {
    /// That parcel's time of sending on the gateway's clock, and its arrival on this one.
    quickest: Option<(Duration, Instant)>,
}

impl Transit {
    /// When a parcel that has just arrived would have done so with no queue.
    pub fn due(&mut self, sent: Duration, now: Instant) -> Instant {
        let due = self.quickest.and_then(|(earlier, arrived)| {
            arrived.checked_add(sent.checked_sub(earlier)?.mul_f64(1.0 + DRIFT))
        });
        due.filter(|due| *due < now).unwrap_or_else(|| self.quickest.insert((sent, now)).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_found_whatever_the_clocks_say_and_their_drift_is_not_taken_for_one() {
        let (start, mut transit) = (Instant::now(), Transit::default());
        let mut queued_ms = |sent_ms, arrived_ms| {
            let now = start + Duration::from_millis(arrived_ms);
            (now - transit.due(Duration::from_millis(sent_ms), now)).as_secs_f64().mul_add(1e3, 0.5)
                as u64
        };
        assert_eq!([queued_ms(9000, 5), queued_ms(9010, 12), queued_ms(9020, 52)], [0, 0, 30]);
        assert_eq!(queued_ms(1_009_010, 1_000_112), 0);
        assert_eq!([queued_ms(u64::MAX / 1000, 1_000_200), queued_ms(0, 1_000_300)], [0, 0]);
    }
}
