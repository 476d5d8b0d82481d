//! The one thread that owns the engine. It applies a group of inputs, syncs them, and only then speaks.

use std::collections::{BTreeMap, HashMap};
use std::io;

use tokio::sync::{mpsc, oneshot};
use veil_api::exchange::{Answer, Rejection, Reply, Request};
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_protocol::{Height, Note, PublicKey};

use crate::engine::{Command, Effects, Engine, OrderKey};
use crate::journal::Journal;
use crate::metrics::Metrics;
use crate::operator::Operator;
use crate::session::{Asker, Outbox};

/// Inputs that share one sync.
const GROUP_MAX: usize = 1024;
/// Notes of open orders that are checked in one round of the sweep.
const SWEEP_NOTES: usize = 2 * MESSAGE_ITEMS_MAX;

pub enum Input {
    SignedIn(PublicKey, Outbox),
    SignedOut(PublicKey),
    /// With what the session found wrong with it, if it is a placement.
    Request(Asker, Request, Result<(), Rejection>),
    Command(Command),
    Status {
        height: Height,
        accepting: bool,
    },
    /// Asks for the next notes to check.
    Sweep(oneshot::Sender<Vec<(OrderKey, Note)>>),
    Stop,
}

pub struct Desk {
    engine: Engine,
    journal: Journal,
    operator: Operator,
    metrics: Metrics,
    sessions: HashMap<PublicKey, Vec<Outbox>>,
    /// Those who wait for an order to rest or end.
    waiters: BTreeMap<OrderKey, Vec<Asker>>,
    answers: Vec<(Asker, Answer)>,
    swept: Option<OrderKey>,
}

impl Desk {
    pub fn new(engine: Engine, journal: Journal, operator: Operator, metrics: Metrics) -> Self {
        let (sessions, waiters, answers, swept) = Default::default();
        Self { engine, journal, operator, metrics, sessions, waiters, answers, swept }
    }

    pub fn run(mut self, mut inputs: mpsc::Receiver<Input>) -> io::Result<()> {
        self.engine.unanswered().for_each(|action| self.operator.resubmit(action));
        let mut group = Vec::new();
        while inputs.blocking_recv_many(&mut group, GROUP_MAX) > 0 {
            if group.iter().any(|input| matches!(input, Input::Stop)) {
                break;
            }
            let receipts_only = self.take_receipts(&mut group);
            if !(receipts_only && group.is_empty()) {
                group.drain(..).for_each(|input| self.take(input));
                self.journal.sync()?;
                self.speak();
            }
            self.engine.measure(&self.metrics);
        }
        self.journal.close(self.engine)
    }

    /// Passes on the receipts that lead `group`'s answers without waiting for the disk, since after a
    /// crash the operator would give the same ones again. Returns false if they led to new matches,
    /// which do have to wait.
    fn take_receipts(&mut self, group: &mut Vec<Input>) -> bool {
        let is_refusal = |input: &Input| matches!(input, Input::Command(Command::Answer(Err(_))));
        let leading = group.iter().position(is_refusal).unwrap_or(group.len());
        let is_answer = |input: &mut Input| matches!(input, Input::Command(Command::Answer(_)));
        group.extract_if(..leading, is_answer).for_each(|receipt| self.take(receipt));
        let matched = self.engine.has_matched();
        if !matched {
            self.speak();
        }
        !matched
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::SignedIn(trader, outbox) => {
                self.sessions.entry(trader).or_default().push(outbox)
            }
            Input::SignedOut(trader) => {
                let mut left = self.sessions.remove(&trader).unwrap_or_default();
                left.retain(Outbox::is_open);
                self.sessions.extend((!left.is_empty()).then_some((trader, left)));
            }
            Input::Request(asker, request, checked) => self.serve(asker, request, checked),
            Input::Command(command) => drop(self.apply(command)),
            Input::Status { height, accepting } if self.engine.is_news(height, accepting) => {
                drop(self.apply(Command::Status { height, accepting }));
            }
            Input::Sweep(reply) => {
                let notes: Vec<_> = self.engine.notes(self.swept).take(SWEEP_NOTES).collect();
                self.swept = notes.get(SWEEP_NOTES - 1).map(|(key, _)| *key);
                let _ = reply.send(notes);
            }
            Input::Status { .. } | Input::Stop => {}
        }
    }

    fn serve(&mut self, asker: Asker, request: Request, checked: Result<(), Rejection>) {
        let trader = asker.trader;
        let key = |id| OrderKey { trader, id };
        let answer = match request {
            Request::Place(placement) | Request::PlaceWith(placement, _) => {
                let key = key(placement.id);
                match checked.and_then(|()| self.apply(Command::Place { trader, placement })) {
                    // The note of a repeat may have been spent by the order's own fill.
                    Err(rejection) if !self.engine.knows(&key) => Err(rejection),
                    _ => return self.report(key, asker),
                }
            }
            Request::Cancel(id) => {
                if self.engine.knows(&key(id)) {
                    drop(self.apply(Command::Cancel(key(id))));
                }
                return self.report(key(id), asker);
            }
            Request::Order(id) | Request::Resolve(id) => return self.report(key(id), asker),
            Request::Orders { ended, from } => {
                Ok(Reply::Orders(self.engine.orders(key(from), ended)))
            }
            Request::Fills { order, from } => {
                self.engine.fills(&key(order), from).map(Reply::Fills)
            }
            Request::Prices(market) => Ok(Reply::Prices(self.engine.prices(market))),
            _ => Err(Rejection::Malformed("this exchange does not know the request".into())),
        };
        self.answers.push((asker, Answer(answer)));
    }

    fn apply(&mut self, command: Command) -> Result<(), Rejection> {
        self.journal.add(&command);
        self.engine.apply(command)
    }

    /// Answers with the order's report, now or once there is one.
    fn report(&mut self, key: OrderKey, asker: Asker) {
        match self.engine.report(&key) {
            Some(report) => self.answers.push((asker, Answer(report.map(Reply::Order)))),
            None => {
                let waiters = self.waiters.entry(key).or_default();
                waiters.retain(Asker::is_waiting);
                waiters.push(asker);
            }
        }
    }

    fn speak(&mut self) {
        let Effects { actions, events, touched } = self.engine.take_effects();
        actions.into_iter().for_each(|action| self.operator.submit(action));
        for (trader, event) in events {
            self.sessions.get(&trader).into_iter().flatten().for_each(|outbox| outbox.tell(&event));
        }
        for key in touched {
            for asker in self.waiters.remove(&key).unwrap_or_default() {
                self.report(key, asker);
            }
        }
        self.answers.drain(..).for_each(|(asker, answer)| asker.answer(&answer));
    }
}
