//! One trade: the three messages that make it, and the checks of both fills.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::timeout;
use veil_desk::{Effect, Fill, Limit, Outcome, Placement, Status, Summary, Wish};
use veil_market::{Kind, OrderId, Side, ToExchange};
use veil_protocol::Receipt;

use super::quote::{Quote, Sale};
use super::state::ThroughExchange;
use crate::brokerage::{Letter, Session, new_request_id};
use crate::events::{Departure, Event, Quoted, Reason};
use crate::setback::{BEYOND_LIMIT, ONE_SIDED, PATIENCE, STALE, Setback, UNEQUAL, order_of};
use crate::workload::Trader;

/// The fill that a taker got. It may be of a quote that was shown for another trade.
pub(super) struct Deal {
    pub receipt: Receipt,
    pub maker: Trader,
    pub paid: u64,
}

#[derive(Default)]
struct Met {
    was_shown: bool,
    /// An exchange lets cancels overtake orders, so these wait for the taker's outcome.
    cancels: Vec<Letter>,
    /// That of the call that moves the quote back, if it was moved.
    retreat: Option<BoxFuture<'static, Outcome>>,
}

impl ThroughExchange {
    /// Has the taker of `sale` meet the `quote`, of which that trade has claimed its part.
    pub(super) async fn cross(
        self: &Arc<Self>,
        sale: Sale,
        quote: Arc<Quote>,
        departure: &mut Departure,
    ) -> Result<Deal, Setback> {
        self.keep_spacing(&sale)?;
        departure.asked.get_or_insert_with(|| self.pit.events.start.elapsed());
        let number = self.offers.lock().begin_taker();
        let request_id = new_request_id();
        let first_call = request_id.clone();
        let placing = self.brokerage.work(sale.taker, move |session| {
            let open = session.divert(session.order_id(&first_call));
            (open, session.call(first_call, purchase(&sale)))
        });
        let (open, outcome) = placing.await;
        let mut outcome = pin!(outcome);
        let outcome = tokio::select! {
            outcome = &mut outcome => outcome,
            open = open => self.deliver(sale, number, quote, open, outcome, departure).await,
        };
        let outcome = match outcome {
            Outcome::Unknown => {
                self.brokerage.repeat(sale.taker, &request_id, &purchase(&sale)).await
            }
            known => known,
        };
        let deal = match order_of(outcome, sale.taker, sale.paid) {
            Ok(order) if order.traded.fills == 0 => Err(Setback::Other(Reason::Undone)),
            Ok(order) => self.check(&sale, number, order.id).await,
            Err(setback) => Err(setback),
        };
        self.offers.lock().end_taker(number);
        deal
    }

    /// Has the maker's desk send the taker's `open`, and waits for the taker's `outcome`.
    async fn deliver(
        self: &Arc<Self>,
        sale: Sale,
        number: u64,
        quote: Arc<Quote>,
        open: Letter,
        outcome: impl Future<Output = Outcome>,
        departure: &mut Departure,
    ) -> Outcome {
        let id = quote.id;
        self.offers.lock().note_shown(number, sale);
        let sold = self.sold.clone();
        let meeting = self.brokerage.work(sale.maker, move |session| {
            session.on_quote_fill = Some(Box::new(move |fill| sold.report(sale.maker, fill)));
            meet(session, &quote, &sale, open)
        });
        self.keep_quoting(&sale);
        let Met { was_shown, cancels, retreat } = meeting.await;
        tokio::spawn(self.clone().follow_retreat(number, retreat));
        departure.sent.get_or_insert_with(|| self.pit.events.start.elapsed());
        let repriced = 2 * u64::from(was_shown);
        self.pit.events.send(Event::Quoted(Quoted { repriced, ..Quoted::default() }));
        let outcome = outcome.await;
        if !cancels.is_empty() {
            drop(self.brokerage.work(sale.maker, move |session| {
                let has_ended = |order: Summary| matches!(order.status, Status::Ended(_));
                if !session.desk.order(id).is_some_and(has_ended) {
                    session.outbox.extend(cancels);
                }
            }));
        }
        outcome
    }

