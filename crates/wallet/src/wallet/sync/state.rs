//! What the wallet saves of its catching up, beside the scan.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::guide::Attestation;
use veil_chain::Hash;
use veil_protocol::Height;

use crate::Event;
use crate::wallet::history::entries::{OrderTag, Receipted};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SyncState {
    /// The last final block seen. A ledger without it has gone back.
    pub(super) landmark: Option<Landmark>,
    /// Oldest first.
    pub(super) unconfirmed: Vec<Unconfirmed>,
    /// Actions with a receipt that the scan has not reached. Each comes after those it builds on.
    pub(super) receipted: Vec<Receipted>,
}

impl SyncState {
    pub fn new(
        landmark: Option<Landmark>,
        unconfirmed: Vec<Unconfirmed>,
        receipted: Vec<Receipted>,
    ) -> Self {
        Self { landmark, unconfirmed, receipted }
    }

    /// That of the last final block seen.
    pub fn height(&self) -> Height {
        self.landmark.map_or(0, |landmark| landmark.height)
    }

    /// Whether some of the scan rests on the operator's word alone.
    pub fn has_unconfirmed(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn receipted(&self) -> &[Receipted] {
        &self.receipted
    }

    /// The receipted actions that the operator has not disowned.
    pub fn standing(&self) -> impl Iterator<Item = &Receipted> {
        self.receipted.iter().filter(|held| !held.disowned)
    }

    /// Each receipted action's event, with its order and its time in Unix milliseconds.
    pub fn labels_mut(
        &mut self,
    ) -> impl Iterator<Item = (Event, &mut Option<OrderTag>, &mut Option<u64>)> {
        self.receipted.iter_mut().map(|held| (held.event, &mut held.order, &mut held.unix_ms))
    }
}

/// A final block.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Landmark {
    pub(super) height: Height,
    pub(super) hash: Hash,
}

/// What the wallet took on the operator's word when it skipped the batches from `from` on.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unconfirmed {
    pub(super) from: u64,
    pub(super) attestation: Attestation,
    /// An honest operator has settled the attested batches by this height.
    pub deadline: Height,
}
