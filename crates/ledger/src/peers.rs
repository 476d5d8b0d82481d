//! Calls to the group's other replicas, through the service that clients use.

use tokio::sync::watch;
use tonic::{Request, Response, Status};
use veil_api::ledger::PASS_ON_HEADER;
use veil_api::ledger::proto::ledger_client::LedgerClient;
use veil_node::SteadyClock;
use veil_replication::Leadership;
use veil_rpc::{Channel, Identity, Role, Route, caller_role};

use crate::group_time::GroupTime;

pub type Stub = LedgerClient<Channel>;

#[derive(Clone)]
pub struct Peers {
    members: Vec<Stub>,
    own: usize,
    leadership: watch::Receiver<Leadership>,
    pub time: GroupTime,
}

impl Peers {
    pub fn new(
        members: &[Route],
        own: usize,
        identity: &Identity,
        leadership: watch::Receiver<Leadership>,
        clock: SteadyClock,
    ) -> Result<Self, veil_rpc::Error> {
        let connect = |route: &Route| route.channel(Some(identity)).map(Stub::new);
        Ok(Self {
            members: members.iter().map(connect).collect::<Result<_, _>>()?,
            own,
            leadership,
            time: GroupTime::new(clock),
        })
    }

    /// The member in each of `seats`, with `None` in this replica's place.
    pub fn at(&self, seats: Vec<usize>) -> Vec<(usize, Option<Stub>)> {
        let stub = |seat: usize| (seat != self.own).then(|| self.members[seat].clone());
        seats.into_iter().map(|seat| (seat, stub(seat))).collect()
    }

    pub fn own(&self) -> usize {
        self.own
    }

    pub fn leader(&self) -> Option<usize> {
        self.leadership.borrow().leader
    }

    /// The member to pass a write on to, unless this replica should answer it.
    ///
    /// A write is passed on only once, so two replicas cannot send it round in a circle. A builder
    /// would double its traffic by staying with a follower, so it must ask.
    pub fn leader_for<T>(&self, write: &Request<T>) -> Option<usize> {
        let finds_the_leader = match caller_role(write) {
            Some(Role::Sequencer | Role::Builder) => !write.metadata().contains_key(PASS_ON_HEADER),
            role => role == Some(Role::Ledger),
        };
        self.leader().filter(|&leader| leader != self.own && !finds_the_leader)
    }

    /// Makes `call` to `leader`, and gives up as soon as it no longer leads.
    pub async fn forward<T, F>(
        &self,
        leader: usize,
        call: impl FnOnce(Stub) -> F,
    ) -> Result<Response<T>, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let mut leadership = self.leadership.clone();
        let replaced =
            async { leadership.wait_for(|now| now.leader != Some(leader)).await.is_ok() };
        tokio::select! {
            answer = call(self.members[leader].clone()) => match answer {
                Ok(reply) => Ok(Response::new(reply.into_inner())),
                Err(status) if veil_rpc::is_transient(&status) => {
                    Err(Status::unavailable(format!("from its leader: {}", status.message())))
                }
                Err(status) => Err(Status::new(status.code(), status.message())),
            },
            _ = replaced => Err(Status::unavailable("the leader changed with the write in flight")),
        }
    }
}
