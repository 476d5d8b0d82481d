//! Getting every fill into the record once, and telling of it when it is on disk.
//!
//! The board checks a fill of its own quotes at once. Any other, and any that it cannot check yet,
//! is held until the wallet has found the trade among its own.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use veil_api::exchange::{
    ExchangeClient, ExchangeError, Fill, LimitOrder, OrderId, Rejection, Report,
};
use veil_chain::FINALITY_DEPTH;
use veil_protocol::{Height, Nullifier};

use super::held::Claim;
use super::record::Page;
use super::trades::Trades;
use super::{News, Quoter, RecordedFill, Shared};
use crate::recovery::off_thread;
use crate::wallet::orders::{FETCHES_AT_ONCE, within};
use crate::wallet::receipts::{in_ms, unix_ms};
use crate::wallet::view::View;
use crate::wallet::{Notice, OrderTag};
use crate::{Error, OrderFill, Rollup, VaultError, Wallet};

/// A quoter that runs has an answer twice a second.
const PULSE_AGE_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A ledger that hangs must not hold the news up for long.
const LEDGER_PATIENCE: Duration = Duration::from_millis(500);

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
            let page = self.shared.page_after(from).await?.into_iter();
            let wanted = page.filter(|fill| (from + 1..=last).contains(&fill.sequence));
            fills.extend(wanted.take(most - fills.len()));
        }
        Ok(fills)
    }

    /// Gives a quoter that was frozen the time to take in what it has missed. Returns whether it has.
    pub async fn catch_up(&self) -> bool {
        let until = Instant::now() + PULSE_AGE_MAX;
        while self.shared.was_away() && self.reach().exchange && Instant::now() < until {
            sleep(PULSE_AGE_MAX / 100).await;
        }
        !self.shared.was_away() && self.reach().exchange
    }

    /// Whether every exchange is in reach, and every fill that they have reported is in the record.
    pub fn has_every_fill(&self) -> bool {
        let is_told = self.last_fill() == self.shared.record.lock().last();
        let is_in_reach = self.reach().exchange;
        let has_others = self.shared.other_clients().iter().all(Result::is_ok);
        let (record, held) = (self.shared.record.lock(), self.shared.held.lock());
        is_told
            && has_others
            && is_in_reach
            && held.is_caught_up
            && held.orders.is_empty()
            && held.unwatched.is_empty()
            && held.unclaimed.keys().all(|spent| record.has(spent, None))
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

    /// Some fills, among them the one after number `after`.
    pub(super) async fn page_after(
        self: &Arc<Self>,
        after: u64,
    ) -> Result<Vec<RecordedFill>, VaultError> {
        let (page, shared) = (self.record.lock().page(after), self.clone());
        if let Page::PutAway { .. } = page {
            { self.record.lock().written() }.await?;
        }
        off_thread(move || page.read(&shared.vault)).await
    }

    /// Whether the quoter has been frozen or cut off, so that what it hears now may be old.
    fn was_away(&self) -> bool {
        self.last_pulse.lock().elapsed() > PULSE_AGE_MAX
    }

    /// When each of `fills`, which follow one another, was made, if that is known.
    pub(super) async fn times_of(
        &self,
        client: &ExchangeClient,
        fills: &[Fill],
    ) -> Vec<Option<u64>> {
        let Some(first) = fills.first().filter(|_| self.was_away()) else {
            return vec![Some(unix_ms()); fills.len()];
        };
        let times = within(client.fill_times(first.order, first.index)).await.unwrap_or_default();
        (0..fills.len()).map(|at| believed(*times.get(at)?)).collect()
    }

    /// Whether the ledger has made `height` final, as it has that of every true receipt. One that does
    /// not answer cannot say, and a false height can be challenged later as well.
    async fn may_be_final(&self, height: Height) -> bool {
        let believed = *self.believed_height.lock();
        if height <= believed.max(self.terms.borrow().height) || !self.reach.borrow().ledger {
            return true;
        }
        let ledger = self.terms.borrow().connection.ledger.clone();
        let status = timeout(LEDGER_PATIENCE, ledger.status()).await.ok().and_then(Result::ok);
        let believed = status.map_or(height, |status| status.finalized.height);
        *self.believed_height.lock() = believed;
        height <= believed
    }

    /// Gives the board a fill, and holds it if the board cannot check it or it has no time.
    pub(super) async fn take_fill(&self, fill: Fill, unix_ms: Option<u64>) {
        let is_timely = self.may_be_final(fill.receipt.promise.height()).await;
        let (order, spent, rollup) = (fill.order, fill.leg.nullifier(), self.rollup());
        // Only the wallet can vouch for a receipt that the final batches have passed.
        let told = fill.receipt.clone();
        let is_recorded = self.record.lock().has(&spent, Some(&told));
        let verify = if is_recorded { Rollup::verify } else { Rollup::verify_unsettled };
        let receipt = verify(&rollup, fill.receipt.clone()).ok();
        let fill = (receipt.filter(|_| is_recorded || (is_timely && unix_ms.is_some())), fill);
        // Under the board's lock, so that a quote's fill is told before its end.
        let mut board = self.board.lock();
        let checked = board.fill(&self.seed, &rollup, fill, unix_ms.unwrap_or(0));
        let _ = checked.map(|fill| self.add_fill(fill));
        if !self.record.lock().has(&spent, Some(&told)) {
            self.held.lock().hold(order, spent, unix_ms);
            self.look_again.notify_one();
        }
    }

    pub(super) fn add_fill(&self, fill: RecordedFill) -> Result<(), VaultError> {
        let mut record = self.record.lock();
        self.tell(record.add(fill)?.map(|fill| News::Fill(fill.into())));
        Ok(())
    }

    /// Asks the exchanges for the fills that the record lacks, and lets go of orders that have none.
    pub(super) async fn fetch_claims(&self) -> Result<Vec<Claim>, Error> {
        // An exchange that is out of reach is asked about everything once it is back.
        let streams = *self.streams.lock();
        let others = self.other_clients().into_iter().flatten();
        let clients = Vec::from_iter([self.client()?].into_iter().chain(others));
        let is_any = self.held.lock().is_any;
        if is_any {
            for client in &clients {
                // In this order, so that an order which ends meanwhile is in one of them.
                let (mut reports, mut next) =
                    (within(client.orders(false)).await?, Some(OrderId(0)));
                self.hold_unrecorded(&reports);
                while let Some(from) = next {
                    (reports, next) = within(client.traded(from)).await?;
                    self.hold_unrecorded(&reports);
                }
            }
            let mut held = self.held.lock();
            held.is_any = *self.streams.lock() != streams;
        }
        let held = self.held.lock().orders.clone();
        let fetches = held.into_iter().map(|(order, heard)| self.claims_of(&clients, order, heard));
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
        clients: &[ExchangeClient],
        order: OrderId,
        heard: HashMap<Nullifier, u64>,
    ) -> Result<Vec<Claim>, ExchangeError> {
        let mut claims = Vec::new();
        for client in clients {
            match Claim::fetch(client, order).await {
                Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => continue,
                fetched => claims = fetched?,
            }
            break;
        }
        claims.retain(|claim| !self.is_recorded(claim));
        let mut held = self.held.lock();
        claims.retain(|claim| !held.dismissed.contains(&(order, claim.spent)));
        if claims.iter().all(|claim| heard.contains_key(&claim.spent)) {
            held.missed.remove(&order);
        }
        if claims.is_empty() && held.orders.get(&order) == Some(&heard) {
            held.orders.remove(&order);
        }
        Ok(claims)
    }

    fn is_recorded(&self, claim: &Claim) -> bool {
        self.record.lock().has(&claim.spent, claim.receipt.as_ref())
    }

    /// Adds the fills of the wallet's own orders to `claims`, and records all that it has traded.
    pub(super) async fn record_claims(
        self: &Arc<Self>,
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
        let fetched = claims.len();
        for order in &wallet.state.orders {
            let unrecorded = order
                .fills
                .iter()
                .filter(|fill| !self.record.lock().has(&fill.spent, fill.receipt.as_ref()));
            claims.extend(unrecorded.map(|fill| {
                let (spent, receipt) = (fill.spent, fill.receipt.clone());
                Claim {
                    order: order.id,
                    terms: order.terms,
                    spent,
                    successor: None,
                    amounts: None,
                    receipt,
                    is_unwatched: false,
                    unix_ms: None,
                }
            }));
        }
        // The wallet's own finds wait for the exchange, if that may yet say when they were made.
        let is_linked = self.reach.borrow().exchange && !self.was_away();
        let vouched: HashSet<_> = claims[..fetched].iter().map(|claim| claim.spent).collect();
        claims.retain(|claim| {
            vouched.contains(&claim.spent) || self.held.lock().can_date(claim, is_linked)
        });
        claims.retain(|claim| !self.is_recorded(claim));
        let batch = |claim: &Claim| claim.receipt.as_ref().map_or(0, |it| it.promise.batch);
        let Some(earliest) = claims.iter().map(batch).min() else {
            self.end_look(unwatched, view);
            return Ok(());
        };
        let clock = match claims.iter().all(|claim| self.held.lock().known_ms(claim).is_some()) {
            true => None,
            false => Some(wallet.connection.ledger.clock().await?),
        };
        let block_time = wallet.rollup().genesis().block_time();
        let mut times = HashMap::new();
        let mut date = |claim: &Claim, height: Option<Height>| {
            let opened = clock.as_ref().zip(height);
            let opened = opened.and_then(|(it, at)| it.time_of(at + FINALITY_DEPTH, block_time));
            let time = self.held.lock().date(claim, opened.map(in_ms), is_linked, unix_ms());
            // The history can do without a time, but the record cannot.
            time.map_or_else(unix_ms, |time| *times.entry(claim.spent).or_insert(time))
        };
        let (trades, mut found, mut tags) =
            (wallet.trades_since(earliest)?, Vec::new(), HashMap::new());
        for claim in claims {
            match claim.check(wallet.rollup(), (&trades, view), &mut date) {
                Some(fill) => found.push(fill),
                None if claim.receipt.is_some_and(|it| wallet.can_judge(view, &it.promise)) => {
                    let is_new = self.held.lock().dismissed.insert((claim.order, claim.spent));
                    // To let go of its order.
                    is_new.then(|| self.look_again.notify_one());
                }
                None => {}
            }
        }
        found.sort_by_key(|it| {
            it.fill.receipt.as_ref().map(|it| (it.promise.batch, it.promise.index))
        });
        for fill in found {
            tags.extend(
                fill.order.map(|id| (fill.fill.spent, OrderTag { id, market: fill.market })),
            );
            let rival = self.record.lock().rival(&fill.fill.spent, fill.fill.receipt.as_ref());
            if let Some(rival) = rival {
                self.void(rival).await?;
            }
            let quote = fill.order.and_then(|order| self.board.lock().calls.name_of(order));
            self.add_fill(RecordedFill { quote, ..fill })?;
        }
        self.end_look(unwatched, view);
        if !tags.is_empty() {
            wallet.attribute(&tags);
            wallet.date_as_recorded(&times);
            wallet.save()?;
        }
        if fetched > 0 && !tags.is_empty() {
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

impl Claim {
    async fn fetch(client: &ExchangeClient, order: OrderId) -> Result<Vec<Self>, ExchangeError> {
        let (report, fills, times) = within(async {
            tokio::try_join!(
                client.order(order),
                client.fills(order, 0),
                client.fill_times(order, 0)
            )
        })
        .await?;
        let claim = |fill: Fill| Self {
            order,
            terms: report.order,
            spent: fill.leg.nullifier(),
            successor: None,
            amounts: Some((fill.size, fill.value)),
            is_unwatched: false,
            unix_ms: times.get(fill.index as usize).copied().and_then(believed),
            receipt: Some(fill.receipt),
        };
        Ok(fills.into_iter().map(claim).collect())
    }

    /// The fill, with the amounts that the owner's notes show, if it is a trade of the owner's.
    fn check(
        &self,
        rollup: &Rollup,
        (trades, view): (&Trades, &View),
        date: impl FnOnce(&Self, Option<Height>) -> u64,
    ) -> Option<RecordedFill> {
        let Self { order, terms, spent, successor, .. } = *self;
        let (trade, LimitOrder { market, side, .. }) = (trades.of(&spent)?, terms);
        let (size, value) = trade.amounts(side);
        let has_amounts = self.amounts.is_none_or(|it| it == (size, value));
        let receipt = self.receipt.clone().filter(|it| {
            it.promise.legs.iter().any(|leg| leg.nullifier == spent)
                && rollup.verify(it.clone()).is_ok()
        });
        let is_it = successor.is_none_or(|it| view.holds(&it) || trades.has_spent(&it))
            && receipt.as_ref().is_none_or(|it| trade.keeps(&it.promise).unwrap_or(has_amounts))
            && (trade.swap.give.asset, trade.swap.get.asset) == terms.assets();
        is_it.then(|| RecordedFill {
            sequence: 0,
            unix_ms: date(self, trade.height),
            order: Some(order),
            quote: None,
            market,
            side,
            fee: trade.fee,
            fill: OrderFill { size, value, receipt: receipt.or(trade.receipt.clone()), spent },
            leg: None,
            voids: None,
        })
    }
}

/// The exchange's word for when a fill was made, unless it has none. Its clock may be ahead.
fn believed(time: u64) -> Option<u64> {
    (time > 0).then(|| time.min(unix_ms()))
}
