//! All that the table holds, and what can be read of it between entries.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use veil_market::{
    Ask, Cause, ChainTerms, Decline, Directory, Era, ExchangeId, Image, Moment, OrderId, Pair,
    REQUEST_IDS_MAX, Request, RowId, Rules, Term, Time,
};
use veil_protocol::{Fee, NoteHead, Nullifier, PublicKey};

use crate::ends::{EndQueue, Ends};
use crate::items::{read_items, write_items};
use crate::level::Level;
use crate::room::Room;
use crate::row::{Row, key_of};
use crate::rows::{RowSlots, Rows};
use crate::sweeps::Sweeps;
use crate::timers::Timers;
use crate::{Limits, Sender, Usage};

/// The order table. Its Borsh encoding is a snapshot, and is the same on every replica.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Table<R = Rows, E = Ends> {
    /// That of the last entry.
    pub(crate) moment: Moment,
    /// As exchanges were last told.
    pub(crate) chain: ChainTerms,
    pub(crate) markets: BTreeMap<Pair, Rules>,
    pub(crate) directory: Directory,
    pub(crate) leads: BTreeMap<ExchangeId, Lead>,
    pub(crate) room: Room,
    /// The least serial of the next row.
    pub(crate) serial: u64,
    /// The rows below this serial are suspended.
    pub(crate) suspended_below: u64,
    /// How many of those there are.
    pub(crate) suspended: u64,
    /// The rows below this serial have lapsed, for this cause.
    pub(crate) void_below: (u64, Cause),
    /// By when each ticket lapses, and then by its hash.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub(crate) declined: OrdMap<(Time, [u32; 5]), (Decline, Sender)>,
    pub(crate) sweeps: Sweeps,
    pub(crate) timers: Timers,
    pub(crate) ends: E,
    pub(crate) rows: R,
    /// It must stay last, as the first level has no bytes.
    pub(crate) level: Level,
}

/// The table as it was after one entry, without its indexes. It has the same encoding.
pub type FrozenTable = Table<RowSlots, EndQueue>;

/// An exchange's latest term, and the number of the next command that the log takes in it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Lead {
    pub term: Term,
    pub next: u64,
}

impl Table {
    pub fn new(era: Era, limits: Limits) -> Self {
        Self {
            moment: Moment { era, time: Time(0), height: 0 },
            chain: ChainTerms { fee: Fee::ZERO, decimals: Vec::new() },
            markets: BTreeMap::new(),
            directory: Directory::default(),
            leads: BTreeMap::new(),
            room: Room::new(limits),
            serial: 0,
            suspended_below: 0,
            suspended: 0,
            void_below: (0, Cause::Restored),
            declined: OrdMap::new(),
            sweeps: Sweeps::default(),
            timers: Timers::default(),
            ends: Ends::default(),
            rows: Rows::default(),
            level: Level::default(),
        }
    }

    /// It is quick however large the table is, as the two share all that has not changed since.
    pub fn freeze(&self) -> FrozenTable {
        self.with(self.rows.freeze(), self.ends.freeze())
    }

    pub fn moment(&self) -> Moment {
        self.moment
    }

