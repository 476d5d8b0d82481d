//! Believing an answer only once most of the ledger's replicas have given it.
//!
//! Blocks carry no signatures, so nothing else tells a true answer from a lie. See `journal/lying-replicas.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::{Code, Status};

/// With fewer replicas, one liar could be half of them.
pub(super) const VOTERS_MIN: usize = 3;
/// One more replica is asked after this much silence.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Before a replica is asked again.
const PAUSE: Duration = Duration::from_millis(25);
/// Honest replicas differ if a block comes between their answers, so even an impatient caller allows this long to agree.
const AGREEMENT_PATIENCE: Duration = Duration::from_secs(3);
/// This is twice what the largest reply takes at 0.5 Mbit/s.
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_mins(10);

/// The positions of the replicas, in the order in which they are asked. Clones share it.
#[derive(Clone, Debug)]
pub(super) struct Voters(Arc<Mutex<Vec<usize>>>);

/// Each replica's latest reply.
struct Ballots<T>(Vec<Option<Result<T, Status>>>);

impl Voters {
    pub fn new(replicas: usize) -> Self {
        Self(Arc::new(Mutex::new(Vec::from_iter(0..replicas))))
    }

    /// Makes the replicas at `positions` the voters. Those that stay keep their order.
    pub fn seat(&self, positions: &[usize]) {
        let (mut order, mut seated) = (self.0.lock(), positions.to_vec());
        seated.sort_by_key(|new| order.iter().position(|old| old == new).unwrap_or(usize::MAX));
        *order = seated;
    }

    /// The answer to `ask` on which a majority agrees. Of only two replicas, one that is silent disputes nothing.
    ///
    /// It asks a bare majority first, and one more for each that fails, differs or is slow. Those that
    /// fail or differ are asked again meanwhile, so a replica that hangs holds nothing up.
    pub async fn decide<T, F>(
        &self,
        patience: Duration,
        ask: impl Fn(usize) -> F,
        agree: impl Fn(&T, &T) -> bool,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let (order, started, ask) = (self.0.lock().clone(), Instant::now(), &ask);
        let (count, majority) = (order.len(), order.len() / 2 + 1);
        let ask_after = |pause: Duration, voter: usize| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (voter, ask(voter).await)
        };
        let positions = order.iter().max().map_or(0, |last| last + 1);
        let mut unasked = order.into_iter().map(|voter| ask_after(Duration::ZERO, voter));
        let mut asked = FuturesUnordered::from_iter(unasked.by_ref().take(majority));
        let mut ballots = Ballots(Vec::from_iter((0..positions).map(|_| None)));
        // Those that have answered, and have not been asked again.
        let mut idle = Vec::new();
        let (mut deadline, mut have_differed) = (None, false);
        while !asked.is_empty() {
            let end = deadline.unwrap_or(started + FIRST_ANSWER_PATIENCE);
            let wake = if unasked.len() > 0 { Instant::now() + HEDGE_DELAY } else { end };
            let Ok(Some((voter, reply))) = timeout_at(wake, asked.next()).await else {
                let Some(hedge) = unasked.next() else { break };
                asked.push(hedge);
                continue;
            };
            let has_failed = reply.is_err();
            ballots.0[voter] = Some(reply);
            let allies = ballots.allies_of(voter, &agree);
            if allies.len() >= majority {
                self.0.lock().sort_by_key(|voter| !allies.contains(voter));
                return ballots.0[voter].take().expect("it has just voted");
            }
            let is_disputed = !has_failed && allies.len() < ballots.answers().count();
            if has_failed || is_disputed {
                asked.extend(unasked.next());
            }
            if has_failed {
                if started.elapsed() < patience {
                    asked.push(ask_after(PAUSE, voter));
                } else if ballots.0.iter().flatten().filter(|reply| reply.is_err()).count()
                    > count - quorum(count)
                {
                    break;
                }
                continue;
            }
            idle.push(voter);
            // A liar could answer at once, and must not make the honest ones seem slow.
            let allowed = patience.max(AGREEMENT_PATIENCE) + 3 * started.elapsed();
            if is_disputed && !have_differed {
                (deadline, have_differed) = (Some(started + allowed), true);
            }
            let is_enough = quorum(count) == 1;
            let end = *deadline.get_or_insert(
                started + if is_enough { HEDGE_DELAY + 2 * started.elapsed() } else { allowed },
            );
            if is_disputed && Instant::now() < end {
                asked.extend(idle.drain(..).map(|voter| ask_after(PAUSE, voter)));
            } else if is_enough && ballots.0.iter().flatten().count() == count && !have_differed {
                break;
            }
        }
        let mut replies = Vec::from_iter(ballots.0.into_iter().flatten());
        replies.sort_by_key(|reply| reply.is_ok() == (quorum(count) == 1));
        match replies.pop() {
            _ if have_differed => Err(Status::unavailable("its replicas disagree")),
            Some(Ok(answer)) if quorum(count) == 1 => Ok(answer),
            Some(Err(status)) => {
                Err(Status::unavailable(format!("too few replicas answer ({})", status.message())))
            }
            _ => Err(Status::unavailable("too few replicas answer")),
        }
    }
}