    /// A quote that is not known to have left its price may trade there for good.
    async fn follow_retreat(self: Arc<Self>, number: u64, retreat: Option<BoxFuture<'_, Outcome>>) {
        let has_left = match retreat {
            Some(outcome) => {
                matches!(outcome.await, Outcome::Done(Effect::Quotes(parts)) if parts != [Outcome::Unknown])
            }
            None => true,
        };
        if has_left {
            self.offers.lock().note_left(number);
        }
    }

    /// Each desk has checked its own leg against the receipt. This checks that the two agree, and
    /// keep to what the taker ordered and the maker quoted.
    async fn check(&self, sale: &Sale, number: u64, purchase: OrderId) -> Result<Deal, Setback> {
        let takers = self.brokerage.work(sale.taker, move |session| {
            Vec::from_iter(session.fills.extract_if(.., |fill| fill.order == Some(purchase)))
        });
        let Ok([Fill { gave: paid, got, fee, receipt: Some(receipt), .. }]) =
            <[Fill; 1]>::try_from(takers.await)
        else {
            return Err(self.broken(BEYOND_LIMIT));
        };
        if (got, paid.asset) != (sale.sold, sale.paid.asset) || paid.amount > sale.paid.amount {
            return Err(self.broken(BEYOND_LIMIT));
        }
        // The trade has a receipt, and so must settle whatever its maker has heard.
        let Ok(Ok((maker, makers))) = timeout(PATIENCE, self.sold.claim(&receipt)).await else {
            self.broken(ONE_SIDED);
            return Ok(Deal { receipt, maker: sale.maker, paid: paid.amount });
        };
        let due_fee = self.pit.rollup.fee_of(&receipt).units().unsigned_abs();
        if (makers.gave, makers.got, makers.fee, fee) != (got, paid, 0, due_fee) {
            self.broken(UNEQUAL);
        }
        let is_as_planned = (maker, paid) == (sale.maker, sale.paid);
        if !is_as_planned && !self.offers.lock().explain(number, maker, &makers) {
            self.broken(STALE);
        }
        Ok(Deal { receipt, maker, paid: paid.amount })
    }
}

fn purchase(sale: &Sale) -> Wish {
    Wish::Place(Placement {
        market: sale.market,
        side: Side::Buy,
        size: sale.sold.amount,
        sells_all: false,
        limit: Limit::Price(sale.price),
        kind: Kind::ImmediateOrCancel,
        is_fill_or_kill: true,
        show: None,
        stop: None,
        lifetime_ms: 60_000,
        fills: Some(1),
        exchange: None,
    })
}

/// At the maker's desk, sends the taker's `open` between two changes of the `quote`. The second takes
/// away what this trade has claimed, and so cancels a quote that has nothing else.
///
/// The desk never rests between the two, so whatever it repeats later is out of any taker's reach. A
/// trade whose `Open` finds no quote is tried again.
fn meet(session: &mut Session, quote: &Quote, sale: &Sale, open: Letter) -> Met {
    let show = |session: &mut Session, terms| {
        let change = Wish::Quotes(vec![(quote.terms.name.clone(), terms)]);
        let outcome = session.call(new_request_id(), change);
        session.poll();
        outcome
    };
    let is_at_price = |letter: &Letter| matches!(letter.message, ToExchange::Set(set) if set.price == sale.price && set.total > 0);
    let mut met = Met::default();
    if let Some(left) = quote.left(&session.desk).filter(|left| *left >= sale.sold.amount) {
        let earlier = session.outbox.len();
        drop(show(session, Some(quote.terms.at(left, sale))));
        met.was_shown = session.outbox[earlier..].iter().any(is_at_price);
        session.outbox.push(open);
        let after_open = session.outbox.len();
        met.retreat = Some(show(session, quote.away(1000)).boxed());
        let is_request = |letter: &mut Letter| matches!(letter.message, ToExchange::Request(_));
        met.cancels = session.outbox.extract_if(after_open.., is_request).collect();
    } else {
        session.outbox.push(open);
    }
    if !met.was_shown {
        // It has ended or is suspended, or its exchange is away. The next trade opens it again.
        quote.unclaimed.store(0, Ordering::Relaxed);
    }
    met
}
