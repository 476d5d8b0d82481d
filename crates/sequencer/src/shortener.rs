//! Sends a follower only the outline of an entry whose parcels it has from the gateways.
//!
//! The follower fills the actions back in before it logs the entry. So every log holds whole
//! actions, and a receipt still means that a majority has synced one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use veil_replication::EntryShortener;

use crate::log::{ActionRefs, Codec};
use crate::parcel_cache::ParcelCache;

/// A parcel has a shorter way than its outline, so one that is this much later is taken to be lost.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Outlines {
    pub parcel_cache: Arc<ParcelCache>,
    pub codec: Codec,
}

impl EntryShortener for Outlines {
    fn shorten(&self, entry: &Bytes) -> Option<Bytes> {
        let (head, _) = ActionRefs::split(entry)?;
        ActionRefs::of_head(head).ok()?.broadcast.then(|| entry.slice_ref(head))
    }

    fn expand(&self, head: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let Self { parcel_cache, codec } = self.clone();
        Box::pin(async move {
            let action_refs = ActionRefs::of_head(&head).ok()?;
            let shelved = parcel_cache.wait_for(action_refs.parcels(), PATIENCE).await?;
            codec.fill_in(
                &action_refs,
                &Vec::from_iter(shelved.iter().map(|it| it.contents.clone())),
            )
        })
    }
}
