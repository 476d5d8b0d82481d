//! Notices a queue that stands at the log, by how long parcels take.
//!
//! Wallets hold orders back while their notes are in use. So the slack alone can hold all that comes,
//! and a full log then shows in no line. See `journal/collapse.md`.

use std::time::{Duration, Instant};

/// A queue stands once every parcel has taken this much longer than the quickest ever did, for so
/// long. A log that only stalls has quick ones between its stalls, and a busy second is over sooner.
const QUEUED: Duration = Duration::from_millis(30);
const QUEUED_FOR: Duration = Duration::from_millis(1500);
/// The log then counts as full until no order has queued for this long, either there or in a line.
const FULL_FOR: Duration = Duration::from_millis(500);

/// It starts afresh when the log may no longer be able to answer as quickly as it has.
#[derive(Default)]
pub struct Fullness {
    quickest: Option<Duration>,
    /// When the first was judged, of the latest parcels that all had to queue.
    queued_since: Option<Instant>,
    full_at: Option<Instant>,
}

impl Fullness {
    /// A parcel has been judged, this long after it was sent.
    pub fn note_pass(&mut self, pass: Duration, now: Instant) {
        let quickest = *self.quickest.insert(self.quickest.map_or(pass, |least| least.min(pass)));
        self.queued_since = (pass > quickest + QUEUED).then(|| self.queued_since.unwrap_or(now));
        if self.queued_since.is_some_and(|since| now > since + QUEUED_FOR) {
            self.full_at = Some(now);
        }
    }

    /// Takes a period in which orders may have been held back, and returns whether the log is full.
    pub fn judge(&mut self, is_held_back: bool, now: Instant) -> bool {
        let full_at = self.full_at.filter(|at| now < *at + FULL_FOR);
        self.full_at = full_at.map(|at| if is_held_back { now } else { at });
        self.full_at.is_some()
    }
}
