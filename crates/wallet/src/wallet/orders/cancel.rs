//! Taking orders off their books.

use veil_api::exchange::{Ending, ExchangeClient, ExchangeError, Market, OrderId};

use super::ahead::{cancel_with_rest, may_be_refilled};
use super::visits::within;
use super::{Cancel, CancelledAhead, OrderState, Tracked};
use crate::OwnedNote;
use crate::wallet::intent::{Intent, Target};
use crate::wallet::view::View;
use crate::wallet::{Effect, Error, Notice, Request, RequestId, Wallet};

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
        // One whose report did not come counts as ended only if it turns out to be cancelled.
        let ended = ahead.ended.iter().copied().chain(ahead.order).collect();
        self.cancelled_ahead = (ended, ahead.backing.clone());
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
        let (ended, backing) = std::mem::take(&mut self.cancelled_ahead);
        for id in ended {
            self.target_ended(&mut view, id).await?;
        }
        let is_in = |it: Market| market.is_none_or(|market| [it, it.inverse()].contains(&market));
        match order {
            Some(id) => self.target_order(&mut view, id).await?,
            None => self.target_open_orders(|order| is_in(order.terms.market)),
        }
        self.stop_replacing(|it| order.map_or(is_in(it.terms.market), |id| id == it.id))?;
        let targets = self.intent().orders.iter().map(|target| target.id);
        let ids: Vec<_> = targets.filter(|id| order.is_none_or(|named| named == *id)).collect();
        // After a freeze nothing can fill.
        let distrusts = hard && !view.ledger.finalized.frozen;
        let named = order.and_then(|id| self.tracked(id));
        let is_hearsay = named.is_some_and(|it| self.is_hearsay(&view, it));
        if let Some(named) = named.filter(|it| is_hearsay && it.may_be_replaced())
            && !view.ledger.finalized.frozen
        {
            view.exchange_at(&named.venue).map_err(Error::MayBeBack)?;
        }
        let hearsay = order.filter(|_| distrusts && is_hearsay);
        let proven = match hearsay {
            Some(id) => self.proven_notes(&view, id, backing).await?,
            None => Vec::new(),
        };
        self.ask_to_cancel(&mut view, &ids).await?;
        // Only the operator can show the latest notes of other devices.
        if distrusts && (order.is_none() || hearsay.is_some()) {
            self.require_operator(&mut view)?;
        }

        let doomed = |wallet: &Self, view: &View| {
            let orders = ids.iter().filter_map(|id| wallet.tracked(*id));
            let doomed = orders.filter(|order| hard || order.state().is_open());
            let mut notes: Vec<_> = doomed.flat_map(|order| order.live_notes(view)).collect();
            // An order that has left its book can still fill, and the wallet may never have seen it.
            if distrusts && order.is_none() {
                notes.extend(wallet.notes_that_may_back_orders(view).map(OwnedNote::nullifier));
            }
            if let Some(id) = hearsay {
                let (suspects, mut busy) =
                    (wallet.suspect_notes(view, id, &proven), wallet.notes_in_orders(view));
                busy.extend(wallet.sort(view).maybe_ordered.iter().map(OwnedNote::nullifier));
                let may_go = |it| !busy.contains(it) || notes.contains(it) || proven.contains(it);
                // A mere suspicion ends no other order, and then spending the rest would be in vain.
                if suspects.iter().all(may_go) {
                    notes.extend(suspects);
                }
            }
            notes.sort();
            notes.dedup();
            notes
        };
        let offered = self.sort(&view).last_resort;
        let mut spent = self.spend_notes(&mut view, doomed).await;
        // A wallet that cannot pay for every suspect still spends the notes that are known.
        if matches!(spent, Err(Error::NoFeeTokens)) && distrusts && order.is_none() {
            let known = |wallet: &Self, view: &View| {
                let mut notes = doomed(wallet, view);
                notes.retain(|note| {
                    wallet.state.exposures.is_shown(note)
                        || wallet.state.orders.iter().any(|order| order.is_on(note))
                });
                notes
            };
            spent = self.spend_notes(&mut view, known).await.and(spent);
        }
        if offered.iter().any(|note| self.intent().has_spent(&note.nullifier())) {
            self.warn(Notice::SpendsOfferedNote);
        }
        spent?;
        self.follow_orders(&view);
        // Another device's, on a note that the wallet has not found.
        let is_open = |id: &&OrderId| self.tracked(**id).is_some_and(|it| it.state().is_open());
        if let Some(id) = ids.iter().find(is_open) {
            return Err(Error::OrderUnknown(*id));
        }
        self.intent_mut().cancelling = false;
        if let Some(id) = hearsay {
            if self.suspect_notes(&view, id, &proven).iter().any(|note| !view.is_parked(note)) {
                return self.save().and(Err(Error::NoteUnproven));
            }
            self.state.dead_orders.insert(id);
        }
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

    /// Keeps the rerun of a `replace` that has spent the old order's note from placing the new one,
    /// even if the exchange never hears of this cancel.
    pub(in crate::wallet) fn stop_replacing(
        &mut self,
        is_wanted: impl Fn(&Tracked) -> bool,
    ) -> Result<(), Error> {
        let has_sent = |intent: &Intent| {
            let mut attempts = intent.attempts.iter().filter_map(|id| self.tracked(*id));
            attempts.any(|order| order.state != OrderState::Rejected)
        };
        let is_half_replaced = |order: &&Tracked| {
            order.state == OrderState::Ended(Ending::Replaced)
                && self.state.intents.iter().any(|it| it.is_replacing(order.id) && !has_sent(it))
        };
        let stopped = self.state.orders.iter().filter(is_half_replaced).filter(|it| is_wanted(it));
        for id in Vec::from_iter(stopped.map(|order| order.id)) {
            self.tracked_mut(id).expect("it was just found").state =
                OrderState::Ended(Ending::Cancelled);
            self.save()?;
        }
        Ok(())
    }

    /// Makes the running intent about the order `id`.
    pub(super) async fn target_order(&mut self, view: &mut View, id: OrderId) -> Result<(), Error> {
        if !self.intent().needs(id) {
            if self.tracked(id).is_none() {
                self.find(view, &id.into()).await?;
            }
            let target = Target::of(self.tracked(id).expect("it was just found"));
            self.intent_mut().orders.push(target);
        }
        Ok(())
    }

    /// Makes the running intent about an order that it has just told an exchange to cancel.
    async fn target_ended(&mut self, view: &mut View, id: OrderId) -> Result<(), Error> {
        if self.tracked(id).is_none() {
            self.look_up(view, id).await?;
        }
        let ended = self.tracked(id).filter(|_| !self.intent().needs(id)).map(Target::of);
        self.intent_mut().orders.extend(ended.map(|it| Target { was_open: true, ..it }));
        self.begin_afresh();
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
        let open = orders.filter(|order| match order.state() {
            // Another device may have spent it for a replacement.
            OrderState::Ended(Ending::NoteSpent) => true,
            OrderState::Ended(ending) => may_be_refilled(order.terms.kind, Some(&ending)),
            state => state.is_open() || order.state == OrderState::Lost,
        });
        let reachable = open.filter_map(|it| Some((it.id, view.exchange_at(&it.venue).ok()?)));
        let reachable: Vec<_> = reachable.collect();
        if reachable.is_empty() {
            return Ok(());
        }
        let was_cancelling = std::mem::replace(&mut self.intent_mut().cancelling, true);
        self.begin_afresh();
        self.save()?;
        let ask = async |(id, client): &(_, ExchangeClient)| {
            within(cancel_with_rest(&client.ahead(), *id)).await
        };
        let asked = Vec::from_iter(reachable.iter().map(ask));
        let answers = futures::future::join_all(asked).await;
        let mut is_in_doubt = was_cancelling;
        for ((id, client), answer) in reachable.iter().zip(answers) {
            if let Ok((_, Some(rest))) = answer {
                self.target_ended(view, rest).await?;
            }
            match self.absorb_answer(view, client, *id, answer.map(|(report, _)| report)).await {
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
