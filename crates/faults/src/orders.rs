//! Traders on an exchange, who repeat each request until it is answered, as its manual tells them to.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use veil_api::exchange::{
    self, Event, Events, ExchangeClient, ExchangeError, Kind, LimitOrder, OrderId, Placement, Rate,
    Rejection,
};
use veil_protocol::{Height, SigningKey};
use veil_rpc::NodeUrl;
use veil_wallet::{OwnedNote, Rollup, sign_chain};

use crate::cluster::{Cluster, POLL};
use crate::files::now_ms;
use crate::probes::{Holder, Probes};
use crate::record::{Fill, MARKET, Order};

/// Half of them sell.
const TRADERS: u64 = 12;
const PRICE: u64 = 10;
const SIZE_MAX: u64 = 20;
/// One for each unit, so that an order can fill in pieces of any size.
const LINKS: usize = SIZE_MAX as usize;
const REST_MS_MAX: u64 = 400;

/// The orders are of a few base units, far below a market's default least value.
pub(crate) async fn allow_small_orders(cluster: &Cluster, rollup: &Rollup) -> Result<()> {
    let market = [MARKET.base, MARKET.quote].map(|asset| rollup.symbol(asset)).join("/");
    let least = rollup.decimal(MARKET.quote, 1u64);
    cluster.operate(&["operator", "market", &market, "--least", &least, "--cluster"]).await
}

/// Order flow that crosses all the time, in pieces.
pub(crate) struct Flow<'a> {
    /// Its members.
    pub exchange: Vec<NodeUrl>,
    pub probes: &'a Probes,
    pub patience: Duration,
    pub until: Instant,
    pub orders: &'a Mutex<Vec<Order<String>>>,
}

/// One trader's stream, opened again whenever it breaks.
struct Session<'a> {
    flow: &'a Flow<'a>,
    key: SigningKey,
    stream: Option<(ExchangeClient, Events)>,
    announced: Vec<exchange::Fill>,
}

impl Flow<'_> {
    pub async fn run(&self, seed: u64) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(seed);
        let traders = (0..TRADERS).map(|at| self.trade(at % 2 == 0, rng.random()));
        try_join_all(traders).await.map(drop)
    }

    /// Keeps one order open at a time, and at the end withdraws from the note that its fills led to.
    async fn trade(&self, sells: bool, seed: u64) -> Result<()> {
        let (mut holder, mut rng) = (self.probes.deposit().await?, StdRng::seed_from_u64(seed));
        let key = SigningKey::from_bytes(&rand::random());
        let mut session = Session { flow: self, key, stream: None, announced: Vec::new() };
        while Instant::now() < self.until {
            let (size, margin) = (rng.random_range(1..=SIZE_MAX), rng.random_range(0..2));
            let price = if sells { PRICE - margin } else { PRICE + margin };
            let mut order = Order { owner: holder.owner, sells, size, price, ..Order::default() };
            let rests = rng.random_ratio(3, 4);
            let limit = limit_order(&order, rests, self.probes.expiry().await?);
            let rest = Duration::from_millis(rng.random_range(0..REST_MS_MAX));
            let ending = session.see_through(&mut holder, limit, rest, &mut order);
            let ended = timeout(self.patience, ending).await.context("it never ended").flatten();
            order.trouble = ended.as_ref().err().map(|error| format!("{error:#}"));
            self.orders.lock().push(order);
            if ended.is_err() {
                break;
            }
        }
        self.probes.cash_out(&holder, MARKET.base).await
    }

    fn rollup(&self) -> &Rollup {
        &self.probes.rollup
    }
}

impl Session<'_> {
    /// Places an order, cancels it after `rest`, and follows `holder`'s note through its fills.
    async fn see_through(
        &mut self,
        holder: &mut Holder,
        limit: LimitOrder,
        rest: Duration,
        order: &mut Order<String>,
    ) -> Result<()> {
        let (rollup, id) = (self.flow.rollup(), OrderId(rand::random()));
        let chain = sign_chain(&holder.seed, rollup, &holder.note, limit, LINKS)?;
        let placement = Placement { id, replaces: None, chain };
        let placed = self.ask(async |client| client.place(placement.clone()).await).await;
        placed.context("it could not be placed")?;
        sleep(rest).await;
        let cancelled = self.ask(async |client| client.cancel(id).await).await;
        order.filled = cancelled.context("it could not be cancelled")?.filled;
        let fills = self.ask(async |client| client.fills(id, 0).await).await;
        let fills = fills.context("its fills could not be listed")?;
        order.fills = fills.iter().map(plain).collect();
        let announced = self.announced.drain(..).filter(|fill| fill.order == id);
        order.announced = announced.map(|fill| plain(&fill)).collect();
        for fill in fills {
            let (before, leg) = (&holder.note.balances, (&fill.leg).into());
            let next = OwnedNote::successor(&holder.seed, rollup.chain(), before, &leg);
            holder.note = next.context("a fill does not follow from the one before")?.0;
        }
        Ok(())
    }

    /// Repeats a request until it has a reply, or a rejection that will last.
    async fn ask<T>(
        &mut self,
        request: impl AsyncFn(&ExchangeClient) -> Result<T, ExchangeError>,
    ) -> Result<T, Rejection> {
        loop {
            let Some((client, events)) = &mut self.stream else {
                let (members, chain) = (&self.flow.exchange, self.flow.rollup().chain());
                let url = &members[rand::random_range(0..members.len())];
                sleep(POLL).await;
                self.stream = ExchangeClient::sign_in(url, chain, &self.key).await.ok();
                continue;
            };
            let answer = request(client).await;
            while let Ok(event) = events.try_recv() {
                if let Event::Filled(fill) = event {
                    self.announced.push(*fill);
                }
            }
            use Rejection::{OperatorDown, Overloaded};
            match answer {
                Ok(reply) => return Ok(reply),
                Err(ExchangeError::Unreachable(_)) => self.stream = None,
                Err(ExchangeError::Rejected(OperatorDown | Overloaded)) => sleep(POLL).await,
                Err(ExchangeError::Rejected(rejection)) => return Err(rejection),
            }
        }
    }
}

fn limit_order(order: &Order<String>, rests: bool, expiry: Height) -> LimitOrder {
    LimitOrder {
        market: MARKET,
        side: if order.sells { exchange::Side::Sell } else { exchange::Side::Buy },
        size: order.size,
        price: Rate::new(order.price.into(), 1).expect("the price is not zero"),
        kind: if rests { Kind::GoodTillTime } else { Kind::ImmediateOrCancel },
        expiry,
    }
}

fn plain(fill: &exchange::Fill) -> Fill<String> {
    let exchange::Fill { index, size, value, fee, ref receipt, leg, .. } = *fill;
    let (nullifier, receipt) = (leg.nullifier().0, receipt.to_string());
    Fill { index, size, value, fee: fee.units(), nullifier, receipt, heard_ms: now_ms() }
}
