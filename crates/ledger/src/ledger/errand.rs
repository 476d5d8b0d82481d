//! Tells the calls that must get through from those that only take up memory.

use veil_api::ledger::Progress;
use veil_chain::{Call, OpenBlock, Transaction};

use super::Ledger;

/// Why a list of transactions is worth memory that is running out. A list counts as its greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// The ledger has all of it already.
    Repeat,
    /// It adds to the bond, or revokes keys or closes lines. Anyone can do that for free.
    Upkeep,
    /// It takes a real note or a really broken receipt.
    Remedy,
    Decree,
}

impl Errand {
    /// `None` unless the list holds only such calls, after at most one faucet call for their gas.
    pub fn claimed_by(transactions: &[Transaction]) -> Option<Self> {
        let has_gas = matches!(transactions.first()?.call(), Call::Faucet(it) if it.len() <= 1);
        let errands = transactions[usize::from(has_gas)..].iter().map(|it| match it.call() {
            Call::Decree(_) => Some(Self::Decree),
            Call::Exit(_) | Call::Claim(..) | Call::ClaimParked(_) => Some(Self::Remedy),
            Call::Challenge(_) | Call::Compensate(_) | Call::CompensateLine(_) => {
                Some(Self::Remedy)
            }
            Call::Bond(_) | Call::Revoke(_) | Call::CloseLines(_) => Some(Self::Upkeep),
            _ => None,
        });
        errands.collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

impl Ledger {
    /// For a list that claims an errand: that of its new transactions, if they would all take effect on the head.
    pub fn rehearse(&self, transactions: &[Transaction]) -> Option<Errand> {
        let head = self.head();
        let mut trial = OpenBlock::new(head, self.controls.settings.limits, 0);
        let mut new = Vec::new();
        for transaction in transactions {
            let signed = transaction.check_signature(&head.rules().chain).ok()?;
            let works = trial.push(&signed, &self.verifier).is_ok();
            if matches!(self.progress(&transaction.id()), Progress::Unknown | Progress::Refused(_))
            {
                works.then_some(())?;
                new.push(transaction.clone());
            }
        }
        // A remedy that the ledger has already must not carry other calls in.
        if new.is_empty() { Some(Errand::Repeat) } else { Errand::claimed_by(&new) }
    }
}
