//! Making sure that a payment which is called refused can never settle.
//!
//! A refusal has no signature, and a gateway can pass on an action that it says was refused. A broken
//! receipt does not stop the operator from settling its action later, either. So the wallet believes
//! only a receipt for another action on one of the notes, or the ledger. If it has neither, it spends
//! the note itself.

use veil_api::gateway::Spend;
use veil_protocol::{DEADLINE_BLOCKS, Envelope, Height, Nullifier, Receipt, Submission};

use super::flight::{ACTION_LIFETIME, is_move, own_legs, withdrawal_in};
use super::state::{Doubt, Flight, PaymentsState};
use crate::recovery::Succession;
use crate::wallet::desk_link::borrowing::spent_by;
use crate::wallet::notes::spendable::Notes;
use crate::wallet::view::View;
use crate::wallet::{Effect, Entry, Error, Request, Status, Wallet};
use crate::{Activity, Outgoing};

impl Doubt {
    /// `None` unless `action` of `flight` is a payment.
    pub(super) fn of(flight: &Flight, action: &Submission) -> Option<Self> {
        let Envelope::Open(own) = &action.legs()[0] else { return None };
        let &[leg] = own_legs(action, flight.fee).ok()?.as_slice() else { return None };
        let terms = own.signed.order.terms;
        (!is_move(action)).then(|| Self {
            intent: flight.intent.clone(),
            leg,
            withdrawal: withdrawal_in(action),
            counterparty: terms.counterparty,
            expiry: terms.expiry,
        })
    }

    pub(crate) fn note(&self) -> Nullifier {
        Nullifier::of_key(&self.leg.key)
    }

    fn is_decided_by(&self, receipt: &Receipt) -> bool {
        let mut spent = receipt.promise.legs.iter().map(|leg| leg.nullifier);
        spent.any(|note| note == self.note() || Some(note) == self.counterparty)
    }
}

impl Wallet {
    /// Sends a trade or a withdrawal. An error that is a refusal is true, whatever the gateway does.
    /// `explain` puts the operator's refusal in the user's terms.
    pub(crate) async fn pay(
        &mut self,
        view: &mut View,
        action: Outgoing,
        explain: fn(Error) -> Error,
    ) -> Result<(), Error> {
        if let Some(refusal) = view.operator.as_ref().ok().and_then(|it| it.refusing.clone()) {
            return Err(Error::Refused(refusal));
        }
        let paid = self.intent().payments.len();
        let refusal = match self.send(view, vec![action]).await {
            Err(refusal @ Error::Refused(_)) => explain(refusal),
            sent => return sent,
        };
        match self.end_doubts(view).await {
            _ if self.intent().payments.len() > paid => Ok(()),
            Ok(()) => Err(refusal),
            Err(_) => Err(Error::Unproven(refusal.into())),
        }
    }

    /// Returns once each payment that was sent for the running intent has a receipt, or never can.
    pub(crate) async fn end_doubts(&mut self, view: &mut View) -> Result<(), Error> {
        let own = |wallet: &Self| {
            let doubts = wallet.state.payments.doubts.iter();
            Vec::from_iter(
                doubts.filter(|it| it.intent.as_ref() == wallet.running_name()).map(Doubt::note),
            )
        };
        if own(self).is_empty() {
            return Ok(());
        }
        // The gateway may be silent on this, and still take the move.
        let _ = self.look_doubts_up(view).await;
        let voided = self.void(view, &own(self)).await;
        if !own(self).is_empty() {
            self.look_doubts_up(view).await?;
        }
        self.save()?;
        match voided {
            _ if own(self).is_empty() => Ok(()),
            Err(cause) => Err(Error::Unproven(cause.into())),
            Ok(()) => Err(Error::Unknown),
        }
    }

    /// Spends the notes on which the operator could still settle an action whose receipt it broke.
    pub(crate) async fn void_broken(&mut self) -> Result<(), Error> {
        let mut view = self.sync_to_act().await?;
        let is_live = |entry: &&Entry| {
            let expiry = entry.height.map(|height| self.rollup().expiry(height, ACTION_LIFETIME));
            entry.status == Status::Broken && expiry.is_some_and(|it| !view.has_passed(it))
        };
        let broken = self.state.history.recent().iter().filter(is_live);
        let notes = Vec::from_iter(broken.map(|entry| entry.event.id));
        self.void(&mut view, &notes).await.map_err(|cause| Error::Unproven(cause.into()))
    }

