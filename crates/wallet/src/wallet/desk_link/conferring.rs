//! Keeping the wallet and its desk in step.
//!
//! What the wallet sees waits in its state until the desk has saved it, and the desk numbers what it
//! sees. So a crash between the two loses nothing, and a desk that does not answer stops no command.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use veil_api::ledger::{Excerpt, Item, ScanLeg};
use veil_desk::{Briefing, Exposure, Holding, Holdings, Sighting, Spend};
use veil_market::Time;
use veil_protocol::{Nullifier, Receipt};

use super::state::DeskState;
use crate::note::posted;
use crate::trader::TradeError;
use crate::wallet::connection::ask;
use crate::wallet::history::entries::Receipted;
use crate::wallet::history::listing::Label;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Activity, Event, OwnedNote};

/// The most sightings in one briefing. A long scan passes them on whenever it has this many.
const SIGHTINGS_MAX: usize = 4096;
/// How long the desk may search for the receipts of fills that it has missed, before it takes the scan's word.
const MISSED_SPEND_PATIENCE: Duration = Duration::from_secs(3);

impl Wallet {
    /// Tells the desk all that it lacks, and brings `view` up to what it knows. Unless `patience` is
    /// zero, the desk first searches for what other devices have done.
    pub(crate) async fn confer(&mut self, view: &mut View, patience: Duration) {
        let exiting = view.notes().filter(|note| self.is_exiting(view, note));
        self.desk_link.exiting = exiting.map(OwnedNote::nullifier).collect();
        self.desk_link.operators_clock = view.now();
        self.desk_link.is_frozen = view.ledger.finalized.frozen && !view.is_behind;
        // An earlier release's fills must have their numbers before the desk finds any.
        if self.state.remains.is_some() {
            return;
        }
        if !patience.is_zero() {
            let Some(found) = self.brief_for(view, patience).await else { return };
            view.knows_orders |= found.has_searched;
            self.desk_link.has_searched |= found.has_searched;
            // A note that the search's spends leave over must not pass for one that the desk has just made.
            view.knows_orders &= self.take_spends(view).await.is_ok();
        }
        let Some(holdings) = self.brief_for(view, Duration::ZERO).await else {
            view.knows_orders &= patience.is_zero();
            return;
        };
        let before = HashSet::<_>::from_iter(view.ahead.nullifiers());
        view.knows_orders &= self.take_spends(view).await.is_ok();
        for note in holdings.notes.iter().filter(|note| note.exposure == Exposure::Shown) {
            self.state.exposures.order_on(note.nullifier);
        }
        view.at_desk = holdings.notes.iter().map(|note| (note.nullifier, *note)).collect();
        // The desk is trading on any note that it has made since it answered.
        for nullifier in view.ahead.nullifiers().filter(|note| !before.contains(note)) {
            let busy =
                Holding { nullifier, exposure: Exposure::Shown, loan: None, is_in_use: true };
            view.at_desk.entry(nullifier).or_insert(busy);
        }
        view.desk_balances = holdings.balances;
        view.unmade_legs = holdings.unmade;
    }

    /// Briefs the desk, or else notes in `view` why that fails.
    async fn brief_for(&mut self, view: &mut View, patience: Duration) -> Option<Holdings> {
        let briefed = self.brief_desk(patience).await;
        view.desk_fault = briefed.as_ref().err().map(Error::to_string);
        // A desk that cannot save still knows what its orders hold.
        if let Err(Error::Trade(TradeError::Unsaved(_))) = briefed
            && let Ok(balances) = self.trader.balances().await
        {
            view.desk_balances = balances;
        }
        briefed.ok()
    }

    /// Frees the notes that the running command has borrowed, but for those that it keeps.
    pub(crate) async fn give_back(&mut self) {
        if self.desk_link.loans.close() {
            self.keep_desk_posted().await;
        }
    }

    /// Tells the desk now what the owner's next order may depend on.
    pub(crate) async fn keep_desk_posted(&mut self) {
        if !self.vault.is_released() && self.state.remains.is_none() {
            // If this fails, any later briefing does the same.
            let _ = self.brief_desk(Duration::ZERO).await;
        }
    }

    /// Keeps a long scan's sightings from piling up in the state.
    pub(crate) async fn pass_sightings_on(&mut self) {
        if self.state.desk.sightings.len() >= SIGHTINGS_MAX
            && !self.is_scratch
            && self.state.remains.is_none()
        {
            let _ = self.brief_desk(Duration::ZERO).await;
        }
    }

