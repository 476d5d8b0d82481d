//! The quotes and their notes, as far as the quoter has heard. It does no I/O.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::exchange::{
    Chain, Ending, ExchangeClient, Fill, LimitOrder, Market, OrderId, Report,
};
use veil_protocol::{Height, Nullifier, Seed};

use super::calls::{Call, Calls, Signed};
use super::switches::{Arrival, Placing, Switches};
use super::{News, Quote, RecordedFill, StandingQuote};
use crate::trading::{Followed, LiveOrder};
use crate::{Error, GenuineReceipt, OrderFill, OwnedNote, Rollup};

const NAMES_MAX: usize = 4096;

/// Whoever holds it is the only one to send for a name.
pub(super) type Turn = Arc<tokio::sync::Mutex<()>>;

pub(super) struct Board {
    pub calls: Calls,
    pub switches: Switches,
    /// When the last of an earlier quoter's quotes expires, until they are known to be gone.
    pub leftovers_expiry: Option<Height>,
    /// The names of those, less any that this quoter has set since.
    pub leftover_names: HashSet<String>,
    slots: BTreeMap<String, Slot>,
    names: BTreeMap<OrderId, String>,
    /// By fills that the wallet has yet to take over.
    spent: HashSet<Nullifier>,
    /// The other orders that have gone through the quoter, and are not known to have ended.
    pub orders: BTreeMap<OrderId, Market>,
}

/// All that belongs to one name.
#[derive(Default)]
pub(super) struct Slot {
    turn: Turn,
    /// While the name has no order the wallet may use it, and then takes it away.
    pub note: Option<OwnedNote>,
    /// The most links of a quote on that note that an exit would cover.
    links: usize,
    /// The oldest first. There are two while one replaces the other.
    pub orders: Vec<Live>,
    /// Its orders may not be as they are here.
    pub is_in_doubt: bool,
    pub unanswered: Option<Doubt>,
    /// Its events may have been missed from then on, until it is settled.
    pub unheard_since: Option<Instant>,
    /// A task waits for its turn to settle it.
    pub awaits_settling: bool,
    /// When a cancel last overtook the calls that have its turn or wait for it.
    pub stopped: Option<Instant>,
    /// The order that its last call left standing, what that call asked for, and its arrival.
    pub last_set: Option<(OrderId, Quote, Arrival)>,
}

/// A change that has no result yet.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    pub call: Call,
    pub index: usize,
    pub quote: Option<Quote>,
    /// What stood under its name.
    pub before: Option<OrderId>,
    pub arrival: Arrival,
}

/// An order that is, or may be, on the book.
pub(super) struct Live {
    pub order: LiveOrder,
    pub quote: Quote,
    pub signed_at: Instant,
    /// The note that each link spends.
    pub notes: Vec<Nullifier>,
    /// It has a fill that could not be checked.
    pub is_behind: bool,
    /// It is being cancelled only to make way for another.
    pub is_superseded: bool,
}

impl Board {
    pub fn new(calls: Calls) -> Self {
        let leftovers_expiry = calls.leftovers.values().copied().max();
        let leftover_names = calls.leftovers.keys().filter_map(|it| calls.name_of(*it)).collect();
        let (switches, slots, names, spent, orders) = Default::default();
        Self { calls, switches, leftovers_expiry, leftover_names, slots, names, spent, orders }
    }

    pub fn has_names(&self) -> bool {
        !self.slots.is_empty()
    }

    /// Whether `order` is or was one of the quoter's.
    pub fn is_quote(&self, order: OrderId) -> bool {
        self.names.contains_key(&order) || self.calls.has_made(order)
    }

    /// The notes that the wallet must leave alone.
    pub fn reserved(&self) -> HashSet<Nullifier> {
        let mut reserved = self.spent.clone();
        for slot in self.slots.values() {
            reserved.extend(slot.note.iter().filter(|_| slot.is_used()).map(OwnedNote::nullifier));
            reserved.extend(slot.orders.iter().flat_map(|order| &order.notes));
        }
        reserved
    }

