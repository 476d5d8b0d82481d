//! Open-loop traffic for one exchange: quotes that are placed and cancelled, and takers that fill.
//!
//! Everything is in one market, and every taker meets the same best order, which is the hardest case
//! for an exchange. Each wait is timed from when the order was due, so signing counts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use veil_api::exchange::{
    Event, Events, ExchangeClient, ExchangeError, Fill, Kind, LINKS_MAX, LimitOrder, Market,
    OrderId, Placement, Rate, Report, Side,
};
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_protocol::{Height, Seed};
use veil_rpc::NodeUrl;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup, sign_chain};

use crate::funding::{Deposits, Funder};
use crate::report::Waits;
use crate::tokens::Tokens;
use crate::workload::Funding;
use crate::{DEFAULT_PATIENCE, Error, Percentiles, Progress};

/// In this time each quoting note is placed and cancelled once, and each taker trades once.
const PERIOD: Duration = Duration::from_secs(1);
const QUOTE_LINKS: usize = 4;
const QUOTERS_A_STREAM: usize = 512;
const MAKER_FILLS: u64 = LINKS_MAX as u64;
const PRICE: u64 = 1000;
const FUNDS: u64 = 1 << 40;
const PATIENCE: Duration = Duration::from_secs(30);

/// Where to send how much.
#[derive(Clone, Debug)]
pub struct Options {
    pub ledgers: Vec<NodeUrl>,
    pub gateways: Vec<NodeUrl>,
    /// The members of one exchange.
    pub exchange: Vec<NodeUrl>,
    /// Placements and cancels of quotes each second, half of each. The takers' orders come on top.
    pub rate: u32,
    /// Fills each second.
    pub fills: u32,
    pub seconds: u32,
}

/// What was measured. A request that failed counts as an endless wait.
#[derive(Serialize)]
pub struct Summary {
    pub placements_and_cancels_per_s: f64,
    pub fills_per_s: f64,
    /// Requests that were rejected, or had no answer or the wrong one.
    pub failed: u64,
    pub first_failure: Option<String>,
    pub order_to_receipt_ms: Percentiles,
    pub place_or_cancel_ms: Percentiles,
}

struct Bench {
    rollup: Rollup,
    market: Market,
    expiry: Height,
    quotes: Mutex<Waits>,
    receipts: Mutex<Waits>,
    first_failure: Mutex<Option<String>>,
}

/// One note, and the stream that its orders go through.
struct Trader {
    bench: Arc<Bench>,
    client: ExchangeClient,
    seed: Seed,
    note: OwnedNote,
}

/// Funds new traders, and sends their orders. It uses the market T0/T1, which must be empty.
pub async fn run(options: &Options, progress: &watch::Sender<Progress>) -> Result<Summary, Error> {
    let (length, fills) = (Duration::from_secs(options.seconds.into()), u64::from(options.fills));
    let quoters = options.rate.div_ceil(2) as usize;
    let takes = fills * u64::from(options.seconds);
    let makers = takes.div_ceil(MAKER_FILLS) as usize;
    let (bench, mut purses) = fund(options, quoters + makers + fills as usize, progress).await?;

    let mut resting = Vec::new();
    for purse in purses.drain(..makers) {
        let maker = Trader::new(&bench, bench.sign_in(options).await?.0, &purse);
        let order = bench.order(Side::Sell, MAKER_FILLS, PRICE, Kind::GoodTillTime);
        resting.push((maker.place(order, LINKS_MAX).await?.id, maker.client));
    }
    let mut quoting = Vec::new();
    for group in purses.drain(..quoters).as_slice().chunks(QUOTERS_A_STREAM) {
        let client = bench.sign_in(options).await?.0;
        quoting.extend(group.iter().map(|purse| Trader::new(&bench, client.clone(), purse)));
    }
    let (client, events) = bench.sign_in(options).await?;
    let fills_by_order = Fills::follow(events);

    let (start, mut tasks) = (Instant::now() + PERIOD, JoinSet::new());
    let due = |offset: f64| {
        let times = (0..).map(move |round| PERIOD * round + PERIOD.mul_f64(offset));
        times.take_while(move |time| *time < length).map(move |time| start + time)
    };
    let mut quotes = 0;
    for (index, quoter) in quoting.into_iter().enumerate() {
        let times = due(index as f64 / quoters as f64);
        quotes += 2 * times.clone().count() as u64;
        tasks.spawn(quoter.quote(times, index as u64));
    }
    for (index, purse) in purses.iter().enumerate() {
        let times = due(index as f64 / fills as f64);
        tasks.spawn(Trader::new(&bench, client.clone(), purse).take(times, fills_by_order.clone()));
    }
    let _ = timeout(length + PATIENCE, tasks.join_all()).await;
    // The last quotes are cancelled half a period after the end.
    let elapsed = start.elapsed().saturating_sub(PERIOD / 2).max(length);
    let summary = bench.summary(quotes, takes, elapsed);
    for (order, client) in resting {
        client.cancel(order).await?;
    }
    Ok(summary)
}