    /// Notes for the desk the items of a final `excerpt` that gave the owner these `events`.
    pub(crate) fn sight_settled(&mut self, excerpt: &Excerpt, events: &[Event]) {
        let own = HashMap::<_, _>::from_iter(events.iter().map(|event| (event.id, event)));
        let opened = self.rollup().batch_opened(excerpt.head.height);
        for (_, item) in &excerpt.items {
            let event_of = |leg: &ScanLeg| own.get(&Nullifier::of_key(&leg.key));
            let sighting = match item {
                Item::Deposit { deposit, .. } if own.contains_key(&deposit.origin) => {
                    OwnedNote::deposited(&self.seed, self.rollup().chain(), deposit)
                        .as_ref()
                        .map(deposited)
                }
                _ => item.legs().iter().find_map(event_of).map(|event| {
                    match (seen(event, item.legs(), None), opened) {
                        (Sighting::Spent(legs, _), Some(opened)) => Sighting::Settled(legs, opened),
                        (sighting, _) => sighting,
                    }
                }),
            };
            self.state.desk.sightings.extend(sighting);
        }
        let exits = events
            .iter()
            .filter(|event| matches!(event.activity, Activity::Exit(_) | Activity::Foreign(_)));
        self.state.desk.sightings.extend(exits.map(|exit| Sighting::Exited(exit.id)));
    }

    /// Notes for the desk that the action with these legs is undone, unless it has another receipt that stands.
    pub(crate) fn sight_broken(&mut self, legs: &[ScanLeg]) {
        if !self.state.sync.receipted().iter().any(|held| !held.disowned && held.legs == legs) {
            self.state.desk.sightings.push(Sighting::Broken(legs.iter().map(posted).collect()));
        }
    }

    /// Notes for the desk the deposits that the operator has taken in, and no final batch has.
    pub(crate) async fn sight_live_deposits(&mut self, view: &mut View) -> Result<(), Error> {
        let queued = Vec::from_iter(view.notes().filter(|note| view.is_queued(note)));
        if !queued.is_empty() {
            let opened = Vec::from_iter(queued.iter().map(|note| note.note()));
            let are_live = ask(self.connection.gateway()?.are_live(&opened)).await?;
            let (live, absent): (Vec<_>, Vec<_>) =
                queued.into_iter().zip(are_live).partition(|(_, is_live)| *is_live);
            self.state.desk.sightings.extend(live.into_iter().map(|(note, _)| deposited(note)));
            view.absent_deposits = absent.iter().map(|(note, _)| note.nullifier()).collect();
        }
        Ok(())
    }

    async fn brief_desk(&mut self, mut patience: Duration) -> Result<Holdings, Error> {
        self.trader.follow(&self.connection.rollup);
        // A desk that follows new notes by itself gets their fills' receipts, which no scan has.
        let is_found = |sighting: &&Sighting| matches!(sighting, Sighting::Found(..));
        let mut sightings = Vec::from_iter(
            self.state.desk.sightings.iter().filter(is_found).take(SIGHTINGS_MAX).cloned(),
        );
        let mut told =
            if sightings.len() == self.state.desk.sightings.len() { sightings.len() } else { 0 };
        let mut has_searched = false;
        loop {
            let is_last = told == self.state.desk.sightings.len();
            let is_frozen = self.desk_link.is_frozen && is_last;
            let holdings = self
                .trader
                .confer(Briefing { sightings, is_frozen, ..self.briefing() }, patience)
                .await?;
            has_searched |= holdings.has_searched;
            self.state.desk.sightings.drain(..told);
            if self.state.desk.sightings.is_empty() {
                return Ok(Holdings { has_searched, ..holdings });
            }
            if patience.is_zero()
                && told == 0
                && self.trader.is_daemon()
                && self.state.desk.has_missed_a_spend(&holdings)
            {
                patience = MISSED_SPEND_PATIENCE;
                sightings = Vec::new();
                continue;
            }
            told = self.state.desk.sightings.len().min(SIGHTINGS_MAX);
            sightings = self.state.desk.sightings[..told].to_vec();
            patience = Duration::ZERO;
        }
    }

    /// One with no sightings.
    fn briefing(&self) -> Briefing {
        let offered = self
            .state
            .payments
            .offers_open_at(self.desk_link.operators_clock)
            .map(|offer| offer.nullifier);
        let exiting = self.desk_link.exiting.iter().copied();
        Briefing {
            sightings: Vec::new(),
            is_frozen: false,
            borrowed: self.desk_link.loans.notes().to_vec(),
            kept: offered.chain(self.reserved_notes()).chain(exiting).collect(),
            spared: self.state.exposures.offered_elsewhere().collect(),
        }
    }

