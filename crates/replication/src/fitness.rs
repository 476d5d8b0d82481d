//! Whether this member would make a good leader.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[derive(Default)]
pub(crate) struct Fitness {
    pub short_of_room: AtomicBool,
    pub machine_hangs: AtomicBool,
    pub log_lags: AtomicBool,
}

impl Fitness {
    /// Why another member had better lead, if so.
    pub fn complaint(&self) -> Option<&'static str> {
        let complaints = [
            (&self.machine_hangs, "commands are not being applied; check the disks"),
            (&self.log_lags, "the log's disk does not keep up"),
            (&self.short_of_room, "this node is short of disk or memory"),
        ];
        complaints.into_iter().find(|(holds, _)| holds.load(Relaxed)).map(|(_, why)| why)
    }
}

/// Notices a count that stands still although there is work for it.
#[derive(Default)]
pub(crate) struct Stall(Option<(u64, Instant)>);

impl Stall {
    /// For how long `done` has stood short of `due`.
    pub fn measure(&mut self, done: u64, due: u64, now: Instant) -> Duration {
        let unchanged = self.0.filter(|(before, _)| *before == done);
        self.0 = (done < due).then(|| unchanged.unwrap_or((done, now)));
        self.0.map_or(Duration::ZERO, |(_, since)| now - since)
    }
}
