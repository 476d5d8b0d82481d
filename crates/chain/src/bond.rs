//! The operator's bond, and what lateness costs it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Height, LedgerParams, PublicKey};

use crate::persistent::Map;
use crate::{Refusal, ensure};

/// A penalty is this fraction of the bond at genesis.
const PENALTIES_IN_BOND: u64 = 1000;

fn penalty(ledger: &LedgerParams) -> u64 {
    ledger.bond.div_ceil(PENALTIES_IN_BOND)
}

/// Rule C3: what goes to a false leg's owner, of all that the leg has cost.
pub(crate) fn owners_share(taken: u64) -> u64 {
    taken / 2
}

/// What the owner of a false leg is paid, once the bond has covered its whole penalty.
pub fn full_compensation(ledger: &LedgerParams) -> u64 {
    owners_share(penalty(ledger))
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bond {
    left: u64,
    /// All that it has lost, whether burned or set aside for owners.
    pub forfeited: u64,
    /// The batches with actions that have settled late under the second rules.
    pub late_batches: u64,
    penalty: u64,
    /// What a block of lateness costs. The longest outage that need not freeze the rollup takes
    /// half of the bond at genesis.
    per_late_block: u64,
    /// The last late blocks that a batch, and that a challenge, has been charged for.
    charged_to: Height,
    challenged_to: Height,
    /// What challenges have taken for lateness that no batch has been charged for yet. They do not
    /// move `charged_to`, or the operator could skip old blocks by challenging a recent receipt.
    prepaid: u64,
    /// What each replaced receipt key can still cost.
    liabilities: Map<PublicKey, u64>,
}

impl Bond {
    pub fn new(ledger: &LedgerParams) -> Self {
        Self {
            left: ledger.bond,
            forfeited: 0,
            late_batches: 0,
            penalty: penalty(ledger),
            per_late_block: ledger.bond.div_ceil(2 * u64::from(ledger.exit_delay.max(1))),
            charged_to: 0,
            challenged_to: 0,
            prepaid: 0,
            liabilities: Map::default(),
        }
    }

    pub fn left(&self) -> u64 {
        self.left
    }

    pub fn penalty(&self) -> u64 {
        self.penalty
    }

    /// Rule C8.
    pub fn top_up(&mut self, amount: u64) -> Result<(), Refusal> {
        self.left = self.left.checked_add(amount).ok_or(Refusal::BondFull)?;
        Ok(())
    }

    /// Takes `amount`, or what is left, and returns how much that was.
    pub fn take(&mut self, amount: u64) -> u64 {
        let taken = amount.min(self.left);
        self.left -= taken;
        self.forfeited = self.forfeited.saturating_add(taken);
        taken
    }

    /// Rule D6. The key answers for today's bond and no more, so its thief cannot drain a top-up.
    pub fn retire(&mut self, receipt_key: PublicKey) {
        self.liabilities.insert(receipt_key, self.left);
    }

    /// As [`Self::take`], for a receipt by `signer`. Refused if there is nothing to take.
    pub fn take_for(&mut self, signer: &PublicKey, amount: u64) -> Result<u64, Refusal> {
        let liability = self.liabilities.get(signer).copied();
        let taken = self.take(amount.min(liability.unwrap_or(u64::MAX)));
        ensure(taken > 0, Refusal::NoBond)?;
        if let Some(liability) = liability {
            self.liabilities.insert(*signer, liability - taken);
        }
        Ok(taken)
    }

    /// Rules C4 and C5, for a batch with actions that settles in block `included`. After an error,
    /// discard `self`.
    pub fn charge_batch(
        &mut self,
        deadline: Height,
        included: Height,
        exit_delay: Height,
    ) -> Result<(), Refusal> {
        if included <= deadline {
            return Ok(());
        }
        let cost = self.cost_of_blocks(deadline.max(self.charged_to), included);
        let due = cost.saturating_sub(self.prepaid);
        self.prepaid = self.prepaid.saturating_sub(cost);
        self.charged_to = included;
        self.late_batches += 1;
        let paid_in_full = self.take(due) == due;
        ensure(paid_in_full || included - deadline <= exit_delay, Refusal::LatenessUnpaid { due })
    }

    /// Rule C6, in block `height`, for a receipt by `signer` that is still unsettled.
    pub fn charge_overdue(
        &mut self,
        signer: &PublicKey,
        deadline: Height,
        height: Height,
    ) -> Result<(), Refusal> {
        ensure(height > deadline, Refusal::ReceiptNotDue { deadline })?;
        let from = deadline.max(self.charged_to).max(self.challenged_to);
        ensure(height > from, Refusal::LatenessCharged)?;
        let taken = self.take_for(signer, self.cost_of_blocks(from, height))?;
        self.prepaid = self.prepaid.saturating_add(taken);
        self.challenged_to = height;
        Ok(())
    }

    fn cost_of_blocks(&self, after: Height, last: Height) -> u64 {
        self.per_late_block.saturating_mul((last - after).into())
    }
}
