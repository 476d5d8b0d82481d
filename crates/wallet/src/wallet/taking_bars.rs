//! Making a refused `pay` or `accept` impossible for every folder that repeats its request id.
//!
//! An invoice or offer is taken only once, so a payment needs no earmark. It only looks for the id's
//! [bar](super::blanks) once it has chosen its note. Whoever makes the bar then spends each older note that could pay.

use veil_protocol::{Nullifier, hash_of};

use super::blanks::Blank;
use super::taking::OtherHalf;
use super::view::View;
use super::{Error, RequestId, Verdict, Wallet};
use crate::OwnedNote;

impl Wallet {
    /// Fails with [`Error::RefusedElsewhere`] if the running request has been barred.
    pub(super) async fn require_unbarred(&self) -> Result<(), Error> {
        let Some(id) = &self.intent().id else { return Ok(()) };
        self.split_into(self.taking_blank(id)).await.map(drop)
    }

    /// Returns what can be said of the running request's `refusal`. With `None`, the phrase has taken `half`.
    pub(super) async fn bar_taking<H: OtherHalf>(
        &mut self,
        id: &RequestId,
        half: &H,
        refusal: &Error,
    ) -> Result<Option<Verdict>, Error> {
        if H::refuses_all(refusal) {
            return Ok(Some(Verdict::Refused));
        }
        let (blank, terms) = (self.taking_blank(id), half.terms());
        let mut view = self.sync_to_bar(&[blank]).await?;
        self.forget_broken_payments()?;
        self.forget_broken_moves()?;
        match self.require_unbarred().await {
            // It was saved with no note left that could pay. The half may since have been taken under a new id.
            Err(Error::RefusedElsewhere) if matches!(refusal, Error::RefusedEarlier { .. }) => {
                return Ok(Some(Verdict::Refused));
            }
            Err(Error::RefusedElsewhere) => {}
            Err(error) => return Err(error),
            Ok(()) => {
                match self.taken_before::<H>(&terms).await {
                    Ok(None) if !terms.has_expired(&view) => {}
                    taken => return verdict_if::<H>(taken.map(|it| it.is_some())),
                }
                match self.bar_blank(&mut view, blank, None, refusal).await {
                    Verdict::Refused => view = self.sync_to_act().await?,
                    unbarred => return Ok(Some(unbarred)),
                }
                self.require_operator(&mut view)?;
            }
        }
        let older = self.could_pay_before_bar(&view, half, blank);
        self.void(&mut view, &older).await?;
        verdict_if::<H>(self.taken_before::<H>(&terms).await.map(|it| it.is_some()))
    }

    /// The notes on which another folder may have signed. There are none if the bar is another folder's.
    fn could_pay_before_bar(
        &self,
        view: &View,
        half: &impl OtherHalf,
        blank: Blank,
    ) -> Vec<Nullifier> {
        let (since, price) = (self.moves_since(&[blank]), half.terms().price.funds);
        let is_older = |note: &OwnedNote| {
            let mut legs = since.iter().flat_map(|receipt| &receipt.promise.legs);
            !since.is_empty() && legs.all(|leg| leg.nullifier != note.origin)
        };
        let could_pay =
            |note: &&OwnedNote| is_older(note) && note.held(price.asset) >= price.amount;
        self.sort(view).free.iter().filter(could_pay).map(OwnedNote::nullifier).collect()
    }

    fn taking_blank(&self, id: &RequestId) -> Blank {
        hash_of("veil/request-taking", &(&self.seed, self.rollup().chain(), id))
    }
}

/// For a half that the phrase cannot take under this id any more.
fn verdict_if<H: OtherHalf>(has_taken: Result<bool, Error>) -> Result<Option<Verdict>, Error> {
    match has_taken {
        Err(error) if !H::is_gone(&error) => Err(error),
        Ok(true) => Ok(None),
        _ => Ok(Some(Verdict::Refused)),
    }
}
