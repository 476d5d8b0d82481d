//! Reads a member's own snapshot, so that damage is mended while another member has a sound copy.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::inspection::Inspection;
use crate::files::blocking;
use crate::node::Node;

const FIRST_AFTER: Duration = Duration::from_secs(5);
const EVERY: Duration = Duration::from_hours(24);
/// It doubles with each pass that fails.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// Each step is followed by a pause that is this many times as long.
const PAUSE_PER_STEP: u32 = 9;

/// Makes a pass after the start, daily, and whenever the snapshot is suspected.
pub(crate) async fn run(node: &Node) -> Infallible {
    let is_routine = node.disk.inspector.as_ref().is_some_and(|it| !it.needs_every_byte());
    let (mut pause, mut failures) = (FIRST_AFTER, 0);
    loop {
        let is_suspected = timeout(pause, node.disk.snapshots.suspected.notified()).await.is_ok();
        if is_suspected {
            renew_if_damaged(node).await;
        }
        let is_due = is_suspected || is_routine || failures > 0;
        failures = if is_due && !scrub_growing_files(node).await { failures + 1 } else { 0 };
        pause = match failures {
            0 => EVERY,
            _ => EVERY.min(RETRY_AFTER.saturating_mul(2_u32.saturating_pow(failures - 1))),
        };
    }
}

/// The machine still has what the snapshot's own files held.
async fn renew_if_damaged(node: &Node) {
    let Some(snapshot) = node.disk.snapshots.current() else { return };
    if let Err(error) = blocking(move || snapshot.manifest.check_fixed(&snapshot.dir, None)).await {
        tracing::error!(%error, "the snapshot is damaged, so another is taken; check the disk");
        node.growth.request_snapshot();
    }
}

/// Returns whether nothing is left to be done.
async fn scrub_growing_files(node: &Node) -> bool {
    let files = node.disk.snapshots.current().map(|it| it.manifest.growing.clone());
    let mut is_done = true;
    for file in files.into_iter().flatten() {
        let mut offset = 0;
        while offset < file.length {
            let started = Instant::now();
            match step(node, &file.name, offset).await {
                Ok(until) => offset = until,
                Err(error) => {
                    tracing::error!(%error, "cannot check or mend {}", file.name);
                    is_done = false;
                    break;
                }
            }
            sleep(started.elapsed() * PAUSE_PER_STEP).await;
        }
    }
    is_done
}

/// Takes the latest snapshot each time, as holding one keeps its files on the disk.
async fn step(node: &Node, name: &str, offset: u64) -> io::Result<u64> {
    let Some(inspection) = Inspection::of_latest(node) else { return Ok(u64::MAX) };
    let Ok(length) = inspection.files.length(name) else { return Ok(u64::MAX) };
    Ok(inspection.step(node, name, offset..length).await?.until)
}
