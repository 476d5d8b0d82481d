//! Orders actions on a replicated log, and seals them into batches for the builders.
//!
//! ```text
//! gateways ◄──► session ◄──► core ──► errands ──► log
//!                            ▲ │ ▲                 │
//!                            │ │ └──── machine ◄───┘
//!                            │ ▼
//!                          keeper ──► batch files ──► builders
//! ```
//!
//! Every decision is made in `core`, which has no lock, thread, clock or I/O. The other modules are
//! shells that feed it, and that do whatever can be done on many cores at once. Every replica runs
//! the core and the keeper, so any of them can take over or feed a builder.
//!
//! The core also runs the order table. `orders` serves that to exchanges, and `clerk` stores it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
mod batch_files;
mod batch_reader;
mod builders;
mod clerk;
mod config;
mod continuity;
mod core;
mod driver;
mod eras;
mod error;
mod final_blocks;
mod finality;
mod guide;
mod history;
mod holders;
mod io_requests;
mod job_thread;
mod keeper;
mod ledger_clock;
mod links;
mod log;
mod machine;
mod metrics;
mod node;
mod ordering;
mod orders;
mod parcel;
mod parcel_cache;
mod parcels_ahead;
mod peers;
mod rebuild;
mod receipt_signer;
mod recent_entries;
mod resources;
mod rounds;
mod saved_rules;
mod second_check;
mod self_check;
mod service;
mod session;
mod shortener;
mod shown_block;
mod shown_receipt;
mod start;
mod subscription;
#[cfg(test)]
mod testing;
mod witnesses;

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
pub use veil_builder::Cache;
use veil_monitor::Monitor;
use veil_node::{Custody, serve_beside};
use veil_settlement::ProofCheck;

pub use crate::config::{Config, Reserves};
pub use crate::error::Error;
pub use crate::saved_rules::RulesFile;
use crate::service::Service;
use crate::start::{Started, start, start_builder};

/// Runs one replica until `shutdown`, or until it fails.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    run_with(config, ProofCheck::REAL, shutdown).await
}

/// [`run`], with the proof system that the program names.
pub async fn run_with(
    config: Config,
    verifier: ProofCheck,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let listener = veil_rpc::bind(config.listen).await?;
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
    let stop = CancellationToken::new();
    let _stop_on_return = stop.clone().drop_guard();
    let mut custody = Custody::new(&config.identity, &config.ledgers)?;
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis)?);
    let starting = start(&config, genesis.clone(), &mut custody);
    let Some(started) = shutdown.run_until_cancelled(starting).await else { return Ok(()) };
    let Started { node, driver, mut shells } = started?;
    let (builder, building) =
        start_builder(&config, genesis, &mut custody, verifier, &stop)?.unzip();
    node.replica.report_to(&monitor);
    metrics::report_to(&monitor, node.clone());
    monitor.watch_disks([config.data_dir.clone(), config.replication.data_dir.clone()]);
    monitor.watch_disks(config.cache.dir.clone());

    let routes = custody.add_routes(Service::routes(node.clone()));
    let (intake, checking) = orders::intake(node.clone());
    shells.spawn(checking);
    let routes = orders::add_routes(routes, node.clone(), intake);
    let mut routes = builders::add_routes(
        node.replica.add_routes(routes),
        node.builders.clone(),
        node.batches.clone(),
        node.receipt_signer.clone(),
        node.replica.leadership(),
    );
    if let Some(builder) = builder {
        let builder = node.own_builder.get_or_init(|| builder);
        builder.report_to(&monitor);
        routes = builder.add_routes(routes);
    }
    let working = async {
        tokio::select! {
            failure = node.replica.failed() => Err(failure.into()),
            ended = driver => ended.flatten().map_err(Error::Io),
            Some(Err(crash)) = shells.join_next() => Err(Error::Io(crash.into())),
            () = shutdown.cancelled() => Ok(()),
        }
    };
    let leaving = async {
        node.eras.tell_once_more(&node.core.summary).await;
        node.replica.shutdown().await;
    };
    let worked = serve_beside(listener, &config.identity, routes, &stop, working, leaving).await;
    let built = futures::future::OptionFuture::from(building).await.map_or(Ok(()), Result::flatten);
    worked.and(built.map_err(Error::Io))
}
