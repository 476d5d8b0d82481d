//! Issuing invoices, each under a key that every device of the owner watches.

use std::time::Duration;

use veil_protocol::{Height, Lapse, Refusal};

use super::flight::explain_own;
use super::state::PaymentsState;
use super::taking::{HalfTerms, OtherHalf};
use crate::wallet::desk_link::borrowing::{Wanted, spent_by};
use crate::wallet::notes::spendable::Notes;
use crate::wallet::view::View;
use crate::wallet::{Error, InvoiceRequest, Wallet};
use crate::{Activity, Invoice, Outgoing, OwnedNote, Prepared, Purse, PurseError, Rollup};

impl Wallet {
    /// Whether anyone could still pay `invoice`, whoever issued it.
    pub async fn is_payable(&mut self, invoice: &Invoice) -> Result<bool, Error> {
        self.running = None;
        let mut view = self.sync_to_act().await?;
        if view.ledger.finalized.frozen {
            return Ok(false);
        }
        view.operator = Ok(view.operator?);
        let spend = self.connection.look_up(&[invoice.nullifier]).await?.pop();
        Ok(spend.flatten().is_none() && !invoice.terms().has_expired(&view))
    }

    pub(crate) async fn invoice(&mut self, request: &InvoiceRequest) -> Result<Invoice, Error> {
        let mut view = self.sync_to_act().await?;
        self.require_operator(&mut view)?;
        self.require_pins()?;
        if request.funds.amount == 0 {
            return Err(PurseError::ZeroAmount.into());
        }
        let lifetime = Duration::from_millis(request.lifetime_ms);
        let sign = |wallet: &Self, view: &View, number| {
            let expiry = wallet.rollup().expiry(view.height(), lifetime);
            let lapse = view.now().and_then(|now| {
                let until = now.saturating_add(request.lifetime_ms.div_ceil(1000));
                Some((until, Lapse::new(until, now)?))
            });
            Invoice::sign(&wallet.seed, wallet.rollup(), number, request.funds, expiry, lapse)
        };
        let invoice = self.claim_invoice(&mut view, lifetime, sign).await?;
        self.begin_afresh();
        let unpaid = self.settled.unpaid();
        self.state
            .payments
            .invoices
            .retain(|old| old.nullifier != invoice.nullifier && unpaid.has(&old.nullifier));
        self.state.payments.invoices.push(invoice.clone());
        Ok(invoice)
    }

    /// Spends the key of `invoice` in a move.
    pub(crate) async fn revoke_invoice(&mut self, invoice: &Invoice) -> Result<(), Error> {
        let mut view = self.sync_to_act().await?;
        self.forget_broken_moves()?;
        if self.intent().has_spent(&invoice.nullifier) {
            return Ok(());
        }
        self.require_operator(&mut view)?;
        // Release 0.5.0 may have given the key of one that is past its last block to a new invoice.
        let empty = view.ahead.input(&invoice.nullifier);
        let empty = empty
            .filter(|note| note.is_empty() && invoice.expiry >= view.height())
            .ok_or(Error::InvoiceNotOpen)?;
        let moves = self.plan_spending_keys(&mut view, &[empty], |_| ()).await?;
        self.begin_afresh();
        self.intent_mut().doomed = vec![invoice.nullifier];
        match self.send(&mut view, moves).await {
            Err(Error::Refused(Refusal::Spent { leg: 1 })) => Err(Error::InvoiceNotOpen),
            sent => sent.map_err(explain_own),
        }
    }

    /// Signs the moves that spend these `empty` notes of invoice keys, with the notes that `narrow` leaves.
    pub(super) async fn plan_spending_keys(
        &mut self,
        view: &mut View,
        empty: &[OwnedNote],
        narrow: fn(&mut Notes),
    ) -> Result<Vec<Outgoing>, Error> {
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
        let plan = |wallet: &Self, _: &View, mut notes: Notes| {
            narrow(&mut notes);
            let moves = wallet.plan(&notes, |purse| {
                let mut moves = Vec::new();
                for note in empty {
                    moves.extend(purse.spend_empty(&rollup, note, soon)?.into_actions());
                }
                Ok(moves)
            })?;
            let spent = spent_by(&moves);
            Ok((moves, spent))
        };
        self.plan_on_loan(view, Some(Wanted::default()), plan).await
    }
}

impl PaymentsState {
    /// This directory's invoices that can still be paid.
    pub(crate) fn open_invoices(&self, view: &View) -> impl Iterator<Item = &Invoice> {
        self.invoices.iter().filter(|invoice| {
            !view.ledger.finalized.frozen
                && view.ahead.unpaid().has(&invoice.nullifier)
                && !invoice.terms().has_expired(view)
        })
    }
}

impl OtherHalf for Invoice {
    const GONE: Error = Error::InvoiceGone;
    const EXPIRED: Error = Error::InvoiceExpired;
    const UNSOUND: Error = Error::InvoiceUnsound;
    const OWN: Error = Error::OwnInvoice;

    fn terms(&self) -> HalfTerms {
        HalfTerms {
            nullifier: self.nullifier,
            expiry: self.expiry,
            until: self.timing.until,
            mark: self.payment_mark(),
            activity: Activity::Paid(self.funds),
            price: Wanted { funds: self.funds, allowance: self.allowance.into() },
        }
    }

    fn complete(
        &self,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        purse.pay(rollup, self, expiry)
    }
}
