//! Builds the trees and witnesses of sealed batches, and settles them.
//!
//! ```text
//! sequencers ──► feed ──► trees ──► settlement ◄──► provers
//!     ▲                     ▲           │    └────► ledger
//!     └───── reports ───────┼───────────┘             │
//!                           └──────── recovery ◄──────┘
//! ```
//!
//! A builder has no vote, and nothing that it holds is precious. Its disk has only the trees, which
//! are public and can be made again from the ledger. Witnesses are kept in memory until they are proven.
//! It runs as a node of its own, or inside a sequencer.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod builder;
mod config;
mod feed;
mod leaves;
mod metrics;
pub mod recovery;
mod room;
mod sequencers;
mod service;
mod stages;

use std::io;
use std::path::PathBuf;

use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_monitor::Monitor;
use veil_node::Custody;
use veil_settlement::ProofCheck;

pub use crate::builder::{Builder, Building, Placement, Setup};
pub use crate::config::{Cache, Config};

const RESERVE_MIB: u64 = 1024;

/// Why a builder cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// The key file belongs to another chain.
    #[error("{0} is not the key named in genesis; use the files of one `veil cluster init`")]
    WrongKey(PathBuf),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// A thread could not start, or has crashed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs a builder as a node of its own, until `shutdown`.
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
    let stop = shutdown.child_token();
    let _stop_on_return = stop.clone().drop_guard();
    let mut custody = Custody::new(&config.identity, &config.ledgers)?;
    let own_name = format!("builder-{}", config.url.address());
    let setup = Setup {
        genesis: veil_api::read_genesis(&config.genesis)?.into(),
        identity: &config.identity,
        operator_key: &config.operator_key,
        ledgers: &config.ledgers,
        sequencers: &config.sequencers,
        placement: Placement::At(config.url),
        trees: config.cache.location(&config.data_dir, &own_name),
        reserve_mib: config.reserve_mib.unwrap_or(RESERVE_MIB),
        verifier,
    };
    let (builder, working) = Builder::start(setup, &mut custody, &stop)?;
    builder.report_to(&monitor);
    let watched = builder.clone();
    monitor.ready_when(move || watched.waiting_for().map_or(Ok(()), |it| Err(it.into())));
    monitor.watch_disks([config.data_dir].into_iter().chain(config.cache.dir));
    tracing::info!(listen = %config.listen, "builder started");

    let routes = custody.serve(builder.add_routes(Routes::default()), &stop);
    let serving = async {
        let _stop_working = stop.drop_guard_ref();
        veil_rpc::serve_on(listener, &config.identity, routes, stop.clone()).await
    };
    let (worked, served) = tokio::join!(working, serving);
    worked.flatten().map_err(Error::Io).and(served.map_err(Error::Rpc))
}
