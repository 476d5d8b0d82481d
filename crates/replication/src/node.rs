//! What the tasks of one replica share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, ReadPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::applier::Raft;
use crate::disk::Disk;
use crate::fitness::{Fitness, Prospect};
use crate::growth::Growth;
use crate::membership::{Membership, Seating, Seats};
use crate::peers::Peer;
use crate::proposal::Proposer;
use crate::rejoin::memo::Memo;
use crate::rejoin::recollection::Recollection;
use crate::rejoin::survey::{Condition, Report};
use crate::room::Room;
use crate::roster::Roster;
use crate::silence::Silence;
use crate::snapshot::receive::Transfer;
use crate::status::A_VOTE;
use crate::types::{Ballot, Position, Types};
use crate::wire::Frame;
use crate::{Config, EntryShortener, Leadership, Need, ReadError, Status};

const READ_BARRIER_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough to show a narrow link, and too little to hold up the heartbeats on it.
const ECHO_BYTES: usize = 2 << 10;

pub(crate) type Metrics = openraft::RaftMetrics<Types>;

pub(crate) fn metrics(raft: &Raft) -> Metrics {
    raft.metrics().borrow_watched().clone()
}

pub(crate) struct Node {
    pub config: Config,
    pub disk: Disk,
    pub roster: Arc<Roster>,
    pub memo: Arc<Memo>,
    pub recollection: Recollection,
    /// One for each seat that a group can have.
    pub peers: Arc<[Arc<Peer>]>,
    pub shortener: Option<Arc<dyn EntryShortener>>,
    pub proposer: Proposer,
    /// Set once the survey has ended. Until then the member neither votes nor acknowledges.
    pub raft: OnceLock<Raft>,
    /// Locked while the operator's trust takes effect, as that writes to the log beside Raft.
    pub is_surveying: tokio::sync::Mutex<bool>,
    /// Locked while the operator's order to remove members is judged.
    pub resizing: tokio::sync::Mutex<()>,
    /// Cancelled when the member begins to stop in order.
    pub leaving: CancellationToken,
    /// Cancelled when it takes no more of a snapshot.
    pub stopped: CancellationToken,
    /// Locked for the whole of each step, even one whose caller has gone.
    pub transfer: Arc<tokio::sync::Mutex<Option<Transfer>>>,
    /// See [`crate::rejoin::divergence`].
    pub diverged: CancellationToken,
    /// Cancelled when the operator has the member [rejoin](fn@crate::rejoin).
    pub recalled: CancellationToken,
    pub standing: Mutex<Standing>,
    pub leadership: watch::Sender<Leadership>,
    /// Raft learns it only at the end of each run of entries, which may be long.
    pub applied_index: Arc<AtomicU64>,
    pub growth: Arc<Growth>,
    /// As it was last measured.
    pub room: Mutex<Room>,
    pub fitness: Arc<Mutex<Fitness>>,
    pub silence: Arc<Mutex<Silence>>,
    pub append_call_ended: Notify,
}

/// How far the member has come since it started.
pub(crate) struct Standing {
    pub condition: Condition,
    /// The position that a log must reach to get this member's vote, until its own log has.
    pub floor: Option<Position>,
    /// Begins the reign of a trusted disk. It is promised only with a floor, so trust that no majority has
    /// acted on has no effect.
    pub trusted_ballot: Option<Ballot>,
    /// The reign that its survey found.
    pub joined_reign: u64,
    pub waiting_for: Option<String>,
    pub is_unbroken: bool,
    /// See [`crate::Replica::has_gone_back`].
    pub has_gone_back: bool,
    pub running_since: Option<u64>,
}

impl Node {
    pub fn seating(&self) -> Seating {
        Seating::of(&self.roster.members.borrow())
    }

    /// The other members, whether they vote or not.
    pub fn others(&self) -> Seats {
        self.seating().taken - Seats::only(self.config.member)
    }

    /// Another member's is that of its last answer to a survey.
    pub fn recollection_of(&self, member: usize) -> Recollection {
        match member == self.config.member {
            true => self.recollection,
            false => *self.peers[member].recollection.lock(),
        }
    }

    pub fn membership(&self) -> Membership {
        self.disk.lineup().latest
    }

    pub fn is_only_voter(&self) -> bool {
        self.membership().all_voters() == Seats::only(self.config.member)
    }

    pub fn report(&self) -> Report {
        let Standing { condition, is_unbroken, running_since, trusted_ballot, .. } =
            *self.standing.lock();
        let ballot = self.disk.extent().ballot.max(trusted_ballot).unwrap_or_default();
        // The lineup is read second, so that it is never the older of the two.
        let (last, lineup) = (self.disk.last(), self.disk.lineup());
        let is_ready = self.ailment().is_none() && self.leadership.borrow().ready;
        let fitness = self.fitness.lock();
        let fit = fitness.lacks.is_empty() && fitness.delay() < self.config.tuning.lease;
        let (era, origin) = self.disk.era.get();
        let (lacks, incarnations) = (fitness.lacks, self.memo.incarnations());
        Report {
            condition,
            ballot,
            last,
            lineup,
            is_ready,
            era,
            origin,
            fit,
            lacks,
            is_unbroken,
            running_since,
            incarnations,
            released: self.memo.released(),
        }
    }

    pub fn set_lacking(&self, need: Need, is_lacking: bool) {
        let is_lacking =
            is_lacking || (need == Need::Room && self.roster.write_failure.lock().is_some());
        let mut fitness = self.fitness.lock();
        fitness.lacks = fitness.lacks.with(need, is_lacking);
    }

