//! Cancel on disconnect. An order that is under a lease ends with it, and a lease that has ended
//! never comes back.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veil_api::exchange::{LEASE, LeaseId, OrderId, Rejection};
use veil_chain::persistent::Map;

use super::command::OrderKey;
use super::timers::{TimerKey, Timers};

const LEASE_MS: u64 = LEASE.as_millis() as u64;

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = rebuild)]
pub struct Leases {
    pub deadlines: Timers,
    orders: BTreeMap<TimerKey, BTreeSet<OrderId>>,
    #[borsh(skip)]
    by_order: HashMap<OrderKey, LeaseId>,
}

impl Leases {
    /// Those of a book of version 3.
    pub fn from_version_3(deadlines: Timers, orders: &Map<(TimerKey, OrderId), ()>) -> Self {
        let mut leases = Self { deadlines, ..Self::default() };
        for &((trader, lease), id) in orders.keys() {
            leases.cover(OrderKey { trader, id }, LeaseId(lease));
        }
        leases
    }

    /// A copy that is good only for encoding.
    pub fn for_saving(&self) -> Self {
        Self { deadlines: self.deadlines.clone(), orders: self.orders.clone(), ..Self::default() }
    }

    pub fn open(&mut self, key: TimerKey, now: u64, has_orders: bool) -> Result<(), Rejection> {
        self.deadlines.set(key, Some(now + LEASE_MS), has_orders)
    }

    pub fn renew(&mut self, key: TimerKey, now: u64, until: u64) -> Result<(), Rejection> {
        self.check(key)?;
        self.deadlines.set(key, Some(until.min(now + LEASE_MS)), true)
    }

    pub fn check(&self, key: TimerKey) -> Result<(), Rejection> {
        self.deadlines.due(key).map(drop).ok_or(Rejection::Lapsed)
    }

    /// An order stays under its first lease, so that no other session can make it last longer.
    pub fn cover(&mut self, order: OrderKey, lease: LeaseId) {
        let lease = *self.by_order.entry(order).or_insert(lease);
        self.orders.entry((order.trader, lease.0)).or_default().insert(order.id);
    }

    pub fn forget(&mut self, order: &OrderKey) {
        let lease = self.by_order.remove(order);
        if let Some(orders) = lease.and_then(|it| self.orders.get_mut(&(order.trader, it.0))) {
            orders.remove(&order.id);
        }
    }

    /// Returns its orders.
    pub fn end(&mut self, key: TimerKey) -> Vec<OrderKey> {
        self.deadlines.stop(key);
        let orders = self.orders.remove(&key).into_iter().flatten();
        let orders = Vec::from_iter(orders.map(|id| OrderKey { trader: key.0, id }));
        orders.iter().for_each(|order| self.forget(order));
        orders
    }

    fn rebuild(&mut self) {
        for (&(trader, lease), orders) in &self.orders {
            let orders = orders.iter().map(|&id| (OrderKey { trader, id }, LeaseId(lease)));
            self.by_order.extend(orders);
        }
    }
}
