//! What one taker would get from the listed orders. Planning changes nothing.

use veil_market::{
    Cause, Kind, MAKER, MATCH_FILLS_MAX, MakerFill, Meeting, Offer, RowId, Rules, TAKER,
};
use veil_protocol::{Fee, Price};

use crate::book::Book;
use crate::order::{Order, Usage};
use crate::queue::{Listing, Stage, Weight};

/// Rounding may cost a quote at most one part in this many of a fill, as it may any order's total.
const ROUNDING_PARTS: u128 = 10_000;

/// What a plan takes the unjudged `Open`s to have done. Any mix of verdicts lies between the first
/// two, so a plan that is the same under both is the same under all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum View {
    AllOpen,
    NoneOpen,
    /// For a confirmed taker. The orders that are still unconfirmed came after it, so it meets none
    /// of them. But an order that one of them replaces may have ended already, so it waits to hear.
    Confirmed,
}

pub struct Plan {
    /// Each with what it uses of its maker.
    pub fills: Vec<(MakerFill, Usage)>,
    pub taker_usage: Usage,
    /// The makers whose remainders no whole amounts fit, or that do not cover the taker's fee.
    pub dropped: Vec<(RowId, Cause)>,
    pub end: End,
    /// Whether the taker, or a maker that it reaches, has fills in flight with an unconfirmed taker.
    meets_speculation: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// The taker has no more to trade.
    UsedUp,
    /// No more orders are within its price.
    Unmatched,
    /// It must end for this cause, on meeting this order.
    Stopped(Cause, RowId),
    /// One command holds no more fills.
    Cut,
    /// It has reached the price of this order, which is briefly away or is being replaced.
    Awaits(RowId),
}

impl Plan {
    fn whole_or_none(mut self, taker: &Order) -> Self {
        if self.taker_usage.size < taker.ticket.order.size {
            self.dropped.retain(|(id, _)| self.fills.iter().all(|(fill, _)| fill.maker != *id));
            self.end = match self.end {
                End::Awaits(_) => self.end,
                // A killed order costs nothing, so its cause must not show how far it got.
                _ if !self.fills.is_empty() => End::Unmatched,
                End::UsedUp | End::Cut => End::Unmatched,
                // All of it is left, and `Dust` would say that it is filled.
                End::Stopped(Cause::Dust, maker) => End::Stopped(Cause::Indivisible, maker),
                end => end,
            };
            self.fills.clear();
            self.taker_usage = Usage::default();
        }
        self
    }

    fn agrees(&self, other: &Self) -> bool {
        self.fills == other.fills && self.dropped == other.dropped && self.end == other.end
    }
}

impl View {
    /// What `maker` has used, or `None` if it is not there.
    fn usage_of(self, maker: &Order) -> Option<Usage> {
        let is_there = match self {
            Self::AllOpen => maker.replacements == 0,
            Self::NoneOpen => maker.is_confirmed(),
            Self::Confirmed => maker.is_firm(),
        };
        let speculated = if self == Self::NoneOpen { Usage::default() } else { maker.speculated };
        is_there.then(|| maker.committed() + speculated)
    }
}

impl Book {
    /// The taker's plan, if no verdict that is still to come can change it.
    pub(crate) fn certain_plan(&self, taker: &Order) -> Option<Plan> {
        let waits = (taker.ticket.order.kind != Kind::PostOnly || self.is_before_roll())
            && self.hindrance(taker.pair()).is_none()
            && !self.is_hurried(taker);
        let walk = |view| self.walk(taker, view, waits);
        let plan = match taker.unconfirmed {
            // Only an order that enters again can find a match ahead of it that may be false.
            None => Some(walk(View::Confirmed)).filter(|plan| !plan.meets_speculation),
            // Only one match of a false taker can be undone.
            Some(state) if state.matched_by.is_some() => None,
            // An order that may be false must not end another, or give one up.
            Some(_) => Some(walk(View::AllOpen)).filter(|plan| {
                let is_alone = plan.dropped.is_empty() && !matches!(plan.end, End::Awaits(_));
                is_alone && plan.agrees(&walk(View::NoneOpen))
            }),
        };
        // This comes last, as an order that both views kill may fill under a mix of verdicts.
        plan.map(|plan| if taker.ticket.is_fill_or_kill { plan.whole_or_none(taker) } else { plan })
    }

