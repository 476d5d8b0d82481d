//! Checks a gateway's parcel again, because one bad action would stop settlement for good.
//!
//! Every replica executes every action. The signatures cost several times as much, and one
//! sequencer's word for them is enough. So a busy leader shares them out among the followers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use veil_api::sequencer::Stub;
use veil_api::sequencer::proto::VouchRequest;
use veil_host::Workers;
use veil_protocol::Breach;

use crate::parcel::{BadParcel, Contents, Parcel, ParcelId};
use crate::parcel_cache::{ParcelCache, Shelved};

/// How long the leader waits for a follower, before it checks the parcel itself.
const PATIENCE: Duration = Duration::from_millis(40);
/// How long a follower that has not helped is left alone. It doubles with each failure in a row.
const REST_MIN: Duration = Duration::from_millis(20);
const REST_MAX: Duration = Duration::from_secs(10);
/// Asking costs about as much as checking this many actions.
const SHARED_ACTIONS_MIN: usize = 4;

pub struct SecondCheck {
    parcel_cache: Arc<ParcelCache>,
    workers: Workers,
    followers: Vec<Follower>,
    turn: AtomicUsize,
}

struct Follower {
    client: Stub,
    /// When its last rest ends, and how long the next would be.
    rest: Mutex<(Instant, Duration)>,
}

impl SecondCheck {
    /// `others` are the other replicas.
    pub fn new(parcel_cache: Arc<ParcelCache>, workers: Workers, others: Vec<Stub>) -> Self {
        let follower = |client| Follower { client, rest: Mutex::new((Instant::now(), REST_MIN)) };
        Self {
            followers: others.into_iter().map(follower).collect(),
            turn: AtomicUsize::new(0),
            parcel_cache,
            workers,
        }
    }

    /// On the leader.
    pub async fn check(&self, contents: Contents) -> Result<Arc<Parcel>, BadParcel> {
        let shelved = self.parcel_cache.put(contents, Instant::now());
        let Contents { id, actions, broadcast, .. } = &*shelved.contents;
        let is_shared =
            *broadcast && actions.len() >= SHARED_ACTIONS_MIN && !self.workers.are_idle();
        if let Some(follower) = is_shared.then(|| self.next_follower()).flatten()
            && let (true, parcel) =
                tokio::join!(follower.vouches_for(id), self.parcel_cache.open(&shelved))
        {
            return parcel;
        }
        self.check_here(&shelved).await
    }

    /// On a follower: whether it has this parcel, and finds it sound.
    pub async fn vouch(&self, id: ParcelId) -> bool {
        match self.parcel_cache.wait_for(&[id], PATIENCE).await {
            Some(found) => self.check_here(&found[0]).await.is_ok(),
            None => false,
        }
    }

    async fn check_here(&self, shelved: &Arc<Shelved>) -> Result<Arc<Parcel>, BadParcel> {
        let if_signed =
            |it: Arc<Parcel>| it.is_signed().then_some(it).ok_or(Breach::Unsigned.into());
        self.parcel_cache.open_and(shelved, if_signed).await
    }

    fn next_follower(&self) -> Option<&Follower> {
        let (now, turn) = (Instant::now(), self.turn.fetch_add(1, Relaxed));
        let in_turn = self.followers.iter().cycle().skip(turn.checked_rem(self.followers.len())?);
        in_turn.take(self.followers.len()).find(|follower| follower.rest.lock().0 <= now)
    }
}

impl Follower {
    async fn vouches_for(&self, id: &ParcelId) -> bool {
        let (mut client, parcel) = (self.client.clone(), Bytes::copy_from_slice(id));
        let reply = tokio::time::timeout(PATIENCE, client.vouch(VouchRequest { parcel })).await;
        let vouches = matches!(reply, Ok(Ok(reply)) if reply.get_ref().is_signed);
        let (now, (until, next)) = (Instant::now(), &mut *self.rest.lock());
        if vouches {
            *next = REST_MIN;
        } else if now >= *until {
            (*until, *next) = (now + *next, REST_MAX.min(2 * *next));
        }
        vouches
    }
}
