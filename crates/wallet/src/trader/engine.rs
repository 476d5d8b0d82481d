//! The desk's thread: it takes all that waits, polls the desk once, and does what that says.
//!
//! It never waits for the network, nor for a write to the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::{Notify, broadcast, oneshot, watch};
use veil_api::trading::Member;
use veil_chain::FINALITY_DEPTH;
use veil_desk::{Call, CallId, Chain, Desk, Input, Output, Permit, Report};
use veil_market::{Answer, ExchangeId, FromExchange, Listing, OrderId, SignedAnswer, Time};
use veil_protocol::Height;

use super::exchanges::Exchanges;
use super::gateways::Gateways;
use super::listing::{Addresses, Kept};
use super::messages::{Called, Replied, Reply};
use super::records::Records;
use super::views::{News, Order, Reach, RecordedFill, StandingQuote};
use super::waking::DeskClock;
use crate::Rollup;

/// The outcome of a cancel waits this long for the disk.
const SYNC_PATIENCE: Duration = Duration::from_millis(500);
/// After this long the disk counts as failed, and nothing more is placed.
pub(super) const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// It covers the time until the desk is next told of the chain.
const HEIGHT_SLACK: Duration = Duration::from_secs(10);

pub(super) struct Engine {
    pub desk: Desk,
    pub clock: DeskClock,
    pub exchanges: Exchanges,
    pub gateways: Gateways,
    pub records: Records,
    pub routes: Routes,
    pub disk: Disk,
    /// The cancels of orders that the desk did not know, with when each arrived, until the log answers.
    pub blind_cancels: BTreeMap<OrderId, (CallId, Instant)>,
    pub callers: BTreeMap<CallId, Caller>,
    pub news: broadcast::Sender<News>,
    pub reach: watch::Sender<Reach>,
    pub wants_payments: Arc<Notify>,
    pub log_time: watch::Sender<Option<(Time, Instant)>>,
}

#[derive(Default)]
pub(super) struct Routes {
    pub listing: Option<Arc<Listing>>,
    /// This start has asked a gateway for a listing, and has had an answer or given up.
    pub has_asked: bool,
    /// Until something needs an exchange, none is dialled. So none learns of a balance or an exit.
    pub needs_exchanges: bool,
    /// The exchange at the connection's URLs, once that is known.
    pub pinned: Option<ExchangeId>,
    pub addresses: Addresses,
    /// The last final block, and when the desk heard of it.
    pub block: Option<(Height, Instant)>,
    /// That of the terms that the folder keeps.
    pub kept_version: [u8; 32],
}

#[derive(Default)]
pub(super) struct Disk {
    /// The number of the last entry that is on it.
    pub synced: u64,
    pub failure: Option<String>,
    syncs: VecDeque<Sync>,
}

struct Sync {
    entry: u64,
    /// The desk's number for it, if the desk has asked for it.
    number: Option<u64>,
    asked: Instant,
}

/// Waits for a call's outcome.
pub(super) struct Caller {
    pub reply: oneshot::Sender<Replied>,
    pub is_urgent: bool,
    pub came_late: bool,
}

/// The ledger showed the final block of `rollup` so long `ago`.
pub(super) fn chain_of(rollup: &Rollup, ago: Duration, listing: Option<&Listing>) -> Chain {
    let blocks = (ago + HEIGHT_SLACK).div_duration_f64(rollup.genesis().block_time()) as Height;
    let height_max =
        rollup.final_height().saturating_add(blocks).saturating_add(2 * FINALITY_DEPTH);
    let directory = listing.map(|listing| listing.directory.clone()).unwrap_or_default();
    Chain {
        charter: rollup.charter(),
        height: rollup.final_height(),
        height_max: (!rollup.is_recalled()).then_some(height_max),
        settled: rollup.settled(),
        block_time: rollup.genesis().block_time(),
        exchanges: directory.exchanges.keys().copied().collect(),
        directory,
        rules: listing.map(|listing| listing.rules.clone()).unwrap_or_default(),
        decimals: rollup.tokens().iter().map(|token| token.decimals).collect(),
        move_key: listing.map(|listing| listing.move_key),
    }
}

