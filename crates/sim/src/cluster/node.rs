//! One node, which several faults may hold down at once.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use veil_chain::Verifier;
use veil_rpc::{NodeUrl, Role, Route};

use crate::world::Machine;

/// As in the service unit.
const RESTART_PAUSE: Duration = Duration::from_secs(2);
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(3);

/// A node's settings, and its part in making or checking proofs.
#[derive(Clone)]
pub enum Config {
    Ledger(veil_ledger::Config, veil_chain::Check),
    Sequencer(veil_sequencer::Config, veil_settlement::ProofCheck),
    Builder(veil_builder::Config, veil_settlement::ProofCheck),
    Gateway(veil_gateway::Config),
    Prover(veil_prover::Config, veil_prover::Engine),
}

#[derive(Clone, Copy, Debug)]
pub enum Stop {
    Kill,
    /// Asks it to stop, and kills it if it has not soon done so.
    Shutdown,
    PowerCut,
}

pub struct Node {
    pub machine: Machine,
    route: Route,
    /// A change takes effect at the next start.
    pub config: Mutex<Config>,
    /// Exits that no fault caused.
    pub troubles: Mutex<Vec<String>>,
    /// Set while a fault gives it cause to exit.
    pub may_exit: Mutex<bool>,
    /// False for a replica that has yet to be added, or is being removed.
    pub is_member: Mutex<bool>,
    holds: tokio::sync::Mutex<Holds>,
    failed: Notify,
}

struct Holds {
    stops: u32,
    pauses: u32,
    shutdown: CancellationToken,
    exited: CancellationToken,
}

impl Config {
    /// A replica's address and group.
    pub fn replica(&mut self) -> Option<(&mut SocketAddr, &mut veil_replication::Config)> {
        match self {
            Self::Ledger(config, _) => Some((&mut config.listen, &mut config.replication)),
            Self::Sequencer(config, _) => Some((&mut config.listen, &mut config.replication)),
            Self::Builder(..) | Self::Gateway(_) | Self::Prover(..) => None,
        }
    }

    async fn run(self, shutdown: CancellationToken) -> Result<()> {
        match self {
            Self::Ledger(config, check) => {
                veil_ledger::run_with(config, Verifier::without_threads(check), shutdown).await?;
            }
            Self::Sequencer(config, check) => {
                veil_sequencer::run_with(config, check, shutdown).await?
            }
            Self::Builder(config, check) => veil_builder::run_with(config, check, shutdown).await?,
            Self::Gateway(config) => veil_gateway::run(config, shutdown).await?,
            Self::Prover(config, engine) => veil_prover::run_with(config, engine, shutdown).await?,
        }
        Ok(())
    }
}

impl Node {
    /// It is held down once, so [`start`](Self::start) starts it.
    pub fn new(machine: Machine, url: NodeUrl, config: Config) -> Arc<Self> {
        let (shutdown, exited) = Default::default();
        let holds = Holds { stops: 1, pauses: 0, shutdown, exited }.into();
        let (config, troubles, may_exit, failed) =
            (config.into(), Mutex::default(), false.into(), Notify::new());
        let node = Arc::new(Self {
            machine,
            route: Route::new(&url),
            config,
            troubles,
            may_exit,
            is_member: true.into(),
            holds,
            failed,
        });
        tokio::spawn(node.clone().supervise());
        node
    }

    pub fn role(&self) -> Role {
        self.url().role()
    }

    pub fn url(&self) -> NodeUrl {
        self.route.url()
    }

    /// For a replica that is down.
    pub fn move_to_next_port(&self) -> Result<()> {
        let mut config = self.config.lock();
        let (listen, group) = config.replica().context("only a replica can move")?;
        listen.set_port(listen.port() + 1);
        self.route.move_to(&listen.to_string())?;
        group.move_member(group.member, self.url());
        Ok(())
    }

    /// It stays down until every stop has been matched by a [`start`](Self::start).
    pub async fn stop(&self, how: Stop) {
        let mut holds = self.holds.lock().await;
        holds.stops += 1;
        tracing::info!("{}: {how:?}", self.machine.name());
        match how {
            Stop::Kill => {}
            Stop::PowerCut => self.machine.cut_power().await,
            Stop::Shutdown => {
                holds.shutdown.cancel();
                self.machine.wake();
                holds.exited.run_until_cancelled(sleep(SHUTDOWN_PATIENCE)).await;
            }
        }
        self.machine.kill().await;
        if matches!(how, Stop::PowerCut) {
            self.empty_memory();
        }
        holds.exited.cancel();
    }

    fn empty_memory(&self) {
        let mut config = self.config.lock();
        if let Some(dir) = config.replica().and_then(|(_, group)| group.memo_dir.as_ref()) {
            let emptied = std::fs::remove_dir_all(dir).and_then(|()| std::fs::create_dir(dir));
            emptied.expect("the run's folder is writable");
        }
    }

    pub async fn start(self: &Arc<Self>) {
        let mut holds = self.holds.lock().await;
        holds.stops -= 1;
        if holds.stops > 0 {
            return;
        }
        tracing::info!("{}: Start", self.machine.name());
        (holds.shutdown, holds.exited) = Default::default();
        let (node, config) = (self.clone(), self.config.lock().clone());
        let (shutdown, exited) = (holds.shutdown.clone(), holds.exited.clone());
        self.machine.start(async move {
            if let Err(error) = config.run(shutdown).await {
                tracing::error!("exited: {error:#}");
                let removal = veil_replication::Error::Removed.to_string();
                let is_removed = !*node.is_member.lock() && format!("{error:#}").contains(&removal);
                if !*node.may_exit.lock() && !is_removed {
                    node.troubles.lock().push(format!("exited: {error:#}"));
                }
                node.failed.notify_one();
            }
            exited.cancel();
            Machine::OUTSIDE.wake();
        });
        self.machine.set_paused(holds.pauses > 0);
    }

    /// It stays paused until every pause has been ended.
    pub async fn set_paused(&self, paused: bool) {
        let mut holds = self.holds.lock().await;
        holds.pauses = if paused { holds.pauses + 1 } else { holds.pauses - 1 };
        tracing::info!(paused, "{}", self.machine.name());
        self.machine.set_paused(holds.pauses > 0);
    }

    async fn supervise(self: Arc<Self>) {
        loop {
            self.failed.notified().await;
            self.stop(Stop::Kill).await;
            sleep(RESTART_PAUSE).await;
            self.start().await;
        }
    }
}
