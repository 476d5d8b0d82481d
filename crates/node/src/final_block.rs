//! Remembers the latest final block that a node has seen, so that it never works on a ledger that has
//! lost it. Only the operator gives such a block up, by starting the node on an empty data directory.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};

use tokio::sync::watch;
use veil_api::ledger::{LedgerClient, LedgerError, LedgerStatus};
use veil_disk::{checked, durable};
use veil_protocol::Height;

use crate::LedgerTip;

/// What a node waits for while the ledger lacks the block.
pub const LOST_FINAL_BLOCKS: &str = "the base ledger has lost final blocks that this node has seen; \
    bring them back with `veil ledger import`, or give them up as docs/recovery.md says";
const UNCHECKED: &str = "the ledger has not answered";

/// A block's height and hash.
type Seen = (Height, [u8; 32]);

/// Whether the ledger has the block. Clones share it.
#[derive(Clone)]
pub struct FinalBlockWatch(watch::Receiver<Option<&'static str>>);

impl FinalBlockWatch {
    /// The watch, and the task that keeps it and the file at `path` up to date. With no `path`, a
    /// restart forgets the block.
    pub fn new(
        path: Option<PathBuf>,
        ledger: LedgerClient,
        tips: watch::Receiver<Option<LedgerTip>>,
    ) -> (Self, impl Future<Output = Infallible>) {
        let (need, watched) = watch::channel(Some(UNCHECKED));
        (Self(watched), follow(path, ledger, tips, need))
    }

    /// Why the node must not work, if so.
    pub fn need(&self) -> Option<&'static str> {
        *self.0.borrow()
    }

    /// Whether the ledger has said that it lacks the block. Its silence does not count.
    pub fn is_lost(&self) -> bool {
        self.need() == Some(LOST_FINAL_BLOCKS)
    }

    /// Returns once [`Self::is_lost`] gives this answer.
    pub async fn until_lost_is(&self, is_lost: bool) {
        let matches = |need: &Option<&str>| (*need == Some(LOST_FINAL_BLOCKS)) == is_lost;
        if self.0.clone().wait_for(matches).await.is_err() {
            std::future::pending().await
        }
    }
}

async fn follow(
    path: Option<PathBuf>,
    ledger: LedgerClient,
    mut tips: watch::Receiver<Option<LedgerTip>>,
    need: watch::Sender<Option<&'static str>>,
) -> Infallible {
    let stored = path.clone();
    let mut seen = veil_host::blocking(move || read(&stored?)).await.ok().flatten();
    loop {
        let status = tips.borrow_and_update().as_ref().map(|tip| tip.status.clone());
        if let Some(status) = status
            && let Ok(has_block) = has(&ledger, &status, seen).await
        {
            need.send_replace((!has_block).then_some(LOST_FINAL_BLOCKS));
            let last = (status.finalized.height, status.finalized.hash().0);
            if has_block && last.0 > seen.map_or(0, |(height, _)| height) {
                seen = Some(last);
                if let Some(path) = path.clone()
                    && let Ok(Err(error)) = veil_host::blocking(move || write(&path, last)).await
                {
                    tracing::warn!(%error, "cannot note the ledger's latest final block");
                }
            }
        }
        if tips.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

async fn has(
    ledger: &LedgerClient,
    status: &LedgerStatus,
    seen: Option<Seen>,
) -> Result<bool, LedgerError> {
    let Some((height, hash)) = seen else { return Ok(true) };
    let last = &status.finalized;
    if [last.parent.0, last.hash().0].contains(&hash) {
        return Ok(true);
    }
    Ok(ledger.header(height).await?.is_some_and(|header| header.hash().0 == hash))
}

/// A damaged file counts as none, so that it cannot keep a node from a sound ledger.
fn read(path: &Path) -> Option<Seen> {
    borsh::from_slice(&checked::read(path).ok()??).ok()
}

fn write(path: &Path, seen: Seen) -> io::Result<()> {
    path.parent().map(durable::create_dir).transpose()?;
    checked::write(path, &borsh::to_vec(&seen)?)
}
