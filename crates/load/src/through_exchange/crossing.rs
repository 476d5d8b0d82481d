//! One trade: the three messages that make it, and the checks of both fills.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::timeout;
use veil_desk::{Fill, Limit, Outcome, Placement, Status, Summary, Wish};
use veil_market::{Kind, OrderId, Side, ToExchange};
use veil_protocol::Receipt;

use super::quote::{Quote, Sale};
use super::state::ThroughExchange;
use crate::brokerage::{Letter, Session, new_request_id};
use crate::events::{Event, Quoted, Reason};
use crate::setback::{ONE_SIDED, PATIENCE, Setback, order_of};

const OTHER_FILL: &str =
    "a fill was not the trade that was ordered, or its fee was not the taker's";

#[derive(Default)]
struct Met {
    was_shown: bool,
    /// An exchange lets cancels overtake orders, so these wait for the taker's outcome.
    cancels: Vec<Letter>,
}

impl ThroughExchange {
    /// Has the taker of `sale` meet the `quote`, of which that trade has claimed its part.
    pub(super) async fn cross(
        self: &Arc<Self>,
        sale: Sale,
        quote: Arc<Quote>,
        first_sent: &mut Option<Duration>,
    ) -> Result<Receipt, Setback> {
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
            open = open => self.deliver(sale, quote, open, outcome, first_sent).await,
        };
        let outcome = match outcome {
            Outcome::Unknown => {
                self.brokerage.insist(sale.taker, &request_id, &purchase(&sale)).await
            }
            known => known,
        };
        let order = order_of(outcome, sale.taker, sale.paid)?;
        match order.traded.fills {
            0 => Err(Setback::Other(Reason::Undone)),
            _ => self.check(&sale, order.id).await,
        }
    }

    /// Has the maker's desk send the taker's `open`, and waits for the taker's `outcome`.
    async fn deliver(
        self: &Arc<Self>,
        sale: Sale,
        quote: Arc<Quote>,
        open: Letter,
        outcome: impl Future<Output = Outcome>,
        first_sent: &mut Option<Duration>,
    ) -> Outcome {
        let id = quote.id;
        let meeting =
            self.brokerage.work(sale.maker, move |session| meet(session, &quote, &sale, open));
        self.keep_quoting(&sale);
        let Met { was_shown, cancels } = meeting.await;
        first_sent.get_or_insert_with(|| self.pit.events.start.elapsed());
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

    /// Each desk has checked its own leg against the receipt. This checks that they are the `sale`.
    async fn check(&self, sale: &Sale, purchase: OrderId) -> Result<Receipt, Setback> {
        let takers = self.brokerage.work(sale.taker, move |session| {
            Vec::from_iter(session.fills.extract_if(.., |fill| fill.order == Some(purchase)))
        });
        let Ok([takers]) = <[Fill; 1]>::try_from(takers.await) else {
            return Err(self.broken(OTHER_FILL));
        };
        let receipt = takers.receipt.ok_or_else(|| self.broken(OTHER_FILL))?;
        let fee = self.pit.rollup.fee_of(&receipt).units().unsigned_abs();
        // This comes first, as the maker would never hear of a fill that met another's quote.
        if (takers.gave, takers.got, takers.fee) != (sale.paid, sale.sold, fee) {
            return Err(self.broken(OTHER_FILL));
        }
        let promise = receipt.promise.clone();
        let makers = self.brokerage.until(sale.maker, move |session| {
            let is_promised = |receipt: &Receipt| receipt.promise == promise;
            let is_same = |fill: &Fill| fill.receipt.as_ref().is_some_and(is_promised);
            Some(session.fills.swap_remove(session.fills.iter().position(is_same)?))
        });
        let makers = timeout(PATIENCE, makers).await.map_err(|_| self.broken(ONE_SIDED))?;
        let is_exact = (makers.gave, makers.got, makers.fee) == (sale.sold, sale.paid, 0);
        if is_exact { Ok(receipt) } else { Err(self.broken(OTHER_FILL)) }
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
        stop: None,
        lifetime_ms: 0,
        fills: Some(1),
        exchange: None,
    })
}

/// At the maker's desk, sends the taker's `open` between two changes of the `quote`. The second takes
/// away what this trade has claimed, and so cancels a quote that has nothing else.
///
/// The desk never rests between the two, so whatever it repeats later is out of any taker's reach. An
/// `Open` that is repeated by itself therefore fills nothing, and its trade is tried again.
fn meet(session: &mut Session, quote: &Quote, sale: &Sale, open: Letter) -> Met {
    let show = |session: &mut Session, terms| {
        drop(session.call(new_request_id(), Wish::Quotes(vec![(quote.terms.name.clone(), terms)])));
        session.poll();
    };
    let is_at_price = |letter: &Letter| matches!(letter.message, ToExchange::Set(set) if set.price == sale.price && set.total > 0);
    let mut met = Met::default();
    if let Some(left) = quote.left(&session.desk).filter(|left| *left >= sale.sold.amount) {
        let earlier = session.outbox.len();
        show(session, Some(quote.terms.at(left, sale)));
        met.was_shown = session.outbox[earlier..].iter().any(is_at_price);
        session.outbox.push(open);
        let after_open = session.outbox.len();
        show(session, quote.away(1000));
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
