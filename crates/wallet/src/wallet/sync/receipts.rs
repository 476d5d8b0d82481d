//! Actions between their receipts and their settlement, whoever sent them.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant, SystemTime};

use tokio::time::timeout;
use veil_api::gateway::Spend;
use veil_api::ledger::{Excerpt, Item, ScanAction, ScanLeg};
use veil_chain::Header;
use veil_protocol::{
    Height, Nullifier, PostedAction, Promise, Receipt, ReceiptLeg, RollupState, Withdrawal,
};

use crate::note::are_both_own;
use crate::trader::Pulse;
use crate::wallet::desk_link::conferring::deposited;
use crate::wallet::history::entries::{Receipted, Spent};
use crate::wallet::view::View;
use crate::wallet::{Cost, Error, Notice, Status, Wallet};
use crate::{Activity, BadAnswer, Event, OwnedNote};

/// Another device may trade faster than one lookup a step can follow.
const FOLLOW_FOR: Duration = Duration::from_secs(20);
/// The wallet stops following its own desk once that has gained so many actions on it.
const DESK_LEAD_MAX: u64 = 64;
/// A ledger that is down must not hold up a receipt for long.
const LEDGER_PATIENCE: Duration = Duration::from_secs(2);

impl Wallet {
    /// Checks `receipt` against `legs` and applies them. Returns what they did, if they were news.
    pub(crate) async fn record(
        &mut self,
        view: &mut View,
        receipt: Receipt,
        legs: Vec<ScanLeg>,
        withdrawal: Option<Withdrawal>,
    ) -> Result<Option<Event>, Error> {
        // The receipt shows that the operator has taken these deposits in.
        let notes = legs.iter().filter_map(|leg| view.note(&Nullifier::of_key(&leg.key)));
        let mut sightings =
            Vec::from_iter(notes.filter(|note| view.is_queued(note)).map(deposited));
        let news = self.record_new(view, receipt.clone(), legs, withdrawal).await?;
        if let Some(last) = news.and_then(|_| self.state.sync.receipted.pop()) {
            self.state.sync.receipted.retain(|held| held.receipt != receipt);
            sightings.push(last.sighting());
            self.state.sync.receipted.push(last);
            self.state.desk.sight(sightings);
        }
        Ok(news)
    }

    /// [`Self::record`] for an action that the desk has followed, and whose receipt is not saved here.
    pub(crate) async fn record_from_desk(
        &mut self,
        view: &mut View,
        receipt: Receipt,
        legs: Vec<ScanLeg>,
        withdrawal: Option<Withdrawal>,
    ) {
        if self.lacks_other_input(view, &legs) {
            return;
        }
        let promise = receipt.promise.clone();
        // A false receipt is noted where it is found.
        if let Ok(Some(event)) = self.record_new(view, receipt, legs.clone(), withdrawal).await {
            self.note_sent_elsewhere(&event, &legs, &promise);
        }
    }

    /// Whether `view` has every note of the owner's that `legs` spend.
    pub(crate) fn has_inputs(&self, view: &View, legs: &[ScanLeg]) -> bool {
        legs.iter().any(|leg| view.ahead.input(&Nullifier::of_key(&leg.key)).is_some())
            && !self.lacks_other_input(view, legs)
    }

    /// The desk tells of such a merge again when it has found the other note.
    fn lacks_other_input(&self, view: &View, legs: &[ScanLeg]) -> bool {
        let spends_a_note = legs.iter().any(|leg| view.holds(&Nullifier::of_key(&leg.key)));
        spends_a_note && self.unknown_input(view, legs).is_some()
    }

    /// Takes note of an action that no command of this directory has sent.
    fn note_sent_elsewhere(&mut self, event: &Event, legs: &[ScanLeg], promise: &Promise) {
        match event.activity {
            Activity::Move => {
                let parents = Vec::from_iter(promise.legs.iter().map(|leg| leg.nullifier));
                self.state.exposures.spent_in(promise.batch, &parents);
            }
            Activity::Withdrawal(paid) => {
                self.note_withdrawn_elsewhere(legs[0], paid, promise.height(), false)
            }
            _ => {}
        }
    }