impl<T> Ballots<T> {
    fn answers(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten().flatten()
    }

    /// The replicas that gave the same answer as `voter`. A refusal counts as an answer.
    fn allies_of(&self, voter: usize, agree: impl Fn(&T, &T) -> bool) -> Vec<usize> {
        let is_ally = |other: &usize| match (&self.0[voter], &self.0[*other]) {
            (Some(Ok(own)), Some(Ok(other))) => agree(own, other),
            (Some(Err(own)), Some(Err(other))) => is_answer(own) && own.code() == other.code(),
            _ => false,
        };
        (0..self.0.len()).filter(is_ally).collect()
    }
}

/// How many of so many `replicas` must answer.
pub(super) fn quorum(replicas: usize) -> usize {
    if replicas < VOTERS_MIN { 1 } else { replicas / 2 + 1 }
}

/// A replica that limits its callers will answer later.
fn is_answer(status: &Status) -> bool {
    !veil_rpc::is_transient(status) && status.code() != Code::ResourceExhausted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy)]
    enum Replica {
        /// It gives this answer after so many milliseconds.
        Says(u8, u64),
        Down,
        Hung,
        Rejects,
    }
    use Replica::*;

    async fn decide(replicas: &[Replica]) -> Result<u8, Code> {
        let ask = async |voter: usize| match replicas[voter] {
            Says(answer, delay) => {
                sleep(Duration::from_millis(delay)).await;
                Ok(answer)
            }
            Down => Err(Status::unavailable("down")),
            Hung => std::future::pending().await,
            Rejects => Err(Status::invalid_argument("no")),
        };
        let (voters, patience) = (Voters::new(replicas.len()), Duration::from_secs(15));
        voters.decide(patience, ask, u8::eq).await.map_err(|status| status.code())
    }

    #[tokio::test(start_paused = true)]
    async fn one_replica_decides_nothing_wherever_it_stands_and_however_quick_it_is() {
        for odd in [Says(9, 0), Down, Hung, Rejects] {
            for place in 0..3 {
                let mut replicas = [Says(1, 5000); 3];
                replicas[place] = odd;
                assert_eq!(decide(&replicas).await, Ok(1));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_leader_holds_nothing_up_once_the_others_have_elected_one_and_seen_the_same_block()
     {
        let started = Instant::now();
        let ask = async |voter: usize| match (voter, started.elapsed().as_secs()) {
            (0, _) => std::future::pending().await,
            (_, 0) => Err(Status::unavailable("no leader")),
            (_, 1) => Ok(voter),
            _ => Ok(7),
        };
        let decided = Voters::new(3).decide(Duration::from_secs(15), ask, usize::eq).await;
        assert_eq!((decided.ok(), started.elapsed().as_secs()), (Some(7), 2));
    }

    #[tokio::test(start_paused = true)]
    async fn without_a_majority_there_is_no_answer() {
        for others in [[Down, Down], [Hung, Hung], [Says(1, 9), Down], [Says(1, 9), Hung]] {
            assert_eq!(decide(&[Says(9, 0), others[0], others[1]]).await, Err(Code::Unavailable));
        }
        assert_eq!(decide(&[Says(9, 0), Rejects, Rejects]).await, Err(Code::InvalidArgument));
    }

    #[tokio::test(start_paused = true)]
    async fn of_two_replicas_either_stands_in_for_the_other_but_neither_overrules_it() {
        for silent in [Down, Hung] {
            assert_eq!(decide(&[silent, Says(1, 9)]).await, Ok(1));
        }
        assert_eq!(decide(&[Says(9, 0), Says(1, 9)]).await, Err(Code::Unavailable));
    }
}
