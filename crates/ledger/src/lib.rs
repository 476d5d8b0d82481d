//! A replica of the base ledger.
//!
//! The replicated log holds transactions as they arrive, the leader's calls for a block, and the
//! admin's orders. Every replica builds the same blocks from it with `veil_chain`, and so verifies
//! every batch itself. `docs/spec/ledger.md` has the rules.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
mod barred;
mod break_count;
mod clock;
mod dropped;
mod floor;
mod gateways;
mod group_time;
mod import;
mod index;
mod indexing;
mod ledger;
mod limits;
mod machine;
mod metrics;
mod outcomes;
mod peers;
mod pool;
mod rationing;
mod reads;
mod releases;
mod room;
mod saving;
mod service;
mod turns;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_chain::Verifier;
use veil_monitor::Monitor;
use veil_node::{Custody, SteadyClock, serve_beside};
use veil_replication::Replica;
use veil_rpc::Identity;

pub use crate::archive::ColdStorage;
pub use crate::gateways::GATEWAYS_FILE;
pub use crate::import::{ImportError, Imported, import};
pub use crate::ledger::Misfit;
pub use crate::limits::ClientLimits;
use crate::machine::Machine;

/// Everything that one replica needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where clients and the other replicas connect.
    pub listen: SocketAddr,
    /// The chain's genesis file, which also sets the block time.
    pub genesis: PathBuf,
    /// For a chain that began before 0.3.0: the transaction that `veil cluster upgrade` signed.
    pub upgrade: Option<PathBuf>,
    /// Holds every block, and an index of them. It may be on a second disk, and is created if missing.
    pub archive_dir: PathBuf,
    /// Below this much free disk the operator stops taking trades. Below half of it posts are
    /// refused, and below a quarter all writes. The default is 2,048, or a quarter of a small disk.
    pub reserve_mib: Option<u64>,
    /// How many final transactions are remembered, and as many refused ones. The archive is searched for
    /// older ones. The default is 1,048,576.
    pub remembered_outcomes: Option<usize>,
    /// Other disks, to which the older parts of the archive are moved.
    #[serde(default)]
    pub cold: ColdStorage,
    /// A certificate with the ledger role.
    pub identity: Identity,
    /// The replica group, and where the log and its snapshots are kept.
    pub replication: veil_replication::Config,
    /// What one client may use.
    #[serde(default)]
    pub limits: ClientLimits,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Why a replica could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    GenesisFile(#[from] veil_api::GenesisFileError),
    #[error(
        "this chain began under an earlier release; run `veil cluster upgrade` on its directory"
    )]
    NotUpgraded,
    #[error("cannot read the upgrade in {0}: {1}; run `veil cluster upgrade` again")]
    UpgradeFile(PathBuf, std::io::Error),
    #[error("the ledger refused its upgrade: {0}")]
    UpgradeRefused(veil_chain::Refusal),
    #[error("cannot use `archive_dir` or a directory in `cold.dirs`: {0}")]
    ColdStorage(std::io::Error),
    #[error(
        "its moved parts are of a history that was given up; empty this replica's data and its folders in \
         `cold.dirs`, and start it, so that it copies the archive from the others"
    )]
    MixedArchive,
    #[error("cannot start the verifier's threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
}

/// Runs a replica until `shutdown`, or until it can no longer store what it must.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), Error> {
    run_with(config, Verifier::new(veil_proof::verify_posted)?, shutdown).await
}

