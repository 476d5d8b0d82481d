//! Puts into the log what the book cannot know by itself: the time, and the ledger.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use veil_api::ledger::LedgerError;
use veil_protocol::BATCH_INBOX_MAX;

use crate::command::Command;
use crate::follower::Sighting;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Applying a deposit hashes it, and receipts wait meanwhile. So entries are logged a few at a time.
const INBOX_CHUNK: usize = 512;
/// A flood of deposits must leave the builder room for actions. Actions do not count here, so that
/// a flood of them cannot keep exits out.
const UNBUILT_INBOX_MAX: usize = 16 * BATCH_INBOX_MAX;

/// Seals each batch its outlook's wait after this leader first sees something in it. Under load batches
/// fill sooner, so the timer adds no partial ones.
pub async fn seal_in_time(node: &Node, term: u64) -> Infallible {
    let mut timed: Option<(u64, Instant)> = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let open = node.shared.book().and_then(|book| {
            let (open, inbox_waiting) = (&book.state().open, !book.state().inbox.is_empty());
            let wait = node.outlooks.borrow().seal_wait(open.actions.len(), inbox_waiting);
            (!open.is_empty()).then_some((open.number, wait))
        });
        match (open, timed) {
            (Some((batch, wait)), Some((timing, since))) if batch == timing => {
                if since.elapsed() >= wait {
                    // After a failure the batch is still open, and the next round tries again.
                    let _ = node.propose(term, &Command::Seal { batch }).await;
                }
            }
            _ => timed = open.map(|(batch, _)| (batch, Instant::now())),
        }
    }
}

/// Logs each new final height, final batch and final inbox entry.
pub async fn log_the_ledger(node: &Node, term: u64) -> Infallible {
    loop {
        let sighting = *node.sightings.borrow();
        let logged = match sighting {
            Some(sighting) => log_news(node, term, sighting).await,
            None => Ok(false),
        };
        match logged {
            Ok(true) => {}
            Ok(false) => sleep(POLL_INTERVAL).await,
            Err(error) => {
                tracing::warn!("cannot read the inbox: {error}");
                sleep(node.block_time).await;
            }
        }
    }
}

/// Returns whether anything was logged.
async fn log_news(node: &Node, term: u64, sighting: Sighting) -> Result<bool, LedgerError> {
    let Sighting { height, final_batches, inbox_entries, .. } = sighting;
    let Some((is_news, inbox_from, has_room)) = node.shared.book().map(|book| {
        let state = book.state();
        let is_news = height > state.height || final_batches > state.final_batches;
        (is_news, state.inbox_logged, book.unbuilt_inbox_entries() < UNBUILT_INBOX_MAX)
    }) else {
        return Ok(false);
    };
    let mut arrivals = Vec::new();
    if has_room && inbox_entries > inbox_from {
        arrivals = node.ledger.inbox(inbox_from).await?;
        // Later entries may be final by now, but at a height that this sighting does not vouch for.
        arrivals.truncate(((inbox_entries - inbox_from) as usize).min(4 * BATCH_INBOX_MAX));
    }
    let observe = |inbox_from, inbox| {
        node.propose(term, &Command::Observe { height, final_batches, inbox_from, inbox })
    };
    if arrivals.is_empty() {
        return Ok(is_news && observe(inbox_from, Vec::new()).await.is_ok());
    }
    for (chunk, from) in arrivals.chunks(INBOX_CHUNK).zip((inbox_from..).step_by(INBOX_CHUNK)) {
        if observe(from, chunk.iter().map(|arrival| arrival.entry).collect()).await.is_err() {
            return Ok(false);
        }
    }
    Ok(true)
}
