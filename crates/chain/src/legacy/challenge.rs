//! The first rules judged a receipt by its batch number, and burned one penalty for each batch.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{DEADLINE_BLOCKS, Height, Promise, Receipt, Statement};

use super::merkle;
use crate::bond::Bond;
use crate::persistent::Map;
use crate::{Hash, Refusal, ensure};

/// How long a settled batch could be challenged.
const CHALLENGE_BLOCKS: Height = 7200;

/// A claim that the operator broke a receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchChallenge {
    pub receipt: Receipt,
    /// Needed only if the receipt's batch settled in time, with some action at the receipt's index.
    pub evidence: Option<BatchEvidence>,
}

/// What settled at one index of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchEvidence {
    pub settled: Promise,
    pub path: Vec<Hash>,
}

fn leaf(promise: &Promise) -> Hash {
    Hash::of("veil/ledger/promise", promise)
}

/// Empty under the second rules.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchRecords {
    /// The batches that can still be challenged, by number.
    settled: Map<u64, Record>,
    /// The batches for which a challenge has burned bond.
    pub(super) punished: Map<u64, ()>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    included: Height,
    actions: u32,
    promises: Hash,
}

impl BatchRecords {
    /// Remembers a batch that settled in block `included`, and burns a penalty if it is late.
    pub fn record(&mut self, statement: &Statement, included: Height, bond: &mut Bond) {
        let batch = &statement.batch;
        let promises = Promise::kept_by(batch, statement.first_leg_position());
        let promises = merkle::root(promises.map(|promise| leaf(&promise)).collect());
        let actions = batch.actions.len() as u32;
        self.settled.insert(batch.number, Record { included, actions, promises });
        if actions > 0 && included > batch.height + DEADLINE_BLOCKS {
            bond.take(bond.penalty());
        }
    }

    pub fn forget_old(&mut self, height: Height) {
        while let Some(&(number, Record { included, .. })) = self.settled.get_min()
            && height - included >= CHALLENGE_BLOCKS
        {
            self.settled.remove(&number);
        }
    }

    pub(super) fn judge(
        &self,
        challenge: &BatchChallenge,
        batches: u64,
        height: Height,
    ) -> Result<(), Refusal> {
        let promise = &challenge.receipt.promise;
        let deadline = promise.deadline;
        if promise.batch >= batches {
            return ensure(height > deadline, Refusal::ReceiptNotDue { deadline });
        }
        let record = self.settled.get(&promise.batch).ok_or(Refusal::ChallengeTooLate)?;
        if record.included > deadline || promise.index >= record.actions {
            return Ok(());
        }
        let BatchEvidence { settled, path } =
            challenge.evidence.as_ref().ok_or(Refusal::BadEvidence)?;
        let shown =
            merkle::holds(record.promises, record.actions, promise.index, leaf(settled), path);
        ensure(shown, Refusal::BadEvidence)?;
        ensure(settled.legs != promise.legs, Refusal::ReceiptKept)
    }
}
