//! What traders send.

use std::sync::Arc;

use veil_market::{
    Ask, Cause, Command, Decline, FromExchange, GUARD_LIFETIME, GuardId, Kind, OVERLOADED, OffBook,
    Pair, REQUEST_IDS_MAX, Request, RowId, SentOpen, Set, SignedRequest, Ticket, Time, ToExchange,
};
use veil_protocol::{PublicKey, TicketHash};

use crate::book::Book;
use crate::order::Order;
use crate::term::Pending;
use crate::trader::DEADLINE_MARGIN;

/// The most of one trader's guards that are present at once. Each word from one visits them all.
const GUARDS_MAX: usize = 256;

impl Book {
    /// Takes a message of the signed-in `trader`. The caller has checked what it can
    /// see of an `Open`, and a request's signature. A message in another's name is dropped.
    pub fn receive(&mut self, trader: PublicKey, message: ToExchange) {
        let leading = self.term();
        match message {
            ToExchange::Request(signed) if signed.request.trader == trader => self.hear(signed),
            ToExchange::Open(open) if open.ticket().trader == trader && leading.is_some() => {
                self.open(open, true)
            }
            ToExchange::Set(set) if leading == Some(set.term) => {
                // Others may have traded past its price, so it must not come back as if it had stood.
                let id = RowId::of(&trader, set.id);
                if self.orders.get(&id).is_some_and(|order| order.is_late) {
                    self.end(id, Cause::Disconnected);
                }
                self.set(trader, set)
            }
            ToExchange::Extend { term, quotes } if leading == Some(term) => {
                quotes.iter().for_each(|extension| self.extend(trader, extension))
            }
            ToExchange::Present { guard, term, until } if leading == Some(term) => {
                self.note_presence(trader, guard, until)
            }
            ToExchange::Price(pair) if leading.is_some() => {
                self.notices.push((trader, FromExchange::Priced(pair)))
            }
            ToExchange::Look(id) if leading.is_some() => self.look(trader, id),
            _ => self.notices.push((trader, FromExchange::Leading(leading))),
        }
        self.run();
    }

    /// Takes a `Set` from the delegate of one of `trader`'s mandates. A mandate may be off the book
    /// for any time, so it is never late.
    pub fn receive_delegated(&mut self, trader: PublicKey, set: Set) {
        let Set { id, term, revision, .. } = set;
        let row = RowId::of(&trader, id);
        let last_total = match self.orders.get(&row) {
            Some(order) => (order.is_suspended && set.total > 0).then_some(order.logged.size),
            None => self.ended_quotes.filled(&row),
        };
        if let Some(filled) = last_total.filter(|_| self.term() == Some(term)) {
            let result = Err(OffBook::NoSuchQuote);
            let stated = FromExchange::Stated { id, term, revision, filled, result };
            return self.notices.push((trader, stated));
        }
        self.change(row, |order| order.is_late = false);
        self.receive(trader, ToExchange::Set(set));
    }

    /// Turns an `Open` away without matching it, as one whose signature there is no time to check.
    pub fn decline(&mut self, ticket: &Ticket, reason: Decline) {
        if matches!(reason, Decline::Overloaded { .. })
            && ticket.order.kind != Kind::ImmediateOrCancel
        {
            self.await_makers(ticket.order.market.pair());
        }
        self.send(Command::Decline { ticket: Box::new(*ticket), reason }, Pending::Nothing);
    }

    /// Takes a cancel or a sweep that the sequencers' leader shows before it logs it. Passing it
    /// back acknowledges it.
    pub fn show(&mut self, signed: Arc<SignedRequest>) {
        self.hear(signed);
        self.run();
    }

    /// Whether the request cancels an order that is here, and whose cancel has not been heard yet.
    /// Of a sweep's orders, it looks at only as many as a cancel can name.
    pub fn would_end_an_order(&self, request: &Request) -> bool {
        let is_standing = |id: &RowId| self.orders.get(id).is_some_and(|order| !order.is_cancelled);
        match &request.ask {
            Ask::Cancel(ids) => ids.iter().any(|id| is_standing(&RowId::of(&request.trader, *id))),
            Ask::Sweep(scope) => {
                let orders = self.orders_of(&request.trader, *scope).take(REQUEST_IDS_MAX);
                let mut swept =
                    orders.filter(|id| self.is_swept(id, request.as_of_beside(self.now)));
                swept.any(|id| is_standing(&id) && !self.unjudged.cover(&self.orders[&id].ticket))
            }
            Ask::Timer { .. }
            | Ask::Read(_)
            | Ask::List { .. }
            | Ask::Bar(_)
            | Ask::Abandon(_)
            | Ask::Resume(_) => false,
        }
    }

