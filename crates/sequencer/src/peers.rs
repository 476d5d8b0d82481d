//! What a replica asks of the others in its group, beside the log.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select_ok};
use tokio::time::timeout;
use tonic::{Code, Response, Status};
use veil_api::building::SealedBatch;
use veil_api::gateway::proto::{LookupReply, LookupRequest};
use veil_api::limits::ANSWER_TIME_MAX;
use veil_api::sequencer::Stub;
use veil_api::sequencer::proto::{BatchRequest, DisputedReceipt, Nothing};
use veil_protocol::{Encoded, Receipt};
use veil_rpc::{Identity, Route};

use crate::receipt_signer::LacksKey;

const PATIENCE: Duration = Duration::from_secs(2);
/// A full batch crosses a link of 0.5 Mbit/s in about half of this.
const BATCH_PATIENCE: Duration = Duration::from_secs(60);
const REPLY_BYTES_MAX: usize = SealedBatch::FORMAT.bytes_max + 1024;

/// Clones share one connection to each, which is kept open. So a leader that takes no new ones still answers.
#[derive(Clone)]
pub struct Peers {
    /// By seat, with none for this replica.
    members: Vec<Option<(Route, Stub)>>,
}

impl Peers {
    pub fn new(
        members: &[Route],
        own: usize,
        identity: &Identity,
    ) -> Result<Self, veil_rpc::Error> {
        let connect = |route: &Route| {
            let channel = route.channel(Some(identity))?;
            Ok((route.clone(), Stub::new(channel).max_decoding_message_size(REPLY_BYTES_MAX)))
        };
        let members = members.iter().enumerate();
        let members = members.map(|(member, route)| (member != own).then(|| connect(route)));
        Ok(Self {
            members: members.map(Option::transpose).collect::<Result<_, veil_rpc::Error>>()?,
        })
    }

    /// Shows `receipt` to each of the others that answers soon.
    pub async fn show(&self, receipt: &Receipt) {
        let request = &DisputedReceipt { receipt: receipt.encode().into() };
        let show = |(_, mut peer): (usize, Stub)| async move {
            timeout(PATIENCE, peer.show_receipt(request.clone())).await
        };
        join_all(self.others().map(show)).await;
    }

    /// Fails if `leader` is another replica, and doubts its log or does not answer.
    pub async fn confirm_log(&self, leader: usize) -> Result<(), Status> {
        let Some((_, mut leader)) = self.members[leader].clone() else { return Ok(()) };
        match timeout(PATIENCE, leader.confirm_log(Nothing {})).await {
            Ok(answer) => answer.map(drop).map_err(|status| Status::unavailable(status.message())),
            Err(_) => Err(Status::unavailable("the sequencers' leader does not answer")),
        }
    }

    /// False too if `member` does not answer. See [`crate::continuity::Continuity::has_seen_era`].
    pub async fn has_seen_era(&self, member: usize) -> bool {
        let Some((_, mut peer)) = self.members[member].clone() else { return false };
        // Release 0.7.0 goes by memos alone, and runs beside this one during an upgrade.
        let answer = timeout(PATIENCE, peer.confirm_era(Nothing {})).await;
        answer.is_ok_and(|it| it.err().is_none_or(|status| status.code() == Code::Unimplemented))
    }

    /// The encoded batch, from whichever of the others gives it first.
    pub async fn batch(&self, request: BatchRequest) -> Result<Bytes, Status> {
        let ask = |mut peer: Stub| async move { peer.get_batch(request).await };
        Ok(self.first_answer(BATCH_PATIENCE, ask).await?.batch)
    }

    /// For a replica that cannot sign the receipts itself.
    pub async fn lookup(&self, request: LookupRequest) -> Result<LookupReply, Status> {
        let request = &request;
        let ask = |mut peer: Stub| async move { peer.lookup(request.clone()).await };
        self.first_answer(ANSWER_TIME_MAX, ask).await.map_err(|_| LacksKey.into())
    }

    async fn first_answer<T, F>(
        &self,
        patience: Duration,
        ask: impl Fn(Stub) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let asked = Vec::from_iter(self.others().map(|(_, peer)| Box::pin(ask(peer))));
        if asked.is_empty() {
            return Err(Status::unavailable("this is the only sequencer"));
        }
        let first = timeout(patience, select_ok(asked)).await;
        let (reply, _) = first.map_err(|_| Status::unavailable("none of them answers"))??;
        Ok(reply.into_inner())
    }

    pub fn is_alone(&self) -> bool {
        self.others().next().is_none()
    }

    /// Each with its seat.
    fn others(&self) -> impl Iterator<Item = (usize, Stub)> {
        let taken = self.other_seats().filter(|(_, (route, _))| !route.is_vacant());
        taken.map(|(member, (_, stub))| (member, stub.clone()))
    }

    /// The vacant ones too.
    pub fn other_seats(&self) -> impl Iterator<Item = (usize, &(Route, Stub))> {
        self.members.iter().enumerate().filter_map(|(member, peer)| Some((member, peer.as_ref()?)))
    }
}
