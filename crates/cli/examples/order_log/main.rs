//! Stands in for a cluster's exchanges and their traders, so as to time the sequencers alone.
//!
//!     order_log CLUSTER RESTING_ORDERS SECONDS RATE... [--moves SHARE] [--turn TIME]
//!
//! Their own members must be stopped. `benches/order-log.sh` sets that up. Each fill comes with
//! one immediate order and 0.7 replacements, which are all signed before their run begins.

mod dealer;
mod member;

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use veil::cluster::ClusterDir;
use veil::node::NodeConfig;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::{LedgerClient, Until};
use veil_api::orders::OrdersClient;
use veil_market::{Command, ExchangeId, Moment};
use veil_rpc::Role;

use self::dealer::Dealer;
use self::member::Member;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each exchange has this many, which sign on threads of their own.
const DEALERS: usize = 2;

#[derive(Parser)]
struct Options {
    cluster: std::path::PathBuf,
    resting_orders: usize,
    seconds: u32,
    rates: Vec<u32>,
    /// The share of the immediate orders that have a move.
    #[arg(long, default_value_t = 0.0)]
    moves: f64,
    /// The time between an exchange's parcels. A longer one gives a low rate the entries of a high one.
    #[arg(long, default_value = "1ms", value_parser = humantime::parse_duration)]
    turn: Duration,
}

type Steps = Vec<Vec<Command>>;

struct Venue {
    member: Member,
    dealers: Vec<Dealer>,
}

impl Venue {
    /// Takes the dealers' steps in turn.
    async fn sign(
        &mut self,
        steps: impl Fn(&mut Dealer, Moment) -> Steps + Copy + Send + 'static,
    ) -> Result<Steps> {
        let now = self.member.moment;
        let start =
            |mut dealer| tokio::task::spawn_blocking(move || (steps(&mut dealer, now), dealer));
        let signed: Vec<Steps>;
        (signed, self.dealers) =
            try_join_all(self.dealers.drain(..).map(start)).await?.into_iter().unzip();
        let mut all =
            Vec::from_iter(signed.into_iter().flat_map(|steps| steps.into_iter().enumerate()));
        all.sort_by_key(|(turn, _)| *turn);
        Ok(all.into_iter().map(|(_, step)| step).collect())
    }
}

async fn fund(cluster: &ClusterDir, exchange: ExchangeId, makers: usize) -> Result<Vec<Dealer>> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let status = ledger.status().await?;
    let rules = status.charter.rules_at(status.head.height);
    let start =
        |_| tokio::task::spawn_blocking(move || Dealer::new(exchange, rules, makers / DEALERS));
    let made = try_join_all((0..DEALERS).map(start)).await?;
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
    let options = Options::parse();
    let cluster = ClusterDir::open(&options.cluster)?;
    let mut configs = Vec::new();
    for node in cluster.exchanges() {
        if let (NodeConfig::Exchange(config), folder) =
            veil::node::load(&cluster.node_dir(node).join("node.toml"))?
        {
            configs.push((config, folder));
        }
    }
    let exchanges = configs.len();
    let funding = configs.iter().map(|(config, _)| {
        fund(&cluster, ExchangeId(config.exchange), options.resting_orders / exchanges)
    });
    let mut venues = Vec::new();
    for (dealers, (config, folder)) in try_join_all(funding).await?.into_iter().zip(&configs) {
        std::env::set_current_dir(folder)?;
        let sequencers = OrdersClient::new(&config.sequencers, &config.identity)?;
        venues.push(Venue {
            member: Member::claim(&sequencers, ExchangeId(config.exchange)).await?,
            dealers,
        });
    }

    let quote = |dealer: &mut Dealer, now| {
        dealer.makers().map(|maker| vec![dealer.quote(maker, now)]).collect()
    };
    let quotes = try_join_all(venues.iter_mut().map(|venue| venue.sign(quote))).await?;
    play(&mut venues, quotes, u32::MAX, options.turn).await?;
    let listed = GatewayClient::new(&cluster.urls(Role::Gateway))?.listing().await?;
    let (moves, move_key) = (options.moves, listed.listing.move_key);
    for rate in options.rates {
        let fills = (rate * options.seconds) as usize / (exchanges * DEALERS);
        let trade = move |dealer: &mut Dealer, now| {
            (0..fills).map(|_| dealer.trade(now, moves, move_key)).collect()
        };
        let trades = try_join_all(venues.iter_mut().map(|venue| venue.sign(trade))).await?;
        println!("start");
        let start = Instant::now();
        let mut waits = play(&mut venues, trades, rate, options.turn).await?;
        let carried = waits.len() as f64 / start.elapsed().as_secs_f64();
        waits.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        println!(
            "{} fills, offered {rate}/s, carried {carried:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}",
            waits.len()
        );
    }
    // The script reads the counts of the open connections.
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(())
}

async fn play(
    venues: &mut [Venue],
    steps: Vec<Steps>,
    rate: u32,
    turn: Duration,
) -> Result<Vec<Duration>> {
    let share = rate / venues.len() as u32;
    let plays =
        venues.iter_mut().zip(steps).map(|(venue, steps)| venue.member.play(steps, share, turn));
    Ok(try_join_all(plays).await?.concat())
}
