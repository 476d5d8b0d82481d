//! Carrying a command out, and judging how it ended.

use super::outcome_file::OutcomeFile;
use super::presence::Presence;
use super::{
    Command, Effect, Exited, Intent, Outcome, Request, SavedRefusal, Untold, Verdict, Withdrawn,
    may_have_run,
};
use crate::wallet::requests::register::GIVEN_UP;
use crate::wallet::sync::awaiting::Goal;
use crate::wallet::{Error, Notice, Wallet};

impl Wallet {
    /// Carries `command` out, or finishes an earlier run of it. Others can use the directory during
    /// its long waits. It is safe to drop the future, or to kill the process, at any moment.
    pub async fn run(&mut self, command: impl Into<Command>) -> Outcome {
        let command = command.into();
        let (wait, verb, id) = (command.wait, command.request.verb(), command.id.clone());
        self.running = None;
        self.warnings.lock().clear();
        if let Err(refusal) = self.require_phrase() {
            return Outcome::undone(refusal, Verdict::Failed);
        }
        let file = match self.begin(command).await {
            Ok(file) => file,
            Err(error) => {
                let is_rerun = !matches!(error, Error::OtherTerms)
                    && may_have_run(self.vault.dir(), verb, id.as_ref());
                return Outcome::undone(
                    error,
                    if is_rerun { Verdict::Unknown } else { Verdict::Failed },
                );
            }
        };
        let presence = id.and_then(|_| Presence::announce(self.vault.dir(), self.running_name()?));
        let is_rerun = self.running.as_ref().is_some_and(|running| running.repeated);
        let was_unfinished = is_rerun && self.intent().conclusion.is_none();
        let result = self.see_through(wait).await;
        if was_unfinished && self.running_index().is_some() && !self.vault.is_released() {
            // The outcome matters more than its cost.
            let _ = self.count_desks_moves().await;
        }
        self.give_back().await;
        drop(presence);
        let outcome = self.conclude(result);
        if !self.vault.is_released() {
            Presence::sweep(self.vault.dir());
        }
        self.running = None;
        Outcome { untold: Untold(file.filter(|_| outcome.verdict != Verdict::Unknown)), ..outcome }
    }

    async fn begin(&mut self, command: Command) -> Result<Option<OutcomeFile>, Error> {
        self.take_directory().await?;
        // A desk that does not answer must not hold a command up.
        if let Some(id) = &command.id
            && let Err(Error::OtherTerms) = self.trader.reserve(id).await
        {
            return Err(Error::OtherTerms);
        }
        self.take_up(command)
    }

    async fn see_through(&mut self, wait: bool) -> Result<Effect, Error> {
        let mut has_reopened = false;
        loop {
            match self.carry_out(wait).await {
                Err(Error::ConcludedMeanwhile) => {}
                Err(error) if self.reopen(&error)? => {
                    let intent = self.intent();
                    let is_shared = intent.id.is_some() && intent.request.is_payment();
                    if std::mem::replace(&mut has_reopened, true) || !is_shared {
                        return Err(error);
                    }
                    self.running.as_mut().expect("a command is running").undone = Some(error);
                }
                result => return result,
            }
        }
    }

    async fn carry_out(&mut self, wait: bool) -> Result<Effect, Error> {
        let intent = self.intent();
        // "All are cancelled" must be true when it is said, whatever was signed since an earlier run.
        let is_stale = intent.id.is_none() && intent.request.is_sweeping();
        let is_half_way =
            matches!(&intent.conclusion, Some(Ok(Effect::Exited(it))) if !it.finished);
        if is_stale || (wait && is_half_way) {
            self.intent_mut().conclusion = None;
        }
        let effect = match self.intent().conclusion.clone() {
            Some(Err(SavedRefusal { cause, retry_after_ms, .. })) => {
                return Err(Error::RefusedEarlier { cause, retry_after_ms });
            }
            Some(Ok(effect)) => {
                self.sync().await?;
                // Doing either of these again can pay nobody twice.
                if (self.intent().request.revokes_one() && self.forget_broken_moves()?)
                    || (matches!(effect, Effect::Exited(_)) && self.forget_broken_payments()?)
                {
                    self.intent_mut().conclusion = None;
                    return Box::pin(self.carry_out(wait)).await;
                }
                // A reorg may have dropped it.
                if matches!(effect, Effect::Deposited(_) | Effect::Transferred(_)) {
                    self.await_inclusion().await?;
                }
                self.brought_up_to_date(effect)
            }
            None => {
                let effect = self.perform(wait).await?;
                self.intent_mut().conclusion = Some(Ok(effect.clone()));
                self.save()?;
                effect
            }
        };
        if self.running.as_ref().is_some_and(|running| running.repeated) {
            self.check_standing(&effect).await?;
        }
        if wait {
            self.await_funds(&effect).await?;
            self.check_standing(&effect).await?;
        }
        self.as_the_ledger_has_it(effect)
    }

    /// What the transactions of `effect` come to by now, whatever they were when it was saved.
    fn as_the_ledger_has_it(&self, effect: Effect) -> Result<Effect, Error> {
        let with_funds = match effect {
            Effect::Minted(_) => Effect::Minted,
            Effect::Deposited(_) => Effect::Deposited,
            Effect::Transferred(_) => Effect::Transferred,
            other => return Ok(other),
        };
        let intent = self.intent();
        match intent.refusal() {
            Some(veil_chain::Refusal::Frozen) => return Err(Error::Refunded),
            Some(GIVEN_UP) => return Err(Error::GivenUp),
            Some(refusal) => return Err(Error::Dropped(refusal)),
            None => {}
        }
        let refused = intent.calls.iter().filter_map(|call| call.clone().err());
        refused.for_each(|refusal| match refusal {
            GIVEN_UP => self.warn(Notice::PaidInPartElsewhere),
            refusal => self.warn(Notice::OnlyInPart(refusal)),
        });
        Ok(with_funds(intent.moved()))
    }

