//! One trade: the batch that makes it, and the checks of both fills.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::timeout;
use veil_api::exchange::{
    Change, Changed, Conditions, Ending, ExchangeError, Fill, Kind, LimitOrder, OrderId, Placement,
    Rejection, Side,
};
use veil_protocol::{Receipt, Seed};
use veil_wallet::{LiveOrder, OwnedNote, PurseError};

use super::ThroughExchange;
use super::broker::Broker;
use super::markets::Spread;
use super::quote::{follow, next_id};
use crate::events::{Event, Quoted, Reason};
use crate::trading::Operator;
use crate::workload::Trader;

/// After this, the events of a fill are taken to have gone down with a leader.
const EVENT_PATIENCE: Duration = Duration::from_millis(50);

const NOT_LISTED: &str = "an exchange reported a fill, and did not list it for both orders";
const OTHER_FILL: &str = "a fill was not the trade that was ordered, or its receipt was another's";

/// What the maker's side of a trade rests on.
#[expect(clippy::large_enum_variant, reason = "it lives only while its trade is being signed")]
enum Backing {
    /// A standing quote, which the trade has claimed.
    Quote(OrderId),
    Note(OwnedNote),
}

/// A trade whose batch is on its way.
struct Sent {
    quote: OrderId,
    is_standing: bool,
    is_new: bool,
    purchase: OrderId,
    fills: oneshot::Receiver<[Fill; 2]>,
    answer: BoxFuture<'static, Result<Vec<Result<Changed, Rejection>>, ExchangeError>>,
}

impl<O: Operator> ThroughExchange<O> {
    pub(super) async fn cross(
        self: &Arc<Self>,
        [maker, taker]: [Trader; 2],
        sale: LimitOrder,
        spread: &Spread,
        first_sent: &mut Option<Duration>,
    ) -> Result<Receipt, Reason> {
        let purchase = LimitOrder { side: Side::Buy, kind: Kind::ImmediateOrCancel, ..sale };
        self.seat(maker).made += 1;
        self.seat(taker).taken += 1;
        // From the higher number down, so that no two trades wait for each other's notes, and
        // those of the busiest traders are held for the least time.
        let (backing, note) = if maker > taker {
            let backing = self.backing(maker, &sale, spread).await?;
            match self.note_for(taker, &purchase).await {
                Ok(note) => (backing, note),
                Err(reason) => return Err(self.give_up(maker, backing, reason)),
            }
        } else {
            let note = self.note_for(taker, &purchase).await?;
            match self.backing(maker, &sale, spread).await {
                Ok(backing) => (backing, note),
                Err(reason) => return Err(self.give_up(taker, Backing::Note(note), reason)),
            }
        };

        let broker = self.brokers.of(spread.exchange, maker);
        let seed = self.seat(taker).seed.clone();
        let signed = LiveOrder::sign(&seed, &self.pit.rollup, &note, next_id(), purchase, 1);
        let (mut purchase, chain) = signed.expect("the note was chosen to back the order");
        let placement = Placement { id: purchase.id, replaces: None, chain };
        let sent = match self.send(maker, backing, sale, spread, placement) {
            Ok(sent) => sent,
            Err(error) => return Err(self.give_up(taker, Backing::Note(note), error.into())),
        };
        first_sent.get_or_insert_with(|| self.pit.events.start.elapsed());
        let (quote, is_standing, is_new) = (sent.quote, sent.is_standing, sent.is_new);
        self.keep_quoting(maker, sale, spread, is_standing);
        self.split_ahead(taker, &mut self.seat(taker));

        let fills = self.fills_of(broker, sent).await;
        let later = fills.as_ref().ok().map(|[makers, _]| makers.index > 0);
        let checked = match fills {
            Ok(fills) => self.check((maker, quote), (&seed, &mut purchase), fills).await,
            Err(reason) => Err(reason),
        };
        self.seat(maker).release(quote, checked.is_ok());
        // Only now, as the note to halve may be the one that has just traded.
        if is_standing && is_new && self.signed_requotes.is_none() {
            self.add_note(maker, sale.market.base);
        }
        let seat = &mut *self.seat(taker);
        seat.give_back(&note, &purchase.note);
        self.split_ahead(taker, seat);
        if is_standing && checked.is_ok() {
            let (signed, repriced) = (is_new.into(), 2 - u64::from(is_new));
            self.pit.events.send(Event::Quoted(Quoted {
                signed,
                repriced,
                filled: later,
                wait: None,
            }));
        }
        checked
    }

    async fn backing(
        &self,
        maker: Trader,
        sale: &LimitOrder,
        spread: &Spread,
    ) -> Result<Backing, Reason> {
        if let Some(quote) = self.seat(maker).standing(spread, sale).filter(|it| it.can_make(sale))
        {
            quote.claim(sale.size);
            return Ok(Backing::Quote(quote.live.id));
        }
        self.note_for(maker, sale).await.map(Backing::Note)
    }

