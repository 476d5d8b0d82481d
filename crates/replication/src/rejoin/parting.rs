//! How a member that stopped in order shows that it has forgotten nothing since.
//!
//! All who see it stop and would vote for it are its *witnesses*, if they make a majority with it. It writes that
//! down with the end of its log. Any later run must ask one of them before it takes part, even one that
//! [resumes](super::resumption). So if none has heard of another run, the disk is the latest. Unlike a memo,
//! this outlasts a reboot.
//!
//! A witness that stops can speak no more. It then *releases* the member, which can resume without it.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use veil_rpc::Member;

use super::survey::{Condition, Report};
use super::testimony::RunId;
use crate::files::blocking;
use crate::membership::{Membership, Seats};
use crate::node::Node;
use crate::peers::Client;
use crate::record;
use crate::types::{Ballot, Position};
use crate::wire::Part;

const FILE: &str = "parting";
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);
/// If the whole group is being stopped, the others have begun to by then, and decline to be witnesses.
const FULL_STOP_TIME: Duration = Duration::from_millis(300);

/// What a member's disk says of its last orderly stop.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Parting {
    pub run: RunId,
    pub witnesses: Seats,
    ballot: Ballot,
    last: Position,
    pub running_since: Option<u64>,
    /// With other members, a later run need not have asked the witness.
    pub roster: Vec<Member>,
}

impl Parting {
    /// For a member whose Raft has stopped. Without this, a start after a reboot waits for everyone.
    pub async fn leave(node: &Node) -> io::Result<()> {
        let Report { condition, ballot, last, running_since, .. } = node.report();
        let roster = node.roster.members.borrow().clone();
        let taken = node.seating().taken;
        if taken.len() < 3
            || node.membership() != Membership::of(taken)
            || condition != Condition::Current
        {
            return Ok(());
        }
        sleep(FULL_STOP_TIME).await;
        let released =
            node.others().iter().flat_map(|seat| node.peers[seat].testimony.lock().unasked());
        let (run, released) = (node.roster.run, Vec::from_iter(released));
        let witnesses = announce(node, &Part { run, released }).await;
        if witnesses.len() < taken.len() / 2 {
            return Ok(());
        }
        node.memo.note_witnesses(witnesses)?;
        node.disk.log()?.sync().await?;
        let (path, parting) =
            (path(node), Self { run, witnesses, ballot, last, running_since, roster });
        blocking(move || record::write(&path, &parting)).await
    }

    /// The last one, if the log is as it was then.
    pub fn find(node: &Node) -> Option<Self> {
        let Report { condition, ballot, last, .. } = node.report();
        let parting = record::read::<Self>(&path(node)).ok()??;
        let is_whole = matches!(condition, Condition::Restarted | Condition::Resuming);
        (is_whole && (ballot, last) == (parting.ballot, parting.last)).then_some(parting)
    }
}

/// The other end of [`announce`]. Returns whether this member is a witness for the one in `seat`.
pub(crate) async fn witness(node: &Node, seat: usize, part: Part) -> io::Result<bool> {
    part.released.into_iter().try_for_each(|run| node.memo.note_released(run))?;
    node.peers[seat].testimony.lock().note_parting(part.run);
    Ok(would_vote_for(node, seat).await && !node.leaving.is_cancelled())
}

/// Witnesses end a member's survey, and only during that can its disk be [trusted](super::trust). So they
/// must be able to elect it.
async fn would_vote_for(node: &Node, seat: usize) -> bool {
    if node.raft.get().is_none() {
        return false;
    }
    let Some(floor) = node.standing.lock().floor else { return true };
    let report = timeout(WITNESS_TIMEOUT, node.peers[seat].report()).await;
    matches!(report, Ok(Ok(report)) if report.last >= floor)
}

/// Tells the others, and returns those that can be witnesses.
async fn announce(node: &Node, part: &Part) -> Seats {
    let call = |mut client: Client, request| async move { client.part(request).await };
    let ask = |seat: usize| async move {
        let answer = timeout(WITNESS_TIMEOUT, node.peers[seat].ask(part, call)).await;
        matches!(answer, Ok(Ok(true))).then_some(seat)
    };
    join_all(node.others().iter().map(ask)).await.into_iter().flatten().collect()
}

fn path(node: &Node) -> PathBuf {
    node.config.data_dir.join(FILE)
}
