//! Sends a follower only the outline of an entry whose parcels it has reported having.
//!
//! The follower fills the actions back in before it logs the entry. So every log holds whole
//! actions, and a receipt still means that a majority has synced one.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use veil_replication::EntryShortener;

use crate::log::{ActionRefs, Codec};
use crate::parcel_cache::ParcelCache;

#[derive(Clone)]
pub struct Outlines {
    pub parcel_cache: Arc<ParcelCache>,
    pub codec: Codec,
}

impl EntryShortener for Outlines {
    fn shorten(&self, entry: &Bytes, member: usize, is_committed: bool) -> Option<Bytes> {
        let (head, _) = ActionRefs::split(entry)?;
        let refs = ActionRefs::of_head(head).ok().filter(|refs| refs.broadcast)?;
        // A follower that is behind keeps its parcels for longer than the leader keeps its word.
        let has = |id| self.parcel_cache.holders.has(member, id).unwrap_or(is_committed);
        refs.parcels().iter().all(has).then(|| entry.slice_ref(head))
    }

    fn expand(&self, head: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let fill_in = |refs: ActionRefs| {
            let parcels = refs.parcels().iter().map(|id| self.parcel_cache.contents(id));
            self.codec.fill_in(&refs, &parcels.collect::<Option<Vec<_>>>()?)
        };
        Box::pin(ready(ActionRefs::of_head(&head).ok().and_then(fill_in)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tokio::sync::watch;
    use veil_disk::DataKey;
    use veil_host::Workers;

    use super::*;
    use crate::ordering::{Command, Entry};
    use crate::testing::Bench;

    #[test]
    fn a_gateways_claim_of_a_broadcast_shortens_nothing_until_that_follower_has_reported_it() {
        let mut bench = Bench::new();
        let notes = bench.deposit();
        let chain = bench.chain(notes, 2);
        assert!(chain.iter().all(|action| action.parcel.contents.broadcast));
        let codec = Codec { key: DataKey::new([1; 32]), genesis_rules: bench.genesis.rules() };
        let entries =
            chain.iter().cloned().map(|action| Entry { action, resend: false, decline: None });
        let entry = codec.encode(&Command::Actions(entries.collect()));
        let parcel_cache = Arc::new(ParcelCache::new(Workers::new(), watch::channel(None).1));
        let outlines = Outlines { parcel_cache, codec };

        let shortened = |member, is_committed| outlines.shorten(&entry, member, is_committed);
        let shortened_for = || [1, 2].map(|member| shortened(member, false).is_some());
        assert!(shortened(1, true).is_some(), "no receipt waits for it, so it is worth a try");
        for action in &chain {
            assert_eq!(shortened_for(), [false, false]);
            outlines.parcel_cache.holders.note(action.parcel.contents.id, 2, Instant::now());
        }
        assert_eq!(shortened_for(), [false, true]);
        assert!(shortened(1, true).is_none());
    }
}
