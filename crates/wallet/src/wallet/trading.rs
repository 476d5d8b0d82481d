//! Direct swaps: making, taking and revoking offers.

use std::time::Duration;

use veil_api::gateway::Spend;
use veil_protocol::{Breach, Height, Receipt, Refusal};

use super::connection::ask;
use super::sync::View;
use super::{Error, Wallet};
use crate::{BadAnswer, Offer, OwnedNote, Purse, Swap};

/// How long an action that is sent at once stays valid. It has to outlast an outage.
const ACTION_LIFETIME: Duration = Duration::from_secs(600);

/// A swap that has its receipt.
pub struct Accepted {
    /// The operator's promise.
    pub receipt: Receipt,
    /// This wallet had taken the offer before, so nothing more was paid.
    pub repeated: bool,
}

/// A result, and what it cost.
pub struct Paid<T> {
    /// What the command made or did.
    pub result: T,
    /// Of the moves between the wallet's own notes that it took, at one fee each.
    pub receipts: Vec<Receipt>,
}

impl Wallet {
    /// Makes an offer that stays open for `lifetime`, on a note of its own.
    pub async fn offer(&mut self, swap: Swap, lifetime: Duration) -> Result<Paid<Offer>, Error> {
        let mut view = self.sync_to_act().await?;
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
        let need = swap.need(rollup.maker_fee())?;
        let notes = self.spendable(&view).await?;
        let isolated = self.plan(&notes, |purse| purse.isolate(&rollup, need, soon))?;
        let moves = self.send(&mut view, isolated.moves, None).await.map_err(explain_own)?;

        let note = view.notes().filter(|note| note.key() == isolated.then).cloned();
        let mut purse = Purse::new(self.seed.clone(), note);
        let (_, offer) = purse.offer(&rollup, swap, rollup.expiry(view.height(), lifetime))?.then;
        self.state.offers.push(offer.clone());
        self.save()?;
        Ok(Paid { result: offer, receipts: moves.receipts })
    }

    /// Takes `offer`, and returns with the receipt. Taking it again gives the same receipt.
    pub async fn accept(&mut self, offer: &Offer) -> Result<Accepted, Error> {
        let mut view = self.sync_to_act().await?;
        if self.state.offers.iter().any(|own| own.nullifier == offer.nullifier) {
            return Err(Error::OwnOffer);
        }
        if let Some(receipt) = self.taken_before(offer).await? {
            return Ok(Accepted { receipt, repeated: true });
        }
        if offer.expiry < view.height() {
            return Err(Error::OfferExpired);
        }
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
        let notes = self.spendable(&view).await?;
        let actions = self.plan(&notes, |purse| purse.accept(&rollup, offer, soon))?;
        // Apart, so that a refusal of the swap is known to be about the offer.
        self.send(&mut view, actions.moves, None).await.map_err(explain_own)?;
        let mut landed =
            self.send(&mut view, vec![actions.then], None).await.map_err(explain_swap)?;
        Ok(Accepted { receipt: landed.receipts.remove(0), repeated: false })
    }

    /// Makes `offer`, or else every open offer, impossible to take. Returns those that it revoked.
    pub async fn revoke(&mut self, offer: Option<&Offer>) -> Result<Paid<Vec<Offer>>, Error> {
        let mut view = self.sync_to_act().await?;
        let mut revoked = offer.map_or_else(|| self.state.offers.clone(), |one| vec![one.clone()]);
        revoked.retain(|offer| view.holds(&offer.nullifier));
        if offer.is_some() && revoked.is_empty() {
            return Err(Error::NotOpen);
        }
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
        let is_revoked = |note: &OwnedNote| revoked.iter().any(|o| o.nullifier == note.nullifier());
        let mut notes = self.spendable(&view).await?;
        notes.free.extend(notes.set_aside.extract_if(.., |note| is_revoked(note)));
        let actions = self.plan(&notes, |purse| {
            let mut actions = Vec::new();
            // A note that helps to pay for one cancellation is spent by it too.
            while let Some(key) = purse.notes().iter().find(|n| is_revoked(n)).map(OwnedNote::key) {
                actions.push(purse.hard_cancel(&rollup, &key, soon)?);
            }
            Ok(actions)
        })?;
        let moves = self.send(&mut view, actions, None).await.map_err(|error| match error {
            Error::Refused(Refusal::Spent { leg: 0 }) => Error::NotOpen,
            other => explain_own(other),
        })?;
        Ok(Paid { result: revoked, receipts: moves.receipts })
    }

    pub(super) fn action_expiry(&self, view: &View) -> Height {
        self.rollup().expiry(view.height(), ACTION_LIFETIME)
    }

    /// The receipt, if this wallet has taken `offer`. An error if anything else has spent its note.
    async fn taken_before(&self, offer: &Offer) -> Result<Option<Receipt>, Error> {
        let spend = ask(self.connection.gateway()?.lookup(&[offer.nullifier])).await?.pop();
        let receipt = match spend.flatten() {
            None => return Ok(None),
            Some(Spend::Other) => return Err(Error::OfferGone),
            Some(Spend::Action { receipt, .. }) => self.rollup().verify(receipt)?,
        };
        if receipt.promise.legs.iter().all(|leg| leg.nullifier != offer.nullifier) {
            return Err(BadAnswer::WrongAction.into());
        }
        match self.own_side(&receipt)? {
            Some((side, swap)) if side != offer.nullifier && swap == offer.swap.mirrored() => {
                Ok(Some((*receipt).clone()))
            }
            _ => Err(Error::OfferGone),
        }
    }
}

/// Puts the refusal of an action on the wallet's own notes in the user's terms.
pub(super) fn explain_own(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Spent { .. }) => Error::SpentElsewhere,
        other => other,
    }
}

/// The same for a swap, whose second leg is the maker's.
fn explain_swap(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Spent { leg: 1 }) => Error::OfferGone,
        Error::Refused(Refusal::Expired { .. }) => Error::OfferExpired,
        Error::Refused(Refusal::Invalid(Breach::SameNoteTwice)) => Error::OwnOffer,
        Error::Refused(Refusal::UnknownNote { leg: 1 } | Refusal::Invalid(_)) => {
            Error::OfferUnsound
        }
        other => explain_own(other),
    }
}
