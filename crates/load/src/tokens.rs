//! Which of a chain's assets each of a workload's tokens is.

use veil_protocol::{Asset, Slot};
use veil_wallet::Rollup;

use crate::Error;
use crate::workload::{Side, Token};

/// The asset of each token of a workload.
#[derive(Clone)]
pub(crate) struct Tokens(Vec<Asset>);

/// The assets that a load trades: `T0`, `T1` and so on, or on a chain that lacks those, all but the
/// fee token.
pub fn tradable_assets(rollup: &Rollup) -> Vec<Asset> {
    let numbered = Vec::from_iter((0..).map_while(|n| rollup.asset(&format!("T{n}")).ok()));
    match numbered.len() {
        0 | 1 => (1..rollup.tokens().len()).map(|number| Asset(number as u16)).collect(),
        _ => numbered,
    }
}

impl Tokens {
    /// Finds the first `count` tokens.
    pub fn find(rollup: &Rollup, count: usize) -> Result<Self, Error> {
        let assets = tradable_assets(rollup);
        let found = assets.get(..count).map(|assets| Self(assets.into()));
        found.ok_or(Error::TooFewTokens { wanted: count, listed: assets.len() })
    }

    pub fn asset(&self, token: Token) -> Asset {
        self.0[usize::from(token)]
    }

    /// What a side gives.
    pub fn slot(&self, side: &Side) -> Slot {
        Slot { asset: self.asset(side.token), amount: side.amount }
    }
}