    /// [`Self::record`] for a receipt that is not among the saved ones, which may be many to search.
    async fn record_new(
        &mut self,
        view: &mut View,
        receipt: Receipt,
        legs: Vec<ScanLeg>,
        withdrawal: Option<Withdrawal>,
    ) -> Result<Option<Event>, Error> {
        let final_height = self.final_height_for(view, &receipt).await;
        let genuine = self.rollup().verify(receipt.clone())?;
        if !legs.iter().all(|leg| genuine.promises(&Nullifier::of_key(&leg.key), &leg.commitment)) {
            return Err(BadAnswer::WrongAction.into());
        }
        let spent = legs.iter().filter_map(|leg| view.ahead.input(&Nullifier::of_key(&leg.key)));
        let (spent, disowned, order) = (Vec::from_iter(spent), false, None);
        // When an action is found says nothing of when it was made. Its legs or the desk date it.
        let unix_ms = None;
        let promise = &receipt.promise;
        let is_early = final_height.is_some_and(|height| promise.height() > height);
        let finalized = &view.ledger.finalized;
        let is_passed =
            !view.is_behind && (finalized.frozen || is_due(&receipt, &finalized.rollup));
        // Either the receipt is false or the operator hid its action. Only the ledger can say which.
        if !spent.is_empty() && is_passed && self.state.sync.distrust_attestations() {
            self.save()?;
            return Err(BadAnswer::HiddenSpend.into());
        }
        if !spent.is_empty() && (is_early || is_passed) {
            let mut seen = None;
            view.ahead
                .clone()
                .action(&legs, withdrawal.as_ref(), None, &mut |_, it| seen = Some(it));
            if let Some(event) = seen.filter(|_| !self.state.history.is_broken(&receipt)) {
                self.sight_broken(&legs);
                self.note_broken(Receipted {
                    receipt,
                    event,
                    legs,
                    withdrawal,
                    spent: Spent::new(&spent),
                    disowned,
                    order,
                    unix_ms,
                });
                self.warn(Notice::Broken);
                self.save()?;
            } else if finalized.frozen {
                // A desk that had yet to hear of the freeze has found it again.
                self.sight_broken(&legs);
            }
            return Err(BadAnswer::False.into());
        }
        let news = self.apply(view, &legs, withdrawal.as_ref());
        match news {
            Some(event) => {
                let spent = Spent::new(&spent);
                let held =
                    Receipted { receipt, event, legs, withdrawal, spent, disowned, order, unix_ms };
                self.state.sync.receipted.push(held);
            }
            None => self.state.history.attach(&receipt, None, None),
        }
        Ok(news)
    }

    /// A final height that the ledger had once `receipt` was signed, or else one that is enough for
    /// it. `None` if the ledger does not say. A height that is false can be challenged later as well.
    async fn final_height_for(&mut self, view: &View, receipt: &Receipt) -> Option<Height> {
        let known = view.height().max(self.rollup().final_height());
        if receipt.promise.height() <= known {
            return Some(known);
        }
        let status = timeout(LEDGER_PATIENCE, self.connection.ledger.status()).await.ok()?.ok()?;
        self.connection.follow(&status);
        Some(status.finalized.height)
    }

    /// Lays the saved receipts over the settled notes. A daemon leaves thousands of trades in a row
    /// on one note, and only the last of those needs working out.
    pub(crate) fn apply_receipts(&mut self, view: &mut View) {
        let receipted = std::mem::take(&mut self.state.sync.receipted);
        let standing = || receipted.iter().filter(|held| !held.disowned);
        let parent = |held: &Receipted| {
            let is_plain = matches!(held.event.activity, Activity::Trade(_));
            held.spent.origin.filter(|_| is_plain)
        };
        let (parents, mut passed) =
            (HashSet::<_>::from_iter(standing().filter_map(parent)), HashSet::new());
        for held in standing() {
            let is_reached = parent(held).is_some_and(|parent| passed.remove(&parent));
            let is_passable = parent(held).is_some() && parents.contains(&held.event.id);
            if is_passable && (is_reached || view.ahead.forget(&held.event.id)) {
                passed.insert(held.event.id);
                continue;
            }
            if is_reached {
                held.spent.notes().into_iter().for_each(|note| view.ahead.assume(note));
            }
            self.apply(view, &held.legs, held.withdrawal.as_ref());
        }
        self.state.sync.receipted = receipted;
    }

