//! How an amount is shown.

use serde::Serialize;
use veil_protocol::{Asset, Slot};
use veil_wallet::{Rollup, Totals};

/// An amount of an asset, as every JSON result shows it.
#[derive(Clone, Serialize, utoipa::ToSchema)]
pub struct Funds {
    pub asset: String,
    pub amount: String,
    /// A string, because JSON readers round large numbers.
    pub units: String,
}

impl Funds {
    pub fn new(rollup: &Rollup, asset: Asset, units: u128) -> Self {
        let (amount, asset) = (rollup.decimal(asset, units), rollup.symbol(asset).to_owned());
        Self { asset, amount, units: units.to_string() }
    }

    pub fn of(rollup: &Rollup, slot: Slot) -> Self {
        Self::new(rollup, slot.asset, slot.amount.into())
    }

    pub fn list(rollup: &Rollup, totals: &Totals) -> Vec<Self> {
        totals.iter().map(|(&asset, &units)| Self::new(rollup, asset, units)).collect()
    }

    /// As in `1 ETH, 2.5 USDC`.
    pub fn sentence(list: &[Self]) -> String {
        list.iter().map(Self::to_string).collect::<Vec<_>>().join(", ")
    }
}

impl std::fmt::Display for Funds {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.amount, self.asset)
    }
}
