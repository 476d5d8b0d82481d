//! Stands in for an exchange and its traders, so as to time the sequencers alone.
//!
//!     order_log trade CLUSTER MEMBER RESTING_ORDERS SECONDS RATE...
//!
//! The exchange's own members must be stopped. `benches/order-log.sh` sets that up. Each fill comes with
//! one immediate order and 0.7 replacements, which are all signed before their run begins.

mod dealer;
mod member;
mod settling;

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use veil::cluster::ClusterDir;
use veil::node::NodeConfig;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::{LedgerClient, Until};
use veil_api::orders::OrdersClient;
use veil_market::{Command, ExchangeId};
use veil_rpc::Role;

use self::dealer::Dealer;
use self::member::Member;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each signs on a thread of its own.
const DEALERS: usize = 4;

#[derive(Parser)]
enum Part {
    Trade(Options),
    Settle { config: std::path::PathBuf },
}

#[derive(clap::Args)]
struct Options {
    cluster: std::path::PathBuf,
    member: String,
    resting_orders: usize,
    seconds: u32,
    rates: Vec<u32>,
}

type Steps = Vec<Vec<Command>>;

/// Takes the dealers' steps in turn.
async fn sign(
    dealers: &mut Vec<Dealer>,
    steps: impl Fn(&mut Dealer) -> Steps + Copy + Send + 'static,
) -> Result<Steps> {
    let start = |mut dealer| tokio::task::spawn_blocking(move || (steps(&mut dealer), dealer));
    let signed: Vec<Steps>;
    (signed, *dealers) =
        futures::future::try_join_all(dealers.drain(..).map(start)).await?.into_iter().unzip();
    let mut all =
        Vec::from_iter(signed.into_iter().flat_map(|steps| steps.into_iter().enumerate()));
    all.sort_by_key(|(turn, _)| *turn);
    Ok(all.into_iter().map(|(_, step)| step).collect())
}

async fn fund(cluster: &ClusterDir, exchange: ExchangeId, makers: usize) -> Result<Vec<Dealer>> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let status = ledger.status().await?;
    let rules = status.charter.rules_at(status.head.height);
    let start =
        |_| tokio::task::spawn_blocking(move || Dealer::new(exchange, rules, makers / DEALERS));
    let made = futures::future::try_join_all((0..DEALERS).map(start)).await?;
    let (dealers, funding): (Vec<_>, Vec<_>) = made.into_iter().unzip();
    for outcome in ledger.commit(&funding.concat(), Until::Final).await? {
        outcome?;
    }
    let gateway = GatewayClient::new(&cluster.urls(Role::Gateway))?;
    for dealer in &dealers {
        while gateway.are_live(&Vec::from_iter(dealer.notes())).await?.contains(&false) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }
    Ok(dealers)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    match Part::parse() {
        Part::Trade(options) => trade(options).await,
        Part::Settle { config } => settling::run(&config).await,
    }
}

async fn trade(options: Options) -> Result<()> {
    let cluster = ClusterDir::open(&options.cluster)?;
    std::env::set_current_dir(cluster.node_dir(cluster.node(&options.member)?))?;
    let (NodeConfig::Exchange(config), _) = veil::node::load("node.toml".as_ref())? else {
        bail!("{} is no exchange's member", options.member);
    };
    let exchange = ExchangeId(config.exchange);
    let mut dealers = fund(&cluster, exchange, options.resting_orders).await?;
    let sequencers = OrdersClient::new(&config.sequencers, &config.identity)?;
    let mut member = Member::claim(&sequencers, exchange).await?;

    let now = member.moment;
    let quote = move |dealer: &mut Dealer| {
        dealer.makers().map(|maker| vec![dealer.quote(maker, now)]).collect()
    };
    let quotes = member.idle(sign(&mut dealers, quote)).await??;
    member.play(quotes, u32::MAX).await?;
    for rate in options.rates {
        let (now, fills) = (member.moment, (rate * options.seconds) as usize / DEALERS);
        let trade = move |dealer: &mut Dealer| (0..fills).map(|_| dealer.trade(now)).collect();
        let trades = member.idle(sign(&mut dealers, trade)).await??;
        println!("start");
        let start = Instant::now();
        let mut waits = member.play(trades, rate).await?;
        let carried = waits.len() as f64 / start.elapsed().as_secs_f64();
        waits.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        println!(
            "{} fills, offered {rate}/s, carried {carried:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}",
            waits.len()
        );
    }
    Ok(())
}
