//! The whole amounts in which release 0.2.0 traded two crossing orders.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Side, fee_share};
use veil_protocol::{Fee, Fill, Price};

use super::order::OpenOrder;
use crate::engine::{Progress, balances_after};

/// A trade that keeps to the signed terms of both orders. In each pair the maker comes first.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Deal {
    pub size: u64,
    pub value: u64,
    pub fills: [Fill; 2],
    pub after: [Progress; 2],
}

impl Deal {
    /// As much as both have left, at the maker's price. `None` if a link asks for more than that.
    pub fn between(maker: &OpenOrder, taker: &OpenOrder, flat_fee: Fee) -> Option<Self> {
        let (orders, terms) = ([maker, taker], [maker.terms(flat_fee)?, taker.terms(flat_fee)?]);
        let resting = &maker.chain.order;
        let (seller, buyer) = resting.side.give_and_get(terms[0].price, terms[1].price);
        let priced = |size| {
            let wanted = resting.price.value(size, resting.side);
            Some((size, within_limits(wanted, size, seller, buyer)?))
        };
        // When both limits lie between the same two whole values, only whole lots can be traded.
        let most = maker.ahead.left.min(taker.ahead.left);
        let (size, value) = priced(most).or_else(|| priced(most - most % resting.price.lot()))?;

        let fill = |side: Side, fee| {
            let (give, get) = side.give_and_get(size, value);
            Fill { give, get, fee }
        };
        let taker_fee = fee_share(flat_fee);
        let maker_fee = taker_fee.rest_of(flat_fee)?;
        let fills = [fill(resting.side, maker_fee), fill(resting.side.opposite(), taker_fee)];
        let after = |leg: usize| {
            let Progress { link, balances, left } = orders[leg].ahead;
            let balances = balances_after(&terms[leg], &balances, fills[leg]).ok()?;
            Some(Progress { link: link + 1, balances, left: left - size })
        };
        Some(Self { size, value, fills, after: [after(0)?, after(1)?] })
    }
}

/// The value for `size` that is nearest to `wanted` and that both signed prices allow.
fn within_limits(wanted: u128, size: u64, seller: Price, buyer: Price) -> Option<u64> {
    let times = |factor: u64| u128::from(size) * u128::from(factor);
    let least = times(seller.get).div_ceil(seller.give.into()).max(1);
    let most = times(buyer.give) / u128::from(buyer.get);
    (least <= most).then(|| wanted.clamp(least, most))?.try_into().ok()
}
