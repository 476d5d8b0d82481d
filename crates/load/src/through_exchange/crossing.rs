//! One trade: the batch that makes it, and the checks of both fills.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use veil_api::exchange::{
    Change, Changed, Conditions, Ending, ExchangeError, Fill, Kind, LimitOrder, OrderId, Placement,
    Rejection, Side,
};
use veil_protocol::{Receipt, Seed};
use veil_wallet::{OwnedNote, PurseError, sign_chain};

use super::broker::Broker;
use super::markets::Spread;
use super::{ThroughExchange, next_id, successor};
use crate::events::{Event, Quoted, Reason};
use crate::trading::Operator;
use crate::workload::Trader;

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
        let seed = {
            let mut seat = self.seat(taker);
            seat.taken += 1;
            seat.seed.clone()
        };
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
        let chain = sign_chain(&seed, &self.pit.rollup, &note, purchase, 1);
        let chain = chain.expect("the note was chosen to back the order");
        let placement = Placement { id: next_id(), replaces: None, chain };
        let sent = match self.send(maker, backing, sale, spread, placement) {
            Ok(sent) => sent,
            Err(error) => return Err(self.give_up(taker, Backing::Note(note), error.into())),
        };
        first_sent.get_or_insert_with(|| self.pit.events.start.elapsed());
        let (quote, is_standing, is_new) = (sent.quote, sent.is_standing, sent.is_new);
        self.keep_quoting(maker, sale, spread, is_standing, is_new);

        let fills = self.fills_of(broker, sent).await;
        let later = fills.as_ref().ok().map(|[makers, _]| makers.index > 0);
        let checked = match fills {
            Ok(fills) => self.check(maker, quote, (&seed, &note), &sale, fills).await,
            Err(reason) => Err(reason),
        };
        self.seat(maker).release(quote, checked.is_ok());
        let next = checked.as_ref().map_or(&note, |(_, next)| next).clone();
        self.seat(taker).take_back(&[note.balances], [next]);
        if is_standing && checked.is_ok() {
            let (signed, repriced) = (is_new.into(), 2 - u64::from(is_new));
            self.pit.events.send(Event::Quoted(Quoted {
                signed,
                repriced,
                filled: later,
                wait: None,
            }));
        }
        checked.map(|(receipt, _)| receipt)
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
            return Ok(Backing::Quote(quote.id));
        }
        self.note_for(maker, sale).await.map(Backing::Note)
    }

    fn give_up(&self, trader: Trader, backing: Backing, reason: Reason) -> Reason {
        match backing {
            Backing::Quote(id) => self.seat(trader).release(id, false),
            Backing::Note(note) => self.seat(trader).take_back(&[note.balances], [note]),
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
                quote = seat.quotes.get_mut(&id).expect("a claimed quote stays");
                offer = quote.reprice(sale.price);
            }
            Backing::Note(note) => {
                let signed = self.sign_for_trade(maker, &note, sale, spread);
                seat = self.seat(maker);
                let (new, placement) =
                    signed.inspect_err(|_| seat.take_back(&[note.balances], [note]))?;
                (quote, offer) = (seat.add(new), placement);
                quote.claim(sale.size);
            }
        }
        let (id, is_new) = (purchase.id, matches!(offer, Change::Place(..)));
        let take = Change::Place(
            purchase.into(),
            Conditions { self_trade: true, ..Conditions::default() },
        );
        let changes = vec![offer, take, quote.step_back()];
        let answer = Box::pin(quote.broker.client().batch(changes));
        Ok(Sent {
            quote: quote.id,
            is_standing: quote.standing.is_some(),
            is_new,
            purchase: id,
            answer,
        })
    }

    /// The maker's fill and the taker's, or why there never will be any.
    async fn fills_of(&self, broker: &Broker, sent: Sent) -> Result<[Fill; 2], Reason> {
        let Sent { quote, purchase, answer, .. } = sent;
        let (offered, taken) = match answer.await {
            Ok(mut results) => (results.remove(0).map(drop), results.remove(0)),
            Err(ExchangeError::Rejected(rejection)) => return Err(Reason::Exchange(rejection)),
            Err(ExchangeError::Unreachable(_)) => {
                let resolved =
                    broker.insist(|client| async move { client.resolve(purchase).await });
                (Ok(()), Ok(resolved.await.ok()))
            }
        };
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

    /// Follows both notes through their fills, and returns the taker's next.
    async fn check(
        &self,
        maker: Trader,
        quote: OrderId,
        (takers_seed, note): (&Seed, &OwnedNote),
        sale: &LimitOrder,
        [makers, takers]: [Fill; 2],
    ) -> Result<(Receipt, OwnedNote), Reason> {
        self.pit.verify(takers.receipt.clone()).await.map_err(|bad| self.broken(bad))?;
        let (rollup, value) = (&self.pit.rollup, sale.total().map_err(PurseError::from)?);
        let next = successor(takers_seed, rollup, note, &takers, (value, sale.size));
        let is_exact =
            [&makers, &takers].iter().all(|it| (it.size, it.value) == (sale.size, value));
        let seat = &mut *self.seat(maker);
        let quote = seat.quotes.get_mut(&quote).expect("a claimed quote stays");
        match (quote.follow(&seat.seed, rollup, makers), next) {
            (Some(()), Some(next)) if is_exact => Ok((takers.receipt, next)),
            _ => Err(self.broken(OTHER_FILL)),
        }
    }
}
