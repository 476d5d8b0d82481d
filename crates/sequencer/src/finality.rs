//! Times each batch on the leader, from its first receipt until it is final.

use std::collections::VecDeque;
use std::time::Instant;

use veil_monitor::Histogram;

const BUCKETS: [f64; 14] =
    [5.0, 10.0, 20.0, 40.0, 50.0, 60.0, 70.0, 80.0, 90.0, 120.0, 180.0, 300.0, 450.0, 600.0];

pub struct Finality {
    pub seconds: Histogram,
    /// The batches that had their first receipts under this leader and are not final, and when that was.
    waiting: VecDeque<(u64, Instant)>,
    /// `None` while this replica does not lead.
    seen: Option<Progress>,
}

#[derive(Clone, Copy)]
pub struct Progress {
    /// The batches that are sealed, and the open one if it has a receipt.
    pub begun: u64,
    pub finalized: u64,
}

impl Finality {
    pub fn new() -> Self {
        Self { seconds: Histogram::new(BUCKETS), waiting: VecDeque::new(), seen: None }
    }

    /// `progress` is `None` unless this replica leads, as a follower may be replaying old entries.
    pub fn note(&mut self, progress: Option<Progress>, now: Instant) {
        let (Some(before), Some(after)) = (std::mem::replace(&mut self.seen, progress), progress)
        else {
            return self.waiting.clear();
        };
        self.waiting.extend((before.begun..after.begun).map(|batch| (batch, now)));
        while let Some((_, since)) = self.waiting.pop_front_if(|it| it.0 < after.finalized) {
            self.seconds.observe((now - since).as_secs_f64());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_batch_that_began_under_this_leader_is_timed() {
        let (mut finality, start) = (Finality::new(), Instant::now());
        let mut waiting_after = |second, progress: Option<(u64, u64)>| {
            let progress = progress.map(|(begun, finalized)| Progress { begun, finalized });
            finality.note(progress, start + Duration::from_secs(second));
            Vec::from_iter(finality.waiting.iter().map(|(it, at)| (*it, (*at - start).as_secs())))
        };
        assert_eq!(waiting_after(0, Some((5, 2))), []);
        assert_eq!(waiting_after(1, Some((7, 2))), [(5, 1), (6, 1)]);
        assert_eq!(waiting_after(60, Some((8, 6))), [(6, 1), (7, 60)]);
        assert_eq!(waiting_after(61, None), []);
    }
}
