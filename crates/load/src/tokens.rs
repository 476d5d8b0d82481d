//! Which of a chain's assets each of a workload's tokens is.

use veil_protocol::{Asset, Slot};
use veil_wallet::Rollup;

use crate::Error;
use crate::workload::{Side, Token};

/// The asset of each token `Tn` that the chain has.
#[derive(Clone)]
pub(crate) struct Tokens(Vec<Asset>);

impl Tokens {
    /// Finds the first `count` tokens.
    pub fn find(rollup: &Rollup, count: usize) -> Result<Self, Error> {
        let find = |n| rollup.asset(&format!("T{n}")).map_err(|_| Error::MissingToken(n));
        (0..count).map(find).collect::<Result<_, _>>().map(Self)
    }

    pub fn asset(&self, token: Token) -> Asset {
        self.0[usize::from(token)]
    }

    /// What a side gives.
    pub fn slot(&self, side: &Side) -> Slot {
        Slot { asset: self.asset(side.token), amount: side.amount }
    }
}