    /// Asks whether the operator still knows the actions that it gave receipts for.
    pub(super) async fn find_disowned_receipts(&mut self, view: &View) -> Result<(), Error> {
        // The operator's log only grows, so the latest receipt speaks for the others.
        let Some(last) = self.state.sync.receipted.len().checked_sub(1) else { return Ok(()) };
        let is_doubted = self.state.sync.receipted.iter().any(|held| held.disowned);
        if !is_doubted && !self.are_disowned(last).await?[0] {
            return Ok(());
        }
        let verdicts = self.are_disowned(0).await?;
        let mut denied = Vec::new();
        for (held, disowned) in self.state.sync.receipted.iter_mut().zip(verdicts) {
            match (std::mem::replace(&mut held.disowned, disowned), disowned) {
                (false, true) => denied.push(held.legs.clone()),
                (true, false) => self.state.desk.sight([held.sighting()]),
                _ => {}
            }
        }
        denied.iter().for_each(|legs| self.sight_broken(legs));
        if self.state.sync.receipted.iter().any(|held| held.disowned) {
            self.warn(Notice::Disowned);
        }
        let is_lost = |held: &mut Receipted| held.disowned && view.is_overdue(&held.receipt);
        for held in Vec::from_iter(self.state.sync.receipted.extract_if(.., is_lost)) {
            self.note_broken(held);
        }
        Ok(())
    }

    /// Fails if the operator has broken or disowned any of `receipts`.
    pub(crate) fn check_receipts_stand(&self, receipts: &[&Receipt]) -> Result<(), Error> {
        let Some(earliest) = receipts.iter().map(|it| it.promise.batch).min() else {
            return Ok(());
        };
        let broken =
            self.find_closed(|it| it.batch < Some(earliest), |it| it.status == Status::Broken)?;
        let broken = Vec::from_iter(broken.iter().flat_map(|entry| &entry.receipt));
        let held =
            |disowned| self.state.sync.receipted.iter().filter(move |it| it.disowned == disowned);
        for receipt in receipts {
            // The operator may have given the same action another receipt, in another place.
            let made = |it: &Receipt| it.promise.legs.first().map(|leg| leg.commitment);
            let is_renewed = || held(false).any(|it| made(&it.receipt) == made(receipt));
            if broken.contains(receipt) && !is_renewed() {
                return Err(Error::BrokenReceipt);
            }
            if held(true).any(|it| it.receipt == **receipt) && !is_renewed() {
                return Err(Error::Disowned);
            }
        }
        Ok(())
    }

    /// Takes the moves that no longer stand out of the running intent. Returns whether it had any.
    pub(crate) fn forget_broken_moves(&mut self) -> Result<bool, Error> {
        let cost = self.intent().cost.clone();
        if self.check_receipts_stand(&Vec::from_iter(&cost.moves)).is_ok() {
            return Ok(false);
        }
        let mut standing = Cost::default();
        for receipt in cost.moves {
            if !self.stands(&receipt)? {
                continue;
            }
            standing.fee += self.rollup().fee_of(&receipt).units().unsigned_abs();
            standing.moves.push(receipt);
        }
        self.intent_mut().cost = standing;
        Ok(true)
    }

    /// The same for its payments.
    pub(crate) fn forget_broken_payments(&mut self) -> Result<bool, Error> {
        let mut standing = Vec::new();
        for payment in &self.intent().payments {
            standing.extend(self.stands(&payment.0)?.then(|| payment.clone()));
        }
        let had_broken = standing.len() < self.intent().payments.len();
        self.intent_mut().payments = standing;
        Ok(had_broken)
    }

