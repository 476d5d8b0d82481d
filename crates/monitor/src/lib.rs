//! A node's plain HTTP port: `/health`, `/ready`, `/release`, `/run` and `/metrics`.
//!
//! The port has no login, so only aggregate data may be reported. Live counts still show when trades
//! are made, so `/metrics` answers only the [scrapers](Config::scrapers). Most metrics are
//! [sampled](Monitor::sample) from the node's state when they are scraped, and cost nothing in between.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod allowances;
mod client;
mod config;
mod disks;
mod places;
mod run;
mod samples;
mod server;
mod stages;
mod threads;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use parking_lot::RwLock;
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use veil_disk::Memory;
use veil_rpc::release::{self, Release};

pub use crate::client::{Reply, fetch, release_at, run_at};
pub use crate::config::Config;
use crate::disks::Disks;
pub use crate::run::Run;
use crate::samples::Sampler;
pub use crate::samples::Samples;
pub use crate::stages::Stage;

/// The buckets of a wait for a receipt.
pub const RECEIPT_SECONDS: [f64; 12] =
    [0.002, 0.005, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0];

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves a node's reports until it is dropped.
pub struct Monitor {
    registry: Arc<RwLock<Registry>>,
    readiness: Arc<Readiness>,
    warnings: Arc<Warnings>,
    disks: Arc<Disks>,
    unindexed: Arc<Count>,
    _serving: Option<AbortOnDropHandle<()>>,
}

type Check = Box<dyn Fn() -> Result<(), String> + Send + Sync>;

type Warnings = RwLock<Vec<Box<dyn Fn() -> Option<String> + Send + Sync>>>;

type Count = OnceLock<Box<dyn Fn() -> Option<u64> + Send + Sync>>;

struct Readiness {
    shutdown: CancellationToken,
    checks: RwLock<Vec<Check>>,
}

impl Monitor {
    /// Serves nothing without a `config`. The node is not ready before [`Self::ready_when`], or
    /// after `shutdown`.
    pub fn start(config: Option<Config>, shutdown: &CancellationToken) -> Self {
        Self::start_with(config, shutdown, Router::new())
    }

    /// Like [`Self::start`], with further pages on the same port and under the same limits.
    pub fn start_with(config: Option<Config>, shutdown: &CancellationToken, pages: Router) -> Self {
        Self::start_with_private(config, shutdown, pages, Router::new())
    }

    /// Like [`Self::start_with`], with `private` pages that only the scrapers can read.
    pub fn start_with_private(
        config: Option<Config>,
        shutdown: &CancellationToken,
        pages: Router,
        private: Router,
    ) -> Self {
        let mut registry = Registry::with_prefix("veil");
        registry.register_collector(Box::new(stages::Stages));
        registry.register_collector(Box::new(threads::Threads));
        let registry = Arc::new(RwLock::new(registry));
        let readiness =
            Arc::new(Readiness { shutdown: shutdown.clone(), checks: RwLock::default() });
        let disks = Arc::<Disks>::default();
        disks.dirs.lock().push(".".into());
        let warnings = Arc::<Warnings>::default();
        let started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let unindexed = Arc::<Count>::default();
        let routes = pages
            .route("/run", get(run).with_state((started, unindexed.clone())))
            .route("/health", get(health).with_state(warnings.clone()))
            .route("/release", get(async || axum::Json(Release::own())))
            .route("/ready", get(ready).with_state(readiness.clone()));
        let metrics = get(metrics).with_state((registry.clone(), disks.clone()));
        let private = private.route("/metrics", metrics);
        let serve =
            |config| AbortOnDropHandle::new(tokio::spawn(server::serve(config, routes, private)));
        let monitor = Self {
            registry,
            readiness: readiness.clone(),
            warnings,
            disks: disks.clone(),
            unindexed,
            _serving: config.map(serve),
        };

        monitor.sample(move |samples| {
            samples.flag("ready", "Whether /ready answers 200", readiness.get().is_ok());
            samples.seconds("start_time_seconds", "When the node started, in Unix time", started);
            samples.gauges(
                "release",
                "The release that the node runs",
                "release",
                [(release::NAME, 1)],
            );
            samples.gauge(
                "format_level",
                "The level of the formats that it writes",
                release::format_level().into(),
            );
            if let Some(bytes) = Memory::resident() {
                samples.gauge("memory_bytes", "The memory that the process holds", bytes);
            }
            if let Some(Memory { total_bytes, available_bytes }) = Memory::now() {
                let help = "Of its machine, or of its control group if that has less";
                samples.gauge("memory_total_bytes", help, total_bytes);
                samples.gauge("memory_available_bytes", "What is left of that", available_bytes);
            }
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            samples.seconds("time_seconds", "Its machine's clock, in Unix time", now);
            if let Some(free) = *disks.free_bytes.lock() {
                samples.gauge("disk_free_bytes", "On the fullest disk that the node uses", free);
            }
        });
        monitor
    }

