//! The latest [era](crate::StateMachine::era) that a member is known to belong to.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::record;

/// The command that began an era. Its index alone could be another's, as terms may start again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Origin {
    pub index: u64,
    hash: [u8; 32],
}

impl Origin {
    pub fn new(index: u64, command: &[u8]) -> Self {
        Self { index, hash: blake3::hash(command).into() }
    }
}

/// It has a file of its own, because the last snapshot may be older than the era.
pub(crate) struct Era {
    path: PathBuf,
    /// With no origin if it came in a snapshot.
    reached: Mutex<(u64, Option<Origin>)>,
}

impl Era {
    pub fn new(dir: &Path) -> Self {
        Self { path: dir.join("era"), reached: Mutex::default() }
    }

    pub fn get(&self) -> (u64, Option<Origin>) {
        *self.reached.lock()
    }

    pub fn load(&self) -> io::Result<()> {
        let stored = record::read(&self.path)?.unwrap_or_default();
        *self.reached.lock() = stored;
        Ok(())
    }

    pub fn discard(&self) -> io::Result<()> {
        veil_disk::durable::remove(&self.path).and_then(|()| self.load())
    }

    pub fn reach(&self, era: u64, origin: impl FnOnce() -> Option<Origin>) -> io::Result<()> {
        if era > self.get().0 {
            let reached = (era, origin());
            record::write(&self.path, &reached)?;
            *self.reached.lock() = reached;
        }
        Ok(())
    }
}