    /// The note that each link spends, of those standing quotes that are wanted.
    pub fn notes_of(
        &self,
        is_wanted: impl Fn(OrderId) -> bool,
    ) -> BTreeMap<OrderId, Vec<Nullifier>> {
        let quotes = self.slots.values().flat_map(|slot| &slot.orders);
        quotes
            .filter(|it| is_wanted(it.order.id))
            .map(|it| (it.order.id, it.notes.clone()))
            .collect()
    }

    /// Has `send` put an order into the stream, wholly before or after any switch that fires.
    pub fn past_switches<T>(
        &mut self,
        arrival: Arrival,
        client: &ExchangeClient,
        (id, market): (OrderId, Market),
        send: impl FnOnce(&ExchangeClient) -> T,
    ) -> Result<T, Error> {
        let lease = self.switches.admit_at(client.exchange(), arrival, market)?;
        self.orders.insert(id, market);
        let client = client.as_of(arrival.sweep);
        Ok(send(&lease.map_or_else(|| client.clone(), |lease| client.under(lease))))
    }

    pub fn forget_spent(&mut self) {
        self.spent.clear();
    }

    /// What is on the book or on its way there, in one market or in all.
    pub fn sent(&self, market: Option<Market>, placing: Placing) -> Vec<OrderId> {
        let quotes = self
            .slots
            .values()
            .flat_map(|slot| &slot.orders)
            .map(|it| (it.order.id, it.quote.market));
        let orders =
            self.orders.iter().filter(|_| placing == Placing::Orders).map(|(id, it)| (*id, *it));
        let is_in = |it: Market| market.is_none_or(|market| [it, it.inverse()].contains(&market));
        quotes.chain(orders).filter(|(_, market)| is_in(*market)).map(|(id, _)| id).collect()
    }

    /// Stops the calls that have the name's turn or wait for it, and returns its orders.
    pub fn overtake(&mut self, name: &str) -> Vec<OrderId> {
        let Some(slot) = self.slots.get_mut(name) else { return Vec::new() };
        slot.stopped = Some(Instant::now());
        slot.order_ids()
    }

    /// The notes of the names under which nothing stands.
    pub fn idle_notes(&self) -> HashSet<Nullifier> {
        let idle = self.slots.values().filter(|slot| slot.orders.is_empty());
        idle.flat_map(|slot| &slot.note).map(OwnedNote::nullifier).collect()
    }

    pub fn drop_idle_notes(&mut self, taken: &HashSet<Nullifier>) {
        for slot in self.slots.values_mut().filter(|slot| slot.orders.is_empty()) {
            slot.note.take_if(|note| taken.contains(&note.nullifier()));
        }
    }

    /// Fails if no quote can be added under `name`.
    pub fn check_room(&self, name: &str) -> Result<(), Error> {
        let standing = || self.slots.values().filter(|slot| !slot.orders.is_empty()).count();
        let is_full = self.names.len() >= NAMES_MAX
            && self.slots[name].orders.is_empty()
            && standing() >= NAMES_MAX;
        if is_full { Err(Error::BadQuotes("up to 4,096 quotes can stand at once")) } else { Ok(()) }
    }

    /// The names whose quotes are not known for certain.
    pub fn uncertain_names(&self) -> Vec<String> {
        let uncertain = self.slots.iter().filter(|(_, slot)| slot.is_uncertain());
        uncertain.map(|(name, _)| name.clone()).collect()
    }

    /// The slot of `name` lives for as long as this does.
    pub fn turn(&mut self, name: &str) -> Turn {
        if !self.slots.contains_key(name) && self.slots.len() >= NAMES_MAX {
            self.slots.retain(|_, slot| slot.is_used());
        }
        self.slots.entry(name.into()).or_default().turn.clone()
    }

    /// The caller holds the name's turn.
    pub fn slot(&mut self, name: &str) -> &mut Slot {
        self.slots.get_mut(name).expect("a slot outlives its turn")
    }

