//! A leader's part in handing over: when it stops, is short of room, or is much slower than another.

use std::time::Duration;

use futures::future::join_all;
use openraft::Instant as _;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::applier::Raft;
use crate::fitness::is_outdone;
use crate::node::{Metrics, Node, metrics};
use crate::wire::Frame;

/// For each of the two steps of a hand-over. After it, the others elect a leader as after a crash.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor must get the rest of the log within a hand-over.
const SUCCESSOR_LAG_BYTES_MAX: u64 = 32 << 20;
/// For how long a leader is slow before it looks for a successor. A busy second is over by then.
const SLOW_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Succession<'a> {
    node: &'a Node,
    raft: &'a Raft,
    lease: Duration,
}

impl<'a> Succession<'a> {
    pub fn new(node: &'a Node, raft: &'a Raft) -> Self {
        Self { node, raft, lease: node.config.tuning.lease }
    }

    /// Runs until Raft fails. An unfit leader still sends heartbeats, so the others would never
    /// elect anyone.
    pub async fn run(&self) -> Result<(), Error> {
        let (mut slow_for, tick) = (Duration::ZERO, self.lease / 4);
        loop {
            sleep(tick).await;
            let (short_of_room, wait) = {
                let fitness = self.node.fitness.lock();
                (fitness.short_of_room, fitness.wait_of_commands())
            };
            let is_slow = metrics(self.raft).state.is_leader() && wait > self.slow_wait();
            // It need not be slow all the time, as when the commands are few.
            slow_for = if is_slow { slow_for + tick } else { slow_for.saturating_sub(tick / 2) };
            let successor = if short_of_room && let Some(successor) = self.nearest(true).await {
                tracing::warn!(successor, "handing over, as this node is short of disk or memory");
                Some(successor)
            } else if slow_for >= SLOW_FOR {
                slow_for = SLOW_FOR / 2;
                self.quicker().await
            } else {
                None
            };
            if let Some(successor) = successor {
                self.hand_over(successor).await?;
                self.node.proposer.set_paused(false);
                sleep(self.lease).await;
            }
        }
    }

    /// A wait below this is not worth a change of leader.
    fn slow_wait(&self) -> Duration {
        self.lease / 8
    }

    /// Hands over before this member stops, if it leads.
    pub async fn leave(&self) -> Result<(), Error> {
        self.node.proposer.set_paused(true);
        wait_until(|| self.node.proposer.is_idle()).await;
        match self.nearest(false).await {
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

    /// On a leader: the followers that could take over, the best placed first.
    async fn candidates(&self, only_if_fit: bool) -> Option<Vec<usize>> {
        let Metrics { replication, heartbeat, last_log_index, .. } = metrics(self.raft);
        let (matched, heard, end) = (replication?, heartbeat?, last_log_index? + 1);
        let log = self.node.disk.log().ok()?;
        let candidates = heard.into_iter().filter_map(|(member, heard)| {
            let lag = log.bytes_of(matched.get(&member)?.as_ref()?.index + 1..end);
            let near = heard?.into_inner().elapsed() < self.lease && lag <= SUCCESSOR_LAG_BYTES_MAX;
            (near && member != self.node.config.member).then_some((member, lag))
        });
        let ranked = candidates.map(|(member, lag)| async move {
            let report = timeout(self.lease, self.node.peers[member].report()).await.ok()?.ok()?;
            (report.has_joined() && (report.fit || !only_if_fit)).then_some((
                !report.fit,
                lag,
                member,
            ))
        });
        let mut ranked: Vec<_> = join_all(ranked).await.into_iter().flatten().collect();
        ranked.sort_unstable();
        Some(ranked.into_iter().map(|(_, _, member)| member).collect())
    }

    async fn nearest(&self, only_if_fit: bool) -> Option<usize> {
        self.candidates(only_if_fit).await?.first().copied()
    }

    /// The follower that would be the quickest leader, if that is by far quicker than this one.
    async fn quicker(&self) -> Option<usize> {
        let candidates = self.candidates(true).await?;
        let own = Some(self.node.forecast().await).filter(|own| *own > self.slow_wait())?;
        let forecasts = candidates.into_iter().map(|member| async move {
            let mut client = self.node.peers[member].control.clone();
            let reply = timeout(3 * self.lease, client.forecast(Frame::of(&()))).await;
            Some((Duration::from_micros(reply.ok()?.ok()?.get_ref().open().ok()?), member))
        });
        let (best, successor) = join_all(forecasts).await.into_iter().flatten().min()?;
        is_outdone(own, best).then(|| {
            tracing::warn!(
                successor,
                ?own,
                ?best,
                "handing over, as this node is slow; check its cores, disk and links"
            );
            self.node.fitness.lock().note_giving_way(own, Instant::now().into_std());
            successor
        })
    }
}

async fn wait_until(done: impl Fn() -> bool) {
    let deadline = Instant::now() + HAND_OVER_TIMEOUT;
    while !done() && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
}
