//! Cancel on disconnect. An order that is under a lease ends with it, and a lease that has ended
//! never comes back.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{LEASE, LeaseId, OrderId, Rejection};
use veil_chain::persistent::Map;
use veil_protocol::PublicKey;

use super::command::OrderKey;
use super::timers::{TimerKey, Timers};

const LEASE_MS: u64 = LEASE.as_millis() as u64;

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = rebuild)]
pub struct Leases {
    pub deadlines: Timers,
    orders: Map<(TimerKey, OrderId), ()>,
    #[borsh(skip)]
    by_order: BTreeMap<OrderKey, LeaseId>,
}

impl Leases {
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
        self.orders.insert(((order.trader, lease.0), order.id), ());
    }

    pub fn forget(&mut self, order: &OrderKey) {
        if let Some(lease) = self.by_order.remove(order) {
            self.orders.remove(&((order.trader, lease.0), order.id));
        }
    }

    /// Returns its orders.
    pub fn end(&mut self, key: TimerKey) -> Vec<OrderKey> {
        self.deadlines.stop(key);
        let orders = self.orders.range((key, OrderId(0))..=(key, OrderId(u64::MAX)));
        let orders: Vec<_> = orders.map(|(&(_, id), ())| OrderKey { trader: key.0, id }).collect();
        orders.iter().for_each(|order| self.forget(order));
        orders
    }

    fn rebuild(&mut self) {
        let of = |&((trader, lease), id): &((PublicKey, _), _)| {
            (OrderKey { trader, id }, LeaseId(lease))
        };
        self.by_order = self.orders.keys().map(of).collect();
    }
}
