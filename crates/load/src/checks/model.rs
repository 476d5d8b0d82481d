//! What every trader should hold, by plain arithmetic. It takes nothing from the product but the fee.

use veil_protocol::Receipt;
use veil_wallet::Rollup;

use crate::workload::{Funding, Token, Trade, Trader};

/// A balance. `None` is the fee token.
type Holding = (Option<Token>, i128);

pub(crate) struct Model {
    traders: Vec<Vec<Holding>>,
    payer: Payer,
    rollup: Rollup,
}

/// Who pays a trade's fee.
#[derive(Clone, Copy)]
pub(crate) enum Payer {
    /// Each side of a direct swap pays half, and the taker any odd unit.
    Both,
    /// On an exchange, the maker pays nothing.
    Taker,
}

impl Model {
    pub fn new(
        traders: usize,
        funding: &[Funding],
        fee_tokens: u64,
        payer: Payer,
        rollup: Rollup,
    ) -> Self {
        let traders = vec![vec![(None, fee_tokens.into())]; traders];
        let mut model = Self { traders, payer, rollup };
        funding.iter().for_each(|row| model.add(row.trader, Some(row.token), row.amount.into()));
        model
    }

    /// A trade got its receipt.
    pub fn trade(&mut self, Trade { maker, taker, .. }: &Trade, receipt: &Receipt) {
        let fee = self.fee_of(receipt);
        for (from, to) in [(maker, taker), (taker, maker)] {
            self.add(from.trader, Some(from.token), -i128::from(from.amount));
            self.add(to.trader, Some(from.token), i128::from(from.amount));
        }
        let makers_part = match self.payer {
            Payer::Both => fee / 2,
            Payer::Taker => 0,
        };
        self.add(maker.trader, None, -makers_part);
        self.add(taker.trader, None, makers_part - fee);
    }

    /// A split or merge got its receipt.
    pub fn own_action(&mut self, trader: Trader, receipt: &Receipt) {
        self.add(trader, None, -self.fee_of(receipt));
    }

    /// The balances that are not zero.
    pub fn holdings(&self, trader: Trader) -> impl Iterator<Item = Holding> + Clone {
        self.traders[trader as usize].iter().copied().filter(|&(_, amount)| amount != 0)
    }

    fn fee_of(&self, receipt: &Receipt) -> i128 {
        self.rollup.fee_of(receipt).units().into()
    }

    fn add(&mut self, trader: Trader, token: Option<Token>, amount: i128) {
        let balances = &mut self.traders[trader as usize];
        match balances.iter_mut().find(|(held, _)| *held == token) {
            Some((_, balance)) => *balance += amount,
            None => balances.push((token, amount)),
        }
    }
}
