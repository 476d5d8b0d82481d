//! Orders actions on a replicated log, and turns them into provable batches.
//!
//! ```text
//! gateways ──► triage ──► log ──► book ──► placements, back to the gateways
//!              (leader)            │
//!                                  └──► builder ──► witnesses ──► settlement
//! ```
//!
//! Under the receipt path there are only the book's lookups and one replicated, synced append.
//! Every replica runs the book and the builder, so any of them can take over or serve a witness.

mod archive;
mod book;
mod builder;
mod command;
mod config;
mod follower;
mod leader;
mod machine;
mod metrics;
mod node;
mod resources;
mod service;
mod shared;
#[cfg(test)]
mod testing;
mod triage;
mod witnesses;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use veil_api::ledger::LedgerClient;
use veil_disk::{DataKey, durable};
use veil_monitor::Monitor;
use veil_protocol::{BATCH_ACTIONS_MAX, SigningKey};
use veil_replication::Replica;
use veil_rpc::keyfile;
use veil_settlement::{Gate, Pipeline, Setup};

use crate::archive::Archive;
use crate::book::Draft;
use crate::builder::Outputs;
pub use crate::config::{Cache, Config, Reserves};
use crate::machine::Machine;
use crate::node::Node;
use crate::service::Service;
use crate::shared::Shared;
use crate::witnesses::Witnesses;

/// Why a replica cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// The operator's key file belongs to another chain.
    #[error("{0} is not the key named in genesis; use the files of one `veil cluster init`")]
    WrongKey(PathBuf),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// The log or the state machine has failed.
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
    /// The data directory cannot be used.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs one replica until `shutdown`, or until it fails.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    let listener = veil_rpc::bind(config.listen).await?;
    let monitor = Monitor::start(config.monitor, &shutdown);
    // The server outlives `shutdown`, because handing over the lead needs it.
    let stop = CancellationToken::new();
    let _stop_on_return = stop.clone().drop_guard();
    let (leading, is_leading) = watch::channel(false);
    let Some(started) = shutdown.run_until_cancelled(start(&config, is_leading, &stop)).await
    else {
        return Ok(());
    };
    let (node, _following) = started?;
    node.replica.report_to(&monitor);
    metrics::report_to(&monitor, node.clone());
    monitor.watch_disks([config.data_dir.clone(), config.replication.data_dir.clone()]);
    monitor.watch_disks(config.cache.dir.clone());

    let (desk, desks) = watch::channel(None);
    let routes = Service { node: node.clone(), desk: desks }.routes();
    let routes = node.pipeline.add_routes(node.replica.add_routes(routes));
    let working = async {
        let ended = tokio::select! {
            failure = node.replica.failed() => Err(failure.into()),
            ended = leader::lead_when_elected(node.clone(), desk, leading) => ended.map_err(Error::Io),
            never = node.purge_settled() => match never {},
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
    worked.and(served.map_err(Error::Rpc))
}

/// Loads the replica's state, and starts all that runs whether or not it leads.
async fn start(
    config: &Config,
    leading: watch::Receiver<bool>,
    stop: &CancellationToken,
) -> Result<(Arc<Node>, AbortOnDropHandle<()>), Error> {
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis)?);
    let operator_key = SigningKey::from_bytes(&*keyfile::read(&config.operator_key)?);
    if operator_key.public() != genesis.operator {
        return Err(Error::WrongKey(config.operator_key.clone()));
    }
    let key = DataKey::new(*keyfile::read(&config.data_key)?);
    let ledger = LedgerClient::new(&config.ledgers, Some(&config.identity))?;
    let (observed, statuses) = watch::channel(None);
    let (sighted, sightings) = watch::channel(None);
    let following =
        AbortOnDropHandle::new(tokio::spawn(follower::follow(ledger.clone(), sighted, observed)));

    let shared = Arc::new(Shared::default());
    let witnesses = Arc::new(Witnesses::new(config.data_dir.join("witnesses"), key.clone()));
    let setup = Setup {
        genesis: genesis.clone(),
        operator_key,
        ledger: ledger.clone(),
        witnesses: witnesses.clone(),
        leading,
        statuses,
    };
    let pipeline = Pipeline::start(setup, stop.clone());
    let (tracker, settler) = (pipeline.clone(), pipeline.clone());
    let queued = Arc::new(move |it: &Draft| {
        tracker.batch_sealed(it.number, it.actions.len(), it.inbox.len())
    });
    let settle = Arc::new(move |statement| settler.batch_built(statement));
    let outputs = Outputs { shared: shared.clone(), witnesses, queued, settle };

    let nullifiers = config.nullifier_location();
    durable::create_dir(&nullifiers.dir)?;
    let machine = Machine::new(genesis.clone(), key.clone(), nullifiers, outputs);
    let replica = Replica::start(config.replication.clone(), &config.identity, machine).await?;
    let disks = vec![config.data_dir.clone(), config.replication.data_dir.clone()];
    let node = Node {
        block_time: genesis.block_time(),
        archive: Archive::new(shared.clone(), ledger.clone()),
        short_of_room: resources::watch_shortage(disks, config.reserves, shared.clone()),
        key,
        shared,
        replica,
        gate: Gate::new(resources::unbuilt_batches_max() * BATCH_ACTIONS_MAX).into(),
        outlooks: pipeline.outlooks(),
        pipeline,
        ledger,
        sightings,
    };
    tracing::info!(listen = %config.listen, "sequencer started");
    Ok((Arc::new(node), following))
}
