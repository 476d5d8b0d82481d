//! Signing a limit order as a chain of orders, each on the successor of the one before.

use veil_api::exchange::{Chain, Flaw, LINKS_MAX, LimitOrder, OrderLink};
use veil_protocol::{Breach, NoteKeys, Seed};

use crate::mark::ChainTag;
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
    sign_links(seed, rollup, note, order, (links, Mark::ordering(&order))).map(|(chain, _)| chain)
}

/// Also returns the keys of each link's successor.
pub(crate) fn sign_links(
    seed: &Seed,
    rollup: &Rollup,
    note: &OwnedNote,
    order: LimitOrder,
    links: (usize, Mark),
) -> Result<(Chain, Vec<NoteKeys>), Flaw> {
    sign_tagged(seed, rollup, note, order, links, rand::random())
}

/// [`sign_links`], with `tag` in the first salt. Two orders on one note must not have the same.
pub(crate) fn sign_tagged(
    seed: &Seed,
    rollup: &Rollup,
    note: &OwnedNote,
    order: LimitOrder,
    (links, mark): (usize, Mark),
    tag: ChainTag,
) -> Result<(Chain, Vec<NoteKeys>), Flaw> {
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
    let (mut successors, mut origin) = (Vec::with_capacity(links), note.origin);
    let kind = rollup.key_kind();
    for index in 0..links {
        let keys = successors.last().unwrap_or(&note.keys);
        let (head, terms) = (keys.head(origin), chain.terms(index, flat_fee)?);
        // Quotes share their keys, so only fresh salts keep one's links off another's notes.
        let salt = match (mark, index) {
            (Mark::Quote, _) => mark.salt(seed, &head.key),
            (_, 0) => mark.first_salt(seed, &head.key, tag),
            _ => mark.link_salt(seed, &head.key),
        };
        let (order, next) = seed.order(rollup.chain(), kind, head, terms, salt);
        let pad = order.pad;
        chain.last = order.next;
        let signature = keys.sign(rollup.chain(), order, None).signature;
        chain.links.push(OrderLink { key: head.key, secret: head.secret, pad, salt, signature });
        successors.push(next);
        origin = head.nullifier();
    }
    chain.check(flat_fee).map(|()| (chain, successors))
}
