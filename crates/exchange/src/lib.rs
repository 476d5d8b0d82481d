//! A private limit-order book. It matches signed orders, and sends each match to a gateway.
//!
//! The engine is a pure function of its commands. The desk logs those commands, and lets no order or
//! match out before they are on disk. So after a crash the same matches are made again and resent, and the
//! sequencer answers each with the receipt that it gave before.

mod desk;
mod engine;
mod journal;
mod metrics;
mod operator;
mod session;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;
use veil_api::gateway::GatewayClient;
use veil_disk::DataKey;
use veil_monitor::Monitor;
use veil_rpc::{ClientLimits, Clients, Identity, NodeUrl, keyfile};

use crate::desk::{Desk, Input};
use crate::journal::Journal;
use crate::metrics::Metrics;
use crate::operator::Operator;
use crate::session::Service;

/// Inputs that wait for the desk. Past this, streams are not read.
const INPUTS_QUEUED: usize = 16_384;

/// Everything that an exchange needs. It holds none of the operator's keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where traders connect.
    pub listen: SocketAddr,
    /// Holds the book, encrypted.
    pub data_dir: PathBuf,
    /// The key file that encrypts the book. Keep it outside `data_dir`.
    pub data_key: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// Where matches are sent. The first that works is used.
    pub gateways: Vec<NodeUrl>,
    /// A certificate with the exchange role.
    pub identity: Identity,
    /// What one client may use.
    #[serde(default)]
    pub limits: ClientLimits,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Why an exchange cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// The stored book is unreadable.
    #[error(
        "cannot restore the book: {0}; check the data key, or empty the data directory, which \
         forgets the open orders and loses no fill"
    )]
    Restore(io::Error),
    /// A write failed, so nothing more can be promised.
    #[error("cannot save the book: {0}; make room or mend the disk, and start again")]
    Save(io::Error),
}

/// Restores the book, and serves traders until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let rules = veil_api::read_genesis(&config.genesis)?.rules();
    let key = DataKey::new(*keyfile::read(&config.data_key)?);
    let listener = veil_rpc::bind(config.listen).await?;
    let port = veil_rpc::Port { listener, per_client: config.limits.connections };
    let monitor = Monitor::start(config.monitor, &shutdown);
    let gateway = GatewayClient::new(&config.gateways)?;
    let opened = spawn_blocking(move || Journal::open(config.data_dir, key, rules)).await;
    let (journal, engine) = opened.map_err(io::Error::other).flatten().map_err(Error::Restore)?;
    tracing::info!(listen = %config.listen, chain = %rules.chain, "exchange started");
    monitor.ready_when(|| Ok(()));

    let (inputs, queue) = mpsc::channel(INPUTS_QUEUED);
    let (operator, chores) = Operator::new(gateway, inputs.clone());
    let desk = Desk::new(engine, journal, operator.clone(), Metrics::new(&monitor));
    let mut desk = spawn_blocking(move || desk.run(queue));
    let clients = Arc::new(Clients::new(config.limits));
    // With a thread for every waiting check, a backlog would starve the desk and so grow further.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checkers = Arc::new(Semaphore::new(cores.div_ceil(2)));
    let service = Service { rules, clients, checkers, operator, desk: inputs.clone() };
    let serving = veil_rpc::serve_on(port, &config.identity, service.routes(), shutdown);
    let (served, saved) = tokio::select! {
        served = serving => {
            let _ = inputs.send(Input::Stop).await;
            (served, desk.await)
        }
        saved = &mut desk => (Ok(()), saved),
        never = chores => match never {},
    };
    saved.map_err(io::Error::other).flatten().map_err(Error::Save)?;
    Ok(served?)
}
