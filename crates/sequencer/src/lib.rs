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

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
mod batch_files;
mod builders;
mod config;
mod core;
mod driver;
mod guide;
mod history;
mod holders;
mod io_requests;
mod keeper;
mod ledger_tip;
mod log;
mod machine;
mod metrics;
mod node;
mod ordering;
mod parcel;
mod parcel_cache;
mod rebuild;
mod receipt_signer;
mod resources;
mod second_check;
mod service;
mod session;
mod shortener;
mod start;
#[cfg(test)]
mod testing;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;
pub use veil_builder::Cache;
use veil_monitor::Monitor;
use veil_node::Custody;
use veil_settlement::ProofCheck;

pub use crate::config::{Config, Reserves};
use crate::service::Service;
use crate::start::{Started, start, start_builder};

/// Why a replica cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// A key file belongs to another chain.
    #[error("{0} is not the key named in genesis; use the files of one `veil cluster init`")]
    WrongKey(PathBuf),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// The log or the state machine has failed.
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
    /// The builder inside cannot start.
    #[error(transparent)]
    Builder(#[from] veil_builder::Error),
    /// The data directory cannot be used.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs one replica until `shutdown`, or until it fails.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    run_with(config, ProofCheck::REAL, shutdown).await
}

/// [`run`], with a simulator's stand-in for the proof system.
pub async fn run_with(
    config: Config,
    verifier: ProofCheck,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let listener = veil_rpc::bind(config.listen).await?;
    let monitor = Monitor::start(config.monitor, &shutdown);
    // The server outlives `shutdown`, because handing over the lead needs it.
    let stop = CancellationToken::new();
    let _stop_on_return = stop.clone().drop_guard();
    let mut custody = Custody::new(&config.identity, &config.ledgers)?;
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis)?);
    let starting = start(&config, genesis.clone(), &mut custody);
    let Some(started) = shutdown.run_until_cancelled(starting).await else { return Ok(()) };
    let Started { node, files, driver, mut shells } = started?;
    let (builder, building) =
        start_builder(&config, genesis, &mut custody, verifier, &stop)?.unzip();
    node.replica.report_to(&monitor);
    metrics::report_to(&monitor, node.clone());
    monitor.watch_disks([config.data_dir.clone(), config.replication.data_dir.clone()]);
    monitor.watch_disks(config.cache.dir.clone());

    let routes = custody.serve(Service::routes(node.clone()), &stop);
    let mut routes = builders::add_routes(
        node.replica.add_routes(routes),
        node.builders.clone(),
        files,
        node.receipt_signer.clone(),
    );
    if let Some(builder) = &builder {
        builder.report_to(&monitor);
        routes = builder.add_routes(routes);
    }
    let working = async {
        let ended = tokio::select! {
            failure = node.replica.failed() => Err(failure.into()),
            ended = driver => ended.flatten().map_err(Error::Io),
            Some(Err(crash)) = shells.join_next() => Err(Error::Io(crash.into())),
            () = shutdown.cancelled() => Ok(()),
            () = stop.cancelled() => Ok(()),
        };
        node.replica.shutdown().await;
        stop.cancel();
        ended
    };
    let serving = async {
        let served = veil_rpc::serve_on(listener, &config.identity, routes, stop.clone()).await;
        stop.cancel();
        served
    };
    let (worked, served) = tokio::join!(working, serving);
    let built = futures::future::OptionFuture::from(building).await.map_or(Ok(()), Result::flatten);
    worked.and(served.map_err(Error::Rpc)).and(built.map_err(Error::Io))
}
