//! Catching up: the final ledger first, then its inbox, saved receipts, and the operator.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use veil_api::gateway::Spend;
use veil_api::ledger::{LedgerStatus, ScanBatch};
use veil_api::sequencer::SequencerStatus;
use veil_protocol::{Change, Height, Nullifier, PostedAction, PostedLeg, Receipt};

use super::connection::{OPERATOR_PATIENCE, ask};
use super::{Error, Notice, Wallet};
use crate::recovery::add_unsettled;
use crate::{Activity, BadAnswer, Event, OwnedNote, Scanner};

/// Another device may trade faster than one lookup a step can follow.
const FOLLOW_FOR: Duration = Duration::from_secs(20);

/// A command that fails without the operator can afford to outwait several hung gateways.
const PATIENCE_TO_ACT: Duration = Duration::from_secs(12);

/// The present, as far as it can be known.
pub(super) struct View {
    pub ledger: LedgerStatus,
    /// The operator's status, or why there is none.
    pub operator: Result<SequencerStatus, Error>,
    /// The settled notes, with waiting deposits and receipted actions applied.
    pub ahead: Scanner,
    /// Deposits and exits that wait in the inbox, or the claims paid since a freeze.
    pub unsettled: Vec<Event>,
}

impl View {
    pub fn notes(&self) -> impl Iterator<Item = &OwnedNote> {
        self.ahead.notes().map(|found| &found.note)
    }

    pub fn holds(&self, nullifier: &Nullifier) -> bool {
        self.ahead.holds(nullifier)
    }

    /// Whether an exit of the note is in the inbox, or has been paid since a freeze.
    pub fn is_exiting(&self, nullifier: &Nullifier) -> bool {
        let mut events = self.unsettled.iter();
        events.any(|event| matches!(event.activity, Activity::Exit(_)) && event.id == *nullifier)
    }

    /// The least height that a batch opened from now on can have.
    pub fn height(&self) -> Height {
        self.ledger.finalized.height
    }

    /// Whether the last block that could have kept `receipt` has been made without it.
    pub fn is_overdue(&self, receipt: &Receipt) -> bool {
        super::history::is_overdue(receipt, &self.ledger.head)
    }
}

impl Wallet {
    /// Catches up with everything. An operator that is down is noted in the view, and no error.
    pub(super) async fn sync(&mut self) -> Result<View, Error> {
        self.sync_within(OPERATOR_PATIENCE).await
    }

    async fn sync_within(&mut self, patience: Duration) -> Result<View, Error> {
        let connection = self.connection.clone();
        let operator = connection.operator_status(patience);
        let (operator, view) = tokio::join!(operator, self.sync_with_ledger());
        let mut view = View { operator, ..view? };
        if view.ledger.finalized.frozen {
            view.operator = Err(Error::Frozen);
        }
        if view.operator.is_ok() {
            // First, so that the last fills of an order that has ended are found too.
            self.visit_exchanges().await;
            // An operator that lies must not be able to stop a balance or an exit.
            match self.sync_with_operator(&mut view).await {
                Err(error @ (Error::OperatorDown(_) | Error::BadAnswer(_))) => {
                    view.operator = Err(error);
                }
                other => other?,
            }
        }
        // Past its expiry an offer could be filled only late, and spending its note ends even that.
        self.state
            .offers
            .retain(|offer| view.holds(&offer.nullifier) && offer.expiry >= view.height());
        self.follow_orders(&view);
        self.save()?;
        Ok(view)
    }

    /// [`Self::sync`] for a command that only reads, telling the user what it could not find out.
    pub(super) async fn sync_to_read(&mut self) -> Result<View, Error> {
        let view = self.sync().await?;
        match view.operator {
            Err(Error::OperatorDown(_)) => self.connection.notify(Notice::OperatorSilent),
            Err(Error::BadAnswer(answer)) => self.connection.notify(Notice::Distrusted(answer)),
            Err(Error::Frozen) => self.connection.notify(Notice::Frozen),
            _ => {}
        }
        if self.state.flight.is_some() {
            self.connection.notify(Notice::Unresolved);
        }
        let mut receipts = self.state.receipted.iter().map(|receipted| &receipted.receipt);
        if let Some(late) = receipts.find(|receipt| view.is_overdue(receipt)) {
            self.connection.notify(Notice::Overdue(late.promise.deadline));
        }
        Ok(view)
    }

    /// [`Self::sync`] for a command that signs actions, which must not start on an unknown.
    pub(super) async fn sync_to_act(&mut self) -> Result<View, Error> {
        let view = self.sync_within(PATIENCE_TO_ACT).await?;
        let view = View { operator: Ok(view.operator?), ..view };
        if self.state.flight.is_some() { Err(Error::Unknown) } else { Ok(view) }
    }

