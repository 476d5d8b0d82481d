//! A replica from opening its directory to releasing it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all, try_join};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use veil_rpc::Identity;

use crate::disk::{Damage, Disk};
use crate::dismissal::keep_dismissing;
use crate::error::is_full_disk;
use crate::growth::Growth;
use crate::knocking::keep_knocking;
use crate::membership::Seating;
use crate::monitor::Monitor;
use crate::node::{Node, Standing};
use crate::peers::Client;
use crate::proposal::{self, Proposer, Queued};
use crate::rejoin::divergence;
use crate::rejoin::going_back::recollect;
use crate::rejoin::join::Join;
use crate::rejoin::last_known_membership::LastKnownMembership;
use crate::rejoin::memo::Memo;
use crate::rejoin::parting::Parting;
use crate::rejoin::survey::{Condition, reign_of};
use crate::roster::Roster;
use crate::succession::Succession;
use crate::{Config, EntryShortener, Error, Leadership, compaction, peers, resizing, takeover};

/// How long a stopping replica waits for the machine, a snapshot and the log.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_AROUND_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Life {
    pub config: Config,
    pub identity: Identity,
    pub group: String,
    pub shortener: Option<Arc<dyn EntryShortener>>,
    pub leaving: CancellationToken,
    pub dropped: CancellationToken,
}

impl Life {
    pub async fn run(self, disk: Disk, opened: oneshot::Sender<Arc<Node>>) -> Result<(), Error> {
        let (node, damage, queued) = self.open(disk).await?;
        let _ = opened.send(node.clone());
        let outcome = tokio::select! {
            biased;
            () = self.dropped.cancelled() => Ok(()),
            replaced = node.roster.replaced(self.config.own_url().address()) => Err(replaced),
            error = divergence::noticed(&node) => Err(error),
            () = node.recalled.cancelled() => Err(Error::Recalled),
            outcome = self.work(&node, damage, queued) => outcome,
            never = ask_around_while_leaderless(&node) => match never {},
            never = keep_calling_the_leader(&node) => match never {},
            never = keep_knocking(&node, &self.identity) => match never {},
            never = keep_dismissing(&node, &self.identity) => match never {},
        };
        let is_full = outcome.as_ref().is_err_and(|error| is_full_disk(error));
        let awaited =
            if is_full { "room on its disk" } else { "a restart, as this replica has stopped" };
        node.standing.lock().waiting_for = Some(awaited.into());
        stop(&node, outcome.is_ok() && !self.dropped.is_cancelled()).await;
        outcome.inspect_err(|error| tracing::error!(%error, "the replica stopped"))
    }

