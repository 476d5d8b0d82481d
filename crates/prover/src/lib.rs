//! A worker that proves batches, and aggregates groups of them, under a lease.
//!
//! It stores nothing, and checks in with every builder, so its work survives the loss of any.
//! Witnesses are only ever in memory.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod attend;
mod builder;
mod builders;
mod cores;
mod download;
mod engine;
mod meter;
mod probe;
mod slots;
mod worker;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use veil_api::proving::SLOTS_MAX;
use veil_monitor::Monitor;
use veil_node::Custody;
use veil_rpc::{Identity, NodeUrl};

pub use crate::builder::Builder;
use crate::builders::Builders;
pub use crate::engine::{Engine, Failure};
pub use crate::meter::{Meter, cost_of};
pub use crate::slots::slots_for_machine;
use crate::worker::Worker;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// How the web page lists it.
    #[serde(default)]
    pub name: String,
    pub identity: Identity,
    /// They tell which builders there are.
    pub sequencers: Vec<NodeUrl>,
    /// They tell which certificates are revoked, and the cluster's format level.
    pub ledgers: Vec<NodeUrl>,
    /// CPU time that 2,000 actions are topped up to, with their share of their group's proof.
    #[serde(with = "humantime_serde")]
    pub proof_cost: Duration,
    /// Jobs to work on at once. The default is one for each core, as far as memory allows.
    pub slots: Option<NonZeroUsize>,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Works for the builders until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> Result<(), veil_node::Error> {
    run_with(config, Engine::REAL, shutdown).await
}

/// [`run`], with the proof system that the program names.
pub async fn run_with(
    config: Config,
    engine: Engine,
    shutdown: CancellationToken,
) -> Result<(), veil_node::Error> {
    let _following = match &config.ledgers[..] {
        [] => {
            tracing::warn!("revoked nodes can still give it jobs; add `ledgers` to its node.toml");
            None
        }
        ledgers => Some(Custody::new(&config.identity, ledgers)?),
    };
    let slots = config.slots.map_or_else(slots_for_machine, NonZeroUsize::get).min(SLOTS_MAX);
    let worker = Arc::new(Worker::new(config.name, slots, config.proof_cost, engine.uses_cores));
    let builders = Arc::new(Builders::new(&config.sequencers, config.identity, worker.clone())?);
    let monitor = Monitor::start(config.monitor.clone(), &shutdown);
    worker.report_to(&monitor);
    let watched = builders.clone();
    monitor.ready_when(move || {
        watched
            .any_answers()
            .then_some(())
            .ok_or_else(|| "no sequencer names a builder that answers".into())
    });
    tracing::info!(worker = worker.id, slots, "ready to prove");
    // Its first report must already tell of other work.
    let probing = probe::repeat(&worker, probe::once(&worker).await);
    let working = download::run(&builders, &worker, engine);
    shutdown.run_until_cancelled(join3(builders.follow(), working, probing)).await;
    worker.abandon_all();
    Ok(())
}
