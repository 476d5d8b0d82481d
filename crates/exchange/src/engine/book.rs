//! The open orders, and every way to find one without a search.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veil_api::exchange::{Chain, Ending, weight_of};
use veil_protocol::{Height, Nullifier, PublicKey};

use super::Serial;
use super::by_key::ByKey;
use super::command::OrderKey;
use super::order::{OpenOrder, Progress};
use super::queue::{Pair, Queue};
use super::slots::Slots;

/// A full book leaves every order at least this many unused links.
const LINKS_ASSURED: usize = 8;

/// Only the orders are stored. The rest follows from them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = rebuild)]
pub struct Book {
    orders: Slots,
    #[borsh(skip)]
    pub queue: Queue,
    #[borsh(skip)]
    lists: Lists,
}

#[derive(Default, PartialEq)]
struct Lists {
    by_key: ByKey<Serial>,
    /// One note backs one order.
    by_note: HashMap<Nullifier, Serial>,
    traders: HashMap<PublicKey, Trader>,
    /// These two list only orders that have no ending yet.
    by_expiry: BTreeSet<(Height, Serial)>,
    by_deadline: BTreeSet<(u64, Serial)>,
    /// Those with more unused links than are assured, by their number.
    by_length: BTreeSet<(usize, Serial)>,
    weight: usize,
}

#[derive(Default, PartialEq)]
struct Trader {
    /// Its orders that have no ending yet.
    live: BTreeSet<(Pair, Serial)>,
    weight: usize,
}

pub fn weight(chain: &Chain) -> usize {
    weight_of(chain.links.len())
}

/// Its entry in [`Lists::by_length`], if it has one.
fn length(serial: Serial, order: &OpenOrder) -> Option<(usize, Serial)> {
    let unused = order.chain.links.len().saturating_sub(order.receipted.link);
    (unused > LINKS_ASSURED).then_some((unused, serial))
}

impl Lists {
    fn add(&mut self, serial: Serial, order: &OpenOrder) {
        let trader = self.traders.entry(order.key.trader).or_default();
        if order.ending.is_none() {
            trader.live.insert((order.place.pair, serial));
            self.by_expiry.insert((order.order.expiry, serial));
            self.by_deadline.insert((order.deadline, serial));
        }
        trader.weight += weight(&order.chain);
        self.weight += weight(&order.chain);
        self.by_key.insert(order.key, serial);
        self.by_length.extend(length(serial, order));
    }

    fn forget_length(&mut self, serial: Serial, order: &OpenOrder) {
        length(serial, order).inspect(|entry| _ = self.by_length.remove(entry));
    }

    fn trader(&mut self, order: &OpenOrder) -> &mut Trader {
        self.traders.get_mut(&order.key.trader).expect("it has an open order")
    }
}

impl Book {
    /// A copy that shares the orders, and is good only for encoding.
    pub fn for_saving(&self) -> Self {
        Self { orders: self.orders.clone(), ..Self::default() }
    }

    #[cfg(test)]
    pub fn has_lists_of(&self, other: &Self) -> bool {
        self.queue == other.queue && self.lists == other.lists
    }

    /// Does not queue it.
    pub fn insert(&mut self, order: OpenOrder) -> Serial {
        let serial = self.orders.insert(order);
        self.lists.add(serial, &self.orders[serial]);
        self.claim_note(serial);
        serial
    }

    pub fn remove(&mut self, serial: Serial) -> OpenOrder {
        self.withdraw(serial);
        self.release_note(serial);
        let order = self.orders.remove(serial);
        self.lists.by_key.remove(&order.key);
        self.lists.forget_length(serial, &order);
        self.lists.weight -= weight(&order.chain);
        let trader = self.lists.trader(&order);
        trader.weight -= weight(&order.chain);
        if trader.weight == 0 {
            self.lists.traders.remove(&order.key.trader);
        }
        order
    }

    /// Gives the order its ending, unless it has one.
    pub fn end(&mut self, serial: Serial, ending: Ending) {
        self.withdraw(serial);
        self[serial].ending.get_or_insert(ending);
    }

    /// Moves the order on to the note after a fill.
    pub fn advance(&mut self, serial: Serial, receipted: Progress) {
        self.release_note(serial);
        let order = &mut self.orders[serial];
        self.lists.forget_length(serial, order);
        (order.note, order.receipted) = (order.chain.nullifier(receipted.link), receipted);
        self.lists.by_length.extend(length(serial, order));
        self.claim_note(serial);
    }

