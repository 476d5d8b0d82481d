//! One trader's notes. Each is free, or under a quote, or lent to a taker's order or a move.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use tokio::sync::Notify;
use veil_api::exchange::{Change, LimitOrder, Market, OrderId};
use veil_protocol::{Asset, Balances, Seed};
use veil_wallet::{OwnedNote, Purse, Rollup};

use super::broker::Broker;
use super::markets::Spread;
use super::notes::Line;
use super::quote::Quote;

/// A market's first quote is signed for so many fills. Each that uses them all doubles the number.
const LINKS_FIRST: usize = 2;
const LINKS_MOST: usize = 64;
/// How many of the oldest quotes whose notes could back an order are compared.
const CANDIDATES_MAX: usize = 6;
/// A trader keeps quotes standing once it has been the maker this many times as often as the taker.
const MAKER_RATIO: u64 = 4;

pub(crate) struct Seat {
    pub(super) seed: Seed,
    pub(super) free: Vec<OwnedNote>,
    pub(super) quotes: BTreeMap<OrderId, Quote>,
    /// The quotes, oldest first, each with a [`bit`] for every asset that its note may hold.
    holdings: Vec<(u128, OrderId)>,
    pub(super) lent: Vec<Balances>,
    /// The last quote that sold the base of each market, and how many links the next one gets.
    latest: BTreeMap<Market, (OrderId, usize)>,
    /// The quote that was requoted last.
    requoted: OrderId,
    pub(super) made: u64,
    pub(super) taken: u64,
    pub(super) moves: u64,
    pub(super) lines: HashMap<Asset, Arc<Line>>,
    /// Signals that a note has come back, or a quote has become idle.
    pub(super) changed: Arc<Notify>,
}

/// A note that nothing is under way on.
#[derive(Clone, Copy)]
pub(super) enum Idle {
    Free(usize),
    Quoted(OrderId),
}

impl Seat {
    pub(super) fn new(purse: &Purse) -> Self {
        Self {
            seed: purse.seed().clone(),
            free: purse.notes().into(),
            quotes: BTreeMap::new(),
            holdings: Vec::new(),
            lent: Vec::new(),
            latest: BTreeMap::new(),
            requoted: OrderId(0),
            made: 0,
            taken: 0,
            moves: 0,
            lines: HashMap::new(),
            changed: Arc::default(),
        }
    }

    pub(super) fn is_market_maker(&self) -> bool {
        self.made > MAKER_RATIO * self.taken + 1
    }

    pub(super) fn notes(&self) -> usize {
        self.free.len() + self.quotes.len() + self.lent.len()
    }

    pub(super) fn links_for(&self, market: Market) -> usize {
        self.latest.get(&market).map_or(LINKS_FIRST, |&(_, links)| links)
    }

    /// The quote that sells the base of the market of `sale`, and outlasts that order.
    pub(super) fn standing(&mut self, spread: &Spread, sale: &LimitOrder) -> Option<&mut Quote> {
        let quote = self.quotes.get_mut(&self.latest.get(&sale.market)?.0)?;
        quote.last_used = self.made;
        quote.stands(spread, sale.expiry).then_some(quote)
    }

    /// Takes over the lent note that `quote` is signed on.
    pub(super) fn add(&mut self, mut quote: Quote) -> &mut Quote {
        self.end_loan(&quote.note.balances);
        quote.last_used = self.made;
        if quote.standing.is_some() {
            let market = quote.order.market;
            let before = self.latest.insert(market, (quote.id, self.links_for(market)));
            before.into_iter().for_each(|(id, _)| self.retire(id));
        }
        let assets =
            quote.note.balances.held().map(|slot| slot.asset).chain([quote.order.market.quote]);
        self.holdings.push((assets.fold(0, |bits, asset| bits | bit(asset)), quote.id));
        self.quotes.entry(quote.id).or_insert(quote)
    }

    /// Ends one trade's claim on a quote.
    pub(super) fn release(&mut self, id: OrderId, has_filled: bool) {
        let quote = self.quotes.get_mut(&id).expect("a claimed quote stays");
        quote.busy -= 1;
        if let Some((_, links)) = self.latest.get_mut(&quote.order.market)
            && quote.is_used_up()
        {
            *links = (2 * quote.links).clamp(*links, LINKS_MOST);
        }
        if quote.is_retired || !has_filled {
            self.retire(id);
        }
        self.changed.notify_waiters();
    }

    /// Frees its note, as soon as nothing is under way on it.
    pub(super) fn retire(&mut self, id: OrderId) {
        let Some(quote) = self.quotes.get_mut(&id) else { return };
        quote.is_retired = true;
        if quote.busy == 0 {
            let note = self.withdraw(id);
            self.keep(note);
        }
    }

    /// Retires one busy quote that holds `asset` in a note that `is_wanted`, if there is one. It
    /// might never be idle otherwise.
    pub(super) fn drain_one(
        &mut self,
        asset: Asset,
        is_wanted: impl Fn(&OwnedNote) -> bool,
    ) -> bool {
        let found =
            self.holding(bit(asset)).find(|it| it.busy > 0 && is_wanted(&it.note)).map(|it| it.id);
        found.map(|id| self.retire(id)).is_some()
    }

