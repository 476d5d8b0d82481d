//! Signing a limit order as a chain of orders, each on the successor of the one before.

use veil_api::exchange::{Chain, Flaw, LINKS_MAX, LimitOrder, OrderLink};
use veil_protocol::{Breach, Seed};

use crate::{Mark, OwnedNote, Rollup, slot_for};

/// Signs `order` on `note`, to fill up to `links` times. Every successor follows from `seed`, so the
/// phrase recovers the note wherever the chain stops.
///
/// The signatures stay good until the order's expiry, or until `note` is spent in another way.
pub fn sign_chain(
    seed: &Seed,
    rollup: &Rollup,
    note: &OwnedNote,
    order: LimitOrder,
    links: usize,
) -> Result<Chain, Flaw> {
    let (flat_fee, (give, get)) = (rollup.flat_fee(), order.assets());
    let slot = |asset| slot_for(&note.balances, asset).ok_or(Breach::WrongSlot);
    let mut chain = Chain {
        order,
        origin: note.origin,
        balances: note.balances,
        give_slot: slot(give)?,
        get_slot: slot(get)?,
        links: Vec::new(),
        last: note.keys.lock(),
    };
    if links > LINKS_MAX {
        return Err(Flaw::Links);
    }
    let (mut keys, mut origin, mark) = (note.keys.clone(), note.origin, Mark::ordering(&order));
    let kind = rollup.key_kind();
    for index in 0..links {
        let (head, terms) = (keys.head(origin), chain.terms(index, flat_fee)?);
        let salt = match index {
            0 => mark.salt(seed, &head.key),
            _ => mark.link_salt(seed, &head.key),
        };
        let (order, next) = seed.order(rollup.chain(), kind, head, terms, salt);
        let pad = order.pad;
        chain.last = order.next;
        let signature = keys.sign(rollup.chain(), order, None).signature;
        chain.links.push(OrderLink { key: head.key, secret: head.secret, pad, salt, signature });
        (keys, origin) = (next, head.nullifier());
    }
    chain.check(flat_fee).map(|()| chain)
}
