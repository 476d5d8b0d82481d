//! All that an exchange asks of the operator, through a gateway, as any wallet could.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_stream::wrappers::UnboundedReceiverStream;
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateways::Gateways;
use veil_protocol::{Charter, Fee, Note};

use crate::engine::OperatorStatus;

/// Outlasts a change of leader.
const PATIENCE: Duration = Duration::from_secs(3);
/// Few enough that questions gather into calls under load, and enough that none waits long for one.
const CALLS_AT_ONCE: usize = 8;

type Question = (Note, oneshot::Sender<bool>);

#[derive(Clone)]
pub struct Operator {
    pub gateways: Gateways,
    charter: watch::Receiver<Option<Arc<Charter>>>,
    /// Bounded by each stream's window.
    questions: mpsc::UnboundedSender<Question>,
}

impl Operator {
    /// Also returns the work that puts its questions.
    pub fn new(
        gateways: Gateways,
        charter: watch::Receiver<Option<Arc<Charter>>>,
    ) -> (Self, impl Future<Output = ()>) {
        let (questions, asked) = mpsc::unbounded_channel();
        (Self { gateways: gateways.clone(), charter, questions }, ask_in_batches(gateways, asked))
    }

    /// Asks at once whether a note can be spent. The answer is `None` if the operator gives none.
    pub fn is_live(&self, note: Note) -> impl Future<Output = Option<bool>> + use<> {
        let (reply, answer) = oneshot::channel();
        let _ = self.questions.send((note, reply));
        let answer = timeout(PATIENCE, answer);
        async { answer.await.ok()?.ok() }
    }

    /// The fee stays `known` until the ledger has answered.
    pub async fn status(&self, known: Fee) -> Option<OperatorStatus> {
        let status = timeout(PATIENCE, self.gateways.any().status()).await.ok()?.ok()?;
        let accepting = status.leader && status.refusing.is_none();
        let fee = self.charter.borrow().as_ref().map_or(known, |it| it.fee_at(status.height));
        Some(OperatorStatus { height: status.height, accepting, fee })
    }
}

async fn ask_in_batches(gateways: Gateways, asked: mpsc::UnboundedReceiver<Question>) {
    let gateways = &gateways;
    let ask = |mut questions: Vec<Question>| async move {
        questions.retain(|(_, reply)| !reply.is_closed());
        let (notes, replies): (Vec<_>, Vec<_>) = questions.into_iter().unzip();
        if let Ok(Ok(live)) = timeout(PATIENCE, gateways.any().are_live(&notes)).await {
            for (reply, live) in replies.into_iter().zip(live) {
                let _ = reply.send(live);
            }
        }
    };
    let calls = UnboundedReceiverStream::new(asked).ready_chunks(MESSAGE_ITEMS_MAX);
    calls.for_each_concurrent(CALLS_AT_ONCE, ask).await;
}