/// [`run`], with the proof system that the program names.
pub async fn run_with(
    config: Config,
    verifier: Verifier,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let genesis = Arc::new(veil_api::read_genesis(&config.genesis)?);
    let upgrade = config.upgrade.map(read_upgrade).transpose()?;
    if genesis.governor.is_none() && upgrade.is_none() {
        return Err(Error::NotUpgraded);
    }
    if archive::is_mixed(&config.archive_dir) {
        return Err(Error::MixedArchive);
    }
    let listener = veil_rpc::bind(config.listen).await?;
    let port = veil_rpc::Port { listener, per_client: config.limits.connections };
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
    let dirs = [config.archive_dir.clone(), config.replication.data_dir.clone()];
    monitor.watch_disks(dirs.iter().chain(&config.cold.dirs).cloned());
    let member = config.replication.member;
    let group = group_name(&genesis);
    let mover = archive::Mover::open(&config.archive_dir, &config.cold, member, &group);
    let mover = mover.map_err(Error::ColdStorage)?;
    let index_dir = config.archive_dir.join("index");
    let remembered = config.remembered_outcomes.unwrap_or(outcomes::REMEMBERED_BY_DEFAULT);
    let machine = Machine::new(genesis.clone(), verifier, config.archive_dir.clone(), remembered);
    let shared = machine.shared();
    let custody = Custody::new(&config.identity, &config.replication.members)?;
    let steady = SteadyClock::open(config.replication.memo_dir.as_deref(), &group, &dirs[1]);
    steady.report_to(&monitor);
    let reserve_bytes = room::reserve_bytes(&dirs[1], config.reserve_mib);
    let replication = veil_replication::Config { reserve_bytes, ..config.replication };
    let replica = Replica::start(replication, &config.identity, &group, machine).await?;
    replica.report_to(&monitor);
    monitor.ready_when(mover.health());
    let peers = peers::Peers::new(
        replica.members(),
        member,
        &config.identity,
        replica.leadership(),
        steady.clone(),
    )?;
    let room = room::Room::new();
    metrics::report_to(&monitor, shared.clone(), replica.leadership(), room.clone());
    let rations = Arc::new(rationing::Rations::new(config.limits.budget_mib));
    let meter = limits::Meter::new(config.limits, rations.clone(), &monitor);
    let (report_flaw, flaws) = tokio::sync::mpsc::channel(1);
    let reads = reads::Reads::new(replica.clone(), shared.clone(), report_flaw.clone());
    let gateways = gateways::Gateways::beside(&config.genesis);
    let break_count = break_count::BreakCount::beside(&config.genesis);
    let service = service::Service::new(
        &genesis,
        (gateways.clone(), break_count.clone()),
        replica.clone(),
        reads,
        meter,
        peers.clone(),
        room.clone(),
    );
    let routes = gateways.add_routes(Routes::new(service.into_server()));
    let routes = custody.add_routes(replica.add_routes(routes));

    let archive_files = || shared.view().iter().flat_map(|view| view.archive.files()).collect();
    let set_lacking = |need, is_lacking| replica.set_lacking(need, is_lacking);
    let latest = || shared.view().map(|view| (view.archive.clone(), view.status.finalized.clone()));
    let checking = archive::check_history(
        &config.archive_dir,
        &genesis,
        &replica,
        latest,
        report_flaw.clone(),
    );
    let replicating = async {
        tokio::select! {
            () = shutdown.cancelled() => Ok(()),
            refusal = clock::call_for_blocks(&genesis, upgrade.as_ref(), &replica, &shared, &peers.time) => {
                Err(Error::UpgradeRefused(refusal))
            }
            () = archive::mend_flaws(&replica, flaws) => Ok(()),
            Ok(false) = checking.inspect_err(|error| tracing::error!(%error, "cannot check the archive")) => {
                Err(Error::MixedArchive)
            }
            never = mover.run(&replica, archive_files) => match never {},
            never = indexing::keep_up(index_dir, &genesis.state, &shared, replica.leadership(), report_flaw) => match never {},
            never = saving::after_blocks(&replica, &shared) => match never {},
            never = room.watch(dirs, config.reserve_mib, &peers, &break_count, || replica.voters(), set_lacking) => match never {},
            never = steady.keep() => match never {},
            never = accept_history(&replica) => match never {},
            never = rations.watch_memory() => match never {},
            error = replica.failed() => Err(error.into()),
        }
    };
    let stop = CancellationToken::new();
    let leaving = async {
        mover.stop().await;
        replica.shutdown().await;
    };
    serve_beside(port, &config.identity, routes, &stop, replicating, leaving).await
}

/// The ledger has no answer of its own to having gone back, as the nodes that saw its lost blocks object.
/// Without this, every later start would warn of that loss again.
async fn accept_history(replica: &Replica<machine::Output>) -> Infallible {
    if replica.leadership().wait_for(|now| now.ready).await.is_ok() {
        replica.mark_unbroken().await;
    }
    std::future::pending().await
}

/// What marks the directories of this chain's replicas.
pub fn group_name(genesis: &veil_protocol::Genesis) -> String {
    format!("chain {}", genesis.rules().chain)
}

fn read_upgrade(path: PathBuf) -> Result<veil_chain::Transaction, Error> {
    let read = std::fs::read(&path).and_then(|bytes| borsh::from_slice(&bytes));
    read.map_err(|cause| Error::UpgradeFile(path, cause))
}
