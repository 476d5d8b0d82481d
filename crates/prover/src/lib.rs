//! A worker that proves batches, and aggregates groups of them, under a lease.
//!
//! It stores nothing, and checks in with every sequencer replica, so its work survives a change of
//! leader. Witnesses are only ever in memory.

mod attend;
mod download;
mod engine;
mod meter;
mod replica;
mod slots;
mod worker;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use veil_api::proving::SLOTS_MAX;
use veil_monitor::Monitor;
use veil_rpc::{Directory, Identity, NodeUrl};

pub use crate::engine::{Engine, Failure};
pub use crate::meter::{Meter, cost_of};
pub use crate::replica::Replica;
pub use crate::slots::slots_for_machine;
use crate::worker::Worker;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// How the web page lists it.
    #[serde(default)]
    pub name: String,
    pub identity: Identity,
    pub sequencers: Vec<NodeUrl>,
    /// CPU time that 2,000 actions are topped up to, with their share of their group's proof.
    #[serde(with = "humantime_serde")]
    pub proof_cost: Duration,
    /// Jobs to work on at once. The default is one for each core, as far as memory allows.
    pub slots: Option<NonZeroUsize>,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Works for the sequencers until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), veil_rpc::Error> {
    run_with(config, Engine::REAL, shutdown).await
}

/// [`run`], with a simulator's stand-in for the proof system.
pub async fn run_with(
    config: Config,
    engine: Engine,
    shutdown: CancellationToken,
) -> Result<(), veil_rpc::Error> {
    let slots = config.slots.map_or_else(slots_for_machine, NonZeroUsize::get).min(SLOTS_MAX);
    let directory = Directory::follow(&config.sequencers, Some(&config.identity))?;
    let replicas = directory.routes().iter().map(|route| Replica::new(route, &config.identity));
    let replicas: Arc<[Replica]> = replicas.collect::<Result<_, _>>()?;
    if replicas.is_empty() {
        return Err(veil_rpc::Error::NoUrls);
    }
    let worker = Arc::new(Worker::new(config.name, slots, config.proof_cost));
    let monitor = Monitor::start(config.monitor, &shutdown);
    worker.report_to(&monitor);
    let watched = replicas.clone();
    monitor.ready_when(move || {
        let heard = watched.iter().any(Replica::is_answering);
        heard.then_some(()).ok_or_else(|| "no sequencer answers".into())
    });
    tracing::info!(worker = worker.id, slots, "ready to prove");
    let attending =
        join_all(replicas.iter().map(|replica| attend::run(replica, &replicas, &worker)));
    shutdown.run_until_cancelled(join(attending, download::run(&replicas, &worker, engine))).await;
    worker.abandon_all();
    Ok(())
}
