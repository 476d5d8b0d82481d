//! Follows which final blocks the ledger has now, as one that has gone back to a backup has others.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use veil_api::ledger::LedgerClient;
use veil_chain::{Hash, Header};
use veil_node::LedgerTip;
use veil_protocol::Height;

use crate::core::{FinalBlocks, Summary};

/// How many are kept. The log's latest final block is nearly always among these.
const KEPT: usize = 64;
/// Between two looks at the log's latest final block.
const PAUSE: Duration = Duration::from_millis(20);

/// Passes each of `tips` on, with its final block at the height of the log's latest.
pub async fn follow(
    ledger: LedgerClient,
    mut tips: watch::Receiver<Option<LedgerTip>>,
    summary: watch::Receiver<Option<Summary>>,
    traced: watch::Sender<(Option<LedgerTip>, FinalBlocks)>,
) -> Infallible {
    let hash_at = async |height| Some(ledger.header(height).await.ok()??.hash());
    let mut blocks = BTreeMap::new();
    loop {
        tokio::select! {
            biased;
            Ok(()) = tips.changed() => {}
            () = sleep(PAUSE) => {}
        }
        let Some(tip) = tips.borrow_and_update().clone() else { continue };
        let last = &tip.status.finalized;
        let is_new =
            !traced.borrow().0.as_ref().is_some_and(|it| Arc::ptr_eq(&it.status, &tip.status));
        if is_new {
            if let Some((&height, &hash)) = blocks.last_key_value()
                && !is_at_or_after(last, height, hash)
                && (height >= last.height || hash_at(height).await != Some(hash))
            {
                blocks.clear();
            }
            blocks.insert(last.height, last.hash());
        }
        let anchor = summary.borrow().as_ref().and_then(|it| it.anchor);
        let lacked = anchor.filter(|height| *height < last.height && !blocks.contains_key(height));
        if let Some(height) = lacked {
            blocks.extend(hash_at(height).await.map(|hash| (height, hash)));
        }
        if is_new || lacked.is_some() {
            let oldest = blocks.keys().rev().nth(KEPT).copied().unwrap_or(0);
            blocks.retain(|height, _| *height >= oldest || Some(*height) == anchor);
            traced.send_replace((Some(tip), Arc::new(blocks.clone())));
        }
    }
}

/// Whether `block` is the one with this `hash`, or its child.
fn is_at_or_after(block: &Header, height: Height, hash: Hash) -> bool {
    (block.height, block.parent) == (height + 1, hash) || block.hash() == hash
}
