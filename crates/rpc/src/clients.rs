//! What each client, known by its network address, may use of a public service.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::{NonZeroU16, NonZeroU32};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Request, Status};

use crate::memory::{ClientHeld, Held};

/// The most clients remembered at once.
const CLIENTS_MAX: usize = 1 << 20;

/// A client may spend this much of a rate at once.
const BURST: Duration = Duration::from_secs(1);

/// The items of one client's slow queries that are worked on at once.
const TURNS: usize = 128;

/// An IPv6 host chooses the rest of its address freely, so that identifies nobody.
const NETWORK_BITS: u32 = 64;
/// One customer may be given every network under a prefix of this length.
const SITE_BITS: u32 = 48;

const TIDY_INTERVAL: Duration = Duration::from_secs(10);

/// The default for one client. A load generator needs a few dozen, and an office behind one address more.
pub const CONNECTIONS_PER_CLIENT: NonZeroU16 = NonZeroU16::new(1024).unwrap();

/// Limits for each IPv4 address or IPv6 /64 network.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    /// Actions, orders, and items in queries. A second's worth may be used at once.
    pub actions_per_second: NonZeroU32,
    /// Streams open at once.
    pub streams: NonZeroU16,
    /// Connections open at once.
    pub connections: NonZeroU16,
}

impl Default for ClientLimits {
    /// Room for one load generator at 50,000 trades a second, with bursts of three times that.
    fn default() -> Self {
        Self {
            actions_per_second: const { NonZeroU32::new(200_000).unwrap() },
            streams: const { NonZeroU16::new(256).unwrap() },
            connections: crate::CONNECTIONS_PER_CLIENT,
        }
    }
}

/// One client's allowance, shared by all of its calls.
pub struct Client {
    cost_of_one: Duration,
    /// The time in which a whole allowance is earned back.
    period: Duration,
    /// When everything used so far will have been earned back.
    paid_up_at: Mutex<Instant>,
    streams: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    /// The memory that the node holds for this client.
    pub(crate) held: Arc<ClientHeld>,
}

impl Client {
    /// Takes up to `wanted` units from the allowance, and returns how many it got.
    pub fn take(&self, wanted: usize, now: Instant) -> usize {
        let mut paid_up_at = self.paid_up_at.lock();
        let debt = paid_up_at.saturating_duration_since(now);
        let affordable = self.period.saturating_sub(debt).as_nanos() / self.cost_of_one.as_nanos();
        let granted = affordable.min(wanted as u128) as u32;
        *paid_up_at = now + debt + self.cost_of_one * granted;
        granted as usize
    }

    /// Takes all of `cost` or nothing. A cost above the whole allowance takes a full one.
    pub fn charge(&self, cost: usize, now: Instant) -> Result<(), Status> {
        let cost = self.cost_of_one * cost.try_into().unwrap_or(u32::MAX);
        let mut paid_up_at = self.paid_up_at.lock();
        let debt = paid_up_at.saturating_duration_since(now) + cost.min(self.period);
        if debt > self.period {
            return Err(Status::resource_exhausted(
                "this client is over its rate limit; ask less, or try again in 1 s",
            ));
        }
        *paid_up_at = now + debt;
        Ok(())
    }

    /// Like [`Self::charge`], but a cost above the whole allowance is owed in full before the next.
    pub fn lend(&self, cost: usize, now: Instant) -> Result<(), Status> {
        self.charge(cost, now)?;
        let cost = self.cost_of_one * cost.try_into().unwrap_or(u32::MAX);
        *self.paid_up_at.lock() += cost.saturating_sub(self.period);
        Ok(())
    }

    /// For a cost that is known only once it has been incurred.
    pub fn owe(&self, cost: usize, now: Instant) {
        let mut paid_up_at = self.paid_up_at.lock();
        *paid_up_at = now.max(*paid_up_at) + self.cost_of_one * cost.try_into().unwrap_or(u32::MAX);
    }

    /// Waits behind this client's own queries, so that few of them are ever ahead of another's. The
    /// turn lasts until the result is dropped.
    pub async fn turn(&self, items: usize) -> OwnedSemaphorePermit {
        let turn = self.turns.clone().acquire_many_owned(items.clamp(1, TURNS) as u32);
        turn.await.expect("it is never closed")
    }

    /// Whether one customer may have both addresses.
    pub fn shares_site_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.held.site, &other.held.site)
    }

    /// Counts a stream or a connection against the client until the result is dropped.
    pub fn open_stream(&self) -> Result<OwnedSemaphorePermit, Status> {
        self.streams.clone().try_acquire_owned().map_err(|_| {
            Status::resource_exhausted("too many streams from this address; close one")
        })
    }
}

/// Every client that is connected or has not yet earned back what it used.
pub struct Clients {
    allowance: NonZeroU32,
    period: Duration,
    streams: usize,
    known: Mutex<Known>,
}

struct Known {
    by_address: HashMap<IpAddr, Arc<Client>>,
    sites: HashMap<IpAddr, Weak<Held>>,
    tidied_at: Instant,
}

impl Clients {
    /// Starts with no clients.
    pub fn new(limits: ClientLimits) -> Self {
        Self::with_rate(limits.actions_per_second, limits.streams.get().into())
    }

    /// For a service with units of its own.
    pub fn with_rate(per_second: NonZeroU32, streams: usize) -> Self {
        Self::with_allowance(per_second, BURST, streams)
    }

    /// The whole `allowance` may be used at once, and is earned back over the `period`.
    pub fn with_allowance(allowance: NonZeroU32, period: Duration, streams: usize) -> Self {
        let (by_address, sites) = Default::default();
        let known = Known { by_address, sites, tidied_at: Instant::now() };
        Self { allowance, period, streams, known: Mutex::new(known) }
    }

