//! Getting every fill into the record once, and telling of it when it is on disk.
//!
//! The board checks a fill of its own quotes at once. Any other, and any that it cannot check yet,
//! is held until the wallet has found the trade among its own.

use std::collections::{HashMap, HashSet};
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

use super::held::Claim;
use super::{News, Quoter, RecordedFill, Shared};
use crate::recovery::off_thread;
use crate::wallet::orders::{FETCHES_AT_ONCE, within};
use crate::wallet::receipts::{in_ms, unix_ms};
use crate::wallet::view::View;
use crate::wallet::{Notice, OrderTag};
use crate::{Activity, Error, OrderFill, Rollup, VaultError, Wallet};

/// A quoter that runs has an answer twice a second.
const PULSE_AGE_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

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

    /// Gives the board a fill, and holds it if the board cannot check it or it has no time.
    pub(super) fn take_fill(&self, fill: Fill, unix_ms: Option<u64>) {
        let (order, spent, rollup) = (fill.order, fill.leg.nullifier(), self.rollup());
        // Only the wallet can vouch for a receipt that the final batches have passed.
        let is_recorded = self.record.lock().has(&spent);
        let verify = if is_recorded { Rollup::verify } else { Rollup::verify_unsettled };
        let receipt = verify(&rollup, fill.receipt.clone()).ok();
        let fill = (receipt.filter(|_| is_recorded || unix_ms.is_some()), fill);
        // Under the board's lock, so that a quote's fill is told before its end.
        let mut board = self.board.lock();
        let checked = board.fill(&self.seed, &rollup, fill, unix_ms.unwrap_or(0));
        if checked.is_none_or(|fill| self.add_fill(fill).is_err())
            && !self.record.lock().has(&spent)
        {
            self.held.lock().hold(order, spent, unix_ms);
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
        let fetched = within(async {
            tokio::try_join!(
                client.order(order),
                client.fills(order, 0),
                client.fill_times(order, 0)
            )
        });
        let mut claims = match fetched.await {
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => Vec::new(),
            Err(error) => return Err(error),
            Ok((report, fills, times)) => Vec::from_iter(fills.into_iter().map(|fill| Claim {
                order,
                terms: report.order,
                spent: fill.leg.nullifier(),
                successor: None,
                is_unwatched: false,
                unix_ms: times.get(fill.index as usize).copied().and_then(believed),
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
        let fetched = claims.len();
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
        claims.retain(|claim| !self.record.lock().has(&claim.spent));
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
        let date = |claim: &Claim, height: Option<Height>| {
            let opened = clock.as_ref().zip(height);
            let opened = opened.and_then(|(it, at)| it.time_of(at + FINALITY_DEPTH, block_time));
            let time = self.held.lock().date(claim, opened.map(in_ms), is_linked, unix_ms());
            // The history can do without a time, but the record cannot.
            time.map_or_else(unix_ms, |time| *times.entry(claim.spent).or_insert(time))
        };
        let (mut found, mut tags) =
            (wallet.check_claims(claims, earliest, view, date)?, HashMap::new());
        found.sort_by_key(|it| {
            it.fill.receipt.as_ref().map(|it| (it.promise.batch, it.promise.index))
        });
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

impl Wallet {
    /// Those of `claims` that are trades of the owner's, with the amounts that its notes show.
    fn check_claims(
        &self,
        claims: Vec<Claim>,
        earliest: u64,
        view: &View,
        mut date: impl FnMut(&Claim, Option<Height>) -> u64,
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
            let Claim { order, terms, spent, successor, .. } = claim;
            if successor.is_some_and(|it| !view.holds(&it) && !ever_spent.contains(&it)) {
                return None;
            }
            let Activity::Trade(swap) = event.activity else { return None };
            let is_its = |it: &Receipt| {
                it.promise.legs.iter().any(|leg| leg.nullifier == spent)
                    && self.rollup().verify(it.clone()).is_ok()
            };
            let (size, value) = terms.side.give_and_get(swap.give.amount, swap.get.amount);
            let (unix_ms, receipt) = (date(&claim, *height), claim.receipt);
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
                leg: None,
            })
        };
        Ok(claims.into_iter().filter_map(check).collect())
    }
}

/// The exchange's word for when a fill was made, unless it has none. Its clock may be ahead.
fn believed(time: u64) -> Option<u64> {
    (time > 0).then(|| time.min(unix_ms()))
}
