//! Making a refused `pay` or `accept` impossible for every folder that repeats its request id.
//!
//! An invoice or offer is taken only once, so a payment needs no earmark. It only looks for the id's
//! [bar](super::blanks) once it has chosen its note. The bar binds once each older note that could pay is spent.

use std::collections::HashSet;

use veil_protocol::{Nullifier, hash_of};

use super::blanks::{Blank, notes_of};
use super::taking::OtherHalf;
use super::view::View;
use super::{Error, RequestId, Verdict, Wallet};
use crate::OwnedNote;
use crate::recovery::Found;

/// Notes that could pay.
struct Payers {
    free: Vec<Nullifier>,
    /// There are others, which an offer, an order, a withdrawal or an exit has.
    is_any_held: bool,
}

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
        let is_saved = matches!(refusal, Error::RefusedEarlier { .. });
        let found = self.taking_bar(blank).await?;
        if found.is_none() {
            match self.taken_before::<H>(&terms).await {
                Ok(None) if !terms.has_expired(&view) => {}
                taken => return verdict_if::<H>(taken.map(|it| it.is_some())),
            }
            // A refused command must not end an offer or order, so the id stays in use.
            if self.could_pay(&view, half, |_| true).is_any_held {
                return Ok(Some(if is_saved { Verdict::Unknown } else { Verdict::Failed }));
            }
            match self.bar_blank(&mut view, blank, None, refusal).await {
                Verdict::Refused => {}
                unbarred => return Ok(Some(unbarred)),
            }
        }
        let bar = match found {
            Some(bar) => bar,
            None => self.taking_bar(blank).await?.ok_or(Error::Unknown)?,
        };
        // Only a view from after the bar has every note that is older.
        view = self.sync_to_act().await?;
        self.require_operator(&mut view)?;
        // Whoever made the bar may have stopped before it had spent those.
        let was_finished = found.is_some() && (is_saved || self.is_refusal_recorded().await?);
        let is_older = |note: &Found| self.position_of(note).map_or(!was_finished, |at| at < bar);
        let older = self.could_pay(&view, half, is_older);
        // The half may since have been taken under a new id.
        if was_finished && older.free.is_empty() && !older.is_any_held {
            return Ok(Some(Verdict::Refused));
        }
        self.void(&mut view, &older.free).await?;
        match self.taken_before::<H>(&terms).await {
            Ok(None) if older.is_any_held && !terms.has_expired(&view) => {
                Ok(Some(Verdict::Unknown))
            }
            taken => verdict_if::<H>(taken.map(|it| it.is_some())),
        }
    }

    /// The first position in the note tree that the bar of `blank` has, if there is one.
    async fn taking_bar(&self, blank: Blank) -> Result<Option<u64>, Error> {
        let spend = self.leg_spending(&notes_of(blank)).await?;
        Ok(spend.and_then(|it| it.promise.legs.iter().map(|leg| leg.position).min()))
    }

    /// A deposit has none until it is final.
    fn position_of(&self, found: &Found) -> Option<u64> {
        let standing = self.state.receipted.iter().filter(|held| !held.disowned);
        let mut legs = standing.flat_map(|held| &held.receipt.promise.legs);
        let promised = || legs.find(|leg| leg.nullifier == found.note.origin).map(|it| it.position);
        found.position.or_else(promised)
    }

    /// Those of the `chosen` notes on which another folder may have signed a payment for `half`.
    fn could_pay(
        &self,
        view: &View,
        half: &impl OtherHalf,
        chosen: impl Fn(&Found) -> bool,
    ) -> Payers {
        let price = half.terms().price.funds;
        let could_pay = |it: &&Found| it.note.held(price.asset) >= price.amount && chosen(it);
        let all = view.ahead.notes().filter(could_pay).map(|it| it.note.nullifier());
        let free = HashSet::<_>::from_iter(self.sort(view).free.iter().map(OwnedNote::nullifier));
        let (free, held): (_, Vec<_>) = all.partition(|note| free.contains(note));
        // The operator refuses a note that the ledger has parked.
        Payers { free, is_any_held: held.iter().any(|note| !view.is_parked(note)) }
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
