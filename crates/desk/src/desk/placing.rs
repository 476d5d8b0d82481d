//! Decides a call that places an order: its id, price, exchange and times, and whether it fits.

use std::time::Duration;

use veil_market::{
    BadTicket, Cause, Era, ExchangeId, Kind, LimitOrder, Moment, OrderId, Pair, Rate, Side,
    TICKET_LIFETIME, Ticket, Time,
};
use veil_protocol::{Asset, Slot};

use super::calls::patience_of;
use super::signing::FILLS_USUAL;
use super::slippage::{best, slipped};
use super::state::{Desk, Stopped};
use crate::call::{
    Balance, Call, FILLS_MAX, Failure, Limit, Origin, Outcome, Placement, Status, Wish,
};
use crate::io::can_show;
use crate::names::{Tag, order_id};
use crate::order::{Awaits, Caller, Order, Replacing, give_and_get, plain_ticket};
use crate::permit::Forbidden;
use crate::planner::Need;

/// How long the signature of an immediate order stays good.
const IMMEDIATE_LIFETIME: Duration = Duration::from_mins(2);
/// An exchange stops matching an order this long before its deadline.
const MATCHING_MARGIN: Duration = Duration::from_millis(100);

impl Desk {
    /// The moment as of which a call can be decided now, if one can.
    pub(super) fn moment_to_decide(&mut self) -> Option<Moment> {
        let moment = self.clock.fresh_moment(self.now);
        if moment.is_none() {
            self.ask_for_clock();
        }
        moment
    }

    pub(super) fn takes_orders(&self) -> bool {
        self.chain.charter.version().has_pins()
    }

    pub(super) fn can_show(&self) -> bool {
        can_show(&self.chain.charter)
    }

    /// Returns `false` if the call has to wait.
    pub(super) fn place(&mut self, call: &Call) -> bool {
        let id = order_id(&self.seed, self.chain_id(), &call.request_id);
        let tag = self.tag_of(call);
        let caller = Caller { call: call.id, part: 0, awaits: Awaits::Placed(tag) };
        if let Some(order) = self.orders.stir(id) {
            if order.request_tag.is_some_and(|first| first != tag) {
                self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
            } else {
                order.work.callers.push(caller);
                self.pending(call.id).is_repeat = true;
            }
        } else if let Some(past) = self.journal.past(id) {
            let is_same = past.request_tag.is_none_or(|first| first == tag);
            let outcome = past.outcome();
            self.pending(call.id).is_repeat = is_same;
            self.finish(
                call.id,
                if is_same { outcome } else { Outcome::Failed(Failure::OtherTerms) },
            );
        } else if !self.takes_orders() {
            self.finish(call.id, Outcome::Failed(Failure::OldRules));
        } else if matches!(call.wish, Wish::Place(place) if place.show.is_some())
            && !self.can_show()
        {
            self.finish(call.id, Outcome::Failed(Failure::CannotShow));
        } else {
            match self.new_order(call, id) {
                None => return false,
                Some(Err(failure)) => self.finish(call.id, Outcome::Failed(failure)),
                Some(Ok(mut order)) => {
                    order.wanted.request_tag = tag;
                    order.request_tag = Some(tag);
                    order.request_id = Some(call.request_id.clone());
                    order.work.callers.push(caller);
                    self.admit(order);
                }
            }
        }
        true
    }

