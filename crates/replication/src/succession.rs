//! Changing the leader without waiting for a lease to run out.

use std::time::Duration;

use futures::future::join_all;
use openraft::Instant as _;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::node::{Metrics, Node, metrics};
use crate::survey::Condition;
use crate::types::{Raft, Vote};

/// For each of the two steps of a hand-over. After it, the others elect a leader as after a crash.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor must get the rest of the log within a hand-over.
const SUCCESSOR_LAG_BYTES_MAX: u64 = 32 << 20;

pub(crate) struct Succession<'a> {
    node: &'a Node,
    raft: &'a Raft,
    lease: Duration,
}

impl<'a> Succession<'a> {
    pub fn new(node: &'a Node, raft: &'a Raft) -> Self {
        Self { node, raft, lease: node.config.tuning.lease }
    }

    /// Runs until Raft fails.
    pub async fn run(&self) -> Result<(), Error> {
        tokio::try_join!(self.replace_dead_leaders(), self.give_way_while_unfit()).map(drop)
    }

    /// Silence may be a pause, and is waited out. But a closed port shows that a process has ended.
    async fn replace_dead_leaders(&self) -> Result<(), Error> {
        loop {
            let call_ended = self.node.append_call_ended.notified();
            let alarmed = timeout(self.lease / 8, call_ended).await.is_ok();
            let Metrics { vote, last_leader_contact, .. } = metrics(self.raft);
            let silence = last_leader_contact.map(|at| at.into_inner().elapsed());
            let worried = silence.is_some_and(|silence| {
                silence < 2 * self.lease && (alarmed || silence > self.lease / 4)
            });
            let leader = vote.leader_id.node_id;
            let following = vote.committed && leader != self.node.config.member;
            if worried && following && self.has_ended(leader).await {
                self.replace(vote).await?;
            }
        }
    }

    async fn has_ended(&self, member: usize) -> bool {
        match timeout(self.lease / 4, self.node.peers[member].report()).await {
            Ok(Ok(report)) => !matches!(report.condition, Condition::Current | Condition::Vouched),
            Ok(Err(_)) => true,
            Err(_) => false,
        }
    }

    /// Gives up the leader's lease, and stands. If this member is mistaken, the others still honour
    /// their leases and refuse its pre-vote, so nothing is disturbed.
    async fn replace(&self, leader: Vote) -> Result<(), Error> {
        let (own, dead) = (self.node.config.member, leader.leader_id.node_id);
        let release = TransferLeaderRequest::new(leader, dead, None);
        let _ = self.raft.handle_transfer_leader(release).await.map_err(Error::halted)?;
        // The members take turns, so that their campaigns rarely cross.
        let turn = (own + self.node.size() - dead) % self.node.size();
        sleep(self.lease / 40 * turn as u32).await;
        let may_stand = self.node.standing.lock().floor.is_none();
        if may_stand && metrics(self.raft).vote == leader {
            self.raft.trigger().elect(true).await.map_err(Error::halted)?;
        }
        Ok(())
    }

    /// An unfit leader still sends heartbeats, so the others would never elect anyone.
    async fn give_way_while_unfit(&self) -> Result<(), Error> {
        loop {
            sleep(self.lease / 4).await;
            if let Some(why) = self.node.fitness.complaint()
                && let Some(successor) = self.successor(true).await
            {
                tracing::warn!(successor, "handing over, because {why}");
                self.hand_over(successor).await?;
                self.node.proposer.set_paused(false);
                sleep(self.lease).await;
            }
        }
    }

    /// Hands over before this member stops, if it leads.
    pub async fn leave(&self) -> Result<(), Error> {
        self.node.proposer.set_paused(true);
        wait_until(|| self.node.proposer.is_idle()).await;
        match self.successor(false).await {
            Some(successor) => self.hand_over(successor).await,
            None => Ok(()),
        }
    }

    /// Lets the commands in flight finish, then has `successor` elected.
    async fn hand_over(&self, successor: usize) -> Result<(), Error> {
        let (own, proposer) = (self.node.config.member, &self.node.proposer);
        proposer.set_paused(true);
        wait_until(|| proposer.is_idle()).await;
        self.node.leadership.send_modify(|shown| {
            proposer.admit(None);
            (shown.leader, shown.leading) = (None, None);
        });
        self.raft.trigger().transfer_leader(successor).await.map_err(Error::halted)?;
        let leader = || metrics(self.raft).current_leader;
        wait_until(|| leader().is_some_and(|leader| leader != own)).await;
        Ok(())
    }

    /// On a leader: the follower that is best placed to take over.
    async fn successor(&self, only_if_fit: bool) -> Option<usize> {
        let Metrics { replication, heartbeat, last_log_index, .. } = metrics(self.raft);
        let (matched, heard, end) = (replication?, heartbeat?, last_log_index? + 1);
        let log = self.node.disk.log().ok()?;
        let candidates = heard.into_iter().filter_map(|(member, heard)| {
            let lag = log.bytes_of(matched.get(&member)?.as_ref()?.index + 1..end);
            let near = heard?.into_inner().elapsed() < self.lease && lag <= SUCCESSOR_LAG_BYTES_MAX;
            (near && member != self.node.config.member).then_some((member, lag))
        });
        let ranked = candidates.map(|(member, lag)| async move {
            let report =
                timeout(self.lease / 2, self.node.peers[member].report()).await.ok()?.ok()?;
            let ready = matches!(report.condition, Condition::Current | Condition::Vouched);
            (ready && (report.fit || !only_if_fit)).then_some((!report.fit, lag, member))
        });
        join_all(ranked).await.into_iter().flatten().min().map(|(_, _, member)| member)
    }
}

async fn wait_until(done: impl Fn() -> bool) {
    let deadline = Instant::now() + HAND_OVER_TIMEOUT;
    while !done() && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
}
