//! Putting a new order in the place of an open one.

use veil_api::exchange::{Conditions, Ending, LimitOrder, OrderId};

use super::place::Backed;
use super::{Order, Tracked};
use crate::purse::LINKS_WANTED;
use crate::wallet::view::View;
use crate::wallet::{Error, ReplaceRequest, Wallet};

impl Wallet {
    /// The exchange swaps the two orders in one step, and the old one stays if anything fails before.
    /// Only if the new one needs the old one's funds and more does a move end the old one first.
    pub(in crate::wallet) async fn replace(
        &mut self,
        request: ReplaceRequest,
    ) -> Result<Order, Error> {
        let mut view = self.sync_to_act().await?;
        self.target_order(&mut view, request.order).await?;
        let id = match self.attempt()? {
            Some(id) => id,
            None => self.replace_anew(&mut view, request).await?,
        };
        // Its arrival has ended the old order, even if it then ended itself.
        self.tracked_mut(request.order).expect("its intent needs it").withdraw(Ending::Replaced);
        self.see_through(&mut view, id, true).await
    }

    async fn replace_anew(
        &mut self,
        view: &mut View,
        request: ReplaceRequest,
    ) -> Result<OrderId, Error> {
        let old = self.tracked(request.order).expect("its intent needs it").clone();
        let has_ended_it = self.intent().doomed.iter().any(|note| self.intent().has_spent(note));
        if !old.state().is_open() && !has_ended_it {
            return Err(Error::OrderNotOpen);
        }
        self.require_operator(view)?;
        let client = view.exchange_at(&old.venue)?;
        let (size, price) = (request.size.unwrap_or(old.left()), request.price);
        let order = LimitOrder { size, price: price.unwrap_or(old.terms.price), ..old.terms };
        let earlier = self.on_earlier_note(view).filter(|earlier| earlier.order == order);
        let backed = match earlier.or_else(|| self.on_old_note(view, &old, order)) {
            Some(backed) => backed,
            None => self.on_another_note(view, &old, order).await?,
        };
        let is_live = !old.live_notes(view).is_empty();
        if !is_live {
            self.tell_exchanges_of_endings(view).await;
        }
        let replaced_after = is_live.then_some(old.fills.len() as u32);
        let conditions = Conditions { replaced_after, ..Conditions::default() };
        self.hand_in(view, &client, backed, false, (is_live.then_some(old.id), conditions)).await
    }

    /// The old note will do if it pays for at least half as many fills as before.
    fn on_old_note(&self, view: &View, old: &Tracked, order: LimitOrder) -> Option<Backed> {
        let is_fit = |note: &&_| !self.unfit_until(view, order.expiry).contains(*note);
        let note = view.note(old.live_notes(view).first().filter(is_fit)?)?;
        let signed = old.chains.last().map(|chain| chain.len() - 1);
        let links = note.links_for(self.rollup(), &order);
        let links = (links >= signed.unwrap_or(1).div_ceil(2)).then_some(links)?;
        let links = links.min(signed.unwrap_or(LINKS_WANTED as usize));
        Some(Backed { order, note: note.clone(), links })
    }

    async fn on_another_note(
        &mut self,
        view: &mut View,
        old: &Tracked,
        order: LimitOrder,
    ) -> Result<Backed, Error> {
        let mut notes = self.spendable(view).await?;
        match self.back(view, &notes, |_| Ok(order), None).await {
            Err(Error::SetAside) => {}
            backed => return backed,
        }
        let doomed = old.live_notes(view);
        notes.release(&doomed);
        self.intent_mut().doomed.extend(doomed);
        self.back(view, &notes, |_| Ok(order), None).await
    }
}
