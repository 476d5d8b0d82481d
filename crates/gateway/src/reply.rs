//! The way back from any part of the gateway to a client's stream.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use veil_api::gateway::Outcome;
use veil_api::gateway::proto::{ActionAnswer, action_answer};
use veil_protocol::{Refusal, Unavailable};

/// An answer, and when its action arrived.
pub type Reply = (ActionAnswer, Instant);

/// What the actions of one client's stream share.
pub struct Stream {
    /// The stream's task always empties it.
    answers: mpsc::UnboundedSender<Reply>,
    abandoned: Mutex<BTreeSet<u64>>,
}

impl Stream {
    pub fn open() -> (Arc<Self>, mpsc::UnboundedReceiver<Reply>) {
        let (answers, answered) = mpsc::unbounded_channel();
        (Arc::new(Self { answers, abandoned: Mutex::default() }), answered)
    }

    /// Notes that the client no longer waits for `ids`. Some have had their answers already, so all
    /// are forgotten once they far outnumber its `unanswered` actions.
    pub fn abandon(&self, ids: Vec<u64>, unanswered: usize) {
        let mut abandoned = self.abandoned.lock();
        if abandoned.len() > 2 * unanswered {
            abandoned.clear();
        }
        abandoned.extend(ids);
    }

    /// Frees the ids of `replies`, which the client may use again.
    pub fn answered(&self, replies: &[Reply]) {
        let mut abandoned = self.abandoned.lock();
        replies.iter().for_each(|(answer, _)| _ = abandoned.remove(&answer.id));
    }
}

/// Where the answer to one action goes. If it is dropped unused, as in a crash, that is "unknown".
pub struct ReplyTo {
    pub arrived: Instant,
    answer: ActionAnswer,
    stream: Arc<Stream>,
    /// If it has a [twin](Self::twin), where the first of the two leaves its answer.
    first_answer: Option<Arc<Mutex<Option<ActionAnswer>>>>,
}

impl ReplyTo {
    pub fn new(id: u64, arrived: Instant, stream: Arc<Stream>) -> Self {
        Self { arrived, answer: ActionAnswer { id, outcome: None }, stream, first_answer: None }
    }

    /// One for a second question about the same action. That is refused only if both are.
    pub fn twin(&mut self) -> Self {
        let mut twin = Self::new(self.answer.id, self.arrived, self.stream.clone());
        twin.first_answer = Some(self.first_answer.insert(Arc::default()).clone());
        twin
    }

    /// False once the client has abandoned the action, or its stream has ended. After an end, the
    /// client resends what it has no answer for.
    pub fn is_awaited(&self) -> bool {
        !self.stream.answers.is_closed() && !self.stream.abandoned.lock().contains(&self.answer.id)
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
        let mut answer = std::mem::take(&mut self.answer);
        if let Some(shared) = &self.first_answer {
            let Some(first) = shared.lock().replace(answer.clone()) else { return };
            answer = std::cmp::max_by_key(first, answer, |answer| match answer.outcome {
                Some(action_answer::Outcome::Refusal(_)) => 0,
                Some(action_answer::Outcome::Accepted(_)) => 2,
                _ => 1,
            });
        }
        let _ = self.stream.answers.send((answer, self.arrived));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_awaited(id: u64, stream: &Arc<Stream>) -> bool {
        ReplyTo::new(id, Instant::now(), stream.clone()).is_awaited()
    }

    #[test]
    fn an_action_is_abandoned_only_on_its_own_stream_and_until_it_is_answered_unknown() {
        let ((stream, mut answers), (other, _open)) = (Stream::open(), Stream::open());
        stream.abandon(vec![1], 2);
        assert!(!is_awaited(1, &stream) && is_awaited(0, &stream) && is_awaited(1, &other));
        let reply = answers.try_recv().unwrap();
        assert_eq!(reply.0, Outcome::Unknown.to_answer(1));
        stream.answered(&[reply]);
        assert!(is_awaited(1, &stream));
    }

    #[test]
    fn twins_give_one_answer_which_is_a_refusal_only_if_both_are() {
        let accepted = Some(action_answer::Outcome::Accepted(Bytes::new()));
        let refused = Some(action_answer::Outcome::Refusal(Bytes::new()));
        let ranked = [refused, None, accepted];
        for (first, second) in (0..3).flat_map(|first| (0..3).map(move |second| (first, second))) {
            let (stream, mut answers) = Stream::open();
            let mut reply_to = ReplyTo::new(7, Instant::now(), stream);
            reply_to.twin().pass_on(ranked[first].clone());
            assert!(answers.try_recv().is_err());
            reply_to.pass_on(ranked[second].clone());
            assert_eq!(answers.try_recv().unwrap().0.outcome, ranked[first.max(second)]);
        }
    }

    #[test]
    fn ids_that_crossed_their_answers_neither_displace_the_head_of_the_line_nor_pile_up() {
        let (stream, _open) = Stream::open();
        stream.abandon((0..110).collect(), 100);
        stream.abandon(vec![110], 100);
        assert!(!is_awaited(0, &stream));
        for id in 111..1000 {
            stream.abandon(vec![id], 100);
            assert!(stream.abandoned.lock().len() <= 201);
        }
    }
}
