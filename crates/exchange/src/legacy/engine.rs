//! The engine of release 0.2.0, without anything that it told the world.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Chain, Ending, Fill, Market, Placement, Report};
use veil_protocol::{ChainId, Fee, Height, Leg, Nullifier, PublicKey, Receipt, Refusal};

use super::deal::Deal;
use super::order::OpenOrder;
use super::queue::{Place, Queue};
use crate::engine::OrderKey;

const FILLS_KEPT: usize = 1 << 19;
const UNFILLED_KEPT: usize = 1 << 17;
/// The book's memory is counted in links of 152 bytes, and an order itself takes about this many.
const ORDER_WEIGHT: usize = 6;
const BOOK_WEIGHT_MAX: usize = 1 << 23;
const TRADER_WEIGHT_MAX: usize = 1 << 17;
/// With this many matches unanswered, or orders waiting, new orders are refused.
const BACKLOG_MAX: usize = 1 << 14;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub chain: ChainId,
    pub fee: Fee,
    operator: PublicKey,
}

/// An action that has no answer yet. In each pair the maker comes first.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Match {
    pub orders: [OrderKey; 2],
    pub legs: [Leg; 2],
    pub deal: Deal,
    /// Which of the two is the action's first leg.
    pub first: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ended {
    pub orders: BTreeMap<OrderKey, (Report, Vec<Fill>)>,
    pub with_fills: VecDeque<OrderKey>,
    pub unfilled: VecDeque<OrderKey>,
    fills: usize,
}

#[derive(BorshDeserialize)]
pub enum Command {
    /// The chain is sound, its first link is signed, and its note was live a moment ago.
    Place {
        trader: PublicKey,
        placement: Box<Placement>,
    },
    Cancel(OrderKey),
    /// The operator's answer for the oldest match in flight.
    Answer(Result<Receipt, Refusal>),
    /// The operator's height, and whether it takes trades.
    Status {
        height: Height,
        accepting: bool,
    },
    /// The order's note was found not to be live.
    Gone(OrderKey, Nullifier),
}

/// Every market of one exchange.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Engine {
    pub rules: Rules,
    pub height: Height,
    pub arrivals: u64,
    pub open: BTreeMap<OrderKey, OpenOrder>,
    pub ended: Ended,
    pub queue: Queue,
    /// One note backs one order.
    pub by_note: BTreeMap<Nullifier, OrderKey>,
    weights: BTreeMap<PublicKey, usize>,
    weight: usize,
    /// Orders to match, by arrival.
    pub waiting: BTreeMap<u64, OrderKey>,
    pub in_flight: VecDeque<Match>,
    /// A match was refused. No other is made until all in flight, which may build on it, are answered.
    pub draining: bool,
    /// Why the operator takes no trades. Orders rest meanwhile, even if they cross.
    pub paused: Option<Refusal>,
    /// Markets in which resting orders may be able to trade with each other.
    pub unsettled: BTreeSet<Market>,
}

impl Engine {
    /// A placement that was rejected is rejected again.
    pub fn apply(&mut self, command: Command) {
        match command {
            Command::Place { trader, placement } => {
                if !self.place(trader, *placement) {
                    return;
                }
            }
            Command::Cancel(key) => self.end(key, Ending::Cancelled),
            Command::Answer(answer) => self.answer(answer),
            Command::Status { height, accepting } => {
                self.expire(height);
                self.paused.take_if(|_| accepting);
            }
            Command::Gone(key, note) => {
                // The order's own fill may be what spent it.
                if self
                    .open
                    .get(&key)
                    .is_some_and(|it| it.in_flight == 0 && it.note() == Some(note))
                {
                    self.end(key, Ending::NoteSpent);
                }
            }
        }
        self.match_waiting();
    }

