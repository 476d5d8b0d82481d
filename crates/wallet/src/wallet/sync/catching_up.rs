//! Catching up: the final ledger first, then its inbox, saved receipts, the desk and the operator.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use veil_api::ledger::LedgerStatus;
use veil_chain::Header;
use veil_desk::Sighting;

use super::state::Landmark;
use crate::Event;
use crate::recovery::{Succession, add_unsettled};
use crate::wallet::connection::OPERATOR_PATIENCE;
use crate::wallet::view::View;
use crate::wallet::{Error, Notice, Wallet};

/// A command that fails without the operator can afford to wait out several hung gateways.
pub(crate) const PATIENCE_TO_ACT: Duration = Duration::from_secs(12);

const STATUS_AGE_MAX: Duration = Duration::from_secs(5);

/// The desk's unsettled actions, when there are very many.
#[derive(PartialEq)]
enum Unsettled {
    IsNeeded,
    MayWait,
}

impl Wallet {
    /// Catches up, so that the desk has every deposit that can be used, and the history every fill.
    /// After a freeze it does that too, and then fails with [`Error::Frozen`].
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        match self.catch_up_to_view().await?.operator {
            Err(Error::Frozen) => Err(Error::Frozen),
            _ => Ok(()),
        }
    }

    /// The view may lack the desk's unsettled actions, if they are too many.
    pub(crate) async fn catch_up_to_view(&mut self) -> Result<View, Error> {
        self.running = None;
        self.take_directory().await?;
        // A desk that keeps running searches by itself.
        let has_searched = self.desk_link.has_searched() || self.trader.is_daemon();
        let search = if has_searched { Duration::ZERO } else { OPERATOR_PATIENCE };
        let view = self.sync_within(OPERATOR_PATIENCE, search, Unsettled::MayWait).await?;
        self.hand_over_remains(&view).await?;
        Ok(view)
    }

    /// The number of batches that the wallet has found final.
    pub(crate) fn final_batches(&self) -> u64 {
        self.settled.cursor().batch
    }

    /// Catches up with everything. A node that is down is noted in the view, and no error.
    pub(crate) async fn sync(&mut self) -> Result<View, Error> {
        self.take_directory().await?;
        self.sync_within(OPERATOR_PATIENCE, OPERATOR_PATIENCE, Unsettled::IsNeeded).await
    }

    /// [`Self::sync`] for a command that is likely to sign actions.
    pub(crate) async fn sync_to_act(&mut self) -> Result<View, Error> {
        self.take_directory().await?;
        self.sync_within(PATIENCE_TO_ACT, OPERATOR_PATIENCE, Unsettled::IsNeeded).await
    }

    /// [`Self::sync`] for a command that only reads, telling the user what it could not find out.
    pub(crate) async fn sync_to_read(&mut self) -> Result<View, Error> {
        self.running = None;
        let view = self.sync().await?;
        // A payment makes this call, and must not stand out by it.
        let _ = self.has_tombstone(None).await;
        let mut notices = Vec::from_iter(match &view.operator {
            Ok(_) if view.knows_orders => None,
            Ok(_) if view.desk_fault.is_some() => view.desk_fault.clone().map(Notice::Behind),
            Err(Error::BadAnswer(answer)) => Some(Notice::Distrusted(*answer)),
            Err(Error::Frozen) => Some(Notice::Frozen),
            Err(Error::NoGateway) => Some(Notice::OperatorUnasked),
            _ => Some(Notice::OperatorSilent),
        });
        let can_claim = |note| view.is_parked(&note) && !self.is_being_opened(&note);
        notices.extend(view.notes().any(|it| can_claim(it.nullifier())).then_some(Notice::Parked));
        notices.extend(view.is_behind.then_some(Notice::Outpaced));
        notices.extend((!self.state.sync.unconfirmed.is_empty()).then_some(Notice::Unconfirmed));
        notices.extend(self.unfinished().iter().map(|command| Notice::Unfinished(command.verb)));
        let mut receipts = self.state.sync.receipted.iter().map(|receipted| &receipted.receipt);
        let late = receipts.find(|receipt| view.is_overdue(receipt));
        notices.extend(late.map(|receipt| Notice::Overdue(receipt.promise.deadline)));
        notices.into_iter().for_each(|notice| self.connection.notify(notice));
        Ok(view)
    }

    /// Fails unless actions can be signed on `view`, which must not start on an unknown.
    pub(crate) fn require_operator(&self, view: &mut View) -> Result<(), Error> {
        view.operator = Ok(std::mem::replace(&mut view.operator, Err(Error::NoGateway))?);
        match self.state.payments.flight() {
            None => Ok(()),
            Some(flight)
                if self.running.is_some() && flight.intent.as_ref() == self.running_name() =>
            {
                Err(Error::Unknown)
            }
            Some(_) => Err(Error::Blocked),
        }
    }

    /// It waits `patience` for the operator, and gives the desk `search` to read the open orders.
    async fn sync_within(
        &mut self,
        patience: Duration,
        search: Duration,
        unsettled: Unsettled,
    ) -> Result<View, Error> {
        let connection = self.connection.clone();
        let operator = connection.operator_status(patience);
        let (operator, view) = tokio::join!(operator, self.sync_with_ledger());
        // An unreachable operator is bad luck, but another chain's is a mistake to be mended.
        if let Err(error @ Error::OtherChain) = operator {
            return Err(error);
        }
        let mut view = View { operator, ..view? };
        if view.ledger.finalized.frozen {
            view.operator = Err(Error::Frozen);
        }
        if view.operator.is_ok()
            && let Err(error) = self.find_disowned_receipts(&view).await
        {
            view.operator = Err(error);
        }
        self.desk_link.backlog.is_left_out =
            unsettled == Unsettled::MayWait && self.has_long_backlog(&view).await.unwrap_or(false);
        self.sight_old_deposits(&view);
        self.apply_receipts(&mut view);
        self.take_old_fills(&mut view).await;
        if view.operator.is_ok() {
            // An operator that lies must not be able to stop a balance or an exit.
            match self.sync_with_operator(&mut view, search).await {
                Err(error @ (Error::OperatorDown(_) | Error::BadAnswer(_))) => {
                    view.operator = Err(error);
                }
                other => other?,
            }
        }
        // Only orders need this, and `catch_up` says why it fails.
        let _ = self.hand_over_remains(&view).await;
        self.confer(&mut view, Duration::ZERO).await;
        self.forget_ended_offers(&view);
        self.state.exposures.keep(|note| view.holds(note) || self.settled.holds(note));
        self.drop_void_doubts(&view)?;
        let concludes_running = view.operator.is_err() && self.conclude_landed();
        let written = self.retire_intents().map_err(Error::from).and_then(|()| self.save());
        self.unless_only_reading(written.and_then(|()| self.list_traded_orders(&view)))?;
        if concludes_running {
            return Err(Error::ConcludedMeanwhile);
        }
        Ok(view)
    }

    async fn sync_with_operator(&mut self, view: &mut View, search: Duration) -> Result<(), Error> {
        self.resume_flight(view).await?;
        self.sight_live_deposits(view).await?;
        if self.state.remains.is_some() {
            view.is_upgraded = self.is_cluster_upgraded().await == Some(true);
            // What is left of an old order depends on its last fills.
            self.follow_operator(view).await?;
            let _ = self.hand_over_remains(view).await;
        }
        if self.rollup().takes_orders() {
            self.confer(view, search).await;
            view.knows_orders |= search.is_zero();
        }
        if !self.desk_link.backlog.is_left_out {
            self.follow_operator(view).await?;
        }
        self.look_doubts_up(view).await
    }

    /// Catches up with the ledger alone. The view lacks the actions that are not final.
    pub(crate) async fn sync_with_ledger(&mut self) -> Result<View, Error> {
        self.take_directory().await?;
        let mut ledger = self.connection.ledger.status().await?;
        loop {
            self.check_landmark(&ledger.finalized).await?;
            let (unread, asked) = (self.unread(&ledger), Instant::now());
            self.scan(&ledger.finalized).await?;
            self.recheck(&ledger.finalized).await?;
            self.mend_watched_accounts()?;
            self.break_receipts(&ledger.finalized);
            self.state.exit.signatures.expire(ledger.finalized.rollup.height);
            if asked.elapsed() < STATUS_AGE_MAX {
                break;
            }
            // After a long scan that status is out of date. The chain may grow faster than the link
            // can carry it, so another pass follows only while they shrink.
            ledger = self.connection.ledger.status().await?;
            if self.unread(&ledger) > unread / 2 && !ledger.finalized.frozen {
                break;
            }
        }
        self.view_of(ledger).await
    }

    /// Brings `view` up to the ledger's present. What it has from the operator stays.
    pub(super) async fn read_ledger_again(&mut self, view: &mut View) -> Result<(), Error> {
        let stale = std::mem::replace(view, Box::pin(self.sync_with_ledger()).await?);
        view.operator = stale.operator;
        self.apply_receipts(view);
        Ok(())
    }

    /// [`Self::sync_with_ledger`] without the scan, for a command that only follows its transactions.
    pub(crate) async fn glance_at_ledger(&mut self) -> Result<View, Error> {
        self.take_directory().await?;
        let ledger = self.connection.ledger.status().await?;
        if ledger.finalized.frozen {
            return self.sync_with_ledger().await;
        }
        self.check_landmark(&ledger.finalized).await?;
        self.view_of(ledger).await
    }

    fn unread(&self, ledger: &LedgerStatus) -> u64 {
        ledger.finalized.rollup.batches.saturating_sub(self.settled.cursor().batch)
    }

    async fn view_of(&mut self, ledger: LedgerStatus) -> Result<View, Error> {
        self.connection.follow(&ledger);
        // Any device may have claimed any note.
        if ledger.finalized.frozen {
            self.settled.doubt_all();
        }
        let claimed = |_, event: Event| {
            self.state.history.claimed(event);
            self.state.desk.sight([Sighting::Exited(event.id)]);
        };
        self.settled.close_claims(&self.connection.ledger, claimed).await?;
        let (frozen, is_behind) = (ledger.finalized.frozen, self.unread(&ledger) > 0);
        if frozen {
            self.state.payments.doubt_flight();
        }
        let (mut ahead, mut unsettled) = ([self.settled.clone()], Vec::new());
        self.review_payouts(ledger.finalized.height).await?;
        let named = self.named_accounts();
        let seen = |_, event| unsettled.push(event);
        let demanded_in = add_unsettled(
            &self.connection.ledger,
            &mut ahead,
            &ledger.finalized,
            Some(&named),
            seen,
        )
        .await?;
        let ([ahead], operator) = (ahead, Err(Error::NoGateway));
        let view = View {
            ledger,
            operator,
            ahead,
            unsettled,
            demanded_in,
            is_behind,
            at_desk: HashMap::new(),
            absent_deposits: Vec::new(),
            desk_balances: Vec::new(),
            desk_fault: None,
            unmade_legs: Vec::new(),
            knows_orders: !self.rollup().takes_orders(),
            is_upgraded: frozen || self.rollup().takes_orders(),
            is_followed: false,
        };
        self.follow_transactions(&view).await?;
        self.follow_queued(&view)?;
        Ok(view)
    }

    /// Fails if the ledger has lost blocks that the wallet saw as final, as after going back to a backup.
    async fn check_landmark(&mut self, finalized: &Header) -> Result<(), Error> {
        let is_there = match self.state.sync.landmark {
            Some(Landmark { height, hash }) if height == finalized.height => {
                hash == finalized.hash()
            }
            Some(Landmark { height, hash }) if height > 0 => {
                let header = self.connection.ledger.header(height).await?;
                header.is_some_and(|header| header.hash() == hash)
            }
            _ => true,
        };
        let has_forgotten = !is_there || finalized.rollup.batches < self.settled.cursor().batch;
        self.connection.has_ledger_forgotten.store(has_forgotten, Ordering::Relaxed);
        if has_forgotten {
            return Err(Error::LedgerForgot);
        }
        self.state.sync.landmark = Some(Landmark::of(finalized));
        Ok(())
    }

    /// Learns who knows of the successors of some own legs, and what may be signed on those.
    pub(crate) fn witness(&mut self, trail: Vec<Succession>) {
        for step in trail {
            self.state.exit.signatures.climb(&self.seed, &self.connection.rollup, &step.leg);
            self.state.exposures.follow(&self.seed, &step);
        }
    }
}

impl Landmark {
    fn of(header: &Header) -> Self {
        Self { height: header.height, hash: header.hash() }
    }
}
