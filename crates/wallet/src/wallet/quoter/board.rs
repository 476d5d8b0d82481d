//! The quotes and their notes, as far as the quoter has heard. It does no I/O.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::exchange::{Ending, Fill, LimitOrder, Market, OrderId, Report};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Nullifier, Receipt, Seed};

use super::calls::{Call, Calls};
use super::switches::{Arrival, Placing, Switches};
use super::{News, Quote, RecordedFill, StandingQuote};
use crate::wallet::OrderTag;
use crate::{Error, OrderFill, OwnedNote, Rollup};

const NAMES_MAX: usize = 4096;
/// A command may be planning on notes that were a quote's this many fills ago.
const SPENT_KEPT: usize = 64;
/// A wallet that cannot take them finds the rest at the operator or on the ledger.
const FILLS_KEPT: usize = 1 << 18;

/// Whoever holds it is the only one to send for a name.
pub(super) type Turn = Arc<tokio::sync::Mutex<()>>;

pub(super) struct Board {
    pub calls: Calls,
    pub switches: Switches,
    slots: BTreeMap<String, Slot>,
    names: BTreeMap<OrderId, String>,
    /// Checked, in order, and not yet given to the wallet.
    fills: Vec<(Receipt, ScanLeg, OrderTag, u64)>,
    /// The other orders that have gone through the quoter, and are not known to have ended.
    pub orders: BTreeMap<OrderId, Market>,
}

/// All that belongs to one name.
#[derive(Default)]
pub(super) struct Slot {
    turn: Turn,
    /// While the name has no order the wallet may spend it, which the next placement finds out.
    pub note: Option<OwnedNote>,
    /// The oldest first. There are two while one replaces the other.
    pub orders: Vec<Live>,
    /// Its orders may not be as they are here.
    pub is_in_doubt: bool,
    pub unanswered: Option<Doubt>,
    /// When a cancel last overtook the calls that have its turn or wait for it.
    pub stopped: Option<Instant>,
    /// The order that its last call left standing, and that call's arrival.
    pub last_set: Option<(OrderId, Arrival)>,
    spent: VecDeque<Nullifier>,
}

/// A change that has no result yet.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    pub call: Call,
    pub index: usize,
    pub quote: Option<Quote>,
    /// What stood under its name.
    pub before: Option<OrderId>,
}

/// An order that is, or may be, on the book.
pub(super) struct Live {
    pub id: OrderId,
    pub quote: Quote,
    pub signed: LimitOrder,
    pub signed_at: Instant,
    /// The note that each link spends.
    pub notes: Vec<Nullifier>,
    pub revision: u64,
    pub fills: u32,
    pub filled: u64,
    /// It has a fill that could not be checked.
    pub is_behind: bool,
    /// It is being cancelled only to make way for another.
    pub is_superseded: bool,
}

impl Board {
    pub fn new(calls: Calls) -> Self {
        let (switches, slots, names, fills, orders) = Default::default();
        Self { calls, switches, slots, names, fills, orders }
    }

    /// Whether `order` is or was one of the quoter's.
    pub fn is_quote(&self, order: OrderId) -> bool {
        self.names.contains_key(&order) || self.calls.has_made(order)
    }

    /// The notes that the wallet must leave alone.
    pub fn reserved(&self) -> HashSet<Nullifier> {
        let mut reserved = HashSet::new();
        for slot in self.slots.values() {
            reserved.extend(slot.note.iter().filter(|_| slot.is_used()).map(OwnedNote::nullifier));
            reserved.extend(slot.orders.iter().flat_map(|order| &order.notes).chain(&slot.spent));
        }
        reserved
    }

    pub fn take_fills(&mut self) -> Vec<(Receipt, ScanLeg, OrderTag, u64)> {
        std::mem::take(&mut self.fills)
    }

    /// What is on the book or on its way there, in one market or in all.
    pub fn sent(&self, market: Option<Market>, placing: Placing) -> Vec<OrderId> {
        let quotes =
            self.slots.values().flat_map(|slot| &slot.orders).map(|it| (it.id, it.quote.market));
        let orders =
            self.orders.iter().filter(|_| placing == Placing::Orders).map(|(id, it)| (*id, *it));
        let is_in = |it: Market| market.is_none_or(|market| [it, it.inverse()].contains(&market));
        quotes.chain(orders).filter(|(_, market)| is_in(*market)).map(|(id, _)| id).collect()
    }

    /// If a call has the name's turn, stops it and returns the name's orders.
    pub fn overtake(&mut self, name: &str) -> Vec<OrderId> {
        let slot = self.slots.get_mut(name).filter(|slot| slot.turn.try_lock().is_err());
        let Some(slot) = slot else { return Vec::new() };
        slot.stopped = Some(Instant::now());
        slot.order_ids()
    }

    /// The names whose quotes are not known for certain.
    pub fn uncertain_names(&self) -> Vec<String> {
        let uncertain = self.slots.iter().filter(|(_, slot)| slot.is_uncertain());
        uncertain.map(|(name, _)| name.clone()).collect()
    }

    /// The slot of `name` lives for as long as this does.
    pub fn turn(&mut self, name: &str) -> Result<Turn, Error> {
        if !self.slots.contains_key(name) && self.slots.len() >= NAMES_MAX {
            self.slots.retain(|_, slot| slot.is_used());
            if self.slots.len() >= NAMES_MAX {
                return Err(Error::BadQuotes("up to 4,096 quotes can stand at once"));
            }
        }
        Ok(self.slots.entry(name.into()).or_default().turn.clone())
    }

