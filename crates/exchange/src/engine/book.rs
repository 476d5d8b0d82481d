//! The open orders, and every way to find one without a search.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Chain, Ending, weight_of};
use veil_chain::persistent::Map;
use veil_protocol::{Height, Nullifier, PublicKey};

use super::Serial;
use super::command::OrderKey;
use super::order::{OpenOrder, Progress};
use super::queue::{Pair, Queue};
use super::slots::Slots;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Book {
    pub queue: Queue,
    orders: Slots,
    by_key: Map<OrderKey, Serial>,
    /// One note backs one order.
    by_note: Map<Nullifier, Serial>,
    /// These three list only orders that have no ending yet.
    by_trader: Map<(PublicKey, Pair, Serial), ()>,
    by_expiry: Map<(Height, Serial), ()>,
    by_deadline: Map<(u64, Serial), ()>,
    weights: Map<PublicKey, usize>,
    weight: usize,
}

pub fn weight(chain: &Chain) -> usize {
    weight_of(chain.links.len())
}

impl Book {
    /// Does not queue it.
    pub fn insert(&mut self, order: OpenOrder) -> Serial {
        let serial = self.orders.insert(order);
        let order = &self.orders[serial];
        if order.ending.is_none() {
            self.by_trader.insert((order.key.trader, order.place.pair, serial), ());
            self.by_expiry.insert((order.order.expiry, serial), ());
            self.by_deadline.insert((order.deadline, serial), ());
        }
        self.weight += weight(&order.chain);
        *self.weights.entry(order.key.trader).or_default() += weight(&order.chain);
        self.by_key.insert(order.key, serial);
        self.claim(order.note, serial);
        serial
    }

    pub fn remove(&mut self, serial: Serial) -> OpenOrder {
        self.withdraw(serial);
        let order = self.orders.remove(serial);
        self.release(order.note, serial);
        self.by_key.remove(&order.key);
        self.weight -= weight(&order.chain);
        match self.weight_of(&order.key.trader) - weight(&order.chain) {
            0 => self.weights.remove(&order.key.trader),
            left => self.weights.insert(order.key.trader, left),
        };
        order
    }

    /// Gives the order its ending, unless it has one.
    pub fn end(&mut self, serial: Serial, ending: Ending) {
        self.withdraw(serial);
        self[serial].ending.get_or_insert(ending);
    }

    /// Moves the order on to the note after a fill.
    pub fn advance(&mut self, serial: Serial, receipted: Progress) {
        let order = &mut self[serial];
        let next = order.chain.nullifier(receipted.link);
        order.receipted = receipted;
        let spent = std::mem::replace(&mut order.note, next);
        self.release(spent, serial);
        self.claim(next, serial);
    }

    pub fn hand_over(&mut self, key: OrderKey, trader: PublicKey) {
        let serial = self.by_key[&key];
        let (place, queued) = (self[serial].place, self[serial].is_queued());
        let order = self.remove(serial);
        let order = OpenOrder { key: OrderKey { trader, ..key }, adopted: true, ..order };
        assert_eq!(self.insert(order), serial, "its matches in flight name it so");
        if queued {
            self.queue.insert(place, serial);
        }
    }

    pub fn find(&self, key: &OrderKey) -> Option<Serial> {
        self.by_key.get(key).copied()
    }

    pub fn get(&self, key: &OrderKey) -> Option<&OpenOrder> {
        self.find(key).map(|serial| &self[serial])
    }

    pub fn holder_of(&self, note: &Nullifier) -> Option<Serial> {
        self.by_note.get(note).copied()
    }

    pub fn len(&self) -> usize {
        self.orders.len()
    }

    pub fn orders(&self) -> impl Iterator<Item = (Serial, &OpenOrder)> {
        self.orders.iter()
    }

    /// One trader's orders, by id.
    pub fn orders_from(&self, from: OrderKey) -> impl Iterator<Item = &OpenOrder> {
        self.by_key.range(from.onwards()).map(|(_, serial)| &self[*serial])
    }

    /// In the order of their notes, which a replacement does not change.
    pub fn orders_after(&self, note: Option<Nullifier>) -> impl Iterator<Item = &OpenOrder> {
        let notes = self.by_note.range((note.map_or(Unbounded, Excluded), Unbounded));
        notes.map(|(_, serial)| &self[*serial])
    }

    /// A trader's orders that have no ending yet, in one market or in all.
    pub fn live_orders(&self, trader: PublicKey, pair: Option<Pair>) -> Vec<Serial> {
        let (first, last) = (pair.unwrap_or(Pair::FIRST), pair.unwrap_or(Pair::LAST));
        let orders = self.by_trader.range((trader, first, 0)..=(trader, last, Serial::MAX));
        orders.map(|((_, _, serial), ())| *serial).collect()
    }

    pub fn first_expired(&self, height: Height) -> Option<Serial> {
        let ((expiry, serial), ()) = self.by_expiry.get_min()?;
        (*expiry < height).then_some(*serial)
    }

    pub fn first_overdue(&self, now: u64) -> Option<Serial> {
        let ((deadline, serial), ()) = self.by_deadline.get_min()?;
        (*deadline <= now).then_some(*serial)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn weight_of(&self, trader: &PublicKey) -> usize {
        self.weights.get(trader).copied().unwrap_or(0)
    }

    /// Takes the order out of all that could match or end it.
    fn withdraw(&mut self, serial: Serial) {
        let order = &self.orders[serial];
        if order.ending.is_none() {
            self.queue.remove(&order.place);
            self.by_trader.remove(&(order.key.trader, order.place.pair, serial));
            self.by_expiry.remove(&(order.order.expiry, serial));
            self.by_deadline.remove(&(order.deadline, serial));
        }
    }

    /// Another order may have claimed a successor before this one heard of its receipt.
    fn claim(&mut self, note: Option<Nullifier>, serial: Serial) {
        if let Some(note) = note {
            self.by_note.entry(note).or_insert(serial);
        }
    }

    fn release(&mut self, note: Option<Nullifier>, serial: Serial) {
        if let Some(note) = note.filter(|note| self.holder_of(note) == Some(serial)) {
            self.by_note.remove(&note);
        }
    }
}

impl Index<Serial> for Book {
    type Output = OpenOrder;

    fn index(&self, serial: Serial) -> &OpenOrder {
        &self.orders[serial]
    }
}

impl IndexMut<Serial> for Book {
    fn index_mut(&mut self, serial: Serial) -> &mut OpenOrder {
        &mut self.orders[serial]
    }
}
