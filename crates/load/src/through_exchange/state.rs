//! All that trading through exchanges holds, and what its parts share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use veil_market::{Market, OrderId};
use veil_protocol::Asset;

use super::markets::Markets;
use super::offers::Offers;
use super::quote::{Sale, Stand};
use super::sold::Sold;
use crate::brokerage::Brokerage;
use crate::events::{Event, Reason};
use crate::setback::Setback;
use crate::venue::Pit;
use crate::workload::Trader;

/// A trader keeps quotes standing once it has been the maker this many times as often as the taker.
const MAKER_RATIO: u64 = 4;
/// A change waits for the fills that overtook it. Those of the earliest of so many have long come.
const RECENT_MAX: usize = 256;

pub(crate) struct ThroughExchange {
    pub(super) pit: Pit,
    pub(super) brokerage: Brokerage,
    pub(super) markets: Markets,
    pub(super) makers: Makers,
    pub(super) offers: Mutex<Offers>,
    pub(super) sold: Arc<Sold>,
    pub(super) signed_requotes: Option<f64>,
}

pub(super) struct Makers {
    roles: Vec<Mutex<Roles>>,
    /// Each trader who has been a market maker.
    books: RwLock<BTreeMap<Trader, Arc<Mutex<Book>>>>,
}

#[derive(Default)]
struct Roles {
    made: u64,
    taken: u64,
}

pub(super) type Place = Arc<tokio::sync::RwLock<Stand>>;

/// What one market maker has on the exchanges.
#[derive(Default)]
pub(super) struct Book {
    /// Each sells the base of its market.
    pub stands: BTreeMap<Market, Place>,
    /// Those that have had its latest trades, the earliest first. It requotes where it trades.
    pub recent: VecDeque<Place>,
    /// The most of each asset that it has given or got in one trade.
    pub largest: BTreeMap<Asset, u64>,
    /// Orders that rest only to be replaced, while no replacement is under way.
    pub replaceable: Vec<OrderId>,
}

impl ThroughExchange {
    pub fn new(
        pit: Pit,
        brokerage: Brokerage,
        traders: usize,
        signed_requotes: Option<f64>,
    ) -> Self {
        let roles = std::iter::repeat_with(Mutex::default).take(traders).collect();
        let makers = Makers { roles, books: RwLock::default() };
        Self {
            pit,
            brokerage,
            markets: Markets::default(),
            makers,
            offers: Mutex::default(),
            sold: Arc::default(),
            signed_requotes,
        }
    }

    /// A trade may have waited since before an overload began.
    pub(super) fn keep_spacing(&self, sale: &Sale) -> Result<(), Setback> {
        match sale.is_spaced {
            true => Ok(()),
            false => self.brokerage.take_room(sale.market).map(drop).map_err(Setback::Other),
        }
    }

    pub(super) fn broken(&self, promise: &'static str) -> Setback {
        self.pit.events.send(Event::Broken(promise.into()));
        Setback::Other(Reason::Broken(promise))
    }
}

impl Book {
    /// The place for `sale`.
    pub fn trade_in(&mut self, sale: &Sale) -> Place {
        for funds in [sale.sold, sale.paid] {
            let largest = self.largest.entry(funds.asset).or_default();
            *largest = funds.amount.max(*largest);
        }
        let place = self.stands.entry(sale.market).or_default().clone();
        self.recent.retain(|other| !Arc::ptr_eq(other, &place));
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(place.clone());
        place
    }
}

impl Makers {
    /// Counts a trade, and returns whether its maker makes markets.
    pub fn count(&self, maker: Trader, taker: Trader) -> bool {
        self.roles[taker as usize].lock().taken += 1;
        let mut roles = self.roles[maker as usize].lock();
        roles.made += 1;
        roles.made > MAKER_RATIO * roles.taken + 1
    }

    pub fn book(&self, trader: Trader) -> Option<Arc<Mutex<Book>>> {
        self.books.read().get(&trader).cloned()
    }

    /// Calls `begin` before anyone gets a new book.
    pub fn book_or_new(&self, trader: Trader, begin: impl FnOnce()) -> Arc<Mutex<Book>> {
        let new = || {
            begin();
            Arc::default()
        };
        self.book(trader)
            .unwrap_or_else(|| self.books.write().entry(trader).or_insert_with(new).clone())
    }

    pub fn all(&self) -> Vec<Trader> {
        self.books.read().keys().copied().collect()
    }

    /// One of the first few, which in the reference traffic are its makers.
    pub fn any(&self) -> Option<Trader> {
        self.books.read().keys().copied().take(20).choose(&mut rand::rng())
    }
}