async fn fund(
    options: &Options,
    traders: usize,
    progress: &watch::Sender<Progress>,
) -> Result<(Arc<Bench>, Vec<Purse>), Error> {
    let ledger = LedgerClient::new(&options.ledgers, None)?;
    let gateway = GatewayClient::new(&options.gateways)?;
    let rollup = Rollup::fetch(&ledger).await?;
    let tokens = Tokens::find(&rollup, 2)?;
    let phrases: Vec<_> = (0..traders).into_par_iter().map(|_| Phrase::generate()).collect();
    let both = |trader| [0, 1].map(|token| Funding { trader, token, amount: FUNDS });
    let funding: Vec<_> = (0..traders as u32).flat_map(both).collect();
    let (block_time, patience) = (rollup.genesis().block_time(), DEFAULT_PATIENCE);
    let funder = Funder { ledger: &ledger, gateway: &gateway, block_time, patience, progress };
    let purses = funder.fund(Deposits::sign(&rollup, &tokens, &phrases, &funding)).await?;

    let lifetime = Duration::from_secs(options.seconds.into()) + 4 * PATIENCE;
    let bench = Bench {
        market: Market { base: tokens.asset(0), quote: tokens.asset(1) },
        expiry: rollup.expiry(ledger.status().await?.finalized.height, lifetime),
        rollup,
        quotes: Waits::new().into(),
        receipts: Waits::new().into(),
        first_failure: Mutex::default(),
    };
    Ok((bench.into(), purses))
}

impl Bench {
    async fn sign_in(&self, options: &Options) -> Result<(ExchangeClient, Events), ExchangeError> {
        let seed = Seed::from_entropy(&rand::random::<[u8; 32]>());
        ExchangeClient::connect(&options.exchange, &self.rollup.charter(), &seed, &[]).await
    }

    fn order(&self, side: Side, size: u64, price: u64, kind: Kind) -> LimitOrder {
        let price = Rate::new(price.into(), 1).expect("the price is not zero");
        LimitOrder { market: self.market, side, size, price, kind, expiry: self.expiry }
    }

    fn record(&self, waits: &Mutex<Waits>, due: Instant, result: Result<(), String>) {
        match result {
            Ok(()) => waits.lock().add(due.elapsed()),
            Err(cause) => drop(self.first_failure.lock().get_or_insert(cause)),
        }
    }

    fn summary(&self, quotes: u64, takes: u64, elapsed: Duration) -> Summary {
        let (quoted, filled) = (self.quotes.lock(), self.receipts.lock());
        let millisecond = Duration::from_millis(1);
        Summary {
            placements_and_cancels_per_s: quoted.count() as f64 / elapsed.as_secs_f64(),
            fills_per_s: filled.count() as f64 / elapsed.as_secs_f64(),
            failed: quotes + takes - quoted.count() - filled.count(),
            first_failure: self.first_failure.lock().clone(),
            order_to_receipt_ms: filled.percentiles_among(takes, millisecond),
            place_or_cancel_ms: quoted.percentiles_among(quotes, millisecond),
        }
    }
}

