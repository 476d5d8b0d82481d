//! A running replica's housekeeping: who leads, and handing over.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};
use tokio::time::{self, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::node::Node;
use crate::proposal::Spell;
use crate::types::{LogId, Raft, Types};
use crate::{Error, Leadership};

const TICK: Duration = Duration::from_millis(10);
/// For each of the two steps of a hand-over. After it, the others elect a leader as after a crash.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);

type Metrics = RaftMetrics<Types>;

pub(crate) struct Monitor<'a> {
    node: &'a Node,
    raft: &'a Raft,
    spell: Option<Spell>,
    /// While it leads and has commands to apply: the last one applied, and since when.
    applying: Option<(Option<LogId>, time::Instant)>,
}

impl<'a> Monitor<'a> {
    pub fn new(node: &'a Node, raft: &'a Raft) -> Self {
        Self { node, raft, spell: None, applying: None }
    }

    /// Runs until Raft fails, or until `leaving` and the hand-over that follows it.
    pub async fn run(mut self, leaving: &CancellationToken) -> Result<(), Error> {
        while leaving.run_until_cancelled(self.tick()).await.is_some() {
            // Read first: a command that was no longer in flight is then in the metrics' log.
            let idle = self.node.proposer.is_idle();
            let metrics = self.metrics();
            metrics.running_state.as_ref().map_err(Error::halted)?;
            self.publish_leadership(&metrics, idle);
            self.resign_if_hung(&metrics).await?;
        }
        self.hand_over().await
    }

    async fn tick(&self) {
        let due = time::Instant::now() + TICK;
        time::sleep_until(due).await;
        self.node.disk.timers.pause.record_since(due.into_std());
    }

    fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    fn is_recent(&self, at: Option<impl Instant>) -> bool {
        at.is_some_and(|at| at.elapsed() < self.node.config.tuning.lease)
    }

    /// A spell starts only when nothing proposed earlier is still undecided, so the machine's state
    /// is then the whole truth. That holds also when a lease lapses and comes back within one term.
    fn spell(&self, metrics: &Metrics, idle: bool) -> Option<Spell> {
        let leader = metrics.vote.leader_id;
        let heard = self.is_recent(metrics.last_quorum_acked.map(|at| at.into_inner()));
        if !metrics.state.is_leader() || !(heard || self.node.size() == 1) {
            return None;
        }
        self.spell.filter(|spell| spell.leader == leader).or_else(|| {
            let applied = metrics.last_applied?;
            let settled = idle && metrics.last_log_index == Some(applied.index);
            (settled && applied.leader_id == leader)
                .then_some(Spell { term: applied.index, leader })
        })
    }

    fn publish_leadership(&mut self, metrics: &Metrics, idle: bool) {
        let spell = self.spell(metrics, idle);
        let leader = match metrics.state.is_leader() {
            true => spell.map(|spell| spell.leader.node_id),
            false => {
                let heard = self.is_recent(metrics.last_leader_contact.map(|at| at.into_inner()));
                metrics.current_leader.filter(|_| heard)
            }
        };
        if spell != self.spell {
            tracing::info!(term = metrics.current_term, leading = spell.is_some(), "leadership");
        }
        self.spell = spell;
        self.node.leadership.send_if_modified(|shown| {
            // Inside the watch's lock, so that no caller sees one without the other.
            self.node.proposer.admit(spell);
            let leading = spell.map(|spell| spell.term);
            let now = Leadership { leader, leading, ready: shown.ready || leading.is_some() };
            std::mem::replace(shown, now) != now
        });
    }

    /// Heartbeats go on while the machine hangs on its disk, so the others would never elect anyone.
    async fn resign_if_hung(&mut self, metrics: &Metrics) -> Result<(), Error> {
        let applied = metrics.last_applied;
        let behind = metrics.state.is_leader() && applied < metrics.local_committed;
        let unchanged = self.applying.filter(|(before, _)| *before == applied);
        self.applying = behind.then(|| unchanged.unwrap_or((applied, time::Instant::now())));

        let limit = self.node.config.tuning.hung_after();
        if self.applying.take_if(|(_, since)| since.elapsed() > limit).is_some()
            && let Some(successor) = self.successor(metrics)
        {
            tracing::error!("nothing was applied for {limit:?}; handing over, so check the disks");
            self.raft.trigger().transfer_leader(successor).await.map_err(Error::halted)?;
        }
        Ok(())
    }

    /// Lets the commands in flight finish, then has the best-placed member elected.
    async fn hand_over(&self) -> Result<(), Error> {
        self.node.proposer.admit(None);
        if self.spell.is_none() {
            return Ok(());
        }
        wait_until(|| self.node.proposer.is_idle()).await;
        self.node.leadership.send_modify(|shown| (shown.leader, shown.leading) = (None, None));

        let own = self.node.config.member;
        let Some(successor) = self.successor(&self.metrics()) else {
            return Ok(());
        };
        self.raft.trigger().transfer_leader(successor).await.map_err(Error::halted)?;
        wait_until(|| self.metrics().current_leader.is_some_and(|leader| leader != own)).await;
        Ok(())
    }

    fn successor(&self, metrics: &Metrics) -> Option<usize> {
        let (matched, heard) = (metrics.replication.as_ref()?, metrics.heartbeat.as_ref()?);
        let others = heard.iter().filter(|(member, _)| **member != self.node.config.member);
        let alive = others.filter(|(_, at)| self.is_recent(at.map(|at| at.into_inner())));
        let best = alive.max_by_key(|(member, at)| (matched.get(member), at.map(|at| *at)));
        best.map(|(member, _)| *member)
    }
}

async fn wait_until(done: impl Fn() -> bool) {
    let polled = async {
        while !done() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let _ = timeout(HAND_OVER_TIMEOUT, polled).await;
}
