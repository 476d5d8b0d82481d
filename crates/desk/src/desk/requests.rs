//! Sends cancels, reads, sweeps and timers to the log, by whatever way is open.

use std::sync::Arc;
use std::time::Duration;

use veil_market::{
    Ask, Era, GatewayRequest, OrderId, REQUEST_IDS_MAX, Reply, Request, RequestFault,
    SignedRequest, Time, ToExchange,
};

use super::dating::asks_for_horizon;
use super::state::{Desk, Errand, Question, Route};
use crate::call::{CallId, Effect, Outcome};
use crate::io::Output;
use crate::pace::Pace;

/// A request that has no reply after this long goes to everyone.
const FIRST_GAP: Duration = Duration::from_millis(100);
/// A timer fails for lack of room only after this many tries, which take 0.7 s.
const TRIES_FOR_ROOM: u32 = 3;
/// A reply that comes this soon was not held up, so a timer that it outlasts is simply short.
const PROMPT_REPLY: Duration = Duration::from_millis(500);

impl Desk {
    /// Repeats `ask` until the log replies.
    pub(super) fn run_errand(&mut self, ask: Ask, callers: Vec<CallId>) {
        self.run_errand_as(None, Time(0), ask, callers);
    }

    /// The same for a request that may have a [`Request::sweep_id`], and is as of `earliest` or later.
    /// Returns its nonce.
    pub(super) fn run_errand_as(
        &mut self,
        sweep_id: Option<OrderId>,
        earliest: Time,
        ask: Ask,
        callers: Vec<CallId>,
    ) -> u64 {
        let signed = self.sign_request(ask, sweep_id, earliest);
        let nonce = signed.request.nonce;
        self.errands
            .insert(nonce, Errand { signed, made: self.now, pace: Pace::default(), callers });
        nonce
    }

    /// A timer that is set again must not be set back, so the new errand takes the old one's place.
    pub(super) fn set_timer(&mut self, deadline: Option<Time>, call: CallId) {
        let is_timer =
            |_: &u64, errand: &mut Errand| matches!(errand.signed.request.ask, Ask::Timer { .. });
        let earlier = self.errands.extract_if(.., is_timer).flat_map(|(_, errand)| errand.callers);
        let callers =
            earlier.filter(|call| self.calls.pending.contains_key(call)).chain([call]).collect();
        self.run_errand(Ask::Timer { name: self.folder, deadline }, callers);
    }

    /// Any reply brings the log's clock.
    pub(super) fn ask_for_clock(&mut self) {
        if self.errands.is_empty() {
            self.run_errand(Ask::Read(Vec::new()), Vec::new());
        }
    }

    /// Reads `ids` until the log replies, unless that is under way.
    pub(super) fn keep_reading(&mut self, ids: Vec<OrderId>) {
        let ask = Ask::Read(ids);
        if !self.errands.values().any(|errand| errand.signed.request.ask == ask) {
            self.run_errand(ask, Vec::new());
        }
    }

    pub(super) fn take_reply(&mut self, nonce: u64, reply: Reply, era: Era) {
        if let Reply::Swept { market, at, .. } = reply {
            self.calls.fences.see(
                market,
                at,
                self.errands.contains_key(&nonce).then_some(self.now),
            );
        }
        let Some(errand) = self.errands.get(&nonce) else { return };
        let is_accepted = match (&errand.signed.request.ask, &reply) {
            (Ask::List { .. }, Reply::Page { rows, .. }) => self.has_seen_rows(rows),
            // A trader must be able to get out, so a sweep waits for room.
            (Ask::Sweep(_), Reply::Rejected(RequestFault::NoRoom)) => false,
            // Each exchange has its own share of the room, and the next tries also go to a gateway.
            (Ask::Timer { .. }, Reply::Rejected(RequestFault::NoRoom)) => {
                errand.pace.tries > TRIES_FOR_ROOM
            }
            _ => true,
        };
        let Some(errand) = is_accepted.then(|| self.errands.remove(&nonce)).flatten() else {
            return;
        };
        let outcome = match reply {
            // Only its owner may ask again. An earlier copy may have taken effect before the break.
            Reply::Rejected(RequestFault::Stale)
                if matches!(errand.signed.request.ask, Ask::Resume(_)) =>
            {
                Outcome::Unknown
            }
            Reply::Rejected(RequestFault::Stale)
                if let [call] = errand.callers[..]
                    && self.has_outlived_call(call) =>
            {
                return self.give_up_sweep(call);
            }
            Reply::Rejected(RequestFault::Stale) => {
                let (id, ask) =
                    (errand.signed.request.sweep_id(), errand.signed.request.ask.clone());
                let nonce = self.run_errand_as(id, Time(0), ask, errand.callers);
                // An exchange can have a named sweep refused at will, so the next one takes every way at once.
                if let Some(again) = id.and(self.errands.get_mut(&nonce)) {
                    again.pace.tries = 1;
                }
                return;
            }
            Reply::Page { next, .. } => return self.turn_page(next),
            Reply::Swept { at, orders, .. } => {
                return errand
                    .callers
                    .iter()
                    .for_each(|call| self.see_swept(*call, at, Some(orders)));
            }
            Reply::SweptBefore { at } => {
                return errand.callers.iter().for_each(|call| self.see_swept(*call, at, None));
            }
            Reply::Horizon(time) => return self.see_horizon(era, Some(time)),
            // A log below format level 3 cannot say.
            Reply::Done if asks_for_horizon(&errand.signed.request.ask) => {
                return self.see_horizon(era, None);
            }
            // Its caller would go on to place orders that no timer covers.
            Reply::Done if self.has_outlasted_timer(&errand) => {
                let deadline = Some(self.clock.at(self.now) + self.calls.timer_span);
                return self.run_errand(Ask::Timer { name: self.folder, deadline }, errand.callers);
            }
            Reply::Done => Outcome::Done(Effect::Nothing),
            Reply::Rejected(fault) => Outcome::Failed(fault.into()),
        };
        for call in errand.callers {
            self.answer_part(call, 0, outcome.clone());
        }
    }