impl Trader {
    fn new(bench: &Arc<Bench>, client: ExchangeClient, purse: &Purse) -> Self {
        let (seed, note) = (purse.seed().clone(), purse.notes()[0].clone());
        Self { bench: bench.clone(), client, seed, note }
    }

    async fn place(&self, order: LimitOrder, links: usize) -> Result<Report, ExchangeError> {
        let chain = sign_chain(&self.seed, &self.bench.rollup, &self.note, order, links)
            .expect("the funds cover any run");
        self.client.place(Placement { id: OrderId(rand::random()), replaces: None, chain }).await
    }

    /// Places a quote behind the best price at each of `times`, and cancels it half a period later.
    async fn quote(self, times: impl Iterator<Item = Instant>, number: u64) {
        let (bench, away) = (&self.bench, 1 + number / 2 % 100);
        let (side, price) = if number.is_multiple_of(2) {
            (Side::Buy, PRICE - away)
        } else {
            (Side::Sell, PRICE + away)
        };
        for due in times {
            sleep_until(due).await;
            let placed =
                self.place(bench.order(side, 10, price, Kind::PostOnly), QUOTE_LINKS).await;
            let ending = placed.as_ref().map_err(ToString::to_string).map(|it| it.ending.as_ref());
            let rests = ending.and_then(|ending| ending.map_or(Ok(()), |it| Err(it.to_string())));
            bench.record(&bench.quotes, due, rests);
            if let Ok(Report { id, .. }) = placed {
                let due = due + PERIOD / 2;
                sleep_until(due).await;
                let cancelled = self.client.cancel(id).await;
                bench.record(&bench.quotes, due, cancelled.map(drop).map_err(|it| it.to_string()));
            }
        }
    }

    async fn take(mut self, times: impl Iterator<Item = Instant>, fills: Fills) {
        for due in times {
            sleep_until(due).await;
            let result = self.take_one(&fills).await;
            self.bench.record(&self.bench.receipts, due, result);
        }
    }

    /// Buys one unit, checks the receipt, and moves on to the note that it promises.
    async fn take_one(&mut self, fills: &Fills) -> Result<(), String> {
        let order = self.bench.order(Side::Buy, 1, PRICE, Kind::ImmediateOrCancel);
        let report = self.place(order, 1).await.map_err(|error| error.to_string())?;
        let unfilled = || report.ending.as_ref().map(ToString::to_string).unwrap_or_default();
        let mut fill = fills.take(report.id);
        if fill.is_none() && report.fills > 0 {
            // Its event went down with a leader.
            fill = self.client.fills(report.id, 0).await.map_err(|it| it.to_string())?.pop();
        }
        let fill = fill.ok_or_else(unfilled)?;
        let rollup = &self.bench.rollup;
        let receipt = rollup.verify(fill.receipt).map_err(|error| error.to_string())?;
        let next = OwnedNote::successor(
            &self.seed,
            rollup.chain(),
            &self.note.balances,
            &(&fill.leg).into(),
        );
        let (note, _) = next
            .filter(|_| receipt.promises(&self.note.nullifier(), &fill.leg.commitment))
            .filter(|(_, change)| (change.give, change.get) == (PRICE, 1))
            .ok_or("a receipt is not for the trade that was ordered")?;
        self.note = note;
        Ok(())
    }
}

/// The takers' fills. Each is in the stream before the answer to its order.
#[derive(Clone)]
struct Fills(Arc<Mutex<(Events, BTreeMap<OrderId, Fill>)>>);

impl Fills {
    fn follow(events: Events) -> Self {
        Self(Arc::new(Mutex::new((events, Default::default()))))
    }

    fn take(&self, order: OrderId) -> Option<Fill> {
        let (events, unclaimed) = &mut *self.0.lock();
        while let Ok(event) = events.try_recv() {
            if let Event::Filled(fill) = event {
                unclaimed.insert(fill.order, *fill);
            }
        }
        unclaimed.remove(&order)
    }
}
