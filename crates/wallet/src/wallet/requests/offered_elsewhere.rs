//! Finding the offer that another folder of the phrase has made under a request id.
//!
//! The request chooses the keys of the empty note that the offer's own is split into. So the operator
//! takes only one such split, and shows it to every folder. Of the offers on its note, only one can be taken.

use std::time::{Duration, UNIX_EPOCH};

use veil_protocol::hash_of;

use super::blanks::{Blank, Split};
use crate::Offer;
use crate::wallet::sync::receipts::in_ms;
use crate::wallet::view::View;
use crate::wallet::{Command, Effect, Error, OfferRequest, Request, RequestId, Wallet};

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
    pub(crate) fn blank_for(&self, id: &RequestId, request: &OfferRequest) -> Blank {
        let terms = (request.swap, request.lifetime_ms);
        hash_of("veil/request-offer", &(&self.seed, self.rollup().chain(), id, terms))
    }

    pub(crate) async fn split_for(
        &self,
        id: Option<&RequestId>,
        request: &OfferRequest,
    ) -> Result<Option<Split>, Error> {
        let Some(id) = id else { return Ok(None) };
        self.split_into(self.blank_for(id, request)).await
    }

    fn was_taken(&self, split: &Split, request: &OfferRequest) -> Result<bool, Error> {
        let note = split.note.nullifier();
        Ok(self.own_trades_since(split.batch, [note])?.get(&note) == Some(&request.swap))
    }

    /// Fails with [`Error::RefusedElsewhere`], unless an offer on the note of `split` has been taken.
    /// A folder may have signed one before its request got a tombstone, so the note is spent first.
    pub(crate) async fn end_refused_offer(
        &mut self,
        view: &mut View,
        split: &Split,
        request: &OfferRequest,
    ) -> Result<(), Error> {
        let note = split.note.nullifier();
        // A device puts an order on an offer's note only once the offer has ended.
        if !view.is_in_use(&note) {
            self.void(view, &[note]).await.map_err(|cause| Error::Undecided(cause.into()))?;
        }
        self.was_taken(split, request)?.then_some(()).ok_or(Error::RefusedElsewhere)
    }

    /// False if the running intent made `split` itself, and no offer of another folder's was taken on it.
    pub(crate) fn may_back_offer(
        &self,
        split: &Split,
        request: &OfferRequest,
    ) -> Result<bool, Error> {
        Ok(!self.intent().has_spent(&split.note.origin) || self.was_taken(split, request)?)
    }

    /// Signs on the note of `split`, spent or not, an offer whose life began with that move.
    pub(crate) async fn offer_again(
        &mut self,
        view: &View,
        request: &OfferRequest,
        split: &Split,
    ) -> Result<Offer, Error> {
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