    /// Adds a check that `/ready` must pass. Its error says what the node is waiting for.
    pub fn ready_when(&self, check: impl Fn() -> Result<(), String> + Send + Sync + 'static) {
        self.readiness.checks.write().push(Box::new(check));
    }

    /// Adds a line to `/health` whenever `warning` gives one. It is for a danger that stops no work yet.
    pub fn warn_when(&self, warning: impl Fn() -> Option<String> + Send + Sync + 'static) {
        self.warnings.write().push(Box::new(warning));
    }

    /// Gives [`Run::unindexed_batches`] its source. Only the first call counts.
    pub fn count_unindexed(&self, count: impl Fn() -> Option<u64> + Send + Sync + 'static) {
        self.unindexed.get_or_init(|| Box::new(count));
    }

    /// Counts the disks of `dirs` in `veil_disk_free_bytes`, beside that of the working directory.
    pub fn watch_disks(&self, dirs: impl IntoIterator<Item = PathBuf>) {
        self.disks.dirs.lock().extend(dirs);
    }

    /// Adds a metric that the node updates as it works. Every name gets the prefix `veil_`.
    pub fn register(&self, name: &str, help: &str, metric: &(impl Metric + Clone)) {
        self.registry.write().register(name, help, metric.clone());
    }

    /// Calls `report` at every scrape.
    pub fn sample(&self, report: impl Fn(&mut Samples) + Send + Sync + 'static) {
        self.registry.write().register_collector(Box::new(Sampler(Box::new(report))));
    }
}

impl Readiness {
    fn get(&self) -> Result<(), String> {
        match &self.checks.read()[..] {
            _ if self.shutdown.is_cancelled() => Err("stopping".into()),
            [] => Err("starting".into()),
            checks => checks.iter().try_for_each(|check| check()),
        }
    }
}

async fn health(State(warnings): State<Arc<Warnings>>) -> String {
    let warnings = Vec::from_iter(warnings.read().iter().filter_map(|warning| warning()));
    warnings.iter().fold("alive\n".into(), |text, warning| text + "warning: " + warning + "\n")
}

async fn run(State((started, unindexed)): State<(Duration, Arc<Count>)>) -> axum::Json<Run> {
    let unindexed_batches = unindexed.get().and_then(|count| count());
    axum::Json(Run { started_ms: started.as_millis() as u64, unindexed_batches })
}

async fn ready(State(readiness): State<Arc<Readiness>>) -> (StatusCode, String) {
    match readiness.get() {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn metrics(
    State((registry, disks)): State<(Arc<RwLock<Registry>>, Arc<Disks>)>,
) -> impl IntoResponse {
    disks.measure(|dir| veil_disk::free_disk_bytes(dir).ok()).await;
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry.read())
        .map(|()| ([(CONTENT_TYPE, OPEN_METRICS)], text))
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}
