//! One trader's notes. Each is in its pool, or under one of its quotes.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use foldhash::HashMap;
use tokio::sync::Notify;
use veil_api::exchange::{Change, LimitOrder, Market, OrderId};
use veil_protocol::{Asset, Seed};
use veil_wallet::{NotePool, OwnedNote, Purse, Rollup};

use super::broker::Broker;
use super::markets::Spread;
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
    pub(super) pool: NotePool,
    pub(super) quotes: BTreeMap<OrderId, Box<Quote>>,
    /// The quotes, oldest first, each with a [`bit`] for every asset that its note may hold.
    holdings: Vec<(u128, OrderId)>,
    /// The last quote that sold the base of each market, and how many links the next one gets.
    latest: HashMap<Market, (OrderId, usize)>,
    /// The quote that was requoted last.
    requoted: u64,
    pub(super) made: u64,
    pub(super) taken: u64,
    pub(super) moves: u64,
    /// Those who wait for a note with each asset to give take turns.
    pub(super) lines: BTreeMap<Asset, Arc<tokio::sync::Mutex<()>>>,
    /// Signals that a note has come back, or a quote has become idle.
    pub(super) changed: Arc<Notify>,
}

impl Seat {
    pub(super) fn new(purse: &Purse) -> Self {
        let (seed, pool) = (purse.seed().clone(), purse.notes().iter().cloned().collect());
        let (quotes, holdings, latest, requoted, made, taken, moves, lines, changed) =
            Default::default();
        Self { seed, pool, quotes, holdings, latest, requoted, made, taken, moves, lines, changed }
    }

    pub(super) fn is_market_maker(&self) -> bool {
        self.made > MAKER_RATIO * self.taken + 1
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
    pub(super) fn add(&mut self, mut quote: Box<Quote>) -> &mut Quote {
        let (id, market, held) =
            (quote.live.id, quote.live.signed.market, quote.live.note.balances);
        self.pool.give_back(&held, None);
        quote.last_used = self.made;
        if quote.standing.is_some() {
            let before = self.latest.insert(market, (id, self.links_for(market)));
            before.into_iter().for_each(|(id, _)| self.retire(id));
        }
        let assets = held.held().map(|slot| slot.asset).chain([market.quote]);
        self.holdings.push((assets.fold(0, |bits, asset| bits | bit(asset)), id));
        self.changed.notify_waiters();
        self.quotes.entry(id).or_insert(quote)
    }

    /// Ends one trade's claim on a quote.
    pub(super) fn release(&mut self, id: OrderId, has_filled: bool) {
        let quote = self.quotes.get_mut(&id).expect("a claimed quote stays");
        quote.busy -= 1;
        if let Some((_, links)) = self.latest.get_mut(&quote.live.signed.market)
            && quote.is_used_up()
        {
            *links = (2 * quote.live.links).clamp(*links, LINKS_MOST);
        }
        if quote.is_retired || !has_filled {
            self.retire(id);
        }
        self.changed.notify_waiters();
    }

    /// Returns its note to the pool, as soon as nothing is under way on it. No taker can reach an idle
    /// quote, so that need not wait for the cancel, which goes before any later order of this maker.
    pub(super) fn retire(&mut self, id: OrderId) {
        let Some(quote) = self.quotes.get_mut(&id) else { return };
        quote.is_retired = true;
        if quote.busy == 0 {
            let Quote { live, standing, broker, .. } =
                *self.quotes.remove(&id).expect("it is there");
            self.holdings.retain(|&(_, other)| other != id);
            if standing.is_some() && (live.fills as usize) < live.links {
                broker.cancel(id);
            }
            self.pool.add(live.note);
        }
    }

    /// Lends a note for `order`. If the pool has none, the quote that is least missed gives up its own:
    /// one that has not traded lately, and then, as free slots are what runs out, one with both assets.
    pub(super) fn lend(&mut self, rollup: &Rollup, order: &LimitOrder) -> Option<OwnedNote> {
        self.pool.lend(rollup, order, 1).or_else(|| {
            let ((give, get), lately) = (order.assets(), self.quotes.len() as u64 / 2);
            let is_ready = |it: &&Quote| it.busy == 0 && it.live.note.links_for(rollup, order) > 0;
            let oldest = |assets| self.holding(assets).filter(is_ready).take(CANDIDATES_MAX);
            let merit = |quote: &&Quote| {
                let age = self.made - quote.last_used;
                (age > lately, quote.live.note.held(get) > 0, age)
            };
            let candidates = oldest(bit(give) | bit(get)).chain(oldest(bit(give)));
            self.retire(candidates.max_by_key(merit)?.live.id);
            self.pool.lend(rollup, order, 1)
        })
    }

    /// Ends the loan of `lent`, which has become `now`.
    pub(super) fn give_back(&mut self, lent: &OwnedNote, now: &OwnedNote) {
        self.pool.give_back(&lent.balances, Some(now.clone()));
        self.changed.notify_waiters();
    }

    /// Of the quotes that `is_wanted`, the one whose note holds the most of `asset`, if any holds some.
    pub(super) fn richest(
        &self,
        asset: Asset,
        is_wanted: impl Fn(&Quote) -> bool,
    ) -> Option<&Quote> {
        let held = |quote: &&Quote| quote.live.note.held(asset);
        self.holding(bit(asset)).filter(|it| held(it) > 0 && is_wanted(it)).max_by_key(held)
    }

    /// Moves `count` standing quotes, each in its turn.
    pub(super) fn requote(&mut self, count: usize) -> Vec<(Arc<Broker>, OrderId, Change)> {
        let mut changes = Vec::with_capacity(count);
        for from in [Excluded(OrderId(self.requoted))].into_iter().chain([Unbounded].repeat(count))
        {
            let quotes = self.quotes.range_mut((from, Unbounded)).filter(|(_, it)| !it.is_retired);
            for (&id, quote) in quotes.take(count - changes.len()) {
                changes.push((quote.broker.clone(), id, quote.step_back()));
                self.requoted = id.0;
            }
        }
        changes
    }

    fn holding(&self, assets: u128) -> impl Iterator<Item = &Quote> {
        let holding = self.holdings.iter().filter(move |(bits, _)| bits & assets == assets);
        holding.map(|(_, id)| &*self.quotes[id])
    }
}

fn bit(asset: Asset) -> u128 {
    1 << (u32::from(asset.0) % u128::BITS)
}