    /// How this member would do as the leader, unless it is stalled or could not ask a majority for votes.
    pub async fn prospect(&self) -> Option<Prospect> {
        let (link, now) = (self.time_echo().await?, Instant::now());
        let fitness = self.fitness.lock();
        let wait_micros = fitness.forecast(link, now).as_micros() as u64;
        let is_quick = fitness.delay().max(fitness.stalled_for(now)) < self.config.tuning.lease;
        is_quick.then_some(Prospect { lacks: fitness.lacks, wait_micros })
    }

    /// On the leader: what a command waits, as a [`Prospect`] counts it.
    pub async fn forecast(&self) -> Duration {
        let link = self.time_echo().await.unwrap_or(2 * self.config.tuning.lease);
        self.fitness.lock().forecast(link, Instant::now())
    }

    /// The round trip to a majority, if that answers within two leases.
    async fn time_echo(&self) -> Option<Duration> {
        let (started, padding) = (Instant::now(), Frame { body: vec![0; ECHO_BYTES].into() });
        let voters = self.membership();
        let echo = |seat: usize| {
            let (mut client, padding) = (self.peers[seat].control.clone(), padding.clone());
            async move { client.echo(padding).await.is_ok().then(|| Seats::only(seat)) }
        };
        let mut echoes = FuturesUnordered::from_iter(self.others().iter().map(echo));
        let hearing = async {
            let mut heard = Seats::only(self.config.member);
            while !voters.is_quorum(heard) {
                heard = heard | echoes.next().await?.unwrap_or_default();
            }
            Some(started.elapsed())
        };
        tokio::time::timeout(2 * self.config.tuning.lease, hearing).await.ok()?
    }

    /// The log that is committed here and not yet applied.
    pub fn unapplied_bytes(&self) -> u64 {
        let (Some(raft), Ok(log)) = (self.raft.get(), self.disk.log()) else { return 0 };
        let committed = raft.metrics().borrow_watched().local_committed.next_index();
        log.bytes_of(self.applied_index.load(Relaxed) + 1..committed)
    }

    /// Shows `reason` in the status, and logs it if it is new.
    pub fn wait_for(&self, reason: String) {
        let mut standing = self.standing.lock();
        if standing.waiting_for.as_ref() != Some(&reason) {
            tracing::info!("waiting for {reason}");
            standing.waiting_for = Some(reason);
        }
    }

    pub fn status(&self) -> Status {
        let leadership = *self.leadership.borrow();
        let leaderless = || "a leader, which needs a majority of the members".to_owned();
        let is_disk_trusted = self.standing.lock().condition == Condition::Vouched;
        let mut waiting_for = self.standing.lock().waiting_for.clone();
        if is_disk_trusted && let Some(reason) = &mut waiting_for {
            reason.push_str(". Its disk is trusted for this start, so any majority will do");
        }
        let snapshot_index = self.disk.snapshots.last().map_or(0, |last| last.index);
        let waiting_for = waiting_for.or_else(|| leadership.leader.is_none().then(leaderless));
        let logged = self.membership();
        Status {
            leadership,
            waiting_for: waiting_for.or_else(|| self.holdup()),
            is_disk_trusted,
            lacks: self.fitness.lock().lacks,
            voters: logged.outgoing.is_empty().then_some(logged.voters.len()),
            last_index: self.disk.last().index,
            applied_index: self.applied_index.load(Relaxed).max(snapshot_index),
            snapshot_index,
        }
    }

    /// What keeps a member that has caught up once from doing its part.
    fn holdup(&self) -> Option<String> {
        let logged = self.membership();
        let voters = if logged.outgoing.is_empty() { logged.voters } else { logged.outgoing };
        if !voters.has(self.config.member) {
            return Some(A_VOTE.into());
        }
        self.ailment()
    }

    /// What would keep it from doing its part even if it had a vote.
    fn ailment(&self) -> Option<String> {
        if let Some(failure) = &*self.roster.write_failure.lock() {
            return Some(format!("room on its disk, to store who the members are ({failure})"));
        }
        let fitness = self.fitness.lock();
        let behind = fitness.behind().max(fitness.stalled_for(Instant::now()));
        if behind > self.config.tuning.hung_after() / 2 {
            return Some(format!(
                "its disk, cores or links, as it is {} s behind",
                behind.as_secs()
            ));
        }
        if fitness.lacks.contains(Need::Lookups) {
            return Some(format!("{}; check its disks and cores", Need::Lookups));
        }
        let is_uncalled = fitness.lacks.contains(Need::Callers);
        is_uncalled.then(|| format!("{}, which cannot reach its port", Need::Callers))
    }

    /// On the leader: confirms with a majority that it still leads, and returns the commit index.
    pub async fn read_index(&self) -> Result<u64, ReadError> {
        let raft = self.raft.get().ok_or(ReadError)?;
        let read = raft.get_read_log_id(ReadPolicy::ReadIndex).await;
        Ok(read.map_err(|_| ReadError)?.0.index())
    }

    pub async fn read_barrier(&self) -> Result<(), ReadError> {
        let raft = self.raft.get().ok_or(ReadError)?;
        let caught_up = async {
            let leader = raft.current_leader().await.ok_or(ReadError)?;
            let index = if leader == self.config.member {
                self.read_index().await?
            } else {
                let reply = self.peers[leader].control.clone().read_index(Frame::of(&())).await;
                reply.and_then(|reply| reply.get_ref().open()).map_err(|_| ReadError)?
            };
            let applied = raft.wait(None).applied_index_at_least(Some(index), "read").await;
            applied.map(drop).map_err(|_| ReadError)
        };
        tokio::time::timeout(READ_BARRIER_TIMEOUT, caught_up).await.map_err(|_| ReadError)?
    }
}
