//! Leaving by withdrawals while the operator works, and by force for whatever it does not pay.
//!
//! A forced exit shows everyone a note's balances and where it came from. A withdrawal shows neither.

use std::time::Duration;

use tokio::time::timeout;
use veil_protocol::{Asset, DEADLINE_BLOCKS, Height};

use super::awaiting::Goal;
use super::view::View;
use super::{Amount, Error, Exited, Wallet, WithdrawRequest};
use crate::{OwnedNote, totals};

/// The longest that a slow operator can put the demands off by, beside the deadline of its receipts.
const WITHDRAWING_PATIENCE: Duration = Duration::from_secs(60);

impl Wallet {
    pub(super) async fn leave(&mut self, until_empty: bool) -> Result<Exited, Error> {
        match self.leave_quietly(until_empty).await {
            Ok(Some(pending)) => Ok(pending),
            Err(error @ Error::ConcludedMeanwhile) => Err(error),
            _ => self.exit(until_empty).await,
        }
    }

    /// `None` once it is time to demand whatever is left.
    async fn leave_quietly(&mut self, until_empty: bool) -> Result<Option<Exited>, Error> {
        if self.connection.gateway().is_err() {
            return Ok(None);
        }
        let Ok(view) = timeout(WITHDRAWING_PATIENCE, self.withdraw_everything()).await else {
            return Ok(None);
        };
        let mut view = view?;
        let deadline = self.state.receipted.iter().map(|held| held.receipt.promise.deadline).min();
        // The operator chooses a receipt's deadline, so a far one must not put the demands off.
        let deadline = deadline.map(|it| it.min(view.height() + DEADLINE_BLOCKS));
        while self.may_settle_in_time(&view, deadline) {
            if !until_empty {
                return self.exited(&view).await.map(Some);
            }
            self.wait_for(Goal::Finality(view.ledger.into())).await?;
            view = self.sync_with_ledger().await?;
        }
        Ok(None)
    }

    fn may_settle_in_time(&self, view: &View, deadline: Option<Height>) -> bool {
        !self.state.receipted.is_empty()
            && Some(view.height()) <= deadline
            && !view.ledger.head.frozen
    }

    /// Ends every offer and order by spending its note, as no exchange may hold an exit up.
    async fn withdraw_everything(&mut self) -> Result<View, Error> {
        let mut view = self.sync_without_exchanges().await?;
        self.require_operator(&mut view)?;
        if let Some(refusal) = view.operator.as_ref().ok().and_then(|it| it.refusing.clone()) {
            return Err(Error::Refused(refusal));
        }
        let settled = self.settled.notes().map(|found| &found.note);
        if settled.chain(view.notes()).any(|note| self.is_exiting(&view, note)) {
            return Err(Error::Exiting);
        }
        let shown = |wallet: &Self, view: &View| {
            let notes = view.notes().map(OwnedNote::nullifier);
            notes.filter(|note| wallet.state.exposures.is_shown(note)).collect()
        };
        self.spend_notes(&mut view, shown).await?;
        if let Some(batch) = self.batch_to_keep_clear_of(&view) {
            self.keep_distance(batch, &[]).await?;
            view = self.sync_without_exchanges().await?;
        }
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
        // The fee token last, as it pays for the others.
        for asset in totals(view.notes()).into_keys().rev() {
            self.require_operator(&mut view)?;
            let request = WithdrawRequest {
                asset,
                amount: Amount::All,
                payee: WithdrawRequest::FRESH_ACCOUNT,
            };
            let notes = self.spendable(&view).await?;
            match self.plan(&notes, |purse| request.sign(purse, &rollup, soon)) {
                // Only dust is left of it.
                Err(Error::NoFunds) if asset == Asset::FEE => {}
                actions => self.send_payments(&mut view, actions?).await?,
            }
        }
        Ok(view)
    }
}
