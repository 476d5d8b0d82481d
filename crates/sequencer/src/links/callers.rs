//! Counts gateways or an exchange's members, which keep a call open to every replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tonic::Request;
use veil_market::ExchangeId;
use veil_rpc::{CallersSocket, caller_name};

use super::record::Record;

/// Clones share the links.
#[derive(Clone, Default)]
pub struct Callers(Arc<Mutex<Vec<Link>>>);

/// The members of each exchange. Clones share the links.
#[derive(Clone, Default)]
pub struct ExchangeLinks(Arc<Mutex<BTreeMap<ExchangeId, Callers>>>);

/// How many callers have a sound link, and how many have only lossy ones.
pub struct Tally {
    pub sound: usize,
    pub lossy: usize,
}

struct Link {
    caller: String,
    socket: Option<CallersSocket>,
    call: Weak<()>,
    record: Record,
}

impl Callers {
    /// The sender of `request` counts until the result is dropped. A lossy link is often closed for
    /// its silence, so that one goes on counting for as long as its record is bad.
    pub fn count_in<T>(&self, request: &Request<T>) -> Arc<()> {
        let caller = caller_name(request).unwrap_or_default().to_owned();
        let mut links = self.0.lock();
        let lossy = links.iter().rfind(|link| link.caller == caller && link.record.is_lossy());
        let record = lossy.map(|link| link.record.handed_on()).unwrap_or_default();
        links.retain(|link| link.caller != caller || link.is_open());
        let (call, socket) = (Arc::new(()), CallersSocket::of(request));
        links.push(Link { caller, socket, call: Arc::downgrade(&call), record });
        call
    }

    /// Adds one check to each link's record.
    pub(super) fn check(&self) -> Tally {
        let mut links = self.0.lock();
        links.retain_mut(|link| {
            link.record.check(link.socket.filter(|_| link.is_open()).map(CallersSocket::state));
            link.is_open() || link.record.is_lossy()
        });
        let count = |counts: fn(&&Link) -> bool| {
            BTreeSet::from_iter(links.iter().filter(counts).map(|link| &link.caller)).len()
        };
        let sound = count(|link| !link.record.is_lossy());
        Tally { sound, lossy: count(|_| true) - sound }
    }
}

impl ExchangeLinks {
    pub fn of(&self, exchange: ExchangeId) -> Callers {
        self.0.lock().entry(exchange).or_default().clone()
    }
}

impl Link {
    fn is_open(&self) -> bool {
        self.call.strong_count() > 0
    }
}
