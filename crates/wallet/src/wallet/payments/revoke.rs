//! Making signed offers and orders unusable, by spending their notes.

use std::time::Duration;

use tokio::time::timeout;
use veil_api::gateway::Spend;
use veil_protocol::{Nullifier, Refusal};

use super::flight::explain_own;
use crate::wallet::desk_link::borrowing::{Wanted, spent_by};
use crate::wallet::notes::exposure::Exposure;
use crate::wallet::notes::spendable::Notes;
use crate::wallet::view::View;
use crate::wallet::{Error, RevokeRequest, Wallet};
use crate::{Offer, OwnedNote};

/// A fill may spend a note just before the wallet does, which leaves its successor to be spent.
const TRIES: usize = 16;
/// Short, as the folder stays locked meanwhile.
const TAKE_IN_PATIENCE: Duration = Duration::from_secs(15);

/// What becomes of the open orders, whose notes nothing else can spend.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Orders {
    End,
    Spare,
}

impl Wallet {
    /// Returns those of this directory's offers that it revoked.
    pub(crate) async fn revoke(&mut self, request: &RevokeRequest) -> Result<Vec<Offer>, Error> {
        let mut view = self.sync_to_act().await?;
        self.forget_broken_moves()?;
        let made = self.state.payments.offers.iter().map(|open| open.offer.clone());
        let open = made.filter(|offer| view.holds(&offer.nullifier));
        let offers: Vec<_> = match request {
            RevokeRequest::Offer(offer) => vec![(**offer).clone()],
            RevokeRequest::Offers | RevokeRequest::Everything => open.collect(),
        };
        let known = &mut self.intent_mut().offers;
        known.extend(Vec::from_iter(offers.into_iter().filter(|it| !known.contains(it))));
        // Without the operator, the notes in the view may have been spent.
        if !(matches!(request, RevokeRequest::Offer(_)) && self.has_spent_doomed()) {
            self.require_operator(&mut view)?;
        }
        let orders =
            if *request == RevokeRequest::Everything { Orders::End } else { Orders::Spare };
        self.spend_notes(&mut view, orders, |wallet, view| wallet.to_revoke(view, request)).await?;
        let intent = self.intent();
        let revoked = intent.offers.iter().filter(|offer| intent.has_spent(&offer.nullifier));
        let revoked: Vec<_> = revoked.cloned().collect();
        match request {
            RevokeRequest::Offer(_) if revoked.is_empty() => Err(Error::NotOpen),
            _ => Ok(revoked),
        }
    }

    /// Spends the notes that `doomed` names, until it names none.
    pub(crate) async fn spend_notes(
        &mut self,
        view: &mut View,
        orders: Orders,
        doomed: impl Fn(&Self, &View) -> Vec<Nullifier>,
    ) -> Result<(), Error> {
        for _ in 0..TRIES {
            if orders == Orders::End {
                self.sweep_orders(view).await?;
            }
            let mut doomed = doomed(self, view);
            doomed.retain(|note| !view.is_parked(note));
            if doomed.is_empty() {
                return Ok(());
            }
            self.require_operator(view)?;
            let gone = self.taken_by_exits(view, &doomed).await?;
            doomed.retain(|note| !gone.contains(note));
            let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
            let plan = |wallet: &Self, view: &View, mut notes: Notes| {
                // An order has taken one of the notes since they were chosen.
                if doomed.iter().any(|note| !view.holds(note) || view.is_in_use(note)) {
                    return Ok((None, Vec::new()));
                }
                notes.release(&doomed);
                let is_doomed = |note: &mut OwnedNote| doomed.contains(&note.nullifier());
                // Only the gateway says that a final deposit has not been taken in, and so has nothing on it.
                let arriving = Vec::from_iter(notes.arriving.extract_if(.., is_doomed));
                // An offer or order can outrun an exit, so a note that is leaving is spent like any other.
                notes.free.extend(notes.exiting.extract_if(.., is_doomed));
                let actions =
                    wallet.plan(&notes, |purse| purse.hard_cancel_all(&rollup, &doomed, soon))?;
                let spent = spent_by(&actions);
                Ok((Some((actions, arriving)), spent))
            };
            let Some((actions, arriving)) =
                self.plan_on_loan(view, Some(Wanted::default()), plan).await?
            else {
                continue;
            };
            doomed.retain(|note| arriving.iter().all(|late| late.nullifier() != *note));
            if !actions.is_empty() {
                self.begin_afresh();
                self.intent_mut().doomed = doomed;
            }
            match self.send(view, actions).await {
                Err(Error::Refused(Refusal::Spent { .. } | Refusal::Held { .. })) => {
                    self.follow_operator(view).await?
                }
                Ok(()) if !arriving.is_empty() => {
                    let taken_in = timeout(TAKE_IN_PATIENCE, self.connection.taken_in(&arriving));
                    taken_in.await.map_err(|_| Error::NotTakenIn)??;
                    self.follow_operator(view).await?;
                }
                sent => return sent.map_err(explain_own),
            }
        }
        Err(Error::SpentElsewhere)
    }

    /// Those of `notes` whose exits the operator has taken in. No action can spend them any more.
    async fn taken_by_exits(
        &self,
        view: &View,
        notes: &[Nullifier],
    ) -> Result<Vec<Nullifier>, Error> {
        let exiting = Vec::from_iter(notes.iter().copied().filter(|note| view.is_exiting(note)));
        if exiting.is_empty() {
            return Ok(exiting);
        }
        let spends = self.connection.look_up(&exiting).await?;
        let gone =
            exiting.into_iter().zip(spends).filter(|(_, it)| matches!(it, Some(Spend::Other)));
        Ok(gone.map(|(note, _)| note).collect())
    }

    /// Whether the running intent's last list of notes was spent whole.
    fn has_spent_doomed(&self) -> bool {
        let intent = self.intent();
        !intent.doomed.is_empty() && intent.doomed.iter().all(|note| intent.has_spent(note))
    }

    fn to_revoke(&self, view: &View, request: &RevokeRequest) -> Vec<Nullifier> {
        let intent = self.intent();
        let maybe_ordered = self.sort(view).maybe_ordered;
        let may_be_unmarked_offer = |note: &OwnedNote| {
            self.is_too_poor_to_mark(note)
                && !intent.has_spent(&note.origin)
                && maybe_ordered.iter().all(|it| it.key() != note.key())
        };
        let is_doomed = |note: &&OwnedNote| {
            let is_listed = intent.offers.iter().any(|offer| offer.nullifier == note.nullifier());
            let exposure = self.state.exposures.of(&note.nullifier());
            match request {
                RevokeRequest::Offer(_) => is_listed,
                // A device puts an order on an offer's note only once the offer has ended.
                RevokeRequest::Offers if view.is_in_use(&note.nullifier()) => is_listed,
                RevokeRequest::Offers => {
                    is_listed
                        || exposure == Some(Exposure::OfferedElsewhere)
                        || may_be_unmarked_offer(note)
                }
                RevokeRequest::Everything => {
                    !intent.has_spent(&note.origin)
                        || exposure.is_some()
                        || view.is_in_use(&note.nullifier())
                }
            }
        };
        view.notes().filter(is_doomed).map(OwnedNote::nullifier).collect()
    }
}
