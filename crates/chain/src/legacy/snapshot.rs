//! The chain's state as version 1 of a ledger's snapshot holds it.

use std::sync::Arc;

use borsh::BorshDeserialize;
use veil_protocol::{ChainId, Fee, Frontier, Genesis, Height, Nullifier, PublicKey, RollupState};

use super::BatchRecords;
use crate::accounts::Accounts;
use crate::inbox::Inbox;
use crate::legacy::uploads::Uploads;
use crate::persistent::Map;
use crate::{Arrival, ChainState, Header, Holdings};

/// The fields with an underscore follow from genesis or from the others.
#[derive(BorshDeserialize)]
pub struct StoredState {
    header: Header,
    accounts: Accounts,
    chain: ChainId,
    _fee_and_operator: (Fee, PublicKey),
    state: RollupState,
    uploads: Uploads,
    waiting: Map<u64, Arc<Arrival>>,
    _tallies: [u64; 4],
    _inbox_end: u64,
    exits: Map<Nullifier, ()>,
    escrow: Holdings,
    bond_left: u64,
    _penalty: u64,
    batch_records: BatchRecords,
    frozen: bool,
    claimed: Map<Nullifier, ()>,
    anchors: Map<u64, (Height, Arc<Frontier>)>,
    _receipt_key_tokens_and_exit_delay: (PublicKey, u32, Height),
}

impl StoredState {
    /// The same state in today's form, still under the first rules. `None` for another chain's genesis.
    pub fn migrate(self, genesis: &Genesis) -> Option<ChainState> {
        let mut state = ChainState::genesis(genesis);
        if state.rules().chain != self.chain {
            return None;
        }
        let rollup = &mut state.rollup;
        let first_waiting = self.header.inbox_entries - self.waiting.len() as u64;
        rollup.inbox = Inbox::starting_at(first_waiting, self.exits);
        self.waiting.values().for_each(|arrival| rollup.inbox.push(**arrival));
        rollup.bond.take(genesis.ledger.bond - self.bond_left);
        rollup.state = self.state;
        rollup.uploads = self.uploads;
        rollup.escrow = self.escrow;
        rollup.batch_records = self.batch_records;
        rollup.frozen = self.frozen;
        rollup.claimed = self.claimed;
        rollup.anchors = self.anchors;
        state.header = self.header;
        state.accounts = self.accounts;
        Some(state)
    }
}