    /// Why an arriving order would end at once with no fill. One that holds no fees is also turned
    /// away by a price that is about to return, as its desk can then sign it with some.
    pub(crate) fn reason_to_turn_away(&self, order: &Order) -> Option<Cause> {
        let enters = order.has_price() && order.awaits_stop().is_none();
        let plan = (enters && self.queues.contains_key(&order.pair()))
            .then(|| self.walk(order, View::AllOpen, order.lacks_only_fees()))?;
        match plan.end {
            _ if !plan.fills.is_empty() => None,
            End::Stopped(cause, _) => Some(cause),
            End::Awaits(_) => Some(Cause::WouldTake),
            End::Unmatched | End::UsedUp | End::Cut => None,
        }
    }

    /// Whether the replacement of `old` would end on meeting an order that is still in line. Its desk
    /// tries again once that has been served. One that could meet `old` too waits for the replacement.
    pub(crate) fn may_meet_waiting(&self, new: &Order, old: &Order) -> bool {
        let enters = new.has_price() && new.awaits_stop().is_none();
        let Some(queue) = self.queues.get(&new.pair()).filter(|_| enters) else { return false };
        queue.waiting.values().map(|id| &self.orders[id]).any(|other| {
            let is_own = other.ticket.trader == new.ticket.trader && !new.ticket.may_self_trade;
            let crosses = |order: &Order| order.listing().crosses(&other.listing());
            (is_own || new.ticket.order.kind == Kind::PostOnly || new.lacks_only_fees())
                && !other.is_immediate()
                && other.side() != new.side()
                && crosses(new)
                && !crosses(old)
        })
    }

    /// The best absent price that `taker` would trade with. Two absent orders that both wait to enter
    /// must not wait for each other.
    fn awaited_by(&self, taker: &Order) -> Option<&Listing> {
        let listing = taker.listing();
        let is_entering = |id| {
            let waits = |order: &Order| matches!(order.stage, Stage::Waiting(_));
            self.absences.contains_key(&id)
                && self.orders.get(&id).is_some_and(|order| waits(order))
        };
        self.absent(taker.pair(), 1 - taker.side(), Weight::Awaited)
            .take_while(|absent| listing.crosses(absent))
            .find(|absent| !(is_entering(taker.id) && is_entering(absent.id)))
    }

    /// If the taker `waits`, its plan ends at the first order that is briefly away.
    fn walk(&self, taker: &Order, view: View, waits: bool) -> Plan {
        let awaited = self.awaited_by(taker).filter(|_| waits);
        let queue = &self.queues[&taker.pair()];
        let listing = taker.listing();
        let mut plan = Plan {
            fills: Vec::new(),
            taker_usage: Usage::default(),
            dropped: Vec::new(),
            end: awaited.map_or(End::Unmatched, |absent| End::Awaits(absent.id)),
            meets_speculation: taker.speculated.fills > 0,
        };
        for listed in
            queue.listed[1 - taker.side()].iter().take_while(|other| listing.crosses(other))
        {
            let maker = &self.orders[&listed.id];
            // An order with no fees ends at any maker, and is signed again the sooner.
            if awaited.is_some_and(|absent| absent < listed)
                && taker.ticket.max_fee >= self.chain.fee
            {
                break;
            }
            let is_being_replaced =
                view == View::Confirmed && maker.is_confirmed() && !maker.is_firm();
            if waits && (is_being_replaced || maker.held_until > self.now) {
                plan.end = End::Awaits(maker.id);
                break;
            }
            let Some(maker_used) = view.usage_of(maker) else { continue };
            plan.meets_speculation |= maker.speculated.fills > 0;
            if let Some(end) = self.meet(&mut plan, taker, maker, maker_used, &queue.rules) {
                plan.end = end;
                break;
            }
        }
        plan
    }

