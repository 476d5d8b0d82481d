//! Gathers commands into log entries, and acts on each entry once it has been applied.

use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};
use veil_api::exchange::{LeaseId, LeaseStep, Market, OrderId, Rejection, Reply, Rules};
use veil_monitor::Stage;
use veil_replication::Replica;

use super::audience::Audience;
use super::early_fills::EarlyFills;
use super::matches::{Answered, resubmit, submit};
use crate::engine::{Command, OrderKey, Step};
use crate::machine::{Applied, Entry, Shared};
use crate::operator::Operator;
use crate::outbox::ReplyTo;
use crate::patience::Patience;
use crate::stopwatch::{PULSE, Stopwatch};
use crate::task::{Input, Query, Task};

/// Sizes are in bytes, with this many more for each command, step or query.
const ITEM_SIZE: usize = 1 << 10;
const ENTRY_SIZE_MAX: usize = 512 * ITEM_SIZE;
/// This much may be on its way through the log, which is all that a cancel has to wait behind.
const IN_LOG_SIZE_MAX: usize = 8 * ENTRY_SIZE_MAX;
/// An entry leaves once it is this part of what is on its way. So entries are evenly spaced at any
/// load, with no timer.
const IN_LOG_PARTS: usize = 8;
/// How often prices are pushed. An idle exchange ends an order at most two of these late.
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
    /// One for each step, with the order whose report answers it.
    steps: Vec<(ReplyTo, Option<OrderId>)>,
    queries: Vec<(ReplyTo, Query)>,
    size: usize,
}

/// The next entry.
#[derive(Default)]
struct Gathered {
    commands: Vec<Command>,
    waiting: Waiting,
    /// It is needed for its time, even if it has no commands.
    is_due: bool,
}

pub struct Proposer<'a> {
    replica: &'a Replica<Applied>,
    shared: &'a Shared,
    operator: &'a Operator,
    term: u64,
    /// The engine's time.
    clock: Stopwatch,
    next: Gathered,
    proposed: FuturesOrdered<BoxFuture<'a, Option<(Applied, Waiting)>>>,
    /// The size of those.
    in_log: usize,
    /// Whether an entry has carried the time since the last tick.
    has_proposed: bool,
    patience: Patience,
    submitted: FuturesUnordered<BoxFuture<'static, Answered>>,
    early_fills: EarlyFills,
    audience: Audience,
}

pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

impl Gathered {
    fn has_room(&self) -> bool {
        self.waiting.size < ENTRY_SIZE_MAX
    }

    fn add(&mut self, command: Command, owed: Owed) {
        self.waiting.size += ITEM_SIZE + borsh::object_length(&command).unwrap_or(0);
        self.commands.push(command);
        self.waiting.owed.push(owed);
    }

    fn add_step(&mut self, to: ReplyTo, step: Step) {
        self.waiting.size += ITEM_SIZE + borsh::object_length(&step).unwrap_or(0);
        let (ReplyTo { trader, guards, .. }, order) = (&to, step.reported());
        match self.commands.last_mut() {
            Some(Command::Steps { trader: its, guards: under, steps })
                if (&*its, &*under) == (trader, guards) =>
            {
                steps.push(step)
            }
            _ => {
                self.commands.push(Command::Steps {
                    trader: *trader,
                    guards: *guards,
                    steps: vec![step],
                });
                self.waiting.owed.push(Owed::Nothing);
            }
        }
        self.waiting.steps.push((to, order));
    }

    fn add_query(&mut self, to: ReplyTo, query: Query) {
        self.waiting.size += ITEM_SIZE;
        self.waiting.queries.push((to, query));
    }
}

