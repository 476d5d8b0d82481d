//! The operator's order that a waiting member go on with any majority.
//!
//! It is given to a running process and is never stored, so no later start and no copy of the disk has it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tonic::Status;
use veil_rpc::{Identity, NodeUrl};

use super::survey::{ANSWER_TIMEOUT, Condition, Report};
use crate::node::Node;
use crate::status::admin_client;
use crate::types::Position;
use crate::wire::Frame;

const ORDER_TIMEOUT: Duration = Duration::from_secs(10);

/// Has the replica at `url`, which must be waiting for other members, go on with any majority that
/// answers. Commands that none of those hold are lost, and every other disk then counts as empty.
///
/// The order ends with that replica's process. Giving it twice does no harm.
pub async fn trust_disk(url: &NodeUrl, admin: &Identity) -> Result<(), Status> {
    let mut client = admin_client(url, admin)?;
    let reply = timeout(ORDER_TIMEOUT, client.trust_disk(Frame::of(&()))).await;
    reply.map_err(|_| Status::deadline_exceeded("it did not answer in time"))?.map(drop)
}

/// Gets the replica at `url` ready for [`trust_disk`], which it takes only while it starts. One that has
/// taken part since its start stops with [`Error::Recalled`](crate::Error::Recalled), for its node to start
/// it again. That gives up nothing. Returns false once the replica can take the order.
pub async fn rejoin(url: &NodeUrl, admin: &Identity) -> Result<bool, Status> {
    let mut client = admin_client(url, admin)?;
    let reply = timeout(ORDER_TIMEOUT, client.rejoin(Frame::of(&()))).await;
    reply.map_err(|_| Status::deadline_exceeded("it did not answer in time"))??.get_ref().open()
}

/// A member that has come to lead, or has been trusted meanwhile, is left alone.
pub(crate) async fn recall(node: &Node) -> bool {
    let is_surveying = node.is_surveying.lock().await;
    let is_vouched = node.standing.lock().condition == Condition::Vouched;
    if !*is_surveying && !is_vouched && node.leadership.borrow().leading.is_none() {
        node.recalled.cancel();
    }
    !*is_surveying || node.stopped.is_cancelled()
}

pub(crate) async fn obey(node: &Node) -> Result<(), Status> {
    let is_surveying = node.is_surveying.lock().await;
    let condition = node.standing.lock().condition;
    let refusal = match condition {
        Condition::Vouched => return Ok(()),
        Condition::Blank if *is_surveying && are_others(node, is_unused).await => {
            return vouch(node).await;
        }
        Condition::Blank | Condition::Lost => {
            "its disk is empty, damaged or not yet refilled; name a member whose data is whole"
        }
        Condition::Amended if !are_others(node, is_blank).await => {
            "its data was imported, and so agrees with no other member's; start every other one on \
             an empty data directory, and run this again"
        }
        Condition::Restarted | Condition::Resuming | Condition::Amended if *is_surveying => {
            return vouch(node).await;
        }
        Condition::Restarted | Condition::Resuming | Condition::Amended | Condition::Current => {
            "it is not waiting for other members' disks; if the others wait for lost ones, run \
             `veil cluster recover`, or restart it and run this again"
        }
    };
    Err(Status::failed_precondition(refusal))
}

async fn vouch(node: &Node) -> Result<(), Status> {
    node.memo.renounce();
    node.disk.set_amended(false).await?;
    let ballot = node.disk.next_reign(node.config.member);
    node.disk.note_trusted(ballot).await?;
    let mut standing = node.standing.lock();
    (standing.condition, standing.trusted_ballot) = (Condition::Vouched, Some(ballot));
    tracing::warn!("the operator has trusted this disk, so any majority will do");
    Ok(())
}

fn is_blank(report: &Report) -> bool {
    report.condition == Condition::Blank
}

/// A member that knows nothing of the group's past does not wait for the order to found it.
fn is_unused(report: &Report) -> bool {
    report.condition != Condition::Lost && report.last == Position::default()
}

async fn are_others(node: &Node, wanted: fn(&Report) -> bool) -> bool {
    let others = node.others().iter().map(|seat| &node.peers[seat]);
    let reports = join_all(others.map(|peer| timeout(ANSWER_TIMEOUT, peer.report()))).await;
    reports.iter().all(|reply| matches!(reply, Ok(Ok(report)) if wanted(report)))
}
