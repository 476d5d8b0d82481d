//! What the wallet saves for an exit, and for compensation.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Receipt;

use super::leaving::Leaving;
use super::signed::Signatures;
use crate::OwnedNote;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExitState {
    pub signatures: Signatures,
    pub(super) leaving: Option<Leaving>,
    /// Broken receipts whose compensation has not been collected.
    pub(super) grievances: Vec<Grievance>,
}

impl ExitState {
    pub fn new(
        signatures: Signatures,
        leaving: Option<Leaving>,
        grievances: Vec<Grievance>,
    ) -> Self {
        Self { signatures, leaving, grievances }
    }

    pub fn grievances(&self) -> &[Grievance] {
        &self.grievances
    }
}

/// A receipt that can be challenged.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Grievance {
    pub receipt: Receipt,
    /// The owner's notes that it spends. Only their keys can claim its compensation.
    pub spent: Vec<OwnedNote>,
}
