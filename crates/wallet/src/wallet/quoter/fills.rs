//! Getting every fill into the record once, and telling of it when it is on disk.
//!
//! The board checks a fill of its own quotes at once. Any other, and any that it cannot check yet,
//! is held until the wallet has found the trade among its own.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::sleep;
use veil_api::exchange::{
    ExchangeClient, ExchangeError, Fill, LimitOrder, OrderId, Rejection, Report,
};
use veil_chain::FINALITY_DEPTH;
use veil_protocol::{Height, Nullifier, Receipt};

use super::calls::Signed;
use super::{News, Quoter, RecordedFill, Shared};
use crate::recovery::off_thread;
use crate::wallet::orders::within;
use crate::wallet::receipts::{in_ms, unix_ms};
use crate::wallet::sync::View;
use crate::wallet::{Notice, OrderTag};
use crate::{Activity, Error, OrderFill, VaultError, Wallet};

/// Each takes a share of the stream's window, which quotes need too.
const FETCHES_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The orders that may have fills which the record lacks.
#[derive(Default)]
pub(super) struct Held {
    /// With the time at which the quoter heard of each, by the note that it spent.
    pub orders: BTreeMap<OrderId, HashMap<Nullifier, u64>>,
    /// Those of `orders` that may have traded while events were missed.
    missed: HashSet<OrderId>,
    /// Every fill from before the stream began is in the record.
    is_caught_up: bool,
    /// When the stream last answered while that was so. No missed fill is older.
    watched_until_ms: u64,
    /// Events have been missed, so any order may have.
    pub is_any: bool,
    /// Quotes whose ends were not heard of. The exchange may have forgotten them and their fills.
    pub unwatched: Vec<Signed>,
}

impl Held {
    pub fn new(unwatched: Vec<Signed>) -> Self {
        Self { unwatched, ..Self::default() }
    }

    /// A new stream has begun, and the events before it are lost.
    pub fn note_gap(&mut self) {
        (self.is_any, self.is_caught_up) = (true, false);
    }

    /// The exchange has answered a question that was asked at `asked_ms`.
    pub fn note_pulse(&mut self, asked_ms: u64) {
        if self.is_caught_up {
            self.watched_until_ms = asked_ms;
        }
    }

    /// When the fill of `claim` happened. `opened_ms` is when its batch opened, which can be minutes earlier.
    fn date(&self, claim: &Claim, opened_ms: Option<u64>, is_linked: bool, now_ms: u64) -> u64 {
        let earliest = match self.heard_ms(claim) {
            Some(heard_ms) => return heard_ms,
            None if claim.is_unwatched => 0,
            // The wallet has seen it at the operator before the exchange's event has come.
            None if self.is_caught_up && is_linked => now_ms,
            None => self.watched_until_ms,
        };
        opened_ms.unwrap_or(now_ms).max(earliest).min(now_ms)
    }

    fn heard_ms(&self, claim: &Claim) -> Option<u64> {
        self.orders.get(&claim.order)?.get(&claim.spent).copied()
    }
}

/// Somebody's word that a trade filled an order.
pub(super) struct Claim {
    pub order: OrderId,
    terms: LimitOrder,
    spent: Nullifier,
    /// If nobody has vouched for it, the note that it must have made.
    successor: Option<Nullifier>,
    receipt: Option<Receipt>,
    is_unwatched: bool,
}

impl Claim {
    fn each_link(Signed { id, terms, notes }: &Signed) -> impl Iterator<Item = Self> {
        notes.iter().enumerate().map(|(link, &spent)| {
            let successor = notes.get(link + 1).copied();
            Self { order: *id, terms: *terms, spent, successor, receipt: None, is_unwatched: true }
        })
    }
}

impl Quoter {
    /// The number of the last fill that has been told of.
    pub fn last_fill(&self) -> u64 {
        *self.shared.told.borrow()
    }

    /// Up to `most` of the fills after number `after`. There are more if it ends before [`Self::last_fill`].
    pub async fn fills(&self, after: u64, most: usize) -> Result<Vec<RecordedFill>, Error> {
        let (mut fills, last) = (Vec::<RecordedFill>::new(), self.last_fill());
        while fills.len() < most && after.saturating_add(fills.len() as u64) < last {
            let from = after + fills.len() as u64;
            let (page, shared) = (self.shared.record.lock().page(from), self.shared.clone());
            let page = off_thread(move || page.read(&shared.vault)).await?.into_iter();
            let wanted = page.filter(|fill| (from + 1..=last).contains(&fill.sequence));
            fills.extend(wanted.take(most - fills.len()));
        }
        Ok(fills)
    }

    /// Whether the exchange is in reach, and every fill that it has reported is in the record.
    pub fn has_every_fill(&self) -> bool {
        let is_told = self.last_fill() == self.shared.record.lock().last();
        let held = self.shared.held.lock();
        is_told
            && self.reach().exchange
            && !held.is_any
            && held.orders.is_empty()
            && held.unwatched.is_empty()
    }
}

