//! What the sealed batches hold, for those that are not final.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

use super::draft::Load;

/// Running totals, since admission asks at every step.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// For each of the latest sealed batches: the total before it, and its height if it has actions.
    batches: VecDeque<(Load, Option<Height>)>,
    total: Load,
}

impl Backlog {
    pub fn push(&mut self, batch: Load, height: Height) {
        self.batches.push_back((self.total, (batch.actions > 0).then_some(height)));
        self.total = self.total + batch;
    }

    /// Forgets all but the `latest` batches.
    pub fn keep(&mut self, latest: u64) {
        self.batches.drain(..self.first_of(latest));
    }

    /// Of the `latest` batches, as far as they are kept.
    pub fn load(&self, latest: u64) -> Load {
        let (first, total) = (self.batches.get(self.first_of(latest)), self.total);
        let before = first.map_or(total, |(before, _)| *before);
        let inbox_entries = total.inbox_entries - before.inbox_entries;
        Load { actions: total.actions - before.actions, inbox_entries }
    }

    /// The height of the oldest receipt in the `latest` batches.
    pub fn oldest_receipt(&self, latest: u64) -> Option<Height> {
        self.batches.range(self.first_of(latest)..).find_map(|(_, height)| *height)
    }

    pub fn latest_receipt(&self) -> Option<Height> {
        self.batches.iter().rev().find_map(|(_, height)| *height)
    }

    fn first_of(&self, latest: u64) -> usize {
        self.batches.len().saturating_sub(latest as usize)
    }
}
