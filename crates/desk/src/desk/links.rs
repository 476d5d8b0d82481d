//! What exchanges say, which of their members leads, and cancel on disconnect.

use std::time::Duration;

use rand::RngExt;
use veil_market::{
    ExchangeId, FromExchange, GUARD_LIFETIME, GuardId, OrderFill, OrderId, Term, Time, ToExchange,
};
use veil_protocol::{PublicKey, Receipt};

use super::following::News;
use super::state::{Desk, Stopped};
use crate::early_fills::Pushed;
use crate::io::Stream;
use crate::order::Order;
use crate::pace::{Chase, Lateness, Pace};

/// A guard outlasts three lost renewals.
const GUARD_RENEWAL: Duration = Duration::from_secs(1);

impl Desk {
    /// The host may have found the `signer` of the message.
    pub(super) fn hear(
        &mut self,
        stream: Stream,
        message: FromExchange,
        signer: Option<PublicKey>,
    ) {
        match message {
            FromExchange::Leading(Some(term)) => self.follow_leader(stream, term),
            FromExchange::Leading(None) => self.lose(stream),
            FromExchange::Clock(stamp) => {
                self.take_stamp(&stamp, signer);
            }
            FromExchange::Answer(answer) => self.take_answer(*answer, signer),
            FromExchange::Fill(fill, receipt) => self.take_fill(&fill, &receipt, signer),
            FromExchange::Moved(action, receipt) => {
                self.follow_receipted(&action, &receipt, News::Pushed);
            }
            FromExchange::Rested { id, fills } => {
                if let Some(order) = self.orders.stir_by_log_id(id) {
                    order.work.rested = Some((id, fills));
                    order.work.rumoured_fills = order.work.rumoured_fills.max(fills);
                }
            }
            FromExchange::Stated { id, term, revision, filled, result } => {
                self.take_stated(id, term, revision, filled, result);
            }
            FromExchange::Rationed(is_rationed) => {
                let until = if is_rationed { Duration::MAX } else { self.now };
                if let Some(link) = self.link_led_by(stream) {
                    link.rationed_until = until;
                }
            }
            FromExchange::Priced(pair) => self.take_priced(stream, pair),
            FromExchange::Seen(id, setting) => self.take_sight(stream.exchange, id, setting),
            FromExchange::Prices(pair, prices) => {
                let link = self.links.entry(stream.exchange).or_default();
                if link.leader.is_none_or(|leader| leader == stream.member) {
                    link.prices.show(pair, prices, self.now);
                }
            }
        }
    }

    pub(super) fn lose(&mut self, Stream { exchange, member }: Stream) {
        let Some(link) = self.links.get_mut(&exchange).filter(|link| link.leader == Some(member))
        else {
            return;
        };
        link.leader = None;
        link.prices.lose_leader();
        self.speak_again(exchange);
    }

    pub(super) fn lateness_of(&self, exchange: ExchangeId) -> Lateness {
        self.links.get(&exchange).map(|link| link.lateness).unwrap_or_default()
    }

    pub(super) fn set_guard(&mut self, is_on: bool) {
        if is_on {
            let (guard, _) =
                *self.guard.get_or_insert_with(|| (GuardId(self.rng.random()), self.now));
            self.cover_orders(Some(guard));
        } else if let Some(guard) = self.cover.take() {
            self.guard = None;
            for exchange in self.chain.exchanges.clone() {
                self.present(exchange, guard, Time(0));
            }
            self.stop(Stopped::All, None, self.now);
            self.links.values_mut().for_each(|link| link.guarded = None);
            self.disconnect(None);
        }
    }

    pub(super) fn cover_orders(&mut self, guard: Option<GuardId>) {
        if std::mem::replace(&mut self.cover, guard) != guard {
            for id in self.own_orders() {
                self.orders.stir(id).expect("it was just listed").wanted.guard = guard;
            }
        }
    }

    /// Cancels the guarded orders at one exchange, or at all.
    fn disconnect(&mut self, exchange: Option<ExchangeId>) {
        for id in self.own_orders() {
            let order = self.orders.stir(id).expect("it was just listed");
            if !order.is_cancelled
                && exchange.is_none_or(|exchange| exchange == order.wanted.exchange)
            {
                order.is_cancelled = true;
                order.work.is_disconnected = true;
            }
        }
    }

    fn own_orders(&self) -> Vec<OrderId> {
        let own = self.orders.iter().filter(|order| order.work.is_own && !order.work.is_visit);
        own.map(|order| order.id).collect()
    }

