//! The orders that any folder placed under release 0.4.0, and that traded.
//!
//! That release took an order's id from its request id and terms, and the first link of each chain
//! posted a tag of that id. So the history shows every folder which request ids have traded.

use std::collections::{BTreeSet, HashSet};

use veil_market::{LimitOrder, OrderId, Rate};
use veil_protocol::{ChainId, Seed, hash_of};

use super::intent::Request;
use super::orders::{Limit, Order, OrderRequest, OrderState, Tracked};
use crate::wallet::entries::{Entry, Link, Status, read_segment};
use crate::wallet::loading::saved;
use crate::wallet::state::{State, chain_tag, state_file};
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, RequestId, Wallet};
use crate::{Activity, Mark, Phrase, Rollup, Vault, VaultError, trader};

/// A request had this many ids, as an order that never arrived used one up.
const ATTEMPTS: u64 = 4;
/// An id ended in so many bits that its request did not choose.
const CHECK_BITS: u32 = 16;

type ChainTag = [u8; 5];

pub(crate) struct TradedOrders {
    seed: Seed,
    chain: ChainId,
    tags: BTreeSet<ChainTag>,
}

impl Wallet {
    /// Lists the tags once `view` has every trade. No exchange matches a chain any more.
    pub(in crate::wallet) fn list_traded_orders(&self, view: &View) -> Result<(), Error> {
        let name = file_name(self.rollup());
        if view.followed_at.is_none() || view.is_behind || self.vault.dir().join(&name).exists() {
            return Ok(());
        }
        let tags = tags_in(&self.vault, self.rollup(), &self.seed, &self.state)?;
        Ok(self.vault.save(&name, &tags)?)
    }
}

impl TradedOrders {
    pub fn read(vault: &Vault, rollup: &Rollup) -> Result<Self, Error> {
        let seed = vault.phrase().parse::<Phrase>()?.seed();
        let tags = match vault.load(&file_name(rollup))? {
            Some(tags) => tags,
            None => tags_in(vault, rollup, &seed, &saved_state(vault, rollup)?)?,
        };
        Ok(Self { seed, chain: *rollup.chain(), tags })
    }

    /// The start of the id under which this request has traded, if it has.
    pub fn find(&self, id: &RequestId, request: &trader::OrderRequest) -> Option<OrderId> {
        let request = Request::Place(old_form(request).filter(|_| !self.tags.is_empty())?);
        let chosen_by = (&self.seed, self.chain, id, request);
        let number = u64::from_le_bytes(hash_of("veil/request-order", &chosen_by).as_chunks().0[0]);
        let first = (number >> CHECK_BITS) / ATTEMPTS * ATTEMPTS;
        let mut ids = (first..first + ATTEMPTS).map(|start| OrderId(start << CHECK_BITS));
        ids.find(|id| self.tags.contains(&self.tag_of(*id)))
    }

    /// That order, as its fills show it. It reads the whole history.
    pub fn order(
        &self,
        vault: &Vault,
        rollup: &Rollup,
        id: OrderId,
        request: &trader::OrderRequest,
    ) -> Result<trader::Order, Error> {
        let trader::OrderRequest { market, side, kind, .. } = *request;
        let price = Rate::new(1, 1).expect("one is a price");
        let terms = LimitOrder { market, side, size: 0, price, kind, expiry: 0 };
        let mut order = Tracked::new(id, terms, OrderState::Lost);
        let mut next_keys = HashSet::new();
        visit_fills(vault, rollup, &saved_state(vault, rollup)?, |entry, link| {
            let tag = tag_in(&self.seed, link);
            let is_later_link = next_keys.remove(&link.key) && tag.is_none();
            if let Activity::Trade(swap) = entry.event.activity
                && (is_later_link || tag == Some(self.tag_of(id)))
                && chain_mark(&self.seed, link).is_some()
            {
                let successors = self.seed.possible_successors(&self.chain, &link.key, &link.salt);
                next_keys.extend(successors.map(|keys| keys.key()));
                order.count_fill(entry.event.id, swap, entry.receipt.as_ref());
            }
        })?;
        let filled: u64 = order.fills.iter().map(|fill| fill.size).sum();
        let value: u128 = order.fills.iter().map(|fill| u128::from(fill.value)).sum();
        let average = Rate::new(value, filled.into()).ok_or(Error::OtherTerms)?;
        order.terms.size = if let Amount::Units(units) = request.size { units } else { filled };
        order.terms.price =
            if let trader::Limit::Price(price) = request.limit { price } else { average };
        order.at_market = matches!(request.limit, trader::Limit::Slippage(_));
        Ok(Order::from(order).into())
    }

    fn tag_of(&self, id: OrderId) -> ChainTag {
        hash_of("veil/chain-tag", &(&self.seed, id.0 >> CHECK_BITS)).as_chunks().0[0]
    }
}

fn file_name(rollup: &Rollup) -> String {
    format!("traded-orders-{}", chain_tag(rollup))
}

fn saved_state(vault: &Vault, rollup: &Rollup) -> Result<State, VaultError> {
    Ok(saved(vault, rollup)?.map(|(_, state)| state).unwrap_or_default())
}

/// `None` if it has an option that release 0.4.0 lacked.
fn old_form(request: &trader::OrderRequest) -> Option<OrderRequest> {
    let trader::OrderRequest { market, side, size, kind, lifetime_ms, fills, .. } = *request;
    let limit = match request.limit {
        trader::Limit::Price(price) => Limit::Price(price),
        trader::Limit::Slippage(millionths) => Limit::Slippage(millionths),
        trader::Limit::Delegated(_) => return None,
    };
    (!request.is_fill_or_kill && request.stop.is_none()).then_some(OrderRequest {
        market,
        side,
        size,
        limit,
        kind,
        lifetime_ms,
        fills,
    })
}

fn tags_in(
    vault: &Vault,
    rollup: &Rollup,
    seed: &Seed,
    state: &State,
) -> Result<BTreeSet<ChainTag>, VaultError> {
    let mut tags = BTreeSet::new();
    visit_fills(vault, rollup, state, |_, link| tags.extend(tag_in(seed, link)))?;
    Ok(tags)
}

/// Shows `visit` each fill of an order that stands, the oldest first.
fn visit_fills(
    vault: &Vault,
    rollup: &Rollup,
    state: &State,
    mut visit: impl FnMut(&Entry, Link),
) -> Result<(), VaultError> {
    let mut visit_entry =
        |entry: &Entry| entry.link.into_iter().for_each(|link| visit(entry, link));
    for segment in 0..state.history.segments() {
        read_segment(vault, &state_file(rollup), segment)?.iter().for_each(&mut visit_entry);
    }
    state.history.recent().iter().for_each(&mut visit_entry);
    for held in state.receipted.iter().filter(|held| !held.disowned) {
        let link = held.own_leg().map(Link::of);
        visit_entry(&Entry { link, ..Entry::promised(held, Status::Receipted) });
    }
    Ok(())
}

fn chain_mark(seed: &Seed, Link { key, salt }: Link) -> Option<Mark> {
    [Mark::Order, Mark::Immediate].into_iter().find(|mark| mark.is_on(seed, &key, &salt))
}

/// The tag that `link` posts, if it is the first of a chain.
fn tag_in(seed: &Seed, link: Link) -> Option<ChainTag> {
    let is_first = link.salt != chain_mark(seed, link)?.link_salt(seed, &link.key);
    let mask = hash_of("veil/chain-mask", &(seed, link.key));
    is_first.then(|| std::array::from_fn(|at| link.salt.0[at] ^ mask[at]))
}
