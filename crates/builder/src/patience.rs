//! How long a source of batches may send nothing before it is left. Pure.
//!
//! A fixed time would never get a piece across a link that is slower than it allows for.

use std::time::Duration;

const LEAST: Duration = Duration::from_secs(1);
const MOST: Duration = Duration::from_secs(32);
const MARGIN: u32 = 4;

pub struct Patience {
    time: Duration,
    /// The longest wait between two pieces of the batch that is arriving.
    longest_gap: Duration,
}

impl Patience {
    pub fn new() -> Self {
        Self { time: LEAST, longest_gap: Duration::ZERO }
    }

    pub fn time(&self) -> Duration {
        self.time
    }

    /// Whether source after source has seemed silent, so that the builder's own link is to blame.
    pub fn is_strained(&self) -> bool {
        self.time > MARGIN * LEAST
    }

    pub fn note_silence(&mut self) {
        self.time = MOST.min(2 * self.time);
    }

    pub fn note_gap(&mut self, gap: Duration) {
        self.longest_gap = self.longest_gap.max(gap);
    }

    /// A small batch has too few gaps to go by, so the time falls by half at most.
    pub fn note_whole_batch(&mut self) {
        let needed = std::mem::take(&mut self.longest_gap) * MARGIN;
        self.time = needed.max(self.time / 2).clamp(LEAST, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many attempts at each batch are given up, if its pieces come so many milliseconds apart.
    fn failures(gaps_ms: &[u64]) -> Vec<u32> {
        let mut patience = Patience::new();
        let fetch = |gap_ms: &u64| {
            let (gap, mut failures) = (Duration::from_millis(*gap_ms), 0);
            while gap > patience.time() && failures < 99 {
                patience.note_silence();
                failures += 1;
            }
            patience.note_gap(gap);
            patience.note_whole_batch();
            failures
        };
        gaps_ms.iter().map(fetch).collect()
    }

    #[test]
    fn a_slow_link_costs_only_the_first_attempts_and_is_forgotten_once_it_is_quick() {
        assert_eq!(failures(&[1100, 1100, 3000, 3000]), [1, 0, 0, 0]);
        assert_eq!(failures(&[20_000, 1, 1, 1, 1, 1, 1100]), [5, 0, 0, 0, 0, 0, 1]);
    }
}
