//! The streams that the leader speaks to: their events, their reads, and the prices that they watch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use veil_api::exchange::{Event, LeaseId, Market, Prices, Rejection, Reply, Report};
use veil_protocol::PublicKey;

use crate::engine::{Engine, OrderKey, Pair};
use crate::outbox::{Outbox, ReplyTo};
use crate::task::Query;

/// The most markets that one stream may watch.
const WATCHED_MAX: usize = 1024;
/// Any more of a stream's leases end when they lapse.
const TIED_MAX: usize = 64;

struct Stream {
    outbox: Arc<Outbox>,
    watched: BTreeSet<Market>,
    /// The last that it opened or renewed, some of which may have ended.
    leases: VecDeque<LeaseId>,
}

/// One stream's view of a market.
struct Watcher {
    outbox: Arc<Outbox>,
    shown: Prices,
}

#[derive(Default)]
pub struct Audience {
    streams: HashMap<PublicKey, BTreeMap<u64, Stream>>,
    /// Those who wait for an order to rest or end.
    waiters: HashMap<OrderKey, Vec<ReplyTo>>,
    watchers: HashMap<Market, BTreeMap<u64, Watcher>>,
    /// The markets that have changed since prices were last pushed.
    changed: BTreeSet<Pair>,
}

impl Audience {
    pub fn join(&mut self, trader: PublicKey, outbox: Arc<Outbox>) {
        let stream = Stream { outbox, watched: BTreeSet::new(), leases: VecDeque::new() };
        self.streams.entry(trader).or_default().insert(stream.outbox.stream, stream);
    }

    /// Returns the leases that end with the stream.
    pub fn leave(&mut self, trader: PublicKey, stream: u64) -> VecDeque<LeaseId> {
        let Some(left) = remove_nested(&mut self.streams, trader, stream) else {
            return VecDeque::new();
        };
        for market in left.watched {
            remove_nested(&mut self.watchers, market, stream);
        }
        left.leases
    }

    /// Has `lease` end with the stream of `to`, and with no other.
    pub fn tie(&mut self, to: &ReplyTo, lease: LeaseId) {
        for (id, stream) in self.streams.get_mut(&to.trader).into_iter().flatten() {
            stream.leases.retain(|tied| *tied != lease);
            if *id == to.outbox.stream {
                stream.leases.push_front(lease);
                stream.leases.truncate(TIED_MAX);
            }
        }
    }

    pub fn tell(&mut self, events: &[(PublicKey, Event)], markets: Vec<Pair>) {
        for (trader, event) in events {
            let Some(streams) = self.streams.get(trader) else { continue };
            streams.values().for_each(|stream| stream.outbox.tell(event));
        }
        if !self.watchers.is_empty() {
            self.changed.extend(markets);
        }
    }

    pub fn tell_sweep(&self, trader: PublicKey, number: u64) {
        let streams = self.streams.get(&trader).into_iter().flat_map(BTreeMap::values);
        streams.for_each(|stream| stream.outbox.tell_sweep(number));
    }

    pub fn await_report(&mut self, key: OrderKey, to: ReplyTo) {
        let waiters = self.waiters.entry(key).or_default();
        // Now and then, so that many waiters do not cost their square.
        if waiters.len().is_power_of_two() {
            waiters.retain(|waiter| waiter.outbox.is_open());
        }
        waiters.push(to);
    }

    pub fn report(&mut self, key: OrderKey, report: Result<Report, Rejection>) {
        for to in self.waiters.remove(&key).unwrap_or_default() {
            to.answer(report.clone().map(Reply::Order));
        }
    }

    pub fn serve(&mut self, engine: &Engine, to: ReplyTo, query: Query) {
        let trader = to.trader;
        let key = |id| OrderKey { trader, id };
        let result = match query {
            Query::PlacedOr(id, rejection) if !engine.knows(&key(id)) => Err(rejection),
            Query::RenewedOr(id, chain, rejection) if !engine.has_chain(&key(id), &chain) => {
                Err(rejection)
            }
            Query::Order(id) | Query::PlacedOr(id, _) | Query::RenewedOr(id, ..) => {
                let Some(report) = engine.report(&key(id)) else {
                    return self.await_report(key(id), to);
                };
                report.map(Reply::Order)
            }
            Query::Orders { ended, from } => Ok(Reply::Orders(engine.orders(key(from), ended))),
            Query::Fills { order, from } => engine.fills(&key(order), from).map(Reply::Fills),
            Query::FillTimes { order, from } => {
                engine.fill_times(&key(order), from).map(Reply::Times)
            }
            Query::LinksLeft(id) => engine.links_left(&key(id)).map(Reply::LinksLeft),
            Query::NextLink(id) => engine.next_link(&key(id)).map(|it| Reply::Link(it.into())),
            Query::Traded { from } => Ok(Reply::Orders(engine.traded(key(from)))),
            Query::Rules(market) => {
                engine.rules(market).map(Reply::Rules).ok_or(Rejection::Overloaded)
            }
            Query::Prices(market) => Ok(Reply::Prices(engine.prices(market))),
            Query::Markets { after } => Ok(Reply::Markets(engine.markets(after))),
            Query::Watch(market) => self.watch(&to, market, engine.prices(market)),
        };
        to.answer(result);
    }

    pub fn has_new_prices(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn push_prices(&mut self, engine: &Engine) {
        for [one, other] in std::mem::take(&mut self.changed).into_iter().map(Pair::assets) {
            for market in [Market { base: one, quote: other }, Market { base: other, quote: one }] {
                let Some(watchers) = self.watchers.get_mut(&market) else { continue };
                let prices = engine.prices(market);
                for watcher in watchers.values_mut().filter(|watcher| watcher.shown != prices) {
                    watcher.shown = prices;
                    watcher.outbox.tell(&Event::Prices(market, prices));
                }
            }
        }
    }

    fn watch(&mut self, to: &ReplyTo, market: Market, shown: Prices) -> Result<Reply, Rejection> {
        let streams = self.streams.get_mut(&to.trader);
        if let Some(stream) = streams.and_then(|streams| streams.get_mut(&to.outbox.stream)) {
            if stream.watched.len() == WATCHED_MAX && !stream.watched.contains(&market) {
                return Err(Rejection::TooManyWatched);
            }
            let watcher = Watcher { outbox: to.outbox.clone(), shown };
            let before = self.watchers.entry(market).or_default().insert(to.outbox.stream, watcher);
            stream.watched.insert(market);
            // A later stream of a client that fails over learns the prices only in this way.
            if before.is_none_or(|before| before.shown != shown) {
                to.outbox.tell(&Event::Prices(market, shown));
            }
        }
        Ok(Reply::Prices(shown))
    }
}

fn remove_nested<K: Eq + Hash, V>(
    map: &mut HashMap<K, BTreeMap<u64, V>>,
    key: K,
    id: u64,
) -> Option<V> {
    let inner = map.get_mut(&key)?;
    let removed = inner.remove(&id);
    if inner.is_empty() {
        map.remove(&key);
    }
    removed
}
