//! Putting a new order in the place of an open one.

use veil_api::exchange::{
    Conditions, Ending, ExchangeClient, ExchangeError, Kind, LimitOrder, OrderId, Rate, Rejection,
    Report, Side,
};
use veil_protocol::{Nullifier, Terms};

use super::ids::id_for;
use super::place::{Backed, price_met};
use super::visits::within;
use super::{Order, OrderState, Tracked};
use crate::wallet::connection::ask;
use crate::wallet::view::View;
use crate::wallet::{Error, Notice, ReplaceRequest, Wallet};

/// Another device can take the note of each.
const PUT_BACK_TRIES: usize = 3;

/// The old order, as its exchange has it.
#[derive(Clone, Copy, PartialEq)]
enum Old {
    Trading,
    Paused,
    /// A run that was interrupted has spent its note, and its pause has run out. The exchange takes
    /// its replacement unless a cancel has come since.
    Gone,
}

impl Wallet {
    /// The exchange swaps the two orders in one step, and the old one stays if anything fails before.
    pub(in crate::wallet) async fn replace(
        &mut self,
        request: ReplaceRequest,
    ) -> Result<Order, Error> {
        let mut view = self.sync_to_act().await?;
        self.target_order(&mut view, request.order).await?;
        // If another device has spent its note, that one's replacement must not be disturbed.
        self.follow_orders(&view);
        if let Some(order) = self.adopt(&mut view, self.replacement(request)).await? {
            return Ok(order);
        }
        let placed = match self.attempt()? {
            Some(id) => Ok(id),
            None => self.replace_anew(&mut view, request).await,
        };
        // Its arrival has ended the old order, even if it then ended itself.
        if placed.is_ok() {
            self.tracked_mut(request.order)
                .expect("its intent needs it")
                .withdraw(Ending::Replaced);
        }
        // A renewal could take it past the old order's limit on fills.
        self.see_through(&mut view, placed, false).await
    }

    /// The old order is paused if takers keep changing it, or if the new one needs its funds and more.
    async fn replace_anew(
        &mut self,
        view: &mut View,
        request: ReplaceRequest,
    ) -> Result<OrderId, Error> {
        let old = self.tracked(request.order).expect("its intent needs it").clone();
        let is_cancelled = old.state == OrderState::Ended(Ending::Cancelled);
        if is_cancelled || !old.state().is_open() && !self.has_spent_its_note() {
            return Err(Error::OrderNotOpen);
        }
        self.require_operator(view)?;
        let client = view.exchange_at(&old.venue)?;
        if !self.has_spent_its_note() {
            self.check_switches_at(&client, old.terms.market)?;
            match self.swap(view, &client, request, Old::Trading).await {
                Err(error) if is_overtaken(&error) || matches!(error, Error::SetAside) => {}
                swapped => return swapped,
            }
        }
        let mut swapped = self.pause_and_swap(view, &client, request).await;
        // Only the old order's ending tells a cancel from the end of its pause.
        if swapped.as_ref().is_err_and(is_overtaken) {
            swapped = self.pause_and_swap(view, &client, request).await;
        }
        let is_unknown =
            matches!(swapped, Err(Error::OrderUnknown(_))) || self.state.flight.is_some();
        if swapped.is_err() && !is_unknown {
            let mut is_stale = swapped.as_ref().is_err_and(is_raced);
            // If this fails, the order resumes or ends when its pause does.
            for _ in 0..PUT_BACK_TRIES {
                let put = self.put_back(view, &client, old.id, is_stale).await;
                is_stale = put.as_ref().is_err_and(is_raced);
                match put {
                    _ if is_stale => {}
                    // A refusal would be for good, where a rerun can still leave one order.
                    Err(cause)
                        if self.has_spent_its_note()
                            && (!cause.is_refusal() || cause.retry_after_ms().is_some()) =>
                    {
                        return Err(Error::NotPutBack(cause.into()));
                    }
                    _ => break,
                }
            }
        }
        swapped
    }

    async fn pause_and_swap(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        request: ReplaceRequest,
    ) -> Result<OrderId, Error> {
        let id = request.order;
        let report = Report { id, ..within(client.pause(id)).await? };
        self.absorb(view, client, &report).await?;
        let ending = match report.ending {
            None => return self.swap(view, client, request, Old::Paused).await,
            Some(Ending::NoteSpent) if self.has_spent_its_note() => {
                match self.swap(view, client, request, Old::Gone).await {
                    Err(Error::Exchange(ExchangeError::Rejected(Rejection::Overtaken))) => {
                        Ending::Cancelled
                    }
                    swapped => return swapped,
                }
            }
            Some(ending) => ending,
        };
        self.tracked_mut(id).expect("its intent needs it").state = OrderState::Ended(ending);
        // So a rerun too finds an order that is not open, and that it has not ended.
        self.intent_mut().doomed.clear();
        self.save().and(Err(Error::OrderNotOpen))
    }

