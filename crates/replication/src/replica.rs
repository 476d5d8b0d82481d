use std::convert::Infallible;
use std::marker::PhantomData;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::service::Routes;
use veil_rpc::{Identity, Route};

use crate::disk::Disk;
use crate::life::Life;
use crate::log::Log;
use crate::membership::Seats;
use crate::node::Node;
use crate::rejoin::survey::reign_of;
use crate::rejoin::{breaks, going_back};
use crate::service::Service;
use crate::snapshot::excerpt;
use crate::types::{Command, Milestone};
use crate::{Config, Error, Leadership, Need, Proposal, ReadError, StateMachine, Status};

/// Consensus has threads of its own, so that the caller's tasks cannot delay its timers.
const CONSENSUS_THREADS: usize = 2;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A client takes about this long to leave a node that hangs for one that does not.
const LINK_PATIENCE: Duration = Duration::from_secs(5);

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
    /// A new group starts when all of its members are up with empty directories. `group` tells it
    /// from every other of its role, such as `chain 5f1c…`. Its directories and calls are marked with it.
    pub async fn start(
        config: Config,
        identity: &Identity,
        group: &str,
        machine: impl StateMachine<Output = O>,
    ) -> Result<Self, Error> {
        config.check()?;
        let shortener = machine.shortener();
        let disk = Disk::lock(&config, group, machine)?;
        let (opened, node) = oneshot::channel();
        let (report_stop, stopped) = watch::channel(None);
        let (leaving, dropped) = (CancellationToken::new(), CancellationToken::new());
        let _stop_on_drop = dropped.clone().drop_guard();
        let (identity, group) = (identity.clone(), group.to_owned());
        let life = Life { config, identity, group, shortener, leaving: leaving.clone(), dropped };
        veil_host::threads("consensus", CONSENSUS_THREADS, async move {
            report_stop.send_replace(Some(life.run(disk, opened).await));
        })?;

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
    ///
    /// If a command that was queued does not take effect, no later one of its epoch does, and the
    /// epoch ends. One that is refused as busy or too large was not queued.
    pub fn propose(&self, command: Bytes) -> Proposal<O> {
        self.shared.node.proposer.propose(None, Command(command), self.leadership())
    }

    /// Like [`propose`](Self::propose), for a command that is valid only in this [epoch](Leadership).
    pub fn propose_in(&self, epoch: u64, command: Bytes) -> Proposal<O> {
        self.shared.node.proposer.propose(Some(epoch), Command(command), self.leadership())
    }

    /// Returns once this replica has applied every command that was acknowledged before the call.
    pub async fn read_barrier(&self) -> Result<(), ReadError> {
        self.shared.node.read_barrier().await
    }

    /// Says whether this node lacks something that a leader needs. Call it on every member. A leader
    /// hands over to a member that lacks less.
    pub fn set_lacking(&self, need: Need, is_lacking: bool) {
        self.shared.node.set_lacking(need, is_lacking);
    }

    /// Whether some follower lacks `need`, and the working ones that do not are too few for a majority. No
    /// hand-over cures that. One that is silent or behind is not working. False on a member that does not lead.
    pub async fn most_followers_lack(&self, need: Need) -> bool {
        let node = &self.shared.node;
        if node.leadership.borrow().leading.is_none() {
            return false;
        }
        let asked = self.others().into_iter().map(async |member| {
            let report = timeout(PROBE_INTERVAL, node.peers[member].report()).await;
            matches!(report, Ok(Ok(it)) if it.is_ready && !it.lacks.contains(need))
                .then_some(member)
        });
        let well = Seats::from_iter(join_all(asked).await.into_iter().flatten());
        // One that has fallen silent is taken to lack what it did.
        self.others().into_iter().any(|member| node.peers[member].lacks.lock().contains(need))
            && !node.membership().is_quorum(well | Seats::only(node.config.member))
    }

    /// Keeps trying a link with `answers`, and lacks `need` while that has long been false or silent.
    pub async fn watch_link<F>(&self, need: Need, answers: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = bool>,
    {
        loop {
            let mut answered = pin!(async {
                while !answers().await {
                    sleep(PROBE_INTERVAL / 4).await;
                }
            });
            if timeout(LINK_PATIENCE, &mut answered).await.is_err() {
                self.set_lacking(need, true);
                answered.await;
                self.set_lacking(need, false);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Has a snapshot taken soon, however little the log has grown.
    pub fn request_snapshot(&self) {
        self.shared.node.growth.request_snapshot();
    }

    /// Has a snapshot taken, so that the log so far leaves the disk with the one after it. That does
    /// not wait for members that are away.
    pub async fn erase_log(&self) {
        let node = &self.shared.node;
        node.disk.log().iter().for_each(Log::close_file);
        // The snapshot is to cover all of the closed file.
        let _ = node.read_barrier().await;
        node.growth.is_erasing.store(true, Relaxed);
        self.request_snapshot();
    }

    /// Has the growing files checked and mended soon, as after bytes were put into them unchecked.
    pub fn request_scrub(&self) {
        self.shared.node.disk.snapshots.suspected.notify_one();
    }

    /// The log applied since the start, in units of what sets off a snapshot. So while it rises by
    /// one, a snapshot is taken without a request.
    pub fn log_growth(&self) -> f64 {
        self.shared.node.growth.intervals()
    }

    /// What the next snapshot needs beside the [reserve](Config::reserve_bytes), as it is written before
    /// the last one is deleted. A member that has no room for it takes none.
    pub fn snapshot_mib(&self) -> u64 {
        self.shared.node.room.lock().beyond_reserve() >> 20
    }

    /// The seats of the voters, which need not include this member.
    pub fn voters(&self) -> Vec<usize> {
        let node = &self.shared.node;
        (node.seating().taken & node.membership().all_voters()).iter().collect()
    }

    /// The seats of the other voters.
    pub fn others(&self) -> Vec<usize> {
        self.voters().into_iter().filter(|seat| *seat != self.shared.node.config.member).collect()
    }

    /// The way to every seat, this one's included, wherever its member has moved. Some are vacant.
    pub fn members(&self) -> &[Route] {
        &self.shared.node.roster.routes
    }

    /// Part of `member`'s copy of a [growing file](crate::GrowingFile), if it answers and has it.
    /// That copy may be damaged too, so check what comes.
    pub async fn excerpt(&self, member: usize, name: &str, bytes: Range<u64>) -> Option<Vec<u8>> {
        let Node { peers, config, .. } = &*self.shared.node;
        excerpt::fetch(peers[member].snapshot.clone(), name, bytes, &config.tuning).await
    }

    /// Follows who leads.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.shared.node.leadership.subscribe()
    }

    /// Says that the caller has found the group's history to be whole, or has logged its answer to the loss.
    pub async fn mark_unbroken(&self) {
        self.shared.node.standing.lock().is_unbroken = true;
        if let Err(error) = going_back::forget(&self.shared.node).await {
            tracing::warn!(%error, "the group's next start will be taken for a restore");
        }
    }

    /// Whether this member is so marked, or joined one that was. The mark is never stored, so it
    /// outlasts a rolling restart and no stop of the whole group, which may be a return to a backup.
    pub fn is_unbroken(&self) -> bool {
        self.shared.node.standing.lock().is_unbroken
    }

    /// Whether a majority of the members has kept running ever since the entry `index` was committed,
    /// through any rolling restart. Otherwise there has been a *break*, and the log may have gone back
    /// to a backup. It waits until a majority has answered, and a member that is still silent then does not count.
    ///
    /// A machine notes the index of the command that answered the last break, and each new
    /// [epoch](Leadership)'s leader asks about that before it proposes anything else.
    pub async fn is_unbroken_since(&self, index: u64) -> bool {
        breaks::is_unbroken_since(&self.shared.node, index).await
    }

    /// Whether the group that this member joined lacked a command that some member had applied in an earlier
    /// run. A reboot erases a member's knowledge of that, unless the loss has been noticed already.
    pub fn has_gone_back(&self) -> bool {
        self.shared.node.standing.lock().has_gone_back
    }

    /// Keeps `milestone` in the machine's memory, where no backup reaches it. Call it before anyone is
    /// told of what it stands for. The other members learn of it within seconds.
    pub fn note_milestone(&self, milestone: [u64; 2]) {
        self.shared.node.memo.note_milestone(Some(self.dated(milestone)));
    }

    /// The greatest that any member is known to have noted since data was last given up. A state that
    /// lacks it has gone back to a backup.
    pub fn milestone(&self) -> Option<[u64; 2]> {
        let noted = self.shared.node.memo.milestone()?;
        let now = self.dated(noted.value);
        (noted.era >= now.era && noted.reign >= now.reign).then_some(noted.value)
    }

    fn dated(&self, value: [u64; 2]) -> Milestone {
        Milestone { era: self.shared.node.disk.era.get().0, reign: self.reign(), value }
    }

    /// Rises each time that a disk is [trusted](crate::trust_disk), when the group may have lost commands. It has
    /// risen before an epoch begins that could lack them.
    pub fn reign(&self) -> u64 {
        reign_of(self.shared.node.disk.extent().ballot.map_or(0, |it| it.term))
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
        let node = self.shared.node.clone();
        monitor.sample(move |samples| {
            let help = "What this replica adds to a command's wait, for its cores, disk and state";
            samples.seconds("replica_delay_seconds", help, node.fitness.lock().delay());
        });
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