    /// The caller holds the name's turn.
    pub fn slot(&mut self, name: &str) -> &mut Slot {
        self.slots.get_mut(name).expect("a slot outlives its turn")
    }

    /// Those that have an order, or a call that may be about to place one.
    pub fn used_names(&self) -> Vec<String> {
        self.slots.iter().filter(|(_, slot)| slot.is_used()).map(|(name, _)| name.clone()).collect()
    }

    pub fn standing(&self) -> Vec<StandingQuote> {
        let first = |(name, slot): (&String, &Slot)| {
            let standing = slot.orders.first()?.standing(name);
            Some(StandingQuote { is_certain: !slot.is_uncertain(), ..standing })
        };
        self.slots.iter().filter_map(first).collect()
    }

    /// Gives `note` to `name`, and takes it from any idle name that had it.
    pub fn assign(&mut self, name: &str, note: OwnedNote) {
        for slot in self.slots.values_mut() {
            slot.note.take_if(|held| held.key() == note.key());
        }
        self.slot(name).note = Some(note);
    }

    pub fn add(&mut self, name: &str, order: Live) {
        self.names.insert(order.id, name.into());
        self.slot(name).orders.push(order);
    }

    /// Whether the order is still one of the board's.
    pub fn has(&self, order: OrderId) -> bool {
        self.names.contains_key(&order)
    }

    /// The number of fills that the board has, if `report` counts more.
    pub fn behind(&mut self, report: &Report) -> Option<u32> {
        Some(self.live(report.id)?.fills).filter(|known| *known < report.fills)
    }

    pub fn live(&mut self, order: OrderId) -> Option<&mut Live> {
        let slot = self.slots.get_mut(self.names.get(&order)?)?;
        slot.orders.iter_mut().find(|live| live.id == order)
    }

    /// Follows a quote's note through `fill`, if that is the next and the operator has signed it.
    pub fn fill(
        &mut self,
        seed: &Seed,
        rollup: &Rollup,
        fill: Fill,
        unix_ms: u64,
    ) -> Option<RecordedFill> {
        let name = self.names.get(&fill.order)?;
        let (slot, leg) = (self.slots.get_mut(name)?, ScanLeg::from(&fill.leg));
        let order =
            slot.orders.iter_mut().find(|it| it.id == fill.order && it.fills <= fill.index)?;
        order.is_behind = true;
        let note = slot.note.as_ref().filter(|note| note.key() == leg.key)?;
        let (spent, receipt) = (note.nullifier(), rollup.verify(fill.receipt).ok()?);
        let (successor, change) = OwnedNote::successor(seed, rollup.chain(), &note.balances, &leg)
            .filter(|_| receipt.promises(&spent, &leg.commitment))?;
        let Quote { market, side, .. } = order.quote;
        let (size, value) = side.give_and_get(change.give, change.get);
        (order.fills, order.filled) = (order.fills + 1, order.filled.saturating_add(size));
        order.is_behind = false;
        slot.note = Some(successor);
        slot.spent.push_front(spent);
        slot.spent.truncate(SPENT_KEPT);
        if self.fills.len() < FILLS_KEPT {
            self.fills.push(((*receipt).clone(), leg, OrderTag { id: order.id, market }, unix_ms));
        }
        let fill = OrderFill { size, value, receipt: Some((*receipt).clone()), spent };
        let (order, quote, fee) = (order.id, Some(name.clone()), change.fee.units());
        Some(RecordedFill { sequence: 0, unix_ms, order, quote, market, side, fee, fill })
    }

    /// Takes in a report whose fills have been followed.
    pub fn hear(&mut self, report: &Report) -> Option<News> {
        let Some(ending) = &report.ending else {
            self.live(report.id)?.quote.price = report.order.price;
            return self.tell_of(report.id);
        };
        self.orders.remove(&report.id);
        let (name, order) = self.remove(report.id)?;
        if order.fills != report.fills || *ending == Ending::NoteSpent {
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
        let live = self.slots.get_mut(&name)?.orders.extract_if(.., |it| it.id == order).next()?;
        Some((name, live))
    }
}

impl Slot {
    pub fn order_ids(&self) -> Vec<OrderId> {
        self.orders.iter().map(|order| order.id).collect()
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
        self.note.as_ref().filter(|note| note.links_for(rollup, order) >= quote.fills.into())
    }

    fn is_used(&self) -> bool {
        !self.orders.is_empty() || self.unanswered.is_some() || Arc::strong_count(&self.turn) > 1
    }

    fn is_uncertain(&self) -> bool {
        self.is_in_doubt || self.orders.iter().any(|order| order.is_behind)
    }
}

impl Live {
    /// Whether its signatures will do for `quote`.
    pub fn can_move_to(&self, quote: &Quote) -> bool {
        let is_young = self.signed_at.elapsed() < Duration::from_millis(quote.lifetime_ms / 2);
        let but_for_prices = Quote { price: self.quote.price, limit: self.quote.limit, ..*quote };
        is_young
            && self.fills == 0
            && !self.is_behind
            && but_for_prices == self.quote
            && self.signed.improved_to(quote.price).is_some()
    }

    fn standing(&self, name: &str) -> StandingQuote {
        let Self { id, quote, filled, .. } = *self;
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