    fn place(&mut self, trader: PublicKey, Placement { id, replaces, chain }: Placement) -> bool {
        let key = OrderKey { trader, id };
        if self.open.contains_key(&key) || self.ended.orders.contains_key(&key) {
            return true;
        }
        let replaced = replaces.map(|id| OrderKey { trader, id });
        let Some(nullifier) = chain.nullifier(0) else { return false };
        if !self.admits(trader, &chain, self.by_note.get(&nullifier).copied(), replaced) {
            return false;
        }
        self.arrivals += 1;
        let mut arrival = self.arrivals;
        if let Some(replaced) = replaced {
            let old = &self.open[&replaced];
            let place = Place::new(&chain.order, old.place.arrival);
            if place == old.place && chain.order.size <= old.receipted.left {
                arrival = old.place.arrival;
            }
            self.end(replaced, Ending::Replaced);
        }
        self.weight += weight(&chain);
        *self.weights.entry(trader).or_default() += weight(&chain);
        self.by_note.insert(nullifier, key);
        self.open.insert(key, OpenOrder::new(chain, arrival));
        self.make_wait(key);
        true
    }

    /// `holder` is the open order that uses the chain's first note.
    fn admits(
        &self,
        trader: PublicKey,
        chain: &Chain,
        holder: Option<OrderKey>,
        replaced: Option<OrderKey>,
    ) -> bool {
        let old = holder.map(|holder| &self.open[&holder]);
        let more = weight(chain).saturating_sub(old.map_or(0, |old| weight(&old.chain)));
        holder == replaced
            && old.is_none_or(|old| old.in_flight == 0)
            && chain.order.expiry >= self.height
            && self.weights.get(&trader).unwrap_or(&0) + more <= TRADER_WEIGHT_MAX
            && self.weight + more <= BOOK_WEIGHT_MAX
            && self.in_flight.len() + self.waiting.len() < BACKLOG_MAX
    }

    pub fn expire(&mut self, height: Height) {
        if height > self.height {
            self.height = height;
            let expired = self.open.iter().filter(|(_, it)| it.chain.order.expiry < height);
            for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
                self.end(key, Ending::Expired);
            }
        }
    }

    /// Takes an open order out of the queue, to be matched as if it had just arrived. It keeps its place.
    pub fn make_wait(&mut self, key: OrderKey) {
        let order = self.order_mut(&key);
        order.waiting = true;
        let place = order.place;
        self.queue.remove(&place);
        self.waiting.insert(place.arrival, key);
    }

    /// Stops matching the order, if it is open. It closes once its matches are answered.
    pub fn end(&mut self, key: OrderKey, ending: Ending) {
        if let Some(order) = self.open.get_mut(&key) {
            order.ending.get_or_insert(ending);
            self.queue.remove(&order.place);
            self.close_if_over(key);
        }
    }

    pub fn close_if_over(&mut self, key: OrderKey) {
        let Some(ending) = self.open.get(&key).and_then(OpenOrder::outcome) else { return };
        self.release_note(key);
        let order = self.open.remove(&key).expect("it was just read");
        self.queue.remove(&order.place);
        self.waiting.remove(&order.place.arrival);
        self.weight -= weight(&order.chain);
        match self.weights[&key.trader] - weight(&order.chain) {
            0 => self.weights.remove(&key.trader),
            left => self.weights.insert(key.trader, left),
        };
        let report = Report { ending: Some(ending), ..order.report(key.id) };
        self.ended.add(key, report, order.fills);
    }

    pub fn release_note(&mut self, key: OrderKey) {
        // Another order may have claimed a successor before this one heard of its receipt.
        let note = self.open[&key].note().filter(|note| self.by_note.get(note) == Some(&key));
        note.and_then(|note| self.by_note.remove(&note));
    }

    pub fn order_mut(&mut self, key: &OrderKey) -> &mut OpenOrder {
        self.open.get_mut(key).expect("an order stays open while it is queued or in flight")
    }
}

impl Ended {
    fn add(&mut self, key: OrderKey, report: Report, fills: Vec<Fill>) {
        if fills.is_empty() { &mut self.unfilled } else { &mut self.with_fills }.push_back(key);
        self.fills += fills.len();
        self.orders.insert(key, (report, fills));
        while let Some(oldest) = self.pop_excess() {
            self.fills -= self.orders.remove(&oldest).map_or(0, |(_, fills)| fills.len());
        }
    }

    fn pop_excess(&mut self) -> Option<OrderKey> {
        let unfilled = self.unfilled.len();
        (self.with_fills.pop_front_if(|_| self.fills > FILLS_KEPT))
            .or_else(|| self.unfilled.pop_front_if(|_| unfilled > UNFILLED_KEPT))
    }
}

fn weight(chain: &Chain) -> usize {
    ORDER_WEIGHT + chain.links.len()
}
