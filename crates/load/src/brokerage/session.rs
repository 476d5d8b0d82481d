//! A running desk, and what a wallet would do with its outputs.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use veil_api::trading::Guest;
use veil_desk::{
    Call, CallId, Chain, Desk, Exposure, Fill, Input, Outcome, Output, Record, Report, Setup,
    Stream, Wish, order_id, trader_key,
};
use veil_market::{FromExchange, OrderId, Time, ToExchange};
use veil_protocol::{ChainId, HeldNote, Receipt, Seed};

use super::errands::{Courier, Errands};
use super::exchanges::{Exchanges, Leaders};
use super::history::Recent;
use super::route::Route;
use crate::workload::Trader;

/// What all desks share.
pub(super) struct Office {
    pub exchanges: Exchanges,
    pub moves: Mutex<Vec<(Trader, Receipt)>>,
    pub signed_moves: Mutex<Vec<(veil_desk::MoveCause, u64)>>,
    pub desks: TaskTracker,
    pub closing: CancellationToken,
    courier: Arc<Courier>,
    chain: ChainId,
    opened: Instant,
}

/// One trader's running desk.
pub struct Session {
    pub desk: Desk,
    /// The fills that the desk has checked. It runs for as long as any are left here.
    pub fills: Vec<Fill>,
    /// If this is set, it gets the fills of quotes instead.
    pub on_quote_fill: Option<Box<dyn Fn(Fill) + Send>>,
    /// These are sent at the end of the desk's turn, in order.
    pub outbox: Vec<Letter>,
    pub(super) errands: Errands,
    office: Arc<Office>,
    guest: Guest,
    seed: Seed,
    history: Recent,
    /// It stands still through each turn, so that the desk judges that turn's calls alike.
    now: Duration,
    chain: watch::Receiver<Chain>,
    leaders: watch::Receiver<Leaders>,
    told_leaders: Leaders,
    overloaded: watch::Receiver<Option<Stream>>,
    last_call: u64,
    callers: HashMap<u64, oneshot::Sender<Outcome>>,
    diverted: HashMap<OrderId, oneshot::Sender<Letter>>,
    watchers: Vec<Watcher>,
}

/// A desk's message for one member of an exchange.
pub struct Letter {
    stream: Stream,
    sender: Guest,
    pub message: ToExchange,
}

/// Returns whether it is still waiting.
type Watcher = Box<dyn FnMut(&mut Session) -> bool + Send>;

/// A desk answers all that it is asked, unless the run is being stopped.
pub(super) async fn promised<T>(answer: oneshot::Receiver<T>) -> T {
    match answer.await {
        Ok(answer) => answer,
        Err(_) => std::future::pending().await,
    }
}

impl Office {
    pub fn new(route: &Route, exchanges: Exchanges) -> Self {
        Self {
            exchanges,
            moves: Mutex::default(),
            signed_moves: Mutex::default(),
            desks: TaskTracker::new(),
            closing: CancellationToken::new(),
            courier: Arc::new(Courier::new(route.gateways.clone(), route.rollup.clone())),
            chain: *route.rollup.chain(),
            opened: Instant::now(),
        }
    }
}

impl Session {
    pub(super) fn start(
        office: Arc<Office>,
        trader: Trader,
        seed: Seed,
        notes: Vec<(HeldNote, Exposure)>,
    ) -> Self {
        let now = office.opened.elapsed();
        let history = Recent::default();
        let chain = office.exchanges.chain.subscribe();
        let setup = Setup {
            seed: seed.clone(),
            chain: chain.borrow().clone(),
            folder: 0,
            entropy: rand::random(),
            time_of_day: Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            history: Box::new(history.clone()),
        };
        let mut desk = Desk::start(setup, &[], now);
        desk.keep_signed_sizes();
        for (note, exposure) in notes {
            desk.handle(Input::Found { note: Box::new(note), exposure }, now);
        }
        let mut leaders = office.exchanges.leaders.subscribe();
        leaders.mark_changed();
        Self {
            desk,
            fills: Vec::new(),
            on_quote_fill: None,
            outbox: Vec::new(),
            errands: Errands::new(office.courier.clone(), trader),
            guest: Guest {
                number: trader as usize,
                key: trader_key(&seed, &office.chain).into(),
                mandate: None,
            },
            overloaded: office.exchanges.overloaded.subscribe(),
            office,
            seed,
            history,
            now,
            chain,
            leaders,
            told_leaders: Leaders::new(),
            last_call: 0,
            callers: HashMap::default(),
            diverted: HashMap::default(),
            watchers: Vec::new(),
        }
    }

    pub fn handle(&mut self, input: Input) {
        self.desk.handle(input, self.now);
    }

    /// The call is made even if its outcome is not awaited. Its request id must be new.
    pub fn call(
        &mut self,
        request_id: String,
        wish: Wish,
    ) -> impl Future<Output = Outcome> + use<> {
        self.call_as(request_id, true, wish)
    }

    pub(super) fn call_as(
        &mut self,
        request_id: String,
        is_new: bool,
        wish: Wish,
    ) -> impl Future<Output = Outcome> + use<> {
        let clock = self.office.exchanges.clock.read().clone();
        if let Some((stream, clock)) = clock {
            self.handle(Input::Checked(stream, clock));
        }
        self.last_call += 1;
        let (caller, outcome) = oneshot::channel();
        self.callers.insert(self.last_call, caller);
        self.handle(Input::Call(Call {
            first_sent: None,
            is_new,
            id: CallId(self.last_call),
            request_id,
            arrived: self.now,
            patience: None,
            origin: veil_desk::Origin::Here,
            wish,
        }));
        promised(outcome)
    }