impl Shared {
    /// Passes the news on in order. A fill's number must never be given twice, so it waits for the disk.
    pub(super) async fn publish(self: Arc<Self>, mut untold: mpsc::UnboundedReceiver<News>) {
        let mut news = Vec::new();
        while untold.recv_many(&mut news, usize::MAX).await > 0 {
            let fills =
                news.iter().filter_map(|it| if let News::Fill(it) = it { Some(it) } else { None });
            if let Some(last) = fills.map(|fill| fill.sequence).max() {
                while let Err(error) = { self.record.lock().sync() }.await {
                    self.notify(Notice::Behind(error.to_string()));
                    sleep(RETRY_PAUSE).await;
                }
                self.told.send_replace(last);
            }
            news.drain(..).for_each(|news| drop(self.news.send(news)));
        }
    }

    /// Gives the board a fill, and holds it if the board cannot check it.
    pub(super) fn take_fill(&self, fill: Fill) {
        let (order, spent, rollup) = (fill.order, fill.leg.nullifier(), self.rollup());
        // Under the board's lock, so that a quote's fill is told before its end.
        let mut board = self.board.lock();
        let checked = board.fill(&self.seed, &rollup, fill, unix_ms());
        if checked.is_none_or(|fill| self.add_fill(fill).is_err())
            && !self.record.lock().has(&spent)
        {
            self.held.lock().orders.entry(order).or_default().entry(spent).or_insert_with(unix_ms);
            self.look_again.notify_one();
        }
    }

    pub(super) fn add_fill(&self, fill: RecordedFill) -> Result<(), VaultError> {
        let mut record = self.record.lock();
        self.tell(record.add(fill)?.map(|fill| News::Fill(fill.into())));
        Ok(())
    }

    /// Asks the exchange for the fills that the record lacks, and lets go of orders that have none.
    pub(super) async fn fetch_claims(&self) -> Result<Vec<Claim>, Error> {
        let client = self.client()?;
        let is_any = self.held.lock().is_any;
        if is_any {
            let streams = *self.streams.lock();
            // In this order, so that an order which ends meanwhile is in one of them.
            let (mut reports, mut next) = (within(client.orders(false)).await?, Some(OrderId(0)));
            self.hold_unrecorded(&reports);
            while let Some(from) = next {
                (reports, next) = within(client.traded(from)).await?;
                self.hold_unrecorded(&reports);
            }
            let mut held = self.held.lock();
            held.is_any = *self.streams.lock() != streams;
        }
        let held = self.held.lock().orders.clone();
        let fetches = held.into_iter().map(|(order, heard)| self.claims_of(&client, order, heard));
        let (mut fetches, mut claims) =
            (stream::iter(Vec::from_iter(fetches)).buffered(FETCHES_AT_ONCE), Vec::new());
        // Past a silence or a rate limit, the rest wait for the next look.
        while let Some(Ok(fetched)) = fetches.next().await {
            claims.extend(fetched);
        }
        Ok(claims)
    }

    fn hold_unrecorded(&self, reports: &[Report]) {
        let record = self.record.lock();
        for report in reports.iter().filter(|report| report.fills > record.fills_of(report.id)) {
            let mut held = self.held.lock();
            held.orders.entry(report.id).or_default();
            held.missed.insert(report.id);
        }
    }

    async fn claims_of(
        &self,
        client: &ExchangeClient,
        order: OrderId,
        heard: HashMap<Nullifier, u64>,
    ) -> Result<Vec<Claim>, ExchangeError> {
        let fetched =
            within(async { tokio::try_join!(client.order(order), client.fills(order, 0)) });
        let mut claims = match fetched.await {
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => Vec::new(),
            Err(error) => return Err(error),
            Ok((report, fills)) => Vec::from_iter(fills.into_iter().map(|fill| Claim {
                order,
                terms: report.order,
                spent: fill.leg.nullifier(),
                successor: None,
                is_unwatched: false,
                receipt: Some(fill.receipt),
            })),
        };
        claims.retain(|claim| !self.record.lock().has(&claim.spent));
        let mut held = self.held.lock();
        if claims.iter().all(|claim| heard.contains_key(&claim.spent)) {
            held.missed.remove(&order);
        }
        if claims.is_empty() && held.orders.get(&order) == Some(&heard) {
            held.orders.remove(&order);
        }
        Ok(claims)
    }

