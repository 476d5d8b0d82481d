//! The latest [era](crate::StateMachine::era) that a member's machine has reached.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::record;

/// It has a file of its own, because the last snapshot may be older than the era.
pub(crate) struct Era {
    path: PathBuf,
    reached: AtomicU64,
}

impl Era {
    pub fn new(dir: &Path) -> Self {
        Self { path: dir.join("era"), reached: 0.into() }
    }

    pub fn get(&self) -> u64 {
        self.reached.load(SeqCst)
    }

    pub fn load(&self) -> io::Result<()> {
        self.reached.store(record::read(&self.path)?.unwrap_or(0), SeqCst);
        Ok(())
    }

    pub fn discard(&self) -> io::Result<()> {
        veil_disk::durable::remove(&self.path).and_then(|()| self.load())
    }

    pub fn reach(&self, era: u64) -> io::Result<()> {
        if era > self.get() {
            record::write(&self.path, &era)?;
            self.reached.store(era, SeqCst);
        }
        Ok(())
    }
}
