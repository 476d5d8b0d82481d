use std::error::Error as _;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_ok;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use crate::client::counted_channel;
use crate::liveness::BULK_BYTES;
use crate::traffic::Traffic;
use crate::{Channel, Directory, Error, Identity, NodeUrl, Role};

/// A node whose disk hangs keeps its connection alive, so a call ends after this long with no data.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
/// The data may be another call's. This is twice what the largest message takes at 0.5 Mbit/s.
const ATTEMPT_TIME_MAX: Duration = Duration::from_mins(10);

/// The pause after every node has failed once. Short, because it adds to every failover.
const ROUND_PAUSE: Duration = Duration::from_millis(25);

/// How long a hedged call waits before it asks one more node.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// Whether another node, or the same one later, may answer where this call failed.
///
/// A node that is not the leader, or is catching up, should answer [`Status::unavailable`].
pub fn is_transient(status: &Status) -> bool {
    // Only a status made from a broken connection has a source. One sent by the server never does.
    status.source().is_some()
        || matches!(
            status.code(),
            Code::Unavailable | Code::Cancelled | Code::Unknown | Code::DeadlineExceeded
        )
}

/// Clients for several nodes of one service, which stays with a node until it fails. Clones share that choice.
#[derive(Clone, Debug)]
pub struct Failover<C> {
    /// One for each route of the directory.
    clients: Arc<[C]>,
    traffic: Arc<[Arc<Traffic>]>,
    directory: Directory,
    current: Arc<AtomicUsize>,
}

impl<C: Clone> Failover<C> {
    /// Makes a client for each URL with `client`, such as a generated `FooClient::new`. A replicated
    /// group is [followed](Directory::follow).
    pub fn new(
        urls: &[NodeUrl],
        identity: Option<&Identity>,
        client: impl Fn(Channel) -> C,
    ) -> Result<Self, Error> {
        let directory = match urls.iter().all(|url| url.role() == Role::Gateway) {
            true => Directory::fixed(urls),
            false => Directory::follow(urls, identity)?,
        };
        Self::over(directory, identity, client)
    }