    async fn swap(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        request: ReplaceRequest,
        state: Old,
    ) -> Result<OrderId, Error> {
        let old = self.tracked(request.order).expect("its intent needs it").clone();
        self.next_order_number()?;
        // A run that has spent the note had checked them, and they cannot change since.
        if old.chains.is_empty() && !self.has_spent_its_note() {
            self.check_terms(view, client, &old).await?;
        }
        let rules = within(client.rules(old.terms.market)).await?;
        let size = request.size.unwrap_or(rules.in_lots(old.terms.market, old.left()));
        let order =
            LimitOrder { size, price: request.price.unwrap_or(old.terms.price), ..old.terms };
        // A move for an order that the exchange would reject is a wasted fee.
        if order.total().is_ok() {
            rules.check(&order).map_err(|it| ExchangeError::Rejected(it.into()))?;
        }
        let earlier = self.on_earlier_note(view).filter(|earlier| earlier.order == order);
        let links = match old.links_left() {
            None if state == Old::Gone => earlier.as_ref().map_or_else(
                || {
                    self.warn(Notice::OneFill);
                    1
                },
                |earlier| earlier.links,
            ),
            _ => links_left(client, &old).await?,
        };
        if links == 0 {
            return Err(Error::OrderNotOpen);
        }
        let backed = match earlier.or_else(|| self.on_old_note(view, &old, order, links)) {
            Some(backed) => backed,
            None => self.on_another_note(view, client, (&old, state), (order, links)).await?,
        };
        let backed = Backed { links: backed.links.min(links), ..backed };
        let replaced_after = Some(old.fills.len() as u32);
        let conditions = Conditions { replaced_after, ..Conditions::default() };
        self.hand_in(view, client, backed, false, (Some(old.id), conditions)).await
    }

    /// The terms of another device's order are its exchange's word, and are about to be signed.
    async fn check_terms(
        &self,
        view: &View,
        client: &ExchangeClient,
        old: &Tracked,
    ) -> Result<(), Error> {
        if old.terms.kind == Kind::ImmediateOrCancel
            || id_for(&self.seed, old.id.0, &old.terms) != old.id
        {
            return Err(Error::FalseTerms);
        }
        let link = within(client.next_link(old.id)).await?;
        let note = link.order.head.nullifier();
        if !view.holds(&note) {
            // A fill would have moved the order on.
            let is_stuck = self.is_spent(note).await
                && within(client.next_link(old.id)).await?.order.head.nullifier() == note;
            let overtaken = ExchangeError::from(Rejection::Overtaken).into();
            return Err(if is_stuck { Error::BeingReplaced } else { overtaken });
        }
        let rest = LimitOrder { size: old.left(), ..old.terms };
        let is_true = link.is_signed(self.rollup().chain()) && is_within(&rest, &link.order.terms);
        if is_true { Ok(()) } else { Err(Error::FalseTerms) }
    }

    /// By the operator's word, if it answers.
    async fn is_spent(&self, note: Nullifier) -> bool {
        let Ok(gateway) = self.connection.gateway() else { return false };
        ask(gateway.lookup(&[note])).await.is_ok_and(|spends| matches!(spends[..], [Some(_)]))
    }

    /// Lets the paused order trade again, on another note if its own has been spent.
    async fn put_back(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        id: OrderId,
        is_stale: bool,
    ) -> Result<(), Error> {
        if !self.has_spent_its_note() {
            // On a note that another device has spent it would end, and shut that one's replacement out.
            if let Ok(link) = within(client.next_link(id)).await
                && self.is_spent(link.order.head.nullifier()).await
            {
                return Ok(());
            }
            let resumed = within(client.resume(id)).await;
            self.absorb_answer(view, client, id, resumed).await?;
            return self.save();
        }
        if is_stale {
            // The exchanges too, or it could spend the note of the other device's new order.
            *view = Box::pin(self.sync_to_act()).await?;
            // A rejection is only the exchange's word, and it could fill what it has rejected.
            let old = self.tracked(id).expect("its intent needs it");
            if self.attempt()?.is_some() || !old.live_notes(view).is_empty() {
                return Ok(());
            }
        }
        let links = links_left(client, self.tracked(id).expect("its intent needs it")).await?;
        let (renewal, before) = self.sign_renewal(view, id, Some(links)).await?;
        // It passes no switch, as it starts nothing: the order is still open, or it is rejected.
        self.await_answer(view, client, id, Ok(client.renew(renewal)), before).await?;
        self.intent_mut().doomed.clear();
        self.save()
    }

    /// Whether a move of the running intent has spent the old order's note.
    fn has_spent_its_note(&self) -> bool {
        self.intent().doomed.iter().any(|note| self.intent().has_spent(note))
    }

    fn on_old_note(
        &self,
        view: &View,
        old: &Tracked,
        order: LimitOrder,
        links: usize,
    ) -> Option<Backed> {
        let is_fit = |note: &&_| !self.unfit_until(view, order.expiry).contains(*note);
        let note = view.note(old.live_notes(view).first().filter(is_fit)?)?;
        let backed = Backed { order, note: note.clone(), links };
        (note.links_for(self.rollup(), &order) >= links).then_some(backed)
    }