    /// The order that has the most unused links, if it can spare any now.
    pub fn longest(&self) -> Option<Serial> {
        let mut longest = self.lists.by_length.iter().rev().map(|(_, serial)| *serial);
        longest.find(|serial| self[*serial].in_flight == 0)
    }

    /// Halves the longest chains until the book fits its `room`. No order ends or loses its place.
    pub fn shorten_chains(&mut self, room: usize) {
        while self.lists.weight > room
            && let Some(serial) = self.longest()
        {
            let order = &mut self.orders[serial];
            self.lists.forget_length(serial, order);
            let (links, used) = (order.chain.links.len(), order.receipted.link);
            let kept = used + LINKS_ASSURED.max((links - used) / 2);
            order.chain.shorten(kept);
            self.lists.by_length.extend(length(serial, order));
            self.lists.trader(order).weight -= links - kept;
            self.lists.weight -= links - kept;
        }
    }

    pub fn hand_over(&mut self, key: OrderKey, trader: PublicKey) {
        let serial = self.find(&key).expect("the order is open");
        let (place, queued) = (self[serial].place, self[serial].is_queued());
        let order = self.remove(serial);
        let order = OpenOrder { key: OrderKey { trader, ..key }, adopted: true, ..order };
        assert_eq!(self.insert(order), serial, "its matches in flight name it so");
        if queued {
            self.queue.insert(place, serial);
        }
    }

    pub fn find(&self, key: &OrderKey) -> Option<Serial> {
        self.lists.by_key.get(key)
    }

    pub fn get(&self, key: &OrderKey) -> Option<&OpenOrder> {
        self.find(key).map(|serial| &self[serial])
    }

    pub fn holder_of(&self, note: &Nullifier) -> Option<Serial> {
        self.lists.by_note.get(note).copied()
    }

    pub fn len(&self) -> usize {
        self.orders.len()
    }

    /// By serial, which a replacement takes over.
    pub fn orders(&self, from: Serial) -> impl Iterator<Item = (Serial, &OpenOrder)> {
        self.orders.iter_from(from)
    }

    /// One trader's orders, by id.
    pub fn orders_from(&self, from: OrderKey) -> impl Iterator<Item = &OpenOrder> {
        self.lists.by_key.onwards(from).map(|serial| &self[serial])
    }

    /// A trader's orders that have no ending yet, in one market or in all.
    pub fn live_orders(&self, trader: PublicKey, pair: Option<Pair>) -> Vec<Serial> {
        let (first, last) = (pair.unwrap_or(Pair::FIRST), pair.unwrap_or(Pair::LAST));
        let live = self.lists.traders.get(&trader).into_iter().map(|trader| &trader.live);
        live.flat_map(|live| live.range((first, 0)..=(last, Serial::MAX))).map(|it| it.1).collect()
    }

    pub fn first_expired(&self, height: Height) -> Option<Serial> {
        let &(expiry, serial) = self.lists.by_expiry.first()?;
        (expiry < height).then_some(serial)
    }

    pub fn first_overdue(&self, now: u64) -> Option<Serial> {
        let &(deadline, serial) = self.lists.by_deadline.first()?;
        (deadline <= now).then_some(serial)
    }

    pub fn weight(&self) -> usize {
        self.lists.weight
    }

    pub fn weight_of(&self, trader: &PublicKey) -> usize {
        self.lists.traders.get(trader).map_or(0, |trader| trader.weight)
    }

    fn rebuild(&mut self) {
        for (serial, order) in self.orders.iter_from(0) {
            self.lists.add(serial, order);
            self.lists
                .by_note
                .extend(order.note.filter(|_| order.holds_note).map(|it| (it, serial)));
            if order.is_queued() {
                self.queue.insert(order.place, serial);
            }
        }
    }

    /// Takes the order out of all that could match or end it.
    fn withdraw(&mut self, serial: Serial) {
        let order = &self.orders[serial];
        if order.ending.is_none() {
            self.queue.remove(&order.place);
            self.lists.trader(order).live.remove(&(order.place.pair, serial));
            self.lists.by_expiry.remove(&(order.order.expiry, serial));
            self.lists.by_deadline.remove(&(order.deadline, serial));
        }
    }

    /// Another order may have claimed a successor before this one heard of its receipt.
    fn claim_note(&mut self, serial: Serial) {
        let (order, by_note) = (&mut self.orders[serial], &mut self.lists.by_note);
        order.holds_note =
            order.note.is_some_and(|it| *by_note.entry(it).or_insert(serial) == serial);
    }

    fn release_note(&mut self, serial: Serial) {
        let order = &self.orders[serial];
        if let Some(note) = order.note.filter(|_| order.holds_note) {
            self.lists.by_note.remove(&note);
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
