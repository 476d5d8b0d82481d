//! Paying funds out to the ledger.

use std::time::{Duration, SystemTime};

use veil_protocol::{AccountId, Asset, Nullifier, Slot};

use super::flight::{explain_own, withdrawal_in};
use super::state::Reservation;
use crate::planner::Need;
use crate::wallet::desk_link::borrowing::spent_by;
use crate::wallet::notes::spendable::Notes;
use crate::wallet::requests::request_note::RequestNote;
use crate::wallet::sync::awaiting::{DISTANCE_BLOCKS, Goal, SEALING_BLOCKS};
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Notice, RequestId, Wallet, WithdrawRequest, Withdrawn};
use crate::{Outgoing, OwnedNote, Purse, Rollup, totals};

/// A withdrawal that is killed holds its notes for this long, or for as long as it could have waited.
const RESERVED_FOR: Duration = Duration::from_secs(40);
/// A folder can lose the race for the request note, and then that for the withdrawal.
const RACES_MAX: usize = 2;

enum Step {
    /// Moves that take the funds off notes that a counterparty has seen, and the note that is to pay.
    Hide(Vec<Outgoing>, Option<Nullifier>),
    /// The payments, with any moves between unseen notes.
    Pay(Vec<Outgoing>),
}

impl Wallet {
    /// Pays out of as many notes as it takes, and returns with the receipts.
    ///
    /// A withdrawal posts its note's key beside the payee. So a note whose key a counterparty has seen
    /// is first spent in a move, and the withdrawal follows in a later batch.
    pub(crate) async fn withdraw(&mut self, request: WithdrawRequest) -> Result<Withdrawn, Error> {
        for _ in 0..RACES_MAX {
            match self.try_to_withdraw(request).await {
                Err(Error::SpentElsewhere | Error::BegunElsewhere)
                    if self.intent().id.is_some() => {}
                withdrawn => return withdrawn,
            }
        }
        match self.try_to_withdraw(request).await {
            // The spent note may be the id's blank, whose move the gateway does not show.
            Err(spent @ Error::SpentElsewhere) => Err(Error::Undecided(spent.into())),
            withdrawn => withdrawn,
        }
    }

    async fn try_to_withdraw(&mut self, request: WithdrawRequest) -> Result<Withdrawn, Error> {
        let mut view = self.sync_to_act().await?;
        self.drop_unmade_withdrawals(&view);
        self.end_doubts(&mut view).await?;
        self.adopt_withdrawals(&mut view, &request).await?;
        if self.intent().payments.is_empty() {
            self.require_operator(&mut view)?;
            self.require_no_tombstone().await?;
            self.require_new_try()?;
            Box::pin(self.outrun_earlier_releases(&mut view, &request)).await?;
        }
        let (mut chosen, mut has_waited) = (Vec::new(), false);
        // Until it has hidden a note, those that would pay may hold far more, which others need meanwhile.
        let mut reserves = request.amount == Amount::All;
        let wanted = match request.amount {
            Amount::Units(amount) => Some(Slot { asset: request.asset, amount }.into()),
            Amount::All => None,
        };
        if wanted.is_none() && self.intent().payments.is_empty() {
            self.require_operator(&mut view)?;
            self.free_proceeds(&mut view, request.asset).await?;
        }
        while self.intent().payments.is_empty() {
            self.require_operator(&mut view)?;
            let request_note = self.request_note(&view).await?;
            let plan = |wallet: &Self, view: &View, notes| {
                let step =
                    wallet.plan_withdrawal(view, notes, &chosen, request, request_note.as_ref())?;
                let (Step::Pay(actions) | Step::Hide(actions, _)) = &step;
                let spent = spent_by(actions);
                Ok((step, spent))
            };
            let actions = match self.plan_on_loan(&mut view, wanted, plan).await? {
                Step::Pay(actions) => actions,
                Step::Hide(moves, note) => {
                    self.send(&mut view, moves).await.map_err(explain_own)?;
                    (chosen, has_waited, reserves) = (Vec::from_iter(note), false, true);
                    continue;
                }
            };
            if let Some(batch) = self.batch_to_keep_clear_of(&view).filter(|_| !has_waited) {
                chosen = actions.into_iter().flat_map(|action| action.spends).collect();
                self.keep_distance(batch, if reserves { &chosen } else { &[] }).await?;
                (view, has_waited) = (self.sync_to_act().await?, true);
                self.adopt_withdrawals(&mut view, &request).await?;
                continue;
            }
            let sent = self.send_payments(&mut view, actions).await;
            // "All" may take several payments, and those that were made stand.
            if self.intent().payments.is_empty() || self.is_awaited(self.intent()) {
                sent?;
            }
        }
        Ok(self.withdrawn(match request.amount {
            Amount::All => self.left_behind(&view, request.asset),
            Amount::Units(_) => 0,
        }))
    }

