//! Filling a new engine with the book of an earlier release.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use veil_api::exchange::{Fill, OrderId, Report, Rules};
use veil_chain::persistent::Map;
use veil_protocol::{ChainId, Fee, Height, Leg, PublicKey};

use super::Engine;
use super::book::Book;
use super::command::{OrderKey, Settings};
use super::deal::{Deal, MAKER};
use super::ended::{Ended, EndedOrder};
use super::flow::{Flow, Match};
use super::leases::Leases;
use super::order::{OpenOrder, Standing};
use super::queue::Pair;
use super::timers::{Clock, TimerKey, Timers};

/// An engine as release 0.3.0 stored it.
#[derive(BorshDeserialize)]
pub struct EngineV2 {
    counters: (ChainId, u64, Fee, Height, Clock, u64, u64),
    book: Book,
    ended: Ended,
    flows: BTreeMap<Pair, Flow>,
    timers: (Map<PublicKey, u64>, Map<(u64, PublicKey), ()>),
    legacy_disconnects: Map<PublicKey, ()>,
}

/// An engine as a book of version 3 stores it.
#[derive(BorshDeserialize)]
pub struct EngineV3 {
    counters: (ChainId, u64, Fee, Height, Clock, u64, u64),
    book: Book,
    ended: Ended,
    flows: BTreeMap<Pair, Flow>,
    timers: Timers,
    leases: (Timers, Map<(TimerKey, OrderId), ()>),
    settings: Option<Settings>,
    rules: Map<Pair, Rules>,
    legacy_disconnects: Map<PublicKey, ()>,
}

impl From<EngineV2> for Engine {
    fn from(
        EngineV2 { counters, book, ended, flows, timers, legacy_disconnects }: EngineV2,
    ) -> Self {
        let (due, mut timers) = (timers.0, Timers::default());
        for (trader, due) in due.iter() {
            timers.set((*trader, 0), Some(*due), true).expect("a trader has one");
        }
        let (leases, settings, rules) = Default::default();
        EngineV3 {
            counters,
            book,
            ended,
            flows,
            timers,
            leases,
            settings,
            rules,
            legacy_disconnects,
        }
        .into()
    }
}

impl From<EngineV3> for Engine {
    fn from(old: EngineV3) -> Self {
        let EngineV3 { book, ended, flows, timers, settings, rules, legacy_disconnects, .. } = old;
        let (chain, block_time_ms, fee, height, clock, arrivals, matches) = old.counters;
        let leases = Leases::from_version_3(old.leases.0, &old.leases.1);
        let (fill_times, sweeps, pauses, lapsed, refused, forgeries, reign, runs, effects) =
            Default::default();
        Self {
            chain,
            block_time_ms,
            fee,
            height,
            clock,
            arrivals,
            matches,
            book,
            ended,
            fill_times,
            flows,
            timers,
            leases,
            sweeps,
            pauses,
            lapsed,
            refused,
            forgeries,
            reign,
            runs,
            revision: 0,
            settings,
            rules,
            legacy_disconnects,
            effects,
        }
    }
}

impl Engine {
    /// Comes first. The orders' arrivals must be distinct, and at most `arrivals`.
    pub fn import_counters(&mut self, height: Height, arrivals: u64) {
        (self.height, self.arrivals) = (height, arrivals);
    }

    /// The order's deadline is worked out here.
    pub fn import_open(&mut self, order: OpenOrder) {
        let (place, standing, queued) = (order.place, order.standing, order.is_queued());
        let deadline = self.clock.now() + self.time_until(order.order.expiry);
        let serial = self.book.insert(OpenOrder { deadline, ..order });
        if queued {
            self.book.queue.insert(place, serial);
        }
        // The old book could be crossed, which is what the end of a drain sorts out.
        let flow = self.flow(place.pair);
        flow.draining = true;
        if standing == Standing::Waiting {
            flow.waiting.insert(place.arrival, serial);
        }
    }

    /// The oldest comes first.
    pub fn import_ended(&mut self, key: OrderKey, report: Report, fills: Vec<Fill>) {
        let (signature, renewable_until, revision, self_trade, adopted) = Default::default();
        self.ended.insert(
            key,
            EndedOrder { report, fills, signature, renewable_until, revision, self_trade, adopted },
        );
    }

    /// Comes after its orders, and after the matches before it.
    pub fn import_match(&mut self, keys: [OrderKey; 2], legs: [Leg; 2], deal: Deal, first: usize) {
        let orders = keys.map(|key| self.book.find(&key).expect("an order in flight is open"));
        self.matches += 1;
        let made = Match { number: self.matches, orders, legs, deal, first, answer: None };
        self.flow(self.book[orders[MAKER]].place.pair).in_flight.push_back(made.into());
    }

    pub fn finish_import(&mut self) {
        for pair in self.flows.keys().copied().collect::<Vec<_>>() {
            self.match_waiting(pair);
        }
        self.take_effects();
    }
}