impl Engine {
    /// The desk's time. What the exchanges said before a sleep is old after it.
    pub fn now(&mut self) -> Duration {
        let before = self.clock.slept();
        let now = self.clock.now();
        if self.clock.slept() > before {
            self.exchanges.age_by(self.clock.slept() - before);
        }
        now
    }

    pub fn handle(&mut self, input: Input) {
        match &input {
            Input::Answer(signed) => self.note_if_cancel_came_late(signed),
            Input::Checked(_, checked) if let FromExchange::Answer(signed) = checked.message() => {
                self.note_if_cancel_came_late(signed)
            }
            _ => {}
        }
        let now = self.now();
        self.desk.handle(input, now);
    }

    pub fn take_call(&mut self, call: Call, permit: Option<Arc<Permit>>) {
        self.handle(match permit {
            Some(permit) => Input::LimitedCall(call, permit),
            None => Input::Call(call),
        });
    }

    /// Only the log's times tell whether an order that the desk never knew had ended before its cancel.
    fn note_if_cancel_came_late(&mut self, signed: &SignedAnswer) {
        if let Answer::Ended(end) = &signed.answer
            && let Some((call, arrived)) = self.blind_cancels.remove(&end.id)
            && let Some(caller) = self.callers.get_mut(&call)
        {
            caller.came_late = end.ended + arrived.elapsed() < signed.stamp.moment.time;
        }
    }

    pub fn pass_on_exchanges(&mut self) {
        for input in std::mem::take(&mut self.exchanges.inputs) {
            self.handle(input);
        }
    }

    /// Fails if the desk has been denied a fact, as what it then does may repeat an order.
    pub fn poll(&mut self) -> Result<(), String> {
        loop {
            let now = self.now();
            let outputs = self.desk.poll(now);
            let fault = self.records.archive.fault.lock().take();
            if let Some(fault) = fault.filter(|_| self.records.is_saved()) {
                return Err(fault);
            }
            outputs.into_iter().for_each(|output| self.perform(output));
            let Some(unsaved) = self.disk.syncs.pop_back_if(|_| !self.records.is_saved()) else {
                break;
            };
            self.handle(Input::Synced(unsaved.number.unwrap_or(0)));
        }
        self.answer_urgent_calls();
        self.announce();
        self.log_time.send_replace(self.desk.log_time().map(|time| (time, Instant::now())));
        if self.desk.wants_payments() {
            self.wants_payments.notify_one();
        }
        Ok(())
    }

    /// Returns the entry that is on the disk once all so far is.
    pub fn sync(&mut self, number: Option<u64>) -> u64 {
        let entry = self.records.sync();
        self.disk.syncs.push_back(Sync { entry, number, asked: Instant::now() });
        entry
    }

    pub fn note_synced(&mut self, entry: u64) {
        self.disk.synced = entry;
        self.disk.failure = None;
        self.records.synced(entry);
        while let Some(sync) = self.disk.syncs.pop_front_if(|sync| sync.entry <= entry) {
            sync.number.into_iter().for_each(|number| self.handle(Input::Synced(number)));
        }
    }

    /// Why a sync has failed, or has taken longer than `patience`.
    pub fn disk_trouble(&self, patience: Duration) -> Option<String> {
        let is_slow = self.disk.syncs.front().is_some_and(|sync| sync.asked.elapsed() > patience);
        self.disk.failure.clone().or_else(|| is_slow.then(|| "the disk does not answer".into()))
    }

    /// Takes up a change of the connection or of the routes.
    pub fn reroute(&mut self) {
        let connection = self.gateways.connection.borrow().clone();
        let listing = self.routes.listing.clone();
        let height = connection.rollup().final_height();
        self.routes.block.take_if(|(seen, _)| *seen != height);
        let (_, seen) = self.routes.block.get_or_insert((height, Instant::now()));
        let chain = chain_of(connection.rollup(), seen.elapsed(), listing.as_deref());
        let urls = connection.exchange.as_ref();
        // An owner who has named a way to an exchange must not be seen to take another.
        let may_dial = urls.is_none() || self.routes.pinned.is_some();
        let mut members = Vec::new();
        if let Some(authority) =
            connection.authority().filter(|_| may_dial && self.routes.needs_exchanges)
        {
            for &exchange in &chain.exchanges {
                let at = |url: &_| {
                    let url = self.routes.addresses.follow(url, &chain.directory);
                    Member::at(url, &chain.directory, exchange)
                };
                match urls.filter(|_| self.routes.pinned == Some(exchange)) {
                    Some(urls) => members.extend(urls.iter().map(at)),
                    None => members.extend(Member::all(&chain.directory, exchange, authority)),
                }
            }
        }
        self.exchanges.link_to(members);
        self.handle(Input::Chain(chain.into()));
        let kept = Kept::new(&connection, listing);
        let version = kept.version();
        if std::mem::replace(&mut self.routes.kept_version, version) != version {
            self.records.keep(kept);
        }
    }

