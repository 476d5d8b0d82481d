//! How a member of three that stopped in order shows that it has forgotten nothing since.
//!
//! It names one other member as its *witness*, and writes that down with the end of its log. Any later
//! run must ask the witness before it takes part, even one that [resumes](crate::resumption). So if the
//! witness has heard of no other run, the disk is the latest. Unlike a memo, this outlasts a reboot.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::select_ok;
use tokio::time::timeout;
use veil_rpc::Member;

use crate::files::blocking;
use crate::membership::Membership;
use crate::node::Node;
use crate::peers::Client;
use crate::record;
use crate::survey::{Condition, Report};
use crate::testimony::Run;
use crate::types::{Ballot, Position};

const FILE: &str = "parting";
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// What a member's disk says of its last orderly stop.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Parting {
    pub run: Run,
    pub witness: usize,
    ballot: Ballot,
    last: Position,
    /// With other members, a later run need not have asked the witness.
    pub roster: Vec<Member>,
}

impl Parting {
    /// For a member whose Raft has stopped. Without this, a start after a reboot waits for everyone.
    pub async fn leave(node: &Node) -> io::Result<()> {
        let Report { condition, ballot, last, .. } = node.report();
        let roster = node.roster.members.borrow().clone();
        let taken = node.seating().taken;
        let is_one_of_three = taken.len() == 3 && node.membership() == Membership::of(taken);
        if !is_one_of_three || condition != Condition::Current {
            return Ok(());
        }
        let run = node.roster.run;
        let call = |mut client: Client, request| async move { client.part(request).await };
        let asked = node.others().iter().map(|seat| &node.peers[seat]).map(|peer| {
            Box::pin(async move { peer.ask::<(), _>(&run, call).await.map(|()| peer.member) })
        });
        let Ok(Ok((witness, _))) = timeout(WITNESS_TIMEOUT, select_ok(asked)).await else {
            return Ok(());
        };
        node.memo.note_witness(witness)?;
        node.disk.log()?.sync().await?;
        let (path, parting) = (path(node), Self { run, witness, ballot, last, roster });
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

fn path(node: &Node) -> PathBuf {
    node.config.data_dir.join(FILE)
}
