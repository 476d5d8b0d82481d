//! Gathers commands into log entries, and acts on each entry once it has been applied.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};
use veil_api::exchange::{LeaseId, LeaseStep, Market, Rejection, Reply, Rules};
use veil_api::gateways::Gateways;
use veil_replication::Replica;

use super::audience::Audience;
use super::matches::{resubmit, submit};
use crate::engine::{Command, OrderKey};
use crate::machine::{Applied, Entry, Shared};
use crate::outbox::ReplyTo;
use crate::task::{Input, Query, Task};

/// While this many are on their way, commands gather for the next.
const ENTRIES_IN_FLIGHT: usize = 4;
const ENTRY_ITEMS: usize = 512;
const ENTRY_BYTES: usize = 1 << 20;
/// How late an idle exchange ends an order, and how often prices are pushed.
const TICK: Duration = Duration::from_millis(50);

/// What the result of a command is needed for.
enum Owed {
    Report(ReplyTo, OrderKey),
    Cancelled(ReplyTo),
    Done(ReplyTo),
    Lease(ReplyTo, LeaseId),
    Rules(oneshot::Sender<Rules>, Market),
    Nothing,
}

/// Those who wait for one entry.
#[derive(Default)]
struct Waiting {
    /// One for each command.
    owed: Vec<Owed>,
    queries: Vec<(ReplyTo, Query)>,
}

/// The next entry.
#[derive(Default)]
struct Gathered {
    commands: Vec<Command>,
    bytes: usize,
    waiting: Waiting,
    /// It is needed for its time of day, even if it has no commands.
    is_due: bool,
}

pub struct Proposer<'a> {
    replica: &'a Replica<Applied>,
    shared: &'a Shared,
    gateways: &'a Gateways,
    term: u64,
    next: Gathered,
    proposed: FuturesOrdered<BoxFuture<'a, Option<(Applied, Waiting)>>>,
    /// Each becomes the answer to a match.
    submitted: FuturesUnordered<BoxFuture<'static, Command>>,
    audience: Audience,
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

impl Gathered {
    fn has_room(&self) -> bool {
        self.commands.len() + self.waiting.queries.len() < ENTRY_ITEMS && self.bytes < ENTRY_BYTES
    }

    fn add(&mut self, command: Command, owed: Owed) {
        self.bytes += borsh::object_length(&command).unwrap_or(0);
        self.commands.push(command);
        self.waiting.owed.push(owed);
    }
}

impl<'a> Proposer<'a> {
    /// Sends the matches that have no answer again, since an earlier leader may have sent them.
    pub fn new(
        replica: &'a Replica<Applied>,
        shared: &'a Shared,
        gateways: &'a Gateways,
        term: u64,
    ) -> Self {
        let submitted =
            shared.state.lock().engine.unanswered().map(|it| resubmit(gateways, it)).collect();
        let (next, proposed, audience) = Default::default();
        Self { replica, shared, gateways, term, next, proposed, submitted, audience }
    }

