//! How many breaks the sequencers have had, as they have told this replica.
//!
//! It shows them that copies of their disks have run in another place. It is no part of the chain, and
//! they tell it again every few seconds, so a new replica soon has it too.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use veil_disk::checked;

/// It is beside the replica's genesis file, so that it outlasts a restore of the replica's data.
const FILE: &str = "sequencer-breaks";

#[derive(Clone)]
pub(crate) struct BreakCount {
    path: PathBuf,
    count: Arc<Mutex<u32>>,
}

impl BreakCount {
    pub fn beside(genesis: &Path) -> Self {
        let path = genesis.with_file_name(FILE);
        // A count that damage has raised would suspend every order.
        let saved = checked::read(&path).ok().flatten();
        let saved = saved.and_then(|bytes| bytes.try_into().ok()).map(u32::from_le_bytes);
        Self { path, count: Arc::new(Mutex::new(saved.unwrap_or(0))) }
    }

    /// Returns the count, once it is at least `told`. It may wait for the disk.
    pub fn raise_to(&self, told: u32) -> u32 {
        let mut count = self.count.lock();
        if told > *count {
            *count = told;
            // A full disk must not keep the sequencers from starting.
            if let Err(error) = checked::write(&self.path, &told.to_le_bytes()) {
                tracing::warn!(%error, "the count of the sequencers' breaks is kept only in memory");
            }
        }
        *count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_falls_and_outlasts_a_restart_unless_its_file_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let open = || BreakCount::beside(&dir.path().join("genesis"));
        assert_eq!([7, 3].map(|told| open().raise_to(told)), [7, 7]);
        let mut damaged = std::fs::read(dir.path().join(FILE)).unwrap();
        *damaged.last_mut().unwrap() ^= 1;
        std::fs::write(dir.path().join(FILE), damaged).unwrap();
        assert_eq!(open().raise_to(3), 3);
    }
}
