//! How the desk fills tickets in, and reads them back.

use veil_market::{Era, ExchangeId, LimitOrder, OrderId, Row, Ticket, Time};
use veil_protocol::{Fee, PublicKey, Slot};

/// A ticket's `attempt` has its order's generation above this many bits of its salt's nonce.
pub(super) const NONCE_BITS: u32 = 16;
/// This bit of an `attempt` tells other devices that the owner has limited the order's fills to the
/// steps that it signs.
pub(super) const LIMITED: u32 = 1 << 31;

/// The generation that a desk signed `ticket` for.
pub(crate) fn generation_of(ticket: &Ticket) -> u32 {
    (ticket.attempt & !LIMITED) >> NONCE_BITS
}

/// The id that the owner of `ticket` knows.
pub(crate) fn root_of(ticket: &Ticket) -> OrderId {
    OrderId(ticket.id.0.wrapping_sub(generation_of(ticket).into()))
}

/// How often `row` can fill in all.
pub(super) fn fills_signed(row: &Row) -> u32 {
    row.progress.fills + row.last_step.saturating_sub(row.progress.step)
}

/// A ticket for `order` with no options, which still lacks its times.
pub(crate) fn plain_ticket(trader: PublicKey, id: OrderId, order: LimitOrder) -> Ticket {
    Ticket {
        trader,
        id,
        exchange: ExchangeId(0),
        note: PublicKey([0; 32]),
        attempt: 0,
        request_tag: 0,
        order,
        is_quote: false,
        is_fill_or_kill: false,
        show: None,
        may_self_trade: false,
        stop: None,
        guard: None,
        replaces: None,
        max_fee: Fee::ZERO,
        fee_budget: 0,
        era: Era(0),
        as_of: Time(0),
        open_by: Time(0),
        deadline: Time(0),
    }
}

/// The most that `size` of `order` gives, and the least that it gets for that.
pub(crate) fn give_and_get(order: &LimitOrder, size: u64) -> (Slot, Slot) {
    let total = order.price.value(size, order.side.opposite()).try_into().unwrap_or(u64::MAX);
    let base = Slot { asset: order.market.base, amount: size };
    order.side.give_and_get(base, Slot { asset: order.market.quote, amount: total })
}