    fn give_up(&self, trader: Trader, backing: Backing, reason: Reason) -> Reason {
        match backing {
            Backing::Quote(id) => self.seat(trader).release(id, false),
            Backing::Note(note) => self.seat(trader).give_back(&note, &note),
        }
        reason
    }

    fn send(
        &self,
        maker: Trader,
        backing: Backing,
        sale: LimitOrder,
        spread: &Spread,
        purchase: Placement,
    ) -> Result<Sent, PurseError> {
        // A quote is changed and sent under one lock, so that its revisions arrive in order.
        let (mut seat, quote, offer);
        match backing {
            Backing::Quote(id) => {
                seat = self.seat(maker);
                quote = &mut **seat.quotes.get_mut(&id).expect("a claimed quote stays");
                offer = Change::Reprice(quote.live.reprice(sale.price));
            }
            Backing::Note(note) => {
                let signed = self.sign_for_trade(maker, &note, sale, spread);
                seat = self.seat(maker);
                let (new, placement) = signed.inspect_err(|_| seat.give_back(&note, &note))?;
                (quote, offer) = (seat.add(new), placement);
                quote.claim(sale.size);
            }
        }
        let (id, is_new) = (purchase.id, matches!(offer, Change::Place(..)));
        let take = Change::Place(
            purchase.into(),
            Conditions { self_trade: true, ..Conditions::default() },
        );
        let (changes, fills) =
            (vec![offer, take, quote.step_back()], quote.broker.expect_fills(id));
        let answer = Box::pin(quote.broker.client().batch(changes));
        Ok(Sent {
            quote: quote.live.id,
            is_standing: quote.standing.is_some(),
            is_new,
            purchase: id,
            fills,
            answer,
        })
    }

    /// The maker's fill and the taker's, or why there never will be any.
    async fn fills_of(&self, broker: &Broker, sent: Sent) -> Result<[Fill; 2], Reason> {
        let Sent { quote, purchase, mut fills, answer, .. } = sent;
        let answer = tokio::select! {
            biased;
            Ok(fills) = &mut fills => return Ok(fills),
            answer = answer => answer,
        };
        // Its events come first, but by way of another task.
        let has_filled =
            |it: &Result<Changed, _>| matches!(it, Ok(Some(report)) if report.fills > 0);
        if answer.as_ref().is_ok_and(|results| has_filled(&results[1]))
            && let Ok(Ok(fills)) = timeout(EVENT_PATIENCE, fills).await
        {
            return Ok(fills);
        }
        broker.expect_no_fills(purchase);
        let (offered, taken) = match answer {
            Ok(mut results) => (results.remove(0).map(drop), results.remove(0)),
            Err(ExchangeError::Rejected(rejection)) => return Err(Reason::Exchange(rejection)),
            Err(ExchangeError::Unreachable(_)) => {
                let resolved =
                    broker.insist(|client| async move { client.resolve(purchase).await });
                (Ok(()), Ok(resolved.await.ok()))
            }
        };
        if let Err(Rejection::Lapsed) = taken {
            broker.reconnect().await;
            return Err(Reason::Undone);
        }
        let report = taken.map_err(Reason::Exchange)?.ok_or(Reason::Undone)?;
        if report.fills == 0 {
            return Err(match (offered, report.ending) {
                (_, Some(Ending::Refused(refusal))) => Reason::Operator(refusal),
                (Err(rejection), _) if rejection != Rejection::Overtaken => {
                    Reason::Exchange(rejection)
                }
                _ => Reason::Undone,
            });
        }
        let takers =
            broker.fill(purchase, |_| true).await.ok_or_else(|| self.broken(NOT_LISTED))?;
        let makers = broker.fill(quote, |fill| fill.receipt == takers.receipt).await;
        Ok([makers.ok_or_else(|| self.broken(NOT_LISTED))?, takers])
    }

    /// Follows both notes through their fills.
    async fn check(
        &self,
        (maker, quote): (Trader, OrderId),
        (takers_seed, purchase): (&Seed, &mut LiveOrder),
        [makers, takers]: [Fill; 2],
    ) -> Result<Receipt, Reason> {
        let receipt =
            self.pit.verify(takers.receipt.clone()).await.map_err(|bad| self.broken(bad))?;
        let (rollup, LimitOrder { size, .. }) = (&self.pit.rollup, purchase.signed);
        let value = purchase.signed.total().map_err(PurseError::from)?;
        let is_exact = [&makers, &takers].iter().all(|it| (it.size, it.value) == (size, value));
        let taken = follow(purchase, takers_seed, rollup, &receipt, &takers);
        let seat = &mut *self.seat(maker);
        let quote = seat.quotes.get_mut(&quote).expect("a claimed quote stays");
        match quote.follow(&seat.seed, rollup, (receipt, makers)).and(taken) {
            Some(()) if is_exact => Ok(takers.receipt),
            _ => Err(self.broken(OTHER_FILL)),
        }
    }
}
