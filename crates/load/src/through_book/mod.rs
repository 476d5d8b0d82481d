//! Sends each taker's order to a book on which makers compete, and records the fills that it gets.
//!
//! Nothing steers an order to a maker. So the model of balances is fed with the fills, each once the
//! desks of both sides have checked it and agree on it.

mod fills;
mod ladder;
mod maker;
mod opening;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use veil_desk::{Limit, Placement, Status, Wish};
use veil_market::{Kind, Market, Rate, Side};
use veil_protocol::Receipt;

use self::fills::{Half, Halves, Made, Taken};
pub(crate) use self::opening::Books;
use crate::brokerage::Session;
use crate::events::{Departure, Event, Reason, Turn};
use crate::setback::{NEVER_ENDED, ONE_SIDED, PATIENCE, Setback, order_of};
use crate::venue::{Pit, Venue};
use crate::workload::Trade;

const OVERFILLED: &str = "an order's fills were not those that it counted, or were beyond its size";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct ThroughBook {
    pit: Pit,
    books: Books,
    halves: Halves,
    /// The makers, and their calls.
    quoting: TaskTracker,
    stop_quoting: CancellationToken,
    stop_listening: CancellationToken,
}

impl ThroughBook {
    pub fn new(pit: Pit, books: Books) -> Self {
        Self {
            pit,
            books,
            halves: Halves::default(),
            quoting: TaskTracker::new(),
            stop_quoting: CancellationToken::new(),
            stop_listening: CancellationToken::new(),
        }
    }

    fn placement(&self, trade: &Trade) -> Placement {
        let side = if trade.maker.token < trade.taker.token { Side::Buy } else { Side::Sell };
        let makers = self.pit.swap(trade);
        let (base, quote) = side.give_and_get(makers.get, makers.give);
        let price =
            Rate::new(quote.amount.into(), base.amount.into()).expect("both are above zero");
        Placement {
            market: Market { base: base.asset, quote: quote.asset },
            side,
            size: base.amount,
            sells_all: false,
            limit: Limit::Price(price),
            kind: Kind::ImmediateOrCancel,
            is_fill_or_kill: false,
            show: None,
            stop: None,
            lifetime_ms: 60_000,
            fills: None,
            exchange: None,
        }
    }

    fn record(&self, half: Half) {
        let Some((made, taken)) = self.halves.pair(half) else { return };
        let receipt = taken.fill.receipt.clone().expect("it was paired by its receipt");
        let fee = self.pit.rollup.fee_of(&receipt).units().unsigned_abs();
        let ladders = self.books.makers[&made.maker].ladders.lock();
        self.pit.events.send(match taken.judge(&made, ladders.get(&taken.market), fee) {
            Ok(trade) => Event::Filled { trade, receipt, is_last: taken.is_last },
            Err(promise) => Event::Broken(promise.into()),
        });
    }

    async fn end_orders(&self) {
        let Books { arena, brokerage, .. } = &self.books;
        let sweep = Wish::Sweep { market: None, is_hard: false };
        let owners = arena.makers.clone().chain(arena.bystanders.clone());
        join_all(owners.map(|owner| brokerage.insist(owner, &sweep))).await;
    }
}

impl Venue for ThroughBook {
    fn open(self: &Arc<Self>) {
        let Books { arena, brokerage, makers, .. } = &self.books;
        let per_s = arena.changes_per_s / makers.len() as f64;
        for (&trader, maker) in makers {
            let quoting = maker.clone().quote(
                per_s,
                arena.contest,
                self.pit.events.clone(),
                self.quoting.clone(),
            );
            self.quoting.spawn(self.stop_quoting.clone().run_until_cancelled_owned(quoting));
            let this = self.clone();
            let listening = brokerage.work(trader, move |session| {
                session.until(move |session| {
                    let made = session.fills.drain(..).map(|fill| Made { maker: trader, fill });
                    made.for_each(|made| this.record(Half::Made(made)));
                    this.stop_listening.is_cancelled().then_some(())
                })
            });
            tokio::spawn(async { listening.await.await });
        }
    }

    async fn attempt(
        self: &Arc<Self>,
        _: Turn,
        trade: &mut Trade,
        departure: &mut Departure,
    ) -> Result<Receipt, Reason> {
        let brokerage = &self.books.brokerage;
        let taker = trade.taker.trader;
        let placement @ Placement { market, side, size, .. } = self.placement(trade);
        brokerage.take_room(market)?;
        let placed = Instant::now();
        departure.sent = Some(*departure.asked.get_or_insert(placed - self.pit.events.start));
        let outcome = brokerage.insist(taker, &Wish::Place(placement)).await;
        brokerage.report_moves(&self.pit.events);
        let order = match order_of(outcome, taker, self.pit.swap(trade).get) {
            Ok(order) => order,
            Err(Setback::Short(..)) => return Err(Reason::Overdrawn),
            Err(Setback::Other(reason)) => return Err(reason),
        };
        let take_fills = move |session: &mut Session| {
            Vec::from_iter(session.fills.extract_if(.., |fill| fill.order == Some(order.id)))
        };
        let fills = brokerage.work(taker, take_fills).await;
        if fills.len() != order.traded.fills as usize || order.traded.filled(side) > size {
            self.pit.events.send(Event::Broken(OVERFILLED.into()));
        }
        let last = fills.last().and_then(|fill| fill.receipt.clone());
        for fill in fills {
            let is_last = fill.receipt == last;
            self.record(Half::Taken(Taken { order: *trade, market, side, placed, is_last, fill }));
        }
        last.ok_or(match order.status {
            Status::Ended(Some(cause)) => Reason::Unfilled(cause),
            _ => Reason::Undone,
        })
    }

    async fn close(&self) {
        self.stop_quoting.cancel();
        self.quoting.close();
        let closing = async {
            self.quoting.wait().await;
            self.end_orders().await;
            while !self.halves.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
            self.stop_listening.cancel();
            self.books.brokerage.close().await;
        };
        let has_closed = timeout(PATIENCE, closing).await.is_ok();
        if !self.halves.is_empty() {
            self.pit.events.send(Event::Broken(ONE_SIDED.into()));
        } else if !has_closed {
            self.pit.events.send(Event::Broken(NEVER_ENDED.into()));
        }
        self.books.brokerage.report_moves(&self.pit.events);
    }
}
