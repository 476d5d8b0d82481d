//! Checks a gateway's parcel again, because one bad action would stop settlement for good.
//!
//! Every replica executes every action. The signatures cost several times as much, and one
//! sequencer's word for them is enough. So a busy leader shares them out among the followers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use veil_api::sequencer::Stub;
use veil_api::sequencer::proto::VouchRequest;
use veil_protocol::Breach;

use crate::parcel::{BadParcel, Contents, Parcel, ParcelId};
use crate::shelf::{Shelf, Shelved};
use crate::workers::Workers;

/// How long the leader waits for a follower, before it checks the parcel itself.
const PATIENCE: Duration = Duration::from_millis(40);
/// How long a follower that has not helped is left alone.
const REST: Duration = Duration::from_millis(500);
/// The leader also orders, signs and answers, so it gives signatures one core in this many.
const OWN_SHARE: usize = 4;
/// Asking costs about as much as checking this many actions.
const SHARED_ACTIONS_MIN: usize = 4;

pub struct SecondCheck {
    shelf: Arc<Shelf>,
    workers: Workers,
    own_cores: Semaphore,
    followers: Vec<Follower>,
    turn: AtomicUsize,
}

struct Follower {
    client: Stub,
    rests_until: Mutex<Instant>,
}

impl SecondCheck {
    /// `others` are the other replicas.
    pub fn new(shelf: Arc<Shelf>, workers: Workers, others: Vec<Stub>) -> Self {
        let follower = |client| Follower { client, rests_until: Instant::now().into() };
        Self {
            own_cores: Semaphore::new(workers.cores().div_ceil(OWN_SHARE)),
            followers: others.into_iter().map(follower).collect(),
            turn: AtomicUsize::new(0),
            shelf,
            workers,
        }
    }

    /// On the leader.
    pub async fn check(&self, contents: Contents) -> Result<Arc<Parcel>, BadParcel> {
        let shelved = self.shelf.put(contents, Instant::now());
        let Contents { id, actions, broadcast, .. } = &*shelved.contents;
        let own_core = self.own_cores.try_acquire();
        let is_shared = own_core.is_err() && *broadcast && actions.len() >= SHARED_ACTIONS_MIN;
        if let Some(follower) = is_shared.then(|| self.next_follower()).flatten()
            && let (true, parcel) =
                tokio::join!(follower.vouches_for(id), self.shelf.open(&shelved))
        {
            return parcel;
        }
        self.check_here(&shelved).await
    }

    /// On a follower: whether it has this parcel, and finds it sound.
    pub async fn vouch(&self, id: ParcelId) -> bool {
        match self.shelf.wait_for(&[id], PATIENCE).await {
            Some(found) => self.check_here(&found[0]).await.is_ok(),
            None => false,
        }
    }

    async fn check_here(&self, shelved: &Shelved) -> Result<Arc<Parcel>, BadParcel> {
        let parcel = self.shelf.open(shelved).await?;
        let signed = self.workers.run(move || parcel.is_signed().then_some(parcel)).await;
        signed.ok_or(Breach::Unsigned.into())
    }

    fn next_follower(&self) -> Option<&Follower> {
        let (now, turn) = (Instant::now(), self.turn.fetch_add(1, Relaxed));
        let in_turn = self.followers.iter().cycle().skip(turn.checked_rem(self.followers.len())?);
        in_turn.take(self.followers.len()).find(|follower| *follower.rests_until.lock() <= now)
    }
}

impl Follower {
    async fn vouches_for(&self, id: &ParcelId) -> bool {
        let (mut client, parcel) = (self.client.clone(), Bytes::copy_from_slice(id));
        let reply = tokio::time::timeout(PATIENCE, client.vouch(VouchRequest { parcel })).await;
        let vouches = matches!(reply, Ok(Ok(reply)) if reply.get_ref().is_signed);
        if !vouches {
            *self.rests_until.lock() = Instant::now() + REST;
        }
        vouches
    }
}
