//! The thread that owns the book.
//!
//! A standby takes its entries from the replica that it follows. From the entry that grants its
//! claim, it takes them from the sequencers' leader, which signs them. The followed ones then only
//! wait, in case that stream ends first.

mod arrivals;
mod chunk;
mod flight;
mod from_log;
mod from_traders;
#[cfg(test)]
mod overload_tests;
mod quotas;
mod state;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;

use futures::future::OptionFuture;
use tokio::sync::mpsc;
use tokio::time::sleep;

pub use self::chunk::{Checked, Chunk, Verdict};
use self::state::Matcher;
use crate::log::News;
use crate::shared::Shared;

/// One turn takes the chunks that wait, up to about this many items, and sends one parcel for them.
/// With more, orders of the greatest size could make a parcel too large for the sequencers.
const TURN_ITEMS: usize = 256;

pub async fn run(
    shared: Arc<Shared>,
    mut from_log: mpsc::Receiver<News>,
    mut from_traders: mpsc::Receiver<Chunk>,
) {
    let mut matcher = Matcher::new(shared);
    loop {
        // The log goes first, as its verdicts free the credit that traders wait for.
        tokio::select! {
            biased;
            Some(news) = from_log.recv() => matcher.hear(news),
            Some(first) = from_traders.recv() => {
                matcher.advance();
                let mut items = matcher.take(first);
                while items < TURN_ITEMS && let Ok(chunk) = from_traders.try_recv() {
                    items += matcher.take(chunk);
                }
            }
            Some(()) = OptionFuture::from(matcher.until_alarm().map(sleep)) => matcher.advance(),
            else => return,
        }
        matcher.flush();
    }
}
