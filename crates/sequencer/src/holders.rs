//! What the followers have told this replica of the parcels that gateways sent them.

use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::limits::CACHED_FOR;

use crate::parcel::ParcelId;

/// A set of replicas, with a bit for each position.
pub type Members = u8;

/// A follower's word may come before the parcel itself, and is needed until the slowest follower has
/// been sent its entries. So it is kept apart from the parcel.
#[derive(Default)]
pub struct Holders(Mutex<Words>);

#[derive(Default)]
struct Words {
    by_id: HashMap<ParcelId, watch::Sender<Members>>,
    /// The oldest first.
    since: VecDeque<(Instant, ParcelId)>,
}

impl Holders {
    pub fn note(&self, id: ParcelId, member: usize, now: Instant) {
        self.0.lock().word(id, now).send_modify(|holders| *holders |= 1 << member);
    }

    /// Those that have the parcel, and have executed it.
    pub fn follow(&self, id: ParcelId, now: Instant) -> watch::Receiver<Members> {
        self.0.lock().word(id, now).subscribe()
    }

    /// `None` for a parcel that is forgotten, or was never heard of.
    pub fn has(&self, member: usize, id: &ParcelId) -> Option<bool> {
        Some(*self.0.lock().by_id.get(id)?.borrow() & 1 << member != 0)
    }
}

impl Words {
    fn word(&mut self, id: ParcelId, now: Instant) -> &watch::Sender<Members> {
        while let Some((_, old)) = self.since.pop_front_if(|(since, _)| now >= *since + CACHED_FOR)
        {
            self.by_id.remove(&old);
        }
        self.by_id.entry(id).or_insert_with(|| {
            self.since.push_back((now, id));
            watch::Sender::default()
        })
    }
}
