//! Who may have a thread that works on the daemon's folder.
//!
//! Calls that move funds, reads and the daemon's own catching up each have their own places, so none
//! can keep another out.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Error, RequestId};

const CALLS_MAX: u32 = 64;
/// They take turns at the folder, so more would only stand in the calls' way.
const READS_MAX: u32 = 2;

pub(super) struct Places {
    calls: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    following: Arc<Semaphore>,
    /// One permit for each request that is running, by its id and by whether it waits for its funds.
    running: Mutex<HashMap<(RequestId, bool), Weak<Semaphore>>>,
}

/// A thread holds it to its end.
pub(super) struct Place {
    _permits: Vec<OwnedSemaphorePermit>,
}

/// A read whose result serves everyone who had asked for it when it began.
pub(super) struct SharedRead<T> {
    begun: AtomicU64,
    /// With the count of those that had begun before it.
    latest: tokio::sync::Mutex<Option<(u64, T)>>,
}

impl Places {
    pub fn new() -> Self {
        let places = |count: u32| Semaphore::new(count as usize).into();
        let (calls, reads, following) = (places(CALLS_MAX), places(READS_MAX), places(1));
        Self { calls, reads, following, running: Mutex::default() }
    }

    /// A repeat needs no place while it waits for the run that it repeats.
    pub async fn for_call(&self, id: RequestId, waits: bool) -> Result<Place, Error> {
        let runs = {
            let mut running = self.running.lock();
            running.retain(|_, runs| runs.strong_count() > 0);
            let known = running.entry((id, waits)).or_default();
            let runs = known.upgrade().unwrap_or_else(|| Semaphore::new(1).into());
            *known = Arc::downgrade(&runs);
            runs
        };
        let mut place = wait_for(&runs).await?;
        let call = self.calls.clone().try_acquire_owned().map_err(|_| Error::TooManyCommands)?;
        place._permits.push(call);
        Ok(place)
    }

    pub async fn for_read(&self) -> Result<Place, Error> {
        wait_for(&self.reads).await
    }

    pub async fn for_following(&self) -> Result<Place, Error> {
        wait_for(&self.following).await
    }

    /// Waits for every thread to end, and lets no other start.
    pub async fn close(&self) {
        let all = [(&self.calls, CALLS_MAX), (&self.reads, READS_MAX), (&self.following, 1)];
        for (places, count) in all {
            let _taken = places.acquire_many(count).await;
            places.close();
        }
    }
}

async fn wait_for(places: &Arc<Semaphore>) -> Result<Place, Error> {
    let permit = places.clone().acquire_owned().await.map_err(|_| Error::TooManyCommands)?;
    Ok(Place { _permits: vec![permit] })
}

impl<T: Clone> SharedRead<T> {
    pub fn new() -> Self {
        Self { begun: AtomicU64::new(0), latest: tokio::sync::Mutex::default() }
    }

    pub async fn get(&self, read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let too_early = self.begun.load(SeqCst);
        let mut latest = self.latest.lock().await;
        if let Some((_, result)) = latest.as_ref().filter(|(number, _)| *number >= too_early) {
            return Ok(result.clone());
        }
        let number = self.begun.fetch_add(1, SeqCst);
        Ok(latest.insert((number, read.await?)).1.clone())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn reads_that_come_together_share_a_result_but_never_one_from_before_they_came() {
        let (shared, runs) = (SharedRead::new(), AtomicU64::new(0));
        let read = || {
            shared.get(async {
                tokio::task::yield_now().await;
                Ok(runs.fetch_add(1, SeqCst))
            })
        };
        let results = join_all((0..4).map(|_| read())).await;
        assert_eq!(Vec::from_iter(results.into_iter().flatten()), [0, 1, 1, 1]);
        assert_eq!(read().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn repeats_wait_for_their_run_and_leave_every_other_place_free() {
        let places = Places::new();
        let call = |n: u32, waits| places.for_call(n.to_string().parse().unwrap(), waits).boxed();
        let first = call(0, true).await.unwrap();
        let mut repeats = Vec::from_iter((0..100).map(|_| call(0, true)));
        assert!(repeats.iter_mut().all(|repeat| repeat.now_or_never().is_none()));
        let others = join_all((0..CALLS_MAX).map(|n| call(n, false))).await;
        assert_eq!(others.iter().flatten().count(), CALLS_MAX as usize - 1);
        assert!(places.for_read().await.is_ok() && places.for_following().await.is_ok());
        drop(first);
        assert!(repeats.remove(0).await.is_ok());
    }
}
