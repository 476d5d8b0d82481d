//! Whether a member's disk has room for its next snapshot, and when it must make some. Pure.
//!
//! Only a snapshot lets the log be cut, and the last one stays until the next is whole. So a member whose
//! disk is filling takes its snapshots early, while they still fit, and starts none that may not.

/// The bytes that a member has and needs, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Room {
    pub free: u64,
    /// What the node keeps free by refusing work.
    pub reserve: u64,
    /// What the last snapshot wrote.
    pub snapshot: u64,
    /// The log that has been applied since. The state may have grown by as much.
    pub uncovered: u64,
    /// A second snapshot is on the disk, as it is being written or deleted.
    pub has_second: bool,
}

impl Room {
    /// The log and the growing files go on while a snapshot is written, which takes up to a quarter more.
    fn needed(self) -> u64 {
        self.snapshot + self.snapshot / 4 + self.uncovered
    }

    pub fn fits_snapshot(self) -> bool {
        self.free >= self.needed()
    }

    /// What must be free beside the reserve. A second snapshot already holds the room of the next.
    pub fn beyond_reserve(self) -> u64 {
        match self.has_second {
            true => 0,
            false => self.snapshot.max(self.needed().saturating_sub(self.reserve)),
        }
    }

    /// What is free beside the next snapshot.
    pub fn for_log(self) -> u64 {
        self.free.saturating_sub(self.beyond_reserve())
    }

    /// Whether so many `bytes` of log have nearly as much of the disk as is still to spare.
    pub fn is_crowded_by(self, bytes: u64) -> bool {
        2 * bytes >= self.for_log().saturating_sub(self.reserve)
    }

    /// Whether a snapshot is due ahead of its time. It must free a file of the log, and be worth its cost.
    pub fn calls_for_snapshot(self, log_file_bytes: u64) -> bool {
        !self.has_second
            && self.uncovered >= log_file_bytes.max(self.snapshot / 4)
            && self.is_crowded_by(self.uncovered)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_member_whose_group_goes_on_trading_keeps_room_for_a_snapshot_on_any_disk_that_holds_two() {
        for (snapshot, disk) in [(0, 100), (40, 200), (1200, 3400), (1200, 8000), (4000, 11_100)] {
            let (reserve, snapshot, disk) = (1024 * MIB, snapshot * MIB, disk * MIB);
            let mut room = Room { reserve, snapshot, ..Room::default() };
            for _ in 0..100_000 {
                room.uncovered += MIB;
                room.free = disk - snapshot - room.uncovered;
                assert!(room.fits_snapshot(), "{room:?}");
                if room.calls_for_snapshot(32 * MIB) {
                    room.uncovered = 0;
                }
            }
        }
    }

    #[test]
    fn a_member_whose_snapshot_does_not_fit_is_short_whatever_its_reserve() {
        for reserve in [0, 100, 10_000] {
            let room =
                Room { free: 1500, reserve, snapshot: 1000, uncovered: 300, has_second: false };
            assert!(!room.fits_snapshot() && room.free < reserve + room.beyond_reserve());
        }
    }
}
