//! Direct swaps: making and taking offers.

use std::time::Duration;

use veil_api::gateway::Spend;
use veil_protocol::{Breach, Height, Lapse, NoteKeys, Nullifier, PostedLeg, Receipt, Refusal};

use super::borrowing::spent_by;
use super::connection::ask;
use super::exposure::Exposure;
use super::flight::explain_own;
use super::notes::Notes;
use super::receipts::unix_ms;
use super::state::OpenOffer;
use super::view::View;
use super::{Error, OfferRequest, RequestId, Wallet};
use crate::planner::Shortfall;
use crate::{BadAnswer, Mark, Offer, OwnedNote, Prepared, Purse, PurseError};

impl OpenOffer {
    /// Past its expiry an offer could be filled only late, and spending its note ends even that.
    pub fn may_be_taken(&self, view: &View) -> bool {
        view.holds(&self.offer.nullifier) && self.offer.expiry >= view.height()
    }

    /// A clock can be put back, so this never lets the wallet forget the offer.
    fn has_lapsed(&self, operators_clock: Option<u64>) -> bool {
        let by_both_clocks = operators_clock.map(|now| now.min(unix_ms() / 1000));
        by_both_clocks.zip(self.until).is_some_and(|(now, until)| now > until)
    }
}

impl Wallet {
    /// This directory's offers that the operator would take now.
    pub(super) fn listed_offers(&self, view: &View) -> impl Iterator<Item = &Offer> {
        self.offers_open_at(view.now())
    }

    /// The same for a Unix second by the operator's clock, if that is known.
    pub(super) fn offers_open_at(&self, now: Option<u64>) -> impl Iterator<Item = &Offer> {
        self.state.offers.iter().filter(move |open| !open.has_lapsed(now)).map(|open| &open.offer)
    }

    /// Whether anyone could still take `offer`, whoever made it.
    pub async fn is_open(&mut self, offer: &Offer) -> Result<bool, Error> {
        self.running = None;
        let mut view = self.sync_to_act().await?;
        if self.state.exposures.of(&offer.nullifier) == Some(Exposure::Shown) {
            return Ok(self.listed_offers(&view).any(|open| open == offer));
        }
        view.operator = Ok(view.operator?);
        let spend = ask(self.connection.gateway()?.lookup(&[offer.nullifier])).await?.pop();
        Ok(spend.flatten().is_none() && offer.expiry >= view.height())
    }

