//! Leaving by withdrawals while the operator works, and by force for whatever it does not pay.
//!
//! A forced exit shows everyone a note's balances and where it came from. A withdrawal shows neither.

use std::time::{Duration, Instant};

use tokio::time::timeout;
use veil_protocol::{Asset, DEADLINE_BLOCKS, Height, Refusal, Unavailable};

use crate::wallet::desk_link::borrowing::spent_by;
use crate::wallet::payments::revoke::Orders;
use crate::wallet::sync::awaiting::Goal;
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Exited, Notice, Wallet, WithdrawRequest};
use crate::{OwnedNote, totals};

/// A slow operator can put the demands off by this, beside the deadline of a receipt.
const WITHDRAWING_PATIENCE: Duration = Duration::from_secs(60);
/// An operator that is silent for longer, or says that a part of it is down, does not count as working.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(10);
/// Funds that are shown again during so many waits are another device's, which no wait can keep off them.
const WAITS_MAX: usize = 3;

impl Wallet {
    pub(crate) async fn leave(&mut self, until_empty: bool) -> Result<Exited, Error> {
        loop {
            match self.leave_quietly(until_empty).await {
                Ok(Some(pending)) => return Ok(pending),
                Err(error) if until_empty && error.is_ledger_outage() => {
                    self.wait_for(Goal::LedgerBack).await?;
                }
                // These say nothing of the operator.
                Err(
                    error @ (Error::ConcludedMeanwhile
                    | Error::Ledger(_)
                    | Error::LedgerStalled
                    | Error::TradedElsewhere
                    | Error::Vault(_)),
                ) => return Err(error),
                _ => return self.exit(until_empty).await,
            }
        }
    }

    /// `None` once it is time to demand whatever is left.
    async fn leave_quietly(&mut self, until_empty: bool) -> Result<Option<Exited>, Error> {
        if self.connection.gateway().is_err() {
            return Ok(None);
        }
        let (block_time, started) = (self.rollup().genesis().block_time(), Instant::now());
        let patience = WITHDRAWING_PATIENCE.max(block_time * DEADLINE_BLOCKS);
        let mut hidings = 0;
        let Ok(view) = timeout(patience, self.wait_out_refusals(&mut hidings)).await else {
            return if hidings > WAITS_MAX { Err(Error::TradedElsewhere) } else { Ok(None) };
        };
        let mut view = view?;
        let deadline =
            self.state.sync.receipted().iter().map(|held| held.receipt.promise.deadline).min();
        // The operator chooses a receipt's deadline, and when to give it. Neither may put the demands off.
        let overrun = started.elapsed().saturating_sub(WITHDRAWING_PATIENCE);
        let blocks = DEADLINE_BLOCKS.saturating_sub(overrun.div_duration_f64(block_time) as Height);
        let deadline = deadline.map(|it| it.min(view.height() + blocks));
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
        !self.state.sync.receipted().is_empty()
            && Some(view.height()) <= deadline
            && !view.ledger.head.frozen
    }

    /// Showing notes to everyone cannot be undone, so a refusal that passes is no reason for it.
    async fn wait_out_refusals(&mut self, hidings: &mut usize) -> Result<View, Error> {
        let mut down_since: Option<Instant> = None;
        loop {
            let paid =
                |wallet: &Self| wallet.intent().cost.moves.len() + wallet.intent().payments.len();
            let receipts_before = paid(self);
            let error = match self.withdraw_everything(hidings).await {
                Ok(view) => return Ok(view),
                Err(error) if !may_pass(&error, Duration::ZERO) => return Err(error),
                Err(error) => error,
            };
            // Each outage is timed by itself. A receipt, or a refusal for mere load, ends one.
            let is_outage = !may_pass(&error, Duration::MAX);
            let since =
                down_since.filter(|_| paid(self) == receipts_before).unwrap_or_else(Instant::now);
            if !may_pass(&error, since.elapsed()) {
                return Err(error);
            }
            down_since = is_outage.then_some(since);
            self.wait_for(Goal::AnotherTry).await?;
        }
    }

    /// Ends every offer and order by spending its note, as no exchange may hold an exit up.
    /// It counts in `hidings` how often it has had to take funds off shown notes.
    async fn withdraw_everything(&mut self, hidings: &mut usize) -> Result<View, Error> {
        let mut view = self.sync().await?;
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
            notes.filter(|note| wallet.state.exposures.is_shown(note)).collect::<Vec<_>>()
        };
        // A trade during the wait shows a note again.
        loop {
            self.spend_notes(&mut view, Orders::End, shown).await?;
            let Some(batch) = self.batch_to_keep_clear_of(&view) else { break };
            *hidings += 1;
            // The only other way out would show these notes to everyone.
            if *hidings > WAITS_MAX {
                self.warn(Notice::WithdrawsAtOnce);
                break;
            }
            // This folder's bot would never let it end.
            let kept =
                Vec::from_iter(view.notes().filter(|_| *hidings > 1).map(OwnedNote::nullifier));
            self.keep_distance(batch, &kept).await?;
            view = self.sync().await?;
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
            let plan = |wallet: &Self, view: &View, notes| {
                // Another device has taken funds for an order, and ending that needs the fee tokens.
                if shown(wallet, view).iter().any(|note| !view.is_parked(note)) {
                    return Err(Error::SpentElsewhere);
                }
                let actions =
                    wallet.plan(&notes, |purse| request.sign(purse, &rollup, None, soon))?;
                let spent = spent_by(&actions);
                Ok((actions, spent))
            };
            match self.plan_on_loan(&mut view, None, plan).await {
                // Only dust is left of it.
                Err(Error::NoFunds) if asset == Asset::FEE => {}
                actions => self.send_payments(&mut view, actions?).await?,
            }
        }
        Ok(view)
    }
}

/// Whether withdrawing is worth another try, after `error` and so long.
fn may_pass(error: &Error, tried_for: Duration) -> bool {
    use Unavailable::{Overloaded, PostingBacklog, ProvingBacklog, RateLimited, WindingDown};
    match error {
        Error::Unproven(cause) => may_pass(cause, tried_for),
        Error::SpentElsewhere | Error::Withdrawing => true,
        Error::DepositArriving | Error::OperatorDown(_) | Error::Unknown | Error::Blocked => {
            tried_for < OUTAGE_PATIENCE
        }
        Error::Refused(Refusal::Unavailable { cause, .. }) => match cause {
            Overloaded | RateLimited | ProvingBacklog | PostingBacklog => true,
            WindingDown => false,
            _ => tried_for < OUTAGE_PATIENCE,
        },
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_waited_out_and_an_outage_or_silence_only_briefly() {
        let refused =
            |cause: Unavailable| Error::Refused(cause.retry_after(Duration::from_secs(1)));
        let tries = |error| [0, 30].map(|seconds| may_pass(&error, Duration::from_secs(seconds)));
        assert_eq!(tries(refused(Unavailable::ProvingBacklog)), [true, true]);
        assert_eq!(tries(Error::Unproven(refused(Unavailable::Overloaded).into())), [true, true]);
        assert_eq!(tries(refused(Unavailable::NoProvers)), [true, false]);
        assert_eq!(tries(refused(Unavailable::WindingDown)), [false, false]);
        assert_eq!(tries(Error::OperatorDown(String::new())), [true, false]);
    }
}
