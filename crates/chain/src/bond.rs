//! The operator's bond, and what lateness costs it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Charter, Height, LedgerParams, PublicKey, RulesVersion, hash_of};

use crate::persistent::Map;
use crate::{Refusal, ensure};

/// A penalty is this fraction of the bond at genesis.
const PENALTIES_IN_BOND: u64 = 1000;
/// Rule D9. What one receipt key can cost, so that its thief cannot empty the bond.
const PENALTIES_FOR_A_KEY: u64 = PENALTIES_IN_BOND / 4;
/// Rule D10. A replaced key is liable for an exit delay and this long, a day of 12-second blocks.
const BLOCKS_TO_CHALLENGE: Height = 7200;
/// Rule D10. This key stands for all replaced keys together. It is of small order, so it is
/// nobody's key.
const REPLACED_KEYS: PublicKey = PublicKey([0; 32]);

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

/// Rule D10. Stands for `key` and the keys before it together, once a later one has been replaced.
fn replaced_up_to(key: &PublicKey) -> PublicKey {
    PublicKey(hash_of("veil/ledger/replaced-up-to", key))
}

/// What a challenge can take from the bond: all that is left of each liability that it counts against.
pub(crate) struct Liability(Vec<(PublicKey, u64)>);

impl Liability {
    pub fn cover(&self) -> u64 {
        self.0.iter().map(|(_, left)| *left).fold(u64::MAX, u64::min)
    }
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
    /// What each receipt key can still cost, and [`REPLACED_KEYS`], and each [`replaced_up_to`].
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

    /// Rules D6 and D10, for the receipt key that `charter` has just replaced.
    pub fn retire(&mut self, charter: &Charter) {
        let ((key, _), earlier) =
            charter.retired_receipt_keys.split_last().expect("a key was replaced");
        if !charter.version().limits_liability() {
            self.liabilities.insert(*key, self.left);
            return;
        }
        let before = self.left_for_all(earlier);
        // What the outgoing key brings is not for the earlier ones to take.
        let last = earlier.last().filter(|_| charter.version().lists_spent_keys());
        self.liabilities.extend(last.map(|(last, _)| (replaced_up_to(last), before)));
        let shared = self.left_for(key).max(before);
        self.liabilities.insert(REPLACED_KEYS, shared);
    }

    /// Rule D10. For keys that were replaced before the third rules, it starts as that of the last.
    fn left_for_all(&self, replaced: &[(PublicKey, Height)]) -> u64 {
        let of_last = || replaced.last().map_or(0, |(key, _)| self.left_for(key));
        self.liabilities.get(&REPLACED_KEYS).copied().unwrap_or_else(of_last)
    }

    /// Rule D9.
    fn left_for(&self, key: &PublicKey) -> u64 {
        let most = self.penalty * PENALTIES_FOR_A_KEY;
        self.liabilities.get(key).map_or(most, |left| most.min(*left))
    }

    /// Rules D6, D9 and D10, for a receipt by `signer` that is challenged in block `height`.
    pub fn liability(
        &self,
        charter: &Charter,
        signer: &PublicKey,
        height: Height,
        exit_delay: Height,
    ) -> Liability {
        let recorded = |name: PublicKey| Some((name, *self.liabilities.get(&name)?));
        let Some(limited_since) = charter.since(RulesVersion::Third) else {
            return Liability(Vec::from_iter(recorded(*signer)));
        };
        let (retired, mut left) = (&charter.retired_receipt_keys, Vec::new());
        left.push((*signer, self.left_for(signer)));
        if let Some(replaced) = charter.replaced_at(signer) {
            let blocks = height.saturating_sub(replaced.max(limited_since));
            if blocks > exit_delay.saturating_add(BLOCKS_TO_CHALLENGE) {
                return Liability(vec![(*signer, 0)]);
            }
            let from_signer = retired.iter().skip_while(|(key, _)| key != signer);
            left.extend(from_signer.filter_map(|(key, _)| recorded(replaced_up_to(key))));
            left.push((REPLACED_KEYS, self.left_for_all(retired)));
        }
        Liability(left)
    }

    /// As [`Self::take`], within `liability`. Refused if there is nothing to take.
    pub fn take_for(&mut self, liability: Liability, amount: u64) -> Result<u64, Refusal> {
        let taken = self.take(amount.min(liability.cover()));
        ensure(taken > 0, Refusal::NoBond)?;
        self.liabilities.extend(liability.0.into_iter().map(|(name, left)| (name, left - taken)));
        Ok(taken)
    }

    /// Rules C4 and C5, for a batch with actions that settles in block `included`. After an error,
    /// discard `self`.
    pub fn charge_batch(
        &mut self,
        charter: &Charter,
        deadline: Height,
        included: Height,
        exit_delay: Height,
    ) -> Result<(), Refusal> {
        // No batch from here on can be late for the blocks that challenges have paid for.
        if charter.version().lists_spent_keys() && deadline >= self.challenged_to {
            self.prepaid = 0;
        }
        if included <= deadline {
            return Ok(());
        }
        let cost = self.cost_of_blocks(deadline.max(self.charged_to), included);
        let due = cost.saturating_sub(self.prepaid);
        if charter.version().lists_spent_keys() {
            self.acquit(charter, cost - due);
        }
        self.prepaid = self.prepaid.saturating_sub(cost);
        self.charged_to = included;
        self.late_batches += 1;
        let paid_in_full = self.take(due) == due;
        ensure(paid_in_full || included - deadline <= exit_delay, Refusal::LatenessUnpaid { due })
    }

    /// Rule D9. A late batch has shown that challenges took `amount` for real lateness, which is the
    /// operator's fault and not a key's.
    fn acquit(&mut self, charter: &Charter, amount: u64) {
        let key = &charter.receipt_key;
        if let Some(left) = self.liabilities.get_mut(key).filter(|_| !charter.is_spent(key)) {
            *left = left.saturating_add(amount);
        }
    }

    /// Rule C6, in block `height`, for a receipt that is still unsettled.
    pub fn charge_overdue(
        &mut self,
        charter: &Charter,
        liability: Liability,
        deadline: Height,
        height: Height,
    ) -> Result<(), Refusal> {
        ensure(height > deadline, Refusal::ReceiptNotDue { deadline })?;
        let from = deadline.max(self.charged_to).max(self.challenged_to);
        ensure(height > from, Refusal::LatenessCharged)?;
        // Rule D9. Lateness alone never spends a key, or a long outage would keep trading shut.
        let spared = if charter.version().lists_spent_keys() { self.penalty } else { 0 };
        let due = self.cost_of_blocks(from, height).min(liability.cover().saturating_sub(spared));
        let taken = self.take_for(liability, due)?;
        self.prepaid = self.prepaid.saturating_add(taken);
        self.challenged_to = height;
        Ok(())
    }

    fn cost_of_blocks(&self, after: Height, last: Height) -> u64 {
        self.per_late_block.saturating_mul((last - after).into())
    }
}