    /// Adds the fills of the wallet's own orders to `claims`, and records all that it has traded.
    pub(super) async fn record_claims(
        &self,
        wallet: &mut Wallet,
        mut claims: Vec<Claim>,
        view: &View,
    ) -> Result<(), Error> {
        // Last of all, as only the exchange can tell for certain which order on a note has filled.
        let unwatched = {
            let held = self.held.lock();
            let is_due = !held.is_any && held.orders.is_empty() && view.operator.is_ok();
            claims.extend(held.unwatched.iter().filter(|_| is_due).flat_map(Claim::each_link));
            if is_due { held.unwatched.len() } else { 0 }
        };
        let has_fetched = !claims.is_empty();
        for order in &wallet.state.orders {
            let unrecorded = order.fills.iter().filter(|fill| !self.record.lock().has(&fill.spent));
            claims.extend(unrecorded.map(|fill| {
                let (spent, receipt) = (fill.spent, fill.receipt.clone());
                Claim {
                    order: order.id,
                    terms: order.terms,
                    spent,
                    successor: None,
                    receipt,
                    is_unwatched: false,
                }
            }));
        }
        claims.retain(|claim| !self.record.lock().has(&claim.spent));
        let batch = |claim: &Claim| claim.receipt.as_ref().map_or(0, |it| it.promise.batch);
        let Some(earliest) = claims.iter().map(batch).min() else {
            self.end_look(unwatched, view);
            return Ok(());
        };
        let clock = match claims.iter().all(|claim| self.held.lock().heard_ms(claim).is_some()) {
            true => None,
            false => Some(wallet.connection.ledger.clock().await?),
        };
        let block_time = wallet.rollup().genesis().block_time();
        let date = |claim: &Claim, height: Option<Height>| {
            let opened = clock.as_ref().zip(height);
            let opened = opened.and_then(|(it, at)| it.time_of(at + FINALITY_DEPTH, block_time));
            let is_linked = self.reach.borrow().exchange;
            self.held.lock().date(claim, opened.map(in_ms), is_linked, unix_ms())
        };
        let (mut found, mut tags) =
            (wallet.check_claims(claims, earliest, view, date)?, HashMap::new());
        found.sort_by_key(|it| {
            it.fill.receipt.as_ref().map(|it| (it.promise.batch, it.promise.index))
        });
        let times = HashMap::from_iter(found.iter().map(|it| (it.fill.spent, it.unix_ms)));
        for fill in found {
            tags.insert(fill.fill.spent, OrderTag { id: fill.order, market: fill.market });
            let quote = self.board.lock().calls.name_of(fill.order);
            self.add_fill(RecordedFill { quote, ..fill })?;
        }
        self.end_look(unwatched, view);
        if !tags.is_empty() {
            wallet.attribute(&tags);
            wallet.date(&times);
            wallet.save()?;
        }
        if has_fetched && !tags.is_empty() {
            // To let go of their orders.
            self.look_again.notify_one();
        }
        Ok(())
    }

    /// The record has all the trades in `view`, and those of the first `unwatched` quotes.
    fn end_look(&self, unwatched: usize, view: &View) {
        let has_seen_all = self.reach.borrow().exchange && view.operator.is_ok() && !view.is_behind;
        let mut held = self.held.lock();
        held.unwatched.drain(..unwatched);
        held.is_caught_up |= has_seen_all && !held.is_any && held.missed.is_empty();
    }
}

impl Wallet {
    /// Those of `claims` that are trades of the owner's, with the amounts that its notes show.
    fn check_claims(
        &self,
        claims: Vec<Claim>,
        earliest: u64,
        view: &View,
        date: impl Fn(&Claim, Option<Height>) -> u64,
    ) -> Result<Vec<RecordedFill>, Error> {
        let closed = self.closed_since(|entry| entry.batch < Some(earliest))?;
        let settled = closed
            .iter()
            .filter(|it| it.block.is_some())
            .map(|it| (it.event, it.height, it.receipt.as_ref()));
        let receipted = self.state.receipted.iter().filter(|held| !held.disowned);
        let receipted = receipted
            .map(|held| (held.event, Some(held.receipt.promise.height()), Some(&held.receipt)));
        let own: HashMap<_, _> = settled.chain(receipted).map(|it| (it.0.id, it)).collect();
        let legs = own.values().flat_map(|it| it.2).flat_map(|receipt| &receipt.promise.legs);
        let ever_spent: HashSet<_> =
            legs.map(|leg| leg.nullifier).chain(own.keys().copied()).collect();
        let check = |claim: Claim| {
            let (event, height, own_receipt) = own.get(&claim.spent)?;
            let unix_ms = date(&claim, *height);
            let Claim { order, terms, spent, successor, receipt, .. } = claim;
            if successor.is_some_and(|it| !view.holds(&it) && !ever_spent.contains(&it)) {
                return None;
            }
            let Activity::Trade(swap) = event.activity else { return None };
            let is_its = |it: &Receipt| {
                it.promise.legs.iter().any(|leg| leg.nullifier == spent)
                    && self.rollup().verify(it.clone()).is_ok()
            };
            let (size, value) = terms.side.give_and_get(swap.give.amount, swap.get.amount);
            let receipt = receipt.filter(is_its).or_else(|| own_receipt.cloned());
            let fill = OrderFill { size, value, receipt, spent };
            let (LimitOrder { market, side, .. }, fee) = (terms, event.fee);
            ((swap.give.asset, swap.get.asset) == terms.assets()).then_some(RecordedFill {
                sequence: 0,
                unix_ms,
                order,
                quote: None,
                market,
                side,
                fee,
                fill,
            })
        };
        Ok(claims.into_iter().filter_map(check).collect())
    }
}
