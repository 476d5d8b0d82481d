//! The connections to one sequencer replica.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::Status;
use tonic::transport::Channel;
use veil_api::proving::proto::proving_client::ProvingClient;
use veil_api::proving::{JobId, LEASE, proto};
use veil_rpc::{Identity, Route};

/// A download is given up when nothing arrives for this long, however long it has taken so far.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// Above the largest witness, and the statements and proofs of the largest group.
const INPUT_BYTES_MAX: usize = 256 << 20;

/// One sequencer replica, as a prover calls it.
pub struct Replica {
    route: Route,
    control: ProvingClient<Channel>,
    /// A connection of its own, so that no check-in waits behind megabytes.
    bulk: ProvingClient<Channel>,
    /// Its answer to the last check-in, once there has been one.
    heard: Mutex<Option<Heard>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Heard {
    Nothing,
    Follower,
    Leader,
}

impl Replica {
    pub fn new(route: &Route, identity: &Identity) -> Result<Self, veil_rpc::Error> {
        let connect = || route.channel(Some(identity)).map(ProvingClient::new);
        Ok(Self {
            route: route.clone(),
            control: connect()?,
            bulk: connect()?,
            heard: Mutex::default(),
        })
    }

    pub fn is_answering(&self) -> bool {
        self.heard.lock().is_some_and(|heard| heard != Heard::Nothing)
    }

    pub fn is_leading(&self) -> bool {
        *self.heard.lock() == Some(Heard::Leader)
    }

    pub async fn check_in(&self, report: proto::Report) -> Option<proto::Instructions> {
        let reply = within(LEASE, self.control.clone().check_in(report)).await;
        let reply = reply.map(|reply| reply.into_inner());
        let heard = match &reply {
            Ok(instructions) if instructions.leading => Heard::Leader,
            Ok(_) => Heard::Follower,
            Err(_) => Heard::Nothing,
        };
        let is_news = self.heard.lock().replace(heard) != Some(Heard::Nothing);
        if let (true, Err(status)) = (is_news, &reply) {
            tracing::warn!(replica = ?self.route.url(), reason = status.message(), "cannot check in");
        }
        reply.ok()
    }

    /// What `job` works on.
    pub async fn fetch(&self, job: JobId) -> Result<Vec<u8>, Status> {
        let (request, mut input) = (proto::Job::from(job), Vec::new());
        let mut chunks = within(SILENCE_MAX, self.bulk.clone().fetch(request)).await?.into_inner();
        while let Some(chunk) = within(SILENCE_MAX, chunks.message()).await? {
            if input.len() + chunk.bytes.len() > INPUT_BYTES_MAX {
                return Err(Status::out_of_range("the job's input is too large"));
            }
            input.extend_from_slice(&chunk.bytes);
        }
        Ok(input)
    }

    /// Returns the replica's voucher, which may be empty.
    pub async fn deliver(&self, delivery: proto::Delivery) -> Result<Bytes, Status> {
        Ok(self.bulk.clone().deliver(delivery).await?.into_inner().voucher)
    }
}

/// The replicas that answer, in the order to give them work on `job`. Followers come first, in turn, to
/// keep that work off the leader's receipt path.
pub(crate) fn in_turn(replicas: &[Replica], job: JobId) -> impl Iterator<Item = &Replica> {
    let (leaders, mut followers): (Vec<_>, Vec<_>) =
        replicas.iter().filter(|it| it.is_answering()).partition(|it| it.is_leading());
    let turn = job.first as usize % followers.len().max(1);
    followers.rotate_left(turn);
    followers.into_iter().chain(leaders)
}

async fn within<T>(
    patience: Duration,
    call: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    timeout(patience, call).await.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
}
