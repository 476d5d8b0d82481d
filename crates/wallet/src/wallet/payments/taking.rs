//! Completing a swap whose other half someone else has signed, as an offer or as an invoice.

use std::mem::discriminant;

use veil_api::gateway::Spend;
use veil_protocol::{Breach, Height, Nullifier, PostedLeg, Receipt, Refusal, hash_of};

use super::flight::explain_own;
use crate::wallet::desk_link::borrowing::{Wanted, spent_by};
use crate::wallet::notes::spendable::Notes;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Activity, BadAnswer, Mark, Outgoing, Prepared, Purse, PurseError, Rollup};

/// An offer or an invoice. The constants say in its own words why it cannot be taken.
pub(crate) trait OtherHalf: Sync {
    const GONE: Error;
    const EXPIRED: Error;
    const UNSOUND: Error;
    const OWN: Error;

    fn is_gone(error: &Error) -> bool {
        discriminant(error) == discriminant(&Self::GONE)
    }

    fn terms(&self) -> HalfTerms;

    /// Signs the taker's half, and joins the two.
    fn complete(
        &self,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError>;
}

pub(crate) struct HalfTerms {
    /// The note that the other half spends.
    pub nullifier: Nullifier,
    pub expiry: Height,
    /// The Unix second after which the operator refuses it.
    pub until: Option<u64>,
    /// That of the taker's leg.
    pub mark: Mark,
    /// What the taker's history will show.
    pub activity: Activity,
    /// What the taker gives.
    pub price: Wanted,
}

impl HalfTerms {
    pub fn has_expired(&self, view: &View) -> bool {
        self.has_expired_by(view.height(), view.now())
    }

    pub fn has_expired_by(&self, height: Height, now: Option<u64>) -> bool {
        self.expiry < height || self.until.zip(now).is_some_and(|(until, now)| now > until)
    }
}

impl Wallet {
    /// Takes `half`, and returns with the receipt. Taking it again gives the same receipt.
    pub(crate) async fn take<H: OtherHalf>(&mut self, half: &H) -> Result<Receipt, Error> {
        let mut refusal = match self.try_to_take(half).await {
            Err(refusal) if H::is_gone(&refusal) || matches!(refusal, Error::SpentElsewhere) => {
                refusal
            }
            Err(Error::Frozen) => return Err(self.frozen_unless_done(half.terms().activity)),
            taken => return taken,
        };
        // Another folder of this phrase may have taken it. Only a wallet that has caught up since it
        // learned that the half is gone can rule that out.
        loop {
            match (self.taken_by_now(half).await, H::is_gone(&refusal)) {
                (Ok(Some(receipt)), _) => return Ok(receipt),
                (Ok(None), false) => return Err(refusal),
                (Ok(None), true) => return Err(Error::Undecided(refusal.into())),
                (Err(gone), true) if H::is_gone(&gone) => return Err(gone),
                (Err(gone), false) if H::is_gone(&gone) => refusal = gone,
                (Err(cause), _) => return Err(Error::Undecided(cause.into())),
            }
        }
    }

    /// A freeze refuses a swap only if no folder of the phrase has made one like it. Whether that
    /// was this very swap, only the operator could say.
    pub(super) fn frozen_unless_done(&self, swap: Activity) -> Error {
        match self.find_closed(|_| false, |it| it.block.is_some() && it.event.activity == swap) {
            Ok(alike) if alike.is_empty() => Error::Frozen,
            _ => Error::Undecided(Error::Frozen.into()),
        }
    }

    async fn taken_by_now<H: OtherHalf>(&mut self, half: &H) -> Result<Option<Receipt>, Error> {
        self.sync_to_act().await?.operator?;
        self.taken_before::<H>(&half.terms()).await
    }

