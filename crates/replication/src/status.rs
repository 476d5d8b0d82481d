use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tonic::transport::Channel;
use veil_rpc::{Identity, NodeUrl};

use crate::needs::{Lacks, Need};
use crate::rejoin::survey::DATA_OF_MEMBERS;
use crate::wire::Frame;
use crate::wire::proto::replication_client::ReplicationClient;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const A_VOTE: &str =
    "a vote, which new members get in pairs; start the others that were added";

/// Who leads, as far as this replica knows.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Leadership {
    /// The leader's position among the members, if it has been heard from lately.
    pub leader: Option<usize>,
    /// The epoch, while this replica takes proposals. When an epoch starts, every command that will
    /// ever precede its own has been applied. Epochs grow across the whole group.
    pub leading: Option<u64>,
    /// Whether the replica has caught up since it started. Until then it must not answer reads.
    pub ready: bool,
}

/// A replica's state, for operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Who leads.
    pub leadership: Leadership,
    /// What keeps the replica from working, if anything, and what to do about it.
    pub waiting_for: Option<String>,
    /// Whether the operator has [trusted its disk](crate::trust_disk), and it has yet to catch up.
    pub is_disk_trusted: bool,
    /// What it lacks to lead well. A leader hands over to a member that lacks less.
    pub lacks: Lacks,
    /// How many members vote, by its log. `None` while that is changing.
    pub voters: Option<usize>,
    /// The last entry in its log.
    pub last_index: u64,
    /// The last entry that it has applied.
    pub applied_index: u64,
    /// The last entry in its latest snapshot.
    pub snapshot_index: u64,
}

/// What outranks the length of a log. One that a rebuild or a recovery has given up can be longer than its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Recency {
    /// See [`crate::StateMachine::era`].
    pub era: u64,
    /// That of its last entry.
    pub term: u64,
}

impl Status {
    /// Whether the replica votes and keeps up now, which is what its `/ready` says.
    pub fn is_ready(&self) -> bool {
        self.clone().readiness().is_ok()
    }

    /// Whether it is ready, or lacks only its vote.
    pub fn could_vote(&self) -> bool {
        self.leadership.ready && self.waiting_for.as_deref().is_none_or(|need| need == A_VOTE)
    }

    /// Whether every member has answered it, and so many have lost their data that only the operator can help.
    pub fn has_lost_majority(&self) -> bool {
        self.waiting_for.as_ref().is_some_and(|need| need.starts_with(DATA_OF_MEMBERS))
    }

    pub(crate) fn readiness(self) -> Result<(), String> {
        match self.waiting_for {
            Some(need) => Err(format!("waiting for {need}")),
            None if !self.leadership.ready => Err("catching up".into()),
            None => Ok(()),
        }
    }

    pub(crate) fn report(&self, samples: &mut veil_monitor::Samples) {
        let leads = self.leadership.leading.is_some();
        samples.flag("replica_leader", "Whether this replica leads, with a quorum", leads);
        let help =
            "Whether the operator has trusted this replica's disk for a start that is not over";
        samples.flag("replica_trust_disk", help, self.is_disk_trusted);
        let lacks = Need::ALL.map(|need| (need.name(), self.lacks.contains(need).into()));
        samples.gauges("replica_lacks", "What this replica lacks to lead well", "need", lacks);
        if let Some(voters) = self.voters {
            samples.gauge("replica_voters", "How many members of its group vote", voters as u64);
        }
        samples.gauge("replica_last_index", "The last entry in the log", self.last_index);
        samples.gauge("replica_applied_index", "The last entry applied", self.applied_index);
        samples.gauge("replica_snapshot_index", "The last in a snapshot", self.snapshot_index);
    }
}

/// Asks the replica at `url` for its status, and gives up after a second.
pub async fn status_of(url: &NodeUrl, admin: &Identity) -> Result<Status, tonic::Status> {
    answer_of(url, admin_client(url, admin)?.status(Frame::of(&()))).await
}

/// The same for the [`Recency`] of its log. Release 0.7.0 does not have this call.
pub async fn recency_of(url: &NodeUrl, admin: &Identity) -> Result<Recency, tonic::Status> {
    answer_of(url, admin_client(url, admin)?.recency(Frame::of(&()))).await
}

async fn answer_of<T: BorshDeserialize>(
    url: &NodeUrl,
    call: impl Future<Output = Result<tonic::Response<Frame>, tonic::Status>>,
) -> Result<T, tonic::Status> {
    let reply = tokio::time::timeout(STATUS_TIMEOUT, call).await;
    let silent = |_| tonic::Status::deadline_exceeded(format!("{url:?} did not answer in time"));
    reply.map_err(silent)??.get_ref().open()
}

pub(crate) fn admin_client(
    url: &NodeUrl,
    admin: &Identity,
) -> Result<ReplicationClient<Channel>, tonic::Status> {
    let channel = veil_rpc::channel(url, Some(admin));
    let channel = channel.map_err(|error| tonic::Status::invalid_argument(error.to_string()))?;
    Ok(ReplicationClient::new(channel))
}