    /// The allowance of whoever sent `request`.
    pub fn of<T>(&self, request: &Request<T>) -> Result<Arc<Client>, Status> {
        let peer = request.remote_addr().ok_or_else(|| Status::internal("no peer address"))?;
        self.get(peer.ip(), Instant::now())
    }

    /// The same, or `None` for the node's own address. That stands for a whole local cluster, or for
    /// all behind a local proxy.
    pub fn of_remote<T>(&self, request: &Request<T>) -> Result<Option<Arc<Client>>, Status> {
        let [own, peer] = [request.local_addr(), request.remote_addr()].map(|it| Some(it?.ip()));
        (own != peer).then(|| self.of(request)).transpose()
    }

    /// The allowance of the client at `address`.
    pub fn get(&self, address: IpAddr, now: Instant) -> Result<Arc<Client>, Status> {
        let network = prefix_of(address, NETWORK_BITS);
        let mut known = self.known.lock();
        if now > known.tidied_at + TIDY_INTERVAL {
            known.forget_idle(now);
        }
        let Known { by_address: clients, sites, .. } = &mut *known;
        if clients.len() >= CLIENTS_MAX && !clients.contains_key(&network) {
            return Err(Status::unavailable("this node has too many clients; try another"));
        }
        let client = clients.entry(network).or_insert_with(|| {
            let known_site = sites.entry(prefix_of(address, SITE_BITS)).or_default();
            let site = known_site.upgrade().unwrap_or_default();
            *known_site = Arc::downgrade(&site);
            Arc::new(Client {
                cost_of_one: (self.period / self.allowance.get()).max(Duration::from_nanos(1)),
                period: self.period,
                paid_up_at: Mutex::new(now),
                streams: Arc::new(Semaphore::new(self.streams)),
                turns: Arc::new(Semaphore::new(TURNS)),
                held: Arc::new(ClientHeld { own: Held::default(), site }),
            })
        });
        Ok(client.clone())
    }
}

impl Known {
    /// Drops the clients that would get a full allowance anyway.
    fn forget_idle(&mut self, now: Instant) {
        self.tidied_at = now;
        self.by_address
            .retain(|_, client| Arc::strong_count(client) > 1 || *client.paid_up_at.lock() > now);
        self.sites.retain(|_, site| site.strong_count() > 0);
    }
}

/// The first `bits` of an IPv6 address, or the whole of an IPv4 one.
fn prefix_of(address: IpAddr, bits: u32) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & !(u128::MAX >> bits)).into(),
        v4 => v4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clients() -> Clients {
        Clients::with_rate(100.try_into().unwrap(), 2)
    }

    fn get(clients: &Clients, address: &str, now: Instant) -> Arc<Client> {
        clients.get(address.parse().unwrap(), now).unwrap()
    }

    #[test]
    fn an_allowance_runs_out_and_is_earned_back_at_the_rate() {
        let now = Instant::now();
        let client = get(&clients(), "192.0.2.1", now);
        assert_eq!(client.take(70, now), 70);
        assert_eq!(client.take(70, now), 30);
        assert_eq!(client.take(1, now), 0);
        assert_eq!(client.take(70, now + BURST / 4), 25);
        assert_eq!(client.take(1000, now + BURST * 60), 100);
    }

    #[test]
    fn a_refused_charge_costs_nothing_and_a_huge_one_waits_for_a_full_allowance() {
        let now = Instant::now();
        let client = get(&clients(), "192.0.2.1", now);
        assert!(client.charge(70, now).is_ok());
        assert!(client.charge(70, now).is_err());
        assert!(client.charge(30, now).is_ok());
        assert!(client.charge(usize::MAX, now + BURST / 2).is_err());
        assert!(client.charge(usize::MAX, now + BURST).is_ok());
    }

    #[test]
    fn clients_are_limited_apart_but_one_ipv6_network_is_one_client() {
        let (clients, now) = (clients(), Instant::now());
        assert_eq!(get(&clients, "2001:db8::1", now).take(100, now), 100);
        assert_eq!(get(&clients, "2001:db8::2", now).take(100, now), 0);
        assert_eq!(get(&clients, "2001:db8:0:1::1", now).take(100, now), 100);
    }

    #[test]
    fn reconnecting_does_not_reset_an_allowance() {
        let (clients, now) = (clients(), Instant::now());
        get(&clients, "192.0.2.1", now).take(100, now);
        clients.known.lock().forget_idle(now);
        assert_eq!(get(&clients, "192.0.2.1", now).take(1, now), 0);
        clients.known.lock().forget_idle(now + BURST);
        assert!(clients.known.lock().by_address.is_empty());
    }

    #[test]
    fn a_closed_stream_makes_room_for_another() {
        let client = get(&clients(), "192.0.2.1", Instant::now());
        let streams = [client.open_stream().unwrap(), client.open_stream().unwrap()];
        assert!(client.open_stream().is_err());
        drop(streams);
        assert!(client.open_stream().is_ok());
    }

    #[tokio::test]
    async fn a_flood_of_queries_waits_behind_itself_and_not_before_another_clients() {
        use futures::FutureExt;

        let clients = Clients::new(ClientLimits::default());
        let [flooder, other] =
            [1, 2].map(|host| clients.get([10, 0, 0, host].into(), Instant::now()).unwrap());
        let turns = Vec::from_iter((0..1000).filter_map(|_| flooder.turn(32).now_or_never()));
        assert_eq!(turns.len(), TURNS / 32);
        assert!(
            flooder.turn(0).now_or_never().is_none() && other.turn(1000).now_or_never().is_some()
        );
        drop(turns);
        assert!(flooder.turn(1).now_or_never().is_some());
    }
}
