//! Direct swaps: making and taking offers.

use std::time::Duration;

use veil_protocol::{Height, Lapse, NoteKeys, Nullifier};

use super::flight::explain_own;
use super::state::{OpenOffer, PaymentsState};
use super::taking::{HalfTerms, OtherHalf};
use crate::planner::Shortfall;
use crate::wallet::desk_link::borrowing::spent_by;
use crate::wallet::notes::exposure::Exposure;
use crate::wallet::notes::spendable::Notes;
use crate::wallet::sync::receipts::unix_ms;
use crate::wallet::view::View;
use crate::wallet::{Error, OfferRequest, RequestId, Wallet};
use crate::{
    Activity, Mark, Offer, Outgoing, OwnedNote, Prepared, Purse, PurseError, Rollup, Timing,
};

impl OpenOffer {
    /// A clock can be put back, so this never lets the wallet forget the offer.
    fn has_lapsed(&self, operators_clock: Option<u64>) -> bool {
        let by_both_clocks = operators_clock.map(|now| now.min(unix_ms() / 1000));
        by_both_clocks.zip(self.until).is_some_and(|(now, until)| now > until)
    }
}

impl Wallet {
    /// Past its expiry an offer could be filled only late, and spending its note ends even that. The
    /// spend must be final, as a receipt can be broken.
    pub(crate) fn forget_ended_offers(&mut self, view: &View) {
        let may_hold = |note: &Nullifier| {
            let mut legs =
                self.state.sync.receipted().iter().flat_map(|held| &held.receipt.promise.legs);
            view.holds(note) || legs.any(|leg| leg.nullifier == *note)
        };
        let may_be_taken =
            |offer: &Offer| offer.expiry >= view.height() && may_hold(&offer.nullifier);
        self.state.payments.offers.retain(|open| may_be_taken(&open.offer));
    }

    /// Whether anyone could still take `offer`, whoever made it.
    pub async fn is_open(&mut self, offer: &Offer) -> Result<bool, Error> {
        self.running = None;
        let mut view = self.sync_to_act().await?;
        if view.ledger.finalized.frozen {
            return Ok(false);
        }
        if self.state.exposures.of(&offer.nullifier) == Some(Exposure::Shown) {
            return Ok(self.state.payments.listed_offers(&view).any(|open| open == offer));
        }
        view.operator = Ok(view.operator?);
        let spend = self.connection.look_up(&[offer.nullifier]).await?.pop();
        Ok(spend.flatten().is_none() && !offer.terms().has_expired(&view))
    }

    pub(crate) async fn offer(&mut self, request: &OfferRequest) -> Result<Offer, Error> {
        let mut view = self.sync_to_act().await?;
        if view.ledger.finalized.frozen && self.intent().id.is_some() {
            return Err(self.frozen_unless_done(Activity::Trade(request.swap)));
        }
        self.require_operator(&mut view)?;
        self.forget_broken_moves()?;
        let id = self.intent().id.clone();
        let split = self.split_for(id.as_ref(), request).await?;
        match (self.require_no_tombstone().await, &split) {
            (Err(Error::RefusedElsewhere), Some(split)) => {
                self.end_refused_offer(&mut view, split, request).await?
            }
            (checked, _) => checked?,
        }
        if let Some(split) = &split
            && self.may_back_offer(split, request)?
        {
            return self.offer_again(&view, request, split).await;
        }
        self.require_new_try()?;
        let (id, earlier_moves) = (id.as_ref(), self.intent().cost.moves.len());
        let note = match split {
            // Taking the offer would end an order that has been signed on its note since.
            Some(split) if view.is_in_use(&split.note.nullifier()) => return Err(Error::SetAside),
            // Another folder's offer may stand on it, and of two on one note only one can be taken.
            Some(split) if view.holds(&split.note.nullifier()) => Ok(split.note),
            // No other folder could find an offer on a second note.
            Some(_) => return Err(Error::OfferNoteSpent),
            None => self.note_for_offer(&mut view, request, id).await,
        };
        let note = match note {
            // Another folder may have run the same request at the same time.
            Err(Error::SpentElsewhere) if id.is_some() => {
                let unexplained = Error::Undecided(Error::SpentElsewhere.into());
                let split = self.split_for(id, request).await?.ok_or(unexplained)?;
                return self.offer_again(&view, request, &split).await;
            }
            note => note?,
        };
        let lifetime = Duration::from_millis(request.lifetime_ms);
        let expiry = self.rollup().expiry(view.height(), lifetime);
        let until = view.now().map(|now| now.saturating_add(request.lifetime_ms.div_ceil(1000)));
        if self.intent().cost.moves.len() == earlier_moves {
            self.date_offer(note.nullifier())?;
        }
        let rollup = self.connection.rollup.clone();
        let offer = self.sign_offer(&view, &rollup, note, request, (expiry, until))?;
        self.begin_afresh();
        self.state.exposures.show(offer.nullifier);
        Ok(offer)
    }

