use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::service::Routes;
use veil_rpc::Identity;

use crate::compaction::{self, Growth};
use crate::disk::{Damage, Disk};
use crate::join::Join;
use crate::machine::MachineThread;
use crate::monitor::Monitor;
use crate::network::Peers;
use crate::node::{Node, Standing};
use crate::proposal::{self, Proposer, Queued};
use crate::service::Service;
use crate::snapshot::excerpt;
use crate::survey::Condition;
use crate::types::Command;
use crate::{Config, Error, Leadership, Proposal, ReadError, StateMachine, Status};

/// How long a stopping replica waits for the machine, and then for a snapshot job.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// One member of a group, whose machine has the output type `O`.
///
/// Clones share the member. Dropping the last one stops it without a hand-over.
pub struct Replica<O> {
    shared: Arc<Shared>,
    output: PhantomData<fn() -> O>,
}

struct Shared {
    node: Arc<Node>,
    service: Service,
    leaving: CancellationToken,
    /// Set once the replica has stopped and released its files.
    stopped: watch::Receiver<Option<Result<(), Error>>>,
    _stop_on_drop: DropGuard,
}

impl<O> Clone for Replica<O> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), output: PhantomData }
    }
}

impl<O: Send + Sync + 'static> Replica<O> {
    /// Opens the data directory and restores `machine`. Returns before the group has been reached.
    ///
    /// A new group starts when all of its members are up with empty directories.
    pub async fn start(
        config: Config,
        identity: &Identity,
        machine: impl StateMachine<Output = O>,
    ) -> Result<Self, Error> {
        config.check()?;
        let growing_dir = machine.growing_dir();
        let disk = Disk::lock(&config, MachineThread::spawn(machine)?, growing_dir)?;
        let (opened, node) = oneshot::channel();
        let (report_stop, stopped) = watch::channel(None);
        let (leaving, dropped) = (CancellationToken::new(), CancellationToken::new());
        let _stop_on_drop = dropped.clone().drop_guard();
        let life = Life { config, identity: identity.clone(), leaving: leaving.clone(), dropped };
        std::thread::Builder::new()
            .name("replica".into())
            .spawn(move || report_stop.send_replace(Some(life.run(disk, opened))))?;

        let Ok(node) = node.await else {
            return Err(wait_for_stop(stopped).await.err().unwrap_or(Error::halted("at start")));
        };
        let service = Service::new(node.clone());
        let shared = Arc::new(Shared { node, service, leaving, stopped, _stop_on_drop });
        Ok(Self { shared, output: PhantomData })
    }

    /// Adds the calls that the other members make. Serve them at once: they wait for this one.
    pub fn add_routes(&self, routes: Routes) -> Routes {
        self.shared.service.clone().add_to(routes)
    }

    /// Queues `command` for the log. Commands are applied in the order of these calls.
    pub fn propose(&self, command: Bytes) -> Proposal<O> {
        self.shared.node.proposer.propose(None, Command(command), self.leadership())
    }

    /// Like [`propose`](Self::propose), for a command that is valid only in this [term](Leadership).
    pub fn propose_in(&self, term: u64, command: Bytes) -> Proposal<O> {
        self.shared.node.proposer.propose(Some(term), Command(command), self.leadership())
    }

    /// Returns once this replica has applied every command that was acknowledged before the call.
    pub async fn read_barrier(&self) -> Result<(), ReadError> {
        self.shared.node.read_barrier().await
    }

    /// Has a snapshot taken soon, however little the log has grown.
    pub fn request_snapshot(&self) {
        self.shared.node.growth.request_snapshot();
    }

    /// The log applied since the start, in units of what sets off a snapshot. So while it rises by
    /// one, a snapshot is taken without a request.
    pub fn log_growth(&self) -> f64 {
        self.shared.node.growth.intervals()
    }

    /// The positions of the other members.
    pub fn others(&self) -> Vec<usize> {
        let node = &self.shared.node;
        (0..node.size()).filter(|member| *member != node.config.member).collect()
    }

    /// Part of `member`'s copy of a [growing file](crate::GrowingFile), if it answers and has it.
    /// That copy may be damaged too, so check what comes.
    pub async fn excerpt(&self, member: usize, name: &str, bytes: Range<u64>) -> Option<Vec<u8>> {
        excerpt::fetch(self.shared.node.peers.snapshot(member), name, bytes).await
    }

    /// Follows who leads.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.shared.node.leadership.subscribe()
    }

    /// The replica's state. Never waits for other members.
    pub fn status(&self) -> Status {
        self.shared.node.status()
    }

    /// Makes the replica's state the node's readiness, and adds its metrics.
    pub fn report_to(&self, monitor: &veil_monitor::Monitor) {
        let replica = self.clone();
        monitor.ready_when(move || replica.status().readiness());
        let replica = self.clone();
        monitor.sample(move |samples| replica.status().report(samples));
        self.shared.node.disk.timers.report_to(monitor);
    }

    /// Returns only if the replica stops by itself, as after a failed write. The node should exit.
    pub async fn failed(&self) -> Error {
        match wait_for_stop(self.shared.stopped.clone()).await {
            Err(error) => error,
            Ok(()) => std::future::pending().await,
        }
    }

    /// Hands leadership over, stops, drops the machine and releases the directory.
    ///
    /// The hand-over needs the routes, so stop serving them only afterwards.
    pub async fn shutdown(&self) {
        self.shared.leaving.cancel();
        let _ = wait_for_stop(self.shared.stopped.clone()).await;
    }
}