    /// An order that cannot be placed from here is still made, with its failure, if another folder
    /// could have placed it. It fails only once the log has said that none has.
    fn new_order(&mut self, call: &Call, id: OrderId) -> Option<Result<Order, Failure>> {
        let market =
            if let Wish::Place(place) = call.wish { Some(place.market.pair()) } else { None };
        let is_ahead = self.search.is_starting()
            && matches!(call.wish, Wish::Place(place) if call.is_new && !place.sells_all);
        let moment = self.moment_to_decide().filter(|_| !self.is_sweeping(market))?;
        // A break may have lost the id of an order that has traded, which only its fills then show.
        if !self.search.has_searched_this_era() && !is_ahead {
            return None;
        }
        let misdated = self.check_date(call, moment.era)?.err();
        let date = self.date_of(call, moment.era)?;
        let mut order = match call.wish {
            Wish::Place(place) => match self.order_to_place(id, &place, call)? {
                Ok(order) => order,
                Err(failure) => return Some(Err(failure)),
            },
            Wish::Replace { order, price, size } => self.order_to_replace(id, order, price, size),
            _ => unreachable!("only these calls place an order"),
        };
        self.take_on(&mut order, call, moment.era, date);
        let stopped = self.check_switches(call, Stopped::All, order.wanted.order.market).err();
        order.work.failure = misdated.or(stopped).or(order.work.failure);
        if let Wish::Place(place) = call.wish
            && place.is_immediate()
        {
            let lifetime = Duration::from_millis(place.lifetime_ms).min(TICKET_LIFETIME);
            let span = patience_of(call).min(lifetime + MATCHING_MARGIN);
            order.wanted.deadline = self.clock.at(call.arrived + span);
        }
        let (found, _) = self.journal.found(Tag::of(id));
        if found.fills > 0 && matches!(call.wish, Wish::Place(place) if place.sells_all) {
            order.wanted.order.size = found.filled(Side::Sell);
        }
        let terms = order.wanted.order;
        let (give, get) = give_and_get(&terms, terms.size);
        let is_like = (found.gave.asset, found.got.asset) == (give.asset, get.asset)
            && found.filled(terms.side) <= terms.size;
        if found.fills > 0 && order.is_described && !is_like {
            return Some(Err(Failure::OtherTerms));
        }
        if order.work.failure.is_some() || found.fills > 0 {
            // A refusal would use the request id up. A market order that fails has no price to check.
            let forbidden = self.check_permit(call.id, &terms).err();
            let forbidden = forbidden.filter(|why| *why != Forbidden::Price || !order.is_at_market);
            if let Some(why) = forbidden.filter(|_| order.is_described && found.fills == 0) {
                return Some(Err(why.into()));
            }
            order.work.failure.get_or_insert(Failure::Deadline);
            return Some(Ok(order));
        }
        if let Err(bad) = order.wanted.check() {
            return Some(Err(if let BadTicket::Flawed(flaw) = bad {
                flaw.into()
            } else {
                Failure::Contradictory
            }));
        }
        let prices = self.prices(terms.market, Some(order.wanted.exchange));
        // Only the prices tell whether it must hold fees. If it crosses without them and its exchange
        // then fails, it is ended after its call has been answered.
        let can_wait = self.now < call.arrived + patience_of(call) / 4;
        if terms.kind == Kind::GoodTillTime && prices.is_none() && can_wait {
            return None;
        }
        let shown = prices.and_then(|prices| best(prices, terms.side));
        let crosses = shown.is_some_and(|price| terms.improved_to(price).is_some());
        order.work.pays = terms.kind != Kind::PostOnly
            && (crosses || order.is_immediate() || order.awaits_stop());
        let fees =
            if order.work.pays && get.asset != Asset::FEE { self.fee_of_fill(&order) } else { 0 };
        let freed = order.work.replacing.map_or(0, |old| self.committed_by(old.order, give.asset));
        order.work.failure = self.shortfall(&Need { funds: give, fees, room: None }, freed);
        if order.work.failure.is_some() && (is_ahead || self.may_have_been_paid(call.id)) {
            return None;
        }
        if let Err(why) = self.permit_order(call.id, &mut order) {
            // Another folder counts its own volume, and an earlier run saw other prices.
            let may_differ =
                why == Forbidden::Volume || (why == Forbidden::Price && order.is_at_market);
            if call.is_new || !may_differ {
                return Some(Err(why.into()));
            }
            order.work.failure = Some(why.into());
        }
        Some(Ok(order))
    }