    /// The most orders that the book would visit for `message`, beside those that it names.
    pub fn visits(&self, key: &PublicKey, message: &ToExchange) -> usize {
        let trader = || self.traders.get(key);
        let visited = match message {
            ToExchange::Present { guard, .. } => {
                trader().filter(|trader| !trader.guards.contains_key(guard))
            }
            ToExchange::Request(signed) => trader().filter(|trader| match signed.request.ask {
                Ask::Sweep(_) => true,
                Ask::Timer { deadline, .. } => trader.is_timing_out || self.is_imminent(deadline),
                _ => false,
            }),
            _ => None,
        };
        let scope = match message {
            ToExchange::Request(signed) if let Ask::Sweep(scope) = signed.request.ask => scope,
            _ => None,
        };
        visited.map_or(0, |trader| trader.order_count(scope))
    }

    /// The log would fire such a timer before this member has followed it.
    fn is_imminent(&self, deadline: Option<Time>) -> bool {
        deadline.is_some_and(|deadline| deadline <= self.now + 2 * DEADLINE_MARGIN)
    }

    fn orders_of(&self, trader: &PublicKey, scope: Option<Pair>) -> impl Iterator<Item = RowId> {
        self.traders.get(trader).into_iter().flat_map(move |trader| trader.orders(scope))
    }

    fn is_swept(&self, id: &RowId, as_of: Time) -> bool {
        self.orders[id].ticket.as_of <= as_of
    }

    pub(crate) fn open(&mut self, open: SentOpen, may_defer: bool) {
        let (ticket, ticket_hash, fills_max) =
            (*open.ticket(), open.ticket_hash(), open.fills_max());
        let id = ticket.row_id();
        match self.orders.get(&id).filter(|known| !known.is_confirmed()) {
            // Its answer is on its way.
            Some(known) if known.ticket_hash == ticket_hash => return,
            // A fill names only an id, so it could go to whichever of the two tickets opens.
            Some(_) => return self.decline(&ticket, Decline::Contested),
            None => self.change(id, |order| order.is_announced = false),
        }
        let mut order = match self.admit(ticket, ticket_hash, fills_max) {
            Ok(order) => order,
            Err(reason) => return self.decline(&ticket, reason),
        };
        if self.orders.contains_key(&id) {
            self.send(Command::Open(open), Pending::Open { order: None, replaces: None });
            return;
        }
        let replaces = ticket.replaces.map(|old| RowId::of(&ticket.trader, old));
        let replaces = replaces.filter(|old| self.orders.contains_key(old));
        if let Some(old) = replaces {
            if let Some(reason) = self.reason_to_keep(&self.orders[&old], &order) {
                return self.decline(&ticket, reason);
            }
            if may_defer && self.may_meet_unconfirmed(&self.orders[&old], &order) {
                return self.defer(open);
            }
            if !may_defer {
                // The caller had no order to attach its token to.
                order.token = self.orders[&old].token.clone();
            }
            order.inherited = self.hand_over(old, &order);
        }
        self.send(Command::Open(open), Pending::Open { order: Some((id, ticket_hash)), replaces });
        self.note_arrival(&order);
        self.add(order);
    }

