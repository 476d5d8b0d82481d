//! What the wallet keeps in order to stay in step with its desk.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::Sighting;
use veil_protocol::Nullifier;

use super::expected::Backlog;
use super::loans::Loans;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeskState {
    /// What the desk has yet to be told, oldest first.
    pub(super) sightings: Vec<Sighting>,
    /// The number of the last of the desk's spends that is in the history or among the receipts.
    pub(super) spends_taken: u64,
}

impl DeskState {
    pub fn new(sightings: Vec<Sighting>, spends_taken: u64) -> Self {
        Self { sightings, spends_taken }
    }

    /// Queues `sightings` for the desk.
    pub fn sight(&mut self, sightings: impl IntoIterator<Item = Sighting>) {
        self.sightings.extend(sightings);
    }

    /// The same, ahead of those that wait already.
    pub fn sight_first(&mut self, sightings: impl IntoIterator<Item = Sighting>) {
        self.sightings.splice(..0, sightings);
    }

    pub fn into_sightings(self) -> Vec<Sighting> {
        self.sightings
    }

    pub fn spends_taken(&self) -> u64 {
        self.spends_taken
    }
}

/// What the wallet remembers between briefings of the desk, and does not save.
#[derive(Default)]
pub(crate) struct DeskLink {
    pub loans: Loans,
    pub backlog: Backlog,
    /// These three are as in the latest view.
    pub(super) exiting: Vec<Nullifier>,
    pub(super) operators_clock: Option<u64>,
    pub(super) is_frozen: bool,
    pub(super) has_searched: bool,
}

impl DeskLink {
    /// Whether the desk has finished a search since the wallet was opened.
    pub fn has_searched(&self) -> bool {
        self.has_searched
    }
}
