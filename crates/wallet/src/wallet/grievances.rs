//! Broken receipts, and the compensation that the operator's bond pays for them.

use futures::TryStreamExt;
use futures::future::try_join_all;
use veil_chain::{Refusal, full_compensation};
use veil_protocol::{Height, Nullifier, Receipt};

use super::entries::Receipted;
use super::state::Grievance;
use super::{Error, Wallet};
use crate::{Checkpoint, OwnedNote, Scanner};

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
        let view = self.sync_to_read().await?;
        let is_due = |held: &&Receipted| held.disowned || view.is_overdue(&held.receipt);
        let due = self.state.receipted.iter().filter(is_due).map(Grievance::of);
        let mut grievances = Vec::from_iter(self.state.grievances.iter().cloned().chain(due));
        self.release();
        if let Some(receipt) = receipt {
            grievances.retain(|known| known.receipt == receipt);
            if grievances.is_empty() {
                grievances.push(Grievance { receipt, spent: Vec::new() });
            }
        }
        let results = try_join_all(grievances.into_iter().map(|each| self.press(each))).await?;

        self.take_directory().await?;
        let full = full_compensation(&self.rollup().genesis().ledger);
        self.state.grievances.retain(|it| !results.iter().any(|result| it.is_met(result, full)));
        self.save().map(|()| results)
    }

    /// Records that `held` will never settle.
    pub(super) fn note_broken(&mut self, held: Receipted) {
        self.state.grievances.push(Grievance::of(&held));
        self.state.history.broken(&held);
    }

    async fn press(&self, Grievance { receipt, spent }: Grievance) -> Result<Challenged, Error> {
        let ledger = &self.connection.ledger;
        let verdict = ledger.challenge(&receipt).await?;
        let legs = Vec::from_iter(receipt.promise.legs.iter().map(|leg| leg.nullifier));
        let owed = legs.iter().zip(ledger.compensation(&legs).await?);
        let owed = Vec::from_iter(owed.filter(|(_, amount)| *amount > 0));
        let spent = match spent.is_empty() && !owed.is_empty() {
            true => self.past_notes(&legs).await?,
            false => spent,
        };
        let collect = async |&(nullifier, amount): &(&Nullifier, u64)| {
            let Some(note) = spent.iter().find(|note| note.nullifier() == *nullifier) else {
                return Ok::<_, Error>(0);
            };
            let (chain, payee) = (self.rollup().chain(), self.exit_account());
            let of_line = note.place().and_then(|(line, step)| {
                note.keys.claim_line_compensation(chain, line.trail, step, payee)
            });
            let paid = match of_line {
                Some(claim) => ledger.compensate_line(claim).await?,
                None => ledger.compensate(note.keys.claim_compensation(chain, payee)).await?,
            };
            Ok(paid.map_or(0, |_| amount))
        };
        let paid = try_join_all(owed.iter().map(collect)).await?.into_iter().sum();
        Ok(Challenged { receipt, verdict, paid })
    }

    /// Those of `wanted` that some final batch left the owner with. It reads the whole chain.
    async fn past_notes(&self, wanted: &[Nullifier]) -> Result<Vec<OwnedNote>, Error> {
        let start = Checkpoint::at(&self.rollup().genesis().state);
        let mut batches = self.connection.ledger.scan(start.cursor.batch);
        let mut scanner = Scanner::new(self.rollup(), vec![self.seed.clone()], start);
        scanner.watch_invoices();
        let mut found = Vec::from_iter(wanted.iter().map(|nullifier| scanner.input(nullifier)));
        while let Some(batch) = batches.try_next().await? {
            scanner.scan(&batch, |_, _| ());
            for (found, nullifier) in found.iter_mut().zip(wanted).filter(|(it, _)| it.is_none()) {
                *found = scanner.input(nullifier);
            }
        }
        Ok(found.into_iter().flatten().collect())
    }
}

impl Grievance {
    fn of(held: &Receipted) -> Self {
        Self { receipt: held.receipt.clone(), spent: held.spent.notes() }
    }

    /// Whether no later challenge could pay more. A bond that ran short pays the rest after a top-up.
    fn is_met(&self, result: &Challenged, full_for_a_leg: u64) -> bool {
        let is_paid = result.paid > 0 && result.paid >= full_for_a_leg * self.spent.len() as u64;
        let is_over =
            matches!(result.verdict, Err(Refusal::ReceiptKept | Refusal::AlreadyPunished));
        result.receipt == self.receipt && (is_paid || is_over)
    }
}