    /// The format level by whose rules it decides.
    pub fn level(&self) -> u32 {
        self.level.number()
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn usage(&self) -> Usage {
        self.room.total
    }

    pub fn lead(&self, exchange: ExchangeId) -> Option<Lead> {
        self.leads.get(&exchange).copied()
    }

    pub fn row(&self, id: &RowId) -> Option<veil_market::Row> {
        self.rows.find(id).map(|slot| self.show(&self.rows[slot]))
    }

    /// Rule M13: a sequencer must refuse every plain action that spends such a note.
    pub fn holds(&self, note: &NoteHead) -> bool {
        self.holds_key(&key_of(note))
    }

    /// The same for a note whose signing key has this [`Nullifier::of_key`].
    pub fn holds_key(&self, key: &Nullifier) -> bool {
        self.rows.holder_of(key).is_some()
    }

    /// The rows that wait for their owners to resume them.
    pub fn suspended_rows(&self) -> u64 {
        if self.suspended_below > self.void_below.0 { self.suspended } else { 0 }
    }

    /// The exchanges at which `request` may end rows. Past a page of the trader's rows, it gives all.
    pub fn exchanges_reached_by(&self, request: &Request) -> BTreeSet<ExchangeId> {
        let trader = &request.trader;
        let slots = match &request.ask {
            Ask::Cancel(ids) => {
                ids.iter().filter_map(|id| self.rows.find(&RowId::of(trader, *id))).collect()
            }
            Ask::Sweep(_) => {
                let own = self.rows.of_trader(trader, OrderId(0));
                own.map(|(_, slot)| slot).take(REQUEST_IDS_MAX + 1).collect()
            }
            Ask::Timer { .. }
            | Ask::Read(_)
            | Ask::List { .. }
            | Ask::Bar(_)
            | Ask::Abandon(_)
            | Ask::Resume(_) => Vec::new(),
        };
        if slots.len() > REQUEST_IDS_MAX {
            return self.leads.keys().copied().collect();
        }
        slots.into_iter().map(|slot| self.rows[slot].ticket().exchange).collect()
    }

    /// How many rows a list would show now.
    pub fn page_length(&self, trader: &PublicKey, from: OrderId) -> usize {
        self.rows.of_trader(trader, from).take(REQUEST_IDS_MAX).count()
    }

    /// The time from which an entry with no inputs would end a row or fire a timer. One is also due
    /// whenever the height rises.
    pub fn next_due(&self) -> Option<Time> {
        let has_work = !self.sweeps.walks.is_empty()
            || self.rows.first_expiry().is_some_and(|(expiry, _)| expiry < self.moment.height);
        let deadline = self.rows.first_deadline().map(|(deadline, _)| deadline);
        let timer = self.timers.first().map(|(deadline, _)| deadline);
        [has_work.then_some(self.moment.time), deadline, timer].into_iter().flatten().min()
    }

    /// Zero below the third level.
    pub(crate) fn era_began(&self) -> Time {
        self.level.third.as_ref().map_or(Time(0), |third| third.era_began)
    }

    /// A table that has never had a directory serves any exchange.
    pub(crate) fn is_removed(&self, exchange: ExchangeId) -> bool {
        self.directory.revision > 0 && !self.directory.exchanges.contains_key(&exchange)
    }

    pub(crate) fn is_halted(&self, pair: Pair) -> bool {
        self.markets.get(&pair).is_some_and(|rules| rules.halted)
    }

    /// Rule M20: why `row` can never fill again, though it has not been ended yet.
    pub(crate) fn lapse_of(&self, row: &Row) -> Option<Cause> {
        let (ticket, Moment { time, height, .. }) = (row.ticket(), self.moment);
        let (void_below, void_cause) = self.void_below;
        if row.serial < void_below {
            Some(void_cause)
        } else if ticket.deadline <= time || ticket.order.expiry < height {
            Some(Cause::Expired)
        } else if self.timers.has_run_out(&ticket.trader, time) {
            Some(Cause::TimerFired)
        } else if self.is_removed(ticket.exchange) {
            Some(Cause::ExchangeRemoved)
        } else {
            self.sweeps.cause_for(row)
        }
    }
}

impl FrozenTable {
    /// It reads every row.
    pub fn image(&self, exchange: ExchangeId) -> Image {
        let rows = self.rows.iter().filter(|row| row.ticket().exchange == exchange);
        Image {
            moment: self.moment,
            chain: self.chain.clone(),
            rules: self.markets(),
            timers: self.timers.all_running().collect(),
            rows: rows.map(|row| self.show(row)).collect(),
        }
    }

    /// Makes its indexes again, which reads every row.
    pub fn thaw(self) -> Table {
        self.with(self.rows.clone().into(), self.ends.clone().into())
    }
}

impl<R, E> Table<R, E> {
    /// The rules that the operator has set.
    pub fn markets(&self) -> Vec<Rules> {
        self.markets.values().copied().collect()
    }

    pub(crate) fn is_suspended(&self, row: &Row) -> bool {
        row.serial < self.suspended_below
    }

    fn show(&self, row: &Row) -> veil_market::Row {
        row.shown.to_row(self.is_suspended(row))
    }

    fn with<R2, E2>(&self, rows: R2, ends: E2) -> Table<R2, E2> {
        Table {
            moment: self.moment,
            chain: self.chain.clone(),
            markets: self.markets.clone(),
            directory: self.directory.clone(),
            leads: self.leads.clone(),
            room: self.room.clone(),
            serial: self.serial,
            suspended_below: self.suspended_below,
            suspended: self.suspended,
            void_below: self.void_below,
            declined: self.declined.clone(),
            sweeps: self.sweeps.clone(),
            timers: self.timers.clone(),
            ends,
            rows,
            level: self.level.clone(),
        }
    }
}
