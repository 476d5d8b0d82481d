//! Lets the questions of many clients share one call to the sequencers.
//!
//! A call costs their leader several times as much as a small question does (journal/leader-waits.md).

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tonic::Status;
use veil_api::limits::GATHERED_QUESTIONS_MAX;

/// Questions wait for an earlier call no longer than this, as it may be far away or hang.
const WAIT_MAX: Duration = Duration::from_millis(8);

type Asker<A> = oneshot::Sender<Result<A, Status>>;

/// A question joins only a call that has not begun, so its answer is as fresh as that of its own call.
pub struct Gatherer<Q, A> {
    /// It is emptied within [`WAIT_MAX`].
    queue: mpsc::UnboundedSender<(Q, Asker<A>)>,
}

impl<Q: Send + 'static, A: Send + 'static> Gatherer<Q, A> {
    /// `call` gives an answer for each question, in order.
    pub fn start<F>(call: impl Fn(Vec<Q>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Vec<A>, Status>> + Send + 'static,
    {
        let (queue, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let (mut calls, mut due) = (JoinSet::new(), Instant::now());
            while let Some(first) = queued.recv().await {
                tokio::select! {
                    biased;
                    () = async { while calls.join_next().await.is_some() {} } => {}
                    () = sleep_until(due) => {}
                }
                due = Instant::now() + WAIT_MAX;
                let others = (0..queued.len()).map_while(|_| queued.try_recv().ok());
                let mut waiting = [first].into_iter().chain(others).peekable();
                while waiting.peek().is_some() {
                    let (questions, askers) = waiting.by_ref().take(GATHERED_QUESTIONS_MAX).unzip();
                    calls.spawn(answer(call(questions), askers));
                }
            }
        });
        Self { queue }
    }

    pub async fn ask(&self, question: Q) -> Result<A, Status> {
        let (asker, answer) = oneshot::channel();
        let _ = self.queue.send((question, asker));
        answer.await.map_err(|_| Status::unavailable("this gateway is stopping"))?
    }
}

/// The call is given up once all of its askers have left.
async fn answer<A>(call: impl Future<Output = Result<Vec<A>, Status>>, mut askers: Vec<Asker<A>>) {
    let answers = tokio::select! {
        biased;
        _ = join_all(askers.iter_mut().map(Asker::closed)) => return,
        answers = call => answers,
    };
    let failure = match answers {
        Ok(answers) if answers.len() == askers.len() => {
            return askers.into_iter().zip(answers).for_each(|(to, it)| drop(to.send(Ok(it))));
        }
        Ok(_) => Status::internal("the sequencers' answers do not fit the questions"),
        Err(failure) => failure,
    };
    askers.into_iter().for_each(|asker| drop(asker.send(Err(failure.clone()))));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use tokio::time::{sleep, timeout};

    use super::*;

    /// Answers each question with itself, and with the time at which its call began.
    fn echo(takes: Duration) -> Gatherer<u64, (u64, Instant)> {
        Gatherer::start(move |questions: Vec<u64>| async move {
            assert!(questions.len() <= GATHERED_QUESTIONS_MAX);
            let began = Instant::now();
            sleep(takes).await;
            Ok(questions.into_iter().map(|question| (question, began)).collect())
        })
    }

    #[tokio::test(start_paused = true)]
    async fn each_gets_its_own_answer_from_a_call_that_began_after_it_came_and_soon() {
        let gatherer = echo(Duration::from_secs(1));
        let ask = async |question: u64| {
            sleep(Duration::from_millis(question / 10)).await;
            let came = Instant::now();
            let (answer, began) = gatherer.ask(question).await.unwrap();
            assert_eq!(answer, question);
            assert!((came..=came + WAIT_MAX).contains(&began));
            began
        };
        assert_eq!(BTreeSet::from_iter(join_all((0..400).map(ask)).await).len(), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_client_never_waits() {
        let gatherer = echo(Duration::from_millis(1));
        for question in 0..5 {
            let came = Instant::now();
            assert_eq!(gatherer.ask(question).await.unwrap(), (question, came));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_gets_an_answer_if_one_is_missing() {
        let gatherer = Gatherer::start(async |questions: Vec<u8>| Ok(questions[1..].to_vec()));
        assert!(join_all([1, 2, 3].map(|it| gatherer.ask(it))).await.iter().all(Result::is_err));
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_hangs_ends_with_its_last_asker() {
        let gatherer = Gatherer::<_, ()>::start(async |_held| std::future::pending().await);
        let question = Arc::new(());
        assert!(timeout(WAIT_MAX, gatherer.ask(question.clone())).await.is_err());
        sleep(WAIT_MAX).await;
        assert_eq!(Arc::strong_count(&question), 1);
    }
}