    /// Gives the order the times of its call, and makes it this start's.
    pub(super) fn take_on(&mut self, order: &mut Order, call: &Call, era: Era, date: Time) {
        // The last quarter is for learning the outcome.
        let gives_up = call.arrived + patience_of(call) * 3 / 4;
        // Any device's sweep must stop the calls that came before it, and only those.
        let Ticket { exchange, order: LimitOrder { market, .. }, .. } = order.wanted;
        let as_of = self.past_own_sweeps(call, date, market.pair(), exchange);
        order.placed.get_or_insert(as_of);
        let wanted = &mut order.wanted;
        // A break may have lost a sweep or a cancel that came after the call.
        wanted.era = self.clock.past_era_at(call.given()).unwrap_or(era);
        wanted.as_of = as_of;
        wanted.open_by = self
            .clock
            .at(gives_up)
            .min(date + gives_up.saturating_sub(call.given()).min(TICKET_LIFETIME));
        wanted.guard =
            self.cover.filter(|_| matches!(call.origin, Origin::Here | Origin::Queued { .. }));
        let work = &mut order.work;
        work.is_visit = matches!(call.origin, Origin::Elsewhere { .. });
        work.is_own = true;
        work.is_first_call = call.is_new || matches!(call.wish, Wish::Quotes(_));
        work.crowd = self.calls.pending.len();
        work.arrived = call.arrived;
        work.gives_up = gives_up;
    }

    /// Why `need` does not fit what is available, and the `freed` funds of an order that it replaces.
    pub(super) fn shortfall(&self, need: &Need, freed: u64) -> Option<Failure> {
        let Slot { asset, amount } = need.funds;
        if self.available(asset) + u128::from(freed) < amount.into() {
            let is_held = self.balance(asset).total >= amount.into();
            return Some(if is_held { Failure::FundsHeld } else { Failure::NoFunds });
        }
        let freed = if asset == Asset::FEE { freed } else { 0 };
        let fees = need.of(Asset::FEE).into();
        (self.available(Asset::FEE) + u128::from(freed) < fees).then(|| {
            let is_held = self.balance(Asset::FEE).total >= fees;
            if is_held { Failure::FeesHeld } else { Failure::NoFees }
        })
    }

    pub(super) fn route(
        &self,
        market: Pair,
        named: Option<ExchangeId>,
    ) -> Result<ExchangeId, Failure> {
        let exchange = named.or_else(|| self.chain.directory.home(market));
        exchange
            .filter(|exchange| self.chain.exchanges.contains(exchange))
            .ok_or(Failure::NoExchange)
    }

    /// `None` if it waits for its exchange's prices.
    fn order_to_place(
        &mut self,
        id: OrderId,
        place: &Placement,
        call: &Call,
    ) -> Option<Result<Order, Failure>> {
        let Placement { market, side, kind, stop, .. } = *place;
        if place.fills.is_some_and(|fills| !(1..=FILLS_MAX).contains(&fills)) {
            return Some(Err(Failure::BadFills));
        }
        if place.sells_all && self.may_have_been_paid(call.id) {
            return None;
        }
        let all = place.sells_all.then(|| self.all_to_sell(place));
        let size = all.map_or(place.size, |all| all.max(1));
        let exchange = match self.route(market.pair(), place.exchange) {
            Ok(exchange) => exchange,
            Err(failure) => return Some(Err(failure)),
        };
        let price = match place.limit {
            Limit::Price(price) | Limit::Delegated(price) => Ok(price),
            Limit::Slippage(_) if !place.is_immediate() => {
                return Some(Err(Failure::Contradictory));
            }
            Limit::Slippage(millionths) => self
                .price_at_arrival(call, exchange, market, side)?
                .and_then(|shown| slipped(shown, side, size, millionths)),
        };

        let lifetime = if place.is_immediate() {
            IMMEDIATE_LIFETIME
        } else {
            Duration::from_millis(place.lifetime_ms)
        };
        let stand_in = Rate::new(1, 1).expect("one is a price");
        let terms = LimitOrder {
            market,
            side,
            size,
            price: *price.as_ref().unwrap_or(&stand_in),
            kind,
            expiry: self.expiry(lifetime),
        };
        let is_mandate = matches!(place.limit, Limit::Delegated(_));
        let mut order = Order::new(Ticket {
            exchange,
            show: place.show,
            is_quote: is_mandate,
            may_self_trade: is_mandate,
            is_fill_or_kill: place.is_fill_or_kill,
            stop,
            deadline: self.clock.at(call.arrived) + lifetime,
            ..plain_ticket(self.trader.public(), id, terms)
        });
        let nothing_to_sell = (all == Some(0)).then(|| {
            let Balance { total, available, .. } = self.balance(market.base);
            if total > available { Failure::FundsHeld } else { Failure::NoFunds }
        });
        let shows_too_much =
            place.show.filter(|show| show.get() > size).map(|_| Failure::ShowsTooMuch);
        order.work.failure = nothing_to_sell.or(shows_too_much).or(price.err());
        order.fills_max = place.fills.map(u32::from);
        order.is_at_market = matches!(place.limit, Limit::Slippage(_));
        Some(Ok(order))
    }

