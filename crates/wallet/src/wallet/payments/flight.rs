//! Sending actions so that a crash at any moment loses no answer and repeats no payment.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use veil_api::gateway::Outcome;
use veil_api::ledger::ScanLeg;
use veil_market::Era;
use veil_protocol::{
    Action, Breach, Envelope, Fee, Height, Receipt, Refusal, Submission, Withdrawal,
};

use super::state::Flight;
use crate::wallet::state::chain_tag;
use crate::wallet::view::View;
use crate::wallet::{Error, Notice, Wallet};
use crate::{Outgoing, PurseError};

/// Long enough for several failovers.
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(30);
/// A command that only finishes another's work should not be held up for long.
const RESUME_PATIENCE: Duration = Duration::from_secs(6);
/// Few enough that a slow link brings the next answer well within either patience.
const UNANSWERED_MAX: usize = 32;
/// How long an action that is sent at once stays valid. It has to outlast an outage.
pub(crate) const ACTION_LIFETIME: Duration = Duration::from_secs(600);

impl Wallet {
    /// Saves `actions` for the running intent, sends them, and adds their receipts to its record.
    /// Fails with the first refusal, which for a payment is only the gateway's word: see [`Self::pay`].
    pub(crate) async fn send(
        &mut self,
        view: &mut View,
        actions: Vec<Outgoing>,
    ) -> Result<(), Error> {
        let actions: Vec<_> = actions.into_iter().map(|action| action.submission).collect();
        if actions.is_empty() {
            return Ok(());
        }
        if !actions.iter().all(is_move) {
            self.begin_afresh();
        }
        let (fee, intent) = (self.rollup().flat_fee(), self.running_name().cloned());
        for envelope in actions.iter().flat_map(Submission::legs) {
            if let Envelope::Open(leg) = envelope {
                self.state.exit.signatures.add_order(&leg.signed.order);
            }
        }
        let flight = Flight { actions, fee, intent };
        if let Ok(operator) = &view.operator {
            self.save_era(operator.era)?;
        }
        // Saved first: once a copy is out, only these very bytes may be sent again.
        self.state.payments.flight = Some(flight.clone());
        self.save()?;
        self.fly(view, flight, None).await
    }

