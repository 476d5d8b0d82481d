//! A leader's part in handing over: when it stops or is to be removed, lacks what another has, or is much slower than another.

use std::time::Duration;

use futures::future::join_all;
use openraft::Instant as _;
use tokio::time::{Instant, sleep, timeout};
use veil_rpc::Stage;

use crate::Error;
use crate::applier::Raft;
use crate::fitness::{Prospect, is_outdone};
use crate::membership::Seats;
use crate::needs::{Lacks, Outdone};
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
        let (mut slow_for, mut outdone) = (Duration::ZERO, Outdone::default());
        let tick = self.lease / 4;
        loop {
            sleep(tick).await;
            let leads = metrics(self.raft).state.is_leader();
            let is_slow = leads && self.node.fitness.lock().wait_of_commands() > self.slow_wait();
            // It need not be slow all the time, as when the commands are few.
            slow_for = if is_slow { slow_for + tick } else { slow_for.saturating_sub(tick / 2) };
            let mut successor = None;
            if leads && !self.lacks().is_empty() {
                successor = self.better_off(&mut outdone).await;
            } else {
                outdone = Outdone::default();
            }
            if leads && !self.staying().has(self.node.config.member) {
                successor = self.prospects().await.into_iter().min().map(|(_, member)| member);
            }
            if successor.is_none() && slow_for >= SLOW_FOR {
                slow_for = SLOW_FOR / 2;
                successor = self.quicker().await;
            }
            if let Some(successor) = successor {
                self.hand_over(successor).await?;
                self.node.proposer.set_paused(false);
                outdone = Outdone::default();
                sleep(self.lease).await;
            }
        }
    }

    /// The voters that are not to be removed.
    fn staying(&self) -> Seats {
        let voters = self.node.membership().voters;
        voters & Seats::at(&self.node.roster.members.borrow(), Stage::is_staying)
    }

    fn lacks(&self) -> Lacks {
        self.node.fitness.lock().lacks
    }

    /// A wait below this is not worth a change of leader.
    fn slow_wait(&self) -> Duration {
        self.lease / 8
    }

    /// Hands over before this member stops, if it leads.
    pub async fn leave(&self) -> Result<(), Error> {
        self.node.proposer.set_paused(true);
        wait_until(|| self.node.proposer.is_idle()).await;
        match self.candidates().await.unwrap_or_default().first() {
            Some(successor) => self.hand_over(*successor).await,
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
    async fn candidates(&self) -> Option<Vec<usize>> {
        let Metrics { replication, heartbeat, last_log_index, .. } = metrics(self.raft);
        let (matched, heard, end) = (replication?, heartbeat?, last_log_index? + 1);
        let log = self.node.disk.log().ok()?;
        let candidates = heard.into_iter().filter_map(|(member, heard)| {
            let lag = log.bytes_of(matched.get(&member)?.as_ref()?.index + 1..end);
            let near = heard?.into_inner().elapsed() < self.lease && lag <= SUCCESSOR_LAG_BYTES_MAX;
            (near && member != self.node.config.member && self.staying().has(member))
                .then_some((member, lag))
        });
        let ranked = candidates.map(|(member, lag)| async move {
            let report =
                timeout(self.lease, self.node.peers[member].rough_report()).await.ok()??;
            report.has_joined().then_some((!report.fit, lag, member))
        });
        let mut ranked: Vec<_> = join_all(ranked).await.into_iter().flatten().collect();
        ranked.sort_unstable();
        Some(ranked.into_iter().map(|(_, _, member)| member).collect())
    }

    /// The candidates that could win an election now, each with how it would do.
    async fn prospects(&self) -> Vec<(Prospect, usize)> {
        let asked = self.candidates().await.into_iter().flatten().map(|member| async move {
            let mut client = self.node.peers[member].control.clone();
            let reply = timeout(3 * self.lease, client.forecast(Frame::of(&()))).await;
            Some((reply.ok()?.ok()?.get_ref().open::<Option<Prospect>>().ok()??, member))
        });
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// The follower that lacks the least, once that has been less than this member for long enough.
    async fn better_off(&self, outdone: &mut Outdone) -> Option<usize> {
        let (best, successor) = self.prospects().await.into_iter().min()?;
        let own = self.lacks();
        outdone.judge(own, best.lacks, Instant::now().into_std()).then(|| {
            tracing::warn!(successor, "handing over, as this node lacks {own}");
            successor
        })
    }

    /// The follower that would be the quickest leader, if that is by far quicker than this one and
    /// lacks no more.
    async fn quicker(&self) -> Option<usize> {
        let own = Some(self.node.forecast().await).filter(|own| *own > self.slow_wait())?;
        let able = self.prospects().await.into_iter().filter(|(it, _)| it.lacks <= self.lacks());
        let (best, successor) = able.map(|(it, member)| (it.wait(), member)).min()?;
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
