//! Which notes a hard cancel has to spend for an order that was not signed here.
//!
//! Its exchange could name any note, or none. A link with the order's tag proves one. Without that,
//! every note that could back the order counts.

use veil_api::exchange::{Kind, LINKS_MAX, OrderId};
use veil_protocol::{Asset, Nullifier};

use super::ids::id_for;
use super::visits::within;
use super::{Backing, Tracked};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Mark, OwnedNote};

impl Wallet {
    /// Whether only its exchange says which note could fill `order`.
    pub(super) fn is_hearsay(&self, view: &View, order: &Tracked) -> bool {
        (order.chains.is_empty() || order.reported.is_some() || order.is_gone(view))
            && !self.state.dead_orders.contains(&order.id)
    }

    /// An order can also stand on an ended offer's note, or on one that its wallet was too poor to mark.
    pub(super) fn notes_that_may_back_orders<'a>(
        &'a self,
        view: &'a View,
    ) -> impl Iterator<Item = &'a OwnedNote> {
        let offered = Vec::from_iter(self.listed_offers(view).map(|offer| offer.nullifier));
        // The fees of an order's fills may have left nothing for its move.
        let fee_tokens: u128 = view.notes().map(|note| u128::from(note.held(Asset::FEE))).sum();
        let is_poor = fee_tokens < u128::from(self.rollup().fee()) * (LINKS_MAX as u128 / 2 + 1);
        view.notes().filter(move |note| {
            let is_unmarked = (is_poor || self.is_too_poor_to_mark(note))
                && !self.intent().has_spent(&note.origin)
                && !self.is_exiting(view, note);
            (self.state.exposures.is_shown(&note.nullifier()) || is_unmarked)
                && !offered.contains(&note.nullifier())
        })
    }

    /// The notes of which spending any one ends the order `id`.
    pub(super) async fn proven_notes(
        &self,
        view: &View,
        id: OrderId,
        Backing { mut link, quoted }: Backing,
    ) -> Result<Vec<Nullifier>, Error> {
        if !quoted.is_empty() {
            return Ok(quoted);
        }
        let order = self.tracked(id).expect("its intent needs it");
        if link.is_none()
            && order.state().is_open()
            && let Ok(client) = view.exchange_at(&order.venue)
        {
            link = within(client.next_link(id)).await.ok();
        }
        let Some(link) = link.filter(|link| link.is_signed(self.rollup().chain())) else {
            return Ok(Vec::new());
        };
        let (key, salt, tag) = (link.order.head.key, link.order.salt, self.chain_tag(id));
        // A renewal is signed only once no link is left on an unspent note.
        let is_its = match Mark::chain_in(&self.seed, &key, &salt) {
            Some(its) => its == tag,
            None => {
                salt == Mark::ordering(&order.terms).link_salt(&self.seed, &key)
                    && self.fills_of(tag)?.1.contains(&key)
            }
        };
        Ok(Vec::from_iter(is_its.then(|| Nullifier::of_key(&key))))
    }

    /// The notes that could fill the order `id`, given those that are `proven` to be its.
    pub(super) fn suspect_notes(
        &self,
        view: &View,
        id: OrderId,
        proven: &[Nullifier],
    ) -> Vec<Nullifier> {
        let (intent, terms) = (self.intent(), self.tracked(id).expect("its intent needs it").terms);
        let held = Vec::from_iter(proven.iter().copied().filter(|note| view.holds(note)));
        if !held.is_empty() || proven.iter().any(|note| intent.has_spent(note)) {
            return held;
        }
        let is_vouched_for =
            terms.kind != Kind::ImmediateOrCancel && id_for(&self.seed, id.0, &terms) == id;
        let is_suspect = |note: &&OwnedNote| !is_vouched_for || note.held(terms.assets().0) > 0;
        self.notes_that_may_back_orders(view).filter(is_suspect).map(OwnedNote::nullifier).collect()
    }
}