async fn wait_for_stop(mut stop: watch::Receiver<Option<Result<(), Error>>>) -> Result<(), Error> {
    let outcome = stop.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
    outcome.unwrap_or_else(|| Err(Error::halted("its thread panicked")))
}

/// A replica from opening its directory to releasing it.
struct Life {
    config: Config,
    identity: Identity,
    leaving: CancellationToken,
    dropped: CancellationToken,
}

impl Life {
    /// Consensus has a runtime of its own, so that the caller's tasks cannot delay its timers.
    fn run(self, disk: Disk, opened: oneshot::Sender<Arc<Node>>) -> Result<(), Error> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("consensus").enable_all().build()?;
        let (node, damage, queued) = runtime.block_on(self.open(disk))?;
        let _ = opened.send(node.clone());

        let outcome = runtime.block_on(async {
            let outcome = self.dropped.run_until_cancelled(self.work(&node, damage, queued)).await;
            stop(&node).await;
            outcome.unwrap_or(Ok(()))
        });
        runtime.shutdown_timeout(STOP_TIMEOUT);
        node.disk.release();
        outcome.inspect_err(|error| tracing::error!(%error, "the replica stopped"))
    }

    async fn open(
        &self,
        disk: Disk,
    ) -> Result<(Arc<Node>, Option<Damage>, mpsc::UnboundedReceiver<Queued>), Error> {
        let peers = Arc::new(Peers::new(&self.config.members, &self.identity)?);
        let found = disk.open().await?;
        let mut condition = found.unwrap_or(Condition::Lost);
        if self.config.trust_disk && condition == Condition::Restarted {
            tracing::warn!(
                "trust_disk is set, so this disk is not checked; unset it after this start"
            );
            condition = Condition::Vouched;
        }
        let (proposer, queued) = Proposer::new(disk.timers.commit.clone());
        let waiting_for = Some("the other members' first answers".into());
        let node = Node {
            config: self.config.clone(),
            disk,
            peers,
            proposer,
            raft: Default::default(),
            standing: Mutex::new(Standing { condition, floor: None, waiting_for }),
            leadership: Default::default(),
            growth: Arc::new(Growth::new(self.config.snapshot_interval())),
        };
        Ok((Arc::new(node), found.err(), queued))
    }

    async fn work(
        &self,
        node: &Node,
        damage: Option<Damage>,
        queued: mpsc::UnboundedReceiver<Queued>,
    ) -> Result<(), Error> {
        let join = Join::new(node);
        let Some(raft) = self.leaving.run_until_cancelled(join.start_raft(damage)).await else {
            return Ok(());
        };
        let raft = raft?;
        let background = async {
            let forwarding = proposal::forward(queued, raft);
            tokio::try_join!(join.catch_up(raft), forwarding, compaction::run(node, raft))
        };
        tokio::select! {
            outcome = Monitor::new(node, raft).run(&self.leaving) => outcome,
            Err(error) = background => Err(error),
        }
    }
}

async fn stop(node: &Node) {
    node.proposer.admit(None);
    node.leadership.send_replace(Leadership::default());
    node.standing.lock().waiting_for = Some("a restart, as this replica has stopped".into());
    let stopped = async {
        if let Some(raft) = node.raft.get() {
            let _ = raft.shutdown().await;
        }
        node.disk.machine.stop().await;
    };
    if tokio::time::timeout(STOP_TIMEOUT, stopped).await.is_err() {
        tracing::warn!("the state machine is still busy; stopping without it");
    }
}