    /// Like [`Self::new`], for the nodes of `directory`.
    pub fn over(
        directory: Directory,
        identity: Option<&Identity>,
        client: impl Fn(Channel) -> C,
    ) -> Result<Self, Error> {
        let routes = directory.routes();
        if routes.is_empty() {
            return Err(Error::NoUrls);
        }
        let traffic: Arc<[Arc<Traffic>]> = routes.iter().map(|_| Arc::default()).collect();
        let clients = routes
            .iter()
            .zip(&*traffic)
            .map(|(route, traffic)| counted_channel(route, identity, traffic.clone()).map(&client));
        let clients = clients.collect::<Result<_, Error>>()?;
        Ok(Self { clients, traffic, directory, current: Arc::default() })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// The client at each position of the directory's routes, vacant or not.
    pub fn clients(&self) -> &[C] {
        &self.clients
    }

    /// The positions of the nodes that there are now.
    pub fn positions(&self) -> Vec<usize> {
        self.positions_from(0).collect()
    }

    /// The position of each node once, starting at `first`.
    fn positions_from(&self, first: usize) -> impl Iterator<Item = usize> {
        let routes = self.directory.routes();
        (first..routes.len()).chain(0..first).filter(|position| !routes[*position].is_vacant())
    }

    /// The positions of the nodes, starting with the one in use.
    fn round(&self) -> Vec<usize> {
        self.positions_from(self.current.load(Relaxed)).collect()
    }

    /// Where each node is now, as far as this client has had reason to follow it.
    pub fn urls(&self) -> Vec<NodeUrl> {
        self.directory.urls().borrow().clone()
    }

    /// The position and client of the node in use, for callers that manage a stream themselves.
    pub fn current(&self) -> (usize, C) {
        let chosen = self.current.load(Relaxed);
        if self.directory.routes()[chosen].is_vacant() {
            self.failed(chosen);
        }
        let position = self.current.load(Relaxed);
        (position, self.clients[position].clone())
    }

    /// Moves on from the node at `position`, unless another caller already has.
    pub fn failed(&self, position: usize) {
        let next = self.positions_from(position + 1).next().unwrap_or(position);
        let _ = self.current.compare_exchange(position, next, Relaxed, Relaxed);
    }

    /// Uses the node at `position` from now on, if there is one.
    pub fn prefer(&self, position: usize) {
        if position < self.clients.len() {
            self.current.store(position, Relaxed);
        }
    }

    /// A clone that makes its own choice, and starts at the `nth` node, counting round.
    pub fn starting_at(&self, nth: usize) -> Self {
        let positions = self.positions();
        let first = nth.checked_rem(positions.len()).map_or(0, |nth| positions[nth]);
        Self { current: Arc::new(first.into()), ..self.clone() }
    }

    /// Runs `attempt` on one node after another until one gives an answer that is not [transient](is_transient).
    ///
    /// Tries every node at least once, and starts no further round after `patience`. A failed attempt may have
    /// taken effect, so the call must be safe to repeat.
    pub async fn call<T, F>(
        &self,
        patience: Duration,
        mut attempt: impl FnMut(C) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let started = Instant::now();
        loop {
            let mut failures = Vec::new();
            for position in self.round() {
                let client = &self.clients[position];
                let answer = tokio::select! {
                    biased;
                    answer = attempt(client.clone()) => answer,
                    _ = timeout(ATTEMPT_TIME_MAX, idle(&self.traffic[position])) => {
                        Err(Status::deadline_exceeded("no answer"))
                    }
                };
                match answer {
                    Err(status) if is_transient(&status) => {
                        self.failed(position);
                        let url = self.directory.routes()[position].url();
                        failures.push(format!("{url:?}: {}", root_cause(&status)));
                    }
                    answer => {
                        self.prefer(position);
                        return answer;
                    }
                }
            }
            if started.elapsed() >= patience {
                let failures = failures.join("; ");
                return Err(Status::unavailable(format!("no node could answer ({failures})")));
            }
            sleep(ROUND_PAUSE).await;
        }
    }

    /// [`Self::call`] that also asks the other nodes while the one in use is silent, and stays with the first to answer.
    ///
    /// A hung node takes seconds to fail, which this avoids. It is not for a call that waits for news.
    pub async fn call_hedged<T, F>(
        &self,
        patience: Duration,
        attempt: impl Fn(C) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let hedging = async {
            loop {
                let (round, attempt) = (&self.round(), &attempt);
                let [first, _, ..] = round[..] else { return std::future::pending().await };
                // Twice round, as a node may have been waiting for a hung leader that is replaced by then.
                let hedges = (1..2 * round.len()).map(|step| {
                    Box::pin(async move {
                        sleep(HEDGE_DELAY * step as u32).await;
                        let position = round[step % round.len()];
                        attempt(self.clients[position].clone())
                            .await
                            .inspect(|_| self.prefer(position))
                    })
                });
                // An answer that is only slow to arrive must not be fetched twice.
                tokio::select! {
                    biased;
                    () = heard_from(&self.traffic[first]) => {}
                    answer = select_ok(hedges) => if let Ok((answer, _)) = answer {
                        return answer;
                    },
                }
            }
        };
        tokio::select! {
            biased;
            answer = self.call(patience, &attempt) => answer,
            answer = hedging => Ok(answer),
        }
    }
}

async fn heard_from(traffic: &Traffic) {
    let before = traffic.read.load(Relaxed);
    while traffic.read.load(Relaxed) == before {
        sleep(HEDGE_DELAY / 3).await;
    }
}

/// Returns once a connection has carried little more than pings for a while.
async fn idle(traffic: &Traffic) {
    loop {
        let before = traffic.total();
        sleep(IDLE_TIME_MAX).await;
        if traffic.total() - before < BULK_BYTES * IDLE_TIME_MAX.as_secs() {
            return;
        }
    }
}

/// A transport failure's own message is only "transport error".
fn root_cause(status: &Status) -> String {
    let causes = std::iter::successors(status.source(), |&cause| cause.source());
    causes.last().map_or_else(|| status.message().into(), ToString::to_string)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two nodes, whose clients are their positions.
    fn pair() -> Failover<usize> {
        let url = NodeUrl::new(
            crate::Role::Ledger,
            "127.0.0.1:1",
            crate::Authority::from_seed(&[9; 32]).unwrap().key(),
        );
        let (url, made) = (url.unwrap(), AtomicUsize::new(0));
        Failover::new(&[url.clone(), url], None, |_| made.fetch_add(1, Relaxed)).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_never_answers_is_passed_over() {
        let failover = pair();
        let call = failover.call(Duration::ZERO, |position| async move {
            if position == 1 { Ok(()) } else { std::future::pending().await }
        });
        timeout(2 * IDLE_TIME_MAX, call).await.unwrap().unwrap();
        assert_eq!(failover.current().0, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedged_call_turns_to_another_node_only_once_its_own_falls_silent() {
        let (failover, started) = (pair(), Instant::now());
        let traffic = &failover.traffic[0];
        let call = failover.call_hedged(Duration::ZERO, |position| async move {
            if position == 0 {
                for _ in 0..20 {
                    sleep(HEDGE_DELAY / 2).await;
                    traffic.read.fetch_add(1, Relaxed);
                }
                std::future::pending::<()>().await;
            }
            Ok(started.elapsed().as_secs())
        });
        assert_eq!((call.await.unwrap(), failover.current().0), (3, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_keeps_arriving_is_waited_for_but_not_for_ever() {
        for (seconds, answered_by) in [(300, 0), (u64::MAX, 1)] {
            let failover = pair();
            let traffic = &failover.traffic[0];
            let call = failover.call(Duration::ZERO, |position| async move {
                for _ in 0..if position == 0 { seconds } else { 0 } {
                    sleep(Duration::from_secs(1)).await;
                    traffic.read.fetch_add(62_500, Relaxed);
                }
                Ok(position)
            });
            assert_eq!(call.await.unwrap(), answered_by);
        }
    }
}