    /// With each, when its quote last traded.
    pub(super) fn idle(&self) -> impl Iterator<Item = (Idle, &OwnedNote, Option<u64>)> {
        self.free_notes().chain(self.quotes.values().filter_map(idle))
    }

    /// Leaves out most of those that lack `asset`.
    pub(super) fn idle_with(
        &self,
        asset: Asset,
    ) -> impl Iterator<Item = (Idle, &OwnedNote, Option<u64>)> {
        self.free_notes().chain(self.holding(bit(asset)).filter_map(idle))
    }

    /// The idle note that suits `order` best. It takes one from a quote that has not traded lately,
    /// and then, as free slots are what runs out, one that holds both assets.
    pub(super) fn choose(&self, rollup: &Rollup, order: &LimitOrder) -> Option<Idle> {
        let ((give, get), lately) = (order.assets(), self.notes() as u64 / 2);
        let is_ready = |(_, note, _): &(Idle, &OwnedNote, _)| {
            note.held(give) > 0 && note.links_for(rollup, order) > 0
        };
        let quoted =
            |assets| self.holding(assets).filter_map(idle).filter(is_ready).take(CANDIDATES_MAX);
        let ready = self
            .free_notes()
            .filter(is_ready)
            .chain(quoted(bit(give) | bit(get)))
            .chain(quoted(bit(give)));
        let merit = |(_, note, used): &(Idle, &OwnedNote, Option<u64>)| {
            let age = used.map_or(u64::MAX, |used| self.made - used);
            (age > lately, note.held(get) > 0, age, note.held(give))
        };
        ready.max_by_key(merit).map(|(idle, ..)| idle)
    }

    pub(super) fn lend(&mut self, idle: Idle) -> OwnedNote {
        let note = match idle {
            Idle::Free(at) => self.free.swap_remove(at),
            Idle::Quoted(id) => self.withdraw(id),
        };
        self.lent.push(note.balances);
        note
    }

    /// Ends the loan of notes that held `lent`, which have become `notes`.
    pub(super) fn take_back(
        &mut self,
        lent: &[Balances],
        notes: impl IntoIterator<Item = OwnedNote>,
    ) {
        lent.iter().for_each(|balances| self.end_loan(balances));
        notes.into_iter().for_each(|note| self.keep(note));
        self.changed.notify_waiters();
    }

    /// Moves `count` standing quotes, each in its turn.
    pub(super) fn requote(&mut self, count: usize) -> Vec<(Arc<Broker>, OrderId, Change)> {
        let mut changes = Vec::with_capacity(count);
        for _ in 0..count * (1 + self.quotes.len().min(count)) {
            let later = self.quotes.range((Excluded(self.requoted), Unbounded)).next();
            let Some((&id, _)) = later.or(self.quotes.first_key_value()) else { break };
            self.requoted = id;
            if let Some(quote) = self.quotes.get_mut(&id).filter(|quote| !quote.is_retired) {
                changes.push((quote.broker.clone(), id, quote.step_back()));
            }
            if changes.len() == count {
                break;
            }
        }
        changes
    }

    fn free_notes(&self) -> impl Iterator<Item = (Idle, &OwnedNote, Option<u64>)> {
        self.free.iter().enumerate().map(|(at, note)| (Idle::Free(at), note, None))
    }

    fn holding(&self, assets: u128) -> impl Iterator<Item = &Quote> {
        let holding = self.holdings.iter().filter(move |(bits, _)| bits & assets == assets);
        holding.map(|(_, id)| &self.quotes[id])
    }

    fn keep(&mut self, note: OwnedNote) {
        if !note.is_empty() {
            self.free.push(note);
        }
    }

    fn end_loan(&mut self, balances: &Balances) {
        let at = self.lent.iter().position(|lent| lent == balances).expect("the note was lent");
        self.lent.swap_remove(at);
    }

    /// No taker can reach an idle quote, so its note is known without waiting for the cancel. That
    /// goes before any later order of this maker.
    fn withdraw(&mut self, id: OrderId) -> OwnedNote {
        let quote = self.quotes.remove(&id).expect("the quote is idle");
        self.holdings.retain(|&(_, other)| other != id);
        if quote.standing.is_some() && !quote.has_used_its_links() {
            let (broker, sent) =
                (quote.broker.clone(), quote.broker.client().batch(vec![Change::Cancel(id)]));
            tokio::spawn(async move {
                if sent.await.is_err() {
                    let _ = broker.insist(|client| async move { client.cancel(id).await }).await;
                }
            });
        }
        quote.note
    }
}

fn idle(quote: &Quote) -> Option<(Idle, &OwnedNote, Option<u64>)> {
    (quote.busy == 0).then_some((Idle::Quoted(quote.id), &quote.note, Some(quote.last_used)))
}

fn bit(asset: Asset) -> u128 {
    1 << (u32::from(asset.0) % u128::BITS)
}
