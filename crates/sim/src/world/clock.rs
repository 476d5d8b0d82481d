//! Virtual time, and what is due to happen in it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::identity::MACHINES_MAX;
use super::{Machine, identity};

/// What the clocks show when a run begins.
const UPTIME: Duration = Duration::from_hours(24);
pub const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

type Event = Box<dyn FnOnce() + Send>;

static NOW_NS: AtomicU64 = AtomicU64::new(0);
static SKEWS_S: [AtomicI64; MACHINES_MAX] = [const { AtomicI64::new(0) }; _];
/// By time, and then in the order in which they were added.
static EVENTS: Mutex<BTreeMap<(Duration, u64), Event>> = Mutex::new(BTreeMap::new());
static EVENTS_ADDED: AtomicU64 = AtomicU64::new(0);

/// The time since the run began.
pub fn now() -> Duration {
    Duration::from_nanos(NOW_NS.load(Relaxed))
}

pub(super) fn monotonic() -> Duration {
    UPTIME + now()
}

/// The wall clock of the machine whose turn it is.
pub(super) fn wall() -> Duration {
    let skew_s = SKEWS_S[identity::current().0].load(Relaxed);
    Duration::from_secs(UNIX_TIME.as_secs().saturating_add_signed(skew_s)) + now()
}

impl Machine {
    /// Puts its wall clock this far ahead of the true time.
    pub fn set_clock(self, skew_s: i64) {
        SKEWS_S[self.0].store(skew_s, Relaxed);
    }
}

pub(super) fn at(time: Duration, event: impl FnOnce() + Send + 'static) {
    EVENTS.lock().insert((time, EVENTS_ADDED.fetch_add(1, Relaxed)), Box::new(event));
}

/// Tokio's timers count only whole milliseconds.
pub(super) fn sleep(time: Duration) -> oneshot::Receiver<()> {
    let (ring, rung) = oneshot::channel();
    let sleeper = identity::current();
    at(now() + time, move || ring.send(()).into_iter().for_each(|()| sleeper.wake()));
    rung
}

/// Moves on to the next event and lets it happen, or to `limit` if that comes first. False if there
/// is neither.
pub(super) fn advance(limit: Option<Duration>) -> bool {
    let mut events = EVENTS.lock();
    let due = events.first_entry().filter(|next| limit.is_none_or(|limit| next.key().0 <= limit));
    let due = due.map(|next| next.remove_entry());
    drop(events);
    let Some(time) = due.as_ref().map(|((time, _), _)| *time).or(limit) else { return false };
    NOW_NS.fetch_max(time.as_nanos() as u64, Relaxed);
    if let Some((_, event)) = due {
        event();
    }
    true
}