    async fn open(
        &self,
        disk: Disk,
    ) -> Result<(Arc<Node>, Option<Damage>, mpsc::UnboundedReceiver<Queued>), Error> {
        let roster = Arc::new(Roster::open(&self.config, &self.group).await?);
        let memo = Arc::new(Memo::new(&self.config, &self.group, roster.run));
        let peers = peers::connect(&self.config, &roster, &memo, &self.identity)?;
        let members = roster.members.borrow().clone();
        let found = disk.open(Seating::of(&members).taken.len() == 1).await?;
        let mut condition = found.unwrap_or(Condition::Lost);
        let ballot = disk.extent().ballot.unwrap_or_default();
        // Emptying every disk is the operator's way to give up all that the group has promised.
        if condition != Condition::Blank {
            memo.recall_group();
        }
        match condition == Condition::Restarted && memo.claim(ballot, disk.last()) {
            true => condition = Condition::Resuming,
            false => memo.renounce(),
        }
        if self.config.former_trust_disk {
            tracing::warn!(
                "trust_disk is set, and has no effect; delete it, and run `veil cluster trust-disk` \
                 if this replica waits for disks that are gone"
            );
        }
        let (proposer, queued) = Proposer::new(disk.timers.commit.clone());
        let waiting_for = Some("the other members' first answers".into());
        let node = Node {
            config: self.config.clone(),
            disk,
            roster,
            recollection: recollect(&self.config, &memo)?,
            memo,
            peers,
            shortener: self.shortener.clone(),
            proposer,
            raft: Default::default(),
            is_surveying: true.into(),
            resizing: Default::default(),
            leaving: self.leaving.clone(),
            stopped: Default::default(),
            transfer: Default::default(),
            diverged: Default::default(),
            recalled: Default::default(),
            standing: Mutex::new(Standing {
                condition,
                floor: None,
                trusted_ballot: None,
                joined_reign: 0,
                waiting_for,
                is_unbroken: false,
                has_gone_back: false,
                running_since: None,
            }),
            leadership: Default::default(),
            applied_index: Default::default(),
            growth: Arc::new(Growth::new(self.config.snapshot_interval())),
            room: Default::default(),
            fitness: Default::default(),
            silence: Default::default(),
            append_call_ended: Default::default(),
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
        let succession = Succession::new(node, raft);
        let serving = async {
            let changing_leaders = try_join(takeover::run(node, raft), succession.run());
            self.leaving.run_until_cancelled(changing_leaders).await.transpose()?;
            succession.leave().await
        };
        let background = async {
            let (monitor, forwarding) = (Monitor::new(node, raft), proposal::forward(queued, raft));
            let compaction = compaction::run(node, raft);
            tokio::try_join!(
                keep_noting_membership(node),
                monitor.run(),
                join.catch_up(raft),
                forwarding,
                compaction,
                resizing::run(node, raft)
            )
        };
        tokio::select! {
            outcome = serving => outcome,
            Err(error) = background => Err(error),
        }
    }
}

/// This begins after the survey, which needs the membership that the last run noted.
async fn keep_noting_membership(node: &Node) -> Result<Infallible, Error> {
    let mut roster = node.roster.members.subscribe();
    loop {
        let reign = reign_of(node.disk.extent().ballot.unwrap_or_default().term);
        let membership = LastKnownMembership::of(&roster.borrow_and_update(), reign);
        node.memo.note_membership(membership)?;
        roster.changed().await.expect("the roster outlives this call");
    }
}

/// A member that hears from no leader may have missed a change: a new leader's address, or its own removal.
async fn ask_around_while_leaderless(node: &Node) -> Infallible {
    loop {
        sleep(ASK_AROUND_INTERVAL).await;
        if node.leadership.borrow().leader.is_none() {
            let others = node.others().iter().map(|seat| node.peers[seat].report());
            let _ = timeout(ASK_AROUND_INTERVAL, join_all(others)).await;
        }
    }
}

/// Shows the leader that its port can be reached.
async fn keep_calling_the_leader(node: &Node) -> Infallible {
    let lease = node.config.tuning.lease;
    loop {
        let leader = node.leadership.borrow().leader.filter(|it| *it != node.config.member);
        let echo = |mut client: Client, request| async move { client.echo(request).await };
        let call = OptionFuture::from(leader.map(|it| node.peers[it].ask::<(), _>(&(), echo)));
        let _ = tokio::join!(timeout(2 * lease, call), sleep(lease));
    }
}

async fn stop(node: &Node, is_orderly: bool) {
    node.stopped.cancel();
    node.proposer.admit(None);
    node.leadership.send_replace(Leadership::default());
    let stopped = async {
        if let Some(raft) = node.raft.get() {
            let has_stopped = raft.shutdown().await.is_ok();
            if is_orderly
                && has_stopped
                && let Err(error) = Parting::leave(node).await
            {
                tracing::warn!(%error, "the next start will wait for every member");
            }
        }
        node.disk.machine.stop().await;
        let _no_step_of_a_transfer = node.transfer.lock().await;
        node.disk.release().await;
    };
    if timeout(STOP_TIMEOUT, stopped).await.is_err() {
        tracing::warn!("the state machine or the disk is still busy; stopping without it");
    }
}