impl<'a> Proposer<'a> {
    /// Sends the matches that have no answer again, since an earlier leader may have sent them.
    pub fn new(
        replica: &'a Replica<Applied>,
        shared: &'a Shared,
        operator: &'a Operator,
        term: u64,
        clock: Stopwatch,
    ) -> Self {
        let (mut early_fills, submitted) = (EarlyFills::default(), FuturesUnordered::new());
        for swap in shared.state.lock().engine.unanswered() {
            early_fills.expect(swap.id);
            submitted.push(resubmit(&operator.gateways, swap));
        }
        shared.proposed.lock().clear();
        let (next, proposed, in_log, has_proposed, patience, audience) = Default::default();
        Self {
            replica,
            shared,
            operator,
            term,
            clock,
            next,
            proposed,
            in_log,
            has_proposed,
            patience,
            submitted,
            early_fills,
            audience,
        }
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
                    // A busy engine would keep this thread waiting, and hears the time anyway.
                    let state = &self.shared.state;
                    self.next.is_due |= !std::mem::take(&mut self.has_proposed) && self.must_log_time();
                    if self.audience.has_new_prices() {
                        self.audience.push_prices(&state.lock().engine);
                    }
                }
                Some(confirmed) = self.proposed.next() => match confirmed {
                    Some((applied, waiting)) => self.speak(applied, waiting),
                    None => return,
                },
                Some(input) = ahead.recv(), if room => self.take(input),
                Some(answered) = self.submitted.next(), if room => self.take_answer(answered),
                Some(input) = inputs.recv(), if room => {
                    self.take_ahead(&mut ahead);
                    self.take(input);
                }
            }
            self.gather(&mut ahead, &mut inputs);
            let worth = (self.in_log / IN_LOG_PARTS).min(ENTRY_SIZE_MAX);
            if self.in_log < IN_LOG_SIZE_MAX && self.next.waiting.size >= worth {
                self.propose();
            }
        }
    }

    fn must_log_time(&self) -> bool {
        let (engine, now) = (&self.shared.state.lock().engine, self.clock.read());
        let is_stale = Duration::from_millis(now.saturating_sub(engine.now())) >= PULSE;
        engine.is_due(now) || (is_stale && self.proposed.is_empty() && engine.has_deadlines())
    }

    /// Adds all that is ready. After cancels come answers, as they finish what has been started.
    fn gather(&mut self, ahead: &mut mpsc::Receiver<Input>, inputs: &mut mpsc::Receiver<Input>) {
        self.take_ahead(ahead);
        while self.next.has_room() {
            let Some(Some(answered)) = self.submitted.next().now_or_never() else { break };
            self.take_answer(answered);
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
                outbox.tell_sweep(self.shared.state.lock().engine.sweep_of(trader));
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
            Input::Requests(requests, since) => {
                Stage::Inbox.record_since(since, requests.len());
                let is_placing =
                    |(_, task): &(_, Task)| matches!(task, Task::Step(Step::Place(..)));
                let is_late = requests.iter().any(is_placing)
                    && self.patience.is_spent(since, Instant::now());
                requests.into_iter().for_each(|(to, task)| self.take_request(to, task, is_late));
            }
        }
    }

    fn take_answer(&mut self, Answered { id, answer, fills }: Answered) {
        let answer = answer.map_err(|refusal| self.operator.vetted(refusal));
        self.next.add(Command::Answer(id, answer), Owed::Nothing);
        self.audience.tell(&self.early_fills.answer(id, fills), Vec::new());
    }

    /// Only a new order is rejected for being late. Otherwise old prices would stay on the book.
    fn take_request(&mut self, to: ReplyTo, task: Task, is_late: bool) {
        let command = match task {
            Task::Step(Step::Place(placement, ..)) if is_late => {
                return self
                    .next
                    .add_query(to, Query::PlacedOr(placement.id, Rejection::Overloaded));
            }
            Task::Step(step) => return self.next.add_step(to, step),
            Task::Read(query) => return self.next.add_query(to, query),
            Task::Change(command) => command,
        };
        if let Command::Lease { id, step: LeaseStep::Open | LeaseStep::Renew { .. }, .. } = command
        {
            self.audience.tie(&to, id);
        }
        let owed = match command {
            Command::Cancel(key)
            | Command::Resolve(key)
            | Command::Pause(key)
            | Command::Resume(key) => Owed::Report(to, key),
            Command::CancelAll { .. } => Owed::Cancelled(to),
            Command::Lease { id, .. } => Owed::Lease(to, id),
            _ => Owed::Done(to),
        };
        self.next.add(command, owed);
    }

    fn propose(&mut self) {
        let Gathered { commands, waiting, is_due, .. } = std::mem::take(&mut self.next);
        self.in_log += waiting.size;
        if is_due || !commands.is_empty() {
            self.has_proposed = true;
            let plain = Entry::Timed { now: self.clock.read(), wall_ms: wall_ms(), commands };
            let entry = self.shared.encrypt(&plain);
            self.shared.proposed.lock().push_back((entry.clone(), plain));
            let proposal = self.replica.propose_in(self.term, entry);
            self.proposed.push_back(Box::pin(async { Some((proposal.await.ok()?, waiting)) }));
        } else if !waiting.queries.is_empty() {
            // A leader that has been replaced without knowing it must not answer from its old book.
            let barrier = self.replica.read_barrier().map(Result::ok);
            let confirmed =
                barrier.map(|confirmed| confirmed.map(|()| (Applied::default(), waiting)));
            self.proposed.push_back(Box::pin(confirmed));
        }
    }

    fn speak(&mut self, Applied { results, mut effects, now, reports }: Applied, waiting: Waiting) {
        self.in_log -= waiting.size;
        for swap in effects.swaps {
            self.early_fills.expect(swap.id);
            self.submitted.push(submit(&self.operator.gateways, swap));
        }
        for trader in effects.swept {
            self.audience.tell_sweep(trader, self.shared.state.lock().engine.sweep_of(trader));
        }
        effects.events.retain(|event| self.early_fills.is_news(event));
        self.audience.tell(&effects.events, effects.markets);
        for ((to, order), result) in waiting.steps.into_iter().zip(effects.steps) {
            match (result, order) {
                (Ok(()), Some(id)) => {
                    self.audience.await_report(OrderKey { trader: to.trader, id }, to)
                }
                (result, _) => to.answer(result.map(|()| Reply::Done)),
            }
        }
        for (owed, result) in waiting.owed.into_iter().zip(results) {
            match owed {
                Owed::Report(to, key) => self.audience.await_report(key, to),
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
