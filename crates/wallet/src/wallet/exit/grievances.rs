//! Broken receipts, and the compensation that the operator's bond pays for them.

use std::collections::{HashMap, HashSet};

use futures::future::try_join_all;
use veil_chain::{Refusal, full_compensation};
use veil_protocol::{Height, Nullifier, Receipt};

use super::claimants::Claimant;
use super::state::Grievance;
use crate::wallet::history::entries::Receipted;
use crate::wallet::{Error, Wallet};

/// What came of a challenge.
pub struct Challenged {
    /// The receipt.
    pub receipt: Receipt,
    /// The block that took bond for it, or why none did this time.
    pub verdict: Result<Height, Refusal>,
    /// The base units of the fee token that were paid into the wallet's exit account.
    pub paid: u64,
}

impl Wallet {
    /// Challenges `receipt`, or with `None` each of the wallet's that is broken or overdue. Collects
    /// the compensation, whoever challenged first, and returns once that is final. Safe to repeat.
    pub async fn challenge(&mut self, receipt: Option<Receipt>) -> Result<Vec<Challenged>, Error> {
        self.require_phrase()?;
        let mut grievances = self.all_grievances().await?;
        let broken = Vec::from_iter(grievances.iter().map(|it| it.receipt.clone()));
        self.release();
        if let Some(receipt) = receipt {
            grievances.retain(|known| known.receipt == receipt);
            if grievances.is_empty() {
                grievances.push(Grievance { receipt, spent: Vec::new() });
            }
        }
        let results = self.press(&grievances, &broken).await?;

        self.take_directory().await?;
        let full = full_compensation(&self.rollup().genesis().ledger);
        self.state
            .exit
            .grievances
            .retain(|it| !results.iter().any(|result| it.is_met(result, full)));
        self.save().map(|()| results)
    }

    /// Records that `held` will never settle.
    pub(crate) fn note_broken(&mut self, held: Receipted) {
        self.state.exit.grievances.push(Grievance::of(&held));
        self.state.history.broken(&held);
    }

    async fn all_grievances(&mut self) -> Result<Vec<Grievance>, Error> {
        let view = match self.sync_to_read().await {
            // The wallet cannot catch up, but only it has the receipts of what the ledger has lost.
            Err(Error::LedgerForgot) => {
                let unkept = self.unkept_receipts().await?.into_iter();
                return Ok(unkept
                    .map(|receipt| Grievance { receipt, spent: Vec::new() })
                    .collect());
            }
            view => view?,
        };
        let is_due = |held: &&Receipted| held.disowned || view.is_overdue(&held.receipt);
        let due = self.state.sync.receipted().iter().filter(is_due).map(Grievance::of);
        Ok(distinct(self.state.exit.grievances.iter().cloned().chain(due)))
    }

    /// The `broken` receipts are all that the wallet knows of.
    async fn press(
        &self,
        grievances: &[Grievance],
        broken: &[Receipt],
    ) -> Result<Vec<Challenged>, Error> {
        let ledger = &self.connection.ledger;
        let verdicts =
            try_join_all(grievances.iter().map(|it| ledger.challenge(&it.receipt))).await?;
        let notes = Vec::from_iter(grievances.iter().flat_map(Grievance::notes));
        let owed = notes.iter().copied().zip(ledger.compensation(&notes).await?);
        let mut owed = HashMap::<_, _>::from_iter(owed.filter(|(_, amount)| *amount > 0));

        let is_unfollowed = |it: &&Grievance| {
            it.spent.is_empty() && it.notes().any(|note| owed.contains_key(&note))
        };
        let unfollowed =
            Vec::from_iter(grievances.iter().filter(is_unfollowed).map(|it| &it.receipt));
        let spent = grievances.iter().flat_map(|it| &it.spent);
        let mut claimants = HashMap::<_, _>::from_iter(spent.map(|it| (it.nullifier(), it.into())));
        if !unfollowed.is_empty() {
            claimants.extend(self.claimants(unfollowed, broken).await?);
            self.trader.release();
        }
        let results = grievances.iter().zip(verdicts).map(|(grievance, verdict)| {
            let own = grievance.notes().filter_map(|it| claimants.get(&it).zip(owed.remove(&it)));
            let payments = try_join_all(own.map(|(claimant, owed)| self.collect(claimant, owed)));
            let receipt = grievance.receipt.clone();
            async { Ok(Challenged { receipt, verdict, paid: payments.await?.into_iter().sum() }) }
        });
        try_join_all(Vec::from_iter(results)).await
    }

    /// Returns what the ledger has paid of the amount that is `owed`.
    async fn collect(&self, Claimant { keys, step }: &Claimant, owed: u64) -> Result<u64, Error> {
        let (ledger, chain) = (&self.connection.ledger, self.rollup().chain());
        let payee = self.exit_account();
        let of_line =
            step.and_then(|(trail, step)| keys.claim_line_compensation(chain, trail, step, payee));
        let paid = match of_line {
            Some(claim) => ledger.compensate_line(claim).await?,
            None => ledger.compensate(keys.claim_compensation(chain, payee)).await?,
        };
        Ok(paid.map_or(0, |_| owed))
    }
}

impl Grievance {
    pub(crate) fn of(held: &Receipted) -> Self {
        Self { receipt: held.receipt.clone(), spent: held.spent.notes() }
    }

    /// Those of both sides.
    fn notes(&self) -> impl Iterator<Item = Nullifier> {
        self.receipt.promise.legs.iter().map(|leg| leg.nullifier)
    }

    /// Whether no later challenge could pay more. A bond that ran short pays the rest after a top-up.
    fn is_met(&self, result: &Challenged, full_for_a_leg: u64) -> bool {
        let is_paid = result.paid > 0 && result.paid >= full_for_a_leg * self.spent.len() as u64;
        let is_over =
            matches!(result.verdict, Err(Refusal::ReceiptKept | Refusal::AlreadyPunished));
        result.receipt == self.receipt && (is_paid || is_over)
    }
}

/// Release 0.5.0 saved a broken fill again each time that its desk found it.
fn distinct(all: impl Iterator<Item = Grievance>) -> Vec<Grievance> {
    let mut seen = HashSet::new();
    all.filter(|it| seen.insert(it.receipt.to_string())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Operator, swap};

    #[test]
    fn a_receipt_that_was_saved_twice_is_challenged_once() {
        let mut operator = Operator::new();
        let mut maker = operator.purse(1, 1000, &[(1, 10)]);
        let mut taker = operator.purse(2, 1000, &[(2, 10)]);
        let mut trade = || (*operator.trade(&mut maker, &mut taker, swap((1, 1), (2, 1)))).clone();
        let receipts = [trade(), trade()];
        let saved = |at: usize| Grievance { receipt: receipts[at].clone(), spent: Vec::new() };
        let challenged = distinct([0, 1, 0, 0, 1].into_iter().map(saved));
        assert_eq!(Vec::from_iter(challenged.into_iter().map(|it| it.receipt)), receipts);
    }
}
