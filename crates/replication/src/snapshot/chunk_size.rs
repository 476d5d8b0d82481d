//! How much of a file to send in one call. Pure.

use std::time::Duration;

pub(super) const CHUNK_BYTES_MAX: u64 = 2 << 20;
const CHUNK_BYTES_MIN: u64 = 1 << 10;

/// Follows the link, so that heartbeats never wait behind a chunk for much longer than `target`.
pub(super) struct ChunkSize {
    target: Duration,
    bytes: u64,
    /// What a call takes apart from its bytes, such as the round trip and the sync.
    quickest: Duration,
}

impl ChunkSize {
    pub fn new(target: Duration) -> Self {
        Self { target, bytes: CHUNK_BYTES_MIN, quickest: Duration::MAX }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn note(&mut self, bytes: u64, took: Duration) {
        self.quickest = self.quickest.min(took);
        let on_the_link = took - self.quickest;
        if on_the_link > self.target {
            self.bytes = (self.bytes / 2).max(CHUNK_BYTES_MIN);
        } else if on_the_link < self.target / 4 && bytes == self.bytes {
            self.bytes = (self.bytes * 2).min(CHUNK_BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_grow_on_a_fast_link_however_slow_the_disk_and_shrink_when_the_link_slows() {
        let mut size = ChunkSize::new(Duration::from_millis(100));
        for (bytes_per_s, expected) in [(1e9, CHUNK_BYTES_MAX), (62_500.0, 4 << 10)] {
            for _ in 0..20 {
                let took = 0.3 + size.bytes() as f64 / bytes_per_s;
                size.note(size.bytes(), Duration::from_secs_f64(took));
            }
            assert_eq!(size.bytes(), expected);
        }
    }

    /// An open bug, see journal/bugs/starved_transfer_crawls.md.
    #[test]
    #[should_panic(expected = "the transfer crawls")]
    fn chunks_grow_on_a_fast_link_however_uneven_the_wait_for_a_core() {
        let mut size = ChunkSize::new(Duration::from_millis(50));
        for millis in [5, 80, 40, 120].into_iter().cycle().take(200) {
            size.note(size.bytes(), Duration::from_millis(millis));
        }
        assert!(size.bytes() >= 64 << 10, "the transfer crawls");
    }
}