    /// Returns the names that have an order, or a call that may be about to place one.
    pub fn note_gap(&mut self, since: Instant) -> Vec<String> {
        let note = |(name, slot): (&String, &mut Slot)| {
            slot.unheard_since.get_or_insert(since);
            name.clone()
        };
        self.slots.iter_mut().filter(|(_, slot)| slot.is_used()).map(note).collect()
    }

    pub fn unheard_since(&self, order: OrderId) -> Option<Instant> {
        self.slots.get(self.names.get(&order)?)?.unheard_since
    }

    pub fn standing(&self) -> Vec<StandingQuote> {
        let first = |(name, slot): (&String, &Slot)| {
            let standing = slot.orders.first()?.standing(name);
            Some(StandingQuote { is_certain: !slot.is_uncertain(), ..standing })
        };
        self.slots.iter().filter_map(first).collect()
    }

    /// Gives `note` to `name`, and takes it from any idle name that had it.
    pub fn assign(&mut self, name: &str, note: OwnedNote, links: usize) {
        for slot in self.slots.values_mut() {
            slot.note.take_if(|held| held.key() == note.key());
        }
        let slot = self.slot(name);
        (slot.note, slot.links) = (Some(note), links);
    }

    pub fn add(&mut self, name: &str, order: Live) {
        self.names.insert(order.order.id, name.into());
        self.leftover_names.remove(name);
        self.calls.note_standing(order.signed());
        self.slot(name).orders.push(order);
    }

    /// Whether the order is still one of the board's.
    pub fn has(&self, order: OrderId) -> bool {
        self.names.contains_key(&order)
    }

    /// The number of fills that the board has, if `report` counts more.
    pub fn behind(&mut self, report: &Report) -> Option<u32> {
        Some(self.live(report.id)?.order.fills).filter(|known| *known < report.fills)
    }

    pub fn live(&mut self, order: OrderId) -> Option<&mut Live> {
        let slot = self.slots.get_mut(self.names.get(&order)?)?;
        slot.orders.iter_mut().find(|live| live.order.id == order)
    }

    /// Follows an order's note through `fill`, if that is the next and its receipt is genuine.
    pub fn fill(
        &mut self,
        seed: &Seed,
        rollup: &Rollup,
        fill: (Option<GenuineReceipt>, Fill),
        unix_ms: u64,
    ) -> Option<RecordedFill> {
        let Fill { order: id, index, .. } = fill.1;
        let name = self.names.get(&id)?;
        let slot = self.slots.get_mut(name)?;
        let is_its = |it: &&mut Live| it.order.id == id && it.order.fills <= index;
        let live = slot.orders.iter_mut().find(is_its)?;
        live.is_behind = true;
        let recorded = follow(&mut live.order, seed, rollup, fill, unix_ms)?;
        (live.is_behind, slot.note) = (false, Some(live.order.note.clone()));
        self.spent.insert(recorded.fill.spent);
        Some(RecordedFill { quote: Some(name.clone()), ..recorded })
    }

    /// Takes in a report whose fills have been followed.
    pub fn hear(&mut self, report: &Report) -> Option<News> {
        // Also at its end, which can come before the answer to its last move.
        self.live(report.id).into_iter().for_each(|it| it.quote.price = report.order.price);
        let Some(ending) = &report.ending else { return self.tell_of(report.id) };
        self.orders.remove(&report.id);
        let (name, order) = self.remove(report.id)?;
        if order.order.fills != report.fills || *ending == Ending::NoteSpent {
            self.slots.get_mut(&name)?.note = None;
        }
        let made_way = order.is_superseded && *ending == Ending::Cancelled;
        let shown = Some(if made_way { Ending::Replaced } else { ending.clone() });
        let standing = StandingQuote {
            ending: shown,
            filled: report.filled,
            is_certain: true,
            ..order.standing(&name)
        };
        (*ending != Ending::Replaced).then_some(News::Quote(standing))
    }

    pub fn tell_of(&mut self, order: OrderId) -> Option<News> {
        let name = self.names.get(&order)?.clone();
        Some(News::Quote(self.live(order)?.standing(&name)))
    }

