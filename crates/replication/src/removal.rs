//! The operator's order to remove members. The leader judges it, and [resizing](crate::resizing) carries it out.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;
use tonic::{Response, Status};
use veil_rpc::{Identity, MEMBERS_MAX, Member, NodeUrl, Stage};

use crate::membership::Seats;
use crate::node::Node;
use crate::rejoin::survey::reporting;
use crate::resizing::ask_all;
use crate::status::admin_client;
use crate::wire::Frame;

const ORDER_TIMEOUT: Duration = Duration::from_secs(3);

/// What a group would rest on after a removal.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Remainder {
    /// The addresses of its voters. It is empty if the removal was ordered before.
    pub voters: Vec<String>,
    /// The last entry that the leader has applied.
    pub applied_index: u64,
}

/// Has the group that the replica at `url` leads remove those that have left in `roster`. Returns
/// whether they are gone. Until they are, call it again, on whichever replica leads.
pub async fn remove_members(
    url: &NodeUrl,
    admin: &Identity,
    roster: &[Member],
) -> Result<bool, Status> {
    reply_to(admin_client(url, admin)?.remove_members(Frame::of(&roster))).await
}

/// Fails as [`remove_members`] would, and changes nothing.
pub async fn check_removal(
    url: &NodeUrl,
    admin: &Identity,
    roster: &[Member],
) -> Result<Remainder, Status> {
    reply_to(admin_client(url, admin)?.check_removal(Frame::of(&roster))).await
}

async fn reply_to<T: BorshDeserialize>(
    call: impl Future<Output = Result<Response<Frame>, Status>>,
) -> Result<T, Status> {
    let reply = timeout(ORDER_TIMEOUT, call).await;
    reply.map_err(|_| Status::deadline_exceeded("it did not answer in time"))??.get_ref().open()
}

/// The leader's end of [`remove_members`].
pub(crate) async fn remove(node: &Node, roster: Vec<Member>) -> Result<bool, Status> {
    // Two orders that are each safe could together leave nobody.
    let _alone = node.resizing.lock().await;
    let Plan { mut members, named, .. } = plan(node, &roster).await?;
    if named.is_empty() {
        return Ok(true);
    }
    named.iter().for_each(|seat| members[seat].clone_from(&roster[seat]));
    node.roster.advance(&members, named, Stage::Leaving).await?;
    Ok(false)
}

/// The leader's end of [`check_removal`].
pub(crate) async fn check(node: &Node, roster: Vec<Member>) -> Result<Remainder, Status> {
    let Plan { members, voters, .. } = plan(node, &roster).await?;
    let voters = voters.iter().map(|seat| members[seat].address.clone()).collect();
    Ok(Remainder { voters, applied_index: node.applied_index.load(Relaxed) })
}

struct Plan {
    members: Vec<Member>,
    /// Those to remove that have yet to leave.
    named: Seats,
    /// See [`Remainder::voters`].
    voters: Seats,
}

async fn plan(node: &Node, roster: &[Member]) -> Result<Plan, Status> {
    if node.leadership.borrow().leading.is_none() {
        return Err(Status::unavailable("this replica does not lead"));
    }
    let ready = reporting(&ask_all(node).await, |report| report.is_ready);
    // The group may not have heard of a member that never started, and must still keep it out.
    let unstaged = |member: &Member| match member.stage() {
        Stage::Left => Member { stage: Stage::Joining.into(), ..member.clone() },
        _ => member.clone(),
    };
    let mut members = node.roster.members.borrow().clone();
    members.extend(roster.iter().take(MEMBERS_MAX).skip(members.len()).map(unstaged));
    let named = Seats::at(roster, |stage| stage == Stage::Left)
        .filter(|seat| roster[seat].is_later_than(&members[seat]));
    let staying = Seats::at(&members, Stage::is_staying);
    if (named & staying).is_empty() {
        return Ok(Plan { members, named, voters: Seats::NONE });
    }
    let rest = staying - named;
    // Newcomers get their votes before any voter leaves, unless they wait for another one.
    let voters = if (rest - ready).is_empty() { rest } else { rest & node.membership().voters };
    if !ready.has_majority_of(voters) {
        return Err(Status::failed_precondition(format!(
            "only {} of the {} voters that would be left are ready, which is no majority",
            (ready & voters).len(),
            voters.len()
        )));
    }
    Ok(Plan { members, named, voters })
}
