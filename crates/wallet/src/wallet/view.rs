//! The present, as a command works it out from the saved state.

use std::collections::HashMap;

use veil_api::ledger::LedgerStatus;
use veil_api::sequencer::SequencerStatus;
use veil_chain::Header;
use veil_desk::{Balance, Holding, UnmadeLeg};
use veil_protocol::RollupState;
use veil_protocol::{Asset, Height, Nullifier, Receipt};

use super::Error;
use crate::{Activity, Event, OwnedNote, Scanner};

/// The present, as far as it can be known.
pub(crate) struct View {
    pub ledger: LedgerStatus,
    /// The operator's status, or why there is none.
    pub operator: Result<SequencerStatus, Error>,
    /// The settled notes, with waiting deposits and receipted actions applied.
    pub ahead: Scanner,
    /// Deposits and exits that wait in the inbox, or the claims paid since a freeze.
    pub unsettled: Vec<Event>,
    /// The waiting deposits that the operator does not have. It has yet to take in those that are unspent.
    pub absent_deposits: Vec<Nullifier>,
    /// The block of each exit or revocation that waits in the inbox, whoever sent it.
    pub demanded_in: HashMap<Nullifier, Height>,
    /// The notes as the desk last had them. There are none if it has not answered.
    pub at_desk: HashMap<Nullifier, Holding>,
    pub desk_balances: Vec<Balance>,
    /// Why the desk did not take its last briefing.
    pub desk_fault: Option<String>,
    pub unmade_legs: Vec<UnmadeLeg>,
    /// The desk has read every device's open orders, or the chain takes none.
    pub knows_orders: bool,
    /// No order of release 0.4.0 or earlier could trade any more when the operator was asked for fills.
    pub is_upgraded: bool,
    /// The scan has not reached the last final batch of `ledger`.
    pub is_behind: bool,
    /// The operator has been asked for the actions that this directory did not send.
    pub is_followed: bool,
}

impl View {
    pub fn notes(&self) -> impl Iterator<Item = &OwnedNote> {
        self.ahead.notes().map(|found| &found.note)
    }

    pub fn note(&self, nullifier: &Nullifier) -> Option<&OwnedNote> {
        self.ahead.note(nullifier)
    }

    pub fn holds(&self, nullifier: &Nullifier) -> bool {
        self.ahead.holds(nullifier)
    }

    /// Whether an order, or a move of the desk's, has the note.
    pub fn is_in_use(&self, nullifier: &Nullifier) -> bool {
        self.at_desk.get(nullifier).is_some_and(|note| note.is_in_use)
    }

    /// The base units of `asset` that the desk has not lent, and that no order needs.
    pub fn available(&self, asset: Asset) -> u128 {
        self.desk_balances
            .iter()
            .find(|balance| balance.asset == asset)
            .map_or(0, |balance| balance.available)
    }

    /// Whether the note's exit or revocation is in the inbox, or it is parked or claimed.
    pub fn is_exiting(&self, nullifier: &Nullifier) -> bool {
        let is_its = |it: &Event| matches!(it.activity, Activity::Exit(_)) && it.id == *nullifier;
        self.unsettled.iter().any(is_its) || self.ahead.is_being_revoked(nullifier)
    }

    pub fn is_parked(&self, nullifier: &Nullifier) -> bool {
        self.ahead.is_parked(nullifier)
    }

    /// Whether `note` is a deposit that no final batch has consumed.
    pub fn is_queued(&self, note: &OwnedNote) -> bool {
        self.has_queued(&note.origin)
    }

    /// The same, for the note with this origin.
    pub fn has_queued(&self, origin: &Nullifier) -> bool {
        let mut events = self.unsettled.iter();
        events.any(|it| matches!(it.activity, Activity::Deposit(_)) && it.id == *origin)
    }

    /// The least height that a batch opened from now on can have.
    pub fn height(&self) -> Height {
        self.ledger.finalized.height
    }

    /// The operator's clock, in Unix seconds. It is the one that offers end by.
    pub fn now(&self) -> Option<u64> {
        self.operator.as_ref().ok().map(|status| status.unix_ms / 1000)
    }

    /// Whether the last block that could have kept `receipt` has been made without it.
    pub fn is_overdue(&self, receipt: &Receipt) -> bool {
        is_overdue(receipt, &self.ledger.head)
    }
}

/// Whether the last block that could have kept `receipt` has been made without it.
pub(super) fn is_overdue(receipt: &Receipt, head: &Header) -> bool {
    !has_filled(&head.rollup, receipt) && head.height >= receipt.promise.deadline
}

pub(super) fn has_filled(state: &RollupState, receipt: &Receipt) -> bool {
    receipt.promise.legs.iter().any(|leg| leg.position < state.notes.leaves())
}
