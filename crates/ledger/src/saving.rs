//! Takes snapshots often. A restart checks the whole log since the last one, so this keeps it
//! short.

use std::convert::Infallible;

use veil_replication::Replica;

use crate::machine::{Output, Shared};

/// The share of `snapshot_every_bytes` that is worth a snapshot. A full block is twice as much.
const GROWTH_MIN: f64 = 1.0 / 8.0;

/// Asks for each snapshot straight after a block, when the pool is nearly empty.
pub async fn after_blocks(replica: &Replica<Output>, shared: &Shared) -> Infallible {
    let (mut views, mut saved) = (shared.views.subscribe(), 0.0);
    loop {
        views.changed().await.expect("`shared` holds the sender");
        if replica.log_growth() - saved >= GROWTH_MIN {
            saved = replica.log_growth();
            replica.request_snapshot();
        }
    }
}
