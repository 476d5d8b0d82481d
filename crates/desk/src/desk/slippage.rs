//! Works out the limit of a market order, from the best price when its call arrived.

use std::time::Duration;

use veil_market::{ExchangeId, Flaw, GUARD_LIFETIME, Market, Prices, Rate, Side, Term};

use super::calls::patience_of;
use super::state::{Desk, Link};
use crate::call::{Call, Failure};

/// An exchange sends its prices this soon after it says that it leads, or is asked for them.
const PRICES_TIME: Duration = Duration::from_millis(250);
/// If a call has lain unread for longer than this, the exchange's prices may have too.
const PROMPT: Duration = Duration::from_millis(20);
const MILLION: u128 = 1_000_000;

impl Desk {
    /// The price that an order on `side` could take when its `call` arrived. `None` if it has to wait.
    ///
    /// Prices carry no time, so any that the desk has had since then may be the one. It takes the
    /// best for the owner, which can keep an order from trading but never lets it slip further. If
    /// the exchange has left prices out, only a prompt answer can stand for that one.
    pub(super) fn price_at_arrival(
        &mut self,
        call: &Call,
        exchange: ExchangeId,
        market: Market,
        side: Side,
    ) -> Option<Result<Rate, Failure>> {
        let pair = market.pair();
        let waited = self.now.saturating_sub(call.arrived);
        let missed = |link: &Link| {
            link.rationed_until > call.arrived
                && call.arrived.max(link.since) + PRICES_TIME < self.now
        };
        if self.links.get(&exchange).is_some_and(missed) {
            return Some(Err(Failure::Deadline));
        }
        let is_delayed = self.are_prices_delayed(exchange);
        let may_be_behind = is_delayed || (waited > PROMPT && self.leader(exchange).is_some());
        if may_be_behind && !self.has_fresh_prices(exchange, pair, call.arrived) {
            return None;
        }
        let latest = self.prices(market, Some(exchange)).and_then(|prices| best(prices, side));
        let link = self.links.get(&exchange).filter(|link| link.leader.is_some());
        // A new leader shows no price while a maker has yet to state one that may be the best.
        let is_new = |term: Term| self.clock.at(self.now) < term.began + GUARD_LIFETIME;
        let may_come = link.is_none_or(|link| {
            self.now < link.since + PRICES_TIME || link.term.is_some_and(is_new)
        });
        if latest.is_none() && may_come && waited < patience_of(call) / 2 {
            return None;
        }
        // A prompt answer is nearer to the arrival than a price that a crowded exchange has pushed.
        let from = if is_delayed { self.now } else { call.arrived };
        let shown = link.and_then(|link| link.prices.since(pair, from)).into_iter().flatten();
        let shown = shown.filter_map(|prices| {
            best(if market == pair.market() { prices } else { prices.inverse() }, side)
        });
        Some(if side == Side::Buy { shown.min() } else { shown.max() }.ok_or(Failure::NoPrice))
    }
}

/// The best price that an order on `side` could take.
pub(super) fn best(prices: Prices, side: Side) -> Option<Rate> {
    if side == Side::Buy { prices.ask } else { prices.bid }
}

/// The price at which `size` is worth so many `millionths` more or less than at `shown`. The total is
/// rounded for the owner, but never so that it misses the shown price.
pub(super) fn slipped(
    shown: Rate,
    side: Side,
    size: u64,
    millionths: u32,
) -> Result<Rate, Failure> {
    let value = shown.value(size, side.opposite());
    let slack =
        shown.value(size, Side::Buy).min(u64::MAX.into()) * u128::from(millionths) / MILLION;
    let total = if side == Side::Buy {
        value.saturating_add(slack)
    } else {
        value.saturating_sub(slack).max(1)
    };
    Rate::new(total, size.into()).ok_or(Flaw::TotalOutOfRange.into())
}
