//! Orders that cross all the time, in pieces.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use veil_market::{Answer, Kind, LimitOrder, OrderFill, OrderId, Rate, Side};
use veil_protocol::Receipt;

use super::client::{Client, FILLS_MAX};
use crate::cluster::Cluster;
use crate::files::now_ms;
use crate::probes::{Holder, Probes};
use crate::record::{Fill, MARKET, Order};

/// Half of them sell.
const TRADERS: u64 = 12;
const PRICE: u64 = 10;
/// An order can fill in pieces of any size.
const SIZE_MAX: u64 = FILLS_MAX as u64;
const REST_MS_MAX: u64 = 400;

pub(crate) struct Flow<'a> {
    pub cluster: &'a Cluster,
    pub probes: &'a Probes,
    pub until: Instant,
    pub orders: &'a Mutex<Vec<Order<String>>>,
}

impl Flow<'_> {
    pub async fn run(&self, seed: u64) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(seed);
        let traders = (0..TRADERS).map(|at| self.trade(at % 2 == 0, rng.random()));
        try_join_all(traders).await.map(drop)
    }

    /// Keeps one order open at a time, and at the end withdraws from the note that its fills led to.
    async fn trade(&self, sells: bool, seed: u64) -> Result<()> {
        let mut client = Client::fund(self.cluster, self.probes).await?;
        let mut rng = StdRng::seed_from_u64(seed);
        while Instant::now() < self.until {
            let size = rng.random_range(1..=SIZE_MAX);
            let margin = rng.random_range(0..2);
            let price = if sells { PRICE - margin } else { PRICE + margin };
            let limit = LimitOrder {
                market: MARKET,
                side: if sells { Side::Sell } else { Side::Buy },
                size,
                price: Rate::new(price.into(), 1).expect("the price is not zero"),
                kind: if rng.random_ratio(3, 4) {
                    Kind::GoodTillTime
                } else {
                    Kind::ImmediateOrCancel
                },
                expiry: self.probes.expiry().await?,
            };
            let rest = Duration::from_millis(rng.random_range(0..REST_MS_MAX));
            let mut order = Order { owner: client.owner, sells, size, price, ..Order::default() };
            let ending = see_through(&mut client, limit, rest, &mut order);
            let ended = timeout(self.cluster.patience(), ending).await;
            let ended = ended.context("it never ended").flatten();
            order.trouble = ended.as_ref().err().map(|error| format!("{error:#}"));
            self.orders.lock().push(order);
            if ended.is_err() {
                break;
            }
        }
        let holder = Holder { owner: client.owner, seed: client.seed, note: client.note };
        self.probes.cash_out(&holder, MARKET.base).await
    }
}

/// Places an order, cancels it after `rest`, and follows the client's note until it is shown unspent.
async fn see_through(
    client: &mut Client<'_>,
    limit: LimitOrder,
    rest: Duration,
    order: &mut Order<String>,
) -> Result<()> {
    let id = OrderId(rand::random());
    let signed_ms = now_ms();
    if let Answer::Declined { .. } = client.place(id, limit).await? {
        order.expired_ms = Some(signed_ms..now_ms());
        ensure!(client.follow().await?.is_none(), "it traded, though it was declined as expired");
        return Ok(());
    }
    sleep(rest).await;
    let row = client.cancel(id).await.row.context("the log has lost its row")?;
    order.filled = row.progress.filled;
    let mut spent = client.note.nullifier();
    while let Some((change, receipt)) = client.follow().await? {
        let (size, value) = limit.side.give_and_get(change.give, change.get);
        order.fills.push(Fill {
            index: order.fills.len() as u32,
            size,
            value,
            fee: change.fee.units(),
            nullifier: std::mem::replace(&mut spent, client.note.nullifier()).0,
            receipt: receipt.to_string(),
            heard_ms: now_ms(),
        });
    }
    let announced = client.announced.drain(..).filter(|(fill, _)| fill.id == id);
    order.announced =
        announced.map(|(fill, receipt)| plain(&fill, &receipt, &order.fills)).collect();
    ensure!(
        client.note.note().commitment() == row.progress.note,
        "its note moved on after its end"
    );
    Ok(())
}

/// An exchange announces an order's totals, so this takes those of the earlier `listed` fills away.
fn plain(fill: &OrderFill, receipt: &Receipt, listed: &[Fill<String>]) -> Fill<String> {
    let index = fill.after.fills.saturating_sub(1);
    let earlier = || listed.iter().take(index as usize);
    Fill {
        index,
        size: fill.after.filled.saturating_sub(earlier().map(|fill| fill.size).sum()),
        value: fill.after.value.saturating_sub(earlier().map(|fill| fill.value).sum()),
        fee: fill.after.fees as i64 - earlier().map(|fill| fill.fee).sum::<i64>(),
        nullifier: fill.leg.nullifier().0,
        receipt: receipt.to_string(),
        heard_ms: now_ms(),
    }
}
