//! The parcels that have arrived lately, so that none is sent to a replica or executed there twice.
//!
//! It is only a cache. The log holds whole actions, and whatever is missing here is read from there.
//! A parcel leaves once all of it is applied.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::limits::{CACHED_FOR, HELD_ACTIONS_MAX};
use veil_host::Workers;

use crate::history::History;
use crate::holders::Holders;
use crate::log::ActionRefs;
use crate::ordering::Command;
use crate::parcel::{BadParcel, Contents, Parcel, ParcelId};
use crate::parcels_ahead::ParcelsAhead;

pub struct ParcelCache {
    held: Mutex<Held>,
    pub ahead: Mutex<ParcelsAhead>,
    pub holders: Holders,
    pub workers: Workers,
    history: watch::Receiver<Option<History>>,
}

#[derive(Default)]
struct Held {
    by_id: HashMap<ParcelId, Arc<Shelved>>,
    /// The oldest first. It may name parcels that have left.
    arrivals: VecDeque<(Instant, ParcelId)>,
    actions: usize,
}

pub struct Shelved {
    pub contents: Arc<Contents>,
    opened: OnceLock<Result<Arc<Parcel>, BadParcel>>,
    applied: AtomicUsize,
}

impl ParcelCache {
    pub fn new(workers: Workers, history: watch::Receiver<Option<History>>) -> Self {
        let ahead = ParcelsAhead::new().into();
        Self { held: Mutex::default(), ahead, holders: Holders::default(), workers, history }
    }

    /// For when the history is replaced, as their probes may be false of the next.
    pub fn clear(&self) {
        *self.held.lock() = Held::default();
    }

    /// Returns the parcel that is there already, if there is one.
    pub fn put(&self, contents: Contents, now: Instant) -> Arc<Shelved> {
        let mut held = self.held.lock();
        // Freed after the lock.
        let _old = held.make_room(now);
        if let Some(known) = held.by_id.get(&contents.id).cloned() {
            drop(held);
            return known;
        }
        held.actions += contents.actions.len();
        held.arrivals.push_back((now, contents.id));
        let (contents, opened) = (Arc::new(contents), OnceLock::new());
        let shelved = Arc::new(Shelved { contents, opened, applied: AtomicUsize::new(0) });
        held.by_id.insert(shelved.contents.id, shelved.clone());
        drop(held);
        shelved
    }

    /// Executes the parcel's actions, unless that has been done.
    pub async fn open(&self, shelved: &Arc<Shelved>) -> Result<Arc<Parcel>, BadParcel> {
        match shelved.opened.get() {
            Some(opened) => opened.clone(),
            None => self.open_and(shelved, |opened| opened).await,
        }
    }

    /// Like [`Self::open`], and goes on with `then` on the same core.
    pub async fn open_and<T: Send + 'static>(
        &self,
        shelved: &Arc<Shelved>,
        then: impl FnOnce(Result<Arc<Parcel>, BadParcel>) -> T + Send + 'static,
    ) -> T {
        let (shelved, history) = (shelved.clone(), self.history.borrow().clone());
        let job = move || {
            let open = || Parcel::open(shelved.contents.clone(), history.as_ref()).map(Arc::new);
            then(shelved.opened.get_or_init(open).clone())
        };
        self.workers.run(job).await
    }

    /// The command that `action_refs` stands for, if all its parcels are here. It is about to be applied.
    pub async fn take(&self, action_refs: ActionRefs) -> Option<Command> {
        let shelved = self.all(action_refs.parcels());
        if let Some(id) = action_refs.parcels().first().filter(|_| action_refs.broadcast) {
            self.ahead.lock().applying(id, shelved.is_some());
        }
        let shelved = shelved?;
        let parcels = try_join_all(shelved.iter().map(|it| self.open(it))).await.ok()?;
        let take = |(position, index): (usize, usize)| {
            let parcel = parcels.get(position).filter(|parcel| index < parcel.actions.len())?;
            if shelved[position].applied.fetch_add(1, Relaxed) + 1 == parcel.actions.len() {
                self.held.lock().remove(&parcel.contents.id);
            }
            Some(parcel.action(index))
        };
        let actions = action_refs.picks().map(take).collect::<Option<_>>()?;
        Some(action_refs.command(actions))
    }

    /// Enough of a parcel to fill in an entry with.
    pub fn contents(&self, id: &ParcelId) -> Option<Arc<Contents>> {
        let recent = self.held.lock().by_id.get(id).map(|it| it.contents.clone());
        recent.or_else(|| self.ahead.lock().get(id))
    }

    /// The parcels with these ids, if all are here.
    fn all(&self, ids: &[ParcelId]) -> Option<Vec<Arc<Shelved>>> {
        let held = self.held.lock();
        ids.iter().map(|id| held.by_id.get(id).cloned()).collect()
    }
}

impl Held {
    fn make_room(&mut self, now: Instant) -> Vec<Arc<Shelved>> {
        let mut removed = Vec::new();
        while let Some(&(since, id)) = self.arrivals.front()
            && (now >= since + CACHED_FOR || self.actions >= HELD_ACTIONS_MAX)
        {
            self.arrivals.pop_front();
            removed.extend(self.remove(&id));
        }
        removed
    }

    fn remove(&mut self, id: &ParcelId) -> Option<Arc<Shelved>> {
        self.by_id.remove(id).inspect(|it| self.actions -= it.contents.actions.len())
    }
}
