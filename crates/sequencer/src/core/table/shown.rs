//! The cancels and sweeps that wait for an exchange to see them, so that they doom none of its fills.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use veil_market::SignedRequest;
use veil_protocol::hash_of;

use crate::core::calls::CallId;

/// The core steps at least every 20 ms, so a request waits for 50 ms at most.
const PATIENCE: Duration = Duration::from_millis(30);

type RequestKey = [u8; 32];

/// `T` is what goes to the log afterwards.
pub struct Shown<T> {
    by_request: BTreeMap<RequestKey, Wait<T>>,
    deadlines: VecDeque<(Instant, RequestKey)>,
}

struct Wait<T> {
    until: Instant,
    /// The leaders that have yet to pass the request back.
    awaited: Vec<CallId>,
    copies: Vec<T>,
}

impl<T> Shown<T> {
    pub fn new() -> Self {
        Self { by_request: BTreeMap::new(), deadlines: VecDeque::new() }
    }

    /// Returns whether `request` is new, and so must be shown to the `awaited`.
    pub fn hold(
        &mut self,
        request: &SignedRequest,
        awaited: &[CallId],
        copy: T,
        now: Instant,
    ) -> bool {
        let key = key_of(request);
        let wait = self.by_request.entry(key).or_insert_with(|| {
            self.deadlines.push_back((now + PATIENCE, key));
            Wait { until: now + PATIENCE, awaited: awaited.to_vec(), copies: Vec::new() }
        });
        wait.copies.push(copy);
        wait.copies.len() == 1
    }

    /// Takes note that `leader` has passed `request` back, and gives what no longer waits.
    pub fn acknowledge(&mut self, request: &SignedRequest, leader: CallId) -> Option<Vec<T>> {
        let key = (!self.by_request.is_empty()).then(|| key_of(request))?;
        let wait = self.by_request.get_mut(&key)?;
        wait.awaited.retain(|awaited| *awaited != leader);
        wait.awaited.is_empty().then(|| self.release(&key))
    }

    pub fn take_overdue(&mut self, now: Instant) -> Vec<T> {
        let mut overdue = Vec::new();
        while let Some((until, key)) = self.deadlines.pop_front_if(|(until, _)| *until <= now) {
            if self.by_request.get(&key).is_some_and(|wait| wait.until == until) {
                overdue.extend(self.release(&key));
            }
        }
        overdue
    }

    fn release(&mut self, key: &RequestKey) -> Vec<T> {
        self.by_request.remove(key).map_or(Vec::new(), |wait| wait.copies)
    }
}

fn key_of(request: &SignedRequest) -> RequestKey {
    hash_of("veil/shown-request", &request.signature)
}