    async fn perform(&mut self, wait: bool) -> Result<Effect, Error> {
        Ok(match self.intent().request.clone() {
            Request::Faucet(funds) => Effect::Minted(self.faucet(&funds).await?),
            Request::Deposit(funds) => Effect::Deposited(self.deposit(funds.as_ref()).await?),
            Request::Withdraw(request) => Effect::Withdrew(self.withdraw(request).await?),
            Request::Offer(request) => Effect::Offered(self.offer(&request).await?.into()),
            Request::Accept(offer) => Effect::Accepted(self.take(&*offer).await?),
            Request::Invoice(request) => Effect::Invoiced(self.invoice(&request).await?.into()),
            Request::Pay(invoice) => Effect::Accepted(self.take(&*invoice).await?),
            Request::RevokeInvoice(invoice) => {
                self.revoke_invoice(&invoice).await?;
                Effect::Revoked(Vec::new())
            }
            Request::Revoke(what) => Effect::Revoked(self.revoke(&what).await?),
            Request::Fund(funds) => Effect::Deposited(self.fund(&funds).await?),
            Request::Transfer(request) => Effect::Transferred(self.transfer(request).await?),
            Request::Exit => Effect::Exited(self.exit(wait).await?),
            Request::Leave => Effect::Exited(self.leave(wait).await?),
        })
    }

    /// Adds what is not saved with an effect.
    fn brought_up_to_date(&self, effect: Effect) -> Effect {
        if let Effect::Withdrew(withdrawn) = effect {
            return Effect::Withdrew(Withdrawn { payees: self.payees(), ..withdrawn });
        }
        if let Effect::Settled(Some(last)) = effect {
            let mut withdrawn = self.withdrawn(0);
            withdrawn.units += u128::from(last.amount);
            withdrawn.payees.push(last.payee);
            return Effect::Withdrew(withdrawn);
        }
        if let Effect::Exited(exited) = effect {
            return Effect::Exited(Exited { withdrawn: self.intent().withdrawn(), ..exited });
        }
        effect
    }

    async fn await_funds(&mut self, effect: &Effect) -> Result<(), Error> {
        match effect {
            Effect::Minted(_) => self.await_inclusion().await,
            Effect::Transferred(_) => self.await_final_transactions().await.map(drop),
            Effect::Deposited(_) => self.await_usable_deposits().await,
            Effect::Withdrew(withdrawn) => {
                for receipt in &withdrawn.receipts {
                    while self.state.sync.receipted().iter().any(|held| held.receipt == *receipt) {
                        let scanned = self.settled.cursor().batch;
                        self.wait_for(Goal::Settled(receipt.clone(), scanned)).await?;
                        self.sync_with_ledger().await?;
                    }
                }
                self.save()
            }
            _ => Ok(()),
        }
    }

    /// An effect may be old, and must not be reported if it has since been undone.
    async fn check_standing(&mut self, effect: &Effect) -> Result<(), Error> {
        let cost = self.intent().cost.clone();
        let receipts = effect.receipts(&cost);
        if matches!(self.check_receipts_stand(&receipts), Err(Error::BrokenReceipt)) {
            self.void_broken().await?;
        }
        self.check_receipts_stand(&receipts)
    }

    /// What this folder's own record says of `result`.
    fn verdict_on(&self, intent: &Intent, result: &Result<Effect, Error>) -> Verdict {
        // It is in a long wait, after which it may pay.
        let has_other_run = || intent.id.is_some() && self.is_being_run(intent);
        match result {
            Ok(_) => Verdict::Done,
            Err(Error::RefusedEarlier { .. }) => Verdict::Refused,
            Err(Error::Refunded) => Verdict::Failed,
            Err(Error::Unknown | Error::Undecided(_) | Error::BegunElsewhere) => Verdict::Unknown,
            Err(_) if self.is_awaited(intent) || self.is_committed(intent) => Verdict::Unknown,
            Err(Error::RefusedElsewhere | Error::OfferNoteSpent) => Verdict::Refused,
            Err(_) if has_other_run() => Verdict::Unknown,
            Err(error) if !error.is_refusal() && self.has_acted(intent) => Verdict::Unknown,
            Err(_) => Verdict::Failed,
        }
    }

    fn conclude(&mut self, result: Result<Effect, Error>) -> Outcome {
        // Without the directory, the state is as it was before the wait.
        let Some(index) = self.running_index() else {
            return Outcome { result, ..Outcome::undone(Error::Unknown, Verdict::Unknown) };
        };
        let intent = &self.state.requests.intents[index];
        let verdict = self.verdict_on(intent, &result);
        let cost = intent.cost.clone();
        let ended_orders = intent.ended_orders.clone();
        let repeated = match &result {
            Ok(_) => self.running.as_ref().is_some_and(|running| running.repeated),
            Err(error) => matches!(error, Error::RefusedEarlier { .. } | Error::RefusedElsewhere),
        };
        let warnings = std::mem::take(&mut *self.warnings.lock());
        let usable = self.running.as_ref().is_some_and(|running| running.is_usable);
        Outcome {
            result,
            verdict,
            repeated,
            usable,
            cost,
            ended_orders,
            warnings,
            untold: Untold(None),
        }
    }
}
