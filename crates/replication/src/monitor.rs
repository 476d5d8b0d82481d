//! Watches a running replica: who leads, and whether this member is fit to.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::Instant as _;
use tokio::time::sleep_until;

use crate::applier::Raft;
use crate::fitness::{Count, Sample};
use crate::node::{Metrics, Node, metrics};
use crate::proposal::Epoch;
use crate::standstill::Headway;
use crate::{Error, Leadership, Need};

const TICK: Duration = Duration::from_millis(10);
/// Between an election and the start of its epoch, each tick adds to the pause that clients see.
const STARTING_TICK: Duration = Duration::from_millis(2);
/// Followers commit without the leader's own disk, so what that has yet to write piles up in memory.
const UNSYNCED_BYTES_MAX: u64 = 256 << 20;
/// Each follower calls its leader once in a lease.
const UNCALLED_LEASES: u32 = 5;

pub(crate) struct Monitor<'a> {
    node: &'a Node,
    raft: &'a Raft,
    /// The number of the latest epoch in which this member led.
    latest: Option<u64>,
}

impl<'a> Monitor<'a> {
    pub fn new(node: &'a Node, raft: &'a Raft) -> Self {
        Self { node, raft, latest: None }
    }

    /// Runs until Raft fails.
    pub async fn run(mut self) -> Result<(), Error> {
        loop {
            let lateness = self.tick().await;
            // Read first: a command that was no longer in flight is then in the metrics' log.
            let idle = self.node.proposer.is_idle();
            let metrics = metrics(self.raft);
            metrics.running_state.as_ref().map_err(Error::halted)?;
            self.publish_leadership(&metrics, idle);
            self.judge_fitness(&metrics, lateness)?;
            self.judge_port();
            self.judge_headway(&metrics);
            self.size_appends()?;
            self.judge_election(&metrics)?;
        }
    }

    /// Returns how late it came.
    async fn tick(&self) -> Duration {
        let elected = metrics(self.raft).state.is_leader();
        let starting = elected && self.node.leadership.borrow().leading.is_none();
        let due = Instant::now() + if starting { STARTING_TICK } else { TICK };
        sleep_until(due.into()).await;
        self.node.disk.timers.pause.record_since(due);
        due.elapsed()
    }

    fn is_recent(&self, at: Option<impl openraft::Instant>) -> bool {
        at.is_some_and(|at| at.elapsed() < self.node.config.tuning.lease)
    }

    /// An epoch starts only when nothing proposed earlier is still undecided, so the machine's state
    /// is then the whole truth. That holds also when a lease lapses and comes back within one term.
    fn epoch(&mut self, metrics: &Metrics, idle: bool) -> Option<Epoch> {
        let leader = metrics.vote.leader_id;
        let heard = self.is_recent(metrics.last_quorum_acked.map(|at| at.into_inner()));
        if !metrics.state.is_leader() || !(heard || self.node.is_only_voter()) {
            return None;
        }
        if self.node.leadership.borrow().leading.is_some() {
            return self.node.proposer.epoch().filter(|epoch| epoch.leader == leader);
        }
        let applied = metrics.last_applied?;
        let settled = idle && metrics.last_log_index == Some(applied.index);
        if !settled || applied.leader_id != leader || self.node.proposer.is_paused() {
            return None;
        }
        if self.latest.replace(applied.index) == Some(applied.index) {
            // The last epoch added nothing to the log, and this one needs a number of its own.
            self.node.proposer.add_blank();
            return None;
        }
        Some(Epoch { number: applied.index, leader })
    }

    fn publish_leadership(&mut self, metrics: &Metrics, idle: bool) {
        let epoch = self.epoch(metrics, idle);
        let leader = match metrics.state.is_leader() {
            true => epoch.map(|epoch| epoch.leader.node_id),
            false => {
                let heard = self.is_recent(metrics.last_leader_contact.map(|at| at.into_inner()));
                metrics.current_leader.filter(|_| heard)
            }
        };
        self.node.leadership.send_if_modified(|shown| {
            let leading = epoch.map(|epoch| epoch.number);
            if leading != shown.leading {
                tracing::info!(
                    term = metrics.current_term,
                    leading = epoch.is_some(),
                    "leadership"
                );
                // Inside the watch's lock, so that no caller sees one without the other.
                self.node.proposer.admit(epoch);
            }
            let now = Leadership { leader, leading, ready: shown.ready || leading.is_some() };
            std::mem::replace(shown, now) != now
        });
    }

