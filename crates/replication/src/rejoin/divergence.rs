//! Noticing that the group has gone on without entries that this running member has committed.
//!
//! A member may have hung, or been cut off, while the operator [trusted](super::trust) another disk. Raft
//! takes it for granted that every leader has every commit, and would keep the old state under the new log.

use openraft::async_runtime::WatchReceiver;
use tonic::Status;

use super::survey::reign_of;
use crate::Error;
use crate::node::{Node, Standing};
use crate::types::{Ballot, Position};

/// Refuses a leader whose log, which has the `named` entries, lacks a commit of this member's.
pub(crate) fn check_log(
    node: &Node,
    leader: Ballot,
    mut named: impl Iterator<Item = Position>,
) -> Result<(), Status> {
    let own = commit_before(node, leader);
    refuse_if(node, own.is_some_and(|own| named.any(|theirs| !fit_one_log(theirs, own))))
}

/// A snapshot does not name its entries, so only a member that joined in its reign can build on its own state.
pub(crate) fn check_snapshot(node: &Node, last: Position) -> Result<(), Status> {
    let leader = Ballot { term: last.term, ..Ballot::default() };
    let Standing { joined_reign, floor, .. } = *node.standing.lock();
    // One that has yet to reach its floor may have staged part of an earlier leader's snapshot.
    let has_state = floor.is_some() || commit_before(node, leader).is_some();
    refuse_if(node, joined_reign < reign_of(last.term) && has_state)
}

/// Returns once a check has failed, and the next start is sure to discard the data.
pub(crate) async fn noticed(node: &Node) -> Error {
    node.diverged.cancelled().await;
    node.disk.mark_given_up().await.map_or_else(Error::from, |()| Error::GivenUp)
}

/// This member's last commit, if that is of an earlier reign than `leader`.
fn commit_before(node: &Node, leader: Ballot) -> Option<Position> {
    let metrics = node.raft.get()?.metrics();
    let metrics = metrics.borrow_watched();
    let own = Position::from(metrics.local_committed.max(metrics.last_applied)?);
    (own != Position::default() && reign_of(own.term) < reign_of(leader.term)).then_some(own)
}

fn refuse_if(node: &Node, has_diverged: bool) -> Result<(), Status> {
    if has_diverged {
        node.diverged.cancel();
    }
    match node.diverged.is_cancelled() {
        true => Err(Status::unavailable(Error::GivenUp.to_string())),
        false => Ok(()),
    }
}

/// Within one log, positions rise with their indexes.
fn fit_one_log(first: Position, second: Position) -> bool {
    first.index.cmp(&second.index) == first.cmp(&second)
}
