//! How many breaks the sequencers have had, as they have told this replica.
//!
//! It shows them that copies of their disks have run in another place. It is no part of the chain, and
//! they keep telling it. A replica that starts also takes it from the others.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use veil_api::ledger::proto;
use veil_disk::checked;

/// It is beside the replica's genesis file, so that it outlasts a restore of the replica's data.
const FILE: &str = "sequencer-breaks";

#[derive(Clone)]
pub(crate) struct BreakCount {
    path: PathBuf,
    count: Arc<AtomicU32>,
    /// Held until a count is on the disk, so that the sequencers hear of none before that.
    saving: Arc<Mutex<()>>,
    /// It is never stored, so it shows that this process has kept running since.
    is_vouched_for: Arc<AtomicBool>,
}

impl BreakCount {
    pub fn beside(genesis: &Path) -> Self {
        let path = genesis.with_file_name(FILE);
        // A count that damage has raised would suspend every order.
        let saved = checked::read(&path).ok().flatten();
        let saved = saved.and_then(|bytes| bytes.try_into().ok()).map(u32::from_le_bytes);
        Self {
            path,
            count: Arc::new(saved.unwrap_or(0).into()),
            saving: Arc::default(),
            is_vouched_for: Arc::default(),
        }
    }

    /// Takes what a sequencer has `told`, and answers it. It may wait for the disk.
    pub fn exchange(&self, told: proto::BreakCount) -> proto::BreakCount {
        let count = self.raise_to(told.count);
        self.is_vouched_for.fetch_or(!told.is_unvouched, Relaxed);
        proto::BreakCount { count, ..self.known() }
    }

    /// It never waits.
    pub fn known(&self) -> proto::BreakCount {
        let is_unvouched = !self.is_vouched_for.load(Relaxed);
        proto::BreakCount { count: self.count.load(Relaxed), is_unvouched }
    }

    /// Takes what each of the voters has said, if a majority of them has kept running.
    pub async fn inherit(&self, said: Vec<Option<proto::BreakCount>>) {
        let vouched = Vec::from_iter(said.iter().flatten().filter(|it| !it.is_unvouched));
        if self.known().is_unvouched
            && vouched.len() > said.len() / 2
            && let Some(&&latest) = vouched.iter().max_by_key(|it| it.count)
        {
            let kept = self.clone();
            let _ = veil_host::blocking(move || kept.exchange(latest)).await;
        }
    }

    /// Returns the count, once it is at least `told`.
    fn raise_to(&self, told: u32) -> u32 {
        let _saving = self.saving.lock();
        let before = self.count.fetch_max(told, Relaxed);
        if told > before {
            // A full disk must not keep the sequencers from starting.
            if let Err(error) = checked::write(&self.path, &told.to_le_bytes()) {
                tracing::warn!(%error, "the count of the sequencers' breaks is kept only in memory");
            }
        }
        before.max(told)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_replica_that_starts_is_vouched_for_only_by_a_majority_that_has_kept_running() {
        let dir = tempfile::tempdir().unwrap();
        let own = BreakCount::beside(&dir.path().join("genesis"));
        let said = |count, is_unvouched| Some(proto::BreakCount { count, is_unvouched });
        own.inherit(vec![None, said(4, false), said(5, true)]).await;
        assert_eq!(Some(own.known()), said(0, true));
        own.inherit(vec![None, said(4, false), said(5, false)]).await;
        assert_eq!(Some(own.known()), said(5, false));
    }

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