    pub(super) async fn offer(&mut self, request: &OfferRequest) -> Result<Offer, Error> {
        let mut view = self.sync_to_act().await?;
        self.require_operator(&mut view)?;
        let id = self.intent().id.clone();
        let split = self.split_for(id.as_ref(), request).await?;
        if let Some(split) = &split
            && self.may_back_offer(split, request)?
        {
            return self.offer_again(&view, request, split).await;
        }
        let (id, earlier_moves) = (id.as_ref(), self.intent().cost.moves.len());
        let note = match split {
            // Taking the offer would end an order that has been signed on its note since.
            Some(split) if view.is_in_use(&split.note.nullifier()) => {
                return Err(Error::OfferNoteSpent);
            }
            // Another folder's offer may stand on it, and of two on one note only one can be taken.
            Some(split) if view.holds(&split.note.nullifier()) => Ok(split.note),
            // No other folder could find an offer on a second note.
            Some(_) => return Err(Error::OfferNoteSpent),
            None => self.note_for_offer(&mut view, request, id).await,
        };
        let note = match note {
            // Another folder may have run the same request at the same time.
            Err(Error::SpentElsewhere) if id.is_some() => {
                let split = self.split_for(id, request).await?.ok_or(Error::SpentElsewhere)?;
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
        let offer = self.sign_offer(&view, note, request, (expiry, until))?;
        self.begin_afresh();
        self.state.exposures.show(offer.nullifier);
        Ok(offer)
    }

    /// Whether an offer may stand on `note` with no mark. Every device's `revoke` spends such notes.
    pub(super) fn is_too_poor_to_mark(&self, note: &OwnedNote) -> bool {
        let for_a_move = self.rollup().fee() + self.rollup().maker_fee().units().unsigned_abs();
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
        let (moves, note) = self.plan_on_loan(view, Some(request.swap.give), plan).await?;
        self.send(view, moves).await.map_err(explain_own)?;
        Ok(note)
    }

    /// It ends at the `expiry` height, and after the Unix second `until`.
    pub(super) fn sign_offer(
        &mut self,
        view: &View,
        note: OwnedNote,
        request: &OfferRequest,
        (expiry, until): (Height, Option<u64>),
    ) -> Result<Offer, Error> {
        let timed =
            until.zip(view.now()).and_then(|(until, now)| Some((until, Lapse::new(until, now)?)));
        let (key, (until, lapse)) = (note.key(), timed.unzip());
        let mut purse = Purse::new(self.seed.clone(), [note]);
        let drafted = purse.draft_lapsing_offer(self.rollup(), request.swap, expiry, lapse)?.then.1;
        let salt = drafted.leg.salt();
        let offer = drafted.seal(self.rollup())?;
        self.state.signatures.add_leg(key, salt, expiry);
        self.loans.are_open = true;
        self.state.offers.push(OpenOffer { offer: offer.clone(), until });
        Ok(offer)
    }

    /// Takes `offer`, and returns with the receipt. Taking it again gives the same receipt.
    pub(super) async fn accept(&mut self, offer: &Offer) -> Result<Receipt, Error> {
        let mut view = self.sync_to_act().await?;
        self.end_doubts(&mut view).await?;
        if self.intent().payments.is_empty() {
            self.require_operator(&mut view)?;
            if view.holds(&offer.nullifier) {
                return Err(Error::OwnOffer);
            }
            if let Some(receipt) = self.taken_before(offer).await? {
                self.running.iter_mut().for_each(|running| running.repeated = true);
                return Ok(receipt);
            }
            if offer.expiry < view.height() {
                return Err(Error::OfferExpired);
            }
            let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
            let plan = |wallet: &Self, _: &View, notes: Notes| {
                let actions = wallet.plan(&notes, |purse| purse.accept(&rollup, offer, soon))?;
                let spent = spent_by(actions.moves.iter().chain([&actions.then]));
                Ok((actions, spent))
            };
            let actions = self.plan_on_loan(&mut view, Some(offer.swap.get), plan).await?;
            // Apart, so that a refusal of the swap is known to be about the offer.
            self.send(&mut view, actions.moves).await.map_err(explain_own)?;
            self.pay(&mut view, actions.then, explain_swap).await?;
        }
        Ok(self.intent().payments[0].0.clone())
    }

    /// The receipt, if this wallet has taken `offer`. An error if anything else has spent its note.
    async fn taken_before(&self, offer: &Offer) -> Result<Option<Receipt>, Error> {
        let spend = ask(self.connection.gateway()?.lookup(&[offer.nullifier])).await?.pop();
        let (receipt, posted) = match spend.flatten() {
            None => return Ok(None),
            Some(Spend::Other) => return Err(Error::OfferGone),
            Some(Spend::Action { receipt, posted }) => (self.rollup().verify(receipt)?, posted),
        };
        let (makers, takers): (Vec<&PostedLeg>, Vec<_>) =
            posted.legs().iter().partition(|leg| leg.nullifier() == offer.nullifier);
        let is_promised = |leg: &PostedLeg| receipt.promises(&leg.nullifier(), &leg.commitment);
        if makers.is_empty() || !posted.legs().iter().all(is_promised) {
            return Err(BadAnswer::WrongAction.into());
        }
        let Some(taker) = takers.first() else { return Err(Error::OfferGone) };
        // Equal offers can stand on one note, and the mark tells which of them was taken. A leg of
        // release 0.2.0 has none.
        let mark = offer.acceptance_mark();
        let was_another = Mark::is_any_acceptance(&self.seed, &taker.key, &taker.salt)
            && !mark.is_on(&self.seed, &taker.key, &taker.salt);
        let is_own = self
            .own_trades_since(receipt.promise.batch, [taker.nullifier()])?
            .get(&taker.nullifier())
            == Some(&offer.swap.mirrored());
        if is_own && !was_another { Ok(Some((*receipt).clone())) } else { Err(Error::OfferGone) }
    }
}

/// Puts the refusal of a swap, whose second leg is the maker's, in the user's terms.
fn explain_swap(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Spent { leg: 1 }) => Error::OfferGone,
        Error::Refused(Refusal::Expired { .. } | Refusal::Lapsed) => Error::OfferExpired,
        Error::Refused(Refusal::Invalid(Breach::SameNoteTwice)) => Error::OwnOffer,
        Error::Refused(Refusal::Invalid(Breach::FeeChanged)) => Error::OfferForOtherFee,
        Error::Refused(Refusal::UnknownNote { leg: 1 } | Refusal::Invalid(_)) => {
            Error::OfferUnsound
        }
        other => explain_own(other),
    }
}
