//! What blocks did to accounts, for their owners' records. No rule depends on it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{AccountId, Asset, Height};

use crate::accounts::Payment;
use crate::{Call, Transaction, gas};

/// One line of an account's statement. The operator's posts and its income from them have none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Movement {
    pub account: AccountId,
    pub height: Height,
    pub cause: Cause,
    /// What came in or went out, as the cause says.
    pub funds: Vec<(Asset, u128)>,
    /// The gas and postage that it paid on top, in base units of the fee token.
    pub fee: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// Its transaction minted the funds.
    Faucet,
    /// Its transaction with this nonce put the funds in notes.
    Deposit { nonce: u64 },
    /// Its transaction paid this account.
    Transfer { to: AccountId },
    /// Any other transaction of its own. The funds went to the operator's bond.
    Call,
    /// A batch paid it a withdrawal or an exit.
    Payout,
    /// A claim paid it a note.
    Claim,
    /// A challenge paid it from the bond.
    Compensation,
    /// A freeze gave a waiting deposit back.
    Refund,
    /// Another transaction paid it.
    Payment,
}

impl Movement {
    /// The sender's own line, given its fee tokens `before` and `after` the call.
    pub(crate) fn of_sender(
        transaction: &Transaction,
        height: Height,
        [before, after]: [u128; 2],
    ) -> Self {
        let widen = |(asset, amount): (Asset, u64)| (asset, u128::from(amount));
        let (cause, funds): (_, Vec<_>) = match *transaction.call() {
            Call::Faucet(ref amounts) => {
                let allowance = (Asset::FEE, gas::FAUCET_ALLOWANCE);
                (Cause::Faucet, amounts.iter().copied().chain([allowance]).map(widen).collect())
            }
            Call::Deposit(ref notes) => {
                let slots = notes.iter().flat_map(|note| note.balances.held());
                let funds = slots.map(|slot| widen((slot.asset, slot.amount)));
                (Cause::Deposit { nonce: transaction.nonce() }, funds.collect())
            }
            Call::Transfer { to, asset, amount } => (Cause::Transfer { to }, vec![(asset, amount)]),
            Call::Bond(amount) => (Cause::Call, vec![widen((Asset::FEE, amount))]),
            _ => (Cause::Call, Vec::new()),
        };
        let mut sums = std::collections::BTreeMap::<Asset, u128>::new();
        funds.into_iter().for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
        let moved = sums.get(&Asset::FEE).map_or(0, |moved| *moved);
        let fee =
            if cause == Cause::Faucet { before + moved - after } else { before - moved - after };
        let funds = sums.into_iter().filter(|(_, amount)| *amount > 0).collect();
        Self { account: transaction.sender(), height, cause, funds, fee: fee as u64 }
    }

    pub(crate) fn of_payment(payment: &Payment, height: Height, cause: Cause) -> Self {
        let funds = vec![(payment.asset, payment.amount)];
        Self { account: payment.to, height, cause, funds, fee: 0 }
    }
}

impl Cause {
    /// The cause of the payments that `call` makes.
    pub(crate) fn of_payments(call: &Call) -> Self {
        match call {
            Call::Data(_) | Call::Group(_) | Call::Piece(_) => Self::Payout,
            Call::Claim(..) | Call::ClaimParked(_) => Self::Claim,
            Call::Compensate(_) | Call::CompensateLine(_) => Self::Compensation,
            _ => Self::Payment,
        }
    }
}
