//! A running member's side of copying an image.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tonic::Status;

use super::{Entry, Image};
use crate::HashedFile;
use crate::files::blocking;
use crate::log::READ_BYTES;
use crate::node::{Node, metrics};
use crate::snapshot::Snapshot;
use crate::snapshot::inspection::Inspection;
use crate::types::{Payload, Position};
use crate::wire::Excerpt;

/// A replaced snapshot takes up room, so it is not kept for a reader that has been silent for this long.
const LOAN_TIME: Duration = Duration::from_secs(60);
/// The most snapshots that are kept for readers. The one that was read longest ago goes first.
const LOANS_MAX: usize = 4;

/// Keeps the snapshots of images while those are read, though newer ones may replace them.
#[derive(Default)]
pub(crate) struct Lender(Mutex<VecDeque<Loan>>);

struct Loan {
    snapshot: std::sync::Weak<Snapshot>,
    holder: AbortHandle,
}

impl Lender {
    /// An image with every command acknowledged so far, and whether the log shows that it follows `earlier`.
    pub async fn image(
        &self,
        node: &Node,
        earlier: Option<Position>,
    ) -> Result<(Image, bool), Status> {
        node.read_barrier().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let current = node.disk.snapshots.current();
        let snapshot = current.as_ref().map(|current| current.manifest.last);
        let applied = node.raft.get().and_then(|raft| metrics(raft).last_applied);
        let last = applied.map(Position::from).max(snapshot).unwrap_or_default();
        let mut image =
            Image { fixed: vec![], growing: vec![], snapshot, last, era: node.disk.era.get().0 };
        if let Some(current) = current {
            (image.fixed, image.growing) = current.manifest.files();
            self.keep(current);
        }
        let Some(earlier) = earlier else { return Ok((image, false)) };
        let logged = node.disk.log()?.read(earlier.index..earlier.index + 1, 1).await?;
        Ok((image, logged.first().is_some_and(|(at, _)| *at == earlier)))
    }

    /// A chunk of one of the snapshot's own files.
    pub async fn fixed(&self, node: &Node, file: HashedFile, offset: u64) -> Result<Bytes, Status> {
        let lent = Vec::from_iter(self.0.lock().iter().filter_map(|loan| loan.snapshot.upgrade()));
        let mut at_hand = lent.into_iter().chain(node.disk.snapshots.current());
        let snapshot =
            at_hand.find(|snapshot| snapshot.manifest.has(&file)).ok_or_else(moved_on)?;
        self.keep(snapshot.clone());
        Ok(blocking(move || snapshot.chunk_of(&file, offset)).await?)
    }

    fn keep(&self, snapshot: Arc<Snapshot>) {
        let weak = Arc::downgrade(&snapshot);
        let holder = tokio::spawn(async move {
            tokio::time::sleep(LOAN_TIME).await;
            drop(snapshot);
        });
        let mut loans = self.0.lock();
        let renewed = loans.iter().position(|loan| loan.snapshot.ptr_eq(&weak));
        let ended = renewed.or((loans.len() == LOANS_MAX).then_some(0));
        if let Some(ended) = ended.and_then(|at| loans.remove(at)) {
            ended.holder.abort();
        }
        loans.push_back(Loan { snapshot: weak, holder: holder.abort_handle() });
    }
}

/// The first of these entries end to end, and the index after them.
pub(crate) async fn entries(node: &Node, indexes: Range<u64>) -> Result<(Bytes, u64), Status> {
    let applied = indexes.start..indexes.end.min(node.applied_index.load(Relaxed) + 1);
    let run = node.disk.log()?.read(applied, READ_BYTES).await?;
    if run.first().is_none_or(|(at, _)| at.index != indexes.start) {
        return Err(moved_on());
    }
    let (next, mut bytes) = (indexes.start + run.len() as u64, Vec::new());
    run.into_iter().try_for_each(|(at, payload)| -> io::Result<()> {
        let command = match payload {
            Payload::Command(command) => Some(command.0),
            _ => None,
        };
        borsh::to_writer::<Entry, _>(&mut bytes, &(at, command))
    })?;
    Ok((bytes.into(), next))
}

/// Checks and mends the start of `excerpt`. Returns where that ends, and whether it is sound now.
pub(crate) async fn check(node: &Node, excerpt: Excerpt) -> Result<(u64, bool), Status> {
    let Excerpt { name, offset, length } = excerpt;
    let inspection = Inspection::of_latest(node).ok_or_else(moved_on)?;
    let end = inspection.files.length(&name)?;
    if offset.saturating_add(length) > end {
        return Err(moved_on());
    }
    let step = inspection.step(node, &name, offset..end).await?;
    let is_sound = !step.met_damage || inspection.is_sound(&name, offset..step.until).await?;
    Ok((step.until, is_sound))
}

fn moved_on() -> Status {
    Status::aborted("the replica has deleted that part of its state since; ask for a new image")
}