    pub(crate) fn stands(&self, receipt: &Receipt) -> Result<bool, Error> {
        match self.check_receipts_stand(&[receipt]) {
            Err(Error::BrokenReceipt | Error::Disowned) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// Moves into the history the receipts whose notes `batch` spent, in `events`.
    pub(super) fn close_receipts(&mut self, batch: &Excerpt, events: &[Event]) {
        let spent: HashSet<_> = events.iter().map(|event| event.id).collect();
        let is_due = |held: &mut Receipted| {
            held.receipt.promise.legs.iter().any(|leg| spent.contains(&leg.nullifier))
        };
        let due = self.state.sync.receipted.extract_if(.., is_due);
        for held in Vec::from_iter(due) {
            if keeps(batch, &held.receipt) {
                self.state.history.attach(&held.receipt, held.order, held.unix_ms);
            } else {
                let mut settled = batch.items.iter().flat_map(|(_, item)| item.legs());
                if !settled.any(|leg| held.legs.contains(leg)) {
                    self.sight_broken(&held.legs);
                }
                self.note_broken(held);
                self.warn(Notice::Broken);
            }
        }
    }

    /// Records as broken the receipts that are left, though a scan up to `scanned` should have closed them.
    pub(crate) fn break_receipts(&mut self, scanned: &Header) {
        let is_broken =
            |held: &mut Receipted| scanned.frozen || is_due(&held.receipt, &scanned.rollup);
        for held in Vec::from_iter(self.state.sync.receipted.extract_if(.., is_broken)) {
            self.sight_broken(&held.legs);
            self.note_broken(held);
            self.warn(Notice::Broken);
        }
    }

    /// Finds the actions that this directory did not send: offers that were taken, and other devices.
    pub(crate) async fn follow_operator(&mut self, view: &mut View) -> Result<(), Error> {
        let started = Instant::now();
        // A note that was unspent since the start is up to date, however fast a daemon trades on.
        // So are those that the desk has just followed, and is trading on. One that it lacks may be
        // one whose spends it has told in an order that could not be applied.
        let is_idle = |note: &OwnedNote| {
            view.at_desk.get(&note.nullifier()).is_none_or(|note| !note.is_in_use)
        };
        let unchecked = view.notes().filter(|note| {
            !view.knows_orders || view.at_desk.is_empty() || is_idle(note) || view.is_queued(note)
        });
        let mut behind: HashSet<_> = unchecked.map(OwnedNote::nullifier).collect();
        behind.extend(view.ahead.unpaid().nullifiers());
        let is_at_desk =
            |note: &OwnedNote| view.at_desk.contains_key(&note.nullifier()) || view.is_queued(note);
        let agrees_with_desk =
            view.knows_orders && !view.at_desk.is_empty() && view.notes().all(is_at_desk);
        let mut unexplained = None;
        while started.elapsed() < FOLLOW_FOR {
            let (spends, spent) = self.next_spends(view).await?;
            // It may be a deposit that has become final since the ledger was read.
            if let Some(note) = spends
                .first()
                .and_then(|(_, posted)| self.unknown_input(view, ScanAction::from(posted).legs()))
            {
                if unexplained.replace(note) == Some(note) {
                    return Err(BadAnswer::HiddenSpend.into());
                }
                self.read_ledger_again(view).await?;
                behind = view.ahead.inputs().collect();
                continue;
            }
            behind.retain(|note| spent.contains(note));
            for (receipt, posted) in spends {
                let parents = Vec::from_iter(posted.legs().iter().map(|leg| leg.nullifier()));
                let legs = Vec::from_iter(posted.legs().iter().map(Into::into));
                let promise = receipt.promise.clone();
                let news =
                    self.record(view, receipt, legs.clone(), posted.withdrawal().copied()).await?;
                self.note_sent_elsewhere(&news.ok_or(BadAnswer::WrongAction)?, &legs, &promise);
                if parents.iter().any(|note| behind.contains(note)) {
                    let made = view.notes().filter(|note| parents.contains(&note.origin));
                    behind.extend(made.map(OwnedNote::nullifier));
                }
            }
            if behind.is_empty() || (agrees_with_desk && self.is_outpaced_by_desk().await) {
                view.is_followed = true;
                return Ok(());
            }
        }
        Err(Error::OperatorDown("another device trades too fast to follow".into()))
    }

    /// Whether the folder's own desk trades too fast to be caught up with.
    async fn is_outpaced_by_desk(&self) -> bool {
        let is_ahead =
            |pulse: Pulse| pulse.last_spend > self.state.desk.spends_taken() + DESK_LEAD_MAX;
        self.trader.pulse().await.is_ok_and(is_ahead)
    }

    fn apply(
        &mut self,
        view: &mut View,
        legs: &[ScanLeg],
        withdrawal: Option<&Withdrawal>,
    ) -> Option<Event> {
        let mut news = None;
        view.ahead.action(legs, withdrawal, None, &mut |_, event| news = Some(event));
        let trail = view.ahead.take_trail();
        self.witness(trail);
        news
    }

    /// For each saved receipt from number `first` on, whether the operator has no such action.
    async fn are_disowned(&self, first: usize) -> Result<Vec<bool>, Error> {
        let held = &self.state.sync.receipted[first..];
        let spent: Vec<_> = held.iter().map(|held| held.event.id).collect();
        let spends = self.connection.look_up(&spent).await?;
        let is_other = |(held, spend): (&Receipted, Option<Spend>)| match spend {
            Some(Spend::Action { receipt, .. }) => {
                receipt.promise.legs != held.receipt.promise.legs
            }
            Some(Spend::Other) | None => true,
        };
        Ok(held.iter().zip(spends).map(is_other).collect())
    }

    /// The note of the owner's that `legs` merge, if `view` lacks it. A split's second note is empty.
    fn unknown_input(&self, view: &View, legs: &[ScanLeg]) -> Option<Nullifier> {
        let chain = self.rollup().chain();
        let is_unknown = |leg: &&ScanLeg| {
            !view.holds(&Nullifier::of_key(&leg.key))
                && are_both_own(&self.seed, chain, legs)
                && OwnedNote::split_off(&self.seed, chain, leg).is_none()
        };
        legs.iter().find(is_unknown).map(|leg| Nullifier::of_key(&leg.key))
    }

    /// The actions that spend the notes in `view` and can be applied now, in order. Also all
    /// the notes that actions have spent.
    async fn next_spends(
        &self,
        view: &View,
    ) -> Result<(Vec<(Receipt, PostedAction)>, HashSet<Nullifier>), Error> {
        let nullifiers = Vec::from_iter(view.ahead.inputs());
        let spends = self.connection.look_up(&nullifiers).await?;
        let is_action = |spend: &Option<Spend>| matches!(spend, Some(Spend::Action { .. }));
        let spent = nullifiers.into_iter().zip(&spends).filter(|(_, spend)| is_action(spend));
        let spent = spent.map(|(note, _)| note).collect();
        let by_place = spends.into_iter().flatten().filter_map(|spend| match spend {
            Spend::Action { receipt, posted } => {
                Some(((receipt.promise.batch, receipt.promise.index), (receipt, posted)))
            }
            Spend::Other => None,
        });
        // An own leg on an unknown note is a split, or a merge with a note that is yet to be found.
        // Only the earliest action cannot be waiting for an action before it.
        let has_unfound = |posted: &PostedAction| {
            posted.legs().iter().any(|leg| !view.holds(&leg.nullifier()))
                && are_both_own(&self.seed, self.rollup().chain(), ScanAction::from(posted).legs())
        };
        let mut actions = BTreeMap::from_iter(by_place).into_values();
        let earliest = actions.next();
        let clear = actions.filter(|(_, posted)| !has_unfound(posted));
        Ok((earliest.into_iter().chain(clear).collect(), spent))
    }
}

pub(crate) fn unix_ms() -> u64 {
    in_ms(SystemTime::now())
}

pub(crate) fn in_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
}

/// Whether `receipt` has been kept in `state`, or never will be.
pub(crate) fn is_due(receipt: &Receipt, state: &RollupState) -> bool {
    receipt.promise.is_passed_by(state)
}

/// Whether `batch` holds the action that `receipt` promised, in the promised place. As for the ledger,
/// that is a height and positions in the note tree. A wrong batch number or index breaks nothing.
pub(crate) fn keeps(batch: &Excerpt, receipt: &Receipt) -> bool {
    let promise = &receipt.promise;
    let first = promise.legs.first().map(|leg| leg.position);
    let is_promised = |(_, item): &(u32, Item)| match *item {
        Item::Action { position, ref action, .. } if Some(position) == first => {
            let settled = action.legs().iter().zip(position..).map(|(leg, position)| ReceiptLeg {
                nullifier: Nullifier::of_key(&leg.key),
                commitment: leg.commitment,
                position,
            });
            settled.eq(promise.legs.iter().copied())
        }
        _ => false,
    };
    batch.head.height == promise.height() && batch.items.iter().any(is_promised)
}
