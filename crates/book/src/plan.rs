//! What one taker would get from the listed orders. Planning changes nothing.

use veil_market::{
    Cause, Kind, MAKER, MATCH_FILLS_MAX, MakerFill, Meeting, Offer, RowId, Rules, TAKER,
};
use veil_protocol::Fee;

use crate::book::Book;
use crate::order::{Order, Usage};

/// What a plan takes the unjudged `Open`s to have done. Any mix of verdicts lies between the first
/// two, so a plan that is the same under both is the same under all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum View {
    AllOpen,
    NoneOpen,
    /// For a confirmed taker. The orders that are still unconfirmed came after it, so it meets none
    /// of them. But an order that one of them replaces may have ended already.
    Confirmed,
}

pub struct Plan {
    /// Each with what it uses of its maker.
    pub fills: Vec<(MakerFill, Usage)>,
    pub taker_usage: Usage,
    /// The makers whose remainders no whole amounts fit.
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
}

impl Plan {
    fn whole_or_none(mut self, taker: &Order) -> Self {
        if self.taker_usage.size < taker.ticket.order.size {
            self.fills.clear();
            self.taker_usage = Usage::default();
            if matches!(self.end, End::UsedUp | End::Cut) {
                self.end = End::Unmatched;
            }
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
        let plan = match taker.unconfirmed {
            // Only an order that enters again can find a match ahead of it that may be false.
            None => Some(self.walk(taker, View::Confirmed)).filter(|plan| !plan.meets_speculation),
            // Only one match of a false taker can be undone.
            Some(state) if state.matched_by.is_some() => None,
            // An order that may be false must not end another.
            Some(_) => Some(self.walk(taker, View::AllOpen)).filter(|plan| {
                plan.dropped.is_empty() && plan.agrees(&self.walk(taker, View::NoneOpen))
            }),
        };
        // This comes last, as an order that both views kill may fill under a mix of verdicts.
        plan.map(|plan| if taker.ticket.is_fill_or_kill { plan.whole_or_none(taker) } else { plan })
    }

    /// Why an arriving order would end at once with no fill, however many fees it were signed for.
    pub(crate) fn reason_to_turn_away(&self, order: &Order) -> Option<Cause> {
        let enters = order.has_price() && order.awaits_stop().is_none();
        let plan = (enters && self.queues.contains_key(&order.pair()))
            .then(|| self.walk(order, View::AllOpen))?;
        let End::Stopped(cause, _) = plan.end else { return None };
        let lacks_only_fees =
            cause == Cause::WouldTake && order.ticket.order.kind != Kind::PostOnly;
        (plan.fills.is_empty() && !lacks_only_fees).then_some(cause)
    }

    fn walk(&self, taker: &Order, view: View) -> Plan {
        let queue = &self.queues[&taker.pair()];
        let listing = taker.listing();
        let mut plan = Plan {
            fills: Vec::new(),
            taker_usage: Usage::default(),
            dropped: Vec::new(),
            end: End::Unmatched,
            meets_speculation: taker.speculated.fills > 0,
        };
        for listed in
            queue.listed[1 - taker.side()].iter().take_while(|other| listing.crosses(other))
        {
            let maker = &self.orders[&listed.id];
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
            let meeting = Meeting::of(offers, maker.listing().wants);
            let gives = match meeting.gives {
                Some(gives) if gives[MAKER] >= fee || !taker.ticket.pays_from_proceeds() => gives,
                None if meeting.smaller == MAKER => {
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

fn offer(order: &Order, used: Usage) -> Offer {
    Offer { side: order.ticket.order.side, room: order.room(used), limit: order.limit }
}
