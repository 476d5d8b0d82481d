//! The time that work takes, which its task must then wait out.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(super) static SPENT_NS: AtomicU64 = AtomicU64::new(0);

/// What a slow disk has added to that.
pub(super) static SLOWED_NS: AtomicU64 = AtomicU64::new(0);

/// Notes that the running task would have waited this long.
pub(super) fn spend(time: Duration) {
    SPENT_NS.fetch_add(time.as_nanos() as u64, Relaxed);
}

/// Notes that it would have waited this long too, unless the disk recovers first.
pub(super) fn spend_on_slow_disk(time: Duration) {
    SLOWED_NS.fetch_add(time.as_nanos() as u64, Relaxed);
}
