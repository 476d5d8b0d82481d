//! How long a large put may take.
//!
//! The client cannot tell a server that has taken the body and hangs from a link that is slow. So a put gets
//! a few times as long as the last ones took, and twice that on each further attempt.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::manifest::PIECES_AT_ONCE;

/// How long a server may be silent.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(30);
/// A whole piece then has about a minute and a half.
const NANOS_PER_BYTE_MIN: u64 = 4000;

/// The time that a put is allowed for each byte.
#[derive(Default)]
pub struct Patience(AtomicU64);

impl Patience {
    pub(crate) fn for_put(&self, bytes: usize) -> Duration {
        let nanos_per_byte = self.0.load(Relaxed).max(NANOS_PER_BYTE_MIN);
        SILENCE_MAX + Duration::from_nanos(nanos_per_byte.saturating_mul(bytes as u64))
    }

    /// The next puts may have to share the link that this one had to itself.
    pub(crate) fn note_done(&self, bytes: usize, took: Duration) {
        self.0.store(nanos_per_byte(bytes, took * PIECES_AT_ONCE as u32), Relaxed);
    }

    pub(crate) fn note_given_up(&self, bytes: usize, after: Duration) {
        self.0.fetch_max(nanos_per_byte(bytes, 2 * after), Relaxed);
    }
}

fn nanos_per_byte(bytes: usize, time: Duration) -> u64 {
    time.as_nanos() as u64 / bytes as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::PIECE_BYTES;

    #[test]
    fn a_slow_link_soon_gets_the_time_that_it_needs_and_a_fast_one_loses_it_again() {
        let (patience, piece) = (Patience::default(), PIECE_BYTES as usize);
        let (first, needed) = (patience.for_put(piece), Duration::from_mins(28));
        assert!(first < Duration::from_mins(2));
        let mut wasted = Duration::ZERO;
        while patience.for_put(piece) < needed {
            wasted += patience.for_put(piece);
            patience.note_given_up(piece, patience.for_put(piece));
        }
        assert!(wasted < 2 * needed, "{wasted:?}");
        patience.note_done(piece, needed);
        assert!(patience.for_put(piece) > needed);
        patience.note_done(piece, Duration::from_secs(1));
        assert_eq!(patience.for_put(piece), first);
    }
}
