//! Reading the engine.

use veil_api::exchange::{Chain, Fill, Market, PAGE_ITEMS, Prices, Rejection, Report};
use veil_protocol::{Fee, Height, Note, PublicKey, SignedOrder};

use super::command::{OperatorStatus, OrderKey, Swap};
use super::queue::Pair;
use super::{Engine, Serial};

impl Engine {
    pub fn knows(&self, key: &OrderKey) -> bool {
        self.book.find(key).is_some() || self.ended.contains(key)
    }

    /// Whether `chain` is the last that the order was given.
    pub fn has_chain(&self, key: &OrderKey, chain: &Chain) -> bool {
        let first = |chain: &Chain| chain.links.first().map(|link| link.signature);
        let open = self.book.get(key).and_then(|order| first(&order.chain));
        let known = open.or_else(|| self.ended.get(key)?.signature);
        known.is_some() && known == first(chain)
    }

    /// The order's report, or `None` until its arrival or its end has played out.
    pub fn report(&self, key: &OrderKey) -> Option<Result<Report, Rejection>> {
        if let Some(order) = self.book.get(key) {
            return (!order.is_busy()).then(|| Ok(order.report()));
        }
        Some(self.ended.get(key).map(|order| order.report.clone()).ok_or(Rejection::NoSuchOrder))
    }

    /// A page of one trader's orders.
    pub fn orders(&self, from: OrderKey, ended: bool) -> Vec<Report> {
        if ended {
            self.ended.orders_from(from).take(PAGE_ITEMS).map(|it| it.report.clone()).collect()
        } else {
            self.book.orders_from(from).take(PAGE_ITEMS).map(|it| it.report()).collect()
        }
    }

    /// A page of its ended orders that have fills.
    pub fn traded(&self, from: OrderKey) -> Vec<Report> {
        self.ended.traded_from(from).take(PAGE_ITEMS).map(|it| it.report.clone()).collect()
    }

    /// A page of one order's fills.
    pub fn fills(&self, key: &OrderKey, from: u32) -> Result<Vec<Fill>, Rejection> {
        let open = self.book.get(key).map(|order| &order.fills);
        let fills = open.or_else(|| self.ended.get(key).map(|order| &order.fills));
        let fills = fills.ok_or(Rejection::NoSuchOrder)?;
        Ok(fills.iter().skip(from as usize).take(PAGE_ITEMS).cloned().collect())
    }

    /// When each of them was made.
    pub fn fill_times(&self, key: &OrderKey, from: u32) -> Result<Vec<u64>, Rejection> {
        let fills = self.fills(key, from)?;
        Ok(fills.iter().map(|fill| self.fill_times.of(&fill.receipt.promise)).collect())
    }

    pub fn prices(&self, market: Market) -> Prices {
        if self.is_halted(Pair::of(market)) {
            return Prices { bid: None, ask: None };
        }
        let best = |gives| {
            let mut side = self.book.queue.side(Pair::of(market), gives);
            side.find(|(_, serial)| self.book[*serial].takes_any_size()).map(|(it, _)| it.wants)
        };
        Prices { bid: best(market.quote).map(|wants| wants.inverse()), ask: best(market.base) }
    }

    /// A page of the markets with resting orders, each named as one of its best orders names it.
    pub fn markets(&self, after: Option<Market>) -> Vec<(Market, Prices)> {
        let best = self.book.queue.markets_after(after.map(Pair::of)).take(PAGE_ITEMS);
        let markets = best.map(|serial| self.book[serial].order.market);
        markets.map(|market| (market, self.prices(market))).collect()
    }

    /// The notes of the orders that may trade, each with the serial to go on from.
    pub fn notes(&self, from: Serial) -> impl Iterator<Item = (Note, Serial)> {
        let trading = self.book.orders(from).filter(|(serial, _)| !self.is_order_paused(*serial));
        trading.filter_map(|(serial, order)| Some((order.whole_note()?, serial + 1)))
    }

    /// The actions that have no answer, each market's oldest first.
    pub fn unanswered(&self) -> impl Iterator<Item = Swap> {
        self.flows.iter().flat_map(|(&pair, flow)| {
            let unanswered = flow.in_flight.iter().filter(|made| made.answer.is_none());
            unanswered.map(move |made| made.swap(pair))
        })
    }

    /// Whether `former` has orders that could pass to `trader`.
    pub fn can_adopt(&self, former: PublicKey, trader: PublicKey) -> bool {
        [false, true].into_iter().any(|ended| self.next_to_adopt(former, trader, ended).is_some())
    }

    pub(super) fn next_to_adopt(
        &self,
        former: PublicKey,
        trader: PublicKey,
        ended: bool,
    ) -> Option<OrderKey> {
        let from = OrderKey::first_of(former);
        let (id, adopted) = if ended {
            self.ended.orders_from(from).next().map(|it| (it.report.id, it.adopted))?
        } else {
            self.book.orders_from(from).next().map(|it| (it.key.id, it.adopted))?
        };
        (!adopted && !self.knows(&OrderKey { trader, id })).then_some(OrderKey { id, ..from })
    }

    /// Whether this status of the operator would change anything.
    pub fn is_news(&self, status: &OperatorStatus) -> bool {
        status.height > self.height
            || status.fee != self.fee
            || status.accepting && self.is_paused() && !self.is_in_doubt()
    }

    /// The number of the trader's latest sweep.
    pub fn sweep_of(&self, trader: PublicKey) -> u64 {
        self.sweeps.latest(trader)
    }

    pub fn links_left(&self, key: &OrderKey) -> Result<u32, Rejection> {
        let order = self.book.get(key).ok_or(Rejection::Overtaken)?;
        Ok(order.chain.links.len().saturating_sub(order.receipted.link) as u32)
    }

    pub fn next_link(&self, key: &OrderKey) -> Result<SignedOrder, Rejection> {
        let order = self.book.get(key).filter(|order| order.in_flight == 0 && order.has_links());
        order.map(|order| order.leg().signed).ok_or(Rejection::Overtaken)
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// Whether this time has to be logged even if nothing else happens.
    pub fn is_due(&self, now: u64) -> bool {
        self.book.first_overdue(now).is_some()
            || self.timers.first_due(now).is_some()
            || self.pauses.first_due(now).is_some()
            || self.leases.deadlines.first_due(now).is_some()
    }

    /// Whether anything will ever fall due.
    pub fn has_deadlines(&self) -> bool {
        self.is_due(u64::MAX)
    }

    /// The engine's clock.
    pub fn now(&self) -> u64 {
        self.clock.now()
    }

    /// Whether no order has ever arrived.
    pub fn is_new(&self) -> bool {
        self.arrivals == 0
    }

    pub fn fee(&self) -> Fee {
        self.fee
    }

    pub fn open_orders(&self) -> usize {
        self.book.len()
    }

    /// Whether any order has no ending yet.
    pub fn has_live_orders(&self) -> bool {
        self.book.first_overdue(u64::MAX).is_some()
    }

    pub fn matches_in_flight(&self) -> usize {
        self.flows.values().map(|flow| flow.in_flight.len()).sum()
    }

    pub fn is_paused(&self) -> bool {
        self.flows.values().any(|flow| flow.paused.is_some())
    }
}
