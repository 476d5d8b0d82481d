//! Order ids that vouch for their terms.
//!
//! Another device knows an order only from its exchange, which could show it any other that the owner
//! has signed. So an id ends in a keyed hash of the rest of it and of the order.

use veil_api::exchange::{Kind, LimitOrder, OrderId};
use veil_protocol::{Seed, hash_of};

/// An exchange has one guess, and the other 48 bits keep ids apart.
pub(super) const CHECK_BITS: u32 = 16;

/// The id of `order` that starts as `number` does.
pub(super) fn id_for(seed: &Seed, number: u64, order: &LimitOrder) -> OrderId {
    let start = number >> CHECK_BITS << CHECK_BITS;
    // Two folders that run one request must make one id, at any height and any market price. A link
    // proves the expiry, and an order that never rests is never replaced.
    let terms =
        (order.kind != Kind::ImmediateOrCancel).then_some(LimitOrder { expiry: 0, ..*order });
    let [low, high, ..] = hash_of("veil/order-id", &(seed, start, terms));
    OrderId(start | u64::from(u16::from_le_bytes([low, high])))
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Market, Rate, Side};
    use veil_protocol::Asset;

    use super::*;
    use crate::testing::seed;

    #[test]
    fn an_id_fits_only_its_own_order_and_owner() {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(20, 1).unwrap());
        let order = LimitOrder {
            market,
            side: Side::Sell,
            size: 5,
            price,
            kind: Kind::GoodTillTime,
            expiry: 9,
        };
        let id = id_for(&seed(1), u64::MAX / 3, &order);
        assert_eq!(id_for(&seed(1), id.0, &order), id);
        assert_eq!(id_for(&seed(1), id.0, &LimitOrder { expiry: 10, ..order }), id);
        let at_market = |price| LimitOrder { kind: Kind::ImmediateOrCancel, price, ..order };
        let [one, other] =
            [price, price.inverse()].map(|it| id_for(&seed(1), id.0, &at_market(it)));
        assert_eq!(one, other);
        assert_ne!(id_for(&seed(2), id.0, &order), id);
        for other in [
            LimitOrder { market: market.inverse(), ..order },
            LimitOrder { side: Side::Buy, ..order },
            LimitOrder { size: 6, ..order },
            LimitOrder { price: price.inverse(), ..order },
            LimitOrder { kind: Kind::PostOnly, ..order },
        ] {
            assert_ne!(id_for(&seed(1), id.0, &other), id);
        }
    }
}
