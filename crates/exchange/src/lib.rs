//! One member of an exchange. It matches orders that the sequencers' log holds, and stores only candles.
//!
//! ```text
//! traders ──► line ──► matcher ──► parcels ──► the sequencers' leader
//!    ▲     (each stream)  │ ▲                         │
//!    └── outbox, bulletin ┘ └──────── entries ────────┘
//! ```
//!
//! The *matcher* is the thread that owns the [`veil_book::Book`]. Every member follows the log's
//! entries and has a claim waiting at the sequencers' leader, which grants one claim at a time. So
//! members need no majority, and call each other only to learn whether traders can reach them, and
//! to share their candles.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod audience;
mod bulletin;
mod candles;
mod config;
mod counts;
mod distance;
mod fellows;
mod log;
mod matcher;
mod metrics;
mod overload;
mod reach;
mod shared;
mod traders;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use veil_monitor::Monitor;
use veil_node::{Custody, FinalBlockWatch, serve_beside};

use crate::candles::Candles;
pub use crate::candles::CandlesConfig;
pub use crate::config::{Config, Error};
use crate::shared::Shared;
use crate::traders::Service;

/// The pieces of work that may wait for the matcher, from the log and from traders each.
const INBOX_MAX: usize = 64;
/// How long a member that stops waits for its last candles to be saved.
const SAVE_PATIENCE: Duration = Duration::from_secs(1);

/// Runs one member until `shutdown`, or until it fails.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let chain = veil_api::read_genesis(&config.genesis)?.rules().chain;
    let custody = Custody::new(&config.identity, &config.ledgers)?;
    let listener = veil_rpc::bind(config.listen).await?;
    let port = veil_rpc::Port { listener, per_client: config.limits.connections };
    let shared = Arc::new(Shared::new(chain, config.exchange()));
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
    monitor.watch_disks([config.candles.dir.clone()]);
    metrics::report_to(&monitor, &shared);
    tracing::info!(listen = %config.listen, %chain, "exchange started");

    let (news, from_log) = mpsc::channel(INBOX_MAX);
    let (chunks, from_traders) = mpsc::channel(INBOX_MAX);
    let (final_block, comparing) = custody.final_block(None);
    // A member remembers no block from before its start. If it took its first from a ledger that the
    // sequencers refuse, it would go on to refuse the right one.
    let comparing = async {
        shared.block_signed.notified().await;
        comparing.await
    };
    let routes = custody.add_routes(Service::new(shared.clone(), config.limits, chunks).routes());
    let candles = Candles::new(&config.candles, shared.clone());
    let routes = candles.add_routes(routes);

    // The term ends before the traders' streams do, or their closing would end their guards.
    let leave = CancellationToken::new();
    let _leave_on_return = leave.drop_guard_ref();
    let matching = matcher::run(shared.clone(), from_log, from_traders);
    let matching = veil_host::thread("matcher", leave.clone().run_until_cancelled_owned(matching))?;
    // It has a thread to itself, so that no flood of traders can make a leader seem dead.
    let following = log::run(config.clone(), shared.clone(), news);
    let following = veil_host::thread("log", leave.clone().run_until_cancelled_owned(following))?;
    let (fellows_urls, known_urls) = watch::channel(Vec::new());
    let keeping = candles.keep(config.identity.clone(), known_urls, leave.clone());
    let keeping = veil_host::thread("candles", keeping)?;

    let working = async {
        tokio::select! {
            () = shutdown.cancelled() => Ok(()),
            ended = following => ended?.transpose().map(drop),
            Err(panicked) = matching => Err(panicked.into()),
            Err(error) = fellows::compare(&config, &shared, fellows_urls) => Err(error),
            never = comparing => match never {},
            never = heed(&final_block, &shared) => match never {},
        }
    };
    let stop = CancellationToken::new();
    let leaving = async { leave.cancel() };
    let served = serve_beside(port, &config.identity, routes, &stop, working, leaving).await;
    let _ = tokio::time::timeout(SAVE_PATIENCE, keeping).await;
    served
}

/// Sequencers that have gone back with the ledger cannot tell, and would go on taking matches.
async fn heed(final_block: &FinalBlockWatch, shared: &Shared) -> Infallible {
    loop {
        for is_lost in [true, false] {
            final_block.until_lost_is(is_lost).await;
            shared.fitness.send_modify(|fitness| fitness.misses_blocks = is_lost);
        }
    }
}
