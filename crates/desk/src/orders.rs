//! The orders that have not ended, and the indexes that spare the desk from scanning them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use veil_market::{OrderId, Pair};
use veil_protocol::{Asset, Slot};

use crate::order::Order;

#[derive(Default)]
pub(crate) struct Orders {
    by_id: BTreeMap<OrderId, Box<Order>>,
    by_pair: BTreeSet<(Pair, OrderId)>,
    /// Those that something has happened to, in that order.
    stirred: VecDeque<OrderId>,
    wakes: BTreeSet<(Duration, OrderId)>,
    committed: BTreeMap<Asset, u128>,
    /// What resting orders' notes hold beyond their needs.
    spare: BTreeSet<(Asset, u64, OrderId)>,
    changed: BTreeSet<OrderId>,
}

impl Orders {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Order> {
        self.by_id.values().map(Box::as_ref)
    }

    pub fn get(&self, id: OrderId) -> Option<&Order> {
        self.by_id.get(&id).map(Box::as_ref)
    }

    /// The order for a change, after which the desk will look at it again.
    pub fn stir(&mut self, id: OrderId) -> Option<&mut Order> {
        let order = self.by_id.get_mut(&id)?;
        if !std::mem::replace(&mut order.work.listing.is_stirred, true) {
            self.stirred.push_back(id);
        }
        Some(order)
    }

    /// [`Self::stir`] for the order of which `log_id` is the latest generation, an earlier one or the next.
    pub fn stir_by_log_id(&mut self, log_id: OrderId) -> Option<&mut Order> {
        let (&id, order) = self.by_id.range(..=log_id).next_back()?;
        let is_its_own = log_id.0 - id.0 <= u64::from(order.generation) + 1;
        self.stir(Some(id).filter(|_| is_its_own)?)
    }

    pub fn in_market(&self, market: Option<Pair>) -> Vec<OrderId> {
        let Some(pair) = market else { return self.by_id.keys().copied().collect() };
        let all = (pair, OrderId(0))..=(pair, OrderId(u64::MAX));
        self.by_pair.range(all).map(|(_, id)| *id).collect()
    }

    pub fn committed(&self, asset: Asset) -> u128 {
        self.committed.get(&asset).copied().unwrap_or(0)
    }

    /// The orders that can spare some of `asset`, with how much, the most first.
    pub fn sparing(&self, asset: Asset) -> impl Iterator<Item = (OrderId, u64)> {
        let all = (asset, 0, OrderId(0))..=(asset, u64::MAX, OrderId(u64::MAX));
        self.spare.range(all).rev().map(|(_, amount, id)| (*id, *amount))
    }

    /// Takes an order out to work on it. It stays in the indexes until it is put back or forgotten.
    pub fn take(&mut self, id: OrderId) -> Option<Box<Order>> {
        self.by_id.remove(&id)
    }

    pub fn put(&mut self, mut order: Box<Order>) {
        let id = order.id;
        let pair = order.is_described.then(|| order.wanted.order.market.pair());
        self.list_pair(&mut order, pair);
        // A later start must end a quote, and refund a charge, even if its order was still on its way.
        let version = (order.has_opened
            || order.is_given_up()
            || order.has_random_id()
            || order.work.charge.is_some())
        .then(|| order.version());
        if std::mem::replace(&mut order.work.listing.saved, version) != version {
            self.changed.insert(id);
        }
        self.by_id.insert(id, order);
    }

    pub fn forget(&mut self, order: &mut Order) {
        self.list_pair(order, None);
        self.set_wake(order, None);
        self.set_funds(order, Vec::new(), Vec::new());
        if order.work.listing.saved.is_some() {
            self.changed.insert(order.id);
        }
    }

    pub fn set_wake(&mut self, order: &mut Order, wake: Option<Duration>) {
        if let Some(before) = std::mem::replace(&mut order.work.listing.wake, wake) {
            self.wakes.remove(&(before, order.id));
        }
        self.wakes.extend(wake.map(|wake| (wake, order.id)));
    }

    pub fn set_funds(&mut self, order: &mut Order, committed: Vec<Slot>, spare: Vec<Slot>) {
        let listing = &mut order.work.listing;
        if listing.committed == committed && listing.spare == spare {
            return;
        }
        for slot in &committed {
            *self.committed.entry(slot.asset).or_default() += u128::from(slot.amount);
        }
        for slot in std::mem::replace(&mut listing.committed, committed) {
            *self.committed.entry(slot.asset).or_default() -= u128::from(slot.amount);
        }
        for slot in std::mem::replace(&mut listing.spare, spare) {
            self.spare.remove(&(slot.asset, slot.amount, order.id));
        }
        self.spare.extend(listing.spare.iter().map(|slot| (slot.asset, slot.amount, order.id)));
    }

    pub fn next_wake(&self) -> Option<Duration> {
        self.wakes.first().map(|(wake, _)| *wake)
    }

    pub fn stir_due(&mut self, now: Duration) {
        while let Some(&(wake, id)) = self.wakes.first().filter(|(wake, _)| *wake <= now) {
            self.wakes.remove(&(wake, id));
            self.stir(id);
        }
    }

    pub fn next_stirred(&mut self) -> Option<OrderId> {
        let id = self.stirred.pop_front()?;
        if let Some(order) = self.by_id.get_mut(&id) {
            order.work.listing.is_stirred = false;
        }
        Some(id)
    }

    pub fn take_changes(&mut self) -> Vec<(OrderId, Option<Order>)> {
        let changed = std::mem::take(&mut self.changed);
        changed.into_iter().map(|id| (id, self.get(id).map(Order::saved))).collect()
    }

    pub fn checkpoint(&self) -> Vec<(OrderId, Option<Order>)> {
        let saved = self.iter().filter(|order| order.work.listing.saved.is_some());
        saved.map(|order| (order.id, Some(order.saved()))).collect()
    }

    fn list_pair(&mut self, order: &mut Order, pair: Option<Pair>) {
        let before = std::mem::replace(&mut order.work.listing.pair, pair);
        if before != pair {
            if let Some(before) = before {
                self.by_pair.remove(&(before, order.id));
            }
            self.by_pair.extend(pair.map(|pair| (pair, order.id)));
        }
    }
}