    /// Whether an offer may stand on `note` with no mark. Every device's `revoke` spends such notes.
    pub(super) fn is_too_poor_to_mark(&self, note: &OwnedNote) -> bool {
        // The offer may have been made before the fee fell.
        let fee = self.rollup().highest_fee();
        let for_a_move = (fee.units() + fee.halves()[0].units()).unsigned_abs();
        let [fees, others @ ..] = note.balances.slots();
        fees.amount < for_a_move && others.iter().any(|slot| slot.amount > 0)
    }

    /// Makes any moves that it takes. With a request `id`, the last is one that other folders can find.
    async fn note_for_offer(
        &mut self,
        view: &mut View,
        request: &OfferRequest,
        id: Option<&RequestId>,
    ) -> Result<OwnedNote, Error> {
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
        let need = request.swap.need(rollup.maker_fee())?;
        let material = id.map_or_else(rand::random, |id| self.blank_for(id, request));
        let blank = NoteKeys::new(rollup.key_kind(), material);
        let plan = |wallet: &Self, view: &View, notes: Notes| {
            // A second offer on a note would tell its holders that the two have one maker.
            let is_fresh = |note: &_| {
                id.is_none() && wallet.state.exposures.of(note) == Some(Exposure::Prepared)
            };
            let hidden = view.notes().map(OwnedNote::nullifier).filter(|note| !is_fresh(note));
            let hidden = Vec::from_iter(hidden);
            let (moves, note) = wallet.plan(&notes, |purse| {
                let split = (blank.clone(), Some(Mark::Offer));
                let Prepared { moves, then: key } =
                    purse.isolate_with(&rollup, need, split, &hidden, soon)?;
                let note = purse
                    .notes()
                    .iter()
                    .find(|it| it.key() == key)
                    .ok_or(PurseError::NoSuchNote)?;
                let is_marked =
                    note.origin == Nullifier::of_key(&blank.key()) || is_fresh(&note.nullifier());
                // Without that move, another folder would make the offer again under its request id.
                let can_be_found = is_marked || (id.is_none() && wallet.is_too_poor_to_mark(note));
                can_be_found.then(|| (moves, note.clone())).ok_or(Shortfall::Fees.into())
            })?;
            let used = [spent_by(&moves), vec![note.nullifier()]].concat();
            Ok(((moves, note), used))
        };
        let (moves, note) = self.plan_on_loan(view, Some(request.swap.give.into()), plan).await?;
        self.send(view, moves).await.map_err(explain_own)?;
        Ok(note)
    }

    /// It ends at the `expiry` height, and after the Unix second `until`.
    pub(crate) fn sign_offer(
        &mut self,
        view: &View,
        rollup: &Rollup,
        note: OwnedNote,
        request: &OfferRequest,
        (expiry, until): (Height, Option<u64>),
    ) -> Result<Offer, Error> {
        let timed =
            until.zip(view.now()).and_then(|(until, now)| Some((until, Lapse::new(until, now)?)));
        let (key, (until, lapse)) = (note.key(), timed.unzip());
        let mut purse = Purse::new(self.seed.clone(), [note]);
        let drafted = purse.draft_lapsing_offer(rollup, request.swap, expiry, lapse)?.then.1;
        let salt = drafted.leg.salt();
        let timing = drafted.timing.map(|timing| Timing { until, ..timing });
        let offer = Offer { timing, ..drafted }.seal(rollup)?;
        self.state.exit.signatures.add_leg(key, salt, expiry);
        self.desk_link.loans.open();
        self.state.payments.offers.push(OpenOffer { offer: offer.clone(), until });
        Ok(offer)
    }
}

impl PaymentsState {
    /// This directory's offers that the operator would take now.
    pub(crate) fn listed_offers(&self, view: &View) -> impl Iterator<Item = &Offer> {
        let is_open =
            |offer: &&Offer| !view.ledger.finalized.frozen && view.holds(&offer.nullifier);
        self.offers_open_at(view.now()).filter(is_open)
    }

    /// The same for a Unix second by the operator's clock, if that is known.
    pub(crate) fn offers_open_at(&self, now: Option<u64>) -> impl Iterator<Item = &Offer> {
        self.offers.iter().filter(move |open| !open.has_lapsed(now)).map(|open| &open.offer)
    }
}

impl OtherHalf for Offer {
    const GONE: Error = Error::OfferGone;
    const EXPIRED: Error = Error::OfferExpired;
    const UNSOUND: Error = Error::OfferUnsound;
    const OWN: Error = Error::OwnOffer;

    fn terms(&self) -> HalfTerms {
        HalfTerms {
            nullifier: self.nullifier,
            expiry: self.expiry,
            until: self.timing.and_then(|timing| timing.until),
            mark: self.acceptance_mark(),
            activity: Activity::Trade(self.swap.mirrored()),
            price: self.swap.get.into(),
        }
    }

    fn complete(
        &self,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        purse.accept(rollup, self, expiry)
    }
}