    /// Gets the answers that an interrupted command did not, if the operator gives them.
    pub(crate) async fn resume_flight(&mut self, view: &mut View) -> Result<(), Error> {
        let Some(mut flight) = self.state.payments.flight.take() else { return Ok(()) };
        // Another folder may have paid the same request meanwhile, so these are only looked for.
        let intent = flight.intent.clone();
        let unsafe_to_send =
            flight.actions.extract_if(.., |it| self.lacks_request_note(intent.as_ref(), it));
        for action in Vec::from_iter(unsafe_to_send) {
            self.state.payments.doubt(&flight, &action);
        }
        self.state.payments.flight = Some(flight.clone());
        let era = self.vault.load(&self.era_file())?.unwrap_or(Era(0));
        match self.fly(view, flight, Some(era)).await {
            Err(Error::Refused(refusal)) => self.warn(Notice::Abandoned(refusal)),
            Ok(()) | Err(Error::Unknown) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub(crate) fn action_expiry(&self, view: &View) -> Height {
        self.rollup().expiry(view.height(), ACTION_LIFETIME)
    }

    /// A copy of this folder may send its flight again after this one has reported a refusal. So that names
    /// the era in which it was first sent. It seldom changes, and therefore has a file of its own.
    fn save_era(&self, era: Era) -> Result<(), Error> {
        if !self.is_scratch && self.vault.load(&self.era_file())? != Some(era) {
            self.vault.save(&self.era_file(), &era)?;
        }
        Ok(())
    }

    fn era_file(&self) -> String {
        format!("era-{}", chain_tag(self.rollup()))
    }

    /// A flight that was saved `earlier` is of that era. An action that has outlived it is left in doubt.
    async fn fly(
        &mut self,
        view: &mut View,
        mut flight: Flight,
        earlier: Option<Era>,
    ) -> Result<(), Error> {
        let gateway = self.connection.gateway()?;
        let actions = flight.actions.clone();
        let send = |action| match earlier {
            Some(era) => gateway.resubmit(&action, era),
            None => gateway.submit(&action).map(Outcome::from).boxed(),
        };
        let answer = |outcome| match outcome {
            Outcome::Receipted(receipt) => Ok(receipt),
            Outcome::Refused(refusal) => Err(Some(refusal)),
            Outcome::Unknown | Outcome::OtherEra(_) => Err(None),
        };
        let mut coming = stream::iter(actions).map(send).buffered(UNANSWERED_MAX).map(answer);
        let patience = if earlier.is_some() { RESUME_PATIENCE } else { ANSWER_PATIENCE };
        let mut answers = Vec::new();
        while let Ok(Some(answer)) = timeout(patience, coming.next()).await {
            answers.push(answer);
        }
        drop(coming);

        let receipted = || {
            let answered = flight.actions.iter().zip(&answers);
            answered.filter_map(|(action, answer)| Some((action, answer.as_ref().ok()?)))
        };
        for (action, receipt) in receipted() {
            let legs = own_legs(action, flight.fee).map_err(PurseError::from)?;
            self.record(view, receipt.clone(), legs, withdrawal_in(action)).await?;
        }
        // Apart, because a bad receipt leaves the whole flight to be sent again.
        receipted().for_each(|(action, receipt)| self.credit(view, &flight, action, receipt));
        let refused = flight.actions.iter().zip(&answers).filter(|(_, answer)| answer.is_err());
        refused.for_each(|(action, _)| self.state.payments.doubt(&flight, action));
        flight.actions.drain(..answers.len());
        self.state.payments.flight = Some(flight).filter(|rest| !rest.actions.is_empty());
        self.save_progress()?;
        if self.state.payments.flight.is_some() {
            return Err(Error::Unknown);
        }
        let all = answers.into_iter().try_for_each(|answer| answer.map(drop));
        all.map_err(|refusal| refusal.map_or(Error::Unknown, Error::Refused))
    }

    /// Adds a receipt to the record of the intent that its action was sent for.
    fn credit(&mut self, view: &View, flight: &Flight, action: &Submission, receipt: &Receipt) {
        if is_move(action) {
            let is_named = self
                .state
                .requests
                .intent_mut(flight.intent.as_ref())
                .is_some_and(|it| it.id.is_some());
            self.state.exposures.moved(receipt, view.notes(), is_named);
        }
        let Some(intent) = self.state.requests.intent_mut(flight.intent.as_ref()) else {
            return;
        };
        if !is_move(action) {
            return intent.payments.push((receipt.clone(), withdrawal_in(action)));
        }
        intent.cost.fee += flight.fee.units().unsigned_abs();
        intent.cost.moves.push(receipt.clone());
    }
}

/// Puts the refusal of an action on the wallet's own notes in the user's terms.
pub(crate) fn explain_own(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Spent { .. } | Refusal::Held { .. }) => Error::SpentElsewhere,
        other => other,
    }
}

pub(crate) fn withdrawal_in(action: &Submission) -> Option<Withdrawal> {
    match action {
        Action::Swap { .. } => None,
        Action::Withdrawal { withdrawal, .. } => Some(*withdrawal),
    }
}

/// In a trade, the other side's leg is sealed.
pub(crate) fn is_move(action: &Submission) -> bool {
    matches!(action, Action::Swap { legs: [Envelope::Open(_), Envelope::Open(_)], .. })
}

/// The legs of `action` that a purse signed. In a trade its own comes first, and the other is sealed.
pub(crate) fn own_legs(action: &Submission, flat_fee: Fee) -> Result<Vec<ScanLeg>, Breach> {
    let filled = match action {
        Action::Swap { legs: [Envelope::Open(own), Envelope::Sealed(_)], first } => {
            vec![own.fill(*first)?]
        }
        _ => {
            let open = action.clone().try_map(|envelope| match envelope {
                Envelope::Open(leg) => Ok(*leg),
                Envelope::Sealed(_) => Err(Breach::BadSeal),
            });
            open?.execute(flat_fee)?
        }
    };
    Ok(filled.iter().map(|leg| (&leg.posted).into()).collect())
}
