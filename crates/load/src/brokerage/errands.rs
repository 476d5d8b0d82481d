//! What a desk asks of the gateways.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use veil_api::gateway::{GatewayClient, Spend};
use veil_api::gateways::Gateways;
use veil_desk::Input;
use veil_market::{Ask, GatewayRequest};
use veil_protocol::{Action, Nullifier};
use veil_wallet::Rollup;

use crate::workload::Trader;

/// A question with no answer after this long may be asked again.
const PATIENCE: Duration = Duration::from_secs(3);
/// A gateway works on only so many calls of one client at once. Any more would wait there, and run
/// out of time together.
const QUESTIONS_AT_ONCE: usize = 256;
/// A desk signs each repeat of a request anew. With this many under way, those are dropped.
const REQUESTS_A_DESK: usize = 4;

/// The way to the gateways, which all desks share.
pub(super) struct Courier {
    gateways: Gateways,
    rollup: Arc<Rollup>,
    /// The runtime that serves connections.
    network: Handle,
    turns: Semaphore,
}

/// One desk's calls that are under way.
pub(super) struct Errands {
    courier: Arc<Courier>,
    trader: Trader,
    questions: JoinSet<(u64, Vec<Input>)>,
    /// Moves build on each other, so the desk gets their answers in order.
    moves: FuturesOrdered<BoxFuture<'static, (Nullifier, Input)>>,
    /// The desk repeats what has no answer yet, and such a repeat would only add to a queue.
    asked: HashSet<u64>,
    /// Those among them that are requests to the log.
    requests: HashSet<u64>,
    submitted: HashSet<Nullifier>,
}

impl Courier {
    pub fn new(gateways: Gateways, rollup: Arc<Rollup>) -> Self {
        Self {
            gateways,
            rollup,
            network: Handle::current(),
            turns: Semaphore::new(QUESTIONS_AT_ONCE),
        }
    }
}

impl Errands {
    pub fn new(courier: Arc<Courier>, trader: Trader) -> Self {
        Self {
            courier,
            trader,
            questions: JoinSet::new(),
            moves: FuturesOrdered::new(),
            asked: HashSet::default(),
            requests: HashSet::default(),
            submitted: HashSet::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.questions.is_empty() && self.moves.is_empty()
    }

    /// What the next call to end has brought for the desk. `None` if no call is under way.
    pub async fn next(&mut self) -> Option<Vec<Input>> {
        tokio::select! {
            Some(Ok((number, inputs))) = self.questions.join_next() => {
                self.asked.remove(&number);
                self.requests.remove(&number);
                Some(inputs)
            }
            Some((nullifier, input)) = self.moves.next() => {
                self.submitted.remove(&nullifier);
                Some(vec![input])
            }
            else => None,
        }
    }

    pub fn ask_log(&mut self, request: GatewayRequest) {
        // A round has one page under way at a time, and must not starve.
        let is_list = matches!(request.signed.request.ask, Ask::List { .. });
        if self.requests.len() >= REQUESTS_A_DESK && !is_list {
            return;
        }
        self.requests.insert(request.signed.request.nonce);
        let gateway = self.gateway();
        self.ask(request.signed.request.nonce, async move {
            let answers = gateway.ask_log(&request).await.ok()?.try_concat().await.ok()?;
            Some(answers.into_iter().map(|answer| Input::Answer(Box::new(answer))).collect())
        });
    }

    pub fn look_up(&mut self, number: u64, nullifiers: Vec<Nullifier>) {
        let (gateway, rollup) = (self.gateway(), self.courier.rollup.clone());
        self.ask(number, async move {
            let spends =
                gateway.lookup(&nullifiers, &rollup.charter()).await.ok()?.into_iter().flatten();
            let actions = spends.filter_map(|spend| match spend {
                Spend::Action { receipt, posted } => Some((posted, receipt)),
                Spend::Other => None,
            });
            Some(vec![Input::LookedUp(number, actions.collect())])
        });
    }

    /// Waits for as long as it takes, since a move's fee must be counted even if the desk gives it up.
    pub fn submit(&mut self, action: Action) {
        let nullifier = action.legs()[0].signed.order.head.nullifier();
        if !self.submitted.insert(nullifier) {
            return;
        }
        let all_rules = self.courier.rollup.charter().all_rules();
        let checked = all_rules.iter().rev().find_map(|rules| action.clone().check(rules).ok());
        let answer = self.gateway().submit(&action.into());
        self.moves.push_back(Box::pin(async move {
            let input = match answer.await.ok().zip(checked) {
                Some((receipt, checked)) => Input::Receipted(Box::new(*checked.posted()), receipt),
                None => Input::Refused(nullifier),
            };
            (nullifier, input)
        }));
    }

    fn ask(
        &mut self,
        number: u64,
        asking: impl Future<Output = Option<Vec<Input>>> + Send + 'static,
    ) {
        let courier = self.courier.clone();
        let asking = async move {
            // Repeats would otherwise queue without bound.
            let Ok(_turn) = timeout(PATIENCE, courier.turns.acquire()).await else {
                return (number, Vec::new());
            };
            (number, timeout(PATIENCE, asking).await.ok().flatten().unwrap_or_default())
        };
        if self.asked.insert(number) {
            self.questions.spawn_on(asking, &self.courier.network);
        }
    }

    /// A trader's moves build on each other, so they all take one way.
    fn gateway(&self) -> GatewayClient {
        self.courier.gateways.route(self.trader.into())
    }
}