    /// Whether `errand` has set a timer that ran out while its call was held up.
    fn has_outlasted_timer(&self, errand: &Errand) -> bool {
        let Ask::Timer { deadline: Some(deadline), .. } = errand.signed.request.ask else {
            return false;
        };
        deadline + PROMPT_REPLY.saturating_sub(self.calls.timer_span) <= self.clock.at(self.now)
            && errand.callers.iter().any(|call| self.calls.pending.contains_key(call))
    }

    pub(super) fn send_requests(&mut self) {
        let mut due = Vec::new();
        for errand in self.errands.values_mut() {
            let route = match (errand.pace.take(self.now, FIRST_GAP), &errand.signed.request.ask) {
                (None, _) => continue,
                // Only a gateway is told of the rows at every exchange.
                (Some(0), Ask::Sweep(_)) if self.chain.exchanges.len() > 1 => Route::Gateway,
                (Some(0), Ask::Sweep(_) | Ask::Timer { .. }) => Route::Leader(None),
                (Some(0), _) | (_, Ask::List { .. } | Ask::Resume(_)) => Route::Gateway,
                (Some(_), _) => Route::Everyone(None),
            };
            due.push((errand.signed.clone(), route));
        }
        for ((question, route), ids) in std::mem::take(&mut self.asks) {
            for ids in ids.chunks(REQUEST_IDS_MAX).map(<[_]>::to_vec) {
                let ask = match question {
                    Question::Cancel => Ask::Cancel(ids),
                    Question::Bar => Ask::Bar(ids),
                    Question::Abandon => Ask::Abandon(ids),
                    Question::Read => Ask::Read(ids),
                };
                due.push((self.sign_request(ask, None, Time(0)), route));
            }
        }
        due.into_iter().for_each(|(signed, route)| self.send_request(signed, route));
    }

    fn send_request(&mut self, signed: Arc<SignedRequest>, route: Route) {
        let exchanges = match route {
            Route::Gateway => Vec::new(),
            Route::Leader(Some(exchange)) | Route::Everyone(Some(exchange)) => vec![exchange],
            Route::Leader(None) | Route::Everyone(None) => self.chain.exchanges.clone(),
        };
        let mut needs_gateway = !matches!(route, Route::Leader(_)) || exchanges.is_empty();
        for exchange in exchanges {
            let message = ToExchange::Request(signed.clone());
            if matches!(route, Route::Leader(_)) && self.leader(exchange).is_some() {
                self.tell_leader(exchange, message);
            } else {
                self.outputs.push(Output::ToAllMembers(exchange, message));
                needs_gateway = true;
            }
        }
        if needs_gateway {
            let request = GatewayRequest::new(signed, self.chain_id(), &self.trader);
            self.outputs.push(Output::ToGateway(request));
        }
    }

    fn sign_request(
        &mut self,
        ask: Ask,
        sweep_id: Option<OrderId>,
        earliest: Time,
    ) -> Arc<SignedRequest> {
        let (era, as_of) =
            self.clock.moment().map_or((Era(0), Time(0)), |moment| (moment.era, moment.time));
        let number = self.next_number();
        let nonce = sweep_id.map_or(number, |id| Request::nonce_of_sweep(id, number));
        let as_of = as_of.max(earliest);
        let request = Request { trader: self.trader.public(), era, as_of, nonce, ask };
        Arc::new(request.sign(self.chain_id(), &self.trader))
    }
}
