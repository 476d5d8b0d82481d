//! How a member of three that stopped in order shows that it has forgotten nothing since.
//!
//! It names one other member as its *witness*, and writes that down with the end of its log. Any later
//! run must ask the witness before it takes part, as a group of three has no other way round a silent
//! member. So if the witness has heard of no other run, the disk is the latest.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::select_ok;
use tokio::time::timeout;

use crate::files::blocking;
use crate::node::Node;
use crate::peers::Client;
use crate::record;
use crate::survey::{Condition, Report};
use crate::types::{Ballot, Position};

const FILE: &str = "parting";
const PARTINGS_KEPT: usize = 64;
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Names one start of a member.
pub(crate) type Run = u128;

/// What a member's disk says of its last orderly stop.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Parting {
    pub run: Run,
    pub witness: usize,
    ballot: Ballot,
    last: Position,
}

impl Parting {
    /// For a member whose Raft has stopped. Without this, its next start waits for everyone.
    pub async fn leave(node: &Node) -> io::Result<()> {
        let Report { condition, ballot, last, .. } = node.report();
        if node.size() != 3 || condition != Condition::Current {
            return Ok(());
        }
        let (run, own) = (node.roster.run, node.config.member);
        let call = |mut client: Client, request| async move { client.part(request).await };
        let asked = node.peers.iter().filter(|peer| peer.member != own).map(|peer| {
            Box::pin(async move { peer.ask::<(), _>(&run, call).await.map(|()| peer.member) })
        });
        let Ok(Ok((witness, _))) = timeout(WITNESS_TIMEOUT, select_ok(asked)).await else {
            return Ok(());
        };
        node.disk.log()?.sync().await?;
        let (path, parting) = (path(node), Self { run, witness, ballot, last });
        blocking(move || record::write(&path, &parting)).await
    }

    /// The last one, if the log is as it was then.
    pub fn find(node: &Node) -> Option<Self> {
        let Report { condition, ballot, last, .. } = node.report();
        let parting = record::read::<Self>(&path(node)).ok()??;
        ((condition, ballot, last) == (Condition::Restarted, parting.ballot, parting.last))
            .then_some(parting)
    }
}

fn path(node: &Node) -> PathBuf {
    node.config.data_dir.join(FILE)
}

/// What a witness remembers of another member. It is not stored, as its own disk may be an old one.
#[derive(Default)]
pub(crate) struct Testimony {
    /// The latest first. A repeat of the call may come after a later run has parted too.
    parted: VecDeque<Run>,
    next: Option<Run>,
}

impl Testimony {
    pub fn note_parting(&mut self, run: Run) {
        if !self.parted.contains(&run) {
            self.parted.truncate(PARTINGS_KEPT - 1);
            self.parted.push_front(run);
            self.next = None;
        }
    }

    /// The run that stopped in order, if `asker` is the first to ask since.
    pub fn before(&mut self, asker: Run) -> Option<Run> {
        let parted = self.parted.front().filter(|_| !self.parted.contains(&asker))?;
        (*self.next.get_or_insert(asker) == asker).then_some(*parted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_speaks_only_for_the_first_run_after_a_parting() {
        let mut testimony = Testimony::default();
        assert_eq!(testimony.before(1), None);
        testimony.note_parting(1);
        assert_eq!([1, 2, 2, 3].map(|run| testimony.before(run)), [None, Some(1), Some(1), None]);
        testimony.note_parting(1);
        assert_eq!(testimony.before(3), None);
        [3, 1].into_iter().for_each(|run| testimony.note_parting(run));
        assert_eq!(testimony.before(4), Some(3));
    }
}