    pub fn order_id(&self, request_id: &str) -> OrderId {
        order_id(&self.seed, &self.office.chain, request_id)
    }

    /// Gives the first `Open` of this order to the caller, who must send it.
    pub fn divert(&mut self, order: OrderId) -> impl Future<Output = Letter> + use<> {
        let (receiver, letter) = oneshot::channel();
        self.diverted.insert(order, receiver);
        promised(letter)
    }

    /// Has the desk act on all that it has been given. Its messages for exchanges go into the outbox.
    pub fn poll(&mut self) {
        let mut is_done = false;
        while !is_done {
            let outputs = self.desk.poll(self.now);
            // Reports wait for a sync, and so come with the poll after it.
            is_done = !outputs.iter().any(|output| matches!(output, Output::Sync(_)));
            outputs.into_iter().for_each(|output| self.perform(output));
        }
    }

    /// No other message comes between those that this sends to one member.
    fn send(&mut self) {
        while let Some(&Letter { stream, .. }) = self.outbox.first() {
            let letters = self.outbox.extract_if(.., |letter| letter.stream == stream);
            let messages = letters.map(|letter| (letter.sender, letter.message));
            self.office.exchanges.send(stream, messages.collect());
        }
    }

    pub fn notes(&self) -> Vec<(HeldNote, Exposure)> {
        self.desk.notes().map(|(note, exposure)| (note.clone(), exposure)).collect()
    }

    pub fn until<T: Send + 'static, F: FnMut(&mut Self) -> Option<T> + Send + 'static>(
        &mut self,
        mut find: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (waiter, found) = oneshot::channel();
        let mut waiter = Some(waiter);
        self.watchers.push(Box::new(move |session| {
            if let Some(found) = find(session) {
                waiter.take().map(|waiter| waiter.send(found));
            }
            waiter.as_ref().is_some_and(|waiter| !waiter.is_closed())
        }));
        promised(found)
    }

    /// Tells the desk what has changed since its last turn.
    pub(super) fn begin_turn(&mut self) {
        self.now = self.office.opened.elapsed();
        if self.chain.has_changed().unwrap_or(false) {
            let chain = self.chain.borrow_and_update().clone();
            self.handle(Input::Chain(Box::new(chain)));
        }
        if self.leaders.has_changed().unwrap_or(false) {
            let leaders = self.leaders.borrow_and_update().clone();
            for (stream, lead) in std::mem::take(&mut self.told_leaders) {
                if leaders.get(&stream) != Some(&lead) {
                    self.handle(Input::Closed(stream));
                }
            }
            for (&stream, lead) in &leaders {
                self.handle(Input::Exchange(stream, FromExchange::Leading(Some(lead.term))));
            }
            self.told_leaders = leaders;
        }
        // The stream's room goes to new calls, so the orders that wait as an overload begins have none.
        if self.overloaded.has_changed().unwrap_or(false)
            && let Some(stream) = { *self.overloaded.borrow_and_update() }
        {
            self.handle(Input::Spacing(stream, Duration::MAX));
            self.handle(Input::Spacing(stream, Duration::ZERO));
        }
    }

    pub(super) fn end_turn(&mut self) {
        self.poll();
        self.send();
        let mut watchers = std::mem::take(&mut self.watchers);
        watchers.retain_mut(|is_waiting| is_waiting(self));
        self.watchers = watchers;
        self.diverted.retain(|_, receiver| !receiver.is_closed());
    }

    pub(super) fn is_idle(&self) -> bool {
        self.fills.is_empty()
            && self.watchers.is_empty()
            && self.errands.is_empty()
            && self.desk.is_idle()
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.office.opened + self.desk.wake_at()
    }

    fn perform(&mut self, output: Output) {
        match output {
            Output::ToMember(stream, message) => self.post(stream, message),
            Output::ToAllMembers(exchange, message) => {
                let streams = self.office.exchanges.streams().into_iter();
                for stream in streams.filter(|stream| stream.exchange == exchange) {
                    self.post(stream, message.clone());
                }
            }
            Output::ToGateway(request) => self.errands.ask_log(request),
            Output::Submit { action, .. } => self.errands.submit(*action),
            Output::LookUp(number, nullifiers) => self.errands.look_up(number, nullifiers),
            Output::Append(record) => self.file(*record),
            Output::Checkpoint(_) => {}
            Output::Sync(number) => self.handle(Input::Synced(number)),
            Output::Report(report) => self.pass_on(report),
        }
    }

    fn file(&mut self, Record { fills, spends, facts, .. }: Record) {
        self.history.file(facts, self.now);
        let is_move =
            |receipt: &Receipt| fills.iter().all(|fill| fill.receipt.as_ref() != Some(receipt));
        for receipt in spends.into_iter().filter_map(|spend| spend.receipt).filter(is_move) {
            self.office.signed_moves.lock().extend(self.desk.take_signed_moves());
            self.office.moves.lock().push((self.guest.number as Trader, receipt));
        }
    }

    fn post(&mut self, stream: Stream, message: ToExchange) {
        let receiver = match &message {
            ToExchange::Open(open) => self.diverted.remove(&open.ticket().id),
            _ => None,
        };
        let letter = Letter { stream, sender: self.guest.clone(), message };
        self.outbox.extend(match receiver {
            Some(receiver) => receiver.send(letter).err(),
            None => Some(letter),
        });
    }

    fn pass_on(&mut self, report: Report) {
        match report {
            Report::Outcome { call, outcome, .. } => {
                self.callers.remove(&call.0).map(|caller| caller.send(outcome));
            }
            Report::Fill(fill) => match &self.on_quote_fill {
                Some(take) if fill.quote.is_some() => take(*fill),
                _ => self.fills.push(*fill),
            },
            _ => {}
        }
    }
}
