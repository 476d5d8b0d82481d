//! One client's submit stream: its rate, the decoding of its actions, and its answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};
use tonic::{Status, Streaming};
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateway::proto::{SubmitReply, SubmitRequest, SubmittedAction};
use veil_api::limits::PULSE;
use veil_protocol::{Encoded, Height, Refusal, Submission, Unavailable};
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Client, Unsent};

use crate::checker::Arrival;
use crate::forwarder::Arrivals;
use crate::reply::{ReplyTo, Stream};
use crate::tally::Tally;

/// The most memory that one answer takes.
const ANSWER_BYTES: usize = 400;

const NO_ERA: &str = "the action names no era of the sequencers; upgrade the program that sent it";

pub struct Session {
    pub client: Arc<Client>,
    pub quota: Option<Arc<Client>>,
    /// Whether the quota counts.
    pub is_crowded: Arc<AtomicBool>,
    pub forwarder: mpsc::Sender<Arrivals>,
    pub tally: Arc<Tally>,
    pub unsent: Unsent,
    /// The log's fence when the stream was opened.
    pub fence: Height,
}

impl Session {
    /// Returns once the client has gone, or has closed its side and had every answer.
    pub async fn run(
        mut self,
        mut requests: Streaming<SubmitRequest>,
        replies: &mpsc::Sender<Result<SubmitReply, Status>>,
    ) -> Result<(), Status> {
        let (stream, mut answered) = Stream::open();
        let (mut open, mut unanswered, mut answers) = (true, 0, Vec::new());
        let (mut outbox, mut pulses) = (VecDeque::new(), interval(PULSE));
        pulses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while open || unanswered > 0 || !outbox.is_empty() {
            // In this order, so that answers can pile up only in the outbox, where they are counted.
            tokio::select! {
                biased;
                room = replies.reserve(), if !outbox.is_empty() => {
                    let Ok(room) = room else { break };
                    let count = outbox.len().min(MESSAGE_ITEMS_MAX);
                    self.unsent.remove(count * ANSWER_BYTES);
                    room.send(Ok(SubmitReply { answers: outbox.drain(..count).collect() }));
                    outbox.shrink_to(2 * outbox.len() + MESSAGE_ITEMS_MAX);
                }
                count = answered.recv_many(&mut answers, MESSAGE_ITEMS_MAX) => {
                    unanswered -= count;
                    stream.answered(&answers);
                    self.unsent.add(count * ANSWER_BYTES)?;
                    self.tally.count(&answers, Instant::now());
                    outbox.extend(answers.drain(..).map(|(answer, _)| answer));
                }
                _ = pulses.tick(), if unanswered > 0 && outbox.is_empty() => {
                    let _ = replies.try_send(Ok(SubmitReply::default()));
                }
                request = requests.message(), if open => match request? {
                    Some(SubmitRequest { actions, abandoned }) => {
                        if actions.len().max(abandoned.len()) > MESSAGE_ITEMS_MAX {
                            return Err(too_many());
                        }
                        stream.abandon(abandoned, unanswered);
                        if unanswered == 0 {
                            pulses.reset();
                        }
                        unanswered += actions.len();
                        self.take(actions, &stream).await;
                    }
                    None => open = false,
                },
            }
        }
        Ok(())
    }

    async fn take(&self, actions: Vec<SubmittedAction>, stream: &Arc<Stream>) {
        let (arrived, client) = (Instant::now(), Arc::as_ptr(&self.client).addr());
        let within_rate = self.client.take(actions.len(), arrived);
        let quota = self.quota.as_ref().filter(|_| self.is_crowded.load(Relaxed));
        let allowed = quota.map_or(within_rate, |quota| quota.take(within_rate, arrived));
        let mut arrivals = Vec::with_capacity(allowed);
        for (index, SubmittedAction { id, action, resend, era }) in actions.into_iter().enumerate()
        {
            let reply_to = ReplyTo::new(id, arrived, stream.clone());
            match (index < allowed).then(|| Submission::decode(&action)) {
                Some(Ok(_)) if era.is_none() && !resend && format_level() >= THIRD_LEVEL => {
                    reply_to.refuse(Refusal::Malformed(NO_ERA.into()));
                }
                Some(Ok(action)) => {
                    let (era, fence) = (era.unwrap_or_default(), self.fence);
                    arrivals.push(Arrival { action, resend, reply_to, client, era, fence })
                }
                Some(Err(error)) => reply_to.refuse(error.into()),
                None if index < within_rate => {
                    reply_to.turn_away(Unavailable::ProvingBacklog, resend)
                }
                None => reply_to.turn_away(Unavailable::RateLimited, resend),
            }
        }
        // The forwarder outlives every stream. Without it these would be answered "unknown".
        let _ = self.forwarder.send(arrivals).await;
    }
}

fn too_many() -> Status {
    Status::invalid_argument(format!("send at most {MESSAGE_ITEMS_MAX} actions in one message"))
}
