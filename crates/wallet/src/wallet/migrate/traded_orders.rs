//! The orders that any folder placed under release 0.4.0, and that traded.
//!
//! That release took an order's id from its request id and terms, and the first link of each chain
//! posted a tag of that id. So the history shows every folder which request ids have traded.

use std::collections::{BTreeMap, BTreeSet};

use veil_market::{LimitOrder, OrderId, Rate};
use veil_protocol::{ChainId, Nullifier, Receipt, Seed, hash_of};

use super::intent::Request;
use super::orders::{Limit, Order, OrderRequest, OrderState, Tracked};
use crate::wallet::state::chain_tag;
use crate::wallet::{Amount, Error, RequestId};
use crate::{Rollup, Swap, Vault, VaultError, trader};

/// A request had this many ids, as an order that never arrived used one up.
const ATTEMPTS: u64 = 4;
/// An id ended in so many bits that its request did not choose.
const CHECK_BITS: u32 = 16;

pub(super) type ChainTag = [u8; 5];
/// Each fill has the note that it spent.
pub(super) type ChainFills = BTreeMap<ChainTag, Vec<(Nullifier, Swap, Option<Receipt>)>>;

pub(crate) struct TradedOrders {
    seed: Seed,
    chain: ChainId,
    tags: BTreeSet<ChainTag>,
    /// No more will be found.
    pub is_whole: bool,
}

impl TradedOrders {
    /// The fills have a file of their own, as only a repeat needs them.
    pub(super) fn save(
        vault: &Vault,
        rollup: &Rollup,
        fills: &ChainFills,
        is_whole: bool,
    ) -> Result<(), VaultError> {
        if !fills.is_empty() {
            vault.save(&fills_file(rollup), fills)?;
        } else if !is_whole {
            return Ok(());
        }
        vault.save(&file_name(rollup), &(BTreeSet::from_iter(fills.keys()), is_whole))
    }

    pub fn read(vault: &Vault, rollup: &Rollup) -> Result<Self, Error> {
        let seed = crate::phrase::seed_in(vault.phrase())?;
        let (tags, is_whole) = vault.load(&file_name(rollup))?.unwrap_or_default();
        Ok(Self { seed, chain: *rollup.chain(), tags, is_whole })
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

    /// That order, as its fills show it.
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
        let mut fills: ChainFills = vault.require(&fills_file(rollup))?;
        for (spent, swap, receipt) in fills.remove(&self.tag_of(id)).unwrap_or_default() {
            order.count_fill(spent, swap, receipt.as_ref());
        }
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

fn fills_file(rollup: &Rollup) -> String {
    file_name(rollup) + "-fills"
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