    async fn try_to_take<H: OtherHalf>(&mut self, half: &H) -> Result<Receipt, Error> {
        let mut view = self.sync_to_act().await?;
        self.end_doubts(&mut view).await?;
        if self.intent().payments.is_empty() {
            let terms = half.terms();
            self.require_operator(&mut view)?;
            if view.ahead.input(&terms.nullifier).is_some() {
                return Err(H::OWN);
            }
            let gone = match self.taken_before::<H>(&terms).await {
                Ok(Some(receipt)) => return Ok(receipt),
                Err(error) if !H::is_gone(&error) => return Err(error),
                untaken => untaken.err(),
            };
            self.require_no_tombstone().await?;
            gone.map_or(Ok(()), Err)?;
            self.require_new_try()?;
            if terms.has_expired(&view) {
                return Err(H::EXPIRED);
            }
            self.require_unbarred().await?;
            let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
            let plan = |wallet: &Self, _: &View, notes: Notes| {
                let actions = wallet.plan(&notes, |purse| half.complete(purse, &rollup, soon))?;
                let spent = spent_by(actions.moves.iter().chain([&actions.then]));
                Ok((actions, spent))
            };
            let actions = self.plan_on_loan(&mut view, Some(terms.price), plan).await?;
            // Apart, so that a refusal of the swap is known to be about the other half.
            self.send(&mut view, actions.moves).await.map_err(explain_own)?;
            self.pay(&mut view, actions.then, explain_swap::<H>).await?;
        }
        Ok(self.intent().payments[0].0.clone())
    }

    /// Fails with [`Error::RefusedElsewhere`] if release 0.6.0 has [barred](crate::wallet::requests::blanks) the running request.
    async fn require_unbarred(&self) -> Result<(), Error> {
        let Some(id) = &self.intent().id else { return Ok(()) };
        let blank = hash_of("veil/request-taking", &(&self.seed, self.rollup().chain(), id));
        self.split_into(blank).await.map(drop)
    }

    /// The receipt, if this wallet has taken the half, which makes the running command a repeat. An
    /// error if anything else has spent its note.
    async fn taken_before<H: OtherHalf>(
        &mut self,
        terms: &HalfTerms,
    ) -> Result<Option<Receipt>, Error> {
        let spend = self.connection.look_up(&[terms.nullifier]).await?.pop();
        let (receipt, posted) = match spend.flatten() {
            None => return Ok(None),
            Some(Spend::Other) => return Err(H::GONE),
            Some(Spend::Action { receipt, posted }) => (self.rollup().verify(receipt)?, posted),
        };
        let (makers, takers): (Vec<&PostedLeg>, Vec<_>) =
            posted.legs().iter().partition(|leg| leg.nullifier() == terms.nullifier);
        let is_promised = |leg: &PostedLeg| receipt.promises(&leg.nullifier(), &leg.commitment);
        if makers.is_empty() || !posted.legs().iter().all(is_promised) {
            return Err(BadAnswer::WrongAction.into());
        }
        let Some(taker) = takers.first() else { return Err(H::GONE) };
        // Equal offers can stand on one note, and the mark tells which of them was taken. A leg of
        // release 0.2.0 has none.
        let dating = self.rollup().dating_seed(&self.seed, receipt.promise.height());
        let was_another = Mark::is_any_acceptance(&dating, &taker.key, &taker.salt)
            && !terms.mark.is_on(&dating, &taker.key, &taker.salt);
        let events = self.own_events_since(receipt.promise.batch, [taker.nullifier()])?;
        let is_own = events
            .iter()
            .any(|event| event.id == taker.nullifier() && event.activity == terms.activity);
        if !is_own || was_another {
            return Err(H::GONE);
        }
        self.running.iter_mut().for_each(|running| running.repeated = true);
        Ok(Some((*receipt).clone()))
    }
}

/// Puts the refusal of a swap, whose second leg is the other half, in the user's terms.
fn explain_swap<H: OtherHalf>(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::Spent { leg: 1 }) => H::GONE,
        Error::Refused(Refusal::Expired { .. } | Refusal::Lapsed) => H::EXPIRED,
        Error::Refused(Refusal::Invalid(Breach::SameNoteTwice)) => H::OWN,
        Error::Refused(Refusal::Invalid(Breach::FeeChanged)) => Error::OfferForOtherFee,
        Error::Refused(Refusal::UnknownNote { leg: 1 } | Refusal::Invalid(_)) => H::UNSOUND,
        other => explain_own(other),
    }
}