    /// Returns when an entry or a read is not confirmed.
    pub async fn run(mut self, [mut ahead, mut inputs]: [mpsc::Receiver<Input>; 2]) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let room = self.next.has_room();
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let engine = &self.shared.state.lock().engine;
                    self.next.is_due |= engine.is_due(wall_ms());
                    self.audience.push_prices(engine);
                }
                Some(confirmed) = self.proposed.next() => match confirmed {
                    Some((applied, waiting)) => self.speak(applied, waiting),
                    None => return,
                },
                Some(input) = ahead.recv(), if room => self.take(input),
                Some(answer) = self.submitted.next(), if room => self.next.add(answer, Owed::Nothing),
                Some(input) = inputs.recv(), if room => {
                    self.take_ahead(&mut ahead);
                    self.take(input);
                }
            }
            if self.proposed.len() < ENTRIES_IN_FLIGHT {
                self.gather(&mut ahead, &mut inputs);
                self.propose();
            }
        }
    }

    /// Adds all that is ready. After cancels come answers, as they finish what has been started.
    fn gather(&mut self, ahead: &mut mpsc::Receiver<Input>, inputs: &mut mpsc::Receiver<Input>) {
        self.take_ahead(ahead);
        while self.next.has_room() {
            let Some(Some(answer)) = self.submitted.next().now_or_never() else { break };
            self.next.add(answer, Owed::Nothing);
        }
        while self.next.has_room() {
            let Ok(input) = inputs.try_recv() else { break };
            self.take_ahead(ahead);
            self.take(input);
        }
    }

    /// Comes before any other input is taken, which may have been sent after some of these.
    fn take_ahead(&mut self, ahead: &mut mpsc::Receiver<Input>) {
        for _ in 0..ahead.len() {
            ahead.try_recv().into_iter().for_each(|input| self.take(input));
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::SignedIn { trader, mut former, outbox } => {
                self.audience.join(trader, outbox);
                former.retain(|former| self.shared.state.lock().engine.can_adopt(*former, trader));
                for former in former {
                    self.next.add(Command::Adopt { former, trader }, Owed::Nothing);
                }
            }
            Input::SignedOut { trader, stream } => {
                for id in self.audience.leave(trader, stream) {
                    self.next.add(
                        Command::Lease { trader, id, step: LeaseStep::End(id) },
                        Owed::Nothing,
                    );
                }
            }
            Input::Command(command) => self.next.add(command, Owed::Nothing),
            Input::ChangeRules(change, to) => {
                self.next.add(Command::ChangeRules(change), Owed::Rules(to, change.market))
            }
            Input::Requests(requests) => {
                requests.into_iter().for_each(|(to, task)| self.take_request(to, task));
            }
        }
    }

    fn take_request(&mut self, to: ReplyTo, task: Task) {
        let command = match task {
            Task::Read(query) => return self.next.waiting.queries.push((to, query)),
            Task::Change(command) => command,
        };
        if let Some(id) = command.placed().filter(|_| to.has_waited_too_long()) {
            return self
                .next
                .waiting
                .queries
                .push((to, Query::PlacedOr(id, Rejection::Overloaded)));
        }
        if let Command::Lease { id, step: LeaseStep::Open | LeaseStep::Renew { .. }, .. } = command
        {
            self.audience.tie(&to, id);
        }
        let owed = match (command.order(), &command) {
            (Some(key), _) => Owed::Report(to, key),
            (None, Command::CancelAll { .. }) => Owed::Cancelled(to),
            (None, Command::Lease { id, .. }) => Owed::Lease(to, *id),
            (None, _) => Owed::Done(to),
        };
        self.next.add(command, owed);
    }

    fn propose(&mut self) {
        let Gathered { commands, waiting, is_due, .. } = std::mem::take(&mut self.next);
        if is_due || !commands.is_empty() {
            let entry = self.shared.encrypt(&Entry::Commands { wall_ms: wall_ms(), commands });
            let proposal = self.replica.propose_in(self.term, entry.into());
            self.proposed.push_back(Box::pin(async { Some((proposal.await.ok()?, waiting)) }));
        } else if !waiting.queries.is_empty() {
            // A leader that has been replaced without knowing it must not answer from its old book.
            let barrier = self.replica.read_barrier().map(Result::ok);
            let confirmed =
                barrier.map(|confirmed| confirmed.map(|()| (Applied::default(), waiting)));
            self.proposed.push_back(Box::pin(confirmed));
        }
    }

    fn speak(&mut self, Applied { results, effects, now, reports }: Applied, waiting: Waiting) {
        self.submitted.extend(effects.swaps.into_iter().map(|swap| submit(self.gateways, swap)));
        self.audience.tell(&effects.events, effects.markets);
        for (owed, result) in waiting.owed.into_iter().zip(results) {
            match owed {
                Owed::Report(to, key) => match result {
                    Ok(_) => self.audience.await_report(key, to),
                    Err(rejection) => to.answer(Err(rejection)),
                },
                Owed::Cancelled(to) => to.answer(result.map(Reply::Cancelled)),
                Owed::Done(to) => to.answer(result.map(|_| Reply::Done)),
                Owed::Lease(to, id) => to.answer(result.map(|_| Reply::Lease { id, now })),
                Owed::Rules(to, market) => {
                    _ = self.shared.state.lock().engine.rules(market).map(|rules| to.send(rules));
                }
                Owed::Nothing => {}
            }
        }
        reports.into_iter().for_each(|(key, report)| self.audience.report(key, report));
        for (to, query) in waiting.queries {
            self.audience.serve(&self.shared.state.lock().engine, to, query);
        }
    }
}