    fn perform(&mut self, output: Output) {
        match output {
            Output::ToMember(stream, message) => self.exchanges.send(stream, message),
            Output::ToAllMembers(exchange, message) => {
                self.exchanges.send_to_all(exchange, &message)
            }
            Output::ToGateway(request) => self.gateways.request(request),
            Output::Submit { action, is_repeat } => self.gateways.submit(*action, is_repeat),
            Output::LookUp(number, nullifiers) => self.gateways.look_up(number, nullifiers),
            Output::Append(record) => self.records.append(record),
            Output::Checkpoint(record) => self.records.checkpoint(record),
            Output::Sync(number) => _ = self.sync(Some(number)),
            Output::Report(report) => self.report(report, None),
        }
    }

    fn report(&mut self, report: Report, unsaved: Option<String>) {
        let news = match report {
            Report::Outcome {
                call,
                outcome,
                is_repeat,
                moves,
                may_lack_moves,
                took_offered_note,
            } => {
                if let Some(Caller { reply, came_late, .. }) = self.callers.remove(&call) {
                    let came_late = came_late && !is_repeat;
                    let called = Called {
                        outcome,
                        is_repeat,
                        moves,
                        may_lack_moves,
                        took_offered_note,
                        came_late,
                        unsaved,
                        was_redelivered: false,
                    };
                    let _ = reply.send(Ok(Reply::Called(called)));
                }
                return;
            }
            Report::Fill(fill) => {
                let connection = self.gateways.connection.borrow();
                News::Fill(RecordedFill::of(*fill, connection.rollup()).into())
            }
            Report::Order(summary, name) => match (Order::of(&summary), name) {
                (Some(order), Some(name)) => News::Quote(StandingQuote { name, order }.into()),
                (Some(order), None) if !order.is_named_quote() => News::Order(order.into()),
                _ => return,
            },
        };
        let _ = self.news.send(news);
    }

    fn answer_urgent_calls(&mut self) {
        let Some(trouble) = self.disk_trouble(SYNC_PATIENCE) else { return };
        let is_urgent = |report: &&Report| {
            let Report::Outcome { call, .. } = report else { return false };
            self.callers.get(call).is_some_and(|caller| caller.is_urgent)
        };
        for report in Vec::from_iter(self.desk.held_reports().filter(is_urgent).cloned()) {
            self.report(report, Some(trouble.clone()));
        }
    }

    fn announce(&mut self) {
        if let Some(reason) = self.exchanges.complaint.take() {
            self.gateways.connection.borrow().notify(crate::Notice::Throttled(reason));
        }
        let Some(directory) = self.routes.listing.as_ref().map(|listing| &listing.directory) else {
            return;
        };
        let exchanges = directory.exchanges.keys().copied();
        let delayed =
            Vec::from_iter(exchanges.clone().filter(|id| self.desk.are_prices_delayed(*id)));
        let silent = Vec::from_iter(exchanges.filter(|id| self.exchanges.prices(*id).is_none()));
        let exchange = silent.is_empty() && !directory.exchanges.is_empty();
        let reach = Reach { exchange, silent, delayed, ledger: self.reach.borrow().ledger };
        self.note_reach(reach);
        for (exchange, pair, prices) in self.exchanges.changed.drain(..) {
            let is_home = directory.home(pair) == Some(exchange);
            let time = (!self.desk.are_prices_delayed(exchange)).then(SystemTime::now);
            let _ = self.news.send(News::Prices { exchange, is_home, pair, prices, time });
        }
    }

    pub fn note_reach(&self, reach: Reach) {
        if *self.reach.borrow() != reach {
            self.reach.send_replace(reach.clone());
            let _ = self.news.send(News::Reach(reach));
        }
    }
}
