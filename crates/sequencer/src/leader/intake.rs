//! The receipt path: from gateways' streams, through triage and the log, back to the gateways.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use veil_api::gateway::Outcome;
use veil_api::gateway::proto::ActionAnswer;
use veil_api::sequencer::Placement;

use crate::book::Verdict;
use crate::command::Command;
use crate::node::Node;
use crate::triage::{Logged, Request, Ticket, Triage};

/// Small groups let encrypting, sending, syncing and applying overlap. The window holds 5 MB.
const GROUPS_IN_FLIGHT: usize = 64;
const GROUP_ACTIONS_MAX: usize = 64;
/// Past this many actions waiting for the log, gateways' streams are not read.
const BACKLOG_MAX: usize = 8192;
/// Past this many retries being looked up, further ones are answered "unknown" and come back.
const RETRIES_MAX: usize = 1 << 16;
const PARKING_CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// Where the answer to one action goes.
#[derive(Clone)]
pub struct Asker {
    pub id: u64,
    /// It holds at most a few messages for each action that the gateway has sent.
    pub answers: mpsc::UnboundedSender<ActionAnswer>,
}

impl Asker {
    pub fn answer(self, outcome: Outcome<Placement>) {
        let _ = self.answers.send(outcome.to_answer(self.id));
    }

    /// Keeps the gateway from taking a wait that is this action's own for a sign of overload.
    fn set_aside(&self) {
        let _ = self.answers.send(ActionAnswer { id: self.id, outcome: None, set_aside: true });
    }
}

/// The tickets of a group, and its verdicts unless it is not known to be committed.
type Group = (Vec<Logged<Asker>>, Option<Vec<Verdict>>);

/// The one task that orders actions.
pub struct Intake {
    node: Arc<Node>,
    term: u64,
    triage: Triage<Asker>,
    in_flight: FuturesOrdered<BoxFuture<'static, Group>>,
    retries: JoinSet<()>,
    /// Where retries are looked up, away from the intake's thread.
    workers: Handle,
}

impl Intake {
    pub fn new(node: Arc<Node>, term: u64) -> Self {
        let triage = Triage::new(Instant::now());
        let (in_flight, retries) = (FuturesOrdered::new(), JoinSet::new());
        Self { node, term, triage, in_flight, retries, workers: Handle::current() }
    }

    /// Returns if the replica gives up its state, and fails if the nullifier set cannot be read.
    pub async fn run(mut self, mut queue: mpsc::Receiver<Vec<Request<Asker>>>) -> io::Result<()> {
        let mut checks = tokio::time::interval(PARKING_CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut messages = Vec::new();
        loop {
            let has_room = self.triage.for_log.len() < BACKLOG_MAX;
            tokio::select! {
                biased;
                Some((tickets, verdicts)) = self.in_flight.next() => {
                    let mut verdicts = verdicts.into_iter().flatten();
                    for ticket in tickets {
                        self.triage.logged(ticket, verdicts.next().unwrap_or(Verdict::Undecided));
                    }
                    self.answer();
                }
                1.. = queue.recv_many(&mut messages, 8), if has_room => {
                    let now = Instant::now();
                    messages.drain(..).flatten().for_each(|request| self.triage.arrive(request, now));
                }
                _ = checks.tick() => {}
            }
            let Some(book) = self.node.shared.book() else { return Ok(()) };
            self.triage.sort(&book, &self.node.admission(&book), Instant::now())?;
            drop(book);
            self.propose();
            self.answer();
        }
    }

    fn propose(&mut self) {
        while self.in_flight.len() < GROUPS_IN_FLIGHT && !self.triage.for_log.is_empty() {
            let count = self.triage.for_log.len().min(GROUP_ACTIONS_MAX);
            let (entries, tickets) = self.triage.for_log.drain(..count).unzip();
            let command = Command::Actions { height: self.node.ledger_height(), entries };
            let proposal = self.node.propose(self.term, &command);
            self.in_flight.push_back(Box::pin(async { (tickets, proposal.await.ok()) }));
        }
    }

    fn answer(&mut self) {
        while self.retries.try_join_next().is_some() {}
        self.triage.newly_parked.drain(..).for_each(|asker| asker.set_aside());
        for (Ticket { posted, asker }, verdict) in self.triage.decided.drain(..) {
            match verdict {
                Verdict::Placed(placement) => asker.answer(Outcome::Receipted(placement)),
                Verdict::Refused(refusal) => asker.answer(Outcome::Refused(refusal)),
                Verdict::SpentTogether(place) if self.retries.len() < RETRIES_MAX => {
                    asker.set_aside();
                    let node = self.node.clone();
                    let retry =
                        async move { asker.answer(node.archive.retry(&posted, place).await) };
                    self.retries.spawn_on(retry, &self.workers);
                }
                Verdict::SpentTogether(_) | Verdict::Undecided => asker.answer(Outcome::Unknown),
            }
        }
    }
}
