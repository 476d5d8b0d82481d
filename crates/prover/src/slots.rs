//! How many proofs a machine can work on at once.

use std::time::Duration;

use veil_disk::Memory;

/// The peak for one full batch or group, with room to spare.
const SLOT_BYTES: u64 = 3 << 30;

/// One for each core, as far as memory allows, and at least one.
pub fn slots_for_machine() -> usize {
    let memory = Memory::now().map_or(0, |memory| memory.total_bytes);
    cores_of_machine().min((memory / SLOT_BYTES) as usize).max(1)
}

pub(crate) fn cores_of_machine() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How much of a proof's time goes to downloading its witness.
#[derive(Default)]
pub(crate) struct Link {
    /// Sums in which each job counts for a quarter less than the next.
    downloading: Duration,
    in_all: Duration,
    was_quick: bool,
}

impl Link {
    /// A shorter download says more about the round trip than about the bandwidth.
    const QUICK: Duration = Duration::from_millis(250);
    /// A download of up to this long that follows a quick one may only have met a builder that hung.
    const STALL_MAX: Duration = Duration::from_secs(12);

    pub fn record(&mut self, download: Duration, in_all: Duration) {
        let is_quick = download <= Self::QUICK;
        let is_stall =
            std::mem::replace(&mut self.was_quick, is_quick) && download <= Self::STALL_MAX;
        let download = if is_quick || is_stall { Duration::ZERO } else { download };
        self.downloading = self.downloading * 3 / 4 + download;
        self.in_all = self.in_all * 3 / 4 + in_all;
    }

    /// How many of `slots` it can keep busy, so that admission counts on no more.
    pub fn feeds(&self, slots: usize) -> usize {
        if self.downloading.is_zero() {
            return slots;
        }
        slots.min(self.in_all.div_duration_f64(self.downloading) as usize).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stalled_download_costs_no_slot_but_a_second_does() {
        let (mut link, millis) = (Link::default(), Duration::from_millis);
        (0..20).for_each(|_| link.record(millis(20), millis(400)));
        let feeds = [(); 2].map(|()| {
            link.record(millis(5000), millis(5400));
            link.feeds(64)
        });
        assert_eq!(feeds, [64, 2]);
    }

    #[test]
    fn a_slow_link_counts_for_the_slots_that_it_can_feed_until_it_recovers() {
        let (mut link, seconds) = (Link::default(), Duration::from_secs);
        assert_eq!(link.feeds(16), 16);
        link.record(seconds(5), seconds(35));
        assert_eq!(link.feeds(16), 7);
        (0..8).for_each(|_| link.record(seconds(96), seconds(126)));
        assert_eq!(link.feeds(16), 1);
        (0..20).for_each(|_| link.record(Duration::from_millis(50), seconds(30)));
        assert_eq!(link.feeds(16), 16);
    }
}