    pub fn remove(&mut self, order: OrderId) -> Option<(String, Live)> {
        let name = self.names.remove(&order)?;
        self.calls.note_left(order);
        let live =
            self.slots.get_mut(&name)?.orders.extract_if(.., |it| it.order.id == order).next()?;
        Some((name, live))
    }
}

impl Slot {
    pub fn order_ids(&self) -> Vec<OrderId> {
        self.orders.iter().map(|live| live.order.id).collect()
    }

    /// Its orders, which the caller is about to cancel.
    pub fn make_way(&mut self, for_another: bool) -> Vec<OrderId> {
        self.orders.iter_mut().for_each(|order| order.is_superseded = for_another);
        self.order_ids()
    }

    pub fn note_for(
        &self,
        rollup: &Rollup,
        order: &LimitOrder,
        quote: &Quote,
    ) -> Option<&OwnedNote> {
        let links = |note: &OwnedNote| note.links_for(rollup, order).min(self.links);
        self.note.as_ref().filter(|note| links(note) >= quote.fills.into())
    }

    fn is_used(&self) -> bool {
        !self.orders.is_empty() || self.unanswered.is_some() || Arc::strong_count(&self.turn) > 1
    }

    fn is_uncertain(&self) -> bool {
        self.is_in_doubt || self.orders.iter().any(|order| order.is_behind)
    }
}

impl Live {
    pub fn new(order: LiveOrder, chain: &Chain, quote: Quote) -> Self {
        Self {
            order,
            quote,
            signed_at: Instant::now(),
            notes: spent_by(chain).collect(),
            is_behind: false,
            is_superseded: false,
        }
    }

    pub fn signed(&self) -> Signed {
        signed(&self.order, self.notes.iter().copied())
    }

    /// Whether its signatures will do for `quote`.
    pub fn can_move_to(&self, quote: &Quote) -> bool {
        let is_young = self.signed_at.elapsed() < Duration::from_millis(quote.lifetime_ms / 2);
        let but_for_prices = Quote { price: self.quote.price, limit: self.quote.limit, ..*quote };
        is_young
            && self.order.fills == 0
            && !self.is_behind
            && but_for_prices == self.quote
            && self.order.signed.improved_to(quote.price).is_some()
    }

    fn standing(&self, name: &str) -> StandingQuote {
        let Self { order: LiveOrder { id, filled, .. }, quote, .. } = *self;
        StandingQuote {
            name: name.into(),
            id,
            quote,
            filled,
            ending: None,
            is_certain: !self.is_behind,
        }
    }
}

/// The quoter that a wallet runs behind, for one call.
pub(in crate::wallet) struct Behind {
    pub(super) board: Arc<Mutex<Board>>,
    pub(super) client: watch::Receiver<Option<ExchangeClient>>,
    pub(super) arrival: Arrival,
}

/// The note that each link spends.
pub(super) fn spent_by(chain: &Chain) -> impl Iterator<Item = Nullifier> {
    (0..chain.links.len()).filter_map(|link| chain.nullifier(link))
}

pub(super) fn signed(order: &LiveOrder, spent: impl Iterator<Item = Nullifier>) -> Signed {
    Signed { id: order.id, terms: order.signed, notes: spent.chain(order.last_note()).collect() }
}

fn follow(
    order: &mut LiveOrder,
    seed: &Seed,
    rollup: &Rollup,
    (receipt, fill): (Option<GenuineReceipt>, Fill),
    unix_ms: u64,
) -> Option<RecordedFill> {
    let Followed { spent, size, value, fee, leg } = order.follow(seed, rollup, &receipt?, &fill)?;
    let (LimitOrder { market, side, .. }, fee, leg) = (order.signed, fee.units(), Some(leg));
    let (order, fill) =
        (Some(order.id), OrderFill { size, value, receipt: Some(fill.receipt), spent });
    Some(RecordedFill {
        sequence: 0,
        unix_ms,
        order,
        quote: None,
        market,
        side,
        fee,
        fill,
        leg,
        voids: None,
    })
}
