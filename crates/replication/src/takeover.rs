//! A follower's part in replacing a leader that has died, without waiting for its lease to run out.

use std::time::{Duration, Instant};

use openraft::Instant as _;
use openraft::raft::TransferLeaderRequest;
use openraft::type_config::alias::InstantOf;
use tokio::time::{sleep, timeout};
use veil_rpc::MEMBERS_MAX;

use crate::Error;
use crate::applier::Raft;
use crate::node::{Node, metrics};
use crate::types::{Types, Vote};

/// The leader is asked whether it lives once this share of the patience with it has passed.
const WORRY_SHARE: f64 = 0.6;

/// Runs until Raft fails.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Result<(), Error> {
    let (lease, mut pause) = (node.config.tuning.lease, Duration::ZERO);
    loop {
        let alarmed = timeout(pause, node.append_call_ended.notified()).await.is_ok();
        pause = lease / 8;
        let Some((leader, heard_at)) = followed(node, raft) else { continue };
        let patience = node.silence.lock().patience(lease);
        let calm = patience.mul_f64(WORRY_SHARE).min(lease / 4).saturating_sub(heard_at.elapsed());
        if !alarmed && !calm.is_zero() {
            pause = calm;
            continue;
        }
        // The question is always given time, in case it was this member that stalled.
        let wait =
            patience.saturating_sub(heard_at.elapsed()).max(patience.mul_f64(1.0 - WORRY_SHARE));
        let asked = timeout(wait.min(lease / 2), node.peers[leader.leader_id.node_id].report());
        let is_silent = || followed(node, raft) == Some((leader, heard_at));
        let has_ended = match asked.await {
            Ok(report) => !report.is_ok_and(|report| report.has_joined()),
            Err(_) => is_silent() && heard_at.elapsed() >= patience,
        };
        if has_ended {
            stand(node, raft, leader).await?;
            // The others may have given the leader up only since.
            while is_silent() {
                stand(node, raft, leader).await?;
            }
        }
    }
}

/// The leader, and when it was last heard. `None` once Raft's own timers have taken over.
fn followed(node: &Node, raft: &Raft) -> Option<(Vote, InstantOf<Types>)> {
    let metrics = metrics(raft);
    let heard_at = metrics.last_leader_contact?.into_inner();
    let follows = metrics.vote.committed && metrics.vote.leader_id.node_id != node.config.member;
    (follows && heard_at.elapsed() < 2 * node.config.tuning.lease)
        .then_some((metrics.vote, heard_at))
}

/// Gives up the leader's lease, and stands. If this member is mistaken, the others refuse its
/// pre-vote, so nothing is disturbed.
async fn stand(node: &Node, raft: &Raft, leader: Vote) -> Result<(), Error> {
    let (own, dead, lease) =
        (node.config.member, leader.leader_id.node_id, node.config.tuning.lease);
    node.silence.lock().given_up_at = Some(Instant::now());
    let release = TransferLeaderRequest::new(leader, dead, None);
    let _ = raft.handle_transfer_leader(release).await.map_err(Error::halted)?;
    // The members take turns, so that their campaigns rarely cross, and one that is behind goes last.
    let distance = |seat: usize| (seat + MEMBERS_MAX - dead) % MEMBERS_MAX;
    let turn = node.membership().all_voters().filter(|seat| distance(seat) < distance(own)).len();
    let delay = node.fitness.lock().delay().min(lease / 8);
    sleep(lease / 40 * turn as u32 + delay).await;
    let may_stand = node.standing.lock().floor.is_none();
    if may_stand && metrics(raft).vote == leader {
        raft.trigger().elect(true).await.map_err(Error::halted)?;
    }
    Ok(())
}

/// Whether this member still hears from a leader that it has not just given up. Raft itself forgets
/// that leader's lease for good after one false alarm.
pub(crate) fn is_loyal(node: &Node, raft: &Raft) -> bool {
    let lease = node.config.tuning.lease;
    followed(node, raft).is_some_and(|(_, heard_at)| heard_at.elapsed() < lease)
        && node.silence.lock().given_up_at.is_none_or(|at| at.elapsed() >= lease)
}
