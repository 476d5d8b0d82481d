//! Sending actions so that a crash at any moment loses no answer and repeats no payment.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout_at};
use veil_api::ledger::ScanLeg;
use veil_protocol::{
    Action, Breach, Envelope, Fee, Nullifier, Receipt, Refusal, Submission, Withdrawal,
};

use super::sync::View;
use super::{Error, Notice, Wallet, WithdrawRequest};
use crate::{BadAnswer, Event, Outgoing, PurseError};

/// Long enough for several failovers.
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(30);
/// A command that only finishes another's work should not be held up for long.
const RESUME_PATIENCE: Duration = Duration::from_secs(6);

/// The actions of one command, in order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Flight {
    pub actions: Vec<Submission>,
    /// Tells a repeat of an interrupted `withdraw` from a new one.
    pub request: Option<WithdrawRequest>,
}

/// A flight with a receipt for every action.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Landed {
    pub flight: Flight,
    pub receipts: Vec<Receipt>,
}

/// An action between its receipt and its settlement.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Receipted {
    pub receipt: Receipt,
    pub event: Event,
    /// At least the owner's legs, as they will be posted.
    pub legs: Vec<ScanLeg>,
    pub withdrawal: Option<Withdrawal>,
}

impl Wallet {
    /// Saves `actions`, sends them, and waits for all their answers.
    pub(super) async fn send(
        &mut self,
        view: &mut View,
        actions: Vec<Outgoing>,
        request: Option<WithdrawRequest>,
    ) -> Result<Landed, Error> {
        let actions = actions.into_iter().map(|action| action.submission).collect();
        let flight = Flight { actions, request };
        if flight.actions.is_empty() {
            return Ok(Landed { flight, receipts: Vec::new() });
        }
        // Saved first: once a copy is out, only these very bytes may be sent again.
        self.state.flight = Some(flight.clone());
        self.save()?;
        self.fly(view, flight, false).await
    }

    /// Gets the answers that an interrupted command did not, if the operator gives them.
    pub(super) async fn resume(&mut self, view: &mut View) -> Result<(), Error> {
        let Some(flight) = self.state.flight.clone() else { return Ok(()) };
        match self.fly(view, flight, true).await {
            Ok(_) => self.connection.notify(Notice::Completed),
            Err(Error::Refused(refusal)) => self.connection.notify(Notice::Abandoned(refusal)),
            Err(Error::Unknown) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn fly(&mut self, view: &mut View, flight: Flight, again: bool) -> Result<Landed, Error> {
        let gateway = self.connection.gateway()?;
        let send = |action| if again { gateway.resubmit(action) } else { gateway.submit(action) };
        let answers = futures::future::join_all(flight.actions.iter().map(send));
        let deadline = Instant::now() + if again { RESUME_PATIENCE } else { ANSWER_PATIENCE };
        let answers = timeout_at(deadline, answers).await.map_err(|_| Error::Unknown)?;

        for (action, answer) in flight.actions.iter().zip(&answers) {
            if let Ok(receipt) = answer {
                let legs =
                    own_legs(action, self.rollup().genesis().fee).map_err(PurseError::from)?;
                self.record(view, receipt.clone(), legs, withdrawal_in(action))?;
            }
        }
        let receipts: Result<_, Refusal> = answers.into_iter().collect();
        let landed = receipts.map(|receipts| Landed { flight, receipts });
        if let Ok(landed @ Landed { flight: Flight { request: Some(_), .. }, .. }) = &landed {
            self.save_unreported(landed)?;
        }
        self.state.flight = None;
        self.save()?;
        landed.map_err(Error::Refused)
    }

    /// Checks `receipt` against `legs` and applies them. Returns whether they were news.
    pub(super) fn record(
        &mut self,
        view: &mut View,
        receipt: Receipt,
        legs: Vec<ScanLeg>,
        withdrawal: Option<Withdrawal>,
    ) -> Result<bool, Error> {
        let genuine = self.rollup().verify(receipt.clone())?;
        if !legs.iter().all(|leg| genuine.promises(&Nullifier::of_key(&leg.key), &leg.commitment)) {
            return Err(BadAnswer::WrongAction.into());
        }
        let mut news = None;
        view.ahead.action(&legs, withdrawal.as_ref(), None, &mut |_, event| news = Some(event));
        match news {
            Some(event) => {
                self.state.receipted.push(Receipted { receipt, event, legs, withdrawal })
            }
            None => self.state.history.attach(&receipt),
        }
        Ok(news.is_some())
    }
}

pub(super) fn withdrawal_in(action: &Submission) -> Option<Withdrawal> {
    match action {
        Action::Swap { .. } => None,
        Action::Withdrawal { withdrawal, .. } => Some(*withdrawal),
    }
}

/// The legs of `action` that a purse signed. In a trade its own comes first, and the other is sealed.
fn own_legs(action: &Submission, flat_fee: Fee) -> Result<Vec<ScanLeg>, Breach> {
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
