//! The way back from any part of the gateway to a client's stream.

use std::time::Instant;

use bytes::Bytes;
use tokio::sync::mpsc;
use veil_api::gateway::Outcome;
use veil_api::gateway::proto::{ActionAnswer, action_answer};
use veil_protocol::{Refusal, Unavailable};

/// An answer, and when its action arrived.
pub type Reply = (ActionAnswer, Instant);

/// Where the answer to one action goes. If it is dropped unused, as in a crash, that is "unknown".
pub struct ReplyTo {
    pub arrived: Instant,
    answer: ActionAnswer,
    /// The stream's task always empties it.
    stream: mpsc::UnboundedSender<Reply>,
}

impl ReplyTo {
    pub fn new(id: u64, arrived: Instant, stream: mpsc::UnboundedSender<Reply>) -> Self {
        Self { arrived, answer: ActionAnswer { id, outcome: None }, stream }
    }

    /// False once the client's stream has ended. The client then resends what it has no answer for.
    pub fn is_awaited(&self) -> bool {
        !self.stream.is_closed()
    }

    pub fn refuse(self, refusal: Refusal) {
        self.answer(&Outcome::Refused(refusal));
    }

    /// See [`Outcome::turned_away`].
    pub fn turn_away(self, cause: Unavailable, resend: bool) {
        self.answer(&Outcome::turned_away(cause, resend));
    }

    /// Gives the leader's answer. It is copied, or a client that does not read would keep the
    /// whole of the leader's message in memory.
    pub fn pass_on(mut self, mut outcome: Option<action_answer::Outcome>) {
        use action_answer::Outcome::{Accepted, Refusal};
        if let Some(Accepted(bytes) | Refusal(bytes)) = &mut outcome {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        self.answer.outcome = outcome;
    }

    fn answer(mut self, outcome: &Outcome) {
        self.answer = outcome.to_answer(self.answer.id);
    }
}

impl Drop for ReplyTo {
    fn drop(&mut self) {
        let _ = self.stream.send((std::mem::take(&mut self.answer), self.arrived));
    }
}
