//! Builds the trees and witnesses of sealed batches, and settles them.
//!
//! ```text
//! sequencers ──► feed ──► trees ──► settlement ◄──► provers
//!     ▲                     ▲           │    └────► ledger
//!     └───── reports ───────┼───────────┘             │
//!                           └──────── recovery ◄──────┘
//! ```
//!
//! A builder has no vote, and holds nothing that cannot be made again. Its disk has only the trees
//! and the final batches, which are public and can be made again from the ledger. Witnesses are
//! kept in memory until they are proven. It runs as a node of its own, or inside a sequencer.
//! `docs/internals/settlement.md` explains its part in settlement.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod builder;
mod config;
mod copying;
mod feed;
mod final_batches;
mod intake;
mod leaves;
mod metrics;
mod patience;
mod posting_lease;
pub mod recovery;
mod recovery_room;
mod relay;
mod rollback_evidence;
mod room;
mod sequencers;
mod service;
mod stages;

use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_monitor::Monitor;
use veil_node::Custody;
pub use veil_node::Error;
use veil_settlement::ProofCheck;

pub use crate::builder::{Builder, Building, Placement, Setup};
pub use crate::config::{Cache, Config};
pub use crate::recovery_room::RecoveryRoom;

const RESERVE_MIB: u64 = 1024;

/// Runs a builder as a node of its own, until `shutdown`.
pub async fn run_with(
    config: Config,
    verifier: ProofCheck,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let listener = veil_rpc::bind(config.listen).await?;
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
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

    let routes = custody.add_routes(builder.add_routes(Routes::default()));
    let served = veil_rpc::serve_on(listener, &config.identity, routes, stop.clone()).await;
    // The thread sets `stop` if it crashes, and a failed server must end the thread.
    stop.cancel();
    working.await.flatten().map_err(Error::Io).and(served.map_err(Error::Rpc))
}