    /// Ends each doubt that a receipt decides. If it is the payment's own, its intent gets it.
    pub(crate) async fn look_doubts_up(&mut self, view: &mut View) -> Result<(), Error> {
        for doubt in self.state.payments.doubts.clone() {
            let held = self.state.sync.standing();
            let mut receipt =
                held.map(|held| &held.receipt).find(|it| doubt.is_decided_by(it)).cloned();
            if receipt.is_none() {
                let notes = Vec::from_iter([doubt.note()].into_iter().chain(doubt.counterparty));
                let spends = self.connection.look_up(&notes).await?;
                receipt = spends.into_iter().flatten().find_map(|spend| match spend {
                    Spend::Action { receipt, .. } => {
                        Some(receipt).filter(|it| doubt.is_decided_by(it))
                    }
                    Spend::Other => None,
                });
            }
            let Some(receipt) = receipt else { continue };
            if self.rollup().verify(receipt.clone())?.promises(&doubt.note(), &doubt.leg.commitment)
            {
                self.record(view, receipt.clone(), vec![doubt.leg], doubt.withdrawal).await?;
                if let Some(intent) = self.state.requests.intent_mut(doubt.intent.as_ref()) {
                    intent.payments.push((receipt, doubt.withdrawal));
                }
            }
            self.state.payments.doubts.retain(|other| *other != doubt);
        }
        Ok(())
    }

    /// Ends each doubt that the ledger decides against.
    pub(crate) fn drop_void_doubts(&mut self, view: &View) -> Result<(), Error> {
        for doubt in self.state.payments.doubts.clone() {
            if self.settled.holds(&doubt.note()) && !view.has_passed(doubt.expiry) {
                continue;
            }
            let signed_at = doubt.expiry.saturating_sub(self.rollup().expiry(0, ACTION_LIFETIME));
            let closed = self
                .find_closed(|it| it.block < Some(signed_at), |it| it.event.id == doubt.note())?;
            let is_settled =
                |entry: &&Entry| entry.status == Status::Final || entry.block.is_some();
            let is_void = match closed.iter().find(is_settled) {
                Some(spend) => !matches!(
                    spend.event.activity,
                    Activity::Trade(_) | Activity::Paid(_) | Activity::Withdrawal(_)
                ),
                None => view.has_passed(doubt.expiry) && !self.state.sync.has_unconfirmed(),
            };
            self.state.payments.doubts.retain(|other| !is_void || *other != doubt);
        }
        Ok(())
    }

    /// Concludes the intents whose payments have settled, for when the operator gives no receipt.
    /// Returns whether the running one is among them.
    pub(crate) fn conclude_landed(&mut self) -> bool {
        let (landed, mut is_running) = (self.state.payments.landed.clone(), false);
        let has_landed = |doubt: &Doubt| landed.contains(&doubt.leg.commitment);
        let is_over = |flight: &mut Flight| {
            flight.actions.iter().all(|it| Doubt::of(flight, it).is_some_and(|it| has_landed(&it)))
        };
        if let Some(flight) = self.state.payments.flight.take_if(is_over) {
            flight.actions.iter().for_each(|action| self.state.payments.doubt(&flight, action));
        }
        for doubt in Vec::from_iter(self.state.payments.doubts.extract_if(.., |it| has_landed(it)))
        {
            let is_its = self.running_name() == doubt.intent.as_ref();
            // An exit goes on with whatever is left.
            let intent = self.state.requests.intent_mut(doubt.intent.as_ref());
            if let Some(intent) = intent.filter(|it| it.request != Request::Leave) {
                intent.conclusion = Some(Ok(Effect::Settled(doubt.withdrawal)));
                is_running |= is_its;
            }
        }
        is_running
    }

    /// Spends those of `notes` that `view` holds.
    pub(crate) async fn void(&mut self, view: &mut View, notes: &[Nullifier]) -> Result<(), Error> {
        if !notes.iter().any(|note| view.holds(note)) {
            return Ok(());
        }
        self.require_operator(view)?;
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
        let plan = |wallet: &Self, _: &View, mut spendable: Notes| {
            spendable.release(notes);
            let moves =
                wallet.plan(&spendable, |purse| purse.hard_cancel_all(&rollup, notes, soon))?;
            let spent = spent_by(&moves);
            Ok((moves, spent))
        };
        let moves = self.plan_on_loan(view, None, plan).await?;
        self.send(view, moves).await
    }
}

impl PaymentsState {
    /// Remembers `action` of `flight`, if it is a payment, as one that may yet settle.
    pub(super) fn doubt(&mut self, flight: &Flight, action: &Submission) {
        self.doubts.extend(Doubt::of(flight, action));
    }

    /// Remembers which of these settled legs are of payments that have no answer.
    pub(crate) fn note_landed(&mut self, trail: &[Succession]) {
        let flown = self.flight.iter().flat_map(|flight| {
            flight.actions.iter().filter_map(|action| Doubt::of(flight, action))
        });
        let doubts = self.doubts.iter().cloned().chain(flown);
        let open = Vec::from_iter(doubts.map(|doubt| doubt.leg.commitment));
        self.landed.extend(trail.iter().map(|step| step.leg.commitment));
        self.landed.retain(|made| open.contains(made));
    }
}

impl View {
    /// Whether every batch that could hold an action with this expiry has been scanned, short of one
    /// that the operator would pay for as late.
    pub(super) fn has_passed(&self, expiry: Height) -> bool {
        let finalized = &self.ledger.finalized;
        let is_over =
            finalized.rollup.height > expiry || finalized.height > expiry + DEADLINE_BLOCKS;
        !self.is_behind && (finalized.frozen || is_over)
    }
}