    /// Whether each order from before cancel on disconnect was turned on has been signed anew under it.
    pub fn is_guarded(&self) -> bool {
        !self.orders.iter().any(Order::may_escape_guard)
    }

    pub(super) fn keep_guard(&mut self) {
        let Some((guard, _)) = self.guard.filter(|(_, due)| *due <= self.now) else { return };
        // Nothing is signed without the clock, so nothing needs the guard before that is known.
        if self.clock.moment().is_none() {
            return;
        }
        self.guard = Some((guard, self.now + GUARD_RENEWAL));
        for exchange in self.chain.exchanges.clone() {
            let link = self.links.entry(exchange).or_default();
            // A new leader cannot know that the guard has lapsed while there was none.
            let has_lapsed =
                link.guarded.take_if(|last| *last + GUARD_LIFETIME <= self.now).is_some();
            if link.leader.is_some() {
                link.guarded = Some(self.now);
            }
            if has_lapsed && self.cover.is_some() {
                self.disconnect(Some(exchange));
            }
            self.present(exchange, guard, self.clock.at(self.now + GUARD_LIFETIME));
        }
    }

    fn present(&mut self, exchange: ExchangeId, guard: GuardId, until: Time) {
        if let Some((_, term)) = self.leader(exchange) {
            self.tell_leader(exchange, ToExchange::Present { guard, term, until });
        }
    }

    pub(super) fn follow_leader(&mut self, stream: Stream, term: Term) {
        if self.clock.has_lost(term.era) {
            return;
        }
        self.see_term(term);
        let era = self.clock.moment().map(|moment| moment.era);
        let link = self.links.entry(stream.exchange).or_default();
        let is_over = |known: Term| known.era != term.era && Some(term.era) == era;
        let is_latest = link.term.is_none_or(|known| known <= term || is_over(known));
        link.passed_over = (!is_latest).then_some((stream, term));
        if !is_latest || (link.term, link.leader) == (Some(term), Some(stream.member)) {
            return;
        }
        if link.leader.is_some_and(|leader| leader != stream.member) {
            link.prices.lose_leader();
        }
        if link.term.replace(term) != Some(term) {
            link.rationed_until = link.rationed_until.min(self.now);
            link.inquiries.clear();
        }
        link.leader = Some(stream.member);
        link.since = self.now;
        link.lateness = Lateness::default();
        link.prices.find_leader(self.now);
        self.guard = self.guard.map(|(guard, _)| (guard, self.now));
        self.errands.values_mut().for_each(|errand| errand.pace = Pace::default());
        self.search.lookups.values_mut().for_each(|lookup| lookup.pace = Pace::default());
        // News may have gone unheard meanwhile.
        self.search.is_wanted = true;
        self.search.not_before = self.now;
        self.speak_again(stream.exchange);
    }

    /// A new stream or term has heard nothing, and a lost one vouches for nothing.
    fn speak_again(&mut self, exchange: ExchangeId) {
        let concerned = self.orders.iter().filter(|order| order.wanted.exchange == exchange);
        let unsettled = concerned.filter(|order| {
            order.work.is_own || order.is_given_up() || order.work.sight.awaited_until.is_some()
        });
        for id in Vec::from_iter(unsettled.map(|order| order.id)) {
            let order = self.orders.stir(id).expect("it was just listed");
            for chase in [Chase::Open, Chase::Cancel, Chase::Set] {
                order.work.chases.restart(chase);
            }
            if let Some(quote) = &mut order.work.quote {
                quote.lose_leader(order.traded.filled(order.wanted.order.side));
            }
        }
    }

    fn take_fill(&mut self, fill: &OrderFill, receipt: &Receipt, signer: Option<PublicKey>) {
        if self.follow_fill(fill, receipt, signer) {
            return;
        }
        // It is a repeat, or an earlier leg has been missed.
        match self.orders.stir_by_log_id(fill.id) {
            Some(order) if order.log_id() == fill.id => {
                order.work.rumoured_fills = order.work.rumoured_fills.max(fill.after.fills);
                if fill.after.fills > order.row_fills() {
                    let pushed = Pushed { fill: fill.clone(), receipt: receipt.clone(), signer };
                    self.search.early_fills.keep(pushed);
                }
            }
            Some(_) => {}
            None => self.search.is_wanted |= self.journal.past(fill.id).is_none(),
        }
    }
}
