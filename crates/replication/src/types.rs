//! openraft's type parameters, and our own encodable forms of its basic types.

use std::{any::Any, fmt, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::raft::responder::Responder;
use openraft::type_config::alias::{EntryOf, LeaderIdOf, LogIdOf, MembershipOf, VoteOf};
use openraft::{EmptyNode, EntryPayload};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use veil_rpc::MEMBERS_MAX;

use crate::membership::{Membership, Seats};
use crate::{ENTRY_OVERHEAD_BYTES, timing::Timer};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Option<AnyOutput>,
        NodeId = usize,
        Node = EmptyNode,
        Responder<T> = Reply<T>,
);

/// An output with its type erased, so that nothing below [`Replica`](crate::Replica) is generic.
pub(crate) type AnyOutput = Box<dyn Any + Send + Sync>;
pub(crate) type Entry = EntryOf<Types>;
pub(crate) type LeaderId = LeaderIdOf<Types>;
pub(crate) type LogId = LogIdOf<Types>;
pub(crate) type Vote = VoteOf<Types>;

/// Carries a command's result, and its share of the in-flight limit until there is one.
pub(crate) struct Reply<T> {
    pub sender: oneshot::Sender<T>,
    pub room: OwnedSemaphorePermit,
    pub proposed: Instant,
    pub timer: Timer,
    /// Sees the result before the proposer does.
    pub inspect: Box<dyn FnOnce(&T) + Send + Sync>,
}

impl<T: Send + 'static> Responder<Types, T> for Reply<T> {
    fn on_complete(self, result: T) {
        (self.inspect)(&result);
        drop(self.room);
        let _ = self.sender.send(result);
        self.timer.record_since(self.proposed);
    }
}

/// A command that prints only its length, because openraft logs entries, even at level ERROR.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Command(pub Bytes);

impl Command {
    /// What the command counts for against limits.
    pub fn cost(&self) -> usize {
        self.0.len() + ENTRY_OVERHEAD_BYTES
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "command of {} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Names an entry. Of two logs, the one whose last position is greater is the more up to date.
///
/// The default is the position of the entry that lists the members, with which every log starts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Position {
    pub term: u64,
    pub leader: usize,
    pub index: u64,
}

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        Self { term: id.leader_id.term, leader: id.leader_id.node_id, index: id.index }
    }
}

impl From<Position> for LogId {
    fn from(at: Position) -> Self {
        Self::new(LeaderId { term: at.term, node_id: at.leader }, at.index)
    }
}

/// A member's vote. It promises to refuse every smaller ballot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Ballot {
    pub term: u64,
    pub candidate: usize,
    pub elected: bool,
}

impl From<Vote> for Ballot {
    fn from(vote: Vote) -> Self {
        let LeaderId { term, node_id } = vote.leader_id;
        Self { term, candidate: node_id, elected: vote.committed }
    }
}

impl From<Ballot> for Vote {
    fn from(ballot: Ballot) -> Self {
        let leader_id = LeaderId { term: ballot.term, node_id: ballot.candidate };
        Self { leader_id, committed: ballot.elected }
    }
}

/// What a log says of its group's members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineup {
    /// The voters of the first entry, which no leader sends, as each member writes its own.
    pub founders: Seats,
    pub latest: Membership,
    /// The entry that holds the latest.
    pub since: Position,
}

impl Lineup {
    pub fn founding(founders: Seats) -> Self {
        Self { founders, latest: Membership::of(founders), since: Position::default() }
    }

    /// With the entry at `since`, which holds `latest`.
    pub fn after(self, (since, latest): (Position, Membership)) -> Self {
        let founders = if since.index == 0 { latest.voters } else { self.founders };
        Self { founders, latest, since }
    }
}

/// A series of one member's runs, each of which resumed the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Incarnation {
    pub id: u64,
    /// It shows a machine that has gone back to a snapshot of its memory too, if anyone has heard since.
    pub resumptions: u32,
}

/// The latest that one member knows of each, its own included.
pub(crate) type Incarnations = [Option<Incarnation>; MEMBERS_MAX];

/// How far a group has been. See [`crate::Replica::note_milestone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Milestone {
    pub era: u64,
    pub reign: u64,
    pub value: [u64; 2],
}

/// What an entry holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    /// A membership in which just this many of the first seats vote.
    Members(u8),
    /// A new leader's first entry.
    Blank,
    Command(Command),
    /// Any other membership.
    Membership(Membership),
}

impl Payload {
    pub fn membership(&self) -> Option<Membership> {
        match self {
            Self::Members(size) => Some(Membership::of(Seats::first((*size).into()))),
            Self::Membership(membership) => Some(*membership),
            Self::Blank | Self::Command(_) => None,
        }
    }
}

impl From<Membership> for Payload {
    fn from(membership: Membership) -> Self {
        let short = Self::Members(membership.voters.len() as u8);
        if short.membership() == Some(membership) { short } else { Self::Membership(membership) }
    }
}

pub(crate) fn to_raft(membership: Membership) -> MembershipOf<Types> {
    let halves = [membership.outgoing, membership.voters].into_iter();
    let halves = halves.filter(|half| !half.is_empty()).map(|half| half.iter().collect());
    openraft::Membership::new_with_defaults(halves.collect(), membership.learners.iter())
}

fn from_raft(membership: &MembershipOf<Types>) -> Membership {
    let halves = membership.get_joint_config().iter().rev();
    let mut halves = halves.map(|half| half.iter().copied().collect());
    Membership {
        voters: halves.next().unwrap_or_default(),
        outgoing: halves.next().unwrap_or_default(),
        learners: membership.non_write_voter_ids().collect(),
    }
}

pub(crate) fn from_entry(entry: Entry) -> (Position, Payload) {
    let payload = match entry.payload {
        EntryPayload::Membership(members) => from_raft(&members).into(),
        EntryPayload::Blank => Payload::Blank,
        EntryPayload::Normal(command) => Payload::Command(command),
    };
    (entry.log_id.into(), payload)
}

pub(crate) fn to_entry((at, payload): (Position, Payload)) -> Entry {
    let payload = match payload {
        Payload::Command(command) => EntryPayload::Normal(command),
        other => {
            other.membership().map(to_raft).map_or(EntryPayload::Blank, EntryPayload::Membership)
        }
    };
    Entry { log_id: at.into(), payload }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_never_prints_its_command() {
        let command = Command(Bytes::from_static(b"planted"));
        let entry = to_entry((Position::default(), Payload::Command(command)));
        let printed = format!("{entry} {entry:?}");
        assert!(printed.contains("7 bytes") && !printed.contains("planted"), "{printed}");
    }

    #[test]
    fn ballots_are_ordered_as_the_library_orders_votes() {
        let ballot =
            |n: usize| Ballot { term: n as u64 / 4, candidate: n / 2 % 2, elected: n % 2 == 1 };
        for (a, b) in (0..8).flat_map(|a| (0..8).map(move |b| (ballot(a), ballot(b)))) {
            assert_eq!(Vote::from(a).partial_cmp(&Vote::from(b)), Some(a.cmp(&b)));
        }
    }
}
