//! Takes the events of the desk's thread, and answers the questions among them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use veil_desk::{Briefing, Call, CallId, Failure, Input, Origin, Permit, Status, Wish};
use veil_market::{Cause, ExchangeId, OrderId, Pair};

use super::checking::Said;
use super::engine::{Caller, DISK_PATIENCE, Engine};
use super::error::TradeError;
use super::messages::{
    Arrival, CallersFeed, Event, Present, Question, Replied, Reply, random_name,
};
use super::views::{Pulse, Reach};
use super::workload::Workload;

/// Silence and deadlines are noticed within this time.
const TICK: Duration = Duration::from_millis(100);
/// A daemon asks for a book's prices, as the latest may still be on their way. An exchange that is not
/// crowded has pushed them within this time, even if the question waits behind orders.
const PUSH_DELAY_MAX: Duration = Duration::from_millis(500);
/// The most events of each kind between two polls.
const BATCH: usize = 1024;

pub(super) struct Clerk {
    engine: Engine,
    is_daemon: bool,
    calls: u64,
    workload: Workload,
    waiting: Vec<Waiting>,
    is_guarded: bool,
    /// When the last session with cancel on disconnect ended.
    last_lapse: Option<Instant>,
    /// When a gateway last failed to answer.
    last_failure: Option<Instant>,
}

struct Waiting {
    awaited: Awaited,
    since: Instant,
    deadline: Instant,
    reply: oneshot::Sender<Replied>,
}

enum Awaited {
    Present(Present),
    /// The end of a round, and the decision of any call that may place this order.
    Round(u64, Option<OrderId>),
    /// Any search that the desk has begun by itself.
    Search,
    /// A briefing waits for the search, which finds fills with their receipts.
    Conference(Option<Box<Briefing>>),
    /// The outcomes of the calls under this permit.
    CallsUnder(u64),
    /// The reply is for when this entry is on the disk.
    Sync(u64, Reply),
}

enum Step {
    Wait(Awaited),
    Done(Replied),
}