    /// Adds to `view` and to the history what the desk has followed since the last time.
    async fn take_spends(&mut self, view: &mut View) -> Result<(), Error> {
        let standing = self.state.sync.standing();
        let held =
            HashSet::<_>::from_iter(standing.map(|held| held.receipt.promise.legs[0].commitment));
        // A busy desk always has more.
        let last_now = self.trader.pulse().await?.last_spend;
        let settled = view.ledger.finalized.rollup.clone();
        let mut early = Vec::new();
        while self.state.desk.spends_taken < last_now {
            let mut spends = self.trader.spends(self.state.desk.spends_taken).await?;
            let is_unsettled = |spend: &Spend| {
                spend
                    .receipt
                    .as_ref()
                    .is_some_and(|receipt| !receipt.promise.is_passed_by(&settled))
            };
            if self.desk_link.backlog.is_left_out
                && let Some(first) = spends.iter().position(is_unsettled)
            {
                spends.truncate(first);
            }
            let Some(last) = spends.last().map(|spend| spend.sequence) else { return Ok(()) };
            self.desk_link.backlog.pass_over_found(&mut spends);
            // The desk may come to a merge by one of its notes before it has found the other.
            // That and all that follows from it must wait, even for a later page.
            spends.append(&mut early);
            spends.sort_by_key(|spend| {
                spend.receipt.as_ref().map(|receipt| (receipt.promise.batch, receipt.promise.index))
            });
            let mut unplaced = Vec::new();
            for spend in &spends {
                let is_news =
                    |receipt: &Receipt| !held.contains(&receipt.promise.legs[0].commitment);
                let Some(receipt) = spend.receipt.clone().filter(is_news) else { continue };
                let legs = Vec::from_iter(spend.legs.iter().map(Into::into));
                let has_inputs = self.has_inputs(view, &legs);
                unplaced.extend((!has_inputs).then_some(spend));
                if is_unsettled(spend) && !has_inputs {
                    early.push(spend.clone());
                } else {
                    self.record_from_desk(view, receipt, legs, spend.withdrawal).await;
                }
            }
            self.adopt_orphans(unplaced).await?;
            let label =
                |spend: &Spend| Label { order: spend.order, unix_ms: spend.time.map(Time::millis) };
            self.label_fills(
                &spends.iter().map(|spend| (spend.legs[0].nullifier(), label(spend))).collect(),
            );
            self.state.desk.spends_taken = last;
            if !view.is_behind {
                self.break_receipts(&view.ledger.finalized);
            }
        }
        Ok(())
    }
}

impl DeskState {
    /// Whether only the scan has seen one of the desk's notes spent, as after a daemon has slept.
    fn has_missed_a_spend(&self, holdings: &Holdings) -> bool {
        let in_use = holdings.notes.iter().filter(|note| note.is_in_use);
        let in_use = HashSet::<_>::from_iter(in_use.map(|note| note.nullifier));
        self.sightings.iter().any(|sighting| match sighting {
            Sighting::Spent(legs, None) | Sighting::Settled(legs, _) => {
                legs.iter().any(|leg| in_use.contains(&leg.nullifier()))
            }
            _ => false,
        })
    }
}

impl Receipted {
    pub(crate) fn sighting(&self) -> Sighting {
        seen(&self.event, &self.legs, Some(&self.receipt))
    }
}

/// What tells the desk of the action with these `legs`, which gave the owner `event`.
fn seen(event: &Event, legs: &[ScanLeg], receipt: Option<&Receipt>) -> Sighting {
    let is_payment = matches!(event.activity, Activity::Received(..));
    match legs.iter().find(|leg| is_payment && Nullifier::of_key(&leg.key) == event.id) {
        Some(leg) => Sighting::Paid(posted(leg).into(), receipt.cloned()),
        None => spent(legs, receipt),
    }
}

pub(crate) fn deposited(note: &OwnedNote) -> Sighting {
    Sighting::Found(note.held_note().into(), Exposure::Hidden)
}

pub(crate) fn spent(legs: &[ScanLeg], receipt: Option<&Receipt>) -> Sighting {
    Sighting::Spent(legs.iter().map(posted).collect(), receipt.cloned())
}
