//! What the host can ask without changing anything. It may rest on records that are not synced yet.

use veil_market::{ExchangeId, Market, OrderId, Prices, Time};
use veil_protocol::{Asset, HeldNote, PublicKey};

use super::state::Desk;
use crate::call::{Balance, Summary, Traded};
use crate::io::{Output, Report};
use crate::names::{Exposure, Tag};
use crate::order::Order;
use crate::pool::Use;
use crate::record::Subject;

impl Desk {
    /// What the log's clock showed at the last poll, if that has been heard lately. It errs towards the past.
    pub fn log_time(&self) -> Option<Time> {
        self.clock.fresh_moment(self.now).map(|_| self.clock.at(self.now))
    }

    pub fn balance(&self, asset: Asset) -> Balance {
        let unlent = self.unlent(asset);
        let available = self.available(asset);
        let lent = self.notes.pool.sum(Use::Lent, asset);
        Balance { asset, total: unlent + lent, in_orders: unlent - available, lent, available }
    }

    /// Those of the assets that it has any of.
    pub fn balances(&self) -> Vec<Balance> {
        let balances = self.notes.pool.assets().into_iter().map(|asset| self.balance(asset));
        balances.filter(|balance| balance.total > 0).collect()
    }

    /// Each note, and who else may know its name.
    pub fn notes(&self) -> impl Iterator<Item = (&HeldNote, Exposure)> {
        self.notes.iter().map(|kept| (&kept.held, kept.exposure))
    }

    /// The same for the note that posts `name`.
    pub fn note(&self, name: &PublicKey) -> Option<(&HeldNote, Exposure)> {
        self.notes.named(name).map(|kept| (&kept.held, kept.exposure))
    }

    /// The orders of all devices that have not ended.
    pub fn orders(&self) -> impl Iterator<Item = Summary> {
        self.orders.iter().map(Order::summary)
    }

    pub fn order_count(&self) -> usize {
        self.orders.len()
    }

    /// Whether the wallet has ever handed over the note with this `name`.
    pub fn has_had_note(&self, name: PublicKey) -> bool {
        self.journal.get(Subject::Note(name)).is_some()
    }

    pub fn order(&self, id: OrderId) -> Option<Summary> {
        let past = || self.journal.past(id).map(|past| past.summary);
        self.orders.get(id).map(Order::summary).or_else(past)
    }

    /// Whether the order is open, and neither suspended nor being cancelled. A quote may be off the book.
    pub fn has_live_row(&self, id: OrderId) -> bool {
        let order = self.orders.get(id).filter(|order| !order.is_cancelled);
        order.and_then(Order::open_row).is_some_and(|row| !row.is_suspended)
    }

    /// Whether this folder has had a call whose request id gives `id`.
    pub fn has_call(&self, id: OrderId) -> bool {
        self.order(id).is_some() || self.journal.get(Subject::Call(id)).is_some()
    }

    /// An order of another folder, of which only fills are left or the log's word that it has ended.
    /// [`Self::ask_about`] gets that word.
    pub fn trace_of(&self, id: OrderId) -> Option<Summary> {
        let tag = Tag::of(id);
        let traded = if tag.id() == id { self.journal.found(tag).0 } else { Traded::default() };
        let unknown = Order::undescribed(self.trader.public(), id).summary();
        (traded.fills > 0 || self.search.ended_elsewhere.contains(&id)).then_some(Summary {
            has_opened: true,
            traded,
            ..unknown
        })
    }

    /// A name comes more than once while an order that had it before has yet to end.
    pub fn quotes(&self) -> impl Iterator<Item = (&str, Summary)> {
        self.quotes.iter().flat_map(|(name, id)| {
            std::iter::successors(self.orders.get(*id), |order| self.predecessor_of(order))
                .map(|order| (name.as_str(), order.summary()))
        })
    }

    /// Whether a call waits that may yet place the order `id`.
    pub fn is_undecided(&self, id: OrderId) -> bool {
        let mut waiting =
            self.calls.undecided.iter().filter_map(|call| self.calls.pending.get(&call.id));
        waiting.any(|pending| pending.places && pending.request == id)
    }

    /// The best prices at `exchange`, or at the market's home. `None` while that is out of reach.
    pub fn prices(&self, market: Market, exchange: Option<ExchangeId>) -> Option<Prices> {
        let link =
            self.links.get(&exchange.or_else(|| self.chain.directory.home(market.pair()))?)?;
        let prices = link.leader.map(|_| link.prices.latest(market.pair()))?;
        Some(if market == market.pair().market() { prices } else { prices.inverse() })
    }

    /// The reports that wait for a sync. A cancel's outcome rests on the log alone, so a host whose
    /// disk fails may pass that on.
    pub fn held_reports(&self) -> impl Iterator<Item = &Report> {
        self.journal.held_reports().filter_map(|output| match output {
            Output::Report(report) => Some(report),
            _ => None,
        })
    }

    /// Whether the round with this number, from [`Self::search_again`], has ended.
    pub fn has_ended_round(&self, round: u64) -> bool {
        let mut asks = self.errands.values().map(|errand| &errand.signed.request.ask);
        self.search.finished >= round
            && asks.all(|ask| ask.ids().is_empty())
            && !self.orders.iter().any(Order::is_being_read)
    }

    /// Whether it has no order and nothing under way, so that only its notes matter.
    pub fn is_idle(&self) -> bool {
        self.orders.len() == 0
            && self.calls.pending.is_empty()
            && self.chores.is_empty()
            && self.has_searched()
    }

    /// Whether it [has searched](Self::has_searched), and every exchange is in reach.
    pub fn is_up_to_date(&self) -> bool {
        self.has_searched()
            && self.chain.exchanges.iter().all(|exchange| self.leader(*exchange).is_some())
    }
}