    /// Takes out of open orders what they hold of `asset` and do not need. Their FEE stays, as taking
    /// it out would cost much of it, unless no other FEE can leave. One order may rest on all of it.
    async fn free_proceeds(&mut self, view: &mut View, asset: Asset) -> Result<(), Error> {
        let notes = self.sort(view);
        let free = totals(notes.free.iter().chain(&notes.last_resort))
            .get(&asset)
            .map_or(0, |units| *units);
        let most = if asset == Asset::FEE { self.rollup().fee() + 1 } else { u64::MAX };
        let amount = view.available(asset).min(most.into()) as u64;
        if free >= amount.into() {
            return Ok(());
        }
        match self.gather(view, Slot { asset, amount }.into()).await {
            // The outcome says what was left behind.
            Err(Error::NotFreed) if free > 0 => Ok(()),
            gathered => gathered.map(drop),
        }
    }

    /// What the running intent has receipts for.
    pub(crate) fn withdrawn(&self, left_behind: u128) -> Withdrawn {
        let paid = self.intent().payments.iter();
        let (receipts, amounts): (Vec<_>, Vec<_>) = paid
            .filter_map(|(receipt, payment)| {
                Some((receipt.clone(), u128::from(payment.as_ref()?.amount)))
            })
            .unzip();
        Withdrawn { units: amounts.into_iter().sum(), receipts, left_behind, payees: self.payees() }
    }

    /// The accounts that the running intent has paid.
    pub(crate) fn payees(&self) -> Vec<AccountId> {
        self.intent().payments.iter().filter_map(|(_, paid)| Some(paid.as_ref()?.payee)).collect()
    }

    pub(crate) fn is_reserved_by_another(&self, note: &Nullifier) -> bool {
        let rollup = self.rollup();
        let is_anothers =
            |it: &&Reservation| Some(&it.intent) != self.running_name() && it.holds(rollup);
        self.state
            .payments
            .reservations
            .iter()
            .filter(is_anothers)
            .any(|it| it.notes.contains(note))
    }

    /// The notes that any command keeps for a withdrawal.
    pub(crate) fn reserved_notes(&self) -> impl Iterator<Item = Nullifier> {
        let reservations =
            self.state.payments.reservations.iter().filter(|kept| kept.holds(self.rollup()));
        reservations.flat_map(|kept| &kept.notes).copied()
    }

    /// As in [`Balance`](crate::wallet::Balance).
    pub(crate) fn waiting_withdrawals(&self) -> Vec<(Option<RequestId>, SystemTime)> {
        let wait = self.rollup().genesis().block_time() * DISTANCE_BLOCKS;
        let waiting = |kept: &Reservation| {
            let intent = self.state.requests.intent(Some(&kept.intent))?;
            let end = SystemTime::UNIX_EPOCH + Duration::from_secs(kept.made_at) + wait;
            self.is_being_run(intent).then(|| (intent.id.clone(), end))
        };
        let reservations =
            self.state.payments.reservations.iter().filter(|kept| kept.holds(self.rollup()));
        reservations.filter_map(waiting).collect()
    }

    /// The one in which a note that a counterparty knows was spent, if that is recent.
    pub(crate) fn batch_to_keep_clear_of(&self, view: &View) -> Option<u64> {
        self.state
            .exposures
            .last_spent_in
            .filter(|batch| *batch >= view.ledger.finalized.rollup.batches)
    }

    /// Waits for a batch after `batch`, and keeps `notes` from other commands meanwhile.
    pub(crate) async fn keep_distance(
        &mut self,
        batch: u64,
        notes: &[Nullifier],
    ) -> Result<(), Error> {
        let intent = self.intent().name.clone();
        let reservation =
            Reservation { intent: intent.clone(), notes: notes.into(), made_at: now() };
        self.state.payments.reservations.retain(|earlier| earlier.intent != intent);
        self.state.payments.reservations.push(reservation);
        self.give_back().await;
        let waited = self.wait_for(Goal::Distance(batch)).await;
        self.desk_link.loans.open();
        let rollup = &self.connection.rollup;
        self.state.payments.reservations.retain(|it| it.intent != intent && it.holds(rollup));
        waited?;
        self.state.exposures.last_spent_in.take_if(|latest| *latest == batch);
        Ok(())
    }

