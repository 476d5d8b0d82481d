//! Traders who speak to an exchange and the log themselves, so that no wallet can cover up a fault.

mod client;
mod flow;
mod vigil;

use anyhow::Result;
use veil_wallet::Rollup;

pub(crate) use self::flow::Flow;
pub(crate) use self::vigil::Watch;
use crate::cluster::Cluster;
use crate::record::MARKET;

/// The orders are of a few base units, far below a market's default least value.
pub(crate) async fn allow_small_orders(cluster: &Cluster, rollup: &Rollup) -> Result<()> {
    let market = [MARKET.base, MARKET.quote].map(|asset| rollup.symbol(asset)).join("/");
    let least = rollup.decimal(MARKET.quote, 1u64);
    cluster.operate(&["operator", "market", &market, "--least", &least, "--cluster"]).await
}
