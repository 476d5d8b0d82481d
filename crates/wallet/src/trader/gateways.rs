//! Carries the desk's messages to the gateways. The desk repeats whatever gets no answer.

use std::collections::HashMap;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veil_api::gateway::{GatewayClient, Pending, Spend};
use veil_desk::Input;
use veil_market::{Ask, GatewayRequest};
use veil_protocol::{Action, Nullifier, PostedAction, Submission};

use super::listing;
use super::messages::Event;
use crate::Connection;

const PATIENCE: Duration = Duration::from_secs(3);
/// The most questions that can wait for a gateway.
const ASKED_MAX: usize = 4096;
const LISTING_PERIOD: Duration = Duration::from_secs(2);
const LISTING_RETRY: Duration = Duration::from_millis(250);

/// Dropping it ends all of its work.
pub(super) struct Gateways {
    pub connection: watch::Sender<Connection>,
    runtime: Handle,
    events: mpsc::UnboundedSender<Event>,
    tasks: JoinSet<()>,
    /// By the desk's numbers, so that no question is asked again while it waits.
    asked: HashMap<u64, AbortHandle>,
    moves: mpsc::UnboundedSender<Move>,
    has_tried_listing: watch::Receiver<bool>,
}

struct Move {
    posted: PostedAction,
    answer: Pending,
    deadline: Instant,
}

impl Gateways {
    pub fn new(
        connection: Connection,
        runtime: Handle,
        events: mpsc::UnboundedSender<Event>,
    ) -> Self {
        let connection = watch::Sender::new(connection);
        let (tried, has_tried_listing) = watch::channel(false);
        let (moves, sent) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        tasks.spawn_on(keep_listed(connection.subscribe(), tried, events.clone()), &runtime);
        tasks.spawn_on(await_moves(sent, events.clone()), &runtime);
        Self { connection, runtime, events, tasks, asked: HashMap::new(), moves, has_tried_listing }
    }

    pub fn request(&mut self, request: GatewayRequest) {
        let events = self.events.clone();
        let mut has_tried_listing = self.has_tried_listing.clone();
        self.ask(request.signed.request.nonce, |gateway| async move {
            let mut pages = gateway.ask_log(&request).await.ok()?;
            let mut page = pages.receive().await.ok()?;
            // Orders wait for the first list, and so are never routed by an earlier start's listing.
            if matches!(request.signed.request.ask, Ask::List { .. }) {
                has_tried_listing.wait_for(|has_tried| *has_tried).await.ok()?;
            }
            loop {
                for answer in page {
                    events.send(Event::Input(Input::Answer(answer.into()))).ok()?;
                }
                let Ok(next) = pages.receive().await else { return Some(()) };
                page = next;
            }
        });
    }

    pub fn look_up(&mut self, number: u64, nullifiers: Vec<Nullifier>) {
        let (events, connection) = (self.events.clone(), self.connection.clone());
        self.ask(number, |gateway| async move {
            let rollup = connection.borrow().rollup.clone();
            let spends =
                gateway.lookup(&nullifiers, &rollup.charter()).await.ok()?.into_iter().flatten();
            let actions = spends.filter_map(|spend| match spend {
                Spend::Action { receipt, posted } => Some((posted, receipt)),
                Spend::Other => None,
            });
            let actions = actions.filter(|(_, receipt)| !rollup.froze_before(receipt));
            events.send(Event::Input(Input::LookedUp(number, actions.collect()))).ok()
        });
    }

    pub fn submit(&self, action: Action, is_repeat: bool) {
        let connection = self.connection.borrow();
        let Ok(gateway) = connection.gateway() else { return };
        let rules = connection.rollup().charter().rules_at(connection.rollup().final_height());
        let Ok(checked) = Action::execute_submitted(vec![action.clone()], &rules).remove(0) else {
            return;
        };
        let _entered = self.runtime.enter();
        let action = Submission::from(action);
        // The desk repeats a move only until it is refused.
        let answer = if is_repeat { gateway.renew(&action) } else { gateway.submit(&action) };
        let deadline = Instant::now() + PATIENCE;
        let _ = self.moves.send(Move { posted: *checked.posted(), answer, deadline });
    }

    fn ask<F>(&mut self, number: u64, question: impl FnOnce(GatewayClient) -> F)
    where
        F: Future<Output = Option<()>> + Send + 'static,
    {
        while self.tasks.try_join_next().is_some() {}
        self.asked.retain(|_, task| !task.is_finished());
        if self.asked.contains_key(&number) || self.asked.len() >= ASKED_MAX {
            return;
        }
        let question = self.connection.borrow().gateway().ok().cloned().map(question);
        let events = self.events.clone();
        let asking = async move {
            if async { timeout(PATIENCE, question?).await.ok()? }.await.is_none() {
                let _ = events.send(Event::GatewayFailed);
            }
        };
        self.asked.insert(number, self.tasks.spawn_on(asking, &self.runtime));
    }
}

/// A move may spend what the one before it has made, so their answers keep their order.
async fn await_moves(
    mut sent: mpsc::UnboundedReceiver<Move>,
    events: mpsc::UnboundedSender<Event>,
) {
    while let Some(Move { posted, answer, deadline }) = sent.recv().await {
        let input = match timeout_at(deadline, answer).await {
            Ok(Ok(receipt)) => Input::Receipted(posted.into(), receipt),
            Ok(Err(_)) => Input::Refused(posted.legs()[0].nullifier()),
            Err(_) => continue,
        };
        let _ = events.send(Event::Input(input));
    }
}

async fn keep_listed(
    connection: watch::Receiver<Connection>,
    tried: watch::Sender<bool>,
    events: mpsc::UnboundedSender<Event>,
) {
    loop {
        let connection = connection.borrow().clone();
        let fetched = listing::fetch(&connection).await;
        let pause = if fetched.is_some() { LISTING_PERIOD } else { LISTING_RETRY };
        let _ = events.send(Event::Listed(fetched));
        tried.send_replace(true);
        sleep(pause).await;
    }
}