    /// Fails with [`Error::SetAside`] if it needs the note of an order that is not paused.
    async fn on_another_note(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        (old, state): (&Tracked, Old),
        (order, links): (LimitOrder, usize),
    ) -> Result<Backed, Error> {
        let mut notes = self.spendable(view).await?;
        match self.back(view, &notes, |_| Ok(order), Some(links)).await {
            Err(Error::SetAside) => {}
            backed => return backed,
        }
        check_way_is_clear(view, client, &order).await?;
        if state == Old::Trading {
            return Err(Error::SetAside);
        }
        let doomed = old.live_notes(view);
        notes.release(&doomed);
        self.intent_mut().doomed.extend(doomed);
        self.back(view, &notes, |_| Ok(order), Some(links)).await
    }
}

/// Whether `order` is for the same trade as a chain whose link has the terms `signed`, and is no
/// larger, no worse in price and no longer.
fn is_within(order: &LimitOrder, signed: &Terms) -> bool {
    // Only a purchase has a ceiling, and that tells which way round its market is named.
    let side = if signed.ceiling == u64::MAX { Side::Sell } else { Side::Buy };
    let (size, total) = side.give_and_get(signed.price.give, signed.price.get);
    let worth = order.price.value(size, side.opposite());
    (order.side, order.assets()) == (side, (signed.give_asset, signed.get_asset))
        && order.size <= size
        && order.expiry <= signed.expiry
        && if side == Side::Sell { worth >= total.into() } else { worth <= total.into() }
}

/// Whether the old order has filled or ended since the wallet looked.
fn is_overtaken(error: &Error) -> bool {
    use Rejection::{NoSuchNote, Overtaken};
    matches!(error, Error::Exchange(ExchangeError::Rejected(Overtaken | NoSuchNote)))
}

/// Whether another device has taken a note since the wallet looked.
fn is_raced(error: &Error) -> bool {
    use Rejection::{NoSuchNote, NoteInUse};
    matches!(
        error,
        Error::SpentElsewhere | Error::Exchange(ExchangeError::Rejected(NoSuchNote | NoteInUse))
    )
}

async fn links_left(client: &ExchangeClient, order: &Tracked) -> Result<usize, ExchangeError> {
    match order.links_left() {
        Some(links) => Ok(links),
        None => Ok(within(client.links_left(order.id)).await? as usize),
    }
}

/// Fails if `order` would be turned away for what it meets on the other side just now.
async fn check_way_is_clear(
    view: &View,
    client: &ExchangeClient,
    order: &LimitOrder,
) -> Result<(), ExchangeError> {
    let Some(met) = price_met(client, order).await? else { return Ok(()) };
    let price_of = |own: &LimitOrder| -> Rate {
        if own.market == order.market { own.price } else { own.price.inverse() }
    };
    let (give, get) = order.assets();
    let listed = view.listed_at(client);
    let is_own =
        listed.iter().any(|it| it.order.assets() == (get, give) && price_of(&it.order) == met);
    if order.kind == Kind::PostOnly || is_own { Err(Rejection::WouldTake.into()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::Market;
    use veil_protocol::Asset;

    use super::*;
    use crate::sign_chain;
    use crate::testing::{EXPIRY, Operator};

    #[test]
    fn an_exchange_can_report_no_terms_that_are_worse_than_the_signed_ones() {
        let mut operator = Operator::new();
        let purse = operator.purse(1, 1000, &[(1, 50_000), (2, 50_000)]);
        let (market, at) =
            (Market { base: Asset(1), quote: Asset(2) }, |it| Rate::new(it, 1).unwrap());
        for (side, better, worse) in [(Side::Sell, 21, 19), (Side::Buy, 19, 21)] {
            let kind = Kind::GoodTillTime;
            let real = LimitOrder { market, side, size: 100, price: at(20), kind, expiry: EXPIRY };
            let chain = sign_chain(purse.seed(), &operator.rollup, &purse.notes()[0], real, 2);
            let signed = chain.unwrap().terms(1, operator.rollup.flat_fee()).unwrap();
            assert!(is_within(&real, &signed));
            assert!(is_within(&LimitOrder { size: 40, price: at(better), ..real }, &signed));

            let turned = LimitOrder { market: market.inverse(), side: side.opposite(), ..real };
            for lie in [
                LimitOrder { price: at(worse), ..real },
                LimitOrder { size: 101, ..real },
                LimitOrder { expiry: EXPIRY + 1, ..real },
                LimitOrder { side: side.opposite(), ..real },
                LimitOrder { market: Market { quote: Asset(3), ..market }, ..real },
                LimitOrder { price: real.price.inverse(), ..turned },
            ] {
                assert!(!is_within(&lie, &signed));
            }
        }
    }
}
