//! The messages between members, and their conversions from and to openraft's.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::raft::{
    self, AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteResponse,
};
use tonic::Status;
use veil_rpc::Member;

use crate::rejoin::recollection::Recollection;
use crate::rejoin::survey::Report;
use crate::rejoin::testimony::RunId;
use crate::types::{
    Ballot, Command, Incarnation, Milestone, Payload, Position, Types, from_entry, to_entry,
};
use crate::{COMMAND_BYTES_MAX, EntryShortener};

pub(crate) mod proto {
    tonic::include_proto!("veil.v1.replication");
}
pub(crate) use proto::{Frame, Piece};

/// An append stops at the first entry that takes it past this. A follower starts to sync one while
/// the next is on its way, so small ones overlap better.
pub(crate) const APPEND_BYTES: usize = 256 << 10;
pub(crate) const FRAME_BYTES_MAX: usize = APPEND_BYTES + COMMAND_BYTES_MAX + 4096;

impl Frame {
    pub fn of(value: &impl BorshSerialize) -> Self {
        let mut body = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
        value.serialize(&mut body).expect("writing to memory cannot fail");
        Self { body: body.into() }
    }

    pub fn open<T: BorshDeserialize>(&self) -> Result<T, Status> {
        borsh::from_slice(&self.body).map_err(|_| {
            Status::invalid_argument("malformed message; run the same version on every member")
        })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SurveyRequest {
    /// Who the caller takes the receiver to be, so that mismatched member lists are noticed.
    pub member: usize,
    pub roster: Vec<Member>,
    pub run: RunId,
    pub introduction: Option<Incarnation>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SurveyReply {
    /// `None` just after the member has learned of a move, and while it is amended.
    pub report: Option<Report>,
    /// The run before the caller's, if this member saw that stop in order.
    pub parted: Option<RunId>,
    pub roster: Vec<Member>,
    pub introduction: Option<Incarnation>,
    pub milestone: Option<Milestone>,
    pub recollection: Recollection,
}

/// Asks for the [end of a log](crate::rejoin::tail).
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Tail {
    /// The caller's last entry.
    pub after: Position,
    /// The receiver's last entry, by its report.
    pub through: Position,
}

/// Says that the caller stops in order.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub run: RunId,
    /// The runs that it has seen stop, and has never spoken for.
    pub released: Vec<RunId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Append {
    pub ballot: Ballot,
    previous: Option<Position>,
    committed: Option<Position>,
    entries: Vec<(Position, Sent)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Sent {
    Whole(Payload),
    Short(Bytes),
}

impl Append {
    pub fn new(
        request: AppendEntriesRequest<Types>,
        shortener: Option<(&dyn EntryShortener, usize)>,
    ) -> Self {
        let committed = request.leader_commit.map(|id| id.index);
        let entries = request.entries.into_iter().map(from_entry).map(|(at, payload)| {
            let short = match (&payload, shortener) {
                (Payload::Command(command), Some((shortener, member))) => {
                    shortener.shorten(&command.0, member, Some(at.index) <= committed)
                }
                _ => None,
            };
            (at, short.map_or(Sent::Whole(payload), Sent::Short))
        });
        Self {
            ballot: request.vote.into(),
            previous: request.prev_log_id.map(Into::into),
            committed: request.leader_commit.map(Into::into),
            entries: entries.collect(),
        }
    }

    /// The entries of the leader's log that it names.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.entries.iter().map(|(at, _)| *at).chain(self.previous).chain(self.committed)
    }

    /// `None` if a short command cannot be expanded.
    pub async fn expand(
        self,
        shortener: Option<&dyn EntryShortener>,
    ) -> Option<AppendEntriesRequest<Types>> {
        let mut entries = Vec::with_capacity(self.entries.len());
        for (at, sent) in self.entries {
            let payload = match sent {
                Sent::Whole(payload) => payload,
                Sent::Short(short) => Payload::Command(Command(shortener?.expand(short).await?)),
            };
            entries.push(to_entry((at, payload)));
        }
        Some(AppendEntriesRequest {
            vote: self.ballot.into(),
            prev_log_id: self.previous.map(Into::into),
            leader_commit: self.committed.map(Into::into),
            entries,
        })
    }
}

/// A reply on an append call.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// All the bytes of pieces so far.
    pub received_bytes: u64,
    /// On the oldest append that had none.
    pub verdict: Option<Verdict>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Verdict {
    Judged(AppendReply),
    CannotExpand,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AppendReply {
    Synced(Option<Position>),
    Conflict { at: Position, samples: Option<Vec<Position>> },
    Outvoted(Ballot),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Synced(last.map(Into::into)),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                at: log_id.into(),
                samples: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
            },
            Err(AppendError::HigherVote(vote)) => Self::Outvoted(vote.into()),
        }
    }
}

impl From<AppendReply> for AppendResult<Types> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Synced(last) => Ok(last.map(Into::into)),
            AppendReply::Conflict { at, samples } => Err(AppendError::Conflict {
                log_id: at.into(),
                hint: samples
                    .map(|all| ConflictHint::new(all.into_iter().map(Into::into).collect())),
            }),
            AppendReply::Outvoted(ballot) => Err(AppendError::HigherVote(ballot.into())),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteRequest {
    /// Only asks whether the vote would be granted.
    pub pre_vote: bool,
    pub last: Option<Position>,
    pub ballot: Ballot,
    handed_over_by: Option<Ballot>,
}

impl VoteRequest {
    pub fn new(request: raft::VoteRequest<Types>, pre_vote: bool) -> Self {
        Self {
            pre_vote,
            last: request.last_log_id.map(Into::into),
            ballot: request.vote.into(),
            handed_over_by: request.leadership_transfer_from.map(Into::into),
        }
    }
}

impl From<VoteRequest> for raft::VoteRequest<Types> {
    fn from(request: VoteRequest) -> Self {
        Self {
            vote: request.ballot.into(),
            last_log_id: request.last.map(Into::into),
            leadership_transfer_from: request.handed_over_by.map(Into::into),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteReply {
    ballot: Ballot,
    last: Option<Position>,
    granted: bool,
}

impl From<VoteResponse<Types>> for VoteReply {
    fn from(response: VoteResponse<Types>) -> Self {
        let last = response.last_log_id.map(Into::into);
        Self { ballot: response.vote.into(), last, granted: response.vote_granted }
    }
}

impl From<VoteReply> for VoteResponse<Types> {
    fn from(reply: VoteReply) -> Self {
        let last_log_id = reply.last.map(Into::into);
        Self { vote: reply.ballot.into(), last_log_id, vote_granted: reply.granted }
    }
}

/// A leader's request that `successor` stand for election at once.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HandOver {
    ballot: Ballot,
    successor: usize,
    last: Option<Position>,
}

impl From<TransferLeaderRequest<Types>> for HandOver {
    fn from(request: TransferLeaderRequest<Types>) -> Self {
        Self {
            ballot: (*request.from_leader()).into(),
            successor: *request.to_node_id(),
            last: request.last_log_id().map(|&id| id.into()),
        }
    }
}

impl From<HandOver> for TransferLeaderRequest<Types> {
    fn from(request: HandOver) -> Self {
        Self::new(request.ballot.into(), request.successor, request.last.map(Into::into))
    }
}

/// Part of file number `file` of the snapshot that was last offered.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Chunk {
    pub snapshot: u64,
    pub file: usize,
    pub offset: u64,
    pub data: Bytes,
}

/// Says that every chunk of `snapshot` has been sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Install {
    pub ballot: Ballot,
    pub snapshot: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Installed {
    pub ballot: Ballot,
    /// The receiver had to mend the files, so the sender's may be damaged.
    pub met_damage: bool,
}

/// Names up to one chunk of a growing file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Excerpt {
    pub name: String,
    pub offset: u64,
    pub length: u64,
}