    fn judge_election(&self, metrics: &Metrics) -> Result<(), Error> {
        let committed = metrics.cluster_committed.max(metrics.local_committed);
        if committed.is_some_and(|last| last.leader_id == metrics.vote.leader_id) {
            self.node.disk.log()?.restraint().note_success(metrics.vote.into());
        }
        Ok(())
    }

    /// An append is acknowledged only as a whole, and on a slow link the lease rests on those answers
    /// alone, because heartbeats come back too late to count. So several must fit in the windows of a majority.
    fn size_appends(&self) -> Result<(), Error> {
        let fed = self.node.peers.iter().filter(|peer| peer.is_being_fed());
        let windows = Vec::from_iter(fed.map(|it| (it.member, it.window_bytes.load(Relaxed))));
        let shared = self.node.membership().reached_by_quorum(self.node.config.member, &windows);
        let widest = windows.iter().map(|(_, bytes)| *bytes).max();
        self.node.disk.log()?.limit_appends(shared.or(widest).unwrap_or(0) / 4);
        Ok(())
    }

    /// A leader's own calls keep it in the lead, even if nobody can call it. So its followers do.
    fn judge_port(&self) {
        let leads = self.node.leadership.borrow().leading.is_some() && !self.node.is_only_voter();
        let called_at = self.node.fitness.lock().called_at;
        let patience = self.node.config.tuning.lease * UNCALLED_LEASES;
        self.node.set_lacking(
            Need::Callers,
            leads && called_at.is_some_and(|it| it.elapsed() > patience),
        );
        let is_shut = self.node.fitness.lock().port.is_shut();
        self.node.set_lacking(Need::NewCallers, is_shut);
    }

    fn judge_headway(&self, metrics: &Metrics) {
        let (peers, committed) =
            (&self.node.peers, metrics.local_committed.map_or(0, |it| it.index));
        let proposed = metrics.last_log_index.unwrap_or(0);
        let is_due = metrics.state.is_leader()
            && !self.node.is_only_voter()
            && proposed > committed
            // A member that the majority needs may be getting a snapshot.
            && peers.iter().all(|peer| peer.needs_log_after.load(Relaxed) == 0);
        let headway = is_due.then(|| Headway {
            proposed,
            committed,
            delivered_bytes: peers.iter().map(|peer| peer.delivered_bytes.load(Relaxed)).sum(),
            is_heard_by_majority: self
                .is_recent(metrics.last_quorum_acked.map(|at| at.into_inner())),
        });
        let standstill = &mut self.node.fitness.lock().standstill;
        let was_long = standstill.is_long();
        standstill.note(headway, self.node.config.tuning.hung_after() / 2, Instant::now());
        if standstill.is_long() && !was_long {
            tracing::warn!(
                "giving up the lead, as the log reaches no majority; check links and disks"
            );
        }
    }

    fn judge_fitness(&mut self, metrics: &Metrics, lateness: Duration) -> Result<(), Error> {
        let unsynced = self.node.disk.log()?.unsynced();
        let committed = metrics.local_committed.map_or(0, |id| id.index);
        let (applied, in_group) =
            (self.node.applied_index.load(Relaxed), metrics.cluster_committed);
        let covered = applied.max(metrics.snapshot.map_or(0, |id| id.index));
        let sample = Sample {
            lateness,
            synced: Count { done: unsynced.start, due: unsynced.end },
            committed: Count { done: committed, due: metrics.last_log_index.unwrap_or(0) },
            applied: Count { done: applied, due: committed },
            followed: Count { done: covered, due: in_group.map_or(committed, |id| id.index) },
        };
        self.node.fitness.lock().note(sample, Instant::now());
        self.node.proposer.set_log_full(unsynced.end - unsynced.start > UNSYNCED_BYTES_MAX);
        if let Some(contact) = metrics.last_leader_contact {
            self.node.silence.lock().note_contact(Instant::now() - contact.into_inner().elapsed());
        }
        Ok(())
    }
}
