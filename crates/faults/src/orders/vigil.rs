//! One order that rests through the whole storm, and that its owner resumes after a break.

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use veil_market::{Answer, Cause, Era, Kind, LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::{Asset, Height};

use super::client::Client;
use crate::cluster::{Cluster, POLL};
use crate::files::now_ms;
use crate::probes::Probes;
use crate::record::{Found, Vigil};

/// No other order is in it.
const MARKET: Market = Market { base: Asset(1), quote: Asset::FEE };
const RESTING: OrderId = OrderId(1);
/// Enough for the market's default least value.
const PRICE: u128 = 100_000;
const EXPIRY: Height = 10_000;
/// So many reads outlast the second that a member which has just started waits before it matches.
const LOOKS: u32 = 40;

pub(crate) struct Watch<'a> {
    cluster: &'a Cluster,
    maker: Client<'a>,
    visitor: Client<'a>,
    era: Era,
    rested_ms: u64,
}

impl<'a> Watch<'a> {
    /// Returns once the order rests.
    pub async fn begin(cluster: &'a Cluster, probes: &Probes) -> Result<Self> {
        let (mut maker, visitor) =
            tokio::try_join!(Client::fund(cluster, probes), Client::fund(cluster, probes))?;
        let era = maker.listing().await.moment.era;
        maker.place(RESTING, order(Side::Sell)).await?;
        Ok(Self { cluster, maker, visitor, era, rested_ms: now_ms() })
    }

    /// Looks for the order before and after it is resumed, which only a break calls for.
    pub async fn end(mut self) -> Result<Vigil> {
        let patience = self.cluster.patience();
        let looking = async {
            let before = self.look().await?;
            let had_break = self.maker.listing().await.moment.era != self.era;
            if had_break {
                self.maker.resume(RESTING).await;
            }
            let resumed_ms = had_break.then(now_ms);
            Ok(Vigil {
                rested_ms: self.rested_ms,
                majority_lost_ms: self.cluster.majority_lost_ms(),
                before,
                resumed_ms,
                after: self.look().await?,
            })
        };
        timeout(patience, looking).await.context("orders were never taken after the storm")?
    }

    /// The visitor's order only rests, and so shows whether the order is on the book without a trade.
    async fn look(&mut self) -> Result<Found> {
        let id = OrderId(rand::random());
        self.visitor.place(id, order(Side::Buy)).await?;
        let mut is_on_book = false;
        for _ in 0..LOOKS {
            if let Answer::Ended(ended) = self.visitor.read(id).await {
                is_on_book = ended.cause == Cause::WouldTake;
                break;
            }
            sleep(POLL).await;
        }
        self.visitor.cancel(id).await;
        Ok(match self.maker.read(RESTING).await {
            Answer::Open(row) => {
                Found { is_open: true, is_suspended: row.is_suspended, is_on_book }
            }
            _ => Found { is_open: false, is_suspended: false, is_on_book },
        })
    }
}

fn order(side: Side) -> LimitOrder {
    let price = Rate::new(PRICE, 1).expect("the price is not zero");
    LimitOrder { market: MARKET, side, size: 1, price, kind: Kind::PostOnly, expiry: EXPIRY }
}