    async fn sync_with_ledger(&mut self) -> Result<View, Error> {
        self.resend_transactions().await?;
        let ledger = self.connection.ledger.status().await?;
        self.scan(ledger.finalized.rollup.batches).await?;
        let frozen = ledger.finalized.frozen;
        if frozen {
            self.state.flight = None;
            self.close_receipts(u64::MAX, None);
        }
        let (mut ahead, mut unsettled) = ([self.settled.clone()], Vec::new());
        let seen = |_, event| unsettled.push(event);
        add_unsettled(&self.connection.ledger, &mut ahead, frozen, seen).await?;
        let [mut ahead] = ahead;
        for receipted in &self.state.receipted {
            ahead.action(&receipted.legs, receipted.withdrawal.as_ref(), None, &mut |_, _| ());
        }
        Ok(View { ledger, operator: Err(Error::NoGateway), ahead, unsettled })
    }

    async fn sync_with_operator(&mut self, view: &mut View) -> Result<(), Error> {
        self.resume(view).await?;
        self.follow_operator(view).await
    }

    async fn scan(&mut self, batches: u64) -> Result<(), Error> {
        let mut stream = self.connection.ledger.scan(self.settled.cursor().batch);
        let mut saved = Instant::now();
        while let Some(batch) = stream.try_next().await? {
            self.take_batch(&batch);
            if saved.elapsed() >= self.connection.checkpoint_every {
                self.save()?;
                let batch = batch.number + 1;
                self.connection.notify(Notice::Scanning { batch, batches: batches.max(batch) });
                saved = Instant::now();
            }
        }
        Ok(())
    }

    fn take_batch(&mut self, batch: &ScanBatch) {
        let history = &mut self.state.history;
        self.settled.scan(batch, |_, event| history.settled(event, batch));
        self.close_receipts(batch.number, Some(batch));
    }

    /// Moves the receipts for batches up to `number` into the history, as kept by `batch` or broken.
    fn close_receipts(&mut self, number: u64, batch: Option<&ScanBatch>) {
        let due = self.state.receipted.extract_if(.., |held| held.receipt.promise.batch <= number);
        for receipted in due {
            if batch.is_some_and(|batch| super::history::keeps(batch, &receipted.receipt)) {
                self.state.history.attach(&receipted.receipt);
            } else {
                self.state.history.broken(receipted.event, receipted.receipt);
                self.connection.notify(Notice::Broken);
            }
        }
    }

    /// Finds the actions that this directory did not send: offers that were taken, and other devices.
    async fn follow_operator(&mut self, view: &mut View) -> Result<(), Error> {
        let started = Instant::now();
        while started.elapsed() < FOLLOW_FOR {
            let spends = self.next_spends(view).await?;
            if spends.is_empty() {
                return Ok(());
            }
            for (receipt, posted) in spends {
                let legs = posted.legs().iter().map(Into::into).collect();
                if !self.record(view, receipt, legs, posted.withdrawal().copied())? {
                    return Err(BadAnswer::WrongAction.into());
                }
            }
        }
        Err(Error::OperatorDown("another device trades too fast to follow".into()))
    }

    /// The actions that spend the notes in `view` and can be applied now, in order.
    async fn next_spends(&self, view: &View) -> Result<Vec<(Receipt, PostedAction)>, Error> {
        let nullifiers: Vec<_> = view.notes().map(OwnedNote::nullifier).collect();
        let spends = ask(self.connection.gateway()?.lookup(&nullifiers)).await?;
        let by_place = spends.into_iter().flatten().filter_map(|spend| match spend {
            Spend::Action { receipt, posted } => {
                Some(((receipt.promise.batch, receipt.promise.index), (receipt, posted)))
            }
            Spend::Other => None,
        });
        // An own leg on an unknown note is a split, or a merge with a note that is yet to be found.
        // Only in the earliest action can it not be the second.
        let is_unfound = |leg: &PostedLeg| {
            let pad = self.seed.pad(self.rollup().chain(), &leg.key, &leg.salt);
            !view.holds(&leg.nullifier()) && Change::decrypt(&leg.ciphertext, &pad).is_some()
        };
        let mut actions = BTreeMap::from_iter(by_place).into_values();
        let earliest = actions.next();
        let clear = actions.filter(|(_, posted)| !posted.legs().iter().any(is_unfound));
        Ok(earliest.into_iter().chain(clear).collect())
    }
}