    fn admit(&self, ticket: Ticket, hash: TicketHash, fills_max: u32) -> Result<Order, Decline> {
        let order =
            Order::new(ticket, hash, fills_max).map_err(|flaw| Decline::Bad(flaw.into()))?;
        let rules = self.rules(order.pair()).ok_or(Decline::NoSuchMarket)?;
        let is_gone = |old| !self.orders.contains_key(&RowId::of(&ticket.trader, old));
        match self.check_ticket(&ticket, &rules) {
            // It has only what its order had left as that ended.
            Err(_) if ticket.replaces.is_some_and(is_gone) => {
                return Err(Decline::NothingToReplace);
            }
            checked => checked?,
        }
        let in_flight = self.leadership.as_ref().map_or(0, |led| led.opens_in_flight);
        let must_trade_now = order.is_immediate() && ticket.stop.is_none();
        if ticket.exchange != self.exchange {
            Err(Decline::OtherExchange)
        } else if self.term().is_some_and(|term| term.era != ticket.era) {
            Err(Decline::OtherEra)
        } else if ticket.open_by < self.now || ticket.deadline <= self.now {
            Err(Decline::Late)
        } else if self.heard.covers(&order.id, &ticket) {
            Err(Decline::Cancelled)
        } else if !self.is_guard_present(&order) {
            Err(Decline::Disconnected)
        } else if let Some(refusal) = self.credit.refusal.clone().filter(|_| must_trade_now) {
            Err(Decline::Unavailable(refusal))
        } else if in_flight >= self.credit.opens {
            Err(OVERLOADED)
        } else {
            Ok(order)
        }
    }

    fn note_presence(&mut self, key: PublicKey, guard: GuardId, until: Time) {
        let until = until.min(self.now + GUARD_LIFETIME);
        let guards = &mut self.traders.entry(key).or_default().guards;
        if guards.len() >= GUARDS_MAX && !guards.contains_key(&guard) {
            return;
        }
        if guards.insert(guard, until).is_none() {
            // A maker has thousands of quotes, which each wait for a `Set` anyway.
            let is_stated = |id: &RowId| !self.orders[id].is_unstated_quote();
            self.marked.extend(Vec::from_iter(self.orders_of(&key, None).filter(is_stated)));
        }
        self.review_trader(key);
    }

    /// Every member heeds a cancel at once. The leader also passes each request on.
    pub(crate) fn hear(&mut self, signed: Arc<SignedRequest>) {
        let request = &signed.request;
        let (trader, mut held) = (request.trader, None);
        let pending = match &request.ask {
            Ask::Cancel(ids) if ids.len() <= REQUEST_IDS_MAX => {
                let ids = ids.iter().map(|id| RowId::of(&trader, *id));
                Pending::Closing(ids.filter(|id| self.hear_cancel(*id)).collect())
            }
            Ask::Sweep(scope) => {
                let added = request.sweep_id().and_then(|_| self.unjudged.add(&signed, *scope));
                held = added.map(|held| held.command(self.now));
                if held.is_some() {
                    self.mark_trader(&trader, *scope);
                } else {
                    self.cancel_swept(trader, *scope, request.as_of_beside(self.now));
                }
                Pending::Pause(trader, *scope)
            }
            Ask::Timer { deadline, .. } if self.is_imminent(*deadline) => {
                Pending::Pause(trader, None)
            }
            _ => Pending::Nothing,
        };
        if self.leadership.is_none() {
            return;
        }
        match &pending {
            Pending::Closing(ids) => {
                ids.iter().for_each(|id| self.change(*id, |order| order.closings += 1))
            }
            Pending::Pause(_, scope) => {
                self.traders.entry(trader).or_default().pauses.push(*scope);
                self.mark_trader(&trader, *scope);
            }
            _ => {}
        }
        self.send(held.unwrap_or(Command::Request(signed)), pending);
    }

    pub(crate) fn cancel_swept(&mut self, trader: PublicKey, scope: Option<Pair>, as_of: Time) {
        if self.heard.has_room() {
            self.heard.sweep(trader, scope, as_of, self.now);
        }
        let swept = self.orders_of(&trader, scope).filter(|id| self.is_swept(id, as_of));
        for id in Vec::from_iter(swept) {
            self.hear_cancel(id);
        }
    }

    /// Returns whether the order is here.
    fn hear_cancel(&mut self, id: RowId) -> bool {
        let is_confirmed = self.orders.get(&id).map(|order| order.is_confirmed());
        if is_confirmed.map_or(self.heard.has_room(), |is_confirmed| !is_confirmed) {
            self.heard.cancel(id, self.now);
        }
        self.change(id, Order::cancel);
        is_confirmed.is_some()
    }
}