    /// Adds the fills with one maker. Returns the plan's end, unless the maker runs out first. No
    /// maker is ever passed over, so the book is never left crossed.
    fn meet(
        &self,
        plan: &mut Plan,
        taker: &Order,
        maker: &Order,
        mut maker_used: Usage,
        rules: &Rules,
    ) -> Option<End> {
        let fee = self.chain.fee.units().unsigned_abs();
        while maker.room(maker_used) > 0 && maker.unfit_remainder(maker_used, rules).is_none() {
            let taker_used = taker.committed() + plan.taker_usage;
            let stopped = |cause| Some(End::Stopped(cause, maker.id));
            if let Some(cause) = self.reason_not_to_take(taker, maker, taker_used) {
                return stopped(cause);
            }
            if plan.fills.len() == MATCH_FILLS_MAX {
                return Some(End::Cut);
            }
            let offers = [offer(maker, maker_used), offer(taker, taker_used)];
            let meeting = meeting(maker, offers);
            let gives = match meeting.gives {
                Some(gives) if gives[MAKER] >= fee || !taker.ticket.pays_from_proceeds() => gives,
                _ if meeting.smaller == MAKER => {
                    plan.dropped.push((maker.id, maker.too_small(maker_used)));
                    return None;
                }
                _ => return stopped(taker.too_small(taker_used)),
            };
            let size = |role: usize| offers[role].side.base_of(gives[role], gives[1 - role]);
            let maker_usage = Usage { fills: 1, size: size(MAKER), fees: 0 };
            let fill =
                MakerFill { maker: maker.id, maker_gives: gives[MAKER], taker_gives: gives[TAKER] };
            plan.fills.push((fill, maker_usage));
            plan.taker_usage = plan.taker_usage + Usage { fills: 1, size: size(TAKER), fees: fee };
            maker_used = maker_used + maker_usage;
            if taker.room(taker.committed() + plan.taker_usage) == 0 {
                return Some(End::UsedUp);
            }
        }
        None
    }

    fn reason_not_to_take(&self, taker: &Order, maker: &Order, used: Usage) -> Option<Cause> {
        let ticket = &taker.ticket;
        let fee = self.chain.fee;
        if maker.ticket.trader == ticket.trader && !ticket.may_self_trade {
            Some(Cause::SelfTrade)
        } else if ticket.order.kind == Kind::PostOnly {
            Some(Cause::WouldTake)
        } else if fee > ticket.max_fee {
            Some(if ticket.max_fee == Fee::ZERO { Cause::WouldTake } else { Cause::FeeRaised })
        } else {
            let fees = used.fees.saturating_add(fee.units().unsigned_abs());
            (fees > ticket.fee_budget).then_some(Cause::OutOfFees)
        }
    }
}

/// A quote's signed limit leaves room for rounding, which must not move a fill off its stated price.
fn meeting(maker: &Order, mut offers: [Offer; 2]) -> Meeting {
    let wants = maker.listing().wants;
    let stated = Price { give: wants.lot(), get: wants.lot_value() };
    let is_near = |gives: [u64; 2]| {
        let owed = u128::from(gives[MAKER]) * u128::from(stated.get);
        let short = owed.saturating_sub(u128::from(gives[TAKER]) * u128::from(stated.give));
        short < stated.give.max(stated.get).into() && short <= owed / ROUNDING_PARTS
    };
    let meeting = Meeting::of(offers, wants);
    if !maker.ticket.is_quote || meeting.gives.is_none_or(is_near) {
        return meeting;
    }
    offers[MAKER].limit = stated;
    Meeting::of(offers, wants)
}

fn offer(order: &Order, used: Usage) -> Offer {
    Offer { side: order.ticket.order.side, room: order.room(used), limit: order.limit }
}
