//! Taking orders off their books.

use veil_api::exchange::{Ending, ExchangeError, Market, OrderId};

use super::visits::within;
use super::{Cancel, CancelledAhead, OrderState, Tracked};
use crate::wallet::intent::{Intent, Target};
use crate::wallet::view::View;
use crate::wallet::{Effect, Error, Request, RequestId, Wallet};

impl Wallet {
    /// The request that does what the first step of `cancel` has left undone. Run it next.
    pub async fn finish_cancel(
        &mut self,
        cancel: &Cancel,
        ahead: &CancelledAhead,
        id: Option<&RequestId>,
    ) -> Result<Request, Error> {
        let order = match (&cancel.order, ahead.order) {
            (Some(name), None) => Some(self.identify(name, id).await?.0),
            (_, found) => found,
        };
        self.cancelled_ahead = ahead.ended.clone();
        Ok(cancel.request(order))
    }

    /// Asks the exchange to forget an order, or every open one, which is free. If `hard` is set, or
    /// the exchange does not answer, it also spends the order's note, which needs no trust.
    pub(in crate::wallet) async fn cancel(
        &mut self,
        order: Option<OrderId>,
        market: Option<Market>,
        hard: bool,
    ) -> Result<Effect, Error> {
        let mut view = self.sync_to_act().await?;
        for id in std::mem::take(&mut self.cancelled_ahead) {
            if self.tracked(id).is_none() {
                self.look_up(&mut view, id).await?;
            }
            let ended = self.tracked(id).filter(|_| !self.intent().needs(id)).map(Target::of);
            self.intent_mut().orders.extend(ended.map(|it| Target { was_open: true, ..it }));
            self.begin_afresh();
        }
        let is_in = |it: Market| market.is_none_or(|market| [it, it.inverse()].contains(&market));
        match order {
            Some(id) => self.target_order(&mut view, id).await?,
            None => self.target_open_orders(|order| is_in(order.terms.market)),
        }
        let targets = self.intent().orders.iter().map(|target| target.id);
        let ids: Vec<_> = targets.filter(|id| order.is_none_or(|named| named == *id)).collect();
        self.ask_to_cancel(&mut view, &ids).await?;

        let doomed = |wallet: &Self, view: &View| {
            let orders = ids.iter().filter_map(|id| wallet.tracked(*id));
            let doomed = orders.filter(|order| hard || order.state().is_open());
            let mut notes: Vec<_> = doomed.flat_map(|order| order.live_notes(view)).collect();
            notes.dedup();
            notes
        };
        self.spend_notes(&mut view, doomed).await?;
        for id in &ids {
            let order = self.tracked_mut(*id).expect("its intent needs it");
            order.follow(&view);
            order.forget_dead_links(&view);
            if order.state().is_open() {
                // Another device's, on a note that the wallet has not found.
                return Err(Error::OrderUnknown(*id));
            }
        }
        self.intent_mut().cancelling = false;
        match view.silent_exchange().filter(|_| order.is_none()) {
            Some(silence) => return Err(Error::NotAllCancelled(silence.clone())),
            None if order.is_none() && view.visits.is_empty() => return Err(Error::NoExchange),
            None => {}
        }
        let orders = ids.iter().filter_map(|id| self.tracked(*id)).map(Tracked::shown).collect();
        let effect = Effect::Cancelled { orders, hard: !self.intent().cost.moves.is_empty() };
        // The first step of a repeat reads only this file.
        if self.intent().id.is_some() {
            let concluded =
                Intent { conclusion: Some(Ok(effect.clone())), ..self.intent().clone() };
            self.vault.save(&concluded.name, &concluded)?;
        }
        Ok(effect)
    }

    /// Makes the running intent about the order `id`.
    pub(super) async fn target_order(&mut self, view: &mut View, id: OrderId) -> Result<(), Error> {
        if self.intent().orders.is_empty() {
            if self.tracked(id).is_none() {
                self.find(view, &id.into()).await?;
            }
            let target = Target::of(self.tracked(id).expect("it was just found"));
            self.intent_mut().orders.push(target);
        }
        Ok(())
    }

    /// Makes the running intent about these open orders too.
    pub(in crate::wallet) fn target_open_orders(&mut self, is_wanted: impl Fn(&Tracked) -> bool) {
        let open = self.state.orders.iter().filter(|it| it.state().is_open() && is_wanted(it));
        let new = open.filter(|order| !self.intent().needs(order.id)).map(Target::of);
        let new: Vec<_> = new.collect();
        self.intent_mut().orders.extend(new);
    }

    /// Tells the exchanges of the running intent's orders whose notes it has spent. They would find
    /// out anyway, so their answers do not matter.
    pub(in crate::wallet) async fn tell_exchanges_of_endings(&self, view: &View) {
        for order in self.intent().orders.iter().filter_map(|target| self.tracked(target.id)) {
            if order.is_withdrawn()
                && let Ok(client) = view.exchange_at(&order.venue)
            {
                let _ = within(client.cancel(order.id)).await;
            }
        }
    }

    /// An order whose exchange does not answer stays open.
    async fn ask_to_cancel(&mut self, view: &mut View, ids: &[OrderId]) -> Result<(), Error> {
        let orders = ids.iter().filter_map(|id| self.tracked(*id));
        let open =
            orders.filter(|order| order.state().is_open() || order.state == OrderState::Lost);
        let reachable = open.filter_map(|it| Some((it.id, view.exchange_at(&it.venue).ok()?)));
        let reachable: Vec<_> = reachable.collect();
        if reachable.is_empty() {
            return Ok(());
        }
        let was_cancelling = std::mem::replace(&mut self.intent_mut().cancelling, true);
        self.begin_afresh();
        self.save()?;
        let asked = reachable.iter().map(|(id, client)| within(client.ahead().cancel(*id)));
        let answers = futures::future::join_all(asked).await;
        let mut is_in_doubt = was_cancelling;
        for ((id, client), answer) in reachable.iter().zip(answers) {
            match self.absorb_answer(view, client, *id, answer).await {
                Err(Error::Exchange(ExchangeError::Rejected(_))) => {}
                Err(Error::Exchange(ExchangeError::Unreachable(_))) => is_in_doubt = true,
                absorbed => absorbed?,
            }
            let order = self.tracked_mut(*id).expect("its intent needs it");
            if matches!(order.state, OrderState::Lost | OrderState::Rejected) {
                order.state = OrderState::Ended(Ending::Cancelled);
            }
        }
        self.intent_mut().cancelling = is_in_doubt;
        self.save()
    }
}

impl Target {
    fn of(order: &Tracked) -> Self {
        Self { id: order.id, market: order.terms.market, was_open: order.state().is_open() }
    }
}
