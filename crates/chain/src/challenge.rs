//! The operator's bond, and the receipts and late batches that burn it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Batch, DEADLINE_BLOCKS, Height, Promise, Receipt, Statement};

use crate::persistent::Map;
use crate::{Hash, Refusal, Settlement, ensure, merkle};

/// Rule C3. A day of 12-second blocks. It bounds what the ledger remembers of each batch.
pub const CHALLENGE_BLOCKS: Height = 7200;

/// A penalty is this fraction of the bond at genesis. An honest operator can have a few hundred
/// batches in flight when a long outage starts, and should survive paying for all of them.
pub(crate) const PENALTIES_IN_BOND: u64 = 1000;

/// A claim that the operator broke a receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub receipt: Receipt,
    /// Needed only if the receipt's batch settled in time, with some action at the receipt's index.
    pub evidence: Option<Evidence>,
}

/// What settled at one index of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub settled: Promise,
    pub path: Vec<Hash>,
}

impl Evidence {
    /// `None` if the batch has no action at `index`.
    pub fn new(batch: &Batch, settlement: &Settlement, index: u32) -> Option<Self> {
        let promises = || Promise::kept_by(batch, settlement.first_leg_position);
        let settled = promises().nth(index as usize)?;
        let leaves = promises().map(|promise| leaf(&promise)).collect();
        Some(Self { settled, path: merkle::path(leaves, index as usize) })
    }
}

fn leaf(promise: &Promise) -> Hash {
    Hash::of("veil/ledger/promise", promise)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bond {
    left: u64,
    penalty: u64,
    /// The batches that can still be challenged, by number.
    settled: Map<u64, Record>,
    /// The batches for which a challenge has burned bond.
    punished: Map<u64, ()>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    included: Height,
    actions: u32,
    promises: Hash,
}

impl Bond {
    pub fn new(bond: u64) -> Self {
        let penalty = bond.div_ceil(PENALTIES_IN_BOND);
        Self { left: bond, penalty, settled: Map::default(), punished: Map::default() }
    }

    pub fn left(&self) -> u64 {
        self.left
    }

    /// Remembers a batch that settled in block `included`, and applies rule C4.
    pub fn record(&mut self, statement: &Statement, included: Height) {
        let batch = &statement.batch;
        let promises = Promise::kept_by(batch, statement.first_leg_position());
        let promises = merkle::root(promises.map(|promise| leaf(&promise)).collect());
        let actions = batch.actions.len() as u32;
        self.settled.insert(batch.number, Record { included, actions, promises });
        // A batch with no actions fills no orders, so its age harms nobody.
        if actions > 0 && included > batch.height + DEADLINE_BLOCKS {
            self.burn();
        }
    }

    pub fn forget_old(&mut self, height: Height) {
        while let Some(&(number, Record { included, .. })) = self.settled.get_min()
            && height - included >= CHALLENGE_BLOCKS
        {
            self.settled.remove(&number);
        }
    }

    /// Rules C2, C3 and C5, in block `height`, when `batches` have settled.
    pub fn judge(
        &self,
        challenge: &Challenge,
        batches: u64,
        height: Height,
    ) -> Result<(), Refusal> {
        let promise = &challenge.receipt.promise;
        ensure(!self.punished.contains_key(&promise.batch), Refusal::AlreadyPunished)?;
        ensure(self.left > 0, Refusal::NoBond)?;
        let deadline = promise.deadline;
        if promise.batch >= batches {
            return ensure(height > deadline, Refusal::ReceiptNotDue { deadline });
        }
        let record = self.settled.get(&promise.batch).ok_or(Refusal::ChallengeTooLate)?;
        if record.included > deadline || promise.index >= record.actions {
            return Ok(());
        }
        let Evidence { settled, path } = challenge.evidence.as_ref().ok_or(Refusal::BadEvidence)?;
        let shown =
            merkle::holds(record.promises, record.actions, promise.index, leaf(settled), path);
        ensure(shown, Refusal::BadEvidence)?;
        ensure(settled.legs != promise.legs, Refusal::ReceiptKept)
    }

    /// Nobody is paid what is burned, or the operator could claim its own bond.
    pub fn punish(&mut self, batch: u64) {
        self.punished.insert(batch, ());
        self.burn();
    }

    fn burn(&mut self) {
        self.left = self.left.saturating_sub(self.penalty);
    }
}
