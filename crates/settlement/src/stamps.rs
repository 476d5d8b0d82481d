//! Dates a builder's or a prover's report by the reply that came before it.
//!
//! A report can sit in a socket through a partition or a pause. Taken as new, it would tell of provers
//! that have long gone, and trades would be admitted on its word.

use std::time::{Duration, Instant};

/// A report counts as made at most this long after the last reply. It is more than the pause
/// between two, so on a sound link every report counts as new.
const ALLOWANCE: Duration = Duration::from_secs(1);

/// Stamps replies, and dates the reports that repeat a stamp.
pub struct Stamps {
    since: Instant,
    /// Random, so that the stamps of an earlier run do not fit.
    first: u64,
}

impl Stamps {
    /// Makes the stamps of a run that began at `since`.
    pub fn new(since: Instant) -> Self {
        Self { since, first: rand::random() }
    }

    /// The stamp for a reply that is made `now`.
    pub fn at(&self, now: Instant) -> u64 {
        self.first.wrapping_add((now - self.since).as_millis() as u64)
    }

    /// When a report that repeats `stamp` counts as made. `None` if the stamp is not one of these.
    pub fn date_report(&self, now: Instant, stamp: u64) -> Option<Instant> {
        let replied = Duration::from_millis(stamp.wrapping_sub(self.first));
        (replied <= now - self.since).then(|| now.min(self.since + replied + ALLOWANCE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_that_was_held_up_counts_as_old_and_one_from_an_earlier_run_not_at_all() {
        let start = Instant::now();
        let (stamps, after) = (Stamps::new(start), |ms| start + Duration::from_millis(ms));
        let stamp = stamps.at(after(5000));
        assert_eq!(stamps.date_report(after(5400), stamp), Some(after(5400)));
        assert_eq!(stamps.date_report(after(60_000), stamp), Some(after(6000)));
        assert_eq!(Stamps::new(start).date_report(after(5400), stamp), None);
    }
}
