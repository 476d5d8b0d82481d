//! Finding the offer that another folder of the phrase has made under a request id.
//!
//! The request chooses the keys of the empty note that the offer's own is split into. So the operator
//! takes only one such split, and shows it to every folder. Of the offers on its note, only one can be taken.

use std::time::{Duration, UNIX_EPOCH};

use veil_protocol::hash_of;

use super::blanks::{Blank, Split};
use super::receipts::in_ms;
use super::view::View;
use super::{Command, Effect, Error, OfferRequest, Request, RequestId, Verdict, Wallet};
use crate::Offer;

impl Wallet {
    /// Whether `command` is for an offer that any folder of the phrase has begun to make.
    pub async fn has_begun_offer(&self, command: &Command) -> Result<bool, Error> {
        let Request::Offer(request) = &command.request else { return Ok(false) };
        Ok(self.is_rerun(command)? || self.split_for(command.id.as_ref(), request).await?.is_some())
    }

    /// The offer that this folder has last made for the request id of `command`.
    pub fn saved_offer(&self, command: &Command) -> Result<Option<Offer>, Error> {
        let Some(id) = &command.id else { return Ok(None) };
        Ok(match self.intent_of(id)?.and_then(|intent| intent.conclusion) {
            Some(Ok(Effect::Offered(offer))) => Some(*offer),
            _ => None,
        })
    }

    /// What the keys of the request's empty note are made of. Its file may be elsewhere on another machine.
    pub(super) fn blank_for(&self, id: &RequestId, request: &OfferRequest) -> Blank {
        let terms = (request.swap, request.lifetime_ms);
        hash_of("veil/request-offer", &(&self.seed, self.rollup().chain(), id, terms))
    }

    pub(super) async fn split_for(
        &self,
        id: Option<&RequestId>,
        request: &OfferRequest,
    ) -> Result<Option<Split>, Error> {
        let Some(id) = id else { return Ok(None) };
        self.split_into(self.blank_for(id, request)).await
    }

    /// Makes the running offer impossible for every folder, and returns what can be said of its `refusal`.
    /// With `None`, another folder has made it.
    pub(super) async fn bar_offer(
        &mut self,
        id: &RequestId,
        request: &OfferRequest,
        refusal: &Error,
    ) -> Result<Option<Verdict>, Error> {
        let blank = self.blank_for(id, request);
        let is_saved = matches!(refusal, Error::RefusedEarlier { .. });
        let mut view = self.sync_to_bar(&[blank]).await?;
        let is_barred = self.register_of(id).await?.is_barred();
        if let Some(split) = self.split_into(blank).await? {
            if is_barred {
                return self.void_barred_offer(&split, request).await;
            }
            let was_unusable = is_saved && !self.may_back_offer(&split, request)?;
            return Ok(was_unusable.then_some(Verdict::Refused));
        }
        if is_barred {
            return Ok(Some(Verdict::Refused));
        }
        let verdict = self.bar_blank(&mut view, blank, None, refusal).await;
        if verdict != Verdict::Failed || (refusal.retry_after_ms().is_some() && !is_saved) {
            return Ok(Some(verdict));
        }
        // A bar in the register needs no fee tokens.
        let is_barred = self.bar_in_register(id).await? && self.split_into(blank).await?.is_none();
        Ok(is_barred.then_some(Verdict::Refused))
    }

    /// A folder may have signed on the note of `split` before the register had its bar.
    async fn void_barred_offer(
        &mut self,
        split: &Split,
        request: &OfferRequest,
    ) -> Result<Option<Verdict>, Error> {
        let mut view = self.sync_to_act().await?;
        self.require_operator(&mut view)?;
        let note = split.note.nullifier();
        // A device puts an order on an offer's note only once the offer has ended.
        if !view.is_in_use(&note) {
            self.void(&mut view, &[note]).await?;
        }
        Ok((!self.was_taken(split, request)?).then_some(Verdict::Refused))
    }

    /// Fails with [`Error::RefusedElsewhere`] if the running request's register has a bar.
    pub(super) async fn require_unbarred_offer(&self) -> Result<(), Error> {
        match &self.intent().id {
            Some(id) if self.register_of(id).await?.is_barred() => Err(Error::RefusedElsewhere),
            _ => Ok(()),
        }
    }

    fn was_taken(&self, split: &Split, request: &OfferRequest) -> Result<bool, Error> {
        let note = split.note.nullifier();
        Ok(self.own_trades_since(split.batch, [note])?.get(&note) == Some(&request.swap))
    }

    /// False if the running intent made `split` itself, and no offer of another folder's was taken on it.
    pub(super) fn may_back_offer(
        &self,
        split: &Split,
        request: &OfferRequest,
    ) -> Result<bool, Error> {
        Ok(!self.intent().has_spent(&split.note.origin) || self.was_taken(split, request)?)
    }

    /// Signs on the note of `split`, spent or not, an offer whose life began with that move.
    pub(super) async fn offer_again(
        &mut self,
        view: &View,
        request: &OfferRequest,
        split: &Split,
    ) -> Result<Offer, Error> {
        if !self.was_taken(split, request)? {
            self.require_unbarred_offer().await?;
        }
        let (clock, block_time) =
            (self.connection.ledger.clock().await?, self.rollup().genesis().block_time());
        let opened = clock.time_of(split.height, block_time).unwrap_or(UNIX_EPOCH);
        let now = view.now().ok_or(Error::NoGateway)?;
        let began = (in_ms(split.signed.first_from(opened)) / 1000).min(now);
        let until = began.saturating_add(request.lifetime_ms.div_ceil(1000));
        let expiry = match until.checked_sub(now) {
            Some(left) => self.rollup().expiry(view.height(), Duration::from_secs(left)),
            None => split.height.min(view.height()).saturating_sub(1),
        };
        self.running.iter_mut().for_each(|running| running.repeated = true);
        // The note holds only its share of the fee of that time.
        let rollup = self.rollup().with_fee_at(split.height);
        self.sign_offer(view, &rollup, split.note.clone(), request, (expiry, Some(until)))
    }
}
