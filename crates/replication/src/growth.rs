//! When a snapshot is due.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use tokio::sync::Notify;

/// Once a snapshot writes more than this, the interval grows in proportion. So what snapshots cost
/// for each byte of log does not grow with the state.
const USUAL_SNAPSHOT_MIB: u64 = 256;

/// How much log has been applied, against the interval between this member's snapshots.
pub(crate) struct Growth {
    interval: u64,
    /// What the last snapshot wrote.
    snapshot_mib: AtomicU64,
    applied: AtomicU64,
    at_snapshot: AtomicU64,
    requested: AtomicBool,
    due: Notify,
    /// The next cut of the log is not to wait for members that are away.
    pub is_erasing: AtomicBool,
}

impl Growth {
    pub fn new(interval: u64) -> Self {
        Self {
            interval,
            snapshot_mib: 0.into(),
            applied: 0.into(),
            at_snapshot: 0.into(),
            requested: false.into(),
            due: Notify::new(),
            is_erasing: false.into(),
        }
    }

    pub fn add(&self, bytes: u64) {
        let snapshot_mib = self.snapshot_mib.load(Relaxed).max(USUAL_SNAPSHOT_MIB);
        self.applied.fetch_add(bytes * USUAL_SNAPSHOT_MIB / snapshot_mib, Relaxed);
        if self.snapshot_is_due() {
            self.due.notify_one();
        }
    }

    /// The log applied since the start, in intervals.
    pub fn intervals(&self) -> f64 {
        self.applied.load(Relaxed) as f64 / self.interval as f64
    }

    pub fn note_snapshot(&self, written_bytes: u64) {
        self.snapshot_mib.store(written_bytes >> 20, Relaxed);
    }

    pub fn request_snapshot(&self) {
        self.requested.store(true, Relaxed);
        self.due.notify_one();
    }

    /// Notes that a snapshot covers all that has been applied.
    pub fn reset(&self) {
        self.at_snapshot.store(self.applied.load(Relaxed), Relaxed);
        self.requested.store(false, Relaxed);
    }

    pub async fn until_snapshot_is_due(&self) {
        while !self.snapshot_is_due() {
            self.due.notified().await;
        }
    }

    fn snapshot_is_due(&self) -> bool {
        self.requested.load(Relaxed)
            || self.applied.load(Relaxed)
                >= self.at_snapshot.load(Relaxed).saturating_add(self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_for_one_snapshot_makes_only_one_more_due() {
        let growth = Growth::new(100);
        growth.add(99);
        assert!(!growth.snapshot_is_due());
        growth.add(401);
        assert!(growth.snapshot_is_due());
        growth.reset();
        assert!(!growth.snapshot_is_due());
        assert_eq!(growth.intervals(), 5.0);
    }

    #[test]
    fn a_large_snapshot_puts_the_next_off_in_proportion() {
        let growth = Growth::new(100);
        growth.note_snapshot(1 << 30);
        growth.add(396);
        assert!(!growth.snapshot_is_due());
        growth.add(4);
        assert!(growth.snapshot_is_due());
    }

    #[test]
    fn a_requested_snapshot_does_not_count_as_growth() {
        let growth = Growth::new(100);
        growth.request_snapshot();
        assert!(growth.snapshot_is_due());
        growth.reset();
        assert!(!growth.snapshot_is_due());
        assert_eq!(growth.intervals(), 0.0);
    }
}
