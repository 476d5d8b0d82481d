//! The whole amounts in which two crossing orders can trade.
//!
//! Amounts come in pairs here: what the maker gives, and what the taker gives. So it does not matter
//! which way round each order names the market.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Side, fee_share};
use veil_protocol::{Balances, Breach, Fee, Fill, Leg, PostedLeg, Price, Terms};

use super::order::{OpenOrder, Progress};

/// In each pair, the maker comes first.
pub const MAKER: usize = 0;

pub const TAKER: usize = 1;

/// A trade that keeps to the signed terms of both orders.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Deal {
    pub fills: [Fill; 2],
    pub after: [Progress; 2],
}

/// The order that stands in the way of a deal, and why it must end.
pub struct Obstacle(pub usize, pub Ending);

impl Deal {
    /// As much as both have left, at the maker's price, after so many `halvings`.
    pub fn between(orders: [&OpenOrder; 2], flat_fee: Fee, halvings: u8) -> Result<Self, Obstacle> {
        let terms = orders.map(OpenOrder::terms);
        let room = [MAKER, TAKER].map(|side| room(orders[side], &terms[side]) >> halvings);
        // A seller's size is in what it gives, and a buyer's in what the other gives.
        let sized_in = |side: usize| side ^ usize::from(orders[side].order.side == Side::Buy);
        let mut caps = [u64::MAX; 2];
        for side in [MAKER, TAKER] {
            caps[sized_in(side)] = caps[sized_in(side)].min(room[side]);
        }
        let rate = orders[MAKER].place.wants;
        let same_asset = sized_in(MAKER) == sized_in(TAKER);
        let binding = if same_asset {
            sized_in(MAKER)
        } else {
            usize::from(rate.value(caps[MAKER], Side::Sell) > caps[TAKER].into())
        };
        let is_makers = sized_in(MAKER) == binding && room[MAKER] == caps[binding];
        let smaller = if is_makers { MAKER } else { TAKER };
        let wanted = match binding {
            MAKER => rate.value(caps[MAKER], Side::Sell),
            _ => rate.inverse().value(caps[TAKER], Side::Buy),
        };
        let prices = terms.map(|terms| terms.price);
        let gives = all_of(binding, wanted, caps, prices).or_else(|| whole_steps(caps, prices));
        let gives = gives.ok_or_else(|| Obstacle(smaller, orders[smaller].too_small()))?;

        let taker_fee = fee_share(flat_fee);
        let fees = [taker_fee.rest_of(flat_fee).expect("a share is within the fee"), taker_fee];
        let fills = [MAKER, TAKER].map(|side| Fill {
            give: gives[side],
            get: gives[1 - side],
            fee: fees[side],
        });
        let after = |side: usize| {
            let Progress { link, balances, left } = orders[side].ahead;
            let left = left - gives[sized_in(side)];
            match balances_after(&terms[side], &balances, fills[side]) {
                Ok(balances) => Ok(Progress { link: link + 1, balances, left }),
                Err(Breach::Underfilled) => Err(Obstacle(side, Ending::OutOfLinks)),
                // An order that pays its fee out of the fee tokens that it gets has got too few.
                Err(breach @ Breach::FeeOverdrawn) => {
                    Err(Obstacle(smaller, Ending::Refused(breach.into())))
                }
                Err(breach) => Err(Obstacle(side, Ending::Refused(breach.into()))),
            }
        };
        Ok(Self { fills, after: [after(MAKER)?, after(TAKER)?] })
    }
}

/// The balances after `fill`, under the rules of new batches.
pub fn balances_after(terms: &Terms, balances: &Balances, fill: Fill) -> Result<Balances, Breach> {
    terms.fill(balances, fill).map(|(_, after)| after)
}

/// What the ledger will show of one side of a deal that has a receipt.
pub fn posted_leg(leg: &Leg, fill: Fill) -> PostedLeg {
    leg.fill(fill).expect("a deal keeps to its terms").posted
}

/// The base units that the next link can trade. A buyer of fee tokens who has paid lower fees than
/// it signed for reaches its ceiling early.
fn room(order: &OpenOrder, terms: &Terms) -> u64 {
    let Progress { left, balances, .. } = order.ahead;
    match order.order.side {
        Side::Buy => left.min(terms.ceiling.saturating_sub(balances.slot(terms.get_slot).amount)),
        Side::Sell => left,
    }
}

/// The whole cap of the `binding` amount, for the other amount nearest to `wanted` that both signed
/// prices allow. Neither is zero.
fn all_of(binding: usize, wanted: u128, caps: [u64; 2], prices: [Price; 2]) -> Option<[u64; 2]> {
    let (other, times) =
        (1 - binding, |factor: u64| u128::from(caps[binding]) * u128::from(factor));
    let least = times(prices[binding].get).div_ceil(prices[binding].give.into()).max(1);
    let most = (times(prices[other].give) / u128::from(prices[other].get)).min(caps[other].into());
    let mut gives = caps;
    gives[other] = (least <= most).then(|| wanted.clamp(least, most))?.try_into().ok()?;
    Some(gives)
}

/// When both prices lie between the same two whole values, a trade must be a multiple of the
/// smallest one that both allow.
fn whole_steps(caps: [u64; 2], [maker, taker]: [Price; 2]) -> Option<[u64; 2]> {
    let (takers, makers) = simplest_between((maker.get, maker.give), (taker.give, taker.get));
    let steps = (caps[MAKER] / makers).min(caps[TAKER] / takers);
    (steps > 0).then(|| [steps * makers, steps * takers])
}

/// The fraction with the least terms from `low` to `high`, by continued fractions.
fn simplest_between(low: (u64, u64), high: (u64, u64)) -> (u64, u64) {
    let (below, above) = (low.0 / low.1, low.0.div_ceil(low.1));
    if above <= high.0 / high.1 {
        return (above, 1);
    }
    let (top, bottom) = simplest_between((high.1, high.0 % high.1), (low.1, low.0 % low.1));
    (below * top + bottom, top)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_simplest_fraction_is_the_first_that_a_search_finds() {
        let fractions = || (1..14u64).flat_map(|bottom| (1..14u64).map(move |top| (top, bottom)));
        let at_most = |a: (u64, u64), b: (u64, u64)| a.0 * b.1 <= b.0 * a.1;
        for low in fractions() {
            for high in fractions().filter(|high| at_most(low, *high)) {
                let found = fractions().find(|it| at_most(low, *it) && at_most(*it, high));
                assert_eq!(Some(simplest_between(low, high)), found, "{low:?} {high:?}");
            }
        }
    }
}
