//! What bound each order that the upgrade has ended, beside its terms.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::OrderId;

use super::orders::Tracked;
use crate::wallet::state::chain_tag;
use crate::{Rollup, Vault, VaultError};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Rest {
    /// How often it could still fill. Those releases did not record whether its owner had chosen that.
    pub fills: Option<u16>,
    /// Those of its exchange's members.
    pub urls: Vec<String>,
}

impl Rest {
    pub(super) fn of(order: &Tracked) -> Self {
        let is_unused = |note: &&_| order.fills.iter().all(|fill| fill.spent != **note);
        let links = order.chains.last().and_then(|chain| chain.split_last());
        let fills = links.map(|(_, notes)| notes.iter().filter(is_unused).count());
        Self {
            fills: fills.and_then(|fills| fills.try_into().ok()),
            urls: order.venue.urls.clone(),
        }
    }

    pub(super) fn save_all(
        vault: &Vault,
        rollup: &Rollup,
        rests: &BTreeMap<OrderId, Self>,
    ) -> Result<(), VaultError> {
        if rests.is_empty() { Ok(()) } else { vault.save(&file_name(rollup), rests) }
    }

    /// There is none for an order of release 0.5.0, or for one that it converted.
    pub fn read_all(vault: &Vault, rollup: &Rollup) -> Result<BTreeMap<OrderId, Self>, VaultError> {
        Ok(vault.load(&file_name(rollup))?.unwrap_or_default())
    }
}

fn file_name(rollup: &Rollup) -> String {
    format!("upgraded-orders-{}", chain_tag(rollup))
}
