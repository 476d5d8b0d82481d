//! What one taker would get from the listed orders. Planning changes nothing.

use veil_market::{
    Cause, Kind, MAKER, MATCH_FILLS_MAX, MakerFill, Meeting, Offer, Rate, RowId, Rules, TAKER,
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
    /// Whether it has passed a maker that fills in flight use up. The log may yet refuse those.
    has_passed_unjudged: bool,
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

    /// Whether the taker would fare otherwise if the log refused the fills in flight. One that is
    /// filled at their price would only have had other makers, so a busy price needs no round of the log.
    fn hangs_on_fills(&self) -> bool {
        let is_filled = matches!(self.end, End::UsedUp | End::Cut) && self.dropped.is_empty();
        self.has_passed_unjudged && !is_filled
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
            // A stop comes after orders that may be false. It waits for them whatever they have met.
            None if taker.is_triggering && self.has_arrivals(taker.pair()) => None,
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
        // The log would refuse the fills of a taker whose replacement is ahead of them.
        let is_doomed = |plan: &Plan| taker.replacements > 0 && !plan.fills.is_empty();
        let plan = plan.filter(|plan| !plan.hangs_on_fills() && !is_doomed(plan));
        // This comes last, as an order that both views kill may fill under a mix of verdicts.
        plan.map(|plan| if taker.ticket.is_fill_or_kill { plan.whole_or_none(taker) } else { plan })
    }

    /// The best absent price that `taker` would trade with. Two absent orders that both wait to enter
    /// must not wait for each other.
    pub(crate) fn awaited_by(&self, taker: &Order) -> Option<&Listing> {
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
            has_passed_unjudged: false,
        };
        let mut worst = listing.wants.inverse();
        for listed in &queue.listed[1 - taker.side()] {
            if listed.wants > worst {
                break;
            }
            let maker = &self.orders[&listed.id];
            // An order with no fees ends at any maker, and is signed again the sooner.
            let is_behind_absent = awaited.is_some_and(|absent| absent < listed);
            if is_behind_absent && taker.ticket.max_fee >= self.chain.fee {
                break;
            }
            let is_being_replaced =
                view == View::Confirmed && maker.is_confirmed() && !maker.is_firm();
            if waits && (is_being_replaced || maker.held_until > self.now) {
                plan.end = End::Awaits(maker.id);
                break;
            }
            let Some(maker_used) = view.usage_of(maker) else { continue };
            if is_behind_absent && taker.lacks_only_fees() {
                // Its owner's own order must not end it for good, as the absent one comes first.
                plan.end = End::Stopped(Cause::WouldTake, maker.id);
                break;
            }
            plan.meets_speculation |= maker.speculated.fills > 0;
            if let Some(end) = self.meet(&mut plan, taker, maker, maker_used, &queue.rules) {
                plan.end = end;
                break;
            }
            if maker.reserved.fills > 0 {
                plan.has_passed_unjudged = true;
                worst = listed.wants;
            }
        }
        plan
    }

    /// Adds the fills with one maker. Returns the plan's end, unless the maker runs out first.
    fn meet(
        &self,
        plan: &mut Plan,
        taker: &Order,
        maker: &Order,
        mut maker_used: Usage,
        rules: &Rules,
    ) -> Option<End> {
        let fee = self.chain.fee.units().unsigned_abs();
        let (wants, earlier_fills) = (maker.listing().wants, plan.fills.len());
        while !maker.is_used_up(maker_used, rules) {
            let taker_used = taker.committed() + plan.taker_usage;
            let stopped = |cause| Some(End::Stopped(cause, maker.id));
            if let Some(cause) = self.reason_not_to_take(taker, maker, taker_used) {
                return stopped(cause);
            }
            if plan.fills.len() == MATCH_FILLS_MAX {
                return Some(End::Cut);
            }
            let offers =
                [offer(maker, maker_used, wants), offer(taker, taker_used, wants.inverse())];
            let meeting = meeting(maker, offers);
            let fits = |gives: [u64; 2]| {
                gives[TAKER] <= maker.may_get(maker_used)
                    && gives[MAKER] <= taker.may_get(taker_used)
                    && (gives[MAKER] >= fee || !taker.ticket.pays_from_proceeds())
            };
            let gives = match meeting.gives {
                Some(gives) if fits(gives) => gives,
                _ if meeting.smaller == MAKER => {
                    // The log may refuse this plan's fills, so what they leave is for the next to drop.
                    let is_untouched = plan.fills.len() == earlier_fills;
                    plan.dropped
                        .extend(is_untouched.then(|| (maker.id, maker.too_small(maker_used))));
                    return None;
                }
                _ if offers[TAKER].room < taker.room(taker_used) => {
                    return stopped(Cause::Unfillable);
                }
                _ => return stopped(taker.too_small(taker_used)),
            };
            let usage = |role: usize, fees| {
                let (size, value) = offers[role].side.give_and_get(gives[role], gives[1 - role]);
                Usage { fills: 1, size, value, fees }
            };
            let maker_usage = usage(MAKER, 0);
            let fill =
                MakerFill { maker: maker.id, maker_gives: gives[MAKER], taker_gives: gives[TAKER] };
            plan.fills.push((fill, maker_usage));
            plan.taker_usage = plan.taker_usage + usage(TAKER, fee);
            maker_used = maker_used + maker_usage;
            if taker.room(taker.committed() + plan.taker_usage) == 0 {
                return Some(End::UsedUp);
            }
        }
        None
    }

    pub(crate) fn reason_not_to_take(
        &self,
        taker: &Order,
        maker: &Order,
        used: Usage,
    ) -> Option<Cause> {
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

fn offer(order: &Order, used: Usage, gets: Rate) -> Offer {
    Offer { side: order.ticket.order.side, room: order.room_at(used, gets), limit: order.limit }
}
