//! What a deposit, action or exit meant to one owner.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Balances, Change, Nullifier, Slot, Withdrawal};

use crate::{InvoiceId, Swap};

/// The kinds of thing that happen to an owner's funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Activity {
    /// A note came in from the ledger.
    Deposit(Balances),
    /// A swap with someone else.
    Trade(Swap),
    /// A split, merge or hard cancel: only the fee left the wallet.
    Move,
    /// A payment to a ledger account.
    Withdrawal(Withdrawal),
    /// A whole note was paid out by force.
    Exit(Balances),
    /// A note was spent by other software, into one whose keys do not come from the seed.
    Foreign(Balances),
    /// The owner paid an invoice. The event's fee includes the payee's allowance.
    Paid(Slot),
    /// An invoice of the owner's was paid. The event's fee is negative, and is the allowance.
    Received(Slot, InvoiceId),
}

/// One line of an owner's history.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// What happened.
    pub activity: Activity,
    /// The base units of the fee token that the owner paid.
    pub fee: i64,
    /// The nullifier of a note that it spent, or the origin of a deposit. No two events share one.
    pub id: Nullifier,
}

impl Event {
    pub(super) fn free(activity: Activity, id: Nullifier) -> Self {
        Self { activity, fee: 0, id }
    }

    pub(super) fn of_leg(
        leg: &ScanLeg,
        before: &Balances,
        change: Option<Change>,
        withdrawal: Option<&Withdrawal>,
    ) -> Self {
        let id = Nullifier::of_key(&leg.key);
        let Some(change) = change else { return Self::free(Activity::Foreign(*before), id) };
        let give = Slot { asset: before.slot(change.give_slot).asset, amount: change.give };
        let get = Slot { asset: change.get_asset, amount: change.get };
        let activity = match withdrawal {
            Some(&withdrawal) => Activity::Withdrawal(withdrawal),
            None if *before == Balances::EMPTY => {
                Activity::Received(get, InvoiceId::of(&id, &leg.salt))
            }
            None if get.amount == 0 => Activity::Paid(give),
            None => Activity::Trade(Swap { give, get }),
        };
        Self { activity, fee: change.fee.units(), id }
    }

    /// Both legs of an action were one owner's.
    pub(super) fn with_own(self, other: Self) -> Self {
        let both = [self.activity, other.activity];
        let activity = both.into_iter().find(|activity| matches!(activity, Activity::Foreign(_)));
        Self { activity: activity.unwrap_or(Activity::Move), fee: self.fee + other.fee, ..self }
    }
}

impl std::fmt::Debug for Event {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Event(hidden)")
    }
}