    /// A sale of FEE leaves enough of it to gather the notes, and to pay for its fills.
    fn all_to_sell(&self, place: &Placement) -> u64 {
        let asset = place.market.base;
        let actions = self.notes.len() as u64 + 1 + place.fills.map_or(FILLS_USUAL, u64::from);
        let kept = if asset == Asset::FEE { actions * self.fee() } else { 0 };
        let all = self.available(asset).saturating_sub(kept.into()).try_into().unwrap_or(u64::MAX);
        let rules = self.chain.rules.iter().find(|rules| rules.market == place.market);
        rules.map_or(all, |rules| rules.in_lots(place.market, all))
    }

    /// The order that an earlier run of the call would have placed. The log soon forgets its terms.
    fn replacement_of_ended(
        &self,
        id: OrderId,
        old: OrderId,
        price: Option<Rate>,
        size: Option<u64>,
    ) -> Option<Order> {
        let old = self.journal.past(old)?.summary;
        let was_replaced = matches!(old.status, Status::Ended(None | Some(Cause::Replaced)));
        // Sequencers that have lost the replacement have ended the old order in another way.
        let has_traded = self.journal.found(Tag::of(id)).0.fills > 0;
        let (exchange, was) = old.terms.filter(|_| was_replaced || has_traded)?;
        let terms = LimitOrder {
            price: price.unwrap_or(was.price),
            size: size.unwrap_or(was.size.saturating_sub(old.traded.filled(was.side))),
            ..was
        };
        Some(Order::new(Ticket {
            exchange,
            show: old.show,
            ..plain_ticket(self.trader.public(), id, terms)
        }))
    }

    fn order_to_replace(
        &self,
        id: OrderId,
        old: OrderId,
        price: Option<Rate>,
        size: Option<u64>,
    ) -> Order {
        // Its last fill comes before its end.
        let is_replaceable = |old: &&Order| {
            !old.wanted.is_quote && !old.is_immediate() && old.is_described && old.has_rest()
        };
        let Some(old) = self.orders.get(old).filter(is_replaceable) else {
            let mut order = self
                .replacement_of_ended(id, old, price, size)
                .unwrap_or_else(|| Order::undescribed(self.trader.public(), id));
            let is_quote = self.orders.get(old).is_some_and(|old| old.wanted.is_quote);
            order.work.failure =
                Some(if is_quote { Failure::ReplacesQuote } else { Failure::NothingToReplace });
            return order;
        };
        let was = old.wanted;
        let terms = LimitOrder {
            price: price.unwrap_or(was.order.price),
            size: size.unwrap_or(old.left()),
            ..was.order
        };
        let mut order = Order::new(Ticket {
            exchange: was.exchange,
            // A size that followed what is left would give the fills away.
            show: was.show,
            is_fill_or_kill: was.is_fill_or_kill,
            stop: was.stop,
            deadline: was.deadline,
            ..plain_ticket(self.trader.public(), id, terms)
        });
        order.inherit(old.bequest());
        order.work.replacing = Some(Replacing { order: old.id, keeps_size: size.is_none() });
        order
    }
}