impl Clerk {
    pub fn new(engine: Engine, is_daemon: bool) -> Self {
        Self {
            engine,
            is_daemon,
            calls: 0,
            workload: Workload::default(),
            waiting: Vec::new(),
            is_guarded: false,
            last_lapse: None,
            last_failure: None,
        }
    }

    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Event>,
        mut heard: mpsc::Receiver<Said>,
    ) -> Result<(), String> {
        let mut taken = Vec::new();
        let mut said = Vec::new();
        loop {
            self.engine.now();
            self.engine.exchanges.notice_silence();
            said.extend(std::iter::from_fn(|| heard.try_recv().ok()).take(BATCH));
            said.drain(..).for_each(|said| self.engine.exchanges.hear(said));
            self.engine.pass_on_exchanges();
            taken.extend(std::iter::from_fn(|| events.try_recv().ok()).take(BATCH));
            let is_last = taken.iter().any(|event| matches!(event, Event::Stop));
            taken.drain(..).for_each(|event| self.take(event));
            self.engine.poll()?;
            self.serve_waiting()?;
            if is_last {
                return Ok(());
            }
            let wake = self.engine.desk.wake_at().saturating_sub(self.engine.now());
            tokio::select! {
                event = events.recv() => taken.push(event.unwrap_or(Event::Stop)),
                event = heard.recv() => said.extend(event),
                () = sleep(wake.min(TICK)) => {}
            }
        }
    }

    fn take(&mut self, event: Event) {
        let engine = &mut self.engine;
        match event {
            Event::Asked(question, arrival, reply) => self.take_question(question, arrival, reply),
            Event::Input(input) => engine.handle(input),
            Event::Guard(is_on) => {
                if std::mem::replace(&mut self.is_guarded, is_on) && !is_on {
                    self.last_lapse = Some(Instant::now());
                }
                engine.handle(Input::Guard(is_on));
            }
            Event::WithdrawGuard => {
                self.is_guarded = false;
                engine.handle(Input::WithdrawGuard);
            }
            Event::Connection(connection) => {
                engine.gateways.connection.send_replace(*connection);
                engine.reroute();
            }
            Event::Listed(listing) => {
                engine.routes.has_asked = true;
                if let Some((old, new)) = engine.routes.listing.as_ref().zip(listing.as_ref())
                    && old.directory != new.directory
                {
                    engine.exchanges.follow_homes(&old.directory, &new.directory);
                }
                engine.routes.listing = listing.or(engine.routes.listing.take());
                engine.reroute();
            }
            Event::Pinned(exchange) => {
                engine.routes.pinned = Some(exchange);
                engine.reroute();
            }
            Event::Synced(entry) => engine.note_synced(entry),
            Event::DiskFailed(cause) => engine.disk.failure = Some(cause),
            Event::GatewayFailed => self.last_failure = Some(Instant::now()),
            Event::LedgerAnswers(ledger) => {
                let reach = Reach { ledger, ..engine.reach.borrow().clone() };
                engine.note_reach(reach);
                if !ledger {
                    engine.handle(Input::PaymentsRead(None));
                }
            }
            Event::PaymentsRead(time) => {
                engine.handle(Input::PaymentsRead(Some(engine.clock.at(time))))
            }
            Event::Stop => {}
        }
    }

    fn take_question(
        &mut self,
        question: Question,
        arrival: Arrival,
        reply: oneshot::Sender<Replied>,
    ) {
        if question.needs_exchanges()
            && !std::mem::replace(&mut self.engine.routes.needs_exchanges, true)
        {
            self.engine.reroute();
        }
        let since = Instant::now();
        let mut deadline = since + question.patience();
        let awaited = match question {
            Question::Call { request_id, first_sent, is_new, patience_ms, wish, permit } => {
                if let Some(trouble) = self.engine.disk_trouble(DISK_PATIENCE)
                    && !wish.only_ends()
                {
                    self.end_quotes_of(&wish, arrival, permit);
                    return drop(reply.send(Err(TradeError::Unsaved(trouble))));
                }
                self.calls += 1;
                self.workload.count_call(since);
                let id = CallId(self.calls);
                let came_late = matches!(wish, Wish::Cancel { order, .. } if self.has_ended(order));
                if let Wish::Cancel { order, .. } = wish
                    && self.engine.desk.order(order).is_none()
                {
                    self.engine.blind_cancels.insert(order, (id, arrival.at));
                }
                self.engine
                    .callers
                    .insert(id, Caller { reply, is_urgent: wish.only_ends(), came_late });
                let call = Call {
                    id,
                    request_id,
                    first_sent,
                    is_new,
                    arrived: self.engine.clock.at(arrival.at),
                    patience: Some(
                        Duration::from_millis(patience_ms).saturating_sub(arrival.doubt),
                    ),
                    origin: self.origin_of(arrival),
                    wish,
                };
                return self.engine.take_call(call, permit);
            }
            Question::Confer { briefing, patience_ms } => {
                if patience_ms > 0 {
                    self.engine.desk.search_again();
                }
                Awaited::Conference(Some(briefing))
            }
            Question::Import(legacy, order_fills) => {
                self.engine.records.append_old_fills(order_fills);
                self.engine.handle(Input::Import(legacy.into()));
                deadline = since;
                Awaited::Conference(None)
            }
            Question::CatchUp(order) if self.relies_on_pushes(order) => Awaited::Search,
            Question::CatchUp(order) => {
                order.into_iter().for_each(|id| self.engine.desk.ask_about(id));
                Awaited::Round(self.engine.desk.search_again(), order)
            }
            Question::Revoke(permit) => {
                self.engine.handle(Input::Revoke(permit));
                Awaited::CallsUnder(permit)
            }
            Question::Meant { request, short, found } => {
                let meant = self.engine.desk.order_meant(request, &short, found);
                return drop(reply.send(Ok(Reply::Meant(meant))));
            }
            Question::Present(present) => Awaited::Present(present),
            Question::Past(_) => unreachable!("the host reads the archive on another thread"),
        };
        self.waiting.push(Waiting { awaited, since, deadline, reply });
    }

    /// The owner has left the prices of the quotes that a `wish` names, even if it cannot be saved.
    fn end_quotes_of(&mut self, wish: &Wish, arrival: Arrival, permit: Option<Arc<Permit>>) {
        let Some(changes) = wish.changes() else { return };
        self.calls += 1;
        let call = Call {
            id: CallId(self.calls),
            request_id: random_name(),
            first_sent: None,
            is_new: true,
            arrived: self.engine.clock.at(arrival.at),
            patience: None,
            origin: Origin::Here,
            wish: Wish::Quotes(changes.iter().map(|(name, _)| (name.clone(), None)).collect()),
        };
        self.engine.take_call(call, permit);
    }

    /// Whether a read about this `order`, or about all, goes by what the exchanges have pushed.
    fn relies_on_pushes(&self, order: Option<OrderId>) -> bool {
        let Engine { desk, reach, .. } = &self.engine;
        self.is_daemon
            && self.workload.is_crowded(desk)
            && reach.borrow().exchange
            && order.is_none_or(|id| desk.order(id).is_some())
    }

    fn origin_of(&self, arrival: Arrival) -> Origin {
        // A caller that was there at the lapse may not have noticed it yet.
        let is_guarded = self.is_guarded && arrival.feed == CallersFeed::Open;
        let known_since = if is_guarded { arrival.at } else { arrival.connected };
        if arrival.is_visit {
            Origin::Elsewhere { given: self.engine.clock.at(arrival.connected) }
        } else if arrival.feed == CallersFeed::Ended || self.last_lapse >= Some(known_since) {
            Origin::EndedSession
        } else if !arrival.doubt.is_zero() {
            Origin::Queued { given: self.engine.clock.at(arrival.at - arrival.doubt) }
        } else {
            Origin::Here
        }
    }

    /// An order that the upgrade has ended can still be cancelled.
    fn has_ended(&self, order: OrderId) -> bool {
        self.engine.desk.order(order).is_some_and(
            |order| matches!(order.status, Status::Ended(cause) if cause != Some(Cause::Upgraded)),
        )
    }

    fn serve_waiting(&mut self) -> Result<(), String> {
        for Waiting { awaited, since, deadline, reply } in std::mem::take(&mut self.waiting) {
            let is_late = Instant::now() >= deadline;
            match self.step(awaited, since, is_late)? {
                Step::Wait(awaited) => {
                    self.waiting.push(Waiting { awaited, since, deadline, reply })
                }
                Step::Done(replied) => _ = reply.send(replied),
            }
        }
        Ok(())
    }

    fn step(&mut self, awaited: Awaited, since: Instant, is_late: bool) -> Result<Step, String> {
        let engine = &mut self.engine;
        let gives_up = is_late || self.last_failure > Some(since);
        Ok(match awaited {
            Awaited::Present(Present::Prices(exchange, Some(pair)))
                if engine.exchanges.prices(exchange).is_some()
                    && (engine.desk.are_prices_delayed(exchange)
                        || (self.is_daemon && since.elapsed() < PUSH_DELAY_MAX))
                    && !engine.desk.has_fresh_prices(exchange, pair, engine.clock.at(since)) =>
            {
                engine.poll()?;
                match is_late {
                    true => Step::Done(Err(TradeError::ExchangeSilent(exchange))),
                    false => Step::Wait(awaited),
                }
            }
            Awaited::Present(present) => {
                self.read(present, is_late).map_or(Step::Wait(awaited), Step::Done)
            }
            Awaited::Round(round, order) => {
                let is_known = engine.desk.has_ended_round(round)
                    && !order.is_some_and(|id| engine.desk.is_undecided(id));
                match is_known || gives_up {
                    true => Step::Done(Ok(Reply::Yes(is_known))),
                    false => Step::Wait(awaited),
                }
            }
            Awaited::CallsUnder(permit) if !engine.desk.has_calls_under(permit) => {
                Step::Done(Ok(Reply::Yes(true)))
            }
            Awaited::Search if gives_up || engine.desk.has_searched() => {
                Step::Done(Ok(Reply::Yes(engine.desk.has_searched())))
            }
            Awaited::Conference(Some(briefing)) if gives_up || engine.desk.has_searched() => {
                self.workload.count_briefing(&briefing, &engine.desk);
                engine.handle(Input::Brief(briefing));
                engine.poll()?;
                self.step(Awaited::Conference(None), since, is_late)?
            }
            Awaited::Conference(None) if gives_up || engine.desk.has_searched() => {
                let reply = Reply::Holdings(engine.desk.holdings());
                match engine.records.is_saved() {
                    true => Step::Wait(Awaited::Sync(engine.sync(None), reply)),
                    false => Step::Done(Ok(reply)),
                }
            }
            Awaited::Sync(entry, reply) if engine.disk.synced >= entry => Step::Done(Ok(reply)),
            Awaited::Sync(..) if let Some(trouble) = engine.disk_trouble(DISK_PATIENCE) => {
                Step::Done(Err(TradeError::Unsaved(trouble)))
            }
            _ => Step::Wait(awaited),
        })
    }

    /// `None` if the answer is still to come.
    fn read(&self, question: Present, is_late: bool) -> Option<Replied> {
        let Engine { desk, records, routes, .. } = &self.engine;
        let orders = |ids: &mut dyn Iterator<Item = &OrderId>| {
            Vec::from_iter(ids.filter_map(|id| desk.order(*id)))
        };
        Some(Ok(match question {
            Present::IsDaemon => Reply::Yes(self.is_daemon),
            Present::IsUpToDate => {
                let is_fill = |report| matches!(report, &veil_desk::Report::Fill(_));
                Reply::Yes(desk.is_up_to_date() && !desk.held_reports().any(is_fill))
            }
            Present::IsGuarded if !desk.is_guarded() && !is_late => return None,
            Present::IsGuarded => Reply::Yes(desk.is_guarded()),
            Present::Balances => Reply::Balances(desk.balances()),
            Present::Orders { with_ended } => {
                let mut listed = BTreeSet::from_iter(desk.orders().map(|order| order.id));
                let ended = records.index.ended.iter();
                let ended = orders(&mut ended.filter(|id| with_ended && listed.insert(**id)));
                Reply::Orders(ended.into_iter().chain(desk.orders()).collect())
            }
            Present::CutAt => Reply::CutAt(records.cut_at()),
            Present::Order(id) => {
                Reply::Orders(desk.order(id).or_else(|| desk.trace_of(id)).into_iter().collect())
            }
            Present::HasCall(id) => Reply::Yes(desk.has_call(id)),
            Present::VolumeUsed(meter) => Reply::Units(desk.volume_used(meter)),
            Present::Pulse => Reply::Pulse(Pulse {
                last_spend: records.archive.last_spend.load(Ordering::Acquire),
                balances: desk.balances(),
                handovers: self.workload.handovers,
                is_crowded: self.workload.is_crowded(desk),
                is_busy: self.workload.is_busy(),
                is_in_touch: desk.is_up_to_date() && self.engine.reach.borrow().ledger,
            }),
            Present::HasHadNote(name) => Reply::Yes(desk.has_had_note(name)),
            Present::Upgraded => Reply::Orders(orders(&mut records.index.upgraded.iter())),
            Present::Quotes => {
                Reply::Quotes(desk.quotes().map(|(name, quote)| (name.into(), quote)).collect())
            }
            Present::Prices(exchange, pair) => return self.prices(exchange, pair, is_late),
            Present::Listing => {
                let listing = routes.listing.clone().ok_or(TradeError::NoListing);
                return (routes.has_asked || is_late).then(|| listing.map(Reply::Listing));
            }
        }))
    }

    fn prices(&self, exchange: ExchangeId, pair: Option<Pair>, is_late: bool) -> Option<Replied> {
        let Engine { exchanges, routes, .. } = &self.engine;
        if routes
            .listing
            .as_ref()
            .is_none_or(|listing| !listing.directory.exchanges.contains_key(&exchange))
        {
            return Some(Err(Failure::NoExchange.into()));
        }
        let Some(shown) = exchanges.prices(exchange) else {
            let gives_up = is_late || exchanges.is_down(exchange);
            return gives_up.then_some(Err(TradeError::ExchangeSilent(exchange)));
        };
        let wanted = pair.map_or_else(|| shown.range(..), |pair| shown.range(pair..=pair));
        Some(Ok(Reply::Prices(wanted.map(|(pair, prices)| (*pair, *prices)).collect())))
    }
}