    pub(crate) async fn send_payments(
        &mut self,
        view: &mut View,
        actions: Vec<Outgoing>,
    ) -> Result<(), Error> {
        let mut moves = Vec::new();
        for action in actions {
            if withdrawal_in(&action.submission).is_none() {
                moves.push(action);
                continue;
            }
            self.send(view, std::mem::take(&mut moves)).await.map_err(explain_own)?;
            self.pay(view, action, explain_own).await?;
        }
        Ok(())
    }

    /// Keeps to the `chosen` notes if they will do, whatever other commands have done meanwhile.
    fn plan_withdrawal(
        &self,
        view: &View,
        mut notes: Notes,
        chosen: &[Nullifier],
        request: WithdrawRequest,
        request_note: Option<&RequestNote>,
    ) -> Result<Step, Error> {
        let (rollup, soon) = (self.rollup(), self.action_expiry(view));
        let is_shown = |note: &Nullifier| self.state.exposures.is_shown(note);
        let sign = |purse: &mut Purse| match request_note {
            Some(request_note) => request_note.sign(&request, purse, rollup, soon),
            None => request.sign(purse, rollup, None, soon),
        };
        let sign_on = |is_wanted: &dyn Fn(&Nullifier) -> bool| {
            let pool = notes.free.iter().filter(|note| is_wanted(&note.nullifier())).cloned();
            sign(&mut Purse::new(self.seed.clone(), pool)).ok()
        };
        let on_unseen =
            || sign_on(&|note| !is_shown(note)).filter(|_| request.amount != Amount::All);
        if let Some(actions) =
            sign_on(&|note| chosen.contains(note) && !is_shown(note)).or_else(on_unseen)
        {
            return Ok(Step::Pay(actions));
        }
        let offered = Vec::from_iter(notes.last_resort.iter().map(OwnedNote::nullifier));
        if request.amount == Amount::All {
            notes.use_last_resort();
        }
        let mut actions = self.plan(&notes, sign)?;
        let spends = actions.iter().flat_map(|action| &action.spends);
        let shown: Vec<_> = spends.copied().filter(is_shown).collect();
        if shown.is_empty() {
            return Ok(Step::Pay(actions));
        }
        if shown.iter().any(|note| offered.contains(note)) {
            self.warn(Notice::SpendsOfferedNote);
        }
        // A note of its own leaves the rest of the funds free during the wait. A request note is one.
        if let (Amount::Units(units), None) = (request.amount, request_note) {
            let need = Need { give: Some((request.asset, units)), get: None, fee: rollup.fee() };
            let seen = Vec::from_iter(view.notes().map(OwnedNote::nullifier).filter(is_shown));
            let split =
                self.plan(&notes, |purse| purse.isolate(rollup, need, None, &seen, soon))?;
            if !split.moves.is_empty() {
                return Ok(Step::Hide(split.moves, Some(Nullifier::of_key(&split.then))));
            }
        }
        let payment = actions.iter().position(|it| withdrawal_in(&it.submission).is_some());
        actions.truncate(payment.unwrap_or(0));
        if actions.is_empty() {
            // Tried with the payment, so that no fee is paid for a withdrawal that cannot follow.
            actions = self.plan(&notes, |purse| {
                let moves = purse.hard_cancel_all(rollup, &shown, soon)?;
                sign(purse).map(|_| moves)
            })?;
        }
        Ok(Step::Hide(actions, None))
    }

    /// What stays of `asset`, other than dust that would not pay for its own withdrawal.
    fn left_behind(&self, view: &View, asset: Asset) -> u128 {
        let (notes, fee) = (self.sort(view), u128::from(self.rollup().fee()));
        let dust = if asset == Asset::FEE { fee } else { 0 };
        let free = notes.free.iter().filter(|&note| totals([note]).get(&asset) > Some(&dust));
        let busy = notes.set_aside.iter().chain(&notes.maybe_ordered).chain(&notes.arriving);
        totals(busy.chain(&notes.withdrawing).chain(free)).get(&asset).map_or(0, |units| *units)
    }
}

impl Reservation {
    fn holds(&self, rollup: &Rollup) -> bool {
        let longest = RESERVED_FOR.max(rollup.genesis().block_time() * SEALING_BLOCKS);
        now().abs_diff(self.made_at) < longest.as_secs()
    }
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
