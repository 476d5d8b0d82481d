//! One client's submit stream: its rate, the decoding of its actions, and its answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tonic::{Status, Streaming};
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateway::proto::{SubmitReply, SubmitRequest, SubmittedAction};
use veil_protocol::{Encoded, Submission, Unavailable};
use veil_rpc::Client;

use crate::checker::Arrival;
use crate::forwarder::Arrivals;
use crate::reply::{Reply, ReplyTo};
use crate::tally::Tally;
use crate::unread::Outbox;

/// How often a stream that takes no answers is looked at.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Session {
    pub client: Arc<Client>,
    pub forwarder: mpsc::Sender<Arrivals>,
    pub tally: Arc<Tally>,
    pub outbox: Outbox,
}

impl Session {
    /// Returns once the client has gone, or has closed its side and had every answer.
    pub async fn run(
        mut self,
        mut requests: Streaming<SubmitRequest>,
        replies: &mpsc::Sender<Result<SubmitReply, Status>>,
    ) -> Result<(), Status> {
        let (to_self, mut answered) = mpsc::unbounded_channel();
        let (mut open, mut unanswered, mut answers) = (true, 0, Vec::new());
        let mut checks = tokio::time::interval(CHECK_INTERVAL);
        while open || unanswered > 0 || !self.outbox.is_empty() {
            // In this order, so that answers can pile up only in the outbox, where they are counted.
            tokio::select! {
                biased;
                room = replies.reserve(), if !self.outbox.is_empty() => match room {
                    Ok(room) => room.send(Ok(self.outbox.take(Instant::now()))),
                    Err(_) => break,
                },
                count = answered.recv_many(&mut answers, MESSAGE_ITEMS_MAX) => {
                    let now = Instant::now();
                    unanswered -= count;
                    self.outbox.check(now)?;
                    self.tally.count(&answers, now);
                    self.outbox.extend(answers.drain(..).map(|(answer, _)| answer), now);
                }
                _ = checks.tick(), if !self.outbox.is_empty() => self.outbox.check(Instant::now())?,
                request = requests.message(), if open => match request? {
                    Some(SubmitRequest { actions }) => {
                        unanswered += actions.len();
                        self.take(actions, &to_self).await?;
                    }
                    None => open = false,
                },
            }
        }
        Ok(())
    }

    async fn take(
        &self,
        actions: Vec<SubmittedAction>,
        to_self: &mpsc::UnboundedSender<Reply>,
    ) -> Result<(), Status> {
        if actions.len() > MESSAGE_ITEMS_MAX {
            let advice = format!("send at most {MESSAGE_ITEMS_MAX} actions in one message");
            return Err(Status::invalid_argument(advice));
        }
        let arrived = Instant::now();
        let within_rate = self.client.take(actions.len(), arrived);
        let mut arrivals = Vec::with_capacity(within_rate);
        for (index, SubmittedAction { id, action, resend }) in actions.into_iter().enumerate() {
            let reply_to = ReplyTo::new(id, arrived, to_self.clone());
            match (index < within_rate).then(|| Submission::decode(&action)) {
                Some(Ok(action)) => arrivals.push(Arrival { action, resend, reply_to }),
                Some(Err(error)) => reply_to.refuse(error.into()),
                None => reply_to.turn_away(Unavailable::RateLimited, resend),
            }
        }
        // The forwarder outlives every stream. Without it these would be answered "unknown".
        let _ = self.forwarder.send(arrivals).await;
        Ok(())
    }
}
