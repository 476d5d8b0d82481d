//! Putting a new order in the place of an open one.

use veil_api::exchange::{
    Conditions, Ending, ExchangeClient, ExchangeError, Kind, LimitOrder, OrderId, Rate, Rejection,
    Side,
};

use super::place::Backed;
use super::visits::within;
use super::{Order, OrderState, Tracked};
use crate::purse::{LINKS_FEW, LINKS_WANTED};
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
        // A renewal could take it past the old order's limit on fills.
        self.see_through(&mut view, id, false).await
    }

    async fn replace_anew(
        &mut self,
        view: &mut View,
        request: ReplaceRequest,
    ) -> Result<OrderId, Error> {
        let old = self.tracked(request.order).expect("its intent needs it").clone();
        if !old.state().is_open() && !self.has_ended_it() {
            return Err(Error::OrderNotOpen);
        }
        self.require_operator(view)?;
        let client = view.exchange_at(&old.venue)?;
        let had_ended_it = self.has_ended_it();
        if !had_ended_it {
            self.check_switches_at(&client, old.terms.market)?;
        }
        let rules = within(client.rules(old.terms.market)).await?;
        let size = request.size.unwrap_or(rules.in_lots(old.terms.market, old.left()));
        let order =
            LimitOrder { size, price: request.price.unwrap_or(old.terms.price), ..old.terms };
        // A move for an order that the exchange would reject is a wasted fee, and may end the old one.
        if order.total().is_ok() {
            rules.check(&order).map_err(|it| ExchangeError::Rejected(it.into()))?;
        }
        let earlier = self.on_earlier_note(view).filter(|earlier| earlier.order == order);
        let links = match old.links_left() {
            Some(links) => links,
            None if self.has_ended_it() => earlier.as_ref().map_or(1, |earlier| earlier.links),
            None => within(client.links_left(old.id)).await? as usize,
        };
        if links == 0 {
            return Err(Error::OrderNotOpen);
        }
        let backed = match earlier.or_else(|| self.on_old_note(view, &old, order, links)) {
            Some(backed) => backed,
            None => self.on_another_note(view, &client, &old, (order, links)).await?,
        };
        let backed = Backed { links: backed.links.min(links), ..backed };
        // A note that the wallet lacks proves nothing, as the order may have moved on to the next.
        let after = |fills: usize| Conditions {
            replaced_after: Some(fills as u32),
            ..Conditions::default()
        };
        if !had_ended_it {
            let (again, fills) = (Backed { note: backed.note.clone(), ..backed }, old.fills.len());
            match self.hand_in(view, &client, again, false, (Some(old.id), after(fills))).await {
                // The exchange may have seen the move by now.
                Err(Error::Exchange(ExchangeError::Rejected(Rejection::Overtaken)))
                    if self.has_ended_it() => {}
                placed => return placed,
            }
            self.check_not_cancelled(&client, old.id).await?;
        }
        self.tell_exchanges_of_endings(view).await;
        self.hand_in(view, &client, backed, false, (None, Conditions::default())).await
    }

    /// A cancel that came during the move must hold.
    async fn check_not_cancelled(
        &mut self,
        client: &ExchangeClient,
        old: OrderId,
    ) -> Result<(), Error> {
        let ending = within(client.order(old)).await?.ending;
        let Some(ending @ (Ending::Cancelled | Ending::TimerFired | Ending::Disconnected)) = ending
        else {
            return Ok(());
        };
        self.tracked_mut(old).expect("its intent needs it").state = OrderState::Ended(ending);
        // So a rerun too finds an order that is not open, and that it has not ended.
        self.intent_mut().doomed.clear();
        self.save()?;
        Err(Error::OrderNotOpen)
    }

    /// Whether a move of the running intent has spent the old order's note.
    fn has_ended_it(&self) -> bool {
        self.intent().doomed.iter().any(|note| self.intent().has_spent(note))
    }

    /// The old note will do if it pays for at least half of the `wanted` links.
    fn on_old_note(
        &self,
        view: &View,
        old: &Tracked,
        order: LimitOrder,
        wanted: usize,
    ) -> Option<Backed> {
        let is_fit = |note: &&_| !self.unfit_until(view, order.expiry).contains(*note);
        let note = view.note(old.live_notes(view).first().filter(is_fit)?)?;
        let links = note.links_for(self.rollup(), &order);
        (links >= wanted.div_ceil(2)).then(|| Backed { order, note: note.clone(), links })
    }

    async fn on_another_note(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        old: &Tracked,
        (order, links): (LimitOrder, usize),
    ) -> Result<Backed, Error> {
        // In the usual range, it gets as many as the fee tokens allow.
        let links =
            Some(links).filter(|links| !(LINKS_FEW + 1..=LINKS_WANTED).contains(&(*links as u64)));
        let mut notes = self.spendable(view).await?;
        match self.back(view, &notes, |_| Ok(order), links).await {
            Err(Error::SetAside) => {}
            backed => return backed,
        }
        check_way_is_clear(view, client, &order).await?;
        let doomed = old.live_notes(view);
        notes.release(&doomed);
        self.intent_mut().doomed.extend(doomed);
        self.back(view, &notes, |_| Ok(order), links).await
    }
}

/// Fails if `order` would be turned away for what it meets on the other side just now.
async fn check_way_is_clear(
    view: &View,
    client: &ExchangeClient,
    order: &LimitOrder,
) -> Result<(), ExchangeError> {
    let prices = within(client.prices(order.market)).await?;
    let best = if order.side == Side::Buy { prices.ask } else { prices.bid };
    let Some(met) = best.filter(|best| order.improved_to(*best).is_some()) else { return Ok(()) };
    let price_of = |own: &LimitOrder| -> Rate {
        if own.market == order.market { own.price } else { own.price.inverse() }
    };
    let (give, get) = order.assets();
    let listed = view.listed_at(client);
    let is_own =
        listed.iter().any(|it| it.order.assets() == (get, give) && price_of(&it.order) == met);
    if order.kind == Kind::PostOnly || is_own { Err(Rejection::WouldTake.into()) } else { Ok(()) }
}
